//go:build mysql

package load_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/sql/ddl"
)

func (f *fixture) createAlterableTable(options string) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, note VARCHAR(300), kind ENUM('x'), doubled INT AS (a * 2)) " + options)
	f.insertSeries("t (id, a, b, note, kind)", "n, n, -n, REPEAT('x', 200), 'x'", 2000)
}

// changeFirstRowUnlogged makes the first copied row differ, unless the load reads its range again.
func (f *fixture) changeFirstRowUnlogged() (expectedDifferences []string) {
	f.execute("SET sql_log_bin = 0", "UPDATE t SET note = '' WHERE id = 1", "SET sql_log_bin = 1")
	return []string{"`" + f.database + "`.`t`: row (id=1) differs in note"}
}

func testHarmlessDDLKeepsTheSnapshot(f *fixture) {
	f.createAlterableTable("")
	release := f.startBlockedLoad(f.ctx)
	f.execute("CREATE INDEX by_a ON t (a)", "ALTER TABLE t RENAME INDEX by_a TO on_a, ADD UNIQUE (b)", "DROP INDEX on_a ON t",
		"ALTER TABLE t COMMENT 'c', ALTER a SET DEFAULT 5", "ALTER TABLE t MODIFY b INT COMMENT 'c'", "ALTER TABLE t MODIFY note VARCHAR(400)",
		"ALTER TABLE t MODIFY kind ENUM('x', 'y')", "ALTER TABLE t ADD tripled INT AS (a * 3)",
		"UPDATE t SET kind = 'y', a = a + 1 WHERE id % 2")
	require.NoError(f.t, release())
	require.Zero(f.t, f.renewalCount.Load())
	f.requireEqual()
}

// MySQL refuses the old snapshot after some of these, and returns other values from it after the rest.
func testDDLThatChangesReadsEndsTheSnapshot(parent *fixture) {
	const hashed, ranged = "PARTITION BY HASH (id) PARTITIONS 2", "PARTITION BY RANGE (id) (PARTITION low VALUES LESS THAN (1000), PARTITION high VALUES LESS THAN (9000))"
	for _, test := range []struct {
		options, statement string
		isCopiedAgain      bool
	}{
		{statement: "ALTER TABLE t ADD c INT DEFAULT 7, ALGORITHM = INSTANT"},
		{statement: "ALTER TABLE t DROP b, ADD b INT DEFAULT 3"},
		{statement: "ALTER TABLE t RENAME COLUMN b TO c, ADD b INT DEFAULT 3"},
		{statement: "ALTER TABLE t MODIFY doubled INT AS (a * 3)"},
		{statement: "ALTER TABLE t MODIFY b BIGINT"},
		{statement: "ALTER TABLE t ADD stored_sum INT AS (a + b) STORED"},
		{statement: "ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES t (id)"},
		{statement: "ALTER TABLE t FORCE"},
		{statement: "ALTER TABLE t ADD INDEX (a), ALGORITHM = COPY", options: hashed},
		{statement: "ALTER TABLE t FORCE", options: hashed},
		{statement: "OPTIMIZE TABLE t", options: hashed},
		{statement: "ALTER TABLE t ADD PARTITION PARTITIONS 1", options: hashed},
		{statement: "ALTER TABLE t REBUILD PARTITION high", options: ranged},
		{statement: "ALTER TABLE t DROP PARTITION high", options: ranged},
		{statement: "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (b, id)", isCopiedAgain: true},
	} {
		parent.runSubtest(test.statement, func(t *testing.T) {
			f := newFixture(t, parent.server)
			f.createAlterableTable(test.options)
			release := f.startBlockedLoad(f.ctx)
			expected := f.changeFirstRowUnlogged()
			f.execute(test.statement, "UPDATE t SET note = 'later' WHERE id IN (2, 999)")
			require.NoError(t, release())
			require.Positive(t, f.renewalCount.Load())
			if test.isCopiedAgain {
				expected = nil
			}
			require.Equal(t, expected, f.verify().ListDifferences())
		})
	}
}

func testCopiedRowsLeaveWithTheirPartition(parent *fixture) {
	for _, clause := range []string{"TRUNCATE PARTITION p1", "EXCHANGE PARTITION p1 WITH TABLE other"} {
		parent.runSubtest(clause, func(t *testing.T) {
			f := newFixture(t, parent.server)
			const definition = "(id INT, day INT, note TEXT, PRIMARY KEY (id, day))"
			f.execute("CREATE TABLE t " + definition + " PARTITION BY LIST (day) (PARTITION p0 VALUES IN (0), PARTITION p1 VALUES IN (1))")
			f.insertSeries("t", "n, n % 2, REPEAT('x', 200)", 2000)
			release := f.startBlockedLoad(f.ctx)
			f.execute("CREATE TABLE other "+definition, "INSERT INTO other VALUES (2, 1, ''), (1998, 1, '')", "ALTER TABLE t "+clause)
			require.NoError(t, release())
			f.requireEqual()
		})
	}
}

func testRefusedConversionIsCopiedAgain(f *fixture) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, note TEXT, changed_at TIMESTAMP NULL)")
	f.insertSeries("t", "n, REPEAT('x', 200), NULL", 2000)
	release := f.startBlockedLoad(f.ctx)
	f.execute("SET @mode = @@sql_mode, sql_mode = ''", "ALTER TABLE t MODIFY changed_at TIMESTAMP NOT NULL, MODIFY note MEDIUMBLOB", "SET sql_mode = @mode")
	require.NoError(f.t, release())
	f.requireEqual()
}

// startSchemaChanges repeats statements until the returned function is called.
func (f *fixture) startSchemaChanges(statements ...string) (stop func()) {
	var group sync.WaitGroup
	var isStopped atomic.Bool
	var err error
	group.Go(func() {
		for i := 0; err == nil && !isStopped.Load(); i++ {
			_, err = f.pool.ExecContext(f.ctx, statements[i%len(statements)])
		}
	})
	return func() {
		isStopped.Store(true)
		group.Wait()
		require.NoError(f.t, err)
	}
}

func testLoadAndVerifyFinishUnderEndlessDDL(parent *fixture) {
	for _, statements := range [][2]string{
		{"CREATE INDEX by_a ON t (a)", "DROP INDEX by_a ON t"},
		{"ALTER TABLE t ADD c INT DEFAULT 7", "ALTER TABLE t DROP c"},
	} {
		parent.runSubtest(statements[0], func(t *testing.T) {
			f := newFixture(t, parent.server)
			f.createAlterableTable("")
			defer f.startWriters(func(sequence int64) string {
				return fmt.Sprintf("UPDATE t SET a = a + 1 WHERE id = %d", sequence*7919%2000)
			})()
			const pause, bytesPerSecond = "DO SLEEP(1)", 150 << 10
			defer f.startSchemaChanges(statements[0], pause, statements[1], pause)()
			f.load(load.Options{Throttle: rate.NewLimiter(bytesPerSecond, 1000), ConnectionCount: 2, SnapshotAge: 1500 * time.Millisecond})
			report, err := f.tryVerify(verify.Options{Throttle: rate.NewLimiter(bytesPerSecond, 1000), ConnectionCount: 2}, func() {})
			require.NoError(t, err)
			require.Empty(t, report.ListDifferences())
			require.EqualValues(t, 2000, report.ComparedRows)
		})
	}
}

func testSchemaIsReadDespiteDDL(f *fixture) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE u (id INT PRIMARY KEY)")
	selected, snapshot := source.Selection{Databases: []string{f.database}}, f.openSnapshot(1)
	f.execute("CREATE INDEX by_id ON u (id)")
	schema, err := snapshot.ListSchema(f.ctx, selected)
	require.NoError(f.t, err)
	require.Len(f.t, schema.Tables, 2)
	_, err = snapshot.ReadSchema(f.ctx, selected, nil)
	require.ErrorIs(f.t, err, source.ErrDefinitionChanged)
	redefined := map[ddl.Name]bool{}
	snapshot.CollectRedefinedObjects(redefined)
	require.Equal(f.t, map[ddl.Name]bool{{Database: f.database, Name: "u"}: true}, redefined)

	schema, err = f.openSnapshot(1).ReadSchema(f.ctx, selected, redefined)
	require.NoError(f.t, err)
	require.Contains(f.t, schema.Definitions[2].SQL, "by_id")

	f.execute("DROP TABLE u")
	_, err = snapshot.ListSchema(f.ctx, selected)
	require.ErrorIs(f.t, err, source.ErrDefinitionChanged)
}

func testStalledLoadNamesTheDDL(f *fixture) {
	f.createAlterableTable("")
	// After DDL the stream precedes the reads, so the hook runs between each snapshot and its first read.
	f.copyFirstRangeQuery()
	f.execute("ALTER TABLE t ADD added INT")
	f.beforeRenewal = func() { f.execute("ALTER TABLE t FORCE") }
	options := load.Options{ConnectionCount: 1, RangeQueryBytes: 4 << 10, SnapshotAge: 10 * time.Millisecond, StallTimeout: time.Nanosecond}
	require.ErrorContains(f.t, f.tryLoad(f.ctx, options), "DDL on the source invalidated 6 snapshots in a row")
	f.beforeRenewal = nil
	f.load(load.Options{})
	f.requireEqual()
}

func testRestartedCopyNamesTheTable(f *fixture) {
	f.createAlterableTable("")
	// The stream, and so the hook, runs only if the source has moved on.
	defer f.startSchemaChanges("UPDATE t SET a = a + 1 WHERE id = 1")()
	keys := []string{"id", "b, id"}
	f.beforeRenewal = func() {
		if f.countCopiedRows() > 0 {
			keys[0], keys[1] = keys[1], keys[0]
			f.execute("ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (" + keys[0] + ")")
		}
	}
	options := load.Options{ConnectionCount: 1, Throttle: rate.NewLimiter(100, 100), SnapshotAge: 10 * time.Millisecond, StallTimeout: time.Nanosecond}
	require.ErrorContains(f.t, f.tryLoad(f.ctx, options), "replaced table `"+f.database+"`.`t` 6 times")
}

// Each snapshot is invalidated while the throttle holds the verification back after its first range queries.
func testVerifyResumesAfterDDL(f *fixture) {
	f.createAlterableTable("")
	f.execute("CREATE INDEX by_a ON t (a)")
	f.load(load.Options{})
	expected := f.changeFirstRowUnlogged()
	limiter := rate.NewLimiter(2000, 100)
	var changer sync.WaitGroup
	defer changer.Wait()
	var snapshotCount int
	report, err := f.tryVerify(verify.Options{ConnectionCount: 1, Throttle: limiter}, func() {
		if snapshotCount++; snapshotCount > 1 {
			limiter.SetLimit(rate.Inf)
			return
		}
		changer.Go(func() {
			require.NoError(f.t, poll.WaitUntil(f.ctx, func() error {
				if limiter.Tokens() > 0 {
					return errors.New("no range query has been compared")
				}
				return nil
			}))
			// Row 1 is equal from now on, so its difference is reported only if its range is not compared again.
			f.execute("SET sql_log_bin = 0", "UPDATE t SET note = REPEAT('x', 200) WHERE id = 1", "SET sql_log_bin = 1",
				"UPDATE t SET a = a + 1", "ALTER TABLE t DROP b")
		})
	})
	require.NoError(f.t, err)
	require.Equal(f.t, 2, report.SnapshotCount)
	require.EqualValues(f.t, 2000, report.ComparedRows)
	require.Equal(f.t, expected, report.ListDifferences())
}

func testStalledVerifyNamesTheDDL(f *fixture) {
	f.createAlterableTable("")
	f.load(load.Options{})
	_, err := f.tryVerify(verify.Options{ConnectionCount: 1}, func() { f.execute("ALTER TABLE t FORCE") })
	require.ErrorContains(f.t, err, "DDL on the source prevented progress")
}
