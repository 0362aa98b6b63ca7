package consensus

import (
	"errors"
	"fmt"
	"slices"
)

// superviseReplicas runs replicas until the node is closed or fails.
func (n *Node) superviseReplicas() error {
	for n.ctx.Err() == nil {
		voteFloor, err := n.prepareReplica()
		if err == nil {
			err = errors.Join(n.markWatermarkExpiring(), n.forgetStopRecord())
		}
		var ended *replica
		if err == nil {
			n.setWaitingFor("")
			ended, err = n.runReplica(voteFloor)
		}
		switch {
		case n.ctx.Err() != nil, errors.Is(err, errNotMember), errors.Is(err, errEmptyQuorum):
			continue
		case errors.Is(err, errSnapshotStaged):
			n.setWaitingFor("the installation of a snapshot")
			err = n.installSnapshot(ended.stagedManifest.SenderTerm)
		case errors.Is(err, errLogResetRequired):
			err = n.resetLogToSnapshot(ended.stagedManifest)
		case errors.Is(err, errCommitAnnounced):
			err = n.storeAnnouncedCommit(ended.announcedCommit)
		case errors.Is(err, errLostEntries):
			n.logger.Warn("the data directory lacks entries that this member acknowledged")
			n.identity.HasLostEntries, n.isCurrent = true, false
			err = n.writeIdentity()
		case errors.Is(err, errStaleWatermark):
			err = n.discardWatermark(ended.supersedingIncarnation)
		case errors.Is(err, ErrForeignDirectory) && ended != nil && n.identity.Configuration.IsOnlyVoter(n.identity.ID):
			// Without a witness, the next start queries the peers before it leads.
			n.identity.HasLedUnverified = true
			err = errors.Join(err, n.writeIdentity(), n.watermark.Remove())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// prepareReplica returns once the node is a member that may take part in Raft.
func (n *Node) prepareReplica() (voteFloor *entryID, err error) {
	if err := n.confirmRestore(); err != nil {
		return nil, err
	}
	if !n.isMember() {
		if err := n.joinCluster(); err != nil {
			return nil, err
		}
	}
	n.publishIdentity()
	if n.isCurrent && !n.config.TrustDisk && n.identity.Configuration.IsOnlyVoter(n.identity.ID) {
		if err := n.checkOnlyVoterWatermark(); err != nil {
			return nil, err
		}
	}
	if n.isCurrent && n.identity.Stop != nil && n.trustTime.IsZero() {
		if err := n.revokeStopRecord(); err != nil {
			return nil, err
		}
	}
	isUnverified := !n.isCurrent || n.config.TrustDisk
	if !n.isCurrent {
		if voteFloor, err = n.verifyDisk(); err != nil || voteFloor != nil {
			return voteFloor, err
		}
	} else if !n.trustTime.IsZero() && !n.identity.Configuration.IsOnlyVoter(n.identity.ID) {
		if err := n.skipForgottenTerms(n.queryPeers(n.ctx, n.identity.ID, n.identity.Configuration)); err != nil {
			return nil, err
		}
	}
	if isUnverified && n.identity.Configuration.IsOnlyVoter(n.identity.ID) {
		n.identity.HasLedUnverified = true
		if err := n.writeIdentity(); err != nil {
			return nil, err
		}
	}
	return nil, n.activateWatermark()
}

func (n *Node) isMember() bool {
	configuration := n.identity.Configuration
	return configuration != nil && !n.identity.HasLostEntries &&
		slices.ContainsFunc(configuration.Members, func(member Member) bool { return member.ID == n.identity.ID })
}

// publishIdentity publishes the view of a node without a replica.
func (n *Node) publishIdentity() {
	n.incarnation.Store(n.identity.Incarnation)
	if !n.identity.IsRestoreUnchecked {
		n.restoredStartTime.Store(new(n.identity.RestoredStartTime))
	}
	role := RoleJoining
	if n.isMember() {
		role = RoleRecovering
	}
	n.views.update(func(next *view) {
		next.id, next.configuration, next.role = n.identity.ID, n.identity.Configuration, role
		next.salvagedCommitIndex, next.salvagedEnd = n.identity.SalvagedCommitIndex, n.identity.SalvagedEnd
	})
}

func newRemovedError(address string) error {
	return fmt.Errorf("%w: to use it again, add %s as a member and start it", ErrRemoved, address)
}
