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
	minority := (len(states) - 1) / 2
	polled, err := evaluatePoll(self.ID, configuration, result)
	if counts[voterEmpty] > 0 && counts[voterEmpty]+1 >= configuration.Quorum() {
		require.Error(t, err, "voter 0 and the empty voters are a quorum in states %v", states)
		polled, err = evaluatePoll(self.ID, configuration, result.withEmptyMembers(nil))
	}
	switch {
	case counts[voterSilent] > 0 || counts[voterEmpty] > minority:
		require.Error(t, err, "states %v", states)
	case counts[voterEmpty]+counts[voterOld] <= minority:
		require.NoError(t, err, "states %v", states)
		require.Contains(t, []entryID{own.LastEntry, polled.newestEntry}, committed, "vote floor for states %v", states)
		require.Equal(t, committed.Term, max(own.Term, polled.highestTerm), "term for states %v", states)
	}
}

// TestPollRuleOfADiskFromBeforeAMembershipChange has member 1 poll with the first three members as its configuration. A quorum of the
// later voters, which are its initial peers, has committed an entry. Only intact members of that quorum know of the change.
func TestPollRuleOfADiskFromBeforeAMembershipChange(t *testing.T) {
	t.Parallel()
	var members []Member
	for id := uint64(1); id <= 5; id++ {
		members = append(members, Member{ID: id, PeerAddress: fmt.Sprint(id)})
	}
	asLearner := func(member Member) Member { member.Learner = true; return member }
	for _, oldMembers := range [][]Member{members[:3], {members[0], members[1], members[2], asLearner(members[3]), asLearner(members[4])}} {
		for _, voters := range [][]Member{members, {members[0], members[3], members[4]}, {members[0], members[2], members[3]}} {
			old, current := &membership.Configuration{Version: 1, Members: oldMembers}, &membership.Configuration{Version: 9, Members: voters}
			for combination := range voterStateCount * voterStateCount * voterStateCount * voterStateCount {
				states := []voterState{voterOld}
				for remainder := combination; len(states) < len(members); remainder /= voterStateCount {
					states = append(states, remainder%voterStateCount)
				}
				for holderMask := range uint(1) << len(members) {
					checkPollRuleAfterChange(t, members, old, current, states, holderMask)
				}
			}
		}
	}
}

func checkPollRuleAfterChange(t *testing.T, members []Member, old, current *membership.Configuration, states []voterState, holderMask uint) {
	isHolder := func(member Member) bool { return holderMask>>(member.ID-1)&1 == 1 }
	if !current.HasQuorum(isHolder) || !current.HasQuorum(func(voter Member) bool { return states[voter.ID-1] == voterIntact || states[voter.ID-1] == voterSilent }) {
		return
	}
	earlier, committed := entryID{Index: 1, Term: 1}, entryID{Index: 9, Term: 2}
	result := peerStatusSet{descriptions: map[string]description{}, requester: description{Member: members[0]}}
	for _, voter := range current.Members {
		result.requester.InitialPeers = append(result.requester.InitialPeers, voter.PeerAddress)
	}
	for _, member := range members[1:] {
		switch state := states[member.ID-1]; {
		case state == voterEmpty:
			result.descriptions[member.PeerAddress] = description{Role: RoleJoining}
		case state == voterIntact && isHolder(member):
			result.descriptions[member.PeerAddress] = description{Member: member, Configuration: current, Term: committed.Term, LastEntry: committed}
		case state != voterSilent:
			result.descriptions[member.PeerAddress] = description{Member: member, Configuration: old, Term: earlier.Term, LastEntry: earlier}
		}
	}
	if polled, err := evaluatePoll(1, result.findNewestConfiguration(old), result); err == nil {
		require.Equal(t, committed, polled.newestEntry, "vote floor for voters %v, states %v and holders %05b", current.Members, states, holderMask)
	}
}

func TestPollAwaitsARemovedAddressWhileAnEarlierReleaseCanLead(t *testing.T) {
	for version, expectedCount := range map[uint64]int{10: 1, 11: 0} {
		members := []Member{{ID: 1, PeerAddress: "a", EntryFormatVersion: 11}, {ID: 2, PeerAddress: "b", EntryFormatVersion: version}}
		configuration := &membership.Configuration{Members: members, RemovedAddresses: []string{"c"}}
		polled, _ := evaluatePoll(1, configuration, peerStatusSet{
			requester:    description{Member: members[0], InitialPeers: []string{"a", "b", "c"}},
			descriptions: map[string]description{"b": {Member: members[1], Configuration: configuration}},
		})
		require.Len(t, polled.awaitedMembers, expectedCount, "format version %d", version)
	}
}
