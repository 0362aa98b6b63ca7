package committest

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Log is a commit.Log that commits each proposal in the background, unless it is paused.
type Log struct {
	machine       *statemachine.Machine
	fileDirectory string
	fileCount     atomic.Int64
	worker        sync.WaitGroup
	// HasOldMember simulates a member with logentry.MinimumFormatVersion, which supports no logentry.Feature.
	HasOldMember atomic.Bool
	// IsBehind makes ConfirmCaughtUp fail, as on a node that has not caught up since its start.
	IsBehind atomic.Bool

	// applyMutex is held while entries are applied. It is locked before mutex.
	applyMutex sync.Mutex

	mutex sync.Mutex
	// changed is broadcast when a field below changes.
	changed                                  *sync.Cond
	term                                     uint64
	leadership                               context.Context
	endLeadership                            context.CancelFunc
	queue                                    []*Proposal
	isPaused, isIsolated, isDiskSlow, closed bool
}

// Proposal implements commit.Proposal.
type Proposal struct {
	entry logentry.Entry
	// committed is closed by Log.CommitPending.
	committed, done, stored chan struct{}
	err                     error
}

// Wait returns the outcome of the proposal.
func (p *Proposal) Wait(ctx context.Context) error {
	select {
	case <-p.done:
		return p.err
	case <-ctx.Done():
		return consensus.ErrOutcomeUnknown
	}
}

// Stored implements commit.Proposal.
func (p *Proposal) Stored() <-chan struct{} { return p.stored }

// WaitForCommit implements commit.Proposal.
func (p *Proposal) WaitForCommit(ctx context.Context) bool {
	select {
	case <-p.committed:
		return true
	case <-p.done:
		return p.err == nil
	case <-ctx.Done():
		return false
	}
}

func newLog(machine *statemachine.Machine, fileDirectory string) *Log {
	l := &Log{machine: machine, fileDirectory: fileDirectory}
	l.changed = sync.NewCond(&l.mutex)
	l.StartTerm()
	l.worker.Go(func() {
		for l.waitUntil(context.Background(), func() bool { return len(l.queue) > 0 && !l.isPaused }) == nil {
			l.applyMutex.Lock()
			var proposals []*Proposal
			l.update(func() {
				if !l.isPaused {
					proposals, l.queue = l.queue, nil
				}
			})
			finishProposals(proposals, l.applyProposals(proposals))
			l.applyMutex.Unlock()
		}
	})
	return l
}

func (l *Log) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	l.changed.Broadcast()
}

// waitUntil evaluates isReady under the mutex until it is true.
func (l *Log) waitUntil(ctx context.Context, isReady func() bool) error {
	defer context.AfterFunc(ctx, func() { l.update(func() {}) })()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !l.closed && ctx.Err() == nil {
		if isReady() {
			return nil
		}
		l.changed.Wait()
	}
	return consensus.ErrClosed
}

func (l *Log) applyProposals(proposals []*Proposal) error {
	entries := make([]logentry.Entry, len(proposals))
	for i, proposal := range proposals {
		entries[i] = proposal.entry
		entries[i].Index = l.machine.State().AppliedIndex + 1 + uint64(i)
	}
	return l.machine.Apply(entries)
}

func finishProposals(proposals []*Proposal, err error) {
	for _, proposal := range proposals {
		for _, path := range proposal.entry.FilePaths {
			_ = os.Remove(path)
		}
		proposal.err = err
		close(proposal.done)
	}
}

func (l *Log) close() {
	l.StepDown(0)
	l.update(func() { l.closed = true })
	l.worker.Wait()
}

// SetPaused stops or resumes the commit of proposals. ReadIndex is not affected.
func (l *Log) SetPaused(isPaused bool) {
	l.applyMutex.Lock()
	defer l.applyMutex.Unlock()
	l.update(func() { l.isPaused = isPaused })
}

// SetIsolated makes ReadIndex fail with ErrNoQuorum, or succeed again, without ending the term.
func (l *Log) SetIsolated(isIsolated bool) { l.update(func() { l.isIsolated = isIsolated }) }

// CommitPending reports the proposals of a paused log as committed, and leaves them to be applied when it resumes.
func (l *Log) CommitPending() {
	l.update(func() {
		for _, proposal := range l.queue {
			close(proposal.committed)
		}
	})
}

// SetDiskSlow makes later proposals count as stored only once they are decided, instead of at once.
func (l *Log) SetDiskSlow(isSlow bool) { l.update(func() { l.isDiskSlow = isSlow }) }

// PendingCount returns the number of proposals that wait for their commit.
func (l *Log) PendingCount() (count int) {
	l.update(func() { count = len(l.queue) })
	return count
}

// StepDown ends the term. The first committedCount pending proposals commit, but their proposers get
// ErrOutcomeUnknown; the others get ErrNotCommitted.
func (l *Log) StepDown(committedCount int) {
	l.applyMutex.Lock()
	defer l.applyMutex.Unlock()
	var proposals []*Proposal
	l.update(func() {
		l.endLeadership()
		proposals, l.queue = l.queue, nil
	})
	// A failure of the machine reaches the test through its OnFailure.
	_ = l.applyProposals(proposals[:committedCount])
	finishProposals(proposals[:committedCount], consensus.ErrOutcomeUnknown)
	finishProposals(proposals[committedCount:], consensus.ErrNotCommitted)
}

// StartTerm makes the log the leader of a new term, after StepDown. It also ends SetPaused.
func (l *Log) StartTerm() {
	l.applyMutex.Lock()
	defer l.applyMutex.Unlock()
	term := l.machine.State().AppliedTerm + 1
	_ = l.applyProposals([]*Proposal{{entry: logentry.Entry{Term: term}}})
	l.update(func() {
		l.term, l.isPaused = term, false
		l.leadership, l.endLeadership = context.WithCancel(context.Background())
	})
}

// WaitForLeadership implements commit.Log.
func (l *Log) WaitForLeadership(ctx context.Context) (term uint64, leadership context.Context, err error) {
	err = l.waitUntil(ctx, func() bool {
		term, leadership = l.term, l.leadership
		return leadership.Err() == nil
	})
	return term, leadership, err
}

// Propose implements commit.Log.
func (l *Log) Propose(_ context.Context, term uint64, data []byte, files []logentry.FileReference) (proposal *Proposal, err error) {
	proposal = &Proposal{entry: logentry.Entry{Term: term, Data: bytes.Clone(data)}, committed: make(chan struct{}), done: make(chan struct{})}
	for _, file := range files {
		proposal.entry.FilePaths = append(proposal.entry.FilePaths, file.ID)
	}
	l.update(func() {
		if term != l.term || l.leadership.Err() != nil {
			proposal, err = nil, consensus.ErrNotLeader
			return
		}
		if proposal.stored = proposal.done; !l.isDiskSlow {
			proposal.stored = make(chan struct{})
			close(proposal.stored)
		}
		l.queue = append(l.queue, proposal)
	})
	return proposal, err
}

// ReadIndexWithProof implements commit.Log. It accepts any proof of the current term.
func (l *Log) ReadIndexWithProof(_ context.Context, proof commit.TermProof) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isIsolated && proof.Term != l.term {
		return consensus.ErrNoQuorum
	}
	return nil
}

// ConfirmTerm implements commit.Log.
func (l *Log) ConfirmTerm(ctx context.Context, _ uint64, proof commit.TermProof) error {
	return l.ReadIndexWithProof(ctx, proof)
}

// ConfirmCaughtUp implements commit.Log.
func (l *Log) ConfirmCaughtUp(context.Context) error {
	if l.IsBehind.Load() {
		return consensus.ErrBehind
	}
	return nil
}

// GetCommonFormatVersion implements commit.Log.
func (l *Log) GetCommonFormatVersion() byte {
	if l.HasOldMember.Load() {
		return logentry.MinimumFormatVersion
	}
	return logentry.NewestFormatVersion
}

// ClusterID implements commit.Log.
func (l *Log) ClusterID() string { return l.fileDirectory }

// NewFilePath implements commit.Log.
func (l *Log) NewFilePath() string {
	return filepath.Join(l.fileDirectory, strconv.FormatInt(l.fileCount.Add(1), 10)+".sst")
}

// ReplicateFile implements commit.Log. The ID of the result is the path that the file moves to.
func (l *Log) ReplicateFile(_ context.Context, _ uint64, written diskfile.WrittenFile) (logentry.FileReference, error) {
	file := logentry.FileReference{ID: written.Path + ".replicated", Size: written.Size}
	return file, os.Rename(written.Path, file.ID)
}

// DiscardFile implements commit.Log.
func (l *Log) DiscardFile(file logentry.FileReference) { _ = os.Remove(file.ID) }

// DeriveFiles implements commit.Log. There are no other members.
func (l *Log) DeriveFiles(context.Context, []logentry.FileReference, []byte) {}
