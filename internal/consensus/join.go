package consensus

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/transport"
)

const recoveryHint = "if a majority is lost permanently, recover the cluster from a surviving node"

// joinCluster returns once the node is a member. An empty node founds a cluster
// with its initial peers or joins theirs. A node whose id is spent joins under a
// new one and keeps its data, which is still a valid prefix of the cluster's.
func (n *Node) joinCluster() error {
	n.publishIdentity()
	self := n.Self()
	self.Learner = false
	known := n.identity.Configuration
	if known != nil {
		self.ID = newMemberID()
	}
	for {
		var result peerStatusSet
		var err error
		if known, result, err = n.findOrFoundCluster(self, known); err != nil || n.isMember() {
			return err
		}
		if own := n.identity.Configuration; own != nil {
			if err := n.checkDirectory(own, result, n.identity.HasLedUnverified); err != nil {
				return err
			}
		}
		if known != nil && !slices.ContainsFunc(known.Members, func(member Member) bool { return member.ID == self.ID }) {
			if known, err = n.requestAdmission(self, known, result); err != nil {
				return err
			}
		}
		if known != nil {
			if _, isMember := known.FindByID(self.ID); isMember {
				n.logger.Info("joined the cluster", "cluster_id", known.ClusterID, "id", self.ID)
				return n.adoptIdentity(self.ID, known)
			}
		}
		if err := poll.Sleep(n.ctx, n.config.ElectionTimeout/10); err != nil {
			return err
		}
	}
}

// selectOwnCluster returns a configuration of the cluster to join, or nil. Any cluster may add this node's address, so
// one that no initial peer belongs to counts only if a node has joined it at that address before.
func (n *Node) selectOwnCluster(result peerStatusSet) *membership.Configuration {
	isInitialPeer := func(address string, _ *membership.Configuration) bool {
		return slices.Contains(n.config.InitialPeers, address)
	}
	admitting := result.selectCluster(func(address string, candidate *membership.Configuration) bool {
		return n.isAddedTo(address, candidate) && isInitialPeer(address, candidate)
	})
	previous := result.selectCluster(func(_ string, candidate *membership.Configuration) bool {
		member, _ := candidate.FindByAddress(n.config.PeerAddress)
		return member.HasJoined()
	})
	stored := n.readPreviousConfiguration()
	remembered := result.selectCluster(func(_ string, candidate *membership.Configuration) bool {
		return stored != nil && !n.config.TrustDisk && (candidate.ClusterID == stored.ClusterID || slices.Contains(candidate.Predecessors, stored.ClusterID))
	})
	return cmp.Or(n.identity.Configuration, admitting, previous, result.selectCluster(isInitialPeer), remembered)
}

func (n *Node) isAddedTo(_ string, candidate *membership.Configuration) bool {
	_, isAdded := candidate.FindByAddress(n.config.PeerAddress)
	return isAdded
}

// requestAdmission asks the leader to replace the member at this node's address
// with self. It returns the newest configuration that it knows afterwards.
func (n *Node) requestAdmission(self Member, known *membership.Configuration, result peerStatusSet) (*membership.Configuration, error) {
	previous, isAdmitted := known.FindByAddress(self.PeerAddress)
	leader, hasLeader := result.findLeader(known.ClusterID)
	switch {
	case previous.ID == n.identity.ID && known.Quorum() == 1 && !previous.Learner, self.PeerAddress == "":
		if !result.isDiscoveryComplete {
			break
		}
		return nil, errors.New("the data directory is an old copy that lacks acknowledged writes, and there is no other voter; to accept their loss, run `transload recover`")
	case !isAdmitted && !hasLeader && slices.Contains(known.RemovedIDs, n.identity.ID) && n.wasRemovedAtStart:
		n.setWaitingFor("a leader to say whether this removed node was added again%s", result.formatFailures())
	case !isAdmitted && slices.Contains(known.RemovedIDs, n.identity.ID):
		return nil, newRemovedError(self.PeerAddress)
	case !isAdmitted:
		n.setWaitingFor("admission to cluster %s: add %s as a member", known.ClusterID, self.PeerAddress)
	case !hasLeader && n.identity.HasLostEntries && previous.ID == n.identity.ID:
		n.setWaitingFor("a leader to admit this node under a new id, since its data directory is an old copy%s; %s", result.formatFailures(), recoveryHint)
	case !hasLeader:
		n.setWaitingFor("a leader to admit this node%s; %s", result.formatFailures(), recoveryHint)
	default:
		ctx, cancel := context.WithTimeout(n.ctx, peerCallTimeout.scale(n.config.ElectionTimeout))
		defer cancel()
		response, err := transport.Call[changeResponse](ctx, n.dialService, leader.Member.PeerAddress, changeService, changeRequest{Operation: operationJoin, Member: self})
		if err != nil {
			n.setWaitingFor("the leader %s to admit this node: %v", leader.Member.PeerAddress, err)
		} else if response.Rejection != "" {
			n.setWaitingFor("the leader %s to admit this node: %s", leader.Member.PeerAddress, response.Rejection)
		} else if response.Configuration.Supersedes(known) {
			return response.Configuration, nil
		}
	}
	return known, nil
}
