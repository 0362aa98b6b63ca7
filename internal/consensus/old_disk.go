package consensus

import (
	"fmt"

	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/poll"
)

// A node without a witness cannot tell a restart from the return of an old disk,
// which has forgotten votes and acknowledgements. Each quorum that it was part
// of contains one of any n - quorum + 1 other voters, so it polls that many. It
// then never votes in a term that they have reached, follows no earlier leader,
// and votes only for a log that is as new as theirs until its own is.

// pollResult summarizes a sufficient set of answers.
type pollResult struct {
	highestTerm uint64
	newestEntry entryID
	// leader is the leader of highestTerm, if hasLeader.
	leader    description
	hasLeader bool
}

// evaluatePoll returns why the answers do not suffice for the member id.
func evaluatePoll(id uint64, configuration *membership.Configuration, result survey) (pollResult, error) {
	var polled pollResult
	var reportedLeaderID uint64
	answerCount, otherVoterCount := 0, 0
	for _, member := range configuration.ListPeers(id) {
		if member.Learner {
			continue
		}
		otherVoterCount++
		described := result.descriptions[member.PeerAddress]
		if described.Member.ID != member.ID || described.Role == RoleJoining {
			continue
		}
		answerCount++
		if described.Term > polled.highestTerm {
			polled.highestTerm, reportedLeaderID = described.Term, 0
		}
		if described.Term == polled.highestTerm && described.LeaderID != 0 {
			reportedLeaderID = described.LeaderID
		}
		if polled.newestEntry.isOlderThan(described.LastEntry) {
			polled.newestEntry = described.LastEntry
		}
	}
	if requiredCount := min(otherVoterCount, configuration.VoterCount()-configuration.Quorum()+1); answerCount < requiredCount {
		return polled, fmt.Errorf("%d other voters to answer (%d did)", requiredCount, answerCount)
	}
	// A live leader may be counting this member's earlier acknowledgements.
	polled.leader, polled.hasLeader = result.findLeader(configuration.ClusterID)
	polled.hasLeader = polled.hasLeader && polled.leader.Term == polled.highestTerm
	if reportedLeaderID != 0 && !polled.hasLeader {
		return polled, fmt.Errorf("the leader of term %d to answer or be replaced", polled.highestTerm)
	}
	return polled, nil
}

// verifyDisk polls until it succeeds, and returns the floor for this node's
// votes, or nil if its own log has reached that.
func (n *Node) verifyDisk() (*entryID, error) {
	for {
		result := n.surveyPeers(n.ctx, n.identity.ID, n.identity.Configuration)
		if err := result.checkNotForeign(n.identity.Configuration); err != nil {
			return nil, err
		}
		n.identity.Configuration = result.findNewestConfiguration(n.identity.Configuration)
		if !n.isMember() {
			return nil, errNotMember
		}
		n.publishIdentity()
		polled, err := evaluatePoll(n.identity.ID, n.identity.Configuration, result)
		if err == nil {
			return n.acceptPoll(polled)
		}
		n.setWaitingFor("%v, since this node cannot rule out that its data directory is an old copy%s; %s", err, result.formatFailures(), overrideHint)
		if err := poll.Sleep(n.ctx, n.config.ElectionTimeout/5); err != nil {
			return nil, err
		}
	}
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
	if n.loadLastEntry().isOlderThan(polled.newestEntry) {
		return &polled.newestEntry, nil
	}
	return nil, nil
}
