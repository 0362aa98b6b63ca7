// Package membership defines the set of members of a cluster.
package membership

import (
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	formatVersion = 1
	// MaximumMemberCount bounds voters and learners together.
	MaximumMemberCount = 16
	// maximumRemovedCount bounds Configuration.RemovedIDs and Configuration.RemovedAddresses.
	maximumRemovedCount = 256
)

// Member is one node of a cluster.
type Member struct {
	// ID is the Raft id. It is random and never reused: a node that loses its
	// disk returns under a new one. It is below 2^53, so JSON keeps it exact.
	ID          uint64 `json:"id"`
	PeerAddress string `json:"peer_address"`
	SQLAddress  string `json:"sql_address"`
	// Learner is true for a member that receives the log and does not vote.
	Learner bool `json:"learner"`
	// NeverVotes is true for a learner that is never promoted. It is constant for an ID, and passes to the next ID at the address.
	NeverVotes bool `json:"never_votes,omitempty"`
	// Zone names the member's failure domain. It may be empty.
	Zone string `json:"zone,omitempty"`
	// EntryFormatVersion is the newest format of an entry that the member is known to apply, or zero if none was recorded.
	EntryFormatVersion uint64 `json:"entry_format_version,omitempty"`
	// Incarnation is that of the member's last start without a witness in which it did not reach every voter, or zero.
	Incarnation uint64 `json:"incarnation,omitempty"`
}

// HasJoined is false for an address that was added and whose node has not asked for admission yet.
func (m Member) HasJoined() bool { return m.SQLAddress != "" }

// Configuration is an immutable, committed member set. A log entry that changes
// the membership carries the whole resulting Configuration, so a node can adopt
// a newer one from any source and ignore the entries that it supersedes.
type Configuration struct {
	ClusterID string `json:"cluster_id"`
	// Version increases by one with each change.
	Version uint64   `json:"version"`
	Members []Member `json:"members"`
	// RemovedIDs are the members that an operator removed. They do not rejoin.
	RemovedIDs []uint64 `json:"removed_ids,omitempty"`
	// RemovedAddresses are the peer addresses of removed members at which no voter has been added since. An earlier release omits them.
	RemovedAddresses []string `json:"removed_addresses,omitempty"`
	// Predecessors are the ids of the clusters whose data this one continues,
	// after a restore or a forced recovery.
	Predecessors []string `json:"predecessors,omitempty"`
	// PreferredZones are the zones in which the leader should be, best first.
	PreferredZones []string `json:"preferred_zones,omitempty"`
}

type encodedConfiguration struct {
	Format int `json:"format"`
	*Configuration
}

// Encode returns the form that is stored in the log and in the state machine.
func (c *Configuration) Encode() []byte {
	encoded, err := json.Marshal(encodedConfiguration{formatVersion, c})
	if err != nil {
		panic(err) // The type contains only strings, integers and booleans.
	}
	return encoded
}

// Decode is the inverse of Encode. It returns nil for empty input.
func Decode(encoded []byte) (*Configuration, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	decoded := encodedConfiguration{Configuration: &Configuration{}}
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return nil, fmt.Errorf("decode cluster configuration: %w", err)
	}
	if decoded.Format != formatVersion {
		return nil, fmt.Errorf("decode cluster configuration: format %d, expected %d", decoded.Format, formatVersion)
	}
	return decoded.Configuration, nil
}

// Supersedes reports whether c, which may be nil, is a later version of other.
func (c *Configuration) Supersedes(other *Configuration) bool {
	return c != nil && c.ClusterID == other.ClusterID && c.Version > other.Version
}

// FindByID returns the member with the Raft id.
func (c *Configuration) FindByID(id uint64) (Member, bool) {
	return c.findMember(func(member Member) bool { return member.ID == id })
}

// FindByAddress returns the member whose peer or SQL address is address.
func (c *Configuration) FindByAddress(address string) (Member, bool) {
	return c.findMember(func(member Member) bool {
		return address != "" && (member.PeerAddress == address || member.SQLAddress == address)
	})
}

func (c *Configuration) findMember(matches func(Member) bool) (Member, bool) {
	if index := slices.IndexFunc(c.Members, matches); index >= 0 {
		return c.Members[index], true
	}
	return Member{}, false
}

// IsVoter reports whether id is a voting member.
func (c *Configuration) IsVoter(id uint64) bool {
	member, found := c.FindByID(id)
	return found && !member.Learner
}

// VoterCount returns the number of voting members.
func (c *Configuration) VoterCount() int {
	count := 0
	for _, member := range c.Members {
		if !member.Learner {
			count++
		}
	}
	return count
}

// Quorum returns the size of a majority of the voters.
func (c *Configuration) Quorum() int { return c.VoterCount()/2 + 1 }

// HasQuorum reports whether a majority of the voters satisfies condition.
func (c *Configuration) HasQuorum(condition func(voter Member) bool) bool {
	count := 0
	for _, member := range c.Members {
		if !member.Learner && condition(member) {
			count++
		}
	}
	return count >= c.Quorum()
}

// IsOnlyVoter reports whether id is a quorum by itself.
func (c *Configuration) IsOnlyVoter(id uint64) bool { return c.VoterCount() == 1 && c.IsVoter(id) }

// HasSameVoters reports whether c and other differ at most in their learners.
func (c *Configuration) HasSameVoters(other *Configuration) bool {
	return slices.Equal(c.ConfState().Voters, other.ConfState().Voters)
}

// ListPeers returns every member except the one with the id.
func (c *Configuration) ListPeers(id uint64) []Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(member Member) bool { return member.ID == id })
}

// WithoutNonVoters returns a copy of this version without the members that never vote.
func (c *Configuration) WithoutNonVoters() *Configuration {
	reduced := *c
	reduced.Members = slices.DeleteFunc(slices.Clone(c.Members), func(member Member) bool { return member.NeverVotes })
	return &reduced
}

// ConfState returns the member set in Raft's form.
func (c *Configuration) ConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, member := range c.Members {
		if member.Learner {
			state.Learners = append(state.Learners, member.ID)
		} else {
			state.Voters = append(state.Voters, member.ID)
		}
	}
	return state
}

// NextVersion returns the next version, with the same members.
func (c *Configuration) NextVersion() *Configuration {
	next := *c
	next.Version++
	next.Members = slices.Clone(c.Members)
	return &next
}

// WithMember returns the next version, in which member replaces any member with
// the same id or peer address.
func (c *Configuration) WithMember(member Member) *Configuration {
	next := c.NextVersion()
	index := slices.IndexFunc(next.Members, func(other Member) bool {
		return other.ID == member.ID || other.PeerAddress == member.PeerAddress
	})
	if index >= 0 {
		next.Members[index] = member
	} else {
		next.Members = append(next.Members, member)
	}
	if !member.Learner {
		next.RemovedAddresses = omitAddress(c.RemovedAddresses, member.PeerAddress)
	}
	return next
}

// WithoutMember returns the next version, in which id is recorded as removed.
func (c *Configuration) WithoutMember(id uint64) *Configuration {
	next := c.NextVersion()
	next.Members = c.ListPeers(id)
	next.RemovedIDs = appendRemoved(c.RemovedIDs, id)
	if member, found := c.FindByID(id); found {
		next.RemovedAddresses = appendRemoved(omitAddress(c.RemovedAddresses, member.PeerAddress), member.PeerAddress)
	}
	return next
}

// appendRemoved returns a copy of removed that ends with value, and has at most maximumRemovedCount elements.
func appendRemoved[T any](removed []T, value T) []T {
	return append(slices.Clone(removed[max(0, len(removed)-maximumRemovedCount+1):]), value)
}

func omitAddress(addresses []string, address string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(other string) bool { return other == address })
}

// ExcludesVoterAt reports whether the node at peerAddress was removed or never votes. A leader promotes a later member at that address
// only after every voter has learned of it, unless it ran an earlier release, as a stored configuration may show.
func (c *Configuration) ExcludesVoterAt(peerAddress string) bool {
	const removedAddressesFormatVersion = 11
	member, isMember := c.FindByAddress(peerAddress)
	hasEarlierRelease := slices.ContainsFunc(c.Members, func(other Member) bool {
		return other.EntryFormatVersion != 0 && other.EntryFormatVersion < removedAddressesFormatVersion
	})
	return member.NeverVotes || !isMember && !hasEarlierRelease && slices.Contains(c.RemovedAddresses, peerAddress)
}

// ListChanges returns the single-member changes that turn c into next.
// Additions come first, so that no intermediate state is without voters.
func (c *Configuration) ListChanges(next *Configuration) []*raftpb.ConfChange {
	var changes []*raftpb.ConfChange
	for _, member := range next.Members {
		if previous, found := c.FindByID(member.ID); found && previous.Learner == member.Learner {
			continue
		}
		changeType := raftpb.ConfChangeAddNode
		if member.Learner {
			changeType = raftpb.ConfChangeAddLearnerNode
		}
		changes = append(changes, &raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(member.ID)})
	}
	for _, member := range c.Members {
		if _, found := next.FindByID(member.ID); !found {
			changes = append(changes, &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(member.ID)})
		}
	}
	return changes
}
