// Package commit orders the leader's transactions, groups them into log entries, and keeps their
// effects readable until they are applied.
//
// Invariant: a transaction resolved on the pending state of an Epoch is appended in that epoch's
// term, directly after the transactions that it saw, or not at all. The first failure ends the
// epoch, and the next one starts from the applied state.
package commit

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

var (
	// ErrNotLeader means that this node has no Epoch, or that the one in use has ended.
	ErrNotLeader = consensus.ErrNotLeader
	// ErrNotCommitted means that a transaction is not committed and never will be.
	ErrNotCommitted = consensus.ErrNotCommitted
	// ErrOutcomeUnknown means that a transaction may or may not commit.
	ErrOutcomeUnknown = consensus.ErrOutcomeUnknown
	// ErrNoQuorum means that a read could not be confirmed in time.
	ErrNoQuorum = consensus.ErrNoQuorum
	// ErrTooLarge means that the encoding of a transaction exceeds MaxTransactionSize.
	ErrTooLarge = errors.New("the transaction is too large for a log entry")
	// ErrInvalid means that a transaction breaks a rule of logentry.Transaction.
	ErrInvalid = errors.New("invalid transaction")

	errEpochEnded = fmt.Errorf("%w: %w", ErrNotCommitted, ErrNotLeader)
)

// MaxTransactionSize bounds the encoded rows, index entries and metadata of one transaction.
const MaxTransactionSize = consensus.MaximumEntrySize - 1024

// Proposal is an entry whose outcome is pending; see consensus.Proposal.
type Proposal interface {
	Stored() <-chan struct{}
	WaitForCommit(ctx context.Context) bool
	Wait(ctx context.Context) error
}

// Log is the part of consensus.Node that a Pipeline uses.
type Log[P Proposal] interface {
	baseLog
	Propose(ctx context.Context, term uint64, data []byte, files []logentry.FileReference) (P, error)
}

type baseLog interface {
	WaitForLeadership(ctx context.Context) (term uint64, leadership context.Context, err error)
	ReadIndexWithProof(ctx context.Context, proof TermProof) error
	ConfirmTerm(ctx context.Context, term uint64, proof TermProof) error
	ConfirmCaughtUp(ctx context.Context) error
	ClusterID() string
	GetCommonFormatVersion() byte
	NewFilePath() string
	ReplicateFile(ctx context.Context, term uint64, written diskfile.WrittenFile) (logentry.FileReference, error)
	DeriveFiles(ctx context.Context, inputs []logentry.FileReference, parameters []byte)
	DiscardFile(file logentry.FileReference)
}

// Pipeline gives consistent reads on any node, and an Epoch on the leader.
type Pipeline struct {
	log     baseLog
	propose func(ctx context.Context, term uint64, data []byte, files []logentry.FileReference) (Proposal, error)
	machine *statemachine.Machine

	stop    context.CancelFunc
	stopped chan struct{}
	current atomic.Pointer[epochSlot]
	// spaceChecker is nil if disk space is unlimited.
	spaceChecker atomic.Pointer[SpaceChecker]
	annotators   atomic.Pointer[[]Annotator]
	// reservedBytes is the size of the admitted large transactions that the measurements of disk space may not include yet.
	reservedBytes atomic.Int64
	sortMemory    sortMemory
	// compactionWaitCount counts the poll intervals of waitForCompaction.
	compactionWaitCount atomic.Int64
}

// epochSlot holds the newest Epoch, which may have ended, or nil before the first.
type epochSlot struct {
	epoch *Epoch
	// superseded is closed when a newer Epoch has started.
	superseded chan struct{}
}

// NewPipeline starts a Pipeline on log, which applies its entries to machine.
func NewPipeline[P Proposal](log Log[P], machine *statemachine.Machine) *Pipeline {
	ctx, stop := context.WithCancel(context.Background())
	p := &Pipeline{log: log, machine: machine, stop: stop, stopped: make(chan struct{})}
	p.propose = func(ctx context.Context, term uint64, data []byte, files []logentry.FileReference) (Proposal, error) {
		return log.Propose(ctx, term, data, files)
	}
	p.current.Store(&epochSlot{superseded: make(chan struct{})})
	go p.runEpochs(ctx)
	return p
}

// Close ends the current Epoch. Transactions that are already proposed get ErrOutcomeUnknown unless
// the log has decided them, so close the log first.
func (p *Pipeline) Close() {
	p.stop()
	<-p.stopped
}

func (p *Pipeline) runEpochs(ctx context.Context) {
	defer close(p.stopped)
	var fences *commitFences
	for ctx.Err() == nil {
		term, leadership, err := p.log.WaitForLeadership(ctx)
		if err != nil {
			return
		}
		if fences == nil || fences.term != term {
			fences = newCommitFences(term)
		}
		epoch := newEpoch(p, term, leadership, fences)
		stopEnding := context.AfterFunc(ctx, epoch.end)
		decided := make(chan bool)
		go func() { decided <- epoch.run(ctx) }()
		if err := epoch.ensureIdentity(); err != nil {
			epoch.end()
		} else {
			close(p.current.Swap(&epochSlot{epoch: epoch, superseded: make(chan struct{})}).superseded)
		}
		if !<-decided {
			// An undecided entry may still be applied, so this term cannot have another epoch.
			select {
			case <-leadership.Done():
			case <-ctx.Done():
			}
		}
		stopEnding()
	}
}

// ensureIdentity commits the cluster's UUID before the first client transaction needs it.
func (e *Epoch) ensureIdentity() error {
	clusterID := e.pipeline.log.ClusterID()
	if e.State().ClusterID == clusterID {
		return nil
	}
	failpoint.Trigger("before-identity")
	transaction := &logentry.Transaction{Identity: logentry.NewIdentity(clusterID, e.State().Identity)}
	if e.State().Catalog.TableCount() == 0 && e.SupportsNewestFunctions() {
		transaction.Records = []logentry.RecordWrite{statemachine.NewFunctionsRecord(statemachine.FunctionsVersion)}
	}
	return e.Commit(e.ctx, transaction)
}

// HasFormerIdentity reports whether state precedes the first commit after a restore or recovery.
func (p *Pipeline) HasFormerIdentity(state *statemachine.State) bool {
	clusterID := p.log.ClusterID()
	return clusterID != "" && clusterID != state.ClusterID
}

// WaitForIdentity returns the first state for which HasFormerIdentity is false. An earlier one looks like that of the original cluster.
func (p *Pipeline) WaitForIdentity(ctx context.Context) (state *statemachine.State, err error) {
	const timeout = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = poll.WaitUntil(ctx, func() error {
		if state = p.machine.State(); p.HasFormerIdentity(state) {
			return ErrNoQuorum
		}
		return nil
	})
	return state, err
}

// Machine returns the state machine.
func (p *Pipeline) Machine() *statemachine.Machine { return p.machine }

// ReadView returns a view with every transaction that was committed before the call, on any node.
func (p *Pipeline) ReadView(ctx context.Context) (*statemachine.View, error) {
	return p.ReadViewWithProof(ctx, TermProof{})
}

// ReadViewWithProof is ReadView for the time at which the statement of proof began.
func (p *Pipeline) ReadViewWithProof(ctx context.Context, proof TermProof) (*statemachine.View, error) {
	if err := p.log.ReadIndexWithProof(ctx, proof); err != nil {
		return nil, err
	}
	return p.machine.View(), nil
}

// LocalView returns a committed prefix, which may be stale. It needs a quorum only until this node
// has caught up once since its start.
func (p *Pipeline) LocalView(ctx context.Context) (*statemachine.View, error) {
	if err := p.log.ConfirmCaughtUp(ctx); err != nil {
		return nil, err
	}
	return p.machine.View(), nil
}

// Epoch returns the current Epoch, or ErrNotLeader.
func (p *Pipeline) Epoch() (*Epoch, error) {
	if epoch := p.current.Load().epoch; epoch != nil && epoch.ctx.Err() == nil {
		return epoch, nil
	}
	return nil, ErrNotLeader
}

// WaitForEpoch returns the current Epoch once this node has one, or consensus.ErrClosed.
func (p *Pipeline) WaitForEpoch(ctx context.Context) (*Epoch, error) {
	for {
		slot := p.current.Load()
		if slot.epoch != nil && slot.epoch.ctx.Err() == nil {
			return slot.epoch, nil
		}
		select {
		case <-slot.superseded:
		case <-p.stopped:
			return nil, consensus.ErrClosed
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}
