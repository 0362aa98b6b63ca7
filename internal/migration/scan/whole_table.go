package scan

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// minimumSampledTableBytes is the size from which learning the paths of documents repays its query.
	minimumSampledTableBytes = 1 << 20
	// maximumSizeCount bounds the filter of the second scan.
	maximumSizeCount = 10_000
)

// readWholeTable reads p.slice of a table that is not ordered. No key can select a row whose types the first scan
// lacked, so a second scan selects all rows whose documents have the size of such a row.
func (p *RangeQuery) readWholeTable(ctx context.Context, conn *source.Conn, visit rowVisitor) error {
	table, from := p.Table, p.slice.formatClauses(p.Table, conn, "")
	scanTable := func(text string, visitCells func(cells [][]byte) error) error {
		query := p.newQuery(text)
		query.BeforeLargeRow, query.AfterRow = p.outlier.reserve, p.throttleLargeTable
		duration, err := p.snapshot.Read(ctx, conn, query, func(cells [][]byte) error {
			defer p.outlier.release()
			p.countRow(countSentBytes(cells))
			return visitCells(cells)
		})
		p.readDuration += duration
		return err
	}
	// offset counts the rows before the current one, and largeOffsets are those of the rows that a scan cannot complete.
	var offset int64
	var largeOffsets []int64
	scanAllRows := func(selectList string, visitCells func(cells [][]byte) error) error {
		text, initialRowCount := selectList+from, p.rowCount
		if p.SkippedRowCount > 0 {
			text += fmt.Sprintf(" LIMIT %d OFFSET %d", math.MaxInt64-p.SkippedRowCount, p.SkippedRowCount)
		}
		offset = p.SkippedRowCount - 1
		if err := scanTable(text, func(cells [][]byte) error {
			offset++
			return visitCells(cells)
		}); err != nil {
			return err
		}
		if isTruncated, err := p.isTruncated(ctx, conn, from, p.SkippedRowCount, p.rowCount-initialRowCount); err != nil || !isTruncated {
			return err
		}
		return errTruncatedScan
	}
	var key []byte
	visitRow := func(row rowcodec.Row) error {
		if !table.HasRowID() {
			key = rowcodec.AppendPrimaryKey(key[:0], table, row)
		}
		return visit(key, row)
	}
	visitLargeRows := func() error {
		var skippedBytes float64
		for _, largeOffset := range largeOffsets {
			skippedBytes += float64(largeOffset) * float64(p.byteCount) / float64(p.rowCount)
		}
		if conn.Profile().HasJSONTable && skippedBytes > float64(getMaximumSkippedBytes(conn.Profile())) {
			decoder := newRowDecoder(table, conn.Profile(), nil, formatAllJSONTypes)
			return scanAllRows(decoder.selectList, func(cells [][]byte) error {
				if _, isLarge := slices.BinarySearch(largeOffsets, offset); !isLarge {
					return nil
				}
				row, err := decoder.decode(cells)
				if err != nil || !decoder.isExact {
					return cmp.Or(err, errJSONTypes)
				}
				return visitRow(row)
			})
		}
		for _, largeOffset := range largeOffsets {
			row, err := p.readRowAtOffset(ctx, conn, from, largeOffset)
			if err != nil {
				return err
			}
			if err := visitRow(row); err != nil {
				return err
			}
		}
		return nil
	}

	formatTypes := formatUnorderedJSONTypes
	if p.estimatedTableBytes > getMaximumSkippedBytes(conn.Profile()) {
		formatTypes = formatAllJSONTypes
	}
	var samplers samplersByColumn
	var sizeExpression string
	if conn.Profile().HasJSONTable && p.SkippedRowCount == 0 && p.estimatedTableBytes >= minimumSampledTableBytes && slices.ContainsFunc(table.Columns, isJSON) {
		sampler := newRowDecoder(table, conn.Profile(), p.newSamplers(), formatTypes)
		err := scanTable(fmt.Sprint(sampler.selectList, from, " LIMIT ", sampleRowCount), func(cells [][]byte) error {
			_, err := sampler.decode(cells)
			return err
		})
		if err != nil {
			return err
		}
		p.paths = sampler.samplers.derivePaths(sampleRowCount)
		samplers = p.newSamplers()
		for columnIndex := range samplers {
			sizeExpression += " + IFNULL(JSON_STORAGE_SIZE(" + formatColumn(&table.Columns[columnIndex]) + "), 0)"
		}
	}
	decoder, inexactSizes := newRowDecoder(table, conn.Profile(), samplers, formatTypes), map[string]bool{}
	selectList, cellCount := decoder.selectList, 0
	if samplers != nil {
		selectList += "," + sizeExpression
	}
	err := scanAllRows(selectList, func(cells [][]byte) error {
		row, err := decoder.decode(cells)
		if err == nil && decoder.isExact {
			return visitRow(row)
		}
		if cellCount = len(cells); samplers == nil {
			largeOffsets = append(largeOffsets, offset)
		} else if len(inexactSizes) < maximumSizeCount {
			inexactSizes[string(cells[cellCount-1])] = true
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(inexactSizes) == 0 {
		return visitLargeRows()
	}

	if len(inexactSizes) < maximumSizeCount {
		from = p.slice.formatClauses(table, conn, sizeExpression+" IN ("+strings.Join(slices.Collect(maps.Keys(inexactSizes)), ", ")+")")
	}
	exactDecoder := newRowDecoder(table, conn.Profile(), nil, formatTypes)
	err = scanAllRows(selectList+", "+exactDecoder.selectList, func(cells [][]byte) error {
		// The paths have not changed, so the same rows are exact as in the first scan.
		if _, err := decoder.decode(cells); err != nil || decoder.isExact {
			return err
		}
		row, err := exactDecoder.decode(cells[cellCount:])
		if err != nil || !exactDecoder.isExact {
			largeOffsets = append(largeOffsets, offset)
			return err
		}
		return visitRow(row)
	})
	if err != nil {
		return err
	}
	return visitLargeRows()
}

// throttleLargeTable is called during a read. Smaller range queries are throttled afterward, when they hold no metadata lock.
func (p *RangeQuery) throttleLargeTable(ctx context.Context) error {
	if p.byteCount > DefaultRangeQueryBytes && p.byteCount-p.throttledByteCount >= throttleStepBytes {
		return p.throttle(ctx)
	}
	return nil
}
