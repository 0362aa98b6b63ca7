package schemachange_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func TestParallelBuildSortsOnDisk(t *testing.T) {
	h := newHarness(t, "CREATE TABLE t (id int primary key, k int, c varchar(200))")
	lines := formatLines(40000, func(i int) string { return fmt.Sprintf("%d|%d|%x", i, i*7919%40000, generateBytes(i, 60)) })
	h.insert("t", lines...)
	require.NoError(t, h.Machine.Flush())
	requireErrorNumber(t, sqlerror.DuplicateEntry, h.execute("ALTER TABLE t ADD UNIQUE (c(6))"))
	for _, sql := range []string{"ALTER TABLE t ADD UNIQUE (k), ADD KEY (c(9) DESC)", "CREATE UNIQUE INDEX u ON t (c)", "ALTER TABLE t MODIFY k bigint", "ALTER TABLE t DROP PRIMARY KEY"} {
		request := h.newRequest(sql)
		request.MemoryBudget = 1 << 20
		require.NoError(t, h.executeRequest(request))
		require.True(t, slices.Equal(lines, h.readLines("t")), sql)
	}
}

func TestFailedChangeLeavesNothing(t *testing.T) {
	h := newHarness(t, "CREATE TABLE p (id int primary key)", "CREATE TABLE t (id int primary key, a int, s varchar(9))")
	lines := []string{"1|NULL|é", "2|NULL|x", "3|300|E"}
	h.insert("t", lines...)
	table := h.getTable("t")
	for sql, expected := range map[string]string{
		"CREATE UNIQUE INDEX u ON t (s)":                      "ERROR 1062 (23000): Duplicate entry 'é' for key 't.u'",
		"ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (s)": "ERROR 1062 (23000): Duplicate entry 'é' for key 't.PRIMARY'",
		"ALTER TABLE t MODIFY a tinyint, ADD KEY (s)":         "ERROR 1264 (22003): Out of range value for column 'a' at row 3",
		"ALTER TABLE t MODIFY a int NOT NULL":                 "ERROR 1138 (22004): Invalid use of NULL value",
		"ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES p (id)": "ERROR 1452 (23000): Cannot add or update a child row",
		"ALTER TABLE t ADD g int AS (a) STORED":               "ERROR 1235 (42000)",
	} {
		require.ErrorContains(t, h.execute(sql), expected)
		require.Same(t, table, h.getTable("t"))
		require.Equal(t, lines, h.readLines("t"))
	}
	require.NoError(t, h.execute("CREATE UNIQUE INDEX u ON t (a)"), "NULL is no duplicate")
	h.insert("p", "300")
	require.NoError(t, h.execute("ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES p (id)"))
}

func TestColumnChangesAreInstant(t *testing.T) {
	h := newHarness(t, "CREATE TABLE t (id int primary key, a int, s varchar(3), e enum('x'), key (s))")
	h.insert("t", "1|2|abc|x")
	before := h.getTable("t")
	require.NoError(t, h.execute("ALTER TABLE t DROP a, ADD b int NOT NULL DEFAULT 5 FIRST, CHANGE s r varchar(300), MODIFY e enum('x','y'), RENAME KEY s TO r"))
	require.Equal(t, before.Primary.ID, h.getTable("t").Primary.ID)
	require.Equal(t, before.Indexes[0].ID, h.getTable("t").Indexes[0].ID)
	require.Equal(t, []string{"5|1|abc|x"}, h.readLines("t"))

	require.NoError(t, h.execute("TRUNCATE t"))
	require.Empty(t, h.readRows())
}

func TestCountersFollowTheRows(t *testing.T) {
	h := newHarness(t, "CREATE TABLE t (a int)")
	getCounter := func() uint64 {
		value, err := h.epoch.Counter(h.getTable("t").AutoIncrementCounterID)
		require.NoError(t, err)
		return value
	}
	h.insert("t", "7", "7")
	require.NoError(t, h.execute("ALTER TABLE t MODIFY a bigint"))
	h.insert("t", "8")
	require.NoError(t, h.execute("ALTER TABLE t ADD id int AUTO_INCREMENT PRIMARY KEY, AUTO_INCREMENT = 10"))
	require.Equal(t, []string{"7|10", "7|11", "8|12"}, h.readLines("t"))
	require.EqualValues(t, 12, getCounter())
	require.NoError(t, h.execute("ALTER TABLE t AUTO_INCREMENT = 100"))
	require.EqualValues(t, 99, getCounter())
	require.NoError(t, h.execute("ALTER TABLE t AUTO_INCREMENT = 1"))
	require.EqualValues(t, 12, getCounter())
	require.NoError(t, h.execute("TRUNCATE t"))
	require.Zero(t, getCounter())
}

func (h *harness) newStreamRequest(sql string, set gtid.Set) schemachange.Request {
	request := h.newRequest(sql)
	request.Session.Origin, request.Locks = ddl.OriginStream, nil
	request.Base = logentry.Transaction{Origin: logentry.OriginSource, GTIDs: set}
	return request
}

// The leader changes before each of the statement's transactions in turn, and once after the last.
func TestLeaderChangeKeepsStatementAtomicWithItsGTID(t *testing.T) {
	const sql = "ALTER TABLE t MODIFY a decimal(6,1), ADD UNIQUE (a)"
	set, err := gtid.Parse("3e11fa47-71ca-11e1-9e33-c80aa9429562:1")
	require.NoError(t, err)
	for step, isApplied := 0, false; !isApplied; step++ {
		h := newHarness(t, "CREATE TABLE t (id int primary key, a int)")
		h.insert("t", formatLines(100, formatPair)...)
		require.NoError(t, h.epoch.Commit(t.Context(), &logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessFollowing}}))
		epoch := h.startInterruptedEpoch(step)
		_, err := schemachange.Execute(t.Context(), epoch, h.newStreamRequest(sql, set))

		h.epoch = h.ChangeLeader(t)
		require.NoError(t, schemachange.ReleaseAbandonedIDs(t.Context(), h.epoch))
		if isApplied = h.epoch.State().AppliedGTIDSet().Equal(set); isApplied {
			require.GreaterOrEqual(t, step, 3, "the statement needs a reservation and two ingestions")
		} else {
			require.ErrorIs(t, err, commit.ErrNotCommitted)
			require.Equal(t, formatLines(100, formatPair), h.readLines("t"))
			require.NoError(t, h.executeRequest(h.newStreamRequest(sql, set)))
		}
		require.Equal(t, formatLines(100, func(i int) string { return formatPair(i) + ".0" }), h.readLines("t"))
	}
}

// interruptedLog ends the term instead of accepting more than remainingCount proposals.
type interruptedLog struct {
	*committest.Log
	remainingCount int
}

func (l *interruptedLog) Propose(ctx context.Context, term uint64, data []byte, files []logentry.FileReference) (*committest.Proposal, error) {
	if l.remainingCount--; l.remainingCount == -1 {
		l.StepDown(0)
		defer l.StartTerm()
	}
	return l.Log.Propose(ctx, term, data, files)
}

// startInterruptedEpoch returns an epoch of a second pipeline, which commits proposalCount entries.
func (h *harness) startInterruptedEpoch(proposalCount int) *commit.Epoch {
	pipeline := commit.NewPipeline(&interruptedLog{h.Log, proposalCount}, h.Machine)
	h.t.Cleanup(pipeline.Close)
	epoch, err := pipeline.WaitForEpoch(h.t.Context())
	require.NoError(h.t, err)
	return epoch
}

func TestCancellationReleasesTheReservation(t *testing.T) {
	h := newHarness(t, "CREATE TABLE t (id int primary key, a int)")
	h.insert("t", formatLines(1000, formatPair)...)
	ctx, cancel := context.WithCancel(t.Context())
	request := h.newRequest("ALTER TABLE t ADD g int AS (1) STORED")
	request.Evaluator = hookEvaluator{func() error { cancel(); return nil }}
	_, err := schemachange.Execute(ctx, h.epoch, request)
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, formatLines(1000, formatPair), h.readLines("t"))
}

func TestBuildSurvivesOtherSchemaChanges(t *testing.T) {
	h := newHarness(t, "CREATE TABLE t (id int primary key, a int)")
	h.insert("t", "1|2")
	h.beforeLock = func() {
		require.NoError(t, h.execute("CREATE TABLE other (id int primary key)"))
		h.insert("other", "9")
	}
	require.NoError(t, h.execute("CREATE INDEX k ON t (a)"))
	require.Equal(t, []string{"9"}, h.readLines("other"))

	h.beforeLock = func() { require.NoError(t, h.execute("ALTER TABLE t ADD b int DEFAULT 3 FIRST")) }
	require.NoError(t, h.execute("ALTER TABLE t MODIFY a decimal(3,1)"))
	require.Equal(t, []string{"3|1|2.0"}, h.readLines("t"))

	// The statement changes nothing when it is planned, and needs a rewrite once it has its locks.
	h.beforeLock = func() { require.NoError(t, h.execute("ALTER TABLE t MODIFY b bigint")) }
	require.NoError(t, h.execute("ALTER TABLE t MODIFY b int"))
	require.Equal(t, []string{"3|1|2.0"}, h.readLines("t"))

	h.beforeLock = func() { require.NoError(t, h.execute("DROP TABLE t")) }
	requireErrorNumber(t, sqlerror.NoSuchTable, h.execute("CREATE INDEX m ON t (b)"))
	require.Len(t, h.readRows(), 1)
}

func TestConcurrentStatementsAllCommit(t *testing.T) {
	h := newHarness(t)
	var group sync.WaitGroup
	errs := make([]error, 8)
	for i := range errs {
		name := strings.Repeat("t", i+1)
		require.NoError(t, h.execute("CREATE TABLE "+name+" (id int primary key, a int)"))
		h.insert(name, "1|2")
	}
	for i := range errs {
		group.Go(func() { errs[i] = h.execute("CREATE INDEX k ON " + strings.Repeat("t", i+1) + " (a)") })
	}
	group.Wait()
	require.Equal(t, make([]error, len(errs)), errs)
	require.Len(t, h.readRows(), len(errs))
}

// statementRecorder is a statemachine.Observer that keeps the last statement for the binlog.
type statementRecorder struct {
	last atomic.Pointer[logentry.Statement]
}

func (*statementRecorder) Restore(*statemachine.State) error { return nil }
func (*statementRecorder) Rotate(*statemachine.State) error  { return nil }

func (*statementRecorder) Sync() error { return nil }

func (r *statementRecorder) Observe(t *logentry.Transaction, _, _ *statemachine.State) error {
	r.last.Store(new(*t.Statement))
	return nil
}

func TestBinlogStatementCarriesTheSession(t *testing.T) {
	recorder := &statementRecorder{}
	h := &harness{Node: committest.StartWithOptions(t, statemachine.Options{Observer: recorder}), t: t}
	h.epoch = h.WaitForEpoch(t)
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	for _, c := range []struct {
		sql      string
		zone     *time.Location
		expected string
	}{
		{"CREATE DATABASE d", nil, "+00:00"},
		{"CREATE TABLE a (t datetime)", berlin, "+01:00"},
		{"CREATE TABLE b (t timestamp DEFAULT '2020-07-01')", berlin, "Europe/Berlin"},
		{"CREATE TABLE e (t timestamp, n int)", berlin, "+01:00"},
		{"ALTER TABLE e MODIFY n bigint", berlin, "+01:00"},
		{"ALTER TABLE e MODIFY t datetime", berlin, "Europe/Berlin"},
		{"CREATE TABLE c (t timestamp)", time.FixedZone("", -9000), "-02:30"},
	} {
		request := h.newRequest(c.sql)
		request.Session.TimeZone, request.Session.Time = c.zone, time.Unix(1700000000, 0)
		require.NoError(t, h.executeRequest(request))
		sqlMode := strictSQLMode
		if c.sql != "CREATE DATABASE d" {
			sqlMode = "STRICT_TRANS_TABLES,NO_ENGINE_SUBSTITUTION"
		}
		logged := c.sql
		if c.zone == berlin {
			logged = `/* replay={"time_zone":"Europe/Berlin"} */ ` + logged
		}
		require.Equal(t, &logentry.Statement{SQL: logged, Database: "d", SQLMode: sqlMode, TimeZone: c.expected}, recorder.last.Load())
	}
}
