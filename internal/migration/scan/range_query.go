package scan

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/offload"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/types/rowcodec"
)

// limitCheckInterval is how soon a throttled read notices a higher limit.
const limitCheckInterval = 100 * time.Millisecond

// throttleStepBytes is the amount that is requested from the limiter at once.
const throttleStepBytes = 64 << 10

// RangeQuery is the work of one query: the first rows of a Range, or a whole table that is not ordered.
type RangeQuery struct {
	Table *catalog.Table
	// Range ends, once Read has returned, where the rows that were visited end.
	Range Range
	// SkippedRowCount makes Read omit the first rows of a table that is not ordered.
	SkippedRowCount int64

	snapshot *source.Snapshot
	conns    *connPool
	// pool may be nil.
	pool *offload.Pool
	// ddlCheck covers the reads so far. It is nil after TakeDDLCheck.
	ddlCheck *source.DDLCheck
	// onConfirmed may be nil.
	onConfirmed func()
	limiter     *rate.Limiter
	rowLimit    int
	// evaluator may be nil.
	evaluator         schemachange.Evaluator
	getGlobalTimeZone func() (*time.Location, error)
	// estimatedRowBytes is the mean size of the table's rows, as far as it is known.
	estimatedRowBytes   float64
	estimatedValueBytes float64
	// estimatedTableBytes is Target.EstimatedBytes, or what has been read of the table if that is more.
	estimatedTableBytes int64
	// isLargeTable means that the table would need several range queries.
	isLargeTable bool
	slice        tableSlice
	// paths are those that earlier range queries have found, and samplers have seen the rows of this one.
	paths           pathsByColumn
	samplers        samplersByColumn
	hasDeferredRows bool
	outlier         outlierReservation
	// hasDigest is set by NewDigest.
	hasDigest bool
	// digestTimeoutCount is the number of digests that the source has not completed within the time limit.
	digestTimeoutCount int

	// underestimateShift is that of the Target. isEstimatedShort means that the source's estimate promised no remainder.
	underestimateShift int
	isEstimatedShort   bool

	// restrictedClauses, unless nil, select some rows of Range in key order. Read then visits only those.
	restrictedClauses []string

	// remainder is the part of the original Range that was not read.
	remainder           *Range
	rowCount, byteCount int64
	throttledByteCount  int64
	readDuration        time.Duration
}

// rowVisitor receives a row. key is the storage key, or nil for a table that has row IDs. Both are valid only during the call.
type rowVisitor func(key []byte, row rowcodec.Row) error

// Read passes the rows of the range query to visit. Rows of an ordered table are checked to
// ascend within Range, so a source that orders keys differently causes an error, not a gap.
//
// The rows are those of the snapshot only if Read returns nil and the check for DDL succeeds; see OnConfirmed and TakeDDLCheck.
func (p *RangeQuery) Read(ctx context.Context, visit rowVisitor) error {
	planned, err := p.planSlices(ctx)
	if err != nil {
		return err
	}
	if len(planned) > 1 {
		return p.readSlices(ctx, planned, visit)
	}
	return p.readOnOneConnection(ctx, visit)
}

func (p *RangeQuery) readOnOneConnection(ctx context.Context, visit rowVisitor) error {
	readRows := p.readRange
	if !IsOrdered(p.Table) {
		readRows = p.readWholeTable
	}
	return p.conns.use(ctx, p.Table, func(conn *source.Conn) error {
		defer p.outlier.release()
		if err := p.readWithIndexedValues(ctx, conn, readRows, visit); err != nil {
			return err
		}
		return p.ddlCheck.FinishRead(ctx, conn)
	})
}

func (p *RangeQuery) newQuery(text string) source.ReadQuery {
	return source.ReadQuery{
		Table: p.Table, Text: text, HasTimeLimit: IsOrdered(p.Table), IsThrottled: p.limiter != nil,
	}
}

// visitRows runs a query that is expected to be short. If it is not, it is repeated without a time limit, so visit may see a row twice.
func (p *RangeQuery) visitRows(ctx context.Context, conn *source.Conn, query source.ReadQuery, visit func(cells [][]byte) error) error {
	_, err := p.snapshot.Read(ctx, conn, query, visit)
	if source.IsQueryTimeout(err) {
		query.HasTimeLimit = false
		_, err = p.snapshot.Read(ctx, conn, query, visit)
	}
	return err
}

func (p *RangeQuery) readRange(ctx context.Context, conn *source.Conn, visit rowVisitor) error {
	table := p.Table
	p.samplers = p.newSamplers()
	decoder := newRowDecoder(table, conn.Profile(), p.samplers, formatSmallJSONTypes)
	// The query of a table that has only key columns is covered by its index.
	isSeparated := conn.Profile().MayEndScansEarly || (hasEnumInKey(table) && len(table.Columns) == len(table.Primary.Parts))
	indexRanges, err := formatQueries(table, p.Range, false, isSeparated)
	if err != nil {
		return err
	}
	if p.restrictedClauses != nil {
		indexRanges = p.restrictedClauses
	}
	previousKey, upperKey := p.Range.EncodeKeys(table)
	var key []byte
	var deferredRows []deferredRow
	var deferredBytes int64
	rows := p.newRowPipeline(decoder, conn.ServerVersion(), func(row rowcodec.Row, isExact bool, rowBytes int64) error {
		if p.remainder != nil {
			return nil
		}
		key = rowcodec.AppendPrimaryKey(key[:0], table, row)
		order := bytes.Compare(key, previousKey)
		if order < 0 || (order == 0 && p.rowCount > 0) || bytes.Compare(key, upperKey) >= 0 {
			return fmt.Errorf("the source returned key %s of %s out of order; its ordering of the key columns differs from Transload's, "+
				"or its index is corrupt (run CHECK TABLE)", DescribeKey(table, row), table.QualifiedName())
		}
		previousKey = append(previousKey[:0], key...)
		if p.rowCount == int64(p.rowLimit) || deferredBytes >= maximumDeferredBytes {
			p.remainder = &Range{Lower: NewBound(table, row), Upper: p.Range.Upper}
			p.Range.Upper = p.remainder.Lower
			return nil
		}
		if p.countRow(rowBytes); !isExact || p.hasDeferredRows {
			deferredRows = append(deferredRows, deferredRow{key: bytes.Clone(key), row: row.Clone(), isExact: isExact})
			p.hasDeferredRows, deferredBytes = true, deferredBytes+rowBytes+int64(len(row))*valueOverheadBytes
			return nil
		}
		return visit(key, row)
	})
	for _, clauses := range indexRanges {
		if err := p.readIndexRange(ctx, conn, clauses, rows); err != nil {
			return err
		}
	}
	return p.visitDeferredRows(ctx, conn, deferredRows, visit)
}

// readIndexRange passes the rows that clauses select to rows, until its visitor sets the remainder.
func (p *RangeQuery) readIndexRange(ctx context.Context, conn *source.Conn, clauses string, rows *rowPipeline) error {
	initialRowCount, query := p.rowCount, p.newQuery("")
	query.BeforeLargeRow = p.outlier.reserve
	for p.remainder == nil {
		// The extra row is the first of the remainder. A repeated query has the same rows, so the source can skip those that have arrived.
		query.Text = fmt.Sprintf("%s%s LIMIT %d OFFSET %d", rows.decoder.selectList, clauses, int64(p.rowLimit)+1-p.rowCount, p.rowCount-initialRowCount)
		duration, err := p.snapshot.Read(ctx, conn, query, func(cells [][]byte) error {
			defer p.outlier.release()
			if p.remainder != nil {
				return nil
			}
			return rows.addRow(cells)
		})
		if err == nil || source.IsQueryTimeout(err) {
			err = cmp.Or(rows.flush(), err)
		}
		if p.readDuration += duration; source.IsQueryTimeout(err) && query.HasTimeLimit {
			if query.HasTimeLimit = false; p.remainder == nil {
				continue
			}
		} else if err != nil {
			return err
		}
		if isTruncated, err := p.isTruncated(ctx, conn, clauses, 0, p.rowCount-initialRowCount); err != nil || !isTruncated {
			return err
		}
		if p.Table.Partitioning != nil {
			return errTruncatedScan // The missing rows lie between visited ones.
		}
	}
	return nil
}

func (p *RangeQuery) countRow(rowBytes int64) {
	p.rowCount, p.byteCount = p.rowCount+1, p.byteCount+rowBytes
}

// throttle waits until the limiter has granted the bytes read so far.
func (p *RangeQuery) throttle(ctx context.Context) error {
	for p.limiter != nil && p.limiter.Limit() != rate.Inf && p.throttledByteCount < p.byteCount {
		// Small steps let the readers take turns.
		const stepsPerSecond = 64
		limit := p.limiter.Limit()
		step := int64(max(1, min(float64(p.byteCount-p.throttledByteCount), throttleStepBytes, float64(p.limiter.Burst()), float64(limit)/stepsPerSecond)))
		// A reservation fails only if the burst was lowered meanwhile; the step is then not waited for.
		reservation := p.limiter.ReserveN(time.Now(), int(step))
		// A reservation keeps its delay when the limit rises.
		for reservation.OK() && reservation.Delay() > 0 && p.limiter.Limit() <= limit {
			select {
			case <-time.After(min(reservation.Delay(), limitCheckInterval)):
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		p.throttledByteCount += step
	}
	p.throttledByteCount = p.byteCount
	return nil
}

// DescribeKey returns the primary key of row, or all its columns if the table has row IDs, for a message.
func DescribeKey(table *catalog.Table, row rowcodec.Row) string {
	const maximumLiteralLength = 200
	var columnIndexes []int
	for _, part := range table.Primary.Parts {
		columnIndexes = append(columnIndexes, part.Column)
	}
	if table.HasRowID() {
		for columnIndex := range table.Columns {
			columnIndexes = append(columnIndexes, columnIndex)
		}
	}
	text := []byte{'('}
	for i, columnIndex := range columnIndexes {
		column := &table.Columns[columnIndex]
		literal, err := FormatLiteral(&column.Type, row[columnIndex])
		if err != nil {
			literal = fmt.Sprintf("X'%x'", []byte(row[columnIndex]))
		}
		if i > 0 {
			text = append(text, ", "...)
		}
		text = fmt.Appendf(text, "%s=%.*s", column.Name, maximumLiteralLength, literal)
	}
	return string(append(text, ')'))
}
