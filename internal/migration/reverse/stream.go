// Package reverse makes the old source follow the cluster after a cutover, and proves before a rollback that it has every write.
package reverse

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/replicarules"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

const (
	errorTLSConnection    = "2026"
	reverseStatusInterval = 500 * time.Millisecond
)

// Config holds the dependencies of a Stream, other than the record.
type Config struct {
	// Transactions has the table locks of the clients.
	Transactions *txn.Manager
	// SQLAddress is where the old source reaches this node.
	SQLAddress string
	// PurgedGTIDSet returns the transactions that this node's binlog lacks, and ListPeerSQLAddresses the other reachable members.
	PurgedGTIDSet        func() gtid.Set
	ListPeerSQLAddresses func() []string
	// NewReplicaRules serves the rows that are logged again.
	NewReplicaRules func(*catalog.Catalog) *replicarules.Rules
	// ListDifferingTables returns the tables in which a comparison has found a difference.
	ListDifferingTables func(*state.Record) (source.TableNames, error)
	// Evaluator and Throttle are those of scan.Options, for the comparison of resent tables.
	Evaluator schemachange.Evaluator
	Throttle  *rate.Limiter
	// ReportRetry gets an error that does not end the session.
	ReportRetry func(error)
}

// Stream is what one term of leadership knows of the old source's replication from the cluster.
type Stream struct {
	store         *recordstore.Store
	config        Config
	status        atomic.Pointer[Status]
	reverseSource reverseSource
	// probeLock admits one Probe at a time.
	probeLock *semaphore.Weighted
	// rollbackWaiterCount is the number of rollback requests that are in their checks.
	rollbackWaiterCount atomic.Int32
	// fenceLiftCount is the number of rollback requests that are between BeginFenceLift and their end.
	fenceLiftCount atomic.Int32
	// needsLowerReverseLag is true while a rollback waits for that.
	needsLowerReverseLag atomic.Bool
	// isRestartingApplier is true from beginApplierRestart until startApplier.
	isRestartingApplier atomic.Bool
	// isSavingTables is true while copies on the source keep the applier stopped.
	isSavingTables atomic.Bool
	counters       counterCache
	rebuilds       rebuildState
	replay         replayState
	saves          saveQueue
	overwrites     overwriteCheck
	// rowRepair is nil outside a resend. It belongs to the goroutine of the session.
	rowRepair       *rowRepair
	binlogScan      atomic.Pointer[binlogScan]
	sessionRequests chan func(context.Context, fence.Session) error
}

// New returns a Stream that has not connected to the source.
func New(store *recordstore.Store, config Config) *Stream {
	return &Stream{store: store, config: config, probeLock: semaphore.NewWeighted(1), sessionRequests: make(chan func(context.Context, fence.Session) error)}
}

// Status returns the last measurement, or nil.
func (s *Stream) Status() *Status { return s.status.Load() }

// SetError replaces the last measurement with the cause of the end of its session.
func (s *Stream) SetError(cause error) {
	s.status.Store(&Status{Error: state.DescribeError(cause)})
}

// AddRollbackWaiter gives the stream priority over the source's own sessions and settings, until remove is called.
func (s *Stream) AddRollbackWaiter() (remove func()) {
	s.rollbackWaiterCount.Add(1)
	return func() { s.rollbackWaiterCount.Add(-1) }
}

// GeneratePassword stays within the 32 characters that a replication password may have.
func GeneratePassword() string { return rand.Text() }

// listCreateUserStatements returns the statements that create an account for a replica.
func listCreateUserStatements(user, password string, replica *profile.Profile) []string {
	var pluginClause string
	if replica.NeedsLegacyReverseStream {
		pluginClause = " WITH " + accounts.NativePlugin
	}
	return []string{
		fmt.Sprintf("CREATE USER %s IDENTIFIED%s BY %s", catalog.QuoteString(user), pluginClause, catalog.QuoteString(password)),
		"GRANT REPLICATION SLAVE ON *.* TO " + catalog.QuoteString(user),
	}
}

// startChannel points the source at the node of selectReverseSource. Each leader does so, which moves the channel
// away from a node that has failed.
func (s *Stream) startChannel(ctx context.Context, session fence.Session, current state.Record) error {
	if err := s.detectUnsyncedCommits(ctx, session, current); err != nil {
		return err
	}
	if err := s.removeLimit(ctx); err != nil {
		return err
	}
	// A resend may have extended ReverseStream.Skipped since the task began.
	latest, err := s.store.Read()
	if err != nil || latest.Reverse == nil {
		return cmp.Or(err, state.ErrSuperseded)
	}
	current.Reverse = latest.Reverse
	return s.getApplier(session).connect(ctx, current)
}

func (a directApplier) connect(ctx context.Context, current state.Record) error {
	s, session := a.stream, a.session
	recorded, channel := current.Reverse, session.GetReverseChannel()
	threads, err := s.readReverseChannel(ctx, channel)
	if err != nil {
		return err
	}
	var options []string
	if threads.IsConfigured {
		// Stopping the applier too would wait a minute for the rest of a transaction that the failed node sent in part.
		err = errors.Join(channel.Stop(ctx, fence.Receiver), channel.DisablePrimaryKeyCheck(ctx))
	} else {
		options = channel.ListCreationOptions()
		err = channel.Remove(ctx)
	}
	if err != nil {
		return err
	}
	if err := s.recordConfiguration(ctx, session, current); err != nil {
		return err
	}
	executed, err := session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	if missing := recorded.Skipped.Subtract(executed); !missing.IsEmpty() {
		if err := markExecuted(ctx, session, current.Source, missing); err != nil {
			return fmt.Errorf("mark the cluster's %d transactions from before the cutover as executed on the source: %w", missing.Count(), err)
		}
	}
	if err := channel.ChangeSource(ctx, s.selectTarget(current, executed), options...); err != nil {
		return err
	}
	if _, err := s.readReverseChannel(ctx, channel); err != nil {
		return err
	}
	if err := s.startApplier(ctx, channel, fence.AllThreads); err != nil {
		return err
	}
	if err := s.clearUntilCondition(ctx, channel); err != nil {
		return err
	}
	return waitForThreads(ctx, channel)
}

// recordConfiguration commits what the source cannot execute, and the account with which it follows the cluster.
func (s *Stream) recordConfiguration(ctx context.Context, session fence.Session, current state.Record) error {
	restrictions, err := readSourceRestrictions(ctx, session.Conn, current.Selection)
	if err != nil {
		return err
	}
	logsUpdates, err := session.ReadVariable(ctx, "log_slave_updates") // MySQL has log_replica_updates only from 8.0.26.
	if err != nil {
		return err
	}
	return s.store.CommitRecord(&current, func(_ state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		return state.ReverseStreamConfigured{Restrictions: restrictions, IsUnlogged: logsUpdates != "1" && !session.Profile().NeedsReplay},
			recordstore.ChangeAccounts(transaction, applied, listCreateUserStatements(binlogserver.ReverseUser, current.Reverse.Password, session.Profile())...)
	})
}

// selectTarget returns the node that a source with executed should follow.
func (s *Stream) selectTarget(current state.Record, executed gtid.Set) fence.ChannelTarget {
	return fence.ChannelTarget{
		Address: s.selectReverseSource(executed.Union(current.Reverse.Skipped)), User: binlogserver.ReverseUser, Password: current.Reverse.Password, AuthorityPath: current.ReverseAuthorityPath,
	}
}

// waitForThreads returns once the started receiver and applier of channel run, or one has failed.
func waitForThreads(ctx context.Context, channel fence.Channel) error {
	for {
		threads, err := channel.ReadState(ctx)
		if err != nil || threads.GetError() == nil {
			return err
		}
		if threads.ApplierError != "" || threads.IsReceiverStopped && threads.IsRejected() || poll.Sleep(ctx, poll.MinimumRetryDelay) != nil {
			return threads.GetError()
		}
	}
}

func (s *Stream) measureLag(ctx context.Context, session fence.Session) (*Status, error) {
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	required := s.store.Machine.State().ExecutedGTIDSet()
	executed, err := session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return nil, err
	}
	threads, err := s.readReverseChannel(ctx, session.GetReverseChannel())
	if err != nil {
		return nil, err
	}
	skipCause, err := s.detectSkippedWrites(ctx, session)
	if err != nil {
		return nil, err
	}
	current, err := s.store.Read()
	if err != nil {
		return nil, err
	}
	status := &Status{LagTransactions: required.Subtract(executed).Count(), HasExtraApplierWorkers: current.HasExtraApplierWorkers(), Error: skipCause}
	if err := threads.GetError(); err != nil && skipCause == "" {
		status.Error = err.Error()
	}
	if channel := session.GetReverseChannel(); channel.Control == profile.ControlByOperator && skipCause == "" {
		if err := checkOperatorChannel(ctx, channel); errors.Is(err, errOperatorChannel) {
			status.Error = err.Error()
		} else if err != nil {
			return nil, err
		}
	}
	status.Running = status.Error == ""
	if err := s.checkNoObjectIsStale(current); err != nil && status.Running {
		status.Error = err.Error()
	}
	s.status.Store(status)
	return status, nil
}

// Status is the state of the old source's replication from the cluster.
type Status struct {
	Running         bool   `json:"running"`
	LagTransactions uint64 `json:"lag_transactions"`
	// HasExtraApplierWorkers says that the source may have more applier workers, in order to keep up.
	HasExtraApplierWorkers bool   `json:"relaxed,omitempty"`
	Error                  string `json:"error,omitempty"`
}
