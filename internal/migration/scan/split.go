package scan

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
)

const (
	// A division is accepted if neither part has more than maximumSplitRatio times the estimated rows of the other.
	maximumSplitRatio = 4
	// maximumBisectionCount bounds the search for such a division.
	maximumBisectionCount = 12
)

// findSplitBounds returns at most count ascending bounds strictly inside p.Range, so that more connections
// can read it. It returns none if that seems to have no more than p.rowLimit rows. Bounds affect only the speed.
//
// An integer key is interpolated between the keys that exist, which costs two index lookups. Skew
// corrects itself, because a range that is still long when others end is split again. Any other key is bisected.
// See journal/range-splitting.md.
func (p *RangeQuery) findSplitBounds(ctx context.Context, conn *source.Conn, count int) ([]Bound, error) {
	table := p.Table
	first, err := p.readBound(ctx, conn, p.Range, false, 0)
	if err != nil || first == nil {
		return nil, err
	}
	last, err := p.readLastKey(ctx, conn, p.Range)
	if err != nil || last == nil {
		return nil, err
	}
	if leading := table.Primary.Parts[0]; table.Columns[leading.Column].Type.Kind.IsInteger() {
		bounds := interpolate(&table.Columns[leading.Column].Type, first[0], last[0], leading.Descending, count, p.rowLimit)
		if len(bounds) > 0 || len(table.Primary.Parts) == 1 {
			return bounds, nil
		}
	}
	findMiddleKey := p.bisectByEstimates
	if !conn.Profile().HasRangeEstimates || !table.HasTransactionalEngine() {
		findMiddleKey = p.bisectAfterSkipping
	}
	middle, err := findMiddleKey(ctx, conn, first, last)
	if err != nil || middle == nil || !p.Range.hasInnerBound(table, middle) {
		return nil, err
	}
	return []Bound{middle}, nil
}

// bisectByEstimates returns the key between the keys first and last at which the source's index estimates balance, or nil.
// It reads only the index pages on the paths to a few keys.
func (p *RangeQuery) bisectByEstimates(ctx context.Context, conn *source.Conn, first, last Bound) (middle Bound, _ error) {
	for range maximumBisectionCount {
		next, err := p.readMiddleKey(ctx, conn, first, last)
		if err == nil && next == nil && middle == nil && hasDescendingKey(p.Table) {
			return p.bisectAfterSkipping(ctx, conn, first, last)
		}
		if err != nil || next == nil {
			return middle, err
		}
		middle = next
		lowerPart := Range{Lower: p.Range.Lower, Upper: middle}
		lowerCount, err := p.estimateRowCount(ctx, conn, lowerPart)
		if err != nil {
			return nil, err
		}
		upperCount, err := p.estimateRowCount(ctx, conn, Range{Lower: middle, Upper: p.Range.Upper})
		switch {
		case err != nil:
		case (lowerCount+upperCount)<<p.underestimateShift <= int64(p.rowLimit):
			p.isEstimatedShort = true
			return nil, nil
		case upperCount > maximumSplitRatio*lowerCount:
			first = middle
		case lowerCount > maximumSplitRatio*upperCount:
			last, err = p.readLastKey(ctx, conn, lowerPart)
		default:
			return middle, nil
		}
		if err == nil {
			err = conn.ReleaseMetadataLocks(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
	return middle, nil
}

// bisectAfterSkipping returns a key that at least p.rowLimit rows precede, or nil.
func (p *RangeQuery) bisectAfterSkipping(ctx context.Context, conn *source.Conn, _, last Bound) (Bound, error) {
	first, err := p.readBound(ctx, conn, p.Range, false, p.rowLimit)
	if err != nil || first == nil {
		return nil, err
	}
	middle, err := p.readMiddleKey(ctx, conn, first, last)
	if middle == nil {
		return first, err
	}
	return middle, err
}

func hasDescendingKey(table *catalog.Table) bool {
	return slices.ContainsFunc(table.Primary.Parts, func(part catalog.IndexPart) bool { return part.Descending })
}

// readLastKey returns the last key of r, which must have rows. MySQL sorts a whole range of a descending key to read it
// backward, so for such a key the result is r.Upper or the table's last key.
func (p *RangeQuery) readLastKey(ctx context.Context, conn *source.Conn, r Range) (Bound, error) {
	if hasDescendingKey(p.Table) {
		if r.Lower = nil; r.Upper != nil {
			return r.Upper, nil
		}
	}
	return p.readBound(ctx, conn, r, true, 0)
}

// readMiddleKey returns a key of p.Range after first and not after last, or nil.
func (p *RangeQuery) readMiddleKey(ctx context.Context, conn *source.Conn, first, last Bound) (Bound, error) {
	estimate := estimateMiddle(p.Table, first, last)
	if estimate == nil {
		return nil, nil
	}
	return p.readBound(ctx, conn, Range{Lower: estimate, Upper: p.Range.Upper}, false, 0)
}

// estimateRowCount returns at least 1. r must have a bound.
func (p *RangeQuery) estimateRowCount(ctx context.Context, conn *source.Conn, r Range) (rowCount int64, _ error) {
	condition, err := formatRangeCondition(p.Table, r)
	if err != nil {
		return 0, err
	}
	query := p.newQuery("1" + formatFromEstimatedIndex(p.Table) + " WHERE " + condition)
	query.IsThrottled, query.IsExplained = false, true
	err = p.visitRows(ctx, conn, query, func(cells [][]byte) error {
		if index := conn.Profile().ExplainRowsColumn; len(cells) > index {
			rowCount, _ = strconv.ParseInt(string(cells[index]), 10, 64) // An impossible condition has NULL.
		}
		return nil
	})
	return max(1, rowCount), err
}

// readBound returns the key of the row at offset from the start or the end of r, or nil.
func (p *RangeQuery) readBound(ctx context.Context, conn *source.Conn, r Range, isFromEnd bool, offset int) (Bound, error) {
	table := p.Table
	var columns []int
	for _, part := range table.Primary.Parts {
		columns = append(columns, part.Column)
	}
	decoder := newDecoder(table, columns, conn.Profile(), nil, formatAllJSONTypes)
	indexRanges, err := formatQueries(table, r, isFromEnd, offset == 0 && hasEnumInKey(table) && conn.Profile().HasStorageEngines)
	var bound Bound
	for ; err == nil && bound == nil && len(indexRanges) > 0; indexRanges = indexRanges[1:] {
		query := p.newQuery(fmt.Sprintf("%s%s LIMIT 1 OFFSET %d", decoder.selectList, indexRanges[0], offset))
		// One index lookup is not worth the wait for a permit.
		query.IsThrottled = query.IsThrottled && offset > 0
		err = p.visitRows(ctx, conn, query, func(cells [][]byte) error {
			row, err := decoder.decode(cells)
			if err == nil {
				bound = NewBound(table, row)
			}
			return err
		})
	}
	return bound, err
}
