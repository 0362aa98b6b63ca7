package consensus

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/transload/transload/internal/consensus/logstore"
	"github.com/transload/transload/internal/consensus/membership"
	"github.com/transload/transload/internal/consensus/snapshot"
)

const (
	electionTickCount  = 50
	heartbeatTickCount = 5

	// maximumMessageSize bounds the entries of one append, unless it has only one.
	maximumMessageSize   = 1 << 20
	maximumInflightCount = 1024
	maximumInflightSize  = 32 << 20
	inboxCapacity        = 1024
)

// The reasons for which a replica ends and the node continues.
var (
	errSnapshotStaged = errors.New("a snapshot is staged")
	errLostEntries    = errors.New("the log lacks entries that this member acknowledged")
	errNotMember      = errors.New("this node is no longer a member")
	errStaleWatermark = errors.New("this member has run from another copy of its data directory")
)

// replica is one run of Raft under one id: the loop and its workers.
type replica struct {
	compressor entryCompressor
	node       *Node
	id         uint64
	ctx        context.Context
	stop       context.CancelCauseFunc
	workers    sync.WaitGroup

	inbox chan *raftpb.Message
	tasks chan func()
	peers atomic.Pointer[peerSet]

	appender *appender
	// applyTarget is committed and synced; wakeApplier follows each change.
	applyTarget atomic.Uint64
	wakeApplier chan struct{}
	// requiredSnapshotIndex exceeds the applied index while the log cannot bring
	// this node up to date; wakeFetcher follows each change.
	requiredSnapshotIndex atomic.Uint64
	wakeFetcher           chan struct{}
	// wakeHandover follows each health assessment that has successors.
	wakeHandover chan struct{}
	// These describe the last failed downloads, for the status.
	snapshotFailure, fileFailure atomic.Pointer[string]
	// stagedManifest is set when the replica ends with errSnapshotStaged or errLogResetRequired.
	stagedManifest snapshot.Manifest
	snapshotLog    snapshotLog
	// announcedCommit is set when the replica ends with errCommitAnnounced.
	announcedCommit commitAnnouncement
	// supersedingIncarnation is set when the replica ends with errStaleWatermark.
	supersedingIncarnation uint64
	// voteFloor, while not nil, is the oldest log for which the node may vote.
	voteFloor atomic.Pointer[entryID]

	loopState
}

// entryID identifies an entry, and orders logs by their last entries.
type entryID struct {
	Index uint64 `json:"index"`
	Term  uint64 `json:"term"`
}

func (e entryID) isOlderThan(other entryID) bool {
	return e.Term < other.Term || (e.Term == other.Term && e.Index < other.Index)
}

func (n *Node) loadLastEntry() entryID {
	index, term := n.log.LastEntry()
	return entryID{index, term}
}

// runReplica runs Raft from the state on disk, and returns the ended replica and
// why it ended. voteFloor is nil if the disk is known to be current.
func (n *Node) runReplica(voteFloor *entryID) (*replica, error) {
	running := &replica{
		node: n, id: n.identity.ID, inbox: make(chan *raftpb.Message, inboxCapacity), tasks: make(chan func()),
		wakeApplier: make(chan struct{}, 1), wakeFetcher: make(chan struct{}, 1), wakeHandover: make(chan struct{}, 1),
	}
	running.ctx, running.stop = context.WithCancelCause(n.ctx)
	running.peers.Store(&peerSet{})
	running.voteFloor.Store(voteFloor)
	running.configuration, running.incomingLinkCounts = n.identity.Configuration, map[uint64]int{}
	running.responseTicks = map[uint64]uint64{}
	running.appender = newAppender(running)
	running.snapshotLog.isAwaitingInstall = n.isAwaitingInstall(n.appliedIndex.Load())
	n.reports.resetTicks()
	n.refreshBinlogState() // The first report after a snapshot installation must have it.

	running.startWorker(running.appender.writeAppends)
	running.startWorker(running.applyEntries)
	running.startWorker(running.fetchSnapshots)
	running.startWorker(running.storeFilesAfterSnapshot)
	running.startWorker(running.handOverWhileServingDelta)
	running.startWorker(running.maintainStorage)
	running.startWorker(running.flushBeforeIngestions)
	running.startWorker(running.monitorMembership)
	running.startWorker(running.monitorLeaderDisk)
	running.startWorker(running.monitorHealth)
	running.startWorker(running.handOverWhileUnhealthy)
	running.startWorker(running.monitorLeaderZone)
	running.startWorker(running.monitorLeaderCapacity)
	running.startWorker(running.monitorUnexpectedPeers)
	running.startWorker(running.maintainIdentity)
	running.startWorker(running.delegateStalledReads)
	running.stop(running.runLoop())

	n.replica.Store(nil)
	n.reads.publishState(readState{})
	n.views.update(func(next *view) { next.role, next.leaderID = RoleRecovering, 0 })
	n.proposals.setTerm(0)
	n.proposals.abandonThrough(math.MaxUint64)
	running.workers.Wait()
	n.identity.Configuration = running.configuration
	return running, context.Cause(running.ctx)
}

// startWorker runs work until the replica ends. An error that is not a result of
// that ends the replica, or the node if the replica has ended already.
func (r *replica) startWorker(work func() error) {
	r.workers.Go(func() {
		if err := work(); r.ctx.Err() == nil {
			r.stop(err)
		} else if err != nil && !errors.Is(err, context.Canceled) && !errors.Is(err, errSnapshotStaged) && !errors.Is(err, errLogResetRequired) {
			r.node.cancel(err)
		}
	})
}

// runInLoop runs task on the Raft loop, where it may use loopState.
func (r *replica) runInLoop(ctx context.Context, task func()) error {
	done := make(chan struct{})
	select {
	case r.tasks <- func() { defer close(done); task() }:
		<-done
		return nil
	case <-r.ctx.Done():
		return r.ctx.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *replica) createRawNode() (*raft.RawNode, error) {
	state := r.node.log.State()
	// Raft regards every committed entry as applied. The applier reads the log
	// by itself, so its backlog delays neither elections nor membership changes.
	r.committedIndex = max(state.Commit, r.node.appliedIndex.Load())
	r.initialCommitIndex = r.committedIndex
	return raft.NewRawNode(&raft.Config{
		ID: r.id, ElectionTick: electionTickCount, HeartbeatTick: heartbeatTickCount, Applied: r.committedIndex,
		Storage: raftStorage{
			log:           r.node.log,
			hardState:     &raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(r.committedIndex)},
			configuration: func() *membership.Configuration { return r.configuration },
		},
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maximumMessageSize, MaxInflightMsgs: maximumInflightCount, MaxInflightBytes: maximumInflightSize,
		MaxCommittedSizePerReady: maximumInflightSize, Logger: raftLogger{r.node.logger},
	})
}

// raftStorage presents the log to Raft without disk reads: the entries that it
// returns may be placeholders, which the links load before sending.
type raftStorage struct {
	log           *logstore.Log
	hardState     *raftpb.HardState
	configuration func() *membership.Configuration
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.configuration().ConfState(), nil
}

func (s raftStorage) Entries(low, high, maximumSize uint64) ([]*raftpb.Entry, error) {
	return s.log.PeekEntries(low, high, maximumSize)
}

func (s raftStorage) Term(index uint64) (uint64, error) { return s.log.Term(index) }

func (s raftStorage) LastIndex() (uint64, error) {
	index, _ := s.log.LastEntry()
	return index, nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.State().CompactedIndex + 1, nil }

// Snapshot names the compaction point. The follower fetches the data by itself.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	state := s.log.State()
	if state.CompactedIndex == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(state.CompactedIndex), Term: new(state.CompactedTerm), ConfState: s.configuration().ConfState(),
	}}, nil
}

// notify wakes the receiver of a channel with capacity one, without blocking.
func notify(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
