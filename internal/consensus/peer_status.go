package consensus

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/transport"
)

const (
	describeService = "describe"
	// peerCallTimeout bounds the wait for one peer's description.
	peerCallTimeout relativeDuration = 4
)

// description is what a node says about itself, in any state.
type description struct {
	Member        Member                    `json:"member"`
	InitialPeers  []string                  `json:"initial_peers"`
	Configuration *membership.Configuration `json:"configuration"`
	Role          Role                      `json:"role"`
	Term          uint64                    `json:"term"`
	LeaderID      uint64                    `json:"leader_id"`
	LastEntry     entryID                   `json:"last_entry"`
	// KnownCommitIndex is, from a node that is joining, an index that it knows to be committed.
	KnownCommitIndex uint64 `json:"known_commit_index,omitempty"`
	// SalvagedEnd is, from a node that is joining, the end of the corrupt log of Member.ID, or nil.
	SalvagedEnd *logEnd `json:"salvaged_end,omitempty"`
	// Acknowledged is, from a leader, the last entry that the requester acknowledged.
	// Its term is zero if the leader has compacted it.
	Acknowledged entryID `json:"acknowledged"`
	// HasPendingChange is true if the log holds a newer configuration with other voters than Configuration.
	HasPendingChange bool `json:"has_pending_change"`
	// RequesterIncarnation is the highest known incarnation of the requester's member id.
	RequesterIncarnation uint64 `json:"asker_incarnation,omitempty"`
	// Uptime is zero from a release that does not report it.
	Uptime time.Duration `json:"uptime,omitempty"`
	// RestoreAge is, from a restored node that is the only voter, the time since its first start. Otherwise it is zero.
	RestoreAge time.Duration `json:"restore_age,omitempty"`
	// IsRestoreUnchecked is true from a restored node that waits in confirmRestore. It has replaced no cluster.
	IsRestoreUnchecked bool `json:"is_restore_unchecked,omitempty"`
	// WaitingFor is, from a node that has not finished the verification of its disk, its Status.WaitingFor.
	WaitingFor string `json:"waiting_for,omitempty"`
}

func (n *Node) describeSelf(ctx context.Context, requesterID uint64) (description, error) {
	current := n.views.load()
	described := description{Member: n.Self(), InitialPeers: n.config.InitialPeers, LastEntry: n.loadLastEntry(), RequesterIncarnation: n.findPeerIncarnation(requesterID)}
	described.Uptime, described.RestoreAge = time.Since(n.startTime), n.getRestoreAge()
	described.IsRestoreUnchecked = n.restoredStartTime.Load() == nil
	if running := n.replica.Load(); running != nil && current.role == RoleLeader {
		err := running.runInLoop(ctx, func() {
			current = n.views.load()
			described.Acknowledged.Index = running.rawNode.Status().Progress[requesterID].Match
			// A leader sends entries before it has synced them, and their acknowledgements may be in transit.
			described.LastEntry = running.lastAppended
		})
		if err != nil {
			return described, err
		}
		described.Acknowledged.Term, _ = n.log.Term(described.Acknowledged.Index)
	}
	described.Member.ID, described.Configuration, described.Role, described.LeaderID = current.id, current.configuration, current.role, current.leaderID
	described.Term = max(current.term, n.log.State().Term)
	if n.verification.Load() != nil {
		described.WaitingFor = current.waitingFor
	}
	if current.role == RoleJoining {
		described.KnownCommitIndex, described.SalvagedEnd = max(current.salvagedCommitIndex, n.log.State().Commit), current.salvagedEnd
	}
	if current.configuration == nil {
		return described, nil
	}
	appended, err := n.findAppendedConfiguration(current.configuration)
	described.HasPendingChange = err == nil && !appended.HasSameVoters(current.configuration)
	return described, err
}

// findAppendedConfiguration returns the newest of committed and the configurations in the log, which may be uncommitted.
func (n *Node) findAppendedConfiguration(committed *membership.Configuration) (*membership.Configuration, error) {
	return findNewestConfiguration(committed, nil, n.log.ListAnnotations(n.appliedIndex.Load()+1, math.MaxUint64))
}

// peerStatusSet is the result of asking every known peer to describe itself.
type peerStatusSet struct {
	// descriptions is keyed by the peer address that was asked.
	descriptions map[string]description
	// failures has the error of each address that did not respond.
	failures map[string]error
	// requester has this node's id, peer address, InitialPeers, LastEntry, Uptime and RestoreAge at the start of the query.
	requester description
	// isDiscoveryComplete is true if the members that this node does not know had time to dial it before the query.
	isDiscoveryComplete bool
	// hasWaiver is true if the operator has confirmed that no responding directory is an old copy.
	hasWaiver bool
}

// queryPeers asks the initial peers, the unexpected ones and the members of configuration, or if that is nil the last known voters.
func (n *Node) queryPeers(ctx context.Context, id uint64, configuration *membership.Configuration) peerStatusSet {
	isDiscoveryComplete := n.isDiscoveryComplete()
	addresses := slices.Concat(n.config.InitialPeers, n.listUnexpectedPeers(time.Time{}))
	if configuration != nil {
		for _, member := range configuration.Members {
			addresses = append(addresses, member.PeerAddress)
		}
	} else {
		addresses = append(addresses, n.listPreviousVoters()...)
	}
	result := n.queryAddresses(ctx, id, addresses)
	result.isDiscoveryComplete = isDiscoveryComplete
	return result
}

func (n *Node) queryAddresses(ctx context.Context, id uint64, addresses []string) peerStatusSet {
	slices.Sort(addresses)
	result := peerStatusSet{descriptions: map[string]description{}, failures: map[string]error{}}
	result.requester = description{Member: Member{ID: id, PeerAddress: n.config.PeerAddress}, LastEntry: n.loadLastEntry(), Uptime: time.Since(n.startTime), RestoreAge: n.getRestoreAge()}
	// On a single machine the external membership file names every voter, and an earlier release has recorded no removed address.
	if known := n.views.load().configuration; n.mayHaveRemotePeers() || known == nil || len(known.RemovedIDs) == 0 {
		result.requester.InitialPeers = n.config.InitialPeers
	}
	ctx, cancel := context.WithTimeout(ctx, peerCallTimeout.scale(n.config.ElectionTimeout))
	defer cancel()
	// While a silent peer delays the result, the others are dialed again. One that starts meanwhile must hear of
	// this node within its discoveryPeriod.
	retryContext, endRetries := context.WithCancel(ctx)
	var mutex sync.Mutex
	var queries, retries sync.WaitGroup
	for _, address := range slices.Compact(addresses) {
		if address == n.config.PeerAddress || address == "" {
			continue
		}
		queries.Go(func() {
			described, err := transport.Call[description](ctx, n.dialService, address, describeService, id)
			if err == nil && described.Member.PeerAddress != address {
				err = fmt.Errorf("the node at %s has the peer address %s", address, described.Member.PeerAddress)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				result.descriptions[address] = described
				return
			}
			result.failures[address] = err
			retries.Go(func() {
				for poll.Sleep(retryContext, n.config.ElectionTimeout/2) == nil {
					_, _ = transport.Call[description](retryContext, n.dialService, address, describeService, id) // The next query uses the answer.
				}
			})
		})
	}
	queries.Wait()
	endRetries()
	retries.Wait()
	return result
}

// formatInnermostCause returns the part of err that has no changing port numbers.
func formatInnermostCause(err error) string {
	text := err.Error()
	return strings.TrimSpace(text[strings.LastIndex(text, ": ")+1:])
}

func describeFailure(address string, err error) string {
	return address + " (" + formatInnermostCause(err) + ")"
}

func (s peerStatusSet) formatFailures() string {
	if len(s.failures) == 0 {
		return ""
	}
	var failures []string
	for _, address := range slices.Sorted(maps.Keys(s.failures)) {
		failures = append(failures, describeFailure(address, s.failures[address]))
	}
	return "; no answer from " + strings.Join(failures, ", ")
}

// formatPeerWaits describes what keeps the responding peers from voting.
func (s peerStatusSet) formatPeerWaits() (text string) {
	for _, address := range slices.Sorted(maps.Keys(s.descriptions)) {
		if reason := s.descriptions[address].WaitingFor; reason != "" {
			text += "; " + address + " is running, and waits for " + reason
		}
	}
	return text
}

// selectCluster returns a configuration of the cluster with the most answers that satisfy isEligible, or nil.
func (s peerStatusSet) selectCluster(isEligible func(address string, candidate *membership.Configuration) bool) (selected *membership.Configuration) {
	nodeCounts := map[string]int{}
	for address, described := range s.descriptions {
		if candidate := described.Configuration; candidate != nil && isEligible(address, candidate) {
			if nodeCounts[candidate.ClusterID]++; selected == nil || nodeCounts[candidate.ClusterID] > nodeCounts[selected.ClusterID] {
				selected = candidate
			}
		}
	}
	return selected
}

// findNewestConfiguration returns the newest version of current that is known, or nil if current is nil.
func (s peerStatusSet) findNewestConfiguration(current *membership.Configuration) *membership.Configuration {
	for _, described := range s.descriptions {
		if current != nil && described.Configuration.Supersedes(current) {
			current = described.Configuration
		}
	}
	return current
}

// findKnownCommitIndex counts a node without a configuration, since it may have lost that together with its log.
func (s peerStatusSet) findKnownCommitIndex(clusterID string) (index uint64) {
	for _, described := range s.descriptions {
		if described.Configuration == nil || described.Configuration.ClusterID == clusterID {
			index = max(index, described.KnownCommitIndex)
		}
	}
	return index
}

func (s peerStatusSet) hasPendingChange(clusterID string) bool {
	for _, described := range s.descriptions {
		if described.HasPendingChange && described.Configuration.ClusterID == clusterID {
			return true
		}
	}
	return false
}

// findLeader returns the answering leader of the cluster with the highest term.
func (s peerStatusSet) findLeader(clusterID string) (leader description, found bool) {
	for _, described := range s.descriptions {
		if described.Role == RoleLeader && described.Configuration.ClusterID == clusterID && described.Term >= leader.Term {
			leader, found = described, true
		}
	}
	return leader, found
}

// checkNotForeign returns an error if own's cluster was replaced by a recovery or restore, if it is a restore that replaces nothing, or
// if the addresses of a quorum of its voters belong to one other cluster, by their own answers or by that of its leader.
func (s peerStatusSet) checkNotForeign(own *membership.Configuration) error {
	if s.requester.RestoreAge > 0 {
		if err := s.checkOriginalStopped(own); err != nil {
			return err
		}
	}
	voterCounts := map[string]int{}
	for address, described := range s.descriptions {
		other := described.Configuration
		if other == nil || described.IsRestoreUnchecked || other.ClusterID == own.ClusterID || slices.Contains(own.Predecessors, other.ClusterID) {
			continue
		}
		isForeign := described.Role == RoleLeader && own.HasQuorum(func(voter Member) bool { return hasVoterAt(other, voter.PeerAddress) })
		if hasVoterAt(own, address) {
			voterCounts[other.ClusterID]++
			isReplaced := slices.Contains(other.Predecessors, own.ClusterID) && (described.RestoreAge == 0 || !s.hasRunFor(own, described.RestoreAge))
			isForeign = isForeign || voterCounts[other.ClusterID] >= own.Quorum() || isReplaced
		}
		if isForeign {
			return fmt.Errorf("%w: it is from cluster %s, and the peer %s is in cluster %s; move it away and start this node with an empty one",
				ErrForeignDirectory, own.ClusterID, address, other.ClusterID)
		}
	}
	return nil
}

func hasVoterAt(configuration *membership.Configuration, address string) bool {
	member, found := configuration.FindByAddress(address)
	return found && !member.Learner
}
