package consensus

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus/membership"
)

// promotionTimeout is how soon a learner must apply what
// was committed at some moment, to count as caught up.
const promotionTimeout relativeDuration = 4

// catchUpRound is a learner's attempt to reach index, which was committed at startTime.
type catchUpRound struct {
	index     uint64
	startTime time.Time
}

// monitorMembership does the periodic work that may use the network: it promotes
// learners, publishes this node's addresses and zone, and finds out why there is no leader.
func (r *replica) monitorMembership() error {
	node := r.node
	rounds := map[uint64]catchUpRound{}
	for lastLeaderTime := time.Now(); poll.Sleep(r.ctx, node.config.ElectionTimeout/5) == nil; {
		node.hasCompactionDebt.Store(node.config.HasCompactionDebt != nil && node.config.HasCompactionDebt())
		node.refreshBinlogState()
		current := node.views.load()
		if _, hasLeader := current.findLeader(); hasLeader {
			lastLeaderTime = time.Now()
			node.setWaitingFor("%s", r.describeBacklog())
			r.publishMemberRecord(current)
		} else if time.Since(lastLeaderTime) > 2*node.config.ElectionTimeout || current.leaderID != 0 {
			if err := r.diagnoseMissingLeader(); err != nil {
				return err
			}
			lastLeaderTime = time.Now().Add(-node.config.ElectionTimeout)
		}
		if current.isEstablishedLeader() {
			r.maintainConfiguration(current.configuration, rounds)
		} else {
			clear(rounds)
		}
	}
	return nil
}

func (n *Node) refreshBinlogState() {
	n.isRestoringBinlog.Store(n.config.IsRestoringBinlog != nil && n.config.IsRestoringBinlog())
}

func (r *replica) describeBacklog() string {
	switch failure, fileFailure := r.snapshotFailure.Load(), r.fileFailure.Load(); {
	case r.needsSnapshot() && failure != nil:
		return "a snapshot" + *failure
	case r.needsSnapshot():
		return "a snapshot"
	case fileFailure != nil:
		return *fileFailure
	case r.node.hasCompactionDebt.Load():
		return "compaction"
	case r.voteFloor.Load() != nil:
		return "the log to catch up with the peers that were polled at the start"
	}
	return ""
}

// diagnoseMissingLeader learns of membership changes that this node missed, and
// renews the vote floor, which may name a log whose holder is gone.
func (r *replica) diagnoseMissingLeader() error {
	node := r.node
	result := node.queryPeers(r.ctx, r.id, node.views.load().configuration)
	newest, err := r.adoptPeerStatus(result)
	if err != nil {
		return err
	}
	if floor := r.voteFloor.Load(); floor != nil {
		switch polled, err := evaluatePoll(r.id, newest, result); {
		case !polled.newestEntry.isOlderThan(*floor):
		case errors.Is(err, errEmptyQuorum):
			return err // Only verifyDisk accepts a waiver.
		case err == nil:
			r.voteFloor.CompareAndSwap(floor, &polled.newestEntry)
			notify(r.appender.wake)
		}
	}
	if _, hasLeader := node.Leader(); !hasLeader {
		node.setWaitingFor("a quorum of %d of %d voters to elect a leader%s%s", newest.Quorum(), newest.VoterCount(), result.formatFailures(), result.formatPeerWaits())
	}
	return nil
}

func (r *replica) publishMemberRecord(current *view) {
	self := r.node.Self()
	recorded, _ := current.configuration.FindByID(r.id)
	if recorded.SQLAddress != self.SQLAddress || recorded.PeerAddress != self.PeerAddress || recorded.Zone != self.Zone {
		ctx, cancel := context.WithTimeout(r.ctx, peerCallTimeout.scale(r.node.config.ElectionTimeout))
		defer cancel()
		_ = r.node.requestChange(ctx, changeRequest{Operation: operationUpdate, Member: self}) // The next round retries.
	}
}

// maintainConfiguration makes at most one change that a leader owes.
func (r *replica) maintainConfiguration(configuration *membership.Configuration, rounds map[uint64]catchUpRound) {
	node := r.node
	ctx, cancel := context.WithTimeout(r.ctx, peerCallTimeout.scale(node.config.ElectionTimeout))
	defer cancel()
	var request changeRequest
	// A later leader needs the format of a member that has not reported to it.
	for _, member := range configuration.Members {
		if version := node.getEntryFormatVersion(member); version != member.EntryFormatVersion {
			member.EntryFormatVersion = version
			request = changeRequest{Operation: operationUpdate, Member: member}
		}
	}
	for _, learner := range node.listReachablePeers() {
		round, isRunning := rounds[learner.ID]
		switch {
		case !learner.Learner || learner.NeverVotes:
			delete(rounds, learner.ID)
		case isRunning && learner.appliedIndex < round.index:
		case isRunning && slices.Contains(configuration.RemovedAddresses, learner.PeerAddress) && !r.haveAllVotersApplied(configuration, round.index):
			// A voter that has missed the addition would not poll this address; see Configuration.ExcludesVoterAt.
		case isRunning && time.Since(round.startTime) < promotionTimeout.scale(node.config.ElectionTimeout):
			request = changeRequest{Operation: operationPromote, Member: learner.Member}
		default:
			rounds[learner.ID] = catchUpRound{node.reads.loadCommitIndex(), time.Now()}
		}
	}
	// The state machine gets the first configuration of a cluster this way, and
	// with it the id by which a foreign directory is recognized.
	if request.Operation == "" && configuration.Version == 1 {
		request = changeRequest{Operation: operationUpdate, Member: node.Self()}
	}
	if request.Operation == "" {
		return
	}
	if _, err := node.serveChange(ctx, request); err != nil && r.ctx.Err() == nil {
		node.logger.Warn("membership change failed", "operation", request.Operation, "peer", request.Member.PeerAddress, "error", err)
	}
}

func (r *replica) haveAllVotersApplied(configuration *membership.Configuration, index uint64) bool {
	return !slices.ContainsFunc(configuration.ListPeers(r.id), func(member Member) bool {
		last, _ := r.node.loadReport(member.ID)
		return !member.Learner && last.appliedIndex < index
	})
}
