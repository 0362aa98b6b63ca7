package node

import (
	"context"
	"errors"
	"net"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/transport"
)

// binlogRotationService is the peer service with which the leader logs a rotation. It responds once that is committed.
const binlogRotationService = "binlog-rotation"

func (n *node) serveBinlogRotations(ctx context.Context) {
	n.servePeers(ctx, binlogRotationService, func(connection net.Conn) {
		if n.pipeline.RotateBinlog(ctx) == nil {
			_ = transport.WriteJSON(transport.IdleLimitedStream{Stream: connection, Timeout: binlogRangeTimeout}, struct{}{}) // The peer repeats its request.
		}
	})
}

// rotateClusterBinlog implements binlogserver.Options.RotateCluster.
func (n *node) rotateClusterBinlog(ctx context.Context) error {
	// A node that is catching up would not see its rotation, and request one more with each call.
	if err := n.waitForCurrentBinlog(ctx); err != nil {
		return err
	}
	if err := n.requestBinlogRotation(ctx); err != nil {
		return err
	}
	return n.waitForCurrentBinlog(ctx)
}

func (n *node) requestBinlogRotation(ctx context.Context) error {
	if err := n.pipeline.RotateBinlog(ctx); !errors.Is(err, consensus.ErrNotLeader) {
		return err
	}
	leader, isKnown := n.consensus.Leader()
	if !isKnown {
		return consensus.ErrNoQuorum
	}
	dialContext, cancel := context.WithTimeout(ctx, binlogRangeTimeout)
	defer cancel()
	connection, err := n.consensus.Dial(dialContext, leader, binlogRotationService)
	if err != nil {
		return err
	}
	defer connection.Close()
	_, err = transport.ReadJSON[struct{}](transport.IdleLimitedStream{Stream: connection, Timeout: binlogRangeTimeout})
	return err
}
