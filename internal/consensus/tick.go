package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Durations in ticks. An election timeout has electionTickCount of them.
const (
	// Raft campaigns at a random time between one and two election timeouts. Once
	// the first has passed, ticks count fastTickFactor times for fastTickCount
	// ticks, which narrows that range and the delay after a split vote.
	fastTickFactor = 3
	fastTickCount  = 3 * electionTickCount
	// campaignStaggerTickCount separates the campaigns that follow a disconnect.
	campaignStaggerTickCount = 4
	// campaignDelayTickCount is how long a node with a backlog lets others campaign.
	campaignDelayTickCount = 4 * electionTickCount
	// stallTickCount is how long a leader may be unable to apply before it hands over.
	stallTickCount = 4 * electionTickCount
	// windowTimeout, in election timeouts, bounds the wait for followers to apply.
	windowTimeout = 4
)

// maximumCandidateBacklog is the unapplied log that makes a node a poor leader.
const maximumCandidateBacklog = 4 * proposalWindowSize

// timers counts ticks. A paused process misses ticks, so it suspects nobody.
type timers struct {
	tickCount uint64
	// silentTickCount counts from the last message of a leader.
	silentTickCount int
	// campaignTickCount, if not zero, counts down to a campaign.
	campaignTickCount int
	// stalledTickCount counts while a leader's synced index stays at stalledIndex
	// although later entries are committed, or it waits for a snapshot.
	stalledTickCount int
	stalledIndex     uint64
}

func (r *replica) handleTick() {
	r.tickCount++
	if r.status.RaftState == raft.StateLeader {
		r.silentTickCount = 0
		r.rawNode.Tick()
		r.tickLeader()
	} else {
		r.tickFollower()
	}
	if r.tickCount%heartbeatTickCount == 1 {
		outgoing := frame{signal: r.node.buildReport().encode()}
		for _, recipient := range *r.peers.Load() {
			recipient.control.Send(outgoing)
		}
	}
}

func (r *replica) tickFollower() {
	r.silentTickCount++
	hasTimedOut := r.silentTickCount > electionTickCount
	switch {
	case r.status.Lead == raft.None && r.appender.isBusy() && r.status.RaftState != raft.StatePreCandidate:
		// A vote is being synced. A slow disk must not make elections time out.
	case r.silentTickCount > electionTickCount+fastTickCount && r.status.RaftState == raft.StateCandidate && r.tickCount%fastTickFactor != 0:
		// Elections keep failing, so the voters' disks or links may be slow.
	case hasTimedOut && r.silentTickCount <= electionTickCount+fastTickCount:
		for range fastTickFactor {
			r.rawNode.Tick()
		}
	default:
		r.rawNode.Tick()
	}
	if r.campaignTickCount > 0 {
		if r.campaignTickCount--; r.campaignTickCount == 0 {
			_ = r.rawNode.Campaign() // A local message is never refused.
		}
	}
}

// handleDisconnect starts an election early when the leader's connections close,
// as they do when its process dies. If the leader is alive, the pre-vote fails
// unless a quorum has lost its connection too.
func (r *replica) handleDisconnect(from uint64) {
	r.stepQueuedMessages()
	if from != r.rawNode.BasicStatus().Lead {
		return
	}
	_ = r.rawNode.ForgetLeader() // A local message is never refused.
	if !r.configuration.IsVoter(r.id) {
		return
	}
	r.campaignTickCount = 2
	for _, other := range r.node.listReachablePeers() {
		if !other.Learner && other.ID != from && other.ID < r.id {
			r.campaignTickCount += campaignStaggerTickCount
		}
	}
}

func (r *replica) mayCampaign() bool {
	if r.voteFloor.Load() != nil {
		return false
	}
	appliedIndex := r.node.appliedIndex.Load()
	return r.silentTickCount > campaignDelayTickCount ||
		(!r.needsSnapshot() && r.node.log.MeasureBytesAfter(appliedIndex) < maximumCandidateBacklog)
}

func (r *replica) tickLeader() {
	for id, recipient := range *r.peers.Load() {
		if recipient.hasLostAppends.Swap(false) {
			r.rawNode.ReportUnreachable(id)
		}
		if r.tickCount%(2*heartbeatTickCount) == 0 {
			// This repeats the snapshot hint, and is ignored for a follower that
			// needs none. The answer to a hint is what resumes replication.
			r.rawNode.ReportSnapshot(id, raft.SnapshotFailure)
		}
	}
	r.node.proposals.releaseWindow(r.node.appliedIndex.Load(), r.computeQuorumAppliedIndex(), time.Now().Add(-windowTimeout*r.node.config.ElectionTimeout))

	syncedIndex := r.node.loadLastEntry().Index
	if r.needsSnapshot() || (syncedIndex == r.stalledIndex && syncedIndex < r.status.GetCommit()) {
		r.stalledTickCount++
	} else {
		r.stalledTickCount, r.stalledIndex = 0, syncedIndex
	}
	if r.stalledTickCount > stallTickCount {
		r.stalledTickCount = 0
		if successor := r.chooseSuccessor(); successor != raft.None {
			r.node.logger.Warn("handing leadership over, because this node cannot sync or apply committed entries")
			r.rawNode.TransferLeader(successor)
		}
	}
}

func (r *replica) computeQuorumAppliedIndex() uint64 {
	var storage [8]uint64
	indexes := append(storage[:0], r.node.appliedIndex.Load())
	for _, member := range r.configuration.Members {
		if !member.Learner && member.ID != r.id {
			last, _ := r.node.loadReport(member.ID)
			indexes = append(indexes, last.appliedIndex)
		}
	}
	slices.Sort(indexes)
	return indexes[len(indexes)-r.configuration.Quorum()]
}

// chooseSuccessor returns the replicating voter that has applied most, or raft.None.
func (r *replica) chooseSuccessor() uint64 {
	progress := r.rawNode.Status().Progress
	candidates := slices.DeleteFunc(r.node.listReachablePeers(), func(candidate reachablePeer) bool {
		return candidate.Learner || candidate.isPinning || progress[candidate.ID].State != tracker.StateReplicate
	})
	if len(candidates) == 0 {
		return raft.None
	}
	return slices.MaxFunc(candidates, func(a, b reachablePeer) int {
		return cmp.Or(cmp.Compare(progress[a.ID].Match, progress[b.ID].Match), cmp.Compare(a.appliedIndex, b.appliedIndex))
	}).ID
}
