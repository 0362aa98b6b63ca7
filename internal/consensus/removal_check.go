package consensus

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/transport"
)

// A voter with latent corruption keeps serving, but cannot vote after its next start, and is repaired only while the others form
// a quorum. A removal must therefore not make the quorum depend on it.

const corruptionService = "check corruption"

// checkCorruption reports whether this node has known corruption, or finds some in its log within half of peerCallTimeout.
func (n *Node) checkCorruption(ctx context.Context, _ struct{}) (isCorrupt bool, _ error) {
	if n.config.IsCorrupt() {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout.scale(n.config.ElectionTimeout)/2)
	defer cancel()
	if isCorrupt = storage.IsCorruption(n.ScrubLog(func(int) error { return ctx.Err() })); isCorrupt {
		n.config.RequestScrub()
	}
	return isCorrupt, nil
}

// checkIntactQuorum refuses to remove an intact voter if a quorum of next would then need a corrupt one. A voter that does
// not answer, as one of an earlier release, counts as neither.
func (n *Node) checkIntactQuorum(ctx context.Context, removed Member, next *membership.Configuration) error {
	if removed.Learner {
		return nil
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	var corruptAddresses []string
	for _, member := range next.Members {
		group.Go(func() {
			if !member.Learner && n.hasCorruptionResult(ctx, member, true) {
				mutex.Lock()
				defer mutex.Unlock()
				corruptAddresses = append(corruptAddresses, member.PeerAddress)
			}
		})
	}
	group.Wait()
	isIntact := func(voter Member) bool {
		return !slices.Contains(corruptAddresses, voter.PeerAddress) && (voter.ID == n.Self().ID || n.IsReachable(voter.ID))
	}
	if len(corruptAddresses) == 0 || next.HasQuorum(isIntact) || !n.hasCorruptionResult(ctx, removed, false) {
		return nil
	}
	return fmt.Errorf("the remaining voters have no quorum without the corrupt data of %s; try again after its repair", strings.Join(corruptAddresses, ", "))
}

// hasCorruptionResult reports whether checkCorruption on member returns expected.
func (n *Node) hasCorruptionResult(ctx context.Context, member Member, expected bool) bool {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout.scale(n.config.ElectionTimeout))
	defer cancel()
	var isCorrupt bool
	var err error
	if member.ID == n.Self().ID {
		isCorrupt, err = n.checkCorruption(ctx, struct{}{})
	} else if n.IsReachable(member.ID) {
		isCorrupt, err = transport.Call[bool](ctx, n.dialService, member.PeerAddress, corruptionService, struct{}{})
	} else {
		return false
	}
	return err == nil && isCorrupt == expected
}
