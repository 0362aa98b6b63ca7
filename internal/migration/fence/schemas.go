package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// A server that was started with --no-defaults ignores SET PERSIST, so a restart would lift
// super_read_only. Such a source also gets ALTER SCHEMA ... READ ONLY, which is stored in its data
// dictionary and binds every session but replication appliers. The statement needs exclusive metadata
// locks, and super_read_only refuses it, so it runs inside the freeze, before the final GTID set is read.

const (
	SchemaFenceNote   = "The source reads no option file, so a restart may lift super_read_only, and " + schemaFenceEffect
	schemaFenceEffect = "its migrated databases were also made read-only. " + schemaFenceRemedy
	schemaFenceRemedy = "To undo that without a rollback, run ALTER SCHEMA name READ ONLY = 0 with sql_log_bin = 0."
)

// planSchemaFence returns nil if super_read_only survives a restart of the source.
func planSchemaFence(ctx context.Context, conn *source.Conn, current state.Record) (*state.SchemaFence, error) {
	if !conn.Profile().HasPersistedVariables {
		return nil, nil // checkFencePersistence covers it.
	}
	if isPersistent, err := conn.ReadsOptionFile(ctx); err != nil || isPersistent {
		return nil, err
	}
	return prepareSchemaFence(ctx, conn, current)
}

// errNoSchemaFence means that the source's version or the account's privileges rule out a SchemaFence.
var errNoSchemaFence = errors.New("the source's databases cannot be made read-only")

func prepareSchemaFence(ctx context.Context, conn *source.Conn, current state.Record) (*state.SchemaFence, error) {
	databases, err := source.ListMigratedDatabases(ctx, conn, current.Selection)
	if err != nil {
		return nil, err
	}
	if finding, err := preflight.CheckSchemaFence(ctx, conn, databases); err != nil {
		return nil, err
	} else if finding != nil {
		return nil, fmt.Errorf("%w: %s. Remedy: %s", errNoSchemaFence, finding.Problem, finding.Hint)
	}
	readOnly, err := listReadOnlyDatabases(ctx, conn)
	return &state.SchemaFence{AlreadyReadOnly: readOnly}, err
}

func listReadOnlyDatabases(ctx context.Context, conn *source.Conn) (names []string, err error) {
	rows, err := conn.Query(ctx, "SELECT SCHEMA_NAME FROM information_schema.SCHEMATA_EXTENSIONS WHERE OPTIONS LIKE '%READ ONLY=1%'")
	for _, row := range rows {
		names = append(names, row[0])
	}
	return names, err
}

// completeSchemaFence makes each migrated database of a fenced source read-only, if the fence includes that.
// A privileged client can write meanwhile, so it must precede the reading of the final GTID set.
func (s Session) completeSchemaFence(ctx context.Context, current state.Record) error {
	if current.Fence.Schemas == nil {
		return nil
	}
	return errors.Join(s.setSchemaFence(ctx, current, true), s.ensureSuperReadOnly(ctx, current.Source))
}

// AddToSchemaFence is completeSchemaFence for the time after the cutover. It keeps super_read_only on.
func (s Session) AddToSchemaFence(ctx context.Context, current state.Record) error {
	if !current.Fence.RequiresSchemaFence() {
		return nil
	}
	if err := s.ensureSuperReadOnly(ctx, current.Source); err != nil {
		return err
	}
	return s.alterSchemasUnderFence(ctx, current)
}

// alterSchemasUnderFence makes the databases of the schema fence read-only, and changes no global setting.
func (s Session) alterSchemasUnderFence(ctx context.Context, current state.Record) error {
	databases, err := s.listDatabasesToAlter(ctx, current, true)
	if err != nil {
		return err
	}
	return s.alterSchemasInBatches(ctx, current, databases, true, true)
}

func (s Session) alterSchemasInBatches(ctx context.Context, current state.Record, databases []string, isReadOnly, mayEndSessions bool) error {
	for batch := range slices.Chunk(databases, MaintenanceBatchSize) {
		if err := s.alterSchemaBatch(ctx, current, batch, isReadOnly, mayEndSessions); err != nil {
			return err
		}
	}
	return nil
}

// alterSchemaBatch runs under super_read_only. It returns source.ErrRetry if one of databases keeps its option.
func (s Session) alterSchemaBatch(ctx context.Context, current state.Record, databases []string, isReadOnly, mayEndSessions bool) error {
	if len(databases) == 0 {
		return nil
	}
	var statements []string
	for _, database := range databases {
		statements = append(statements, formatSchemaAlteration(database, isReadOnly))
	}
	if err := s.executeAlterations(ctx, current, databases, statements, mayEndSessions); err != nil {
		return err
	}
	remaining, err := s.listDatabasesToAlter(ctx, current, isReadOnly)
	index := slices.IndexFunc(databases, func(name string) bool { return slices.Contains(remaining, name) })
	if index < 0 {
		return err
	}
	return fmt.Errorf("%s has failed on the old source; end the backup or the sessions that hold metadata locks there: %w", statements[index], source.ErrRetry)
}

// executeAlterations is ExecuteUnderFence for statements that need exclusive metadata locks in databases.
func (s Session) executeAlterations(ctx context.Context, current state.Record, databases, statements []string, mayEndSessions bool) error {
	if mayEndSessions {
		stop, err := s.startUnblockingApplier(ctx, current, databases)
		if err != nil {
			return err
		}
		defer stop()
	}
	restoreRetries, err := s.enableApplierRetries(ctx)
	if err != nil {
		return err
	}
	return errors.Join(s.ExecuteUnderFence(ctx, statements...), restoreRetries())
}

// enableApplierRetries keeps the reverse stream running if ALTER SCHEMA, which locks many tables, deadlocks its applier.
// If the session ends before restore, the source keeps MySQL's default until it restarts.
func (s Session) enableApplierRetries(ctx context.Context) (restore func() error, err error) {
	const variable = "slave_transaction_retries" // MySQL has replica_transaction_retries only from 8.0.26.
	if value, err := s.ReadVariable(ctx, variable); err != nil || value != "0" {
		return func() error { return nil }, err
	}
	return func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), StepTimeout)
		defer cancel()
		return s.Execute(ctx, "SET GLOBAL "+variable+" = 0")
	}, s.Execute(ctx, "SET GLOBAL "+variable+" = DEFAULT")
}

// startUnblockingApplier ends the sessions for whose metadata locks an applier waits, until stop is called.
// On a source that hides its locks, those are all direct sessions.
func (s Session) startUnblockingApplier(ctx context.Context, current state.Record, databases []string) (stop func(), err error) {
	if _, err := (mysqlServer{s.Conn}).listNamedLocks(ctx); err == nil && !s.Profile().HidesMetadataLocks {
		return s.startEndingLockHolders(ctx, current.Source, databases, "t.NAME RLIKE '^thread/sql/(slave|replica)_sql'")
	} else if err != nil && !errors.Is(err, errNamedLocksHidden) {
		return nil, err
	}
	wasWaiting := false
	return runInBackground(ctx, current.Source, func(ctx context.Context, conn *source.Conn) error {
		waiters, err := conn.Query(ctx, "SELECT 1 FROM information_schema.PROCESSLIST WHERE STATE LIKE 'Waiting for%metadata lock' "+
			fmt.Sprintf("AND (USER = 'system user' OR ID = %d)", s.ConnectionID()))
		isBlocked := wasWaiting && len(waiters) > 0
		if wasWaiting = len(waiters) > 0; isBlocked {
			_, err = Session{conn, s.store, s.method}.endDirectSessions(ctx, current)
		}
		return cmp.Or(err, poll.Sleep(ctx, lockGracePeriod))
	})
}

// listDatabasesToAlter returns the databases of the schema fence whose READ ONLY option differs from isReadOnly.
func (s Session) listDatabasesToAlter(ctx context.Context, current state.Record, isReadOnly bool) ([]string, error) {
	databases, err := source.ListMigratedDatabases(ctx, s.Conn, current.Selection)
	if err != nil {
		return nil, err
	}
	readOnly, err := listReadOnlyDatabases(ctx, s.Conn)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(databases, func(name string) bool {
		return slices.Contains(readOnly, name) == isReadOnly || slices.Contains(current.Fence.Schemas.AlreadyReadOnly, name)
	}), nil
}

// ListSchemaRestorations returns the statements with which an operator lifts the schema fence or the trigger fence.
func ListSchemaRestorations(ctx context.Context, conn *source.Conn, current state.Record) (statements []string, err error) {
	session := Session{Conn: conn}
	var databases []string
	if current.Fence.Schemas != nil {
		databases, err = session.listDatabasesToAlter(ctx, current, false)
		for _, database := range databases {
			statements = append(statements, formatSchemaAlteration(database, false))
		}
	}
	if err == nil && (current.Fence.DirectTriggers != nil || current.Fence.Schemas == nil && usesTriggerFence(conn, current.Fence)) {
		var removals []tableAlteration
		if databases, err = source.ListMigratedDatabases(ctx, conn, current.Selection); err == nil {
			removals, err = session.listTriggerRemovals(ctx, current.Selection, databases)
		}
		for _, removal := range removals {
			statements = append(statements, removal.statements...)
		}
	}
	if err != nil || len(statements) == 0 {
		return nil, err
	}
	return slices.Concat([]string{disableBinlog}, statements, []string{enableBinlog}), nil
}

func formatSchemaAlteration(database string, isReadOnly bool) string {
	value := 0
	if isReadOnly {
		value = 1
	}
	return fmt.Sprintf("ALTER SCHEMA %s READ ONLY = %d", catalog.QuoteIdentifier(database), value)
}

// startEndingLockHolders repeats endLockHolders until stop is called.
func (s Session) startEndingLockHolders(ctx context.Context, config source.Config, databases []string, waiterCondition string) (stop func(), err error) {
	stop, err = runInBackground(ctx, config, func(ctx context.Context, conn *source.Conn) error {
		return endLockHolders(ctx, conn, databases, s.ConnectionID(), waiterCondition)
	})
	if source.IsConnectionLimit(err) { // The unfencing must not depend on a second connection.
		return func() {}, endLockHolders(ctx, s.Conn, databases, s.ConnectionID(), "")
	}
	return stop, err
}

// setSchemaFence is idempotent. If it has to change a database, it turns super_read_only off, and
// leaves read_only as it is. The caller must then turn it on again, if the source is to stay fenced.
func (s Session) setSchemaFence(ctx context.Context, current state.Record, isReadOnly bool) error {
	if current.Fence.Schemas == nil {
		return nil
	}
	databases, err := s.listDatabasesToAlter(ctx, current, isReadOnly)
	if err != nil || len(databases) == 0 {
		return err
	}
	// Sessions that take a lock between here and the request for the exclusive one are ended meanwhile.
	stop, err := s.startEndingLockHolders(ctx, current.Source, databases, fmt.Sprint("t.PROCESSLIST_ID = ", s.ConnectionID()))
	if err != nil {
		return err
	}
	defer stop()
	// Without a binlog event, the source's GTID set stays the one that the cluster has.
	if err := s.Execute(ctx, disableBinlog); err != nil {
		return err
	}
	// This keeps the time without super_read_only short.
	if err := endLockHolders(ctx, s.Conn, databases, s.ConnectionID(), ""); err != nil {
		return err
	}
	if err := s.Execute(ctx, "SET GLOBAL super_read_only = OFF"); err != nil {
		return err
	}
	for _, database := range databases {
		if err := s.Execute(ctx, formatSchemaAlteration(database, isReadOnly)); err != nil {
			return err
		}
		failpoint.Trigger("after-alter-schema")
	}
	return s.Execute(ctx, enableBinlog)
}

// lockGracePeriod is the time for which a session may keep a metadata lock that ALTER SCHEMA needs.
const lockGracePeriod = 50 * time.Millisecond

// metadataLock is identified by its address and the statement that took it.
type metadataLock struct{ connectionID, address, eventID, database string }

// listLastingLocks returns the metadata locks in databases that client sessions keep throughout a grace period. It omits committing
// sessions and the session controlID. If waiterCondition is not empty, locks count only while a thread t that meets it waits for one.
func listLastingLocks(ctx context.Context, conn *source.Conn, databases []string, controlID uint32, waiterCondition string) (map[metadataLock]bool, error) {
	const pollInterval = 2 * time.Millisecond
	const locksOfThreads = "performance_schema.metadata_locks l JOIN performance_schema.threads t ON t.THREAD_ID = l.OWNER_THREAD_ID"
	query := fmt.Sprintf("SELECT t.PROCESSLIST_ID, l.OBJECT_INSTANCE_BEGIN, l.OWNER_EVENT_ID, l.OBJECT_SCHEMA FROM %s WHERE l.LOCK_STATUS = 'GRANTED' "+
		"AND l.OBJECT_TYPE IN ('TABLE', 'SCHEMA') AND l.OBJECT_SCHEMA IN (%s) AND t.CONNECTION_TYPE IS NOT NULL AND t.PROCESSLIST_ID <> %d "+
		"AND t.THREAD_ID NOT IN (SELECT OWNER_THREAD_ID FROM performance_schema.metadata_locks WHERE OBJECT_TYPE = 'COMMIT')",
		locksOfThreads, source.FormatStringList(databases), controlID)
	if waiterCondition != "" {
		query += fmt.Sprintf(" AND EXISTS (SELECT 1 FROM %s WHERE l.LOCK_STATUS = 'PENDING' AND %s)", locksOfThreads, waiterCondition)
	}
	listLocks := func() (map[metadataLock]bool, error) {
		rows, err := conn.Query(ctx, query)
		locks := make(map[metadataLock]bool, len(rows))
		for _, row := range rows {
			locks[metadataLock{row[0], row[1], row[2], row[3]}] = true
		}
		return locks, err
	}
	held, err := listLocks()
	for deadline := time.Now().Add(lockGracePeriod); err == nil && len(held) > 0 && time.Now().Before(deadline); {
		if err := poll.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
		var latest map[metadataLock]bool
		latest, err = listLocks()
		maps.DeleteFunc(held, func(lock metadataLock, _ bool) bool { return !latest[lock] })
	}
	return held, err
}

// endLockHolders kills the holders of listLastingLocks. A commit is never interrupted, because its client would not learn the outcome.
func endLockHolders(ctx context.Context, conn *source.Conn, databases []string, controlID uint32, waiterCondition string) error {
	held, err := listLastingLocks(ctx, conn, databases, controlID, waiterCondition)
	if err != nil {
		return err
	}
	sessions := map[string]bool{}
	for lock := range held {
		sessions[lock.connectionID] = true
	}
	for _, session := range slices.Sorted(maps.Keys(sessions)) {
		if id, err := strconv.ParseUint(session, 10, 64); err == nil {
			if err := KillSession(ctx, conn, id); err != nil {
				return fmt.Errorf("connection %d holds a metadata lock that ALTER SCHEMA needs: %w", id, err)
			}
		}
	}
	return nil
}

// ExtendSchemaFence covers the databases that the reverse stream has created. After a transient error, the next call tries again.
func (s Session) ExtendSchemaFence(ctx context.Context) error {
	current, err := s.store.Read()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, StepTimeout)
	defer cancel()
	return s.AddToSchemaFence(ctx, current)
}

func (s Session) restoreSchemaFence(ctx context.Context, expected state.Record) error {
	// An earlier session of this task may have added the plan.
	current, err := s.store.Read()
	if err == nil && !current.Fence.RequiresSchemaFence() {
		if current.Fence.Schemas, err = planSchemaFence(ctx, s.Conn, current); err != nil || current.Fence.Schemas == nil {
			return err
		}
		if err = s.store.CommitEvent(&expected, state.SchemaFencePlanned{Schemas: current.Fence.Schemas}); err == nil {
			current, err = s.store.Read()
		}
	}
	if err != nil {
		return err
	}
	return s.setSchemaFence(ctx, current, true)
}
