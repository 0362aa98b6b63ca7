//go:build mysql

package scan

import (
	"context"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/testenv/mysqltest"
	"github.com/transload/transload/internal/types/rowcodec"
)

func countExaminedRows(t *testing.T, snapshot *source.Snapshot) (rowCount int) {
	for _, conn := range snapshot.Connections {
		rows, err := conn.Query(t.Context(), "SHOW SESSION STATUS LIKE 'Handler_read%next'")
		require.NoError(t, err)
		for _, row := range rows {
			count, err := strconv.Atoi(row[1])
			require.NoError(t, err)
			rowCount += count
		}
	}
	return rowCount
}

func TestOmittedSliceLosesNoRow(t *testing.T) {
	const rowCount = 20_000
	server := mysqltest.Start(t, "--cte-max-recursion-depth=100000")
	config, err := source.ParseURL(server.FormatURL())
	require.NoError(t, err)
	pool := server.Connect(t, "")
	for _, test := range []struct{ definition, expression string }{
		{"INT) PARTITION BY RANGE (a) SUBPARTITION BY KEY (n) SUBPARTITIONS 3 (PARTITION p VALUES LESS THAN (99), PARTITION q VALUES LESS THAN MAXVALUE", "n"},
		{"ENUM('3', '', '1', 'x', 'y', 'z'), PRIMARY KEY (a DESC, n)", "1 + n % 5"},
		{"YEAR, PRIMARY KEY (a, n)", "1998 + n % 5"},
		{"BIGINT, PRIMARY KEY (a, filler(9))", "n * n - 5000"},
		{"VARCHAR(40), PRIMARY KEY (a DESC, filler(9))", "MD5(n)"},
		{"DATETIME, PRIMARY KEY (a, filler(9))", "'2020-01-01' + INTERVAL n HOUR"},
	} {
		body := "n INT, filler TEXT, a " + test.definition
		table := planTable(t, body)
		for _, statement := range []string{
			"DROP DATABASE IF EXISTS " + table.Database, "CREATE DATABASE " + table.Database, "CREATE TABLE " + table.QualifiedName() + " (" + body + ")",
			"INSERT INTO " + table.QualifiedName() + " WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < " + strconv.Itoa(rowCount) +
				") SELECT n, REPEAT('x', 100), " + test.expression + " FROM s", "ANALYZE TABLE " + table.QualifiedName(),
		} {
			_, err := pool.Exec(statement)
			require.NoError(t, err)
		}
		var snapshot *source.Snapshot
		require.NoError(t, poll.WaitUntil(t.Context(), func() (err error) {
			snapshot, err = source.OpenSnapshot(t.Context(), config, source.SnapshotOptions{ConnectionCount: 2, Databases: []string{table.Database}})
			return err
		}))
		for _, omission := range []string{"none", "first", "middle", "last"} {
			initialCount, visitedCount := countExaminedRows(t, snapshot), 0
			target := &Target{Table: table, Ranges: []Range{{}}, EstimatedRows: rowCount, EstimatedBytes: 2 << 20}
			require.NoError(t, Run(t.Context(), snapshot, []*Job{{Targets: []*Target{target}}}, Options{RangeQueryBytes: 64 << 10},
				func(ctx context.Context, query *RangeQuery) error {
					planned, err := query.planSlices(ctx)
					if err != nil || !assert.Greater(t, len(planned), 2, test) {
						return err
					}
					if index, isOmitted := map[string]int{"first": 0, "middle": len(planned) / 2, "last": len(planned) - 1}[omission]; isOmitted {
						planned = slices.Delete(planned, index, index+1)
					}
					isCovered, err := query.confirmCoverage(ctx, planned)
					assert.NoError(t, err)
					assert.Equal(t, omission == "none", isCovered, "%v, omission %s", test, omission)
					return query.readSlices(ctx, planned, func([]byte, rowcodec.Row) error {
						visitedCount++
						return nil
					})
				}))
			require.Equal(t, rowCount, visitedCount, "%v, omission %s", test, omission)
			if omission == "none" {
				require.Less(t, countExaminedRows(t, snapshot)-initialCount, rowCount*19/10, "the proof scans the table: %v", test)
			}
		}
		snapshot.Close()
	}
}
