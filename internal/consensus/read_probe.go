package consensus

import (
	"cmp"

	"github.com/transload/transload/internal/consensus/membership"
)

// The leader's commit index is a valid read index if it was taken after the read
// began, and a quorum was still in the leader's term at some time after the read
// began: no later leader can have committed anything before then. The node that
// serves the read collects these responses itself, in one round trip, from the
// leader and from as many other voters as a quorum needs. No clock is involved.

// readState is the part of Raft's state that reads depend on. The Raft loop
// publishes it before any message or entry that reflects it leaves the loop.
type readState struct {
	// id is zero while no replica runs.
	id, term, leaderID, commitIndex uint64
	// initialCommitIndex is that of loopState. A leader with a lower commit index is deposed, or has lost committed entries.
	initialCommitIndex uint64
	// hasCommittedInTerm is true on a leader whose commitIndex covers everything
	// that earlier leaders committed.
	hasCommittedInTerm bool
	configuration      *membership.Configuration
}

// probeResponses holds the answers for one term and configuration.
type probeResponses struct {
	// confirmedIDs has the last batch id that each member answered.
	confirmedIDs                        map[uint64]uint64
	leaderResponseID, leaderCommitIndex uint64
	// fastestVoters answered broadcastID or a later probe, in this order. The leader
	// is not among them. From broadcastID on, probes go to all until they suffice.
	fastestVoters memberList
	broadcastID   uint64
}

// memberList is a list of member ids that needs no allocation.
type memberList struct {
	ids   [membership.MaximumMemberCount]uint64
	count int
}

func (l *memberList) add(id uint64) {
	if l.count < len(l.ids) {
		l.ids[l.count] = id
		l.count++
	}
}

func (c *readCoordinator) publishState(state readState) {
	c.mutex.Lock()
	defer c.unlock()
	previous := c.state
	c.state, previous.commitIndex = state, state.commitIndex
	if state != previous {
		c.responses = probeResponses{confirmedIDs: map[uint64]uint64{}}
		if len(c.probed) > 0 {
			c.sendProbe()
		}
	}
}

// sendProbe asks for responses for the newest probed batch, and so for all of them.
func (c *readCoordinator) sendProbe() {
	state, collected := &c.state, &c.responses
	if state.leaderID == 0 {
		return
	}
	var recipients memberList
	requiredCount := state.configuration.Quorum() - 1
	if state.leaderID != state.id {
		recipients.add(state.leaderID)
		if state.configuration.IsVoter(state.id) {
			requiredCount--
		}
	}
	if collected.fastestVoters.count >= requiredCount {
		for _, id := range collected.fastestVoters.ids[:max(0, requiredCount)] {
			recipients.add(id)
		}
	} else {
		collected.broadcastID = cmp.Or(collected.broadcastID, c.lastID)
		for _, member := range state.configuration.Members {
			if !member.Learner && member.ID != state.id && member.ID != state.leaderID {
				recipients.add(member.ID)
			}
		}
	}
	c.effects.probe, c.effects.recipients = controlMessage{kind: frameReadProbe, batchID: c.lastID, term: state.term}, recipients
	if state.hasCommittedInTerm {
		collected.leaderResponseID, collected.leaderCommitIndex = c.lastID, state.commitIndex
		c.confirmBatches()
	}
}

func (c *readCoordinator) respondToProbe(from uint64, probe controlMessage) {
	if response, isInTerm := c.buildResponse(probe); isInTerm {
		c.send(from, response)
	}
}

func (c *readCoordinator) buildResponse(probe controlMessage) (response controlMessage, isInTerm bool) {
	c.mutex.Lock()
	state := c.state
	c.mutex.Unlock()
	response = controlMessage{kind: frameReadResponse, batchID: probe.batchID, term: probe.term}
	if state.hasCommittedInTerm {
		response.commitIndex, response.configurationVersion = state.commitIndex, state.configuration.Version
	}
	return response, state.id != 0 && probe.term == state.term
}

func (c *readCoordinator) recordResponse(from uint64, response controlMessage) {
	id, version := response.batchID, response.configurationVersion
	c.mutex.Lock()
	defer c.unlock()
	collected := &c.responses
	if c.state.id == 0 || response.term != c.state.term || id > c.lastID {
		return
	}
	if previousID := collected.confirmedIDs[from]; id > previousID {
		collected.confirmedIDs[from] = id
		if previousID < collected.broadcastID && id >= collected.broadcastID && from != c.state.leaderID {
			collected.fastestVoters.add(from)
		}
	}
	// A quorum of another configuration than the leader's would prove nothing.
	if version != 0 && version == c.state.configuration.Version && id > collected.leaderResponseID && response.commitIndex >= c.state.initialCommitIndex {
		collected.leaderResponseID, collected.leaderCommitIndex = id, response.commitIndex
	}
	c.confirmBatches()
}

// hasQuorum reports whether the responses confirm the batch id.
func (c *readCoordinator) hasQuorum(id uint64) bool {
	if c.responses.leaderResponseID < id {
		return false
	}
	count := 0
	for _, member := range c.state.configuration.Members {
		if !member.Learner && (member.ID == c.state.id || c.responses.confirmedIDs[member.ID] >= id) {
			count++
		}
	}
	return count >= c.state.configuration.Quorum()
}
