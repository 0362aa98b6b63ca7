//go:build mysql

package load_test

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

// countScannedRows returns the rows that the source has examined for the connections of snapshot.
func (f *fixture) countScannedRows(snapshot *source.Snapshot) (rowCount int) {
	for _, conn := range snapshot.Connections {
		rows, err := conn.Query(f.ctx, "SHOW SESSION STATUS WHERE Variable_name IN ('Handler_read_next', 'Handler_read_rnd_next')")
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
		snapshot := f.openSnapshot(4)
		jobs := []*scan.Job{{Targets: []*scan.Target{{Table: f.planTable(snapshot, name), Ranges: []scan.Range{{}}}}}}
		initialCount := f.countScannedRows(snapshot)
		var visitedCount, boundedCount atomic.Int64
		require.NoError(f.t, scan.Run(f.ctx, snapshot, jobs, scan.Options{RangeQueryBytes: 16 << 10}, func(ctx context.Context, rangeQuery *scan.RangeQuery) error {
			if rangeQuery.Range.Upper != nil {
				boundedCount.Add(1)
			}
			return rangeQuery.Read(ctx, func([]byte, rowcodec.Row) error {
				visitedCount.Add(1)
				return nil
			})
		}))
		require.EqualValues(f.t, rowCount, visitedCount.Load(), key)
		require.Greater(f.t, boundedCount.Load(), int64(2), key)
		require.Less(f.t, f.countScannedRows(snapshot)-initialCount, rowCount*115/100, key)
		snapshot.Close()
	}
}
