package node

import (
	"context"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/transport"
)

const (
	// readTraceService is the peer service that answers each number of a known storage.ReadTrace with the next one.
	readTraceService = "read-trace"
	// readTraceTimeout bounds the wait for a response, and replayTimeout that for the next request.
	readTraceTimeout, replayTimeout = 5 * time.Second, time.Minute
	// A follower asks for a trace at coldTraceInterval while its caches are colder than the leader's, and otherwise at warmTraceInterval.
	coldTraceInterval, warmTraceInterval = 50 * time.Millisecond, 2 * time.Second
	// maxWarmingReadRate is a quarter of the operations of an ordinary cloud disk.
	maxWarmingReadRate = 4000
)

func (n *node) serveReadTraces(connection net.Conn) {
	for stream := (transport.IdleLimitedStream{Stream: connection, Timeout: replayTimeout}); ; {
		knownNumber, err := transport.ReadJSON[uint64](stream)
		if err != nil || transport.WriteResult(stream, n.machine.TakeReadTrace(knownNumber), nil) != nil {
			return
		}
	}
}

// warmCaches keeps the leader's working set in the caches of a follower, which may succeed it at any time.
func (n *node) warmCaches(ctx context.Context) {
	limiter := rate.NewLimiter(maxWarmingReadRate, maxWarmingReadRate/100)
	for poll.Sleep(ctx, warmTraceInterval) == nil {
		if leader := n.findFollowedLeader(); leader.ID != 0 {
			err := n.replayReadTraces(ctx, leader, limiter)
			n.Logger.Debug("stopped repeating the leader's reads", "leader", leader.SQLAddress, "cause", err)
		}
	}
}

// findFollowedLeader returns a zero Member unless this node is a voter that follows and has nothing to catch up on.
func (n *node) findFollowedLeader() (leader consensus.Member) {
	if status := n.consensus.Status(); status.Role == consensus.RoleFollower && status.WaitingFor == "" {
		leader, _ = n.consensus.Leader()
	}
	return leader
}

// replayReadTraces returns nil once this node no longer follows leader.
func (n *node) replayReadTraces(ctx context.Context, leader consensus.Member, limiter *rate.Limiter) error {
	connection, err := n.consensus.Dial(ctx, leader, readTraceService)
	if err != nil {
		return err
	}
	defer transport.CloseWhenDone(ctx, connection)()
	var trace storage.ReadTrace
	for isCold, lastTraceTime := false, time.Now(); n.findFollowedLeader().ID == leader.ID; {
		if trace, err = transport.Exchange[storage.ReadTrace](transport.IdleLimitedStream{Stream: connection, Timeout: readTraceTimeout}, trace.Number); err != nil {
			return err
		}
		if len(trace.Reads) > 0 {
			view := n.machine.View()
			isCold, err = trace.Replay(ctx, view, limiter)
			if view.Close(); err != nil {
				return err
			}
			lastTraceTime = time.Now()
		}
		interval := warmTraceInterval
		if isCold && time.Since(lastTraceTime) < warmTraceInterval {
			interval = coldTraceInterval
		}
		if err := poll.Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return nil
}
