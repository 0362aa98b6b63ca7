package reverse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/replicarules"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
)

// A restart empties the old source's MEMORY tables, and a crash can damage its MyISAM tables. While ReverseStream.NeedsResync is set,
// which an operator can also request for other tables, each leader repeats these steps:
//
//  1. The applier becomes idempotent, since the backlog may change rows that the source has lost.
//  2. The cluster logs each such table again, as TRUNCATE and its rows. Its own rows do not change. Of most requested
//     tables, a rowRepair instead replaces the rows that differ.
//  3. Once the source has that, the applier is strict again, and every table is pending for a comparison.

const (
	// A table that exceeds maxHeapLimit is limited by its MAX_ROWS.
	maxHeapLimit = 1 << 50
)

var errResyncing = errors.New("the source's MEMORY, MyISAM or resent tables are being refilled")

// errStaleObjects lasts until a rebuild.
var errStaleObjects = errors.New("the source has stale objects")

// errResyncIsDue ends the session, so that the next one begins the resync.
var errResyncIsDue = fmt.Errorf("%w: %w", errResyncing, source.ErrRetry)

// checkResyncHasEnded returns errResyncing until the source has the rows of its MEMORY tables again.
func (s *Stream) checkResyncHasEnded() error {
	current, err := s.store.Read()
	if err == nil && (current.NeedsResync() || current.Reverse != nil && current.Reverse.IsResyncDeferred) {
		if s.store.Machine.State().AccessPolicy.Mode == logentry.AccessReadOnly && current.Phase == state.PhaseCompleted {
			return fmt.Errorf("%w, which needs read_only = OFF on the cluster", errResyncing)
		}
		return errResyncing
	}
	if staleError := s.checkNoObjectIsStale(current); err == nil && staleError != nil {
		return fmt.Errorf("%w: %w", errStaleObjects, staleError)
	}
	return err
}

// checkResyncIsRunning fails unless the source's applier may be idempotent.
func (s *Stream) checkResyncIsRunning() error {
	current, err := s.store.Read()
	if err == nil && !current.NeedsResync() {
		return errors.New("no resync is running")
	}
	return err
}

// WaitForResync returns once the source has applied each table that is due to be logged again, or the stream stays stopped.
func (s *Stream) WaitForResync(ctx context.Context) error {
	for lastRunningTime := time.Now(); ; {
		err, status := s.checkResyncHasEnded(), s.status.Load()
		if err == nil {
			err = s.checkRebuiltRowsAreApplied(ctx)
		}
		if err != errResyncing && (!errors.Is(err, errStaleObjects) || s.rebuilds.hasGivenUp()) { //nolint:errorlint // Its wrapped form needs an operator.
			return err
		}
		if status != nil && status.Running || s.isSavingTables.Load() {
			lastRunningTime = time.Now()
		} else if time.Since(lastRunningTime) > 2*fence.StepTimeout {
			return fmt.Errorf("%w, but %w", err, s.rebuilds.addRefusal(checkReverseStatus(status)))
		}
		if err := poll.Sleep(ctx, poll.MinimumRetryDelay); err != nil {
			return err
		}
	}
}

// listMemoryTables returns the migrated MEMORY tables by their names on the source, which may lag, and in the cluster.
func (s *Stream) listMemoryTables(ctx context.Context, conn *source.Conn, current state.Record) (onSource source.TableNames, inCluster []*catalog.Table, err error) {
	engines, err := source.ReadNontransactionalEngines(ctx, conn, current.Selection)
	for name, engine := range engines {
		if engine == source.MemoryEngine {
			onSource = onSource.Union(name)
		}
	}
	for _, table := range s.store.Machine.State().Catalog.AllTables() {
		if current.IncludesDatabase(table.Database) && (table.Engine == source.MemoryEngine || onSource.Contains(ddl.GetTableName(table))) {
			inCluster = append(inCluster, table)
		}
	}
	return onSource, inCluster, err
}

// memoryResync is the progress of the resync on one Session.
type memoryResync struct {
	stream          *Stream
	session         fence.Session
	isRunning       bool
	pendingTableIDs []uint32
	// resentTableIDs is ReverseStream.ResentTableIDs at begin. repair is their comparison, or nil once its result is in pendingTableIDs.
	resentTableIDs []uint32
	repair         *rowRepair
	// tableNames are those of the source's MEMORY tables at begin.
	tableNames source.TableNames
	// heapLimit is the max_heap_table_size of the applier.
	heapLimit uint64
	// recordedCatalog is that of the last call of recordMemoryTables.
	recordedCatalog *catalog.Catalog
	// required is the cluster's GTID set after the last table that was logged.
	required gtid.Set
}

// begin follows detectSourceRestart, and precedes startChannel, which restarts an applier that has missed a row.
func (r *memoryResync) begin(ctx context.Context, expected state.Record) error {
	stepContext, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	current, err := r.repairTables(stepContext, expected)
	if err == nil && current.Reverse != nil {
		err = cmp.Or(r.recordMemoryTables(expected, current.Reverse), r.resumeDeferred(expected, current.Reverse))
	}
	if err != nil {
		return err
	} else if !current.NeedsResync() {
		// The applier may have opened a MEMORY table, and then dropped it.
		return r.recordImplicitTruncations(stepContext, expected, nil)
	}
	onSource, inCluster, err := r.stream.listMemoryTables(stepContext, r.session.Conn, current)
	if err != nil {
		return err
	}
	r.isRunning, r.tableNames, r.required = true, onSource, r.stream.store.Machine.State().ExecutedGTIDSet()
	if !current.Reverse.AreMemoryTablesIntact {
		for _, table := range inCluster {
			r.pendingTableIDs = append(r.pendingTableIDs, table.ID)
		}
	}
	crashedIDs, err := r.saveCrashedTables(ctx, expected, current)
	if err != nil {
		return err
	}
	// The repair's first request is served after this session has made the applier idempotent.
	if r.resentTableIDs = current.Reverse.ResentTableIDs; len(r.resentTableIDs) > 0 {
		r.repair = r.stream.startRowRepair(ctx, current, r.session.Profile())
	}
	ctx, cancel = context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	if err := r.recordImplicitTruncations(ctx, expected, onSource); err != nil {
		return err
	}
	if err := r.raiseHeapLimit(ctx, expected, inCluster); err != nil {
		return err
	}
	r.pendingTableIDs = append(r.pendingTableIDs, crashedIDs...)
	return r.setVariables(ctx, map[string]string{state.ApplierModeVariable: "IDEMPOTENT"})
}

// raiseHeapLimit makes room for tables that were created under a session's larger max_heap_table_size, which a restart forgets.
// It may stop the applier, which reads that variable when it starts.
func (r *memoryResync) raiseHeapLimit(ctx context.Context, expected state.Record, tables []*catalog.Table) error {
	text, err := r.session.ReadVariable(ctx, state.HeapLimitVariable)
	if err == nil {
		r.heapLimit, err = strconv.ParseUint(text, 10, 64)
	}
	if err != nil {
		return err
	}
	requiredLimit := r.heapLimit
	for _, table := range tables {
		rowCount, err := r.stream.store.Epoch.CountRows(ctx, table)
		if err != nil {
			return err
		}
		for exceedsHeapLimit(table, rowCount, requiredLimit) && !exceedsHeapLimit(table, rowCount, maxHeapLimit) {
			requiredLimit *= 2
		}
	}
	if requiredLimit == r.heapLimit {
		return nil
	}
	err = r.stream.store.CommitEvent(&expected, state.HeapLimitIncreasePlanned{OriginalLimit: r.heapLimit})
	if err == nil {
		err = fence.IgnoreMissingChannel(r.stream.stopApplier(ctx, r.session.GetReverseChannel()))
	}
	if err == nil {
		err = r.session.Execute(ctx, fmt.Sprintf("SET GLOBAL %s = %d", state.HeapLimitVariable, requiredLimit))
	}
	if source.IsAccessDenied(err) {
		return nil
	}
	r.heapLimit = requiredLimit
	return err
}

// resumeDeferred returns errResyncIsDue if it has set NeedsResync.
func (r *memoryResync) resumeDeferred(expected state.Record, recorded *state.ReverseStream) error {
	if !recorded.IsResyncDeferred {
		return nil
	}
	err := r.stream.store.CommitEvent(&expected, state.ResyncResumed{})
	return cmp.Or(err, errResyncIsDue)
}

func (r *memoryResync) setVariables(ctx context.Context, values map[string]string) error {
	// After --external-fence the account may lack the privilege. The resync then succeeds unless the applier misses a row.
	if err := r.session.Execute(ctx, FormatSetGlobal(values)); !source.IsAccessDenied(err) {
		return err
	}
	return nil
}

// recordImplicitTruncations finds the transactions that MySQL logs when it first opens a MEMORY table. The resync undoes
// them, so the cluster must not apply them after a rollback.
func (r *memoryResync) recordImplicitTruncations(ctx context.Context, expected state.Record, names source.TableNames) error {
	before, err := r.session.ReadExecutedGTIDSet(ctx)
	if err := errors.Join(err, source.OpenTables(ctx, r.session.Conn, names)); err != nil {
		return err
	}
	executed, err := r.session.ReadExecutedGTIDSet(ctx)
	if err := errors.Join(err, r.stream.store.Epoch.Barrier(ctx)); err != nil {
		return err
	}
	current, err := r.stream.store.Read()
	applied := r.stream.store.Machine.State()
	unread := executed.Subtract(applied.ExecutedGTIDSet()).Subtract(current.ImplicitTruncations)
	if rebuilt := unread.FilterByUUID(getRebuildUUID(applied.ServerUUID)); err == nil && !rebuilt.IsEmpty() {
		unread, err = unread.Subtract(rebuilt), r.stream.store.CommitEvent(&expected, state.ImplicitTruncationsFound{GTIDSet: rebuilt})
	}
	if err != nil || unread.IsEmpty() || unread.String() == current.SourceOnlyGTIDSet {
		return err
	}
	readContext, cancel := context.WithTimeout(ctx, fence.StepTimeout/2)
	defer cancel()
	found, statements, err := findImplicitTruncations(readContext, current.Source, executed, unread, r.tableNames)
	if source.GetErrorNumber(err) == sqlerror.BinlogReadFailed || err != nil && readContext.Err() != nil && ctx.Err() == nil {
		// The binlog is long, is purged or has an anonymous transaction. Only OpenTables has written to the fenced source since before.
		if len(names) > 0 {
			found = found.Union(unread.Subtract(before))
		}
	} else if err != nil {
		return err
	}
	return r.stream.store.CommitEvent(&expected, state.ImplicitTruncationsFound{GTIDSet: found, ConvertedTableIDs: r.listConvertedTableIDs(current, statements)})
}

// listConvertedTableIDs returns the tables of the implicit truncations in statements that are no longer in MEMORY in the cluster,
// and that listMemoryTables does not find. A name that the cluster lacks may be that of any former MEMORY table.
func (r *memoryResync) listConvertedTableIDs(current state.Record, statements []string) (ids []uint32) {
	tables := r.stream.store.Machine.State().Catalog.AllTables()
	hasUnknownName := slices.ContainsFunc(statements, func(text string) bool {
		return !strings.HasPrefix(text, "DROP") && !slices.ContainsFunc(tables, func(table *catalog.Table) bool { return isTruncationOf(text, ddl.GetTableName(table)) })
	})
	for _, table := range tables {
		name := ddl.GetTableName(table)
		mayBeRenamed := hasUnknownName && current.Reverse != nil && slices.Contains(current.Reverse.MemoryTableIDs, table.ID)
		if table.Engine != source.MemoryEngine && current.IncludesDatabase(table.Database) && !r.tableNames.Contains(name) &&
			(mayBeRenamed || slices.ContainsFunc(statements, func(text string) bool { return isTruncationOf(text, name) })) {
			ids = append(ids, table.ID)
		}
	}
	return ids
}

// recordMemoryTables keeps ReverseStream.MemoryTableIDs complete.
func (r *memoryResync) recordMemoryTables(expected state.Record, recorded *state.ReverseStream) error {
	schema := r.stream.store.Machine.State().Catalog
	if schema == r.recordedCatalog {
		return nil
	}
	var ids []uint32
	for _, table := range schema.AllTables() {
		if table.Engine == source.MemoryEngine || slices.Contains(recorded.MemoryTableIDs, table.ID) {
			ids = append(ids, table.ID)
		}
	}
	slices.Sort(ids)
	if r.recordedCatalog = schema; slices.Equal(ids, recorded.MemoryTableIDs) {
		return nil
	}
	return r.stream.store.CommitEvent(&expected, state.MemoryTablesSeen{TableIDs: ids})
}

// findImplicitTruncations reads candidates, a subset of executed, from the source's binlog.
func findImplicitTruncations(ctx context.Context, config source.Config, executed, candidates gtid.Set, names source.TableNames) (found gtid.Set, statements []string, err error) {
	events, err := source.OpenBinlogStream(ctx, config, executed.Subtract(candidates))
	if err != nil {
		return found, nil, err
	}
	defer events.Close()
	for remainingCount := candidates.Count(); remainingCount > 0; {
		transaction, err := events.Next()
		if err != nil {
			return found, statements, err
		}
		if candidates.Contains(transaction.GTID) && !transaction.HasMore {
			remainingCount--
			if text, isImplicit := parseImplicitTruncation(transaction, names); isImplicit {
				found.Add(transaction.GTID)
				statements = append(statements, text)
			} else if isServiceWrite(transaction) {
				found.Add(transaction.GTID)
			}
		}
	}
	return found, statements, nil
}

// parseImplicitTruncation returns the statement of transaction without MySQL's comment.
func parseImplicitTruncation(transaction *binlog.Transaction, names source.TableNames) (text string, isImplicit bool) {
	statement := transaction.Statement
	if len(transaction.StatementWrites) == 1 && len(transaction.RowsEvents) == 0 && !transaction.IsContinuation {
		statement = transaction.StatementWrites[0]
	}
	if statement == nil {
		return "", false
	}
	text, hasComment := strings.CutSuffix(statement.SQL, " /* generated by server, implicitly emptying in-memory table */")
	if !hasComment {
		text, hasComment = strings.CutSuffix(text, " /* generated by server for memory table after a restart */")
	}
	return text, hasComment || statement.IsTemporaryTableDrop() || slices.ContainsFunc(names, func(name ddl.Name) bool { return isTruncationOf(text, name) })
}

func isTruncationOf(text string, name ddl.Name) bool {
	quoted := catalog.QuoteQualifiedName(name.Database, name.Name)
	return text == "TRUNCATE TABLE "+quoted || text == "DELETE FROM "+quoted
}

// advance follows each measurement of the reverse stream.
func (r *memoryResync) advance(ctx context.Context, expected state.Record) error {
	current, err := r.stream.store.Read()
	if err != nil || current.Reverse == nil {
		return err
	}
	if err := r.recordMemoryTables(expected, current.Reverse); err != nil {
		return err
	}
	if repair, _, err := r.planRepair(ctx, current); err != nil || repair != nil {
		return cmp.Or(err, errResyncIsDue)
	}
	if !r.isRunning {
		return r.resumeDeferred(expected, current.Reverse)
	}
	if r.repair != nil {
		wholeTableIDs, isDone, err := r.repair.getResult()
		if err != nil {
			r.stream.stopRowRepair()
			return err
		} else if isDone {
			r.pendingTableIDs, r.repair = append(r.pendingTableIDs, wholeTableIDs...), nil
		}
	}
	for ; len(r.pendingTableIDs) > 0; r.pendingTableIDs = r.pendingTableIDs[1:] {
		if err := r.stream.logTableAgain(ctx, r.pendingTableIDs[0], r.heapLimit, slices.Contains(r.resentTableIDs, r.pendingTableIDs[0])); err != nil {
			// The error would restart the channel, which is not its cause.
			r.stream.config.ReportRetry(fmt.Errorf("%w: %w", errResyncing, err))
			return nil
		}
		r.required = r.stream.store.Machine.State().ExecutedGTIDSet()
	}
	if executed, err := r.session.ReadExecutedGTIDSet(ctx); err != nil || r.repair != nil || !executed.ContainsSet(r.required) {
		return err
	}
	if err := r.stream.detectSourceWrites(ctx, r, expected); err != nil {
		return err
	}
	if err := r.setVariables(ctx, current.Reverse.GetValuesBeforeResync()); err != nil {
		return err
	}
	// The applier of an early MySQL 5.7 logs its first write to such a table without a GTID, and no stream could pass that.
	if err := r.session.Execute(ctx, "FLUSH NO_WRITE_TO_BINLOG BINARY LOGS"); err != nil {
		return err
	}
	r.isRunning = false
	r.stream.stopRowRepair()
	r.stream.reverseSource.attemptedSaves, r.stream.reverseSource.completedSaves = nil, nil
	return r.stream.store.CommitEvent(&expected, state.ResyncCompleted{})
}

// logTableAgain commits a transaction that replaces the rows of a table on a replica. The table's writers wait meanwhile.
func (s *Stream) logTableAgain(ctx context.Context, id uint32, heapLimit uint64, isRequested bool) error {
	const lockTimeout = 200 * time.Millisecond
	locked := s.store.Machine.State().Catalog.TableByID(id)
	if locked == nil {
		return nil
	}
	session := s.config.Transactions.NewSession(0)
	defer session.Close()
	release, err := session.LockForSchemaChange(ctx, []txn.TableLock{{Database: locked.Database, Name: locked.Name}}, lockTimeout)
	if err != nil {
		return err
	}
	defer release()
	return s.logLockedTable(ctx, locked, heapLimit, isRequested)
}

// logLockedTable requires a lock on the name of locked.
func (s *Stream) logLockedTable(ctx context.Context, locked *catalog.Table, heapLimit uint64, isRequested bool) error {
	view := s.store.Machine.View()
	defer view.Close()
	table := view.Catalog.Table(locked.Database, locked.Name)
	if table == nil || table.ID != locked.ID {
		return fmt.Errorf("table %s: %w", locked.QualifiedName(), source.ErrDefinitionChanged)
	}
	submit := func(ctx context.Context, transaction *logentry.Transaction) (*commit.Future, error) {
		transaction.Statement = &logentry.Statement{SQL: "TRUNCATE TABLE " + table.QualifiedName(), Database: table.Database}
		transaction.Statement.DisableForeignKeyChecks = true // MySQL truncates no parent table otherwise.
		return s.store.Epoch.Submit(ctx, transaction)
	}
	var future *commit.Future
	rowCount, err := s.store.Epoch.CountRows(ctx, table)
	mayBeInMemory := table.Engine == source.MemoryEngine || table.Engine != myISAMEngine && !isRequested
	if err == nil && mayBeInMemory && exceedsHeapLimit(table, rowCount, heapLimit) {
		s.store.Logger.Error("a MEMORY table is not refilled, because it exceeds the old source's max_heap_table_size", "table", table.QualifiedName())
		return nil
	}
	if err == nil && rowCount == 0 {
		future, err = submit(ctx, &logentry.Transaction{Origin: logentry.OriginClient})
	} else if err == nil {
		details := &logentry.BinlogDetails{}
		inserts := addRowSettings(newInsertSource(view, table), table, s.config.NewReplicaRules(view.Catalog), details)
		future, err = s.store.Epoch.SubmitLarge(ctx, commit.LargeTransaction{VisitRows: inserts, Binlog: details, Submit: submit})
	}
	if err == nil {
		err = future.Wait(s.store.Epoch.Context())
	}
	if err != nil || table.FindAutoIncrementColumn() < 0 {
		return err
	}
	return s.logCounter(ctx, table)
}

// exceedsHeapLimit reports whether rowCount rows would stop an applier whose max_heap_table_size is heapLimit.
func exceedsHeapLimit(table *catalog.Table, rowCount int64, heapLimit uint64) bool {
	onSource := *table
	onSource.Engine = source.MemoryEngine
	limit := (&ddl.SourceLimits{MaxHeapTableSize: heapLimit}).GetMaxRowCount(&onSource)
	return limit > 0 && rowCount > limit
}

// logCounter restores on a replica the AUTO_INCREMENT value that TRUNCATE has reset.
func (s *Stream) logCounter(ctx context.Context, table *catalog.Table) error {
	lastValue, err := s.store.Epoch.Counter(table.AutoIncrementCounterID)
	if err != nil {
		return err
	}
	return s.store.Epoch.Commit(ctx, &logentry.Transaction{Origin: logentry.OriginClient, Statement: &logentry.Statement{
		SQL: fmt.Sprintf("ALTER TABLE %s AUTO_INCREMENT = %d", table.QualifiedName(), max(lastValue, lastValue+1)), Database: table.Database, SQLMode: "NO_AUTO_VALUE_ON_ZERO,ALLOW_INVALID_DATES",
	}})
}

// addRowSettings gives each of inserts the settings under which a replica computes its generated values. It adds those to details.
func addRowSettings(inserts logentry.RowSource, table *catalog.Table, rules *replicarules.Rules, details *logentry.BinlogDetails) logentry.RowSource {
	return func(visit func([]logentry.RowChange) error) error {
		return inserts(func(changes []logentry.RowChange) error {
			for index := range changes {
				row, err := rowcodec.DecodeRow(nil, table, changes[index].After)
				if err != nil {
					return err
				}
				settings, err := rules.FindStoredRowSettings(table, row)
				if err != nil {
					return err
				}
				changes[index].SettingsNumber = logentry.AddRowSettings(&details.Settings, settings)
			}
			return visit(changes)
		})
	}
}

// newInsertSource returns an insert for each row of table.
func newInsertSource(reader storage.Reader, table *catalog.Table) logentry.RowSource {
	const chunkRowCount = 256
	return func(visit func([]logentry.RowChange) error) error {
		iterator, err := reader.NewIterator(rowcodec.IndexBounds(table.Primary.ID))
		if err != nil {
			return err
		}
		for hasRow := iterator.Next(); hasRow && err == nil; {
			var rows []logentry.RowChange
			for ; hasRow && len(rows) < chunkRowCount; hasRow = iterator.Next() {
				rows = append(rows, logentry.RowChange{TableID: table.ID, Key: slices.Clone(iterator.Key()), After: slices.Clone(iterator.Value())})
			}
			err = visit(rows)
		}
		return errors.Join(err, iterator.Close())
	}
}
