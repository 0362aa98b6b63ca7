package node

import (
	"context"
	"fmt"
	"net"

	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/transport"
)

// indexCheckService is the peer service that answers a verify.IndexRequest.
const indexCheckService = "index-check-1"

func (n *node) serveIndexChecks(ctx context.Context) {
	defer n.indexChecks.Close()
	n.servePeers(ctx, indexCheckService, func(connection net.Conn) {
		transport.NewCallHandler(n.indexChecks.CheckIndexes)(ctx, transport.Hello{}, connection)
	})
}

// ListMemberIDs implements verify.Members.
func (n *node) ListMemberIDs() (followerIDs []uint64, ownID uint64) {
	status := n.consensus.Status()
	for _, member := range status.Members {
		if member.Reachable && !member.Learner && member.ID != status.ID {
			followerIDs = append(followerIDs, member.ID)
		}
	}
	return followerIDs, status.ID
}

// CheckIndexes implements verify.Members.
func (n *node) CheckIndexes(ctx context.Context, memberID uint64, request verify.IndexRequest) (verify.IndexResponse, error) {
	status := n.consensus.Status()
	if memberID == status.ID {
		return n.indexChecks.CheckIndexes(ctx, request)
	}
	for _, member := range status.Members {
		if member.ID == memberID {
			return callMember[verify.IndexResponse](ctx, n, member.Member, indexCheckService, request)
		}
	}
	return verify.IndexResponse{}, fmt.Errorf("check indexes: the cluster has no member %d", memberID)
}

// callMember sends one request to a peer service of member.
func callMember[Response, Request any](ctx context.Context, n *node, member membership.Member, service string, request Request) (Response, error) {
	dial := func(ctx context.Context, _, service string) (net.Conn, error) {
		return n.consensus.Dial(ctx, member, service)
	}
	return transport.Call[Response](ctx, dial, member.PeerAddress, service, request)
}
