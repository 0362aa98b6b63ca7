package node

import (
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/migration/offload"
	"github.com/transload/transload/internal/migration/scan"
)

// rowDecodingService is the peer service that answers with scan.DecodeBatch.
const rowDecodingService = "row-decoding-1"

func (n *node) serveRowDecoding(ctx context.Context) {
	n.servePeers(ctx, rowDecodingService, func(connection net.Conn) { offload.Serve(ctx, connection, scan.DecodeBatch) })
}

// DialWorker implements offload.Members.
func (n *node) DialWorker(ctx context.Context, memberID uint64) (net.Conn, error) {
	members := n.consensus.Members()
	index := slices.IndexFunc(members, func(member consensus.Member) bool { return member.ID == memberID })
	if index < 0 {
		return nil, fmt.Errorf("decode rows: the cluster has no member %d", memberID)
	}
	return n.consensus.Dial(ctx, members[index], rowDecodingService)
}
