package systemtable

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/scalar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Monitor supplies the system tables that describe other sessions.
type Monitor interface {
	ReadLockReport(ctx context.Context) (LockReport, error)
	// ReadStatusCounters returns the numeric status variables of the node, or of the session.
	ReadStatusCounters(isGlobal bool) map[string]uint64
	ListDigestSummaries() []DigestSummary
}

// LockReport holds the open transactions by connection ID, and the leader's lock waits.
type LockReport struct {
	Transactions map[uint64]OpenTransaction
	Waits        []txn.LockWait
}

// OpenTransaction is a transaction with its running statement, if any.
type OpenTransaction struct {
	txn.TransactionStatus
	Query string
}

// DigestSummary sums the executions of one digest text in one database. Text is empty for the overflow row.
type DigestSummary struct {
	Database, Text                                             string
	ExecutionCount, ErrorCount, AffectedRowCount, SentRowCount uint64
	TotalDuration, MinDuration, MaxDuration                    time.Duration
	FirstSeenAt, LastSeenAt                                    time.Time
	ExaminedRowCount                                           uint64
	LockWaitDuration                                           time.Duration
	Sample                                                     DigestSample
}

// DigestSample is one execution with its literals. It is the zero value for a digest without a sample.
type DigestSample struct {
	Text     string
	SeenAt   time.Time
	Duration time.Duration
}

// IndexLocation names an index.
type IndexLocation struct{ Table, Index string }

// LocateIndexes returns the locations, by ID, of the indexes that waits name. That of a dropped index is empty.
func LocateIndexes(schema *catalog.Catalog, waits []txn.LockWait) map[uint32]IndexLocation {
	locations := map[uint32]IndexLocation{}
	for _, wait := range waits {
		locations[wait.IndexID] = IndexLocation{}
	}
	for _, table := range schema.AllTables() {
		for _, index := range table.ListStoredIndexes() {
			if _, isNamed := locations[index.ID]; isNamed {
				locations[index.ID] = IndexLocation{table.QualifiedName(), index.Name}
			}
		}
	}
	return locations
}

func registerDiagnosisTables() {
	// mysqld_exporter reads these by default. They are empty, because there are no compressed InnoDB pages.
	systemTables[binder.InformationSchema]["innodb_cmp"] = systemTableDefinition{
		"page_size-,compress_ops-,compress_ops_ok-,compress_time-,uncompress_ops-,uncompress_time-", listNoRows}
	systemTables[binder.InformationSchema]["innodb_cmpmem"] = systemTableDefinition{
		"page_size-,buffer_pool_instance-,pages_used-,pages_free-,relocation_ops-,relocation_time-", listNoRows}
	systemTables[binder.InformationSchema]["innodb_trx"] = defineLockTable("trx_id#,trx_state,trx_started@,trx_wait_started@,trx_weight#,"+
		"trx_mysql_thread_id#,trx_query,trx_lock_structs#,trx_rows_modified#,trx_isolation_level,trx_is_read_only-", listTransactionRows)
	systemTables["performance_schema"]["data_lock_waits"] = defineLockTable("ENGINE,REQUESTING_ENGINE_TRANSACTION_ID#,REQUESTING_THREAD_ID#,"+
		"BLOCKING_ENGINE_TRANSACTION_ID#,BLOCKING_THREAD_ID#", listLockWaitRows)
	systemTables["performance_schema"]["events_statements_summary_by_digest"] = systemTableDefinition{"SCHEMA_NAME,DIGEST,DIGEST_TEXT,COUNT_STAR#," +
		"SUM_TIMER_WAIT#,MIN_TIMER_WAIT#,AVG_TIMER_WAIT#,MAX_TIMER_WAIT#,SUM_ERRORS#,SUM_ROWS_AFFECTED#,SUM_ROWS_SENT#,FIRST_SEEN@,LAST_SEEN@," +
		"SUM_LOCK_TIME#,SUM_ROWS_EXAMINED#,QUERY_SAMPLE_TEXT,QUERY_SAMPLE_SEEN@,QUERY_SAMPLE_TIMER_WAIT#", listDigestRows}
}

// LockWaitsViewName is not in systemTables, where it would hide a stored database named sys.
const LockWaitsViewName = "innodb_lock_waits"

// BindLockWaitsView returns sys.innodb_lock_waits.
func BindLockWaitsView() *binder.SystemTable {
	return defineLockTable("wait_started@,wait_age_secs-,locked_table,locked_index,waiting_trx_id#,waiting_pid#,waiting_query,blocking_trx_id#,blocking_pid#,"+
		"blocking_query,blocking_trx_started@,sql_kill_blocking_query,sql_kill_blocking_connection", listLockWaitDetails).bindTable(LockWaitsViewName)
}

func (s *source) checkProcessPrivilege(ctx *expression.Context) error {
	if err := s.RefreshAccounts(ctx); err != nil {
		return err
	}
	access, err := s.GetAccess()
	if access == nil {
		return err
	}
	return access.CheckGlobal(accounts.Process)
}

// defineLockTable returns a table whose listRows receives a report with only the waits for rows and gaps.
func defineLockTable(columns string, listRows func(*expression.Context, *source, LockReport) []expression.Row) systemTableDefinition {
	return systemTableDefinition{columns, func(ctx *expression.Context, s *source) ([]expression.Row, error) {
		if err := s.checkProcessPrivilege(ctx); err != nil || s.Monitor == nil {
			return nil, err
		}
		report, err := s.Monitor.ReadLockReport(ctx)
		if err != nil {
			return nil, err
		}
		report.Waits = slices.DeleteFunc(report.Waits, func(wait txn.LockWait) bool { return !wait.Kind.IsDataLock() })
		return listRows(ctx, s, report), nil
	}}
}

// convertInstant returns a DATETIME in the session's time zone, or NULL for the zero instant.
func convertInstant(ctx *expression.Context, instant time.Time) sqlvalue.Datum {
	if instant.IsZero() {
		return nil
	}
	return sqlvalue.NewDateTime(scalar.NewDateTime(instant.In(ctx.TimeZone).Truncate(time.Second)))
}

func convertEmptyToNull(text string) sqlvalue.Datum {
	return generic.IfElse[sqlvalue.Datum](text == "", nil, text)
}

func listTransactionRows(ctx *expression.Context, _ *source, report LockReport) (rows []expression.Row) {
	levelNames := map[txn.Isolation]string{txn.RepeatableRead: "REPEATABLE READ", txn.ReadCommitted: "READ COMMITTED", txn.Serializable: "SERIALIZABLE"}
	waitStartTimes := map[txn.LockOwner]time.Time{}
	for _, wait := range report.Waits {
		waitStartTimes[wait.Requester] = wait.StartedAt
	}
	for _, connectionID := range slices.Sorted(maps.Keys(report.Transactions)) {
		t := report.Transactions[connectionID]
		waitStartedAt, isWaiting := waitStartTimes[t.LockOwner]
		rows = append(rows, expression.Row{
			t.TransactionID, generic.IfElse(isWaiting, "LOCK WAIT", "RUNNING"), convertInstant(ctx, t.StartedAt), convertInstant(ctx, waitStartedAt),
			t.LockCount + t.ChangedRowCount, connectionID, convertEmptyToNull(t.Query), t.LockCount, t.ChangedRowCount,
			levelNames[t.Isolation], generic.IfElse(t.IsReadOnly, 1, 0),
		})
	}
	return rows
}

func listLockWaitRows(_ *expression.Context, _ *source, report LockReport) (rows []expression.Row) {
	for _, wait := range report.Waits {
		rows = append(rows, expression.Row{"INNODB", wait.Requester.TransactionID, wait.Requester.SessionID, wait.Blocker.TransactionID, wait.Blocker.SessionID})
	}
	return rows
}

func listLockWaitDetails(ctx *expression.Context, s *source, report LockReport) (rows []expression.Row) {
	locations := LocateIndexes(s.State.Catalog, report.Waits)
	for _, wait := range report.Waits {
		location, blocker := locations[wait.IndexID], report.Transactions[wait.Blocker.SessionID]
		rows = append(rows, expression.Row{
			convertInstant(ctx, wait.StartedAt), int(time.Since(wait.StartedAt).Seconds()), convertEmptyToNull(location.Table), convertEmptyToNull(location.Index),
			wait.Requester.TransactionID, wait.Requester.SessionID, convertEmptyToNull(report.Transactions[wait.Requester.SessionID].Query),
			wait.Blocker.TransactionID, wait.Blocker.SessionID, convertEmptyToNull(blocker.Query), convertInstant(ctx, blocker.StartedAt),
			fmt.Sprint("KILL QUERY ", wait.Blocker.SessionID), fmt.Sprint("KILL ", wait.Blocker.SessionID),
		})
	}
	return rows
}

func listDigestRows(ctx *expression.Context, s *source) (rows []expression.Row, _ error) {
	if err := s.checkProcessPrivilege(ctx); err != nil || s.Monitor == nil {
		return nil, err
	}
	toPicoseconds := func(duration time.Duration) uint64 { return uint64(duration) * 1000 }
	access, err := s.GetAccess()
	if err != nil {
		return nil, err
	}
	hidesSamples := access != nil && !access.HasGlobal(accounts.Select)
	for _, d := range s.Monitor.ListDigestSummaries() {
		if hidesSamples {
			d.Sample = DigestSample{}
		}
		digest := generic.IfElse[sqlvalue.Datum](d.Text == "", nil, fmt.Sprintf("%x", sha256.Sum256([]byte(d.Text))))
		rows = append(rows, expression.Row{
			convertEmptyToNull(d.Database), digest, convertEmptyToNull(d.Text), d.ExecutionCount, toPicoseconds(d.TotalDuration),
			toPicoseconds(d.MinDuration), toPicoseconds(d.TotalDuration / time.Duration(d.ExecutionCount)), toPicoseconds(d.MaxDuration),
			d.ErrorCount, d.AffectedRowCount, d.SentRowCount, convertInstant(ctx, d.FirstSeenAt), convertInstant(ctx, d.LastSeenAt),
			toPicoseconds(d.LockWaitDuration), d.ExaminedRowCount, convertEmptyToNull(d.Sample.Text), convertInstant(ctx, d.Sample.SeenAt), toPicoseconds(d.Sample.Duration),
		})
	}
	return rows, nil
}

func defineStatusTable(isGlobal bool) systemTableDefinition {
	return systemTableDefinition{"VARIABLE_NAME,VARIABLE_VALUE", func(_ *expression.Context, s *source) (rows []expression.Row, _ error) {
		values := map[string]string{
			"Ssl_cipher": s.TLSCipher, "Ssl_version": s.TLSVersion, "Uptime": strconv.Itoa(int(time.Since(s.StartTime).Seconds())),
		}
		if s.Monitor != nil {
			for name, count := range s.Monitor.ReadStatusCounters(isGlobal) {
				values[name] = strconv.FormatUint(count, 10)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(values)) {
			rows = append(rows, expression.Row{name, values[name]})
		}
		return rows, nil
	}}
}
