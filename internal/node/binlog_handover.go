package node

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/transport"
)

const (
	// binlogExtentService is the peer service that returns a binlogserver.Extent.
	binlogExtentService    = "binlog-extent"
	binlogExtentTimeout    = 2 * time.Second
	binlogHandoverTimeout  = 15 * time.Second
	binlogHandoverInterval = 200 * time.Millisecond
)

func (n *node) serveBinlogExtents(ctx context.Context) {
	n.servePeers(ctx, binlogExtentService, func(connection net.Conn) {
		// A peer takes the response as a statement about every applied transaction.
		waitContext, cancel := context.WithTimeout(ctx, binlogExtentTimeout)
		defer cancel()
		if n.machine.WaitForObserver(waitContext) != nil {
			return
		}
		_ = transport.WriteJSON(transport.IdleLimitedStream{Stream: connection, Timeout: binlogExtentTimeout}, n.binlog.GetExtent()) // The peer sees a short stream.
	})
}

func (n *node) requestBinlogExtent(ctx context.Context, member consensus.Member) (binlogserver.Extent, error) {
	ctx, cancel := context.WithTimeout(ctx, binlogExtentTimeout)
	defer cancel()
	connection, err := n.consensus.Dial(ctx, member, binlogExtentService)
	if err != nil {
		return binlogserver.Extent{}, err
	}
	defer connection.Close()
	return transport.ReadJSON[binlogserver.Extent](transport.IdleLimitedStream{Stream: connection, Timeout: binlogExtentTimeout})
}

// listPeerBinlogExtents implements binlogserver.Options.ListPeerExtents.
func (n *node) listPeerBinlogExtents(ctx context.Context) (extents []binlogserver.Extent, err error) {
	status := n.consensus.Status()
	for _, member := range status.Members {
		if member.ID == status.ID || !member.HasJoined() {
			continue
		}
		if !member.Reachable {
			return nil, fmt.Errorf("member %s is unreachable", member.SQLAddress)
		}
		extent, err := n.requestBinlogExtent(ctx, member.Member)
		if err != nil {
			return nil, err
		}
		extents = append(extents, extent)
	}
	return extents, nil
}

// listBinlogWarnings returns a warning for each member that still restores its binlog.
func listBinlogWarnings(members []consensus.MemberStatus) (warnings []string) {
	for _, member := range members {
		if member.IsRestoringBinlog {
			warnings = append(warnings, member.SQLAddress+" has yet to restore its earlier binlog files; replace no other node until then")
		}
	}
	return warnings
}

// hasLastBinlogCopy reports whether only leaving has transactions that another member has yet to fetch. It is false if a reachable
// member does not report its extent.
func (n *node) hasLastBinlogCopy(ctx context.Context, leaving consensus.Member) bool {
	var remaining []consensus.Member
	for _, member := range n.consensus.Status().Members {
		if member.ID == leaving.ID && !member.Reachable {
			return false
		} else if member.ID != leaving.ID && member.Reachable {
			remaining = append(remaining, member.Member)
		}
	}
	required, err := n.requestBinlogExtent(ctx, leaving)
	if err != nil {
		return false
	}
	isFetching := false
	for _, member := range remaining {
		extent, err := n.requestBinlogExtent(ctx, member)
		if err != nil || extent.FirstNumber <= required.FirstNumber {
			return false
		}
		isFetching = isFetching || !extent.IsComplete
	}
	return isFetching
}

// waitForBinlogHandover returns nil once the removal of leaving loses no retained transaction.
func (n *node) waitForBinlogHandover(ctx context.Context, leaving consensus.Member) error {
	for deadline := time.Now().Add(binlogHandoverTimeout); n.hasLastBinlogCopy(ctx, leaving); {
		if time.Now().After(deadline) {
			return fmt.Errorf("remove member: only %s has the oldest binlog files, which the other members are still copying; repeat the command, "+
				"or stop that node first to give those files up", leaving.SQLAddress)
		}
		if err := poll.Sleep(ctx, binlogHandoverInterval); err != nil {
			return err
		}
	}
	return nil
}
