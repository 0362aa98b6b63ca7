//go:build mysql

package load_test

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/types/rowcodec"
)

// countScannedRows returns the rows that the source has examined for conns.
func (f *fixture) countScannedRows(conns ...*source.Conn) (rowCount int) {
	for _, conn := range conns {
		rows, err := conn.Query(f.ctx, "SHOW SESSION STATUS WHERE Variable_name IN ('Handler_read_next', 'Handler_read_prev', 'Handler_read_rnd_next')")
		require.NoError(f.t, err)
		for _, row := range rows {
			count, err := strconv.Atoi(row[1])
			require.NoError(f.t, err)
			rowCount += count
		}
	}
	return rowCount
}

func testSkewedKeysAreSplitWithoutScans(f *fixture) {
	const rowCount, skewed = 20_000, "FLOOR(POW(CRC32(n) % 1000 / 100, 4))"
	for index, key := range []struct{ columnType, order, expression string }{
		{"VARCHAR(30)", "", "CONCAT(IF(n % 2, 'Tenant-', 'TÉNANT-'), " + skewed + ")"},
		{"VARCHAR(30) CHARACTER SET latin1 COLLATE latin1_german2_ci", "DESC", "CONCAT(IF(n % 2, 'ß', 'ss'), " + skewed + ")"},
		{"VARCHAR(30) CHARACTER SET utf16", "", "CHAR(0x4e00 + " + skewed + " USING utf16)"},
		{"VARBINARY(30)", "", "UNHEX(MD5(n))"},
		{"DATETIME", "", "'2020-01-01' + INTERVAL " + skewed + " HOUR"},
		{"DECIMAL(20,2)", "DESC", skewed},
		{"INT", "", "n % 2"},
	} {
		name := fmt.Sprint("t", index)
		f.execute(fmt.Sprintf("CREATE TABLE %s (a %s, n INT, PRIMARY KEY (a %s, n))", name, key.columnType, key.order))
		f.insertSeries(name, key.expression+", n", rowCount)
		f.execute("ANALYZE TABLE " + name)
		snapshot := f.openSnapshot(4)
		jobs := []*scan.Job{{Targets: []*scan.Target{{Table: f.planTable(snapshot, name), Ranges: []scan.Range{{}}}}}}
		initialCount := f.countScannedRows(snapshot.Connections...)
		var visitedCount atomic.Int64
		require.NoError(f.t, scan.Run(f.ctx, snapshot, jobs, scan.Options{RangeQueryBytes: 16 << 10}, func(ctx context.Context, rangeQuery *scan.RangeQuery) error {
			assert.NotZero(f.t, rangeQuery.Range, "the first range was not split: %v", key)
			return rangeQuery.Read(ctx, func([]byte, rowcodec.Row) error {
				visitedCount.Add(1)
				return nil
			})
		}))
		require.EqualValues(f.t, rowCount, visitedCount.Load(), key)
		maximumCount := rowCount * 115 / 100
		if key.order == "DESC" {
			// The end of a range is not known, so some splits skip rows.
			maximumCount = rowCount * 5 / 2
		}
		require.Less(f.t, f.countScannedRows(snapshot.Connections...)-initialCount, maximumCount, key)
		snapshot.Close()
	}
}

func testUnorderedTablesAreReadInSlices(f *fixture) {
	// A few documents have paths that a sample lacks, and need a second scan.
	const rowCount, document = 4000, "IF(n % 997, JSON_OBJECT('n', n), JSON_OBJECT(n, 1.5))"
	for index, test := range []struct {
		definition, expression string
		isSliced               bool
	}{
		{"INT) PARTITION BY HASH (a) PARTITIONS 5", "IF(n % 9, n, NULL)", true},
		{"INT) PARTITION BY RANGE (a) SUBPARTITION BY KEY (n) SUBPARTITIONS 3 (PARTITION `a``b` VALUES LESS THAN (9), PARTITION p VALUES LESS THAN MAXVALUE)", "n", true},
		{"ENUM('3', '', '1', 'x', 'y', 'z'), PRIMARY KEY (a DESC, n))", "1 + n % 5", true},
		{"YEAR, PRIMARY KEY (a, n))", "1998 + n % 5", true},
		{"YEAR, PRIMARY KEY (a, n))", "IF(n % 5, 1998 + n % 5, 0)", false},
		{"BIGINT, PRIMARY KEY (a, filler(9)))", "n * n - 5000", true},
		{"VARCHAR(40), PRIMARY KEY (a DESC, filler(9)))", "IF(n % 2, MD5(n), UPPER(MD5(n)))", true},
	} {
		name := fmt.Sprint("t", index)
		f.execute("CREATE TABLE " + name + " (n INT, body JSON, filler TEXT, a " + test.definition)
		f.insertSeries(name, "n, "+document+", REPEAT('x', 300), "+test.expression, rowCount)
		f.execute("ANALYZE TABLE " + name)
		snapshot := f.openSnapshot(4)
		target := &scan.Target{Table: f.planTable(snapshot, name), Ranges: []scan.Range{{}}, EstimatedRows: rowCount, EstimatedBytes: 2 << 20}
		visitedCount, busyCount := 0, 0
		require.NoError(f.t, scan.Run(f.ctx, snapshot, []*scan.Job{{Targets: []*scan.Target{target}}}, scan.Options{RangeQueryBytes: 64 << 10},
			func(ctx context.Context, rangeQuery *scan.RangeQuery) error {
				return rangeQuery.Read(ctx, func([]byte, rowcodec.Row) error {
					visitedCount++
					return nil
				})
			}))
		for _, conn := range snapshot.Connections {
			if f.countScannedRows(conn) > rowCount/10 {
				busyCount++
			}
		}
		require.Equal(f.t, rowCount, visitedCount, test)
		require.Equal(f.t, test.isSliced, busyCount > 1, test)
		snapshot.Close()
	}
	f.load(load.Options{ConnectionCount: 4, RangeQueryBytes: 64 << 10})
	// One connection reads no slices.
	report, err := f.tryVerify(verify.Options{ConnectionCount: 1}, func() {})
	require.NoError(f.t, err)
	require.Empty(f.t, report.ListDifferences())
}
