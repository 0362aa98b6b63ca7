package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/consensus/membership"
)

// A backup that is restored at a voter's address replaces the original cluster only if that has been stopped. If the first
// start cannot reach a running quorum, the restored node stops when they meet, unless it has other voters by then.

// checkRestoredDirectory refuses the first start of a restored backup at a voter's address while a quorum of the original cluster runs.
// It must precede any answer to a peer, because the members of that cluster stop when they meet its successor.
func (n *Node) checkRestoredDirectory() error {
	if !n.identity.IsRestoreUnchecked {
		return nil
	}
	_, _, encoded := n.machine.Applied()
	applied, err := membership.Decode(encoded)
	if err != nil {
		return err
	}
	known := n.identity.Configuration
	if applied != nil && hasVoterAt(applied, n.config.PeerAddress) {
		known = applied
	}
	if err := n.queryPeers(n.ctx, n.identity.ID, known).checkOriginalStopped(n.identity.Configuration); err != nil {
		return err
	}
	n.identity.IsRestoreUnchecked, n.identity.RestoredStartTime = false, time.Now()
	return n.writeIdentity()
}

// getRestoreAge returns description.RestoreAge.
func (n *Node) getRestoreAge() time.Duration {
	if current := n.views.load(); n.restoredStartTime.IsZero() || current.configuration == nil || !current.configuration.IsOnlyVoter(current.id) {
		return 0
	}
	return max(time.Since(n.restoredStartTime), time.Nanosecond) // The clock may have been set back.
}

// checkOriginalStopped returns an error if the asker, a restored node with the configuration own, has not replaced the cluster of its backup.
func (s peerStatusSet) checkOriginalStopped(own *membership.Configuration) error {
	original := s.findNewestConfiguration(s.selectCluster(func(_ string, candidate *membership.Configuration) bool {
		return slices.Contains(own.Predecessors, candidate.ClusterID)
	}))
	if address := s.asker.Member.PeerAddress; original != nil && hasVoterAt(original, address) && s.hasRunFor(original, s.asker.RestoreAge) {
		return fmt.Errorf("%w: it was restored from a backup of cluster %s, of which a majority still runs with %s as a member; "+
			"to rejoin that cluster, move the directory away and start this node with an empty one; to replace it, stop its nodes first",
			ErrForeignDirectory, original.ClusterID, address)
	}
	return nil
}

// hasRunFor reports whether a quorum of cluster runs, of which at least one voter has an uptime of minimumUptime.
func (s peerStatusSet) hasRunFor(cluster *membership.Configuration, minimumUptime time.Duration) bool {
	uptimes := map[uint64]time.Duration{s.asker.Member.ID: s.asker.Uptime}
	for _, described := range s.descriptions {
		uptimes[described.Member.ID] = described.Uptime
	}
	hasEarlierVoter := false
	hasQuorum := cluster.HasQuorum(func(voter Member) bool {
		uptime, isRunning := uptimes[voter.ID]
		hasEarlierVoter = hasEarlierVoter || isRunning && uptime >= minimumUptime
		return isRunning
	})
	return hasQuorum && hasEarlierVoter
}

// hasRestoredNode reports whether checkNotForeign needs the answers of all members.
func (s peerStatusSet) hasRestoredNode() bool {
	for _, described := range s.descriptions {
		if described.RestoreAge > 0 {
			return true
		}
	}
	return s.asker.RestoreAge > 0
}
