package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/transload/transload/internal/base/diskspace"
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
	// quorumTickCount is how long a leader may go without the responses of a quorum.
	quorumTickCount = 3 * electionTickCount / 2
	// backlogLimitTickCount is how far behind in applying a node has a backlog.
	backlogLimitTickCount = electionTickCount / 2
	// stallTickCount is how long a leader may be unable to apply before it hands over.
	stallTickCount = 4 * electionTickCount
	// progressTickCount is how long proposals may wait while nothing is applied. It
	// is well above the write stalls of a saturated state machine.
	progressTickCount = 16 * electionTickCount
	// fileProgressTickCount replaces it for an entry with bulk files, which may have gigabytes of rows.
	fileProgressTickCount = 1200 * electionTickCount
	// windowTimeout bounds the wait for followers to apply.
	windowTimeout relativeDuration = 4
)

// timers counts ticks. A paused process misses ticks, so it suspects nobody.
type timers struct {
	tickCount uint64
	// These are values of tickCount: at each member's last response, and at the
	// start of this node's leadership.
	responseTicks map[uint64]uint64
	termStartTick uint64
	// silentTickCount counts from the last message of a leader.
	silentTickCount int
	// campaignTickCount, if not zero, counts down to a campaign.
	campaignTickCount int
	// stalledTickCount counts while a leader's synced index stays at stalledIndex
	// although later entries are committed, or it is unable to apply them.
	stalledTickCount int
	stalledIndex     uint64
	// A leader has had proposals and the applied index progressIndex since progressTick.
	progressIndex, progressTick uint64
	// noVoterAheadTick is the last tick of a long apply at which no other voter had completed it.
	noVoterAheadTick uint64
	// backlogTickCount counts from the time at which backlogIndex, which is not
	// applied yet, was the last committed entry.
	backlogTickCount int
	backlogIndex     uint64
}

func (r *replica) handleTick() {
	r.tickCount = r.node.reports.tickCount.Add(1)
	if r.backlogTickCount++; r.node.appliedIndex.Load() >= r.backlogIndex {
		r.backlogTickCount, r.backlogIndex = 0, r.committedIndex
	}
	if r.status.RaftState == raft.StateLeader {
		r.silentTickCount = 0
		r.rawNode.Tick()
		r.checkQuorum()
		r.checkProgress()
		r.tickLeader()
	} else {
		r.tickFollower()
	}
	if r.tickCount%heartbeatTickCount == 1 {
		r.broadcastControlMessage(controlMessage{kind: frameReport, report: r.node.buildReport()})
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

// handleLeaderLoss starts an election early when the leader has stepped down or
// its connections have closed, as they do when its process dies. If it still
// leads, the pre-vote fails unless a quorum has lost its connections too.
func (r *replica) handleLeaderLoss(from uint64) {
	r.stepQueuedMessages()
	if from != r.rawNode.BasicStatus().Lead {
		return
	}
	_ = r.rawNode.ForgetLeader() // A local message is never refused.
	if !r.configuration.IsVoter(r.id) {
		return
	}
	r.campaignTickCount = 2
	ownRank, ownDeltaRank := r.configuration.GetZoneRank(r.node.config.Zone), encodeFlag(r.node.snapshotSender.IsServingDelta())
	for _, other := range r.node.listReachablePeers() {
		campaignsEarlier := cmp.Or(cmp.Compare(encodeFlag(other.isServingDelta), ownDeltaRank), cmp.Compare(r.configuration.GetZoneRank(other.Zone), ownRank), cmp.Compare(other.ID, r.id)) < 0
		if !other.Learner && other.ID != from && other.health.level < healthSlow && campaignsEarlier {
			r.campaignTickCount += campaignStaggerTickCount
		}
	}
}

// mayLead is false for a log that follows a missing snapshot, because it may skip changes of the members.
func (r *replica) mayLead() bool {
	return r.voteFloor.Load() == nil && !r.snapshotLog.isAwaitingInstall
}

func (r *replica) mayCampaign() bool {
	return r.mayLead() && (r.silentTickCount > campaignDelayTickCount || !r.isPoorLeader() && !r.yieldsCampaign() && !r.hasLessSpaceThanQuorum() && r.node.getHealth().level < healthSlow)
}

// hasLessSpaceThanQuorum reports whether this node's disk is nearly full, and those of a quorum are not.
func (r *replica) hasLessSpaceThanQuorum() bool {
	return r.node.config.GetDiskStatus().Level >= diskspace.LevelLow && r.configuration.HasQuorum(func(voter Member) bool {
		last, reachable := r.node.loadReport(voter.ID)
		return reachable && last.diskLevel < diskspace.LevelLow
	})
}

// isPoorLeader reports whether this node would need long to apply its log, which
// a leader must do before it serves, while an eligible voter is further along.
func (r *replica) isPoorLeader() bool {
	if r.backlogTickCount <= backlogLimitTickCount {
		return r.needsSnapshot()
	}
	appliedIndex := r.node.appliedIndex.Load()
	return r.needsSnapshot() || slices.ContainsFunc(r.node.listReachablePeers(), func(other reachablePeer) bool {
		return !other.Learner && other.role != RoleLeader && other.appliedIndex >= max(r.backlogIndex, appliedIndex+1)
	})
}

// checkQuorum steps down sooner than Raft's own check, which can take two election
// timeouts. Followers that still hear this leader do not campaign until it has.
func (r *replica) checkQuorum() {
	activeCount := 0
	for _, member := range r.configuration.Members {
		if !member.Learner && (member.ID == r.id || r.tickCount-max(r.responseTicks[member.ID], r.termStartTick) <= quorumTickCount) {
			activeCount++
		}
	}
	if activeCount < r.configuration.Quorum() {
		r.stepDown()
	}
}

// stepDown makes a leader a follower in the same term. Raft has no call for that,
// but its first quorum check clears the recorded activity, so the second fails.
func (r *replica) stepDown() {
	for range 2 {
		_ = r.rawNode.Step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalApplyThread)})
	}
}

// checkProgress ends a leadership under which nothing gets applied or transferred, so that every
// proposal has an outcome within a bounded time. A leader that is not established
// has no proposals, and may take as long as its backlog needs.
func (r *replica) checkProgress() {
	appliedIndex := r.node.appliedIndex.Load()
	if appliedIndex != r.progressIndex || !r.node.proposals.hasAppended() || !r.node.views.load().isEstablishedLeader() {
		r.progressIndex, r.progressTick = appliedIndex, r.tickCount
	}
	if r.progressTick != r.tickCount && appliedIndex == r.status.GetCommit() && r.isNextEntryInTransit() {
		r.progressTick = r.tickCount
	}
	if r.tickCount-r.progressTick < progressTickCount || r.isApplyingFiles(appliedIndex) {
		return
	}
	r.progressTick = r.tickCount
	r.node.logger.Warn("ending this leadership, because its entries are not being applied",
		"applied_index", appliedIndex, "commit_index", r.status.GetCommit(), "synced_index", r.node.loadLastEntry().Index)
	if r.configuration.Quorum() == 1 {
		// A lone voter never fails a quorum check, but it yields to a higher term.
		_ = r.rawNode.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &r.id, Term: new(r.status.GetTerm() + 1)})
	}
	r.stepDown()
}

// isApplyingFiles reports whether an apply of bulk files explains the time without progress. It no longer does on a full
// disk, or once this node has needed twice as long as another voter.
func (r *replica) isApplyingFiles(appliedIndex uint64) bool {
	if !r.node.isApplyingFiles.Load() || r.node.config.GetDiskStatus().Level == diskspace.LevelExhausted {
		return false
	}
	if !slices.ContainsFunc(r.node.listReachablePeers(), func(other reachablePeer) bool { return !other.Learner && other.appliedIndex > appliedIndex }) {
		r.noVoterAheadTick = r.tickCount
	}
	requiredTickCount := max(r.noVoterAheadTick, r.progressTick+progressTickCount) - r.progressTick
	return r.tickCount-r.progressTick < min(2*requiredTickCount, fileProgressTickCount)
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
	r.node.proposals.releaseWindow(r.node.appliedIndex.Load(), r.computeQuorumAppliedIndex(), time.Now().Add(-windowTimeout.scale(r.node.config.ElectionTimeout)))

	syncedIndex := r.node.loadLastEntry().Index
	if (!r.node.views.load().isEstablishedLeader() && r.isPoorLeader()) || r.needsSnapshot() || (syncedIndex == r.stalledIndex && syncedIndex < r.status.GetCommit()) {
		r.stalledTickCount++
	} else {
		r.stalledTickCount, r.stalledIndex = 0, syncedIndex
	}
	if r.stalledTickCount > stallTickCount {
		r.stalledTickCount = 0
		if successor := r.selectSuccessor(nil); successor != raft.None {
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

// selectSuccessor returns the replicating voter that has applied most, or raft.None. One with a nearly full disk is the last choice,
// after a slow one and the sender of a delta. A ready one in a preferred zone is the first. isEligible, unless nil, limits the candidates.
func (r *replica) selectSuccessor(isEligible func(Member) bool) uint64 {
	progress := r.rawNode.Status().Progress
	candidates := slices.DeleteFunc(r.node.listReachablePeers(), func(candidate reachablePeer) bool {
		return candidate.Learner || candidate.isPinning || progress[candidate.ID].State != tracker.StateReplicate || isEligible != nil && !isEligible(candidate.Member)
	})
	if len(candidates) == 0 {
		return raft.None
	}
	return slices.MaxFunc(candidates, func(a, b reachablePeer) int {
		return cmp.Or(compareDiskShortage(b, a), cmp.Compare(max(b.health.level, healthDistant), max(a.health.level, healthDistant)),
			cmp.Compare(encodeFlag(b.isServingDelta), encodeFlag(a.isServingDelta)), cmp.Compare(r.getSuccessorRank(b.Member), r.getSuccessorRank(a.Member)), cmp.Compare(b.health.level, a.health.level),
			cmp.Compare(a.appliedIndex, b.appliedIndex), cmp.Compare(progress[a.ID].Match, progress[b.ID].Match))
	}).ID
}
