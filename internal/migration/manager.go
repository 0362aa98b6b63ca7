package migration

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/proxying"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

// Config holds the dependencies of a Manager.
type Config struct {
	// MaxConnections is the number of clients that this node accepts.
	MaxConnections int

	Pipeline    *commit.Pipeline
	Machine     *statemachine.Machine
	Evaluator   schemachange.Evaluator
	Definitions preflight.DefinitionChecker
	// Transactions has the table locks of the clients.
	Transactions *txn.Manager
	// Engine plans and repeats the statements of applications.
	Engine *engine.Engine
	// DataDirectory is the node's directory.
	DataDirectory string
	// ListFreeBytes is that of preflight.Options.
	ListFreeBytes func(context.Context) map[string]int64
	// ReadFreeBytes and Members are those of verify.Options.
	ReadFreeBytes func() (uint64, error)
	Members       verify.Members
	// WaitForArchive, unless nil, returns once the archive could restore the writes after a cutover within a minute.
	WaitForArchive func(context.Context) error
	// MemoryBudget is the node's, in bytes.
	MemoryBudget int64
	// SQLAddress is where the old source reaches this node for the reverse stream.
	SQLAddress string
	// PurgedGTIDSet returns the transactions that this node's binlog lacks, and ListPeerSQLAddresses the other reachable members.
	PurgedGTIDSet        func() gtid.Set
	ListPeerSQLAddresses func() []string
	// CallProxies returns the responses of the members that answer, by SQL address, and whether those are all members.
	CallProxies func(context.Context, proxy.Request) (responses map[string]proxy.Response, isComplete bool)
	// PauseEvents waits for the event runs that have committed, and keeps the others from committing until its context ends.
	PauseEvents func(context.Context) error
	Logger      *slog.Logger
}

// Manager runs the migration while its node leads. Except for Status and Check, its operations fail
// with commit.ErrNotLeader elsewhere, and are then repeated on the leader.
type Manager struct {
	*proxying.Router
	config Config
	// controller is nil while the node does not lead.
	controller atomic.Pointer[leaderController]
}

// NewManager returns a Manager that does nothing until Run is called.
func NewManager(config Config) *Manager {
	return &Manager{Router: proxying.NewRouter(config.Pipeline, config.Machine), config: config}
}

// Run continues the recorded migration in each term of leadership, until ctx ends.
func (m *Manager) Run(ctx context.Context) error {
	for {
		epoch, err := m.config.Pipeline.WaitForEpoch(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		current := newLeaderController(ctx, m, epoch)
		current.run()
	}
}

// runOperation runs an operator's request with a context that also ends with the term.
func (m *Manager) runOperation(ctx context.Context, operation func(context.Context, *leaderController) error) error {
	current := m.controller.Load()
	if current == nil {
		return commit.ErrNotLeader
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	// A deposed leader must not answer from its stale record.
	err := current.epoch.Barrier(ctx)
	if err == nil {
		err = operation(ctx, current)
	}
	if err != nil && current.ctx.Err() != nil {
		return fmt.Errorf("%w: leadership ended during the operation: %w", commit.ErrNotLeader, err)
	}
	return err
}

// Verify is comparison.Comparer.Verify.
func (m *Manager) Verify(ctx context.Context, request comparison.VerifyRequest) (report *verify.Report, err error) {
	err = m.runOperation(ctx, func(ctx context.Context, c *leaderController) (err error) {
		if err = c.unstreamed.PrepareVerification(ctx); err == nil {
			report, err = c.comparer.Verify(ctx, request)
		}
		return err
	})
	return report, err
}

// runAndGetStatus is runOperation for the operations whose result is the status.
func (m *Manager) runAndGetStatus(ctx context.Context, operation func(context.Context, *leaderController) error) (Status, error) {
	err := m.runOperation(ctx, operation)
	return m.Status(), err
}

// runAndGetWarnings is runAndGetStatus for the operations that have warnings.
func (m *Manager) runAndGetWarnings(ctx context.Context, operation func(context.Context, *leaderController) ([]string, error)) (Status, error) {
	var warnings []string
	status, err := m.runAndGetStatus(ctx, func(ctx context.Context, c *leaderController) (err error) {
		warnings, err = operation(ctx, c)
		return err
	})
	status.Warnings = warnings
	return status, err
}

// Status returns the migration's state as this node has applied it, and on the leader its measurements.
func (m *Manager) Status() Status {
	applied := m.config.Machine.State()
	current, err := state.Read(applied)
	if err != nil {
		return Status{Phase: PhaseNone, Failure: err.Error()}
	}
	status := Status{
		Phase: current.Phase, AppliedGTIDSet: applied.AppliedGTIDSet().String(), Databases: current.Databases,
		Paused: current.Paused, Failure: current.Failure, CutoverFailure: current.AttemptFailure,
		MinBytesPerSecond: current.MinBytesPerSecond, MaxBytesPerSecond: current.MaxBytesPerSecond, StartedAt: current.StartedAt, Cutover: current.Cutover,
		SourceOnlyGTIDSet: current.SourceOnlyGTIDSet, AttemptNumber: current.GetPendingAttemptNumber(),
		ExcludedTables: current.ExcludedTables.Format(), IsFollowing: current.IsFollowing(), SavedTables: current.SavedTables,
	}
	status.CheckStatus = comparison.GetStatus(applied, &current)
	m.addRecopyStatus(&status, &current, applied)
	if current.Phase != PhaseNone {
		status.Source = current.Source.String()
	}
	if current.Proxy != nil {
		status.Proxy = &proxy.Status{}
	}
	if current.Replica != nil {
		status.LoadFrom = current.Replica.String()
	}
	if leading := m.controller.Load(); leading != nil {
		leading.addMeasurements(&status, &current, applied)
	}
	return status
}
