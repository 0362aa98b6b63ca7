package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/consensus/membership"
)

// outcomeTimeout is how long a deposed leader waits to
// learn the outcome of its proposals.
const outcomeTimeout relativeDuration = 4

// snapshotHint is the context of an empty append at the leader's compaction
// point. A follower whose log does not match there needs a snapshot.
const snapshotHint = "snapshot"

// loopState belongs to the Raft loop.
type loopState struct {
	rawNode       *raft.RawNode
	configuration *membership.Configuration
	// status is Raft's state as of the last Ready.
	status raft.BasicStatus
	// committedIndex is the last entry that is committed and synced.
	committedIndex uint64
	// lastAppended is the last entry that this run has appended, synced or not.
	lastAppended entryID
	// termStartIndex is the first entry of this node's term, while it leads.
	termStartIndex     uint64
	published          readState
	incomingLinkCounts map[uint64]int
	// initialCommitIndex is the result of computeMinimumReadIndex at the start of the replica or of the current term.
	initialCommitIndex uint64
	// readyVoterIDs is the last result of leaderHistory.recordHealth.
	readyVoterIDs []uint64
	// steppedDownTerm is the last term whose leader has told this node that it stepped down.
	steppedDownTerm uint64
	timers
}

func (r *replica) runLoop() (err error) {
	if r.rawNode, err = r.createRawNode(); err != nil {
		return err
	}
	r.connectPeers(r.configuration)
	r.node.replica.Store(r)
	if r.configuration.IsOnlyVoter(r.id) && r.voteFloor.Load() == nil {
		_ = r.rawNode.Campaign() // A local message is never refused.
	}
	ticker := time.NewTicker(r.node.config.ElectionTimeout / electionTickCount)
	defer ticker.Stop()
	for r.ctx.Err() == nil {
		r.handleReady(nil)
		if proposals := r.stepProposals(); len(proposals) > 0 {
			r.handleReady(proposals)
		}
		select {
		case message := <-r.inbox:
			r.stepMessage(message)
		case <-r.node.proposals.wake:
		case <-ticker.C:
			r.stepQueuedMessages() // A heartbeat that is waiting must count.
			r.handleTick()
		case task := <-r.tasks:
			task()
		case <-r.ctx.Done():
		}
		r.stepQueuedMessages()
	}
	return nil
}

func (r *replica) stepQueuedMessages() {
	for range len(r.inbox) {
		r.stepMessage(<-r.inbox)
	}
}

func (r *replica) stepMessage(message *raftpb.Message) {
	if !r.snapshotLog.isAwaitingInstall || message.GetType() != raftpb.MsgApp {
		r.stepAdmittedMessage(message)
		return
	}
	for _, admitted := range r.snapshotLog.admitAppend(message) {
		r.stepAdmittedMessage(admitted)
	}
}

func (r *replica) stepAdmittedMessage(message *raftpb.Message) {
	if r.ctx.Err() != nil {
		return
	}
	isReplication := message.GetType() == raftpb.MsgHeartbeat || message.GetType() == raftpb.MsgApp
	if isReplication && message.GetTerm() == r.steppedDownTerm {
		// A slow link delivers queued appends for seconds after the step-down. Each would restart the election timeout.
		return
	}
	if isReplication && r.configuration.IsOnlyVoter(r.id) {
		// The only voter has no other leader, unless its disk is old. Then its entries may differ from those of equal term and index.
		if sender, isMember := r.configuration.FindByID(message.GetFrom()); isMember {
			r.node.unexpectedPeers.recordAddress(sender.PeerAddress)
		}
		return
	}
	isFromLeader := false
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		// A leader sends no commit index above what this member acknowledged.
		isFromLeader = message.GetTerm() >= r.rawNode.BasicStatus().GetTerm()
		if isFromLeader && message.GetCommit() > r.node.loadLastEntry().Index {
			r.stop(errLostEntries)
			return
		}
	case raftpb.MsgHeartbeatResp:
		r.responseTicks[message.GetFrom()] = r.tickCount
	case raftpb.MsgApp:
		if r.appender.getQueueLength() >= maximumQueueLength {
			return
		}
		if !r.compareWithCommit(message) {
			return
		}
		isFromLeader = message.GetTerm() >= r.status.GetTerm()
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if floor := r.voteFloor.Load(); floor != nil && (entryID{message.GetIndex(), message.GetLogTerm()}).isOlderThan(*floor) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !r.mayLead() {
			return
		}
	}
	if message.GetType() == raftpb.MsgTimeoutNow {
		r.node.transferTerm.Store(message.GetTerm() + 1)
	} else if message.GetType() == raftpb.MsgVote && len(message.Context) > 0 { // Raft sets the context only in a transfer.
		r.node.transferTerm.Store(message.GetTerm())
	}
	_ = r.rawNode.Step(message) // Only a response from a former member is refused.
	if isFromLeader {
		r.silentTickCount, r.campaignTickCount = 0, 0
		if string(message.Context) == snapshotHint && r.rawNode.BasicStatus().GetCommit() < message.GetIndex() {
			r.snapshotLog.isHinted.Store(true)
			r.requireSnapshot(message.GetIndex())
		}
	}
}

// stepProposals appends the queued proposals. A refused one keeps index zero.
// Raft has no pending Ready, so r.status is exact and the queue's term is its term.
func (r *replica) stepProposals() []*Proposal {
	// Raft drops proposals during a transfer. They wait instead, because the term
	// continues if the transfer fails, and must then have no gap.
	if r.status.RaftState != raft.StateLeader || r.status.LeadTransferee != raft.None || r.ctx.Err() != nil {
		return nil
	}
	proposals := r.node.proposals.takeQueued()
	var entries []*raftpb.Entry
	for _, proposal := range proposals {
		if version := proposal.configurationVersion; version != 0 && version != r.configuration.Version+1 {
			proposal.entry = nil
			continue
		}
		entries = append(entries, proposal.entry)
	}
	if len(entries) > 0 {
		if err := r.rawNode.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &r.id, Entries: entries}); err != nil {
			panic(fmt.Sprintf("Raft dropped a proposal of the leader of term %d: %v", r.status.GetTerm(), err))
		}
	}
	return proposals
}

// assignIndexes pairs proposals with the entries that Raft appended for them.
func (r *replica) assignIndexes(proposals []*Proposal, entries []*raftpb.Entry) {
	for _, proposal := range proposals {
		if proposal.entry == nil {
			continue
		}
		// Raft empties a configuration entry while another one is pending.
		if entries[0].GetType() == proposal.entry.GetType() {
			proposal.index = entries[0].GetIndex()
			r.node.preparer.prepareAppended(entries[0], proposal.data)
		}
		entries = entries[1:]
	}
}

// handleReady carries out Raft's output. proposals were the last input.
func (r *replica) handleReady(proposals []*Proposal) {
	for {
		var ready raft.Ready
		hasReady := r.rawNode.HasReady()
		if hasReady {
			ready = r.rawNode.Ready()
		}
		if len(proposals) > 0 {
			r.assignIndexes(proposals, ready.Entries)
			r.node.proposals.recordAppended(proposals)
			proposals = nil
		}
		r.publishState(ready.Entries)
		if !hasReady {
			break
		}
		for _, message := range ready.Messages {
			r.routeMessage(message)
		}
	}
	// Entries are applied only once the term in which they are known to be
	// committed is synced. A restart then never reports them to an older leader.
	if r.committedIndex > r.applyTarget.Load() && r.node.log.State().Term == r.status.GetTerm() {
		r.applyTarget.Store(r.committedIndex)
		notify(r.wakeApplier)
		if r.status.RaftState == raft.StateLeader {
			r.node.proposals.markCommitted(r.status.GetTerm(), r.committedIndex)
		}
	}
}

func (r *replica) routeMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		r.appender.enqueue(message)
		for _, entry := range message.Entries {
			r.node.preparer.prepareAppended(entry, nil)
		}
	case raftpb.MsgStorageApply:
		r.handleCommitted(message.Entries)
		for _, response := range message.Responses {
			r.stepMessage(response)
		}
	case raftpb.MsgSnap:
		metadata := message.GetSnapshot().GetMetadata()
		r.sendMessage(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), To: message.To, Term: message.Term,
			Index: metadata.Index, LogTerm: metadata.Term, Commit: metadata.Index, Context: []byte(snapshotHint),
		})
	case raftpb.MsgApp:
		r.removeRepeatedEntries(message)
		r.sendMessage(message)
	case raftpb.MsgPreVote:
		if r.mayCampaign() {
			r.sendMessage(message)
		}
	default:
		r.sendMessage(message)
	}
}

func (r *replica) handleCommitted(entries []*raftpb.Entry) {
	r.committedIndex = entries[len(entries)-1].GetIndex()
	if !slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }) {
		return
	}
	configuration, err := findNewestConfiguration(r.configuration, nil, r.node.log.ListAnnotations(entries[0].GetIndex(), r.committedIndex+1))
	if err != nil {
		r.stop(err)
		return
	}
	r.adoptConfiguration(configuration)
}

// adoptConfiguration switches to a committed configuration if it is newer.
func (r *replica) adoptConfiguration(next *membership.Configuration) {
	if !next.Supersedes(r.configuration) {
		return
	}
	previous := r.configuration
	r.configuration = next
	if _, isMember := next.FindByID(r.id); !isMember {
		r.stop(errNotMember)
		return
	}
	for _, change := range previous.ListChanges(next) {
		r.rawNode.ApplyConfChange(change)
	}
	r.connectPeers(next)
	r.node.logger.Info("membership changed", "version", next.Version, "voter_count", next.VoterCount(), "member_count", len(next.Members))
}

// publishState makes Raft's state visible to the other goroutines. It precedes
// the messages of a Ready, whose entries it is given.
func (r *replica) publishState(entries []*raftpb.Entry) {
	if len(entries) > 0 {
		last := entries[len(entries)-1]
		r.lastAppended = entryID{last.GetIndex(), last.GetTerm()}
	}
	previous := r.status
	r.status = r.rawNode.BasicStatus()
	term, isLeader := r.status.GetTerm(), r.status.RaftState == raft.StateLeader
	hasTermChanged := term != previous.GetTerm()
	if hasTermChanged {
		r.initialCommitIndex = r.computeMinimumReadIndex(term)
	}

	if previous.RaftState == raft.StateLeader && (!isLeader || hasTermChanged) {
		r.termStartIndex = 0
		r.node.proposals.setTerm(0)
		if !hasTermChanged {
			r.broadcastControlMessage(controlMessage{kind: frameStepDown, term: term})
		}
		time.AfterFunc(outcomeTimeout.scale(r.node.config.ElectionTimeout), func() { r.node.proposals.abandonThrough(previous.GetTerm()) })
	}
	if isLeader && r.termStartIndex == 0 {
		r.termStartIndex, r.termStartTick = r.lastAppended.Index, r.tickCount
		r.progressTick = r.tickCount
		clear(r.responseTicks)
		r.node.uploads.beginTerm(term)
		r.node.proposals.setTerm(term)
	}

	state := readState{
		id: r.id, term: term, leaderID: r.status.Lead, commitIndex: r.status.GetCommit(), configuration: r.configuration,
		initialCommitIndex: r.initialCommitIndex, hasCommittedInTerm: isLeader && r.status.GetCommit() >= r.termStartIndex,
	}
	if state != r.published {
		r.node.reads.publishState(state)
	}
	hasLeaderChanged := hasTermChanged || state.leaderID != r.published.leaderID
	if hasLeaderChanged || r.status.RaftState != previous.RaftState || state.configuration != r.published.configuration {
		r.node.views.update(func(next *view) {
			next.configuration, next.role, next.term, next.leaderID = r.configuration, r.determineRole(), term, state.leaderID
		})
	}
	if hasTermChanged {
		r.campaignTickCount = 0
	}
	if hasLeaderChanged && state.leaderID != raft.None {
		leader, _ := r.configuration.FindByID(state.leaderID)
		r.node.logger.Info("leader changed", "term", term, "leader", leader.PeerAddress, "is_self", isLeader)
	}
	r.published = state
}

func (r *replica) determineRole() Role {
	switch {
	case r.status.RaftState == raft.StateLeader:
		return RoleLeader
	case r.status.RaftState != raft.StateFollower:
		return RoleCandidate
	case r.configuration.IsVoter(r.id):
		return RoleFollower
	default:
		return RoleLearner
	}
}
