package proxy

import (
	"context"
	"errors"
	"strconv"
)

const (
	pinReasonRowCounts = "a ROW_COUNT() or FOUND_ROWS() that the source cannot take over"
	pinReasonWarnings  = "unread warnings of its previous statement"
)

// RowCounts are ROW_COUNT() and FOUND_ROWS().
type RowCounts struct{ RowCount, FoundRows int64 }

func readRowCounts(ctx context.Context, origin backend) (counts RowCounts, err error) {
	row, _, err := queryRow(ctx, origin, "CAST(ROW_COUNT() AS BINARY)", "CAST(FOUND_ROWS() AS BINARY)")
	if err != nil {
		return counts, err
	}
	rowCount, rowCountErr := strconv.ParseInt(string(row[0]), 10, 64)
	foundRows, err := strconv.ParseInt(string(row[1]), 10, 64)
	return RowCounts{rowCount, foundRows}, errors.Join(rowCountErr, err)
}
