package consensus

import "slices"

// A leader's commit index is a valid read index if a quorum was still in the
// leader's term at some time after the read began. The leader is evidence for
// itself, and the request is evidence for the member that sent it. The rest
// comes from a round that started after the request arrived. Rounds are shared
// by all requests, and go only to as many voters as a quorum needs.

// maximumReadRequestCount bounds the requests that await confirmation.
const maximumReadRequestCount = 4096

// confirmation is the leader's side of ReadIndex. It is reset with the term.
type confirmation struct {
	// round is the last round that was started. It never repeats in a process,
	// and a process that leads a term is the only one that ever does.
	round    uint64
	requests []readRequest
	// confirmedRounds has the last round that each member answered.
	confirmedRounds map[uint64]uint64
	// fastestVoters answered broadcastRound, the last round sent to all, in this order.
	fastestVoters  []uint64
	broadcastRound uint64
}

type readRequest struct {
	from, id, index uint64
	// round is the first round that started after the request arrived.
	round uint64
}

func (c *readCoordinator) acceptRequest(from, id, term uint64) {
	pending := &c.confirmation
	if !c.state.hasCommittedInTerm || term != c.state.term || len(pending.requests) >= maximumReadRequestCount {
		return // The sender retries.
	}
	request := readRequest{from: from, id: id, index: c.state.commitIndex, round: pending.round + 1}
	if c.isConfirmed(request) {
		c.answerRequest(request)
		return
	}
	if pending.requests = append(pending.requests, request); len(pending.requests) == 1 {
		c.startRound(false)
		notify(c.activity)
	}
}

func (c *readCoordinator) isConfirmed(request readRequest) bool {
	count := 0
	for _, member := range c.state.configuration.Members {
		if !member.Learner && (member.ID == c.state.id || member.ID == request.from || c.confirmation.confirmedRounds[member.ID] >= request.round) {
			count++
		}
	}
	return count >= c.state.configuration.Quorum()
}

func (c *readCoordinator) answerRequest(request readRequest) {
	if request.from == c.state.id {
		c.handleResponse(request.id, request.index)
	} else {
		c.send(request.from, signal{frameReadResponse, [5]uint64{request.id, request.index}})
	}
}

// startRound asks the fastest voters, or all of them. The timer asks all while
// any request waits, which bounds the delay that a failed voter causes.
func (c *readCoordinator) startRound(broadcast bool) {
	pending, configuration := &c.confirmation, c.state.configuration
	pending.round++
	question := signal{frameConfirmRequest, [5]uint64{pending.round, c.state.term}}
	if required := configuration.Quorum() - 1; !broadcast && len(pending.fastestVoters) >= required {
		for _, id := range pending.fastestVoters[:required] {
			c.send(id, question)
		}
		return
	}
	pending.broadcastRound, pending.fastestVoters = pending.round, pending.fastestVoters[:0]
	for _, member := range configuration.Members {
		if !member.Learner && member.ID != c.state.id {
			c.send(member.ID, question)
		}
	}
}

func (c *readCoordinator) recordConfirmation(from, round, term uint64) {
	pending := &c.confirmation
	if term != c.state.term || round <= pending.confirmedRounds[from] {
		return
	}
	if pending.confirmedRounds == nil {
		pending.confirmedRounds = map[uint64]uint64{}
	}
	pending.confirmedRounds[from] = round
	if round == pending.broadcastRound {
		pending.fastestVoters = append(pending.fastestVoters, from)
	}

	var storage [8]readRequest
	confirmed := storage[:0]
	pending.requests = slices.DeleteFunc(pending.requests, func(request readRequest) bool {
		isConfirmed := c.isConfirmed(request)
		if isConfirmed {
			confirmed = append(confirmed, request)
		}
		return isConfirmed
	})
	// Answering may add a request for the leader's next batch. If others are
	// waiting already, it shares the round that starts below.
	for _, request := range confirmed {
		c.answerRequest(request)
	}
	if len(pending.requests) > 0 && pending.requests[0].round > pending.round {
		c.startRound(false)
	}
}
