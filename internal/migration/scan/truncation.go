package scan

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/migration/source"
)

// A source that MayEndScansEarly sets a flag in its table handle when its prefetch skips invisible rows at the end of an index
// range. The flag can outlive that range. The next range on the handle, also in another session's statement, then ends after its
// first fetch, without an error, and that clears the flag. So each query reads one index range, and a result that may
// be truncated is checked. See journal/bugs-load.md#mysql57-load-loses-rows.

// maximumFirstFetchRowCount is one row and InnoDB's prefetch cache.
const maximumFirstFetchRowCount = 9

var errTruncatedScan = fmt.Errorf("the source ended a scan early (MySQL bug 33384537): %w", source.ErrRetry)

// isTruncated reports whether clauses, which read one index range, select more rows below the end of p.Range than were skipped and received.
func (p *RangeQuery) isTruncated(ctx context.Context, conn *source.Conn, clauses string, skippedRowCount, rowCount int64) (isTruncated bool, err error) {
	// A partition is scanned like a range of its own.
	if !conn.Profile().MayEndScansEarly || (rowCount > maximumFirstFetchRowCount && p.Table.Partitioning == nil) {
		return false, nil
	}
	isInRange := "TRUE"
	if p.Range.Upper != nil {
		if isInRange, err = formatComparison(p.Table, p.Range.Upper, false); err != nil {
			return false, err
		}
	}
	// The subquery depends on the outer row, so it runs twice on one handle, and the first run clears the flag.
	query := p.newQuery(fmt.Sprintf("(SELECT %s AND %s >= 0%s LIMIT 1 OFFSET %d) FROM %s AS runs",
		isInRange, source.SequenceColumn, clauses, skippedRowCount+rowCount, source.FormatSequence(2)))
	err = p.visitRows(ctx, conn, query, func(cells [][]byte) error {
		isTruncated = isTruncated || string(cells[0]) == "1"
		return nil
	})
	return isTruncated, err
}
