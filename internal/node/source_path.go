package node

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/transport"
)

// Only the leader reads the source. It hands over if it cannot log in there while a quorum can. See journal/health-by-comparison.md.
const (
	sourceProbeService = "source-probe"
	// sourceSilencePeriod is how long the source must be silent before any login.
	sourceSilencePeriod = 400 * time.Millisecond
	// The leader's logins must fail for four times as long as another member's may take.
	peerSourceTimeout, leaderSourceTimeout = 200 * time.Millisecond, 800 * time.Millisecond
	// These follow a comparison without and with a handover.
	sourceComparisonDelay, sourceHandoverDelay = 2 * time.Second, 30 * time.Second
)

func (n *node) monitorSourcePath(ctx context.Context) {
	serveProbe := transport.NewCallHandler(func(ctx context.Context, _ struct{}) (struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, leaderSourceTimeout)
		defer cancel()
		return struct{}{}, n.migration.ProbeSource(ctx)
	})
	go n.servePeers(ctx, sourceProbeService, func(connection net.Conn) { serveProbe(ctx, transport.Hello{}, connection) })
	for delay := time.Duration(0); poll.Sleep(ctx, delay+sourceSilencePeriod/4) == nil; {
		if delay = 0; len(n.consensus.Members()) < 3 || !n.migration.IsSourceSilent(sourceSilencePeriod) {
			continue
		}
		term := n.consensus.Term()
		successor, isFound := compareSourcePaths(ctx, n.consensus.Self(), n.consensus.Members(), n.probeSourceFrom)
		if delay = sourceComparisonDelay; !isFound || n.consensus.Term() != term || !n.migration.IsSourceSilent(leaderSourceTimeout) {
			continue
		}
		n.Logger.Warn("handing leadership over, because a quorum reaches the source and this node does not", "successor", successor.PeerAddress)
		if err := n.transferAfterEvents(ctx, successor.PeerAddress); err != nil {
			n.Logger.Warn("leadership handover failed", "error", err)
		} else {
			delay = sourceHandoverDelay
		}
	}
}

// validateSourcePath returns an error if a load or the stream would stop under successor, which cannot log in where this node can.
func (n *node) validateSourcePath(ctx context.Context, successor consensus.Member) error {
	probe := func(member consensus.Member) error {
		ctx, cancel := context.WithTimeout(ctx, leaderSourceTimeout)
		defer cancel()
		return n.probeSourceFrom(ctx, member)
	}
	if isReadingSource := n.migration.IsSourceSilent(0); !isReadingSource {
		return nil
	}
	if err := probe(successor); err != nil && probe(n.consensus.Self()) == nil {
		return fmt.Errorf("it cannot log in to the source: %w", err)
	}
	return nil
}

// compareSourcePaths returns the voter that logs in first, if a quorum can log in and self cannot.
func compareSourcePaths(ctx context.Context, self consensus.Member, members []consensus.Member,
	probeFrom func(context.Context, consensus.Member) error,
) (successor consensus.Member, isFound bool) {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithTimeout(ctx, leaderSourceTimeout)
	defer cancel()
	voters := slices.DeleteFunc(slices.Clone(members), func(member consensus.Member) bool { return member.Learner })
	connected := make(chan consensus.Member, len(voters))
	for _, voter := range voters {
		probes.Go(func() {
			// The delay spares the source these logins if this node's succeeds.
			if voter.ID == self.ID || poll.Sleep(ctx, 2*peerSourceTimeout) != nil {
				return
			}
			ctx, cancel := context.WithTimeout(ctx, peerSourceTimeout)
			defer cancel()
			if probeFrom(ctx, voter) == nil {
				connected <- voter
			}
		})
	}
	for probeFrom(ctx, self) != nil {
		if poll.Sleep(ctx, peerSourceTimeout/2) != nil {
			if len(connected) > len(voters)/2 {
				return <-connected, true
			}
			break
		}
	}
	return successor, false
}

func (n *node) probeSourceFrom(ctx context.Context, member consensus.Member) error {
	if member.ID == n.consensus.Self().ID {
		return n.migration.ProbeSource(ctx)
	}
	dial := func(ctx context.Context, _, service string) (net.Conn, error) {
		return n.consensus.Dial(ctx, member, service)
	}
	_, err := transport.Call[struct{}](ctx, dial, member.PeerAddress, sourceProbeService, struct{}{})
	return err
}
