package reverse

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/txn"
)

// No set of rules predicts all that MySQL rejects. When the old source's applier stops at a transaction, and an operator asks for
// a rollback or a resend, the leader therefore makes the source independent of that history:
//
//  1. It records the objects of that transaction as stale. The applier skips the statement, and ignores the stale tables from then on.
//  2. It adds the objects that later statements have tied to those, such as the new name of a renamed table.
//  3. When the source has caught up, it blocks the writers of the stale tables, saves and drops the stale objects on the source, creates
//     them from the cluster's present definitions, and logs their rows again. Every table is then pending for a comparison.
//
// The record changes before step 1 and after step 3, so a new leader repeats what is incomplete.

const (
	// maxRebuildCount bounds the rebuilds for one request, since the source may reject the present definition or rows too.
	maxRebuildCount = 3
	// rebuildLockTimeout bounds each wait before the rebuild, during which the writers of the stale tables are blocked.
	rebuildLockTimeout = 2 * time.Second
)

// rebuildState outlasts the sessions of a term.
type rebuildState struct {
	requestCount, attemptCount atomic.Int32
	// isRetryDue gives a rejected transaction another try for each request.
	isRetryDue atomic.Bool
	// failure is the error of the last rebuild, or nil.
	failure atomic.Pointer[error]
	// refusal says why the applier was not made to skip a transaction, or is nil.
	refusal atomic.Pointer[error]
	// resentKeys are the tables of the latest running resend, or nil.
	resentKeys atomic.Pointer[[]catalog.ObjectKey]
	// lastRows is nil before the first rebuild.
	lastRows atomic.Pointer[rebuiltRows]
	// These belong to the goroutine of the session.
	retriedID gtid.GTID
	log       changeLog
	// accountLog starts after a rejected ALTER USER.
	accountLog changeLog
	// unsavedKeys are the tables that a resend has failed to save since the last rebuild.
	unsavedKeys []catalog.ObjectKey
}

// rebuiltRows says when the source has the rows of a rebuild.
type rebuiltRows struct {
	// streamPassword is ReverseStream.Password, which is new at each cutover of a term.
	streamPassword string
	// required is the cluster's GTID set after those rows.
	required gtid.Set
}

func (r *rebuildState) isAllowed() bool {
	return r.requestCount.Load() > 0 && r.attemptCount.Load() < maxRebuildCount
}

// hasGivenUp reports whether the last attempt for a request has failed.
func (r *rebuildState) hasGivenUp() bool { return !r.isAllowed() && r.failure.Load() != nil }

// addRefusal adds refusal to err, which says that the applier has stopped.
func (r *rebuildState) addRefusal(err error) error {
	if refusal := r.refusal.Load(); refusal != nil && err != nil {
		return fmt.Errorf("%w; %w", err, *refusal)
	}
	return err
}

// AllowRebuilds lets the leader replace the objects whose changes the old source has rejected, until end is called.
func (s *Stream) AllowRebuilds() (end func()) {
	s.rebuilds.attemptCount.Store(0)
	s.rebuilds.isRetryDue.Store(true)
	s.rebuilds.refusal.Store(nil)
	s.rebuilds.requestCount.Add(1)
	return func() { s.rebuilds.requestCount.Add(-1) }
}

// AllowOverwrite lets a rebuild drop tables without saving them, until end is called.
func (s *Stream) AllowOverwrite(tables []*catalog.Table) (end func()) {
	var keys []catalog.ObjectKey
	for _, table := range tables {
		keys = append(keys, newTableKey(ddl.GetTableName(table)))
	}
	s.rebuilds.resentKeys.Store(&keys)
	return func() { s.rebuilds.resentKeys.CompareAndSwap(&keys, nil) }
}

// checkNoObjectIsStale says what the source lacks.
func (s *Stream) checkNoObjectIsStale(current state.Record) error {
	if !current.HasStaleObjects() {
		return nil
	}
	stale := current.Reverse.Stale
	if failure := s.rebuilds.failure.Load(); failure != nil {
		return fmt.Errorf("%s could not be rebuilt on the source: %s", describeObjects(stale.Keys), state.DescribeError(*failure))
	}
	return fmt.Errorf("`transload migrate rollback` or `resend` must rebuild %s on the source, after: %s", describeObjects(stale.Keys), stale.Cause)
}

// checkRebuiltRowsAreApplied returns errResyncing until the source has the rows that the last rebuild has logged.
func (s *Stream) checkRebuiltRowsAreApplied(ctx context.Context) error {
	rows := s.rebuilds.lastRows.Load()
	current, err := s.store.Read()
	if err != nil || rows == nil || current.Reverse == nil || current.Reverse.Password != rows.streamPassword {
		return err
	}
	return runStep(ctx, func(ctx context.Context) error {
		// The status of the stream reports an unreachable source.
		if executed, err := source.ReadExecutedGTIDSet(ctx, current.Source); err != nil || !executed.ContainsSet(rows.required) {
			return errResyncing
		}
		return nil
	})
}

// rebuilder does that work on the session of a memoryResync.
type rebuilder struct{ *memoryResync }

func (r *rebuilder) getChannel() fence.Channel {
	return r.session.GetReverseChannel()
}

// advance follows each measurement of the reverse stream.
func (r *rebuilder) advance(ctx context.Context, expected state.Record, status *Status) error {
	s := r.stream
	stepContext, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	if !status.Running {
		if needsStart, err := r.passRejection(stepContext, expected); err != nil || !needsStart {
			return err
		}
		return s.startChannel(stepContext, r.session, expected)
	}
	current, err := s.store.Read()
	if err != nil || !current.HasStaleObjects() || !s.rebuilds.isAllowed() || current.SourceOnlyGTIDSet != "" {
		return err
	}
	// A long backlog takes several rounds, which must not block writers.
	isComplete, err := r.addAffectedObjects(stepContext, expected, current)
	if err == nil && isComplete && status.LagTransactions <= maxReverseLag {
		err = r.rebuildObjects(ctx, expected, current)
	}
	if err != nil && ctx.Err() == nil {
		s.rebuilds.failure.Store(&err)
	}
	return nil // The error would restart the channel, which is not its cause.
}

// addAffectedObjects reports whether the stale objects of current are all that the applied transactions have made stale.
func (r *rebuilder) addAffectedObjects(ctx context.Context, expected, current state.Record) (isComplete bool, err error) {
	s, stale := r.stream, current.Reverse.Stale
	if err := s.extendChangeLog(ctx, current, &s.rebuilds.log, stale.GTIDNumber, s.store.Machine.State().LastClientGTID().Number); err != nil {
		return false, err
	}
	keys := listAffectedObjects(s.store.Machine.State().Catalog, s.rebuilds.log.changes, stale.Keys)
	if len(keys) == 0 {
		return true, nil
	}
	return false, s.store.CommitEvent(&expected, state.StaleObjectsFound{Keys: keys, GTIDNumber: stale.GTIDNumber})
}

// rebuildObjects is step 3. Under the locks, the source passes the last change of the stale tables with its filter, and gets no later one before their rows.
func (r *rebuilder) rebuildObjects(ctx context.Context, expected, current state.Record) error {
	s, keys := r.stream, current.Reverse.Stale.Keys
	var locks []txn.TableLock
	for _, key := range keys {
		if key.Kind == ddl.ObjectTable {
			locks = append(locks, txn.TableLock{Database: key.Database, Name: key.Name})
		}
	}
	session := s.config.Transactions.NewSession(0)
	defer session.Close()
	release, err := session.LockForSchemaChange(ctx, locks, rebuildLockTimeout)
	if err != nil {
		return err
	}
	defer release()
	if isReady, err := r.waitUntilSourceIsCurrent(ctx, expected, current); err != nil || !isReady {
		return err
	}
	s.rebuilds.failure.Store(nil)
	s.rebuilds.attemptCount.Add(1)
	schema := s.store.Machine.State().Catalog
	if err := r.replaceDefinitions(ctx, expected, current, schema); err != nil {
		return err
	}
	for _, lock := range locks {
		if table := schema.Table(lock.Database, lock.Name); table != nil {
			if err := s.logLockedTable(ctx, table, current.Reverse.Restrictions.MaxHeapTableSize, true); err != nil {
				return err
			}
		}
	}
	s.rebuilds.lastRows.Store(&rebuiltRows{streamPassword: current.Reverse.Password, required: s.store.Machine.State().ExecutedGTIDSet()})
	s.rebuilds.unsavedKeys = nil
	s.store.Logger.Info("objects of the old source were rebuilt", "objects", describeObjects(keys))
	return s.store.CommitEvent(&expected, state.StaleObjectsRebuilt{Keys: keys})
}

func (r *rebuilder) waitUntilSourceIsCurrent(ctx context.Context, expected, current state.Record) (isReady bool, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, rebuildLockTimeout, fmt.Errorf("it lags by more than %s", rebuildLockTimeout))
	defer cancel()
	if err := r.stream.store.Epoch.Barrier(ctx); err != nil {
		return false, err
	}
	if isComplete, err := r.addAffectedObjects(ctx, expected, current); err != nil || !isComplete {
		return false, err
	}
	// The timeout would close the session's own connection.
	err = WaitUntilSourceHasState(ctx, current, r.stream.store.Machine.State())
	if errors.Is(err, ErrApplierFailed) {
		return false, nil
	}
	return err == nil, err
}

// replaceDefinitions leaves the applier running, and without its filter only after success.
func (r *rebuilder) replaceDefinitions(ctx context.Context, expected, current state.Record, schema *catalog.Catalog) error {
	s, channel, keys := r.stream, r.getChannel(), current.Reverse.Stale.Keys
	ctx, cancel := context.WithTimeout(ctx, time.Duration(1+2*len(keys))*fence.StepTimeout)
	defer cancel()
	current, err := r.recordStorageOptions(ctx, expected, current)
	if err != nil {
		return err
	}
	if err := s.stopApplier(ctx, channel); err != nil {
		return err
	}
	// On MySQL 5.7, the filter would also skip the statements of the rebuild.
	err = setIgnoredTables(ctx, channel, nil)
	rebuild := recreation{session: r.session, current: current, uuid: getRebuildUUID(s.store.Machine.State().ServerUUID)}
	if err == nil {
		err = r.saveTables(ctx, expected, rebuild, schema)
	}
	if err == nil {
		err = rebuild.recreateObjects(ctx, schema, s.rebuilds.log.changes)
	}
	if err != nil {
		err = errors.Join(err, setIgnoredTables(ctx, channel, keys))
	}
	return errors.Join(err, s.startApplier(ctx, channel, fence.Applier), r.recordImplicitTruncations(ctx, expected, nil))
}

// MarkChangedDefinitions makes those of tables stale of which the source has another definition.
func (s *Stream) MarkChangedDefinitions(ctx context.Context, current state.Record, tables []*catalog.Table) error {
	applied := s.store.Machine.State()
	if current.Reverse == nil || current.Phase != state.PhaseCompleted || current.SourceOnlyGTIDSet != "" || current.Fence.IsMariaDB {
		return nil
	}
	s.waitForReverseBacklog(ctx)
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return err
	}
	defer conn.Close()
	event := state.StaleObjectsFound{GTIDNumber: applied.LastClientGTID().Number + 1, Cause: "it has another definition"}
	for _, table := range tables {
		var comparison verify.DefinitionComparison
		// The query can deadlock with the fence's ALTER SCHEMA.
		if err := poll.Retry(ctx, func(err error) bool { return source.GetErrorNumber(err) == sqlerror.Deadlock }, func(ctx context.Context) (err error) {
			comparison, err = verify.CompareDefinition(ctx, conn, table)
			return err
		}); err != nil {
			return err
		} else if len(comparison.Differences) > 0 {
			event.Keys = append(event.Keys, newTableKey(ddl.GetTableName(table)))
		}
	}
	return s.store.CommitEvent(nil, event)
}
