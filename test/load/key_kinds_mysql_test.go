//go:build mysql

package load_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/types/rowcodec"
)

func formatEnumType(labelCount int) string {
	labels := make([]string, labelCount)
	for i := range labels {
		labels[i] = fmt.Sprintf("'%d'", labelCount-i)
	}
	return "ENUM(" + strings.Join(labels, ",") + ")"
}

func TestKeysAreReadInLinearTimeFromMySQL57(t *testing.T) {
	testKeysAreReadInLinearTime(newFixture(t, mysqltest.Start(t, mysqltest.MySQL57)))
}

// Each table has one tenant, so a query that can seek only to its tenant scans the table. The tables are read
// in queries with a lower bound, as by the load, and then with both bounds, as for digests.
func testKeysAreReadInLinearTime(f *fixture) {
	const rowCount, rangeRowCount = 4000, 100
	f.execute("CREATE TABLE digits (d INT)", "INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)")
	for index, test := range []struct{ columnType, expression, key string }{
		{formatEnumType(3), "n % 4", "tenant, k, id, other"},
		{formatEnumType(250), "n % 3 * 120 + 5", "tenant, k, id, other"},
		{formatEnumType(3), "n % 4", "tenant, k, id"},
		{formatEnumType(3), "n % 4", "tenant, k DESC, id"},
		{formatEnumType(3), "n % 4", "tenant, k, other, id"},
		{formatEnumType(3), "n % 4", "tenant, other, id, k"},
		{formatEnumType(250), "n % 3 * 120 + 5", "tenant, k, id"},
		{formatEnumType(3), "n % 4", "k, tenant, id"},
		{"SET('a', 'b')", "n % 4", "tenant, k, id"},
		{"BIT(8)", "n % 4", "tenant, k, id"},
		{"YEAR", "IF(n % 4, 1998 + n % 4, 0)", "tenant, k, id"},
		{"DOUBLE", "n % 4 / 3", "tenant, k, id"},
		{"DECIMAL(9,3)", "n % 4 / 3", "tenant, k, id"},
		{"DATE", "ELT(1 + n % 4, '0000-00-00', '2020-00-00', '2020-02-30', '2021-01-01')", "tenant, k, id"},
		{"TIMESTAMP(2) DEFAULT '2020-01-01'", "IF(n % 4, FROM_UNIXTIME(n % 4 * 1000.5), 0)", "tenant, k, id"},
		{"TIME(1)", "SEC_TO_TIME(n % 4 - 1.5)", "tenant, k, id"},
		{"CHAR(4) COLLATE latin1_german2_ci", "ELT(1 + n % 4, '', 'ß', 'Ä', 'z')", "tenant, k, id"},
		{"VARCHAR(4) COLLATE utf16_bin", "n % 4", "tenant, k, id"},
		{"VARCHAR(4) COLLATE utf8mb4_unicode_ci", "n % 4", "tenant, k, id"},
		{"VARCHAR(4) COLLATE utf8mb4_unicode_ci", "n % 4", "k, id"},
		{"BINARY(3)", "n % 4", "tenant, k, id"},
	} {
		name := fmt.Sprint("t", index)
		f.execute("SET @mode = @@sql_mode, sql_mode = 'ALLOW_INVALID_DATES'",
			fmt.Sprintf("CREATE TABLE %s (tenant INT, k %s, other ENUM('y', 'x'), id INT, PRIMARY KEY (%s))", name, test.columnType, test.key),
			fmt.Sprintf("INSERT INTO %s SELECT 1, %s, 1 + n DIV 4 %% 2, n FROM (SELECT a.d + 10 * b.d + 100 * c.d + 1000 * e.d AS n "+
				"FROM digits AS a, digits AS b, digits AS c, digits AS e) AS numbers WHERE n < %d", name, test.expression, rowCount),
			"SET sql_mode = @mode", "ANALYZE TABLE "+name)
		snapshot := f.openSnapshot(2)
		table := f.planTable(snapshot, name)
		description := fmt.Sprintf("%.30s in (%s)", test.columnType, test.key)
		ranges := []scan.Range{{}}
		for range 2 {
			initialCount := f.countScannedRows(snapshot.Connections...)
			var visitedCount int
			ranges, visitedCount = f.scanRanges(snapshot, table, ranges, rangeRowCount)
			assert.Equal(f.t, rowCount, visitedCount, description)
			assert.Less(f.t, f.countScannedRows(snapshot.Connections...)-initialCount, 3*rowCount, description)
		}
		snapshot.Close()
	}
}

func testDigestThatTimesOutShrinks(f *fixture) {
	f.execute("CREATE TABLE t (id INT PRIMARY KEY, filler TEXT)")
	f.insertSeries("t", "n, REPEAT('x', 200)", 1000)
	f.execute("ANALYZE TABLE t") // With a stale size, a sample of rows would wait for the lock before the digest does.
	f.load(load.Options{})
	table := f.node.Machine.State().Catalog.Table(f.database, "t")
	locker, initialTimeoutCount := f.openSession(), f.countTimeouts()
	var unlocker sync.WaitGroup
	defer unlocker.Wait()
	report, err := f.tryVerify(verify.Options{ConnectionCount: 1, TableIDs: map[uint32]bool{table.ID: true}}, sync.OnceFunc(func() {
		_, err := locker.ExecContext(f.ctx, "LOCK TABLES t WRITE")
		require.NoError(f.t, err)
		unlocker.Go(func() {
			f.waitUntil("a digest has timed out", func() bool { return f.countTimeouts() > initialTimeoutCount })
			_, err := locker.ExecContext(f.ctx, "UNLOCK TABLES")
			assert.NoError(f.t, err)
		})
	}))
	require.NoError(f.t, err)
	require.EqualValues(f.t, 1000, report.ComparedRows)
	require.Zero(f.t, report.TransferredRows)
}

// scanRanges returns the range of each range query, which has about rangeRowCount rows.
func (f *fixture) scanRanges(snapshot *source.Snapshot, table *catalog.Table, ranges []scan.Range, rangeRowCount int64) (readRanges []scan.Range, rowCount int) {
	const rowBytes = 14
	var mutex sync.Mutex
	jobs := []*scan.Job{{Targets: []*scan.Target{{Table: table, Ranges: ranges, RowBytes: rowBytes}}}}
	require.NoError(f.t, scan.Run(f.ctx, snapshot, jobs, scan.Options{RangeQueryBytes: rangeRowCount * rowBytes}, func(ctx context.Context, rangeQuery *scan.RangeQuery) error {
		visitedCount := 0
		err := rangeQuery.Read(ctx, func([]byte, rowcodec.Row) error {
			visitedCount++
			return nil
		})
		mutex.Lock()
		defer mutex.Unlock()
		readRanges, rowCount = append(readRanges, rangeQuery.Range), rowCount+visitedCount
		return err
	}))
	return readRanges, rowCount
}
