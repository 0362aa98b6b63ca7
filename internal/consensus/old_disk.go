package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/transport"
)

// A node without a valid witness cannot tell a restart from the return of an old disk,
// which has forgotten votes and acknowledgements. It takes no part in Raft until
// it has claimed a stopRecord, or one of two conditions gives it a term and a vote floor:
//
//   - Every other voter has answered its poll. While at most a minority of the
//     disks is old or lost, each earlier quorum contains one that is neither.
//     An old disk has an old configuration, so each initial peer counts as a voter.
//   - A leader has committed a new entry, the barrier, without it. The quorum that
//     holds the barrier refuses every earlier leader and candidate.
//
// The answers of a mere majority do not suffice. Some may come from other old disks,
// and a silent voter may hold a forgotten response and complete its quorum later.
// Nor do all answers, if this node and the voters with empty disks are a quorum:
// whatever only they had acknowledged is lost if this node's disk is old.
// A corrupt log is not empty in that sense if its end is intact, and no newer than an intact log.
//
// The node then never votes in a term that was reached, follows no earlier leader,
// and votes only for a log that is as new as the floor until its own is.

const barrierService = "barrier"

var errEmptyQuorum = errors.New("the operator, because only this node and voters without data may have had the last writes")

// pollResult summarizes the answers of the other voters.
type pollResult struct {
	highestTerm uint64
	newestEntry entryID
	// learnerAddress is not empty if only learners have newestEntry.
	learnerAddress string
	// leader is the leader of highestTerm, if hasLeader.
	leader    description
	hasLeader bool
	// awaitedMembers are the silent members whose responses are required.
	awaitedMembers []AwaitedMember
}

// evaluatePoll returns an error that says why the answers alone do not suffice for the member id.
func evaluatePoll(id uint64, configuration *membership.Configuration, result peerStatusSet) (pollResult, error) {
	var polled pollResult
	var possibleVoters []Member
	// A non-voter has been in no quorum. The only voter polls it like any learner, for the last of the reasons below.
	if !configuration.IsOnlyVoter(id) {
		possibleVoters, configuration = result.listSilentInitialPeers(configuration), configuration.WithoutNonVoters()
	}
	var reportedLeaderID uint64
	responseCount := 0
	var emptyAddresses []string
	var salvagedEnds []logEnd
	// A learner is a voter already if its promotion was committed without the knowledge of those who answer.
	// Learners are promoted unaided, so those who answer may also be a minority in which every disk is old.
	// The only voter would also send entries to a learner that has joined, and may follow another leader by now.
	silentMembers := slices.DeleteFunc(configuration.ListPeers(id), func(member Member) bool {
		_, hasResponded := result.descriptions[member.PeerAddress]
		return hasResponded
	})
	includesLearners := result.hasPendingChange(configuration.ClusterID) || 2*len(silentMembers) > len(configuration.Members) ||
		configuration.IsOnlyVoter(id) && slices.ContainsFunc(silentMembers, Member.HasJoined)
	for _, member := range configuration.ListPeers(id) {
		if member.Learner && !includesLearners {
			continue
		}
		described, hasResponded := result.descriptions[member.PeerAddress]
		if !hasResponded {
			polled.awaitedMembers = append(polled.awaitedMembers, result.describeAwaitedMember(member))
		}
		if described.Member.ID != member.ID || described.Role == RoleJoining {
			if !member.Learner {
				emptyAddresses = append(emptyAddresses, member.PeerAddress)
				if described.Member.ID == member.ID && described.SalvagedEnd != nil {
					salvagedEnds = append(salvagedEnds, *described.SalvagedEnd)
				}
			}
			continue // If it has answered, its disk is one of the lost minority.
		}
		if !member.Learner {
			responseCount++
		}
		if described.Term > polled.highestTerm {
			polled.highestTerm, reportedLeaderID = described.Term, 0
		}
		if described.Term == polled.highestTerm && described.LeaderID != 0 {
			reportedLeaderID = described.LeaderID
		}
		if polled.newestEntry.isOlderThan(described.LastEntry) {
			polled.newestEntry, polled.learnerAddress = described.LastEntry, member.PeerAddress
		}
		if polled.newestEntry == described.LastEntry && !member.Learner {
			polled.learnerAddress = ""
		}
	}
	coveredCount := 0
	for _, end := range salvagedEnds {
		if !polled.newestEntry.isOlderThan(end.LastEntry) || !result.requester.LastEntry.isOlderThan(end.LastEntry) {
			coveredCount++
		}
		if end.Term > polled.highestTerm {
			polled.highestTerm, reportedLeaderID = end.Term, 0
		}
	}
	for _, member := range possibleVoters {
		if !slices.ContainsFunc(polled.awaitedMembers, func(awaited AwaitedMember) bool { return awaited.PeerAddress == member.PeerAddress }) {
			polled.awaitedMembers = append(polled.awaitedMembers, result.describeAwaitedMember(member))
		}
	}
	polled.leader, polled.hasLeader = result.findLeader(configuration.ClusterID)
	polled.hasLeader = polled.hasLeader && polled.leader.Term == polled.highestTerm
	// With fewer, more than a minority of the disks is known to be lost.
	requiredCount := configuration.Quorum()
	if configuration.IsVoter(id) {
		requiredCount--
	}
	switch {
	case len(polled.awaitedMembers) > 0:
		return polled, fmt.Errorf("every other voter to answer (%d did not), or a leader that commits without this node", len(polled.awaitedMembers))
	case responseCount < requiredCount:
		return polled, fmt.Errorf("%d other voters to answer (%d did)", requiredCount, responseCount)
	case len(emptyAddresses) > 0 && responseCount+coveredCount <= configuration.VoterCount()-configuration.Quorum() && !result.hasWaiver:
		return polled, fmt.Errorf("%w (if no remaining directory is an old copy, run `transload member proceed-without %s`)", errEmptyQuorum, strings.Join(emptyAddresses, " "))
	case reportedLeaderID != 0 && !polled.hasLeader:
		return polled, fmt.Errorf("the leader of term %d to answer or be replaced", polled.highestTerm)
	}
	return polled, nil
}

// listSilentInitialPeers returns the requester's initial peers that have not responded, and that may be voters of a later version of
// configuration. One that is no member has only a PeerAddress.
func (s peerStatusSet) listSilentInitialPeers(configuration *membership.Configuration) (silentPeers []Member) {
	for _, address := range s.requester.InitialPeers {
		if _, hasResponded := s.descriptions[address]; hasResponded || address == s.requester.Member.PeerAddress || configuration.ExcludesVoterAt(address) {
			continue
		}
		member, _ := configuration.FindByAddress(address)
		member.PeerAddress = address
		silentPeers = append(silentPeers, member)
	}
	return silentPeers
}

// verifyDisk polls until it succeeds, and returns the floor for this node's
// votes, or nil if its own log has reached that.
func (n *Node) verifyDisk() (*entryID, error) {
	n.waiver.Store(nil)
	n.verification.Store(&pendingVerification{nil, n.mayHavePermanentWatermark()})
	defer n.verification.Store(nil)
	defer n.startReplay()()
	for {
		result := n.queryPeers(n.ctx, n.identity.ID, n.identity.Configuration)
		if err := n.checkDirectory(n.identity.Configuration, result, n.identity.HasLedUnverified); err != nil {
			return nil, err
		}
		n.identity.Configuration = result.findNewestConfiguration(n.identity.Configuration)
		if !n.isMember() {
			return nil, errNotMember
		}
		n.publishIdentity()
		if n.claimStopRecord() {
			return nil, nil
		}
		waived := n.applyWaiver(result)
		polled, err := evaluatePoll(n.identity.ID, n.identity.Configuration, waived)
		n.verification.Store(&pendingVerification{polled.awaitedMembers, n.mayHavePermanentWatermark()})
		// A member that has lost its id has no vote, but can prove that more than a minority of the disks is damaged.
		if index := result.findKnownCommitIndex(n.identity.Configuration.ClusterID); err == nil && index > max(polled.newestEntry.Index, n.loadLastEntry().Index) {
			err = fmt.Errorf("a voter with a copy of committed entry %d", index)
		}
		if err == nil && !polled.hasLeader && !result.isDiscoveryComplete {
			err = errDiscoveryIncomplete
		}
		if err == nil && n.hasSilentFuturePeer(result) {
			err = errors.New("every initial peer to answer")
		}
		if err == nil && n.mayHaveUnknownVoters(result) {
			err = errors.New("the operator, or a connection from a voter that was added later")
		}
		// An earlier copy of the only voter's directory needs no peer while its witness is valid.
		if err == nil && n.identity.Configuration.IsOnlyVoter(n.identity.ID) && n.mayHaveRemotePeers() && time.Now().Before(n.earlierCopyExpiryTime) {
			err = fmt.Errorf("any earlier copy's witness to expire at %s", n.earlierCopyExpiryTime.Format(time.TimeOnly))
		}
		if err != nil && polled.hasLeader {
			if barrier, barrierErr := n.requestBarrier(polled.leader); barrierErr == nil {
				polled.newestEntry, err = barrier, nil
			}
		}
		if err == nil {
			if waived.hasWaiver && !polled.hasLeader {
				polled.highestTerm += overrideTermIncrement
			}
			var voteFloor *entryID
			if voteFloor, err = n.acceptPoll(polled); !errors.Is(err, errEntriesUnavailable) {
				return voteFloor, err
			}
		}
		if n.isTrusted() {
			return nil, n.skipForgottenTerms(result)
		}
		n.setWaitingFor("%v, since this node cannot rule out that its data directory is an old copy%s; %s", err, result.formatFailures(), n.formatOverrideHint())
		if err := poll.Sleep(n.ctx, n.config.ElectionTimeout/5); err != nil {
			return nil, err
		}
	}
}

// mayHaveUnknownVoters reports whether this node is the only voter, which can have added others without the knowledge of any
// member that it can poll. The exception is the first configuration of a restore or recovery, once most of its members respond.
func (n *Node) mayHaveUnknownVoters(result peerStatusSet) bool {
	own := n.identity.Configuration
	respondingPeers := slices.DeleteFunc(own.ListPeers(n.identity.ID), func(member Member) bool {
		_, hasResponded := result.descriptions[member.PeerAddress]
		return !hasResponded
	})
	isConfirmedRestore := own.Version == 1 && len(respondingPeers) >= max(1, len(own.Members)/2)
	return own.IsOnlyVoter(n.identity.ID) && n.mayHaveRemotePeers() && !isConfirmedRestore
}

// hasSilentFuturePeer reports whether the only voter has no answer from an initial peer that has never been a member.
// Its settings are then newer than its directory, and that peer may be a voter by now.
func (n *Node) hasSilentFuturePeer(result peerStatusSet) bool {
	own := n.identity.Configuration
	return own.IsOnlyVoter(n.identity.ID) && len(own.RemovedIDs) == 0 && slices.ContainsFunc(n.config.InitialPeers, func(address string) bool {
		_, isMember := own.FindByAddress(address)
		_, hasResponded := result.descriptions[address]
		return !isMember && !hasResponded && address != n.config.PeerAddress
	})
}

func (n *Node) requestBarrier(leader description) (entryID, error) {
	ctx, cancel := context.WithTimeout(n.ctx, peerCallTimeout.scale(n.config.ElectionTimeout))
	defer cancel()
	if err := n.replicateIncarnation(ctx, leader); err != nil {
		return entryID{}, err
	}
	return transport.Call[entryID](ctx, n.dialService, leader.Member.PeerAddress, barrierService, leader.Term)
}

// commitBarrier commits an empty entry in term. No earlier acknowledgement of the caller covers it.
func (n *Node) commitBarrier(ctx context.Context, term uint64) (entryID, error) {
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout.scale(n.config.ElectionTimeout))
	defer cancel()
	proposal, err := n.Propose(ctx, term, nil, nil)
	if err == nil {
		err = proposal.Wait(ctx)
	}
	if err != nil {
		return entryID{}, err
	}
	return entryID{Index: proposal.index, Term: term}, nil
}

func (n *Node) acceptPoll(polled pollResult) (*entryID, error) {
	// Without a leader the next term is taken, which also rejects a paused one.
	term := polled.highestTerm + 1
	if polled.hasLeader {
		term = polled.highestTerm
		acknowledged := polled.leader.Acknowledged
		if acknowledged.Index > n.loadLastEntry().Index || (acknowledged.Term != 0 && !n.log.Contains(acknowledged.Index, acknowledged.Term)) {
			return nil, errLostEntries
		}
	}
	if err := n.raiseTerm(term, n.identity.ID); err != nil {
		return nil, err
	}
	if !polled.hasLeader && polled.learnerAddress != "" {
		if err := n.copyEntries(polled.learnerAddress, polled.newestEntry); err != nil {
			return nil, err
		}
	}
	if n.loadLastEntry().isOlderThan(polled.newestEntry) {
		return &polled.newestEntry, nil
	}
	return nil, nil
}
