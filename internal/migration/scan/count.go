package scan

import (
	"context"
	"fmt"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
)

// CountRows returns the number of the snapshot's rows of table in keys, or limit if that is less.
func CountRows(ctx context.Context, snapshot *source.Snapshot, table *catalog.Table, keys Range, limit int64) (rowCount int64, err error) {
	conn := snapshot.Connections[0]
	clauses, err := formatRange(table, keys)
	if err != nil {
		return 0, err
	}
	if !IsOrdered(table) && conn.Profile().HasStorageEngines {
		clauses += source.IgnoreSecondaryIndexes
	}
	text := "COUNT(*)" + clauses
	// The source materializes a derived table, so only a bounded range gets one.
	if IsOrdered(table) {
		text = fmt.Sprintf("COUNT(*) FROM (SELECT 1%s LIMIT %d) AS counted", clauses, limit)
	}
	_, err = snapshot.Read(ctx, conn, source.ReadQuery{Table: table, Text: text}, func(cells [][]byte) (err error) {
		rowCount, err = strconv.ParseInt(string(cells[0]), 10, 64)
		return err
	})
	if err != nil {
		return 0, err
	}
	return min(rowCount, limit), snapshot.FinishRead(ctx, conn, table)
}
