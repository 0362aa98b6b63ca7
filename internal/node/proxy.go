package node

import (
	"context"
	"net"
	"time"

	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/transport"
)

const (
	// proxyService is the peer service that answers a proxy.Request.
	proxyService        = "proxy-1"
	proxyRequestTimeout = 15 * time.Second
)

func (n *node) serveProxyRequest(connection net.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), proxyRequestTimeout)
	defer cancel()
	transport.NewCallHandler(n.proxy.HandleRequest)(ctx, transport.Hello{}, connection)
}

// callProxies implements migration.Config.CallProxies.
func (n *node) callProxies(ctx context.Context, request proxy.Request) (responses map[string]proxy.Response, isComplete bool) {
	type result struct {
		address  string
		response proxy.Response
		err      error
	}
	status := n.consensus.Status()
	results := make(chan result, len(status.Members))
	for _, member := range status.Members {
		go func() {
			called := result{address: member.SQLAddress, err: consensus.ErrNoQuorum}
			if member.ID == status.ID {
				called.response, called.err = n.proxy.HandleRequest(ctx, request)
			} else if member.Reachable {
				called.response, called.err = callMember[proxy.Response](ctx, n, member.Member, proxyService, request)
			}
			results <- called
		}()
	}
	responses = map[string]proxy.Response{}
	for range status.Members {
		select {
		case called := <-results:
			if called.err == nil {
				responses[called.address] = called.response
			}
		case <-ctx.Done():
			return responses, false
		}
	}
	return responses, len(responses) == len(status.Members)
}
