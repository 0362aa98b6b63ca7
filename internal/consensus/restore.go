package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/membership"
)

// A restored node that is cut off cannot tell whether the original cluster still runs. It therefore serves only once a majority of its
// peers has left that cluster. With Config.TrustDisk it serves alone, and stops when it meets a running quorum, unless it has other voters by then.

// confirmRestore returns once the peers agree to a restored backup. It fails if this node has a voter's address and a quorum of the original cluster runs.
func (n *Node) confirmRestore() error {
	if !n.identity.IsRestoreUnchecked {
		return nil
	}
	_, _, encoded := n.machine.Applied()
	original, err := membership.Decode(encoded)
	if err != nil {
		return err
	}
	own, known := n.identity.Configuration, n.identity.Configuration
	if original != nil && hasVoterAt(original, n.config.PeerAddress) {
		known = original
	}
	// Initial peers that are all members of the original cluster may be an outdated list of its members.
	isSubset := !slices.ContainsFunc(own.Members, func(member Member) bool {
		_, isMember := known.FindByAddress(member.PeerAddress)
		return !isMember
	})
	for {
		result := n.queryPeers(n.ctx, n.identity.ID, known)
		if err := result.checkOriginalStopped(own); err != nil {
			return err
		}
		agrees := func(member Member) bool {
			described, hasResponded := result.descriptions[member.PeerAddress]
			hasLeft := described.Configuration == nil || described.Configuration.ClusterID == own.ClusterID
			// At another address than a voter's, this node replaces no cluster.
			return member.PeerAddress == n.config.PeerAddress || hasResponded && (hasLeft || known != original)
		}
		objectorCount := len(slices.DeleteFunc(slices.Clone(own.Members), agrees))
		if n.config.TrustDisk || 2*objectorCount < len(own.Members) && (!isSubset || known.HasQuorum(agrees)) {
			break
		}
		n.setWaitingFor("a majority of its peers to start with empty data directories, since the cluster of its backup may still run%s; "+
			"if that cluster is gone and this node must serve without them, start it once with --trust-disk", result.formatFailures())
		if err := poll.Sleep(n.ctx, n.config.ElectionTimeout/5); err != nil {
			return err
		}
	}
	n.identity.IsRestoreUnchecked, n.identity.RestoredStartTime = false, time.Now()
	return n.writeIdentity()
}

// getRestoreAge returns description.RestoreAge.
func (n *Node) getRestoreAge() time.Duration {
	startTime := n.restoredStartTime.Load()
	if startTime == nil {
		return time.Nanosecond
	}
	if current := n.views.load(); startTime.IsZero() || current.configuration == nil || !current.configuration.IsOnlyVoter(current.id) {
		return 0
	}
	return max(time.Since(*startTime), time.Nanosecond) // The clock may have been set back.
}

// checkOriginalStopped returns an error if the requester, a restored node with the configuration own, has not replaced the cluster of its backup.
func (s peerStatusSet) checkOriginalStopped(own *membership.Configuration) error {
	original := s.findNewestConfiguration(s.selectCluster(func(_ string, candidate *membership.Configuration) bool {
		return slices.Contains(own.Predecessors, candidate.ClusterID)
	}))
	if address := s.requester.Member.PeerAddress; original != nil && hasVoterAt(original, address) && s.hasRunFor(original, s.requester.RestoreAge) {
		return fmt.Errorf("%w: it was restored from a backup of cluster %s, of which a majority still runs with %s as a member; "+
			"to rejoin that cluster, move the directory away and start this node with an empty one; to replace it, stop its nodes first",
			ErrForeignDirectory, original.ClusterID, address)
	}
	return nil
}

// hasRunFor reports whether a quorum of cluster runs, of which at least one voter has an uptime of minimumUptime.
func (s peerStatusSet) hasRunFor(cluster *membership.Configuration, minimumUptime time.Duration) bool {
	uptimes := map[uint64]time.Duration{s.requester.Member.ID: s.requester.Uptime}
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
	return s.requester.RestoreAge > 0
}
