package consensus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/consensus/membership"
)

// voterState is the condition of a voter during a poll.
type voterState int

const (
	voterIntact voterState = iota
	// voterOld has forgotten its last vote and acknowledgement, and responds like an intact voter.
	voterOld
	voterEmpty
	voterSilent
	voterStateCount
)

// TestPollRuleOnEveryStateOfSevenVotersOrFewer has voter 0 poll after a minimal quorum has elected a leader and committed an entry.
// By symmetry, two quorums cover all: the first voters, which include it, and the last.
func TestPollRuleOnEveryStateOfSevenVotersOrFewer(t *testing.T) {
	t.Parallel()
	configuration := &membership.Configuration{}
	for voterCount, combinationCount := 1, voterStateCount; voterCount <= 7; voterCount, combinationCount = voterCount+1, combinationCount*voterStateCount {
		configuration.Members = append(configuration.Members, Member{ID: uint64(voterCount), PeerAddress: fmt.Sprint(voterCount)})
		for combination := range combinationCount {
			states := make([]voterState, voterCount)
			for index := range states {
				states[index], combination = combination%voterStateCount, combination/voterStateCount
			}
			if states[0] == voterIntact || states[0] == voterOld {
				checkPollRule(t, configuration, states, 0)
				checkPollRule(t, configuration, states, voterCount-configuration.Quorum())
			}
		}
	}
}

func checkPollRule(t *testing.T, configuration *membership.Configuration, states []voterState, quorumStartIndex int) {
	earlier, committed := entryID{Index: 1, Term: 1}, entryID{Index: 2, Term: 2}
	result := peerStatusSet{descriptions: map[string]description{}}
	var counts [voterStateCount]int
	for index, member := range configuration.Members {
		last := earlier
		if states[index] == voterIntact && index >= quorumStartIndex && index < quorumStartIndex+configuration.Quorum() {
			last = committed
		}
		if counts[states[index]]++; states[index] == voterEmpty {
			result.descriptions[member.PeerAddress] = description{Role: RoleJoining}
		} else if states[index] != voterSilent {
			result.descriptions[member.PeerAddress] = description{Member: member, Configuration: configuration, Term: last.Term, LastEntry: last}
		}
	}
	self := configuration.Members[0]
	own := result.descriptions[self.PeerAddress]
	delete(result.descriptions, self.PeerAddress)
	polled, err := evaluatePoll(self.ID, configuration, result)
	switch minority := (len(states) - 1) / 2; {
	case counts[voterSilent] > 0 || counts[voterEmpty] > minority:
		require.Error(t, err, "states %v", states)
	case counts[voterEmpty]+counts[voterOld] <= minority:
		require.NoError(t, err, "states %v", states)
		require.Contains(t, []entryID{own.LastEntry, polled.newestEntry}, committed, "vote floor for states %v", states)
		require.Equal(t, committed.Term, max(own.Term, polled.highestTerm), "term for states %v", states)
	}
}
