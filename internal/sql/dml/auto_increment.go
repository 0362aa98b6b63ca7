package dml

import (
	"math"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

const maxReservedValues = 65535

var errSequenceExhausted = sqlerror.New(sqlerror.AutoIncrementReadFailed, "Failed to read auto-increment value from storage engine")

// sequence hands out the AUTO_INCREMENT values of one statement. As InnoDB does, it reserves consecutive values for all rows of
// a VALUES list, and 1, 2, 4... values at a time when the number of rows is unknown.
type sequence struct {
	table       *catalog.Table
	columnIndex int
	// last is the largest value that the statement has used, and limit the largest that it has reserved.
	last, limit uint64
	// first begins the latest reservation.
	first uint64
	// pending is the value generated for the current row while no stored row has it, or 0.
	pending uint64
	// rowCount is that of the VALUES list, or 0. remainingCount is rowCount less the rows since the first reservation.
	rowCount, remainingCount, reservationCount int
}

// getNextValue returns the first value above last of the series offset + N * increment.
func (s *Settings) getNextValue(last uint64) uint64 {
	offset := (s.AutoIncrementOffset-1)%s.AutoIncrementIncrement + 1
	if last < offset {
		return offset
	}
	return addSaturated(last-(last-offset)%s.AutoIncrementIncrement, s.AutoIncrementIncrement)
}

func addSaturated(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

// prepareRow reports whether row asks for a value. It replaces NULL in the column with zero.
func (s *sequence) prepareRow(ctx *expression.Context, row rowcodec.Row) (needsValue bool) {
	switch {
	case s.columnIndex < 0:
		return false
	case row[s.columnIndex] == nil:
		row[s.columnIndex] = rowcodec.AppendZero(nil, &s.table.Columns[s.columnIndex].Type)
		return true
	}
	return isZero(row[s.columnIndex]) && !ctx.Mode.NoAutoValueOnZero
}

// recordExplicitValue makes later values follow that of a stored row.
func (s *sequence) recordExplicitValue(row rowcodec.Row) {
	if s.columnIndex >= 0 {
		s.last = max(s.last, commit.GetAutoIncrementValue(&s.table.Columns[s.columnIndex].Type, row[s.columnIndex]))
	}
}

// advanceCounter makes the table's later values follow that of row. InnoDB does so for a duplicate of INSERT ... SELECT.
func (s *sequence) advanceCounter(ctx *expression.Context, w *Writer, row rowcodec.Row) error {
	if s.columnIndex < 0 {
		return nil
	}
	value := commit.GetAutoIncrementValue(&s.table.Columns[s.columnIndex].Type, row[s.columnIndex])
	_, err := w.Transaction.UpdateAutoIncrement(ctx, s.table, func(last uint64) (uint64, error) { return max(last, value), nil })
	return err
}

// generateValue gives row the next value, and returns it.
func (s *sequence) generateValue(ctx *expression.Context, w *Writer, row rowcodec.Row) (generated uint64, err error) {
	columnType := &s.table.Columns[s.columnIndex].Type
	if generated = w.getNextValue(s.last); generated > s.limit {
		count := min(uint64(1)<<min(s.reservationCount, 16), maxReservedValues)
		if s.reservationCount == 0 {
			s.remainingCount = s.rowCount
		}
		if s.remainingCount > 0 {
			count = uint64(s.remainingCount)
		}
		s.limit, err = w.Transaction.UpdateAutoIncrement(ctx, s.table, func(last uint64) (uint64, error) {
			generated = w.getNextValue(max(last, s.last))
			// InnoDB continues at the next value of this series, even under another increment.
			return addSaturated(generated, count*w.AutoIncrementIncrement-1), nil
		})
		if err != nil {
			return 0, err
		}
		s.reservationCount++
		s.first = generated
	}
	if generated == math.MaxUint64 {
		return 0, errSequenceExhausted
	}
	if s.last = generated; columnType.Kind.IsInteger() {
		// An exhausted column repeats its largest value, which gives a duplicate key error.
		_, maximum := rowcodec.GetIntegerRange(columnType)
		if generated > maximum && generated != s.first {
			return 0, errSequenceExhausted
		}
		if generated > maximum && w.IsStrict && w.getNextValue(maximum-1) != maximum {
			return 0, sqlerror.New(sqlerror.OutOfRange, "Out of range value for column '%s' at row %d", s.table.Columns[s.columnIndex].Name, w.rowNumber)
		}
		generated = min(generated, maximum)
	}
	s.pending = s.last
	row[s.columnIndex], err = w.store(ctx, s.table, s.columnIndex, generated, sqlvalue.TypeUnsigned)
	return generated, err
}

// recordUpdatedValue notes the row that ON DUPLICATE KEY UPDATE stores instead of the current one. No later row may get its value.
func (s *sequence) recordUpdatedValue(updated rowcodec.Row, assigned []int) error {
	if s.pending == 0 || !slices.Contains(assigned, s.columnIndex) {
		return nil
	}
	switch value := commit.GetAutoIncrementValue(&s.table.Columns[s.columnIndex].Type, updated[s.columnIndex]); {
	case value == s.pending:
		s.pending = 0
	case value >= s.first && value <= s.limit:
		return sqlerror.New(sqlerror.AutoIncrementConflict, "Auto-increment value in UPDATE conflicts with internally generated values")
	}
	return nil
}

// finishRow passes a generated value that no row has stored on to the next row.
func (s *sequence) finishRow(isInserted bool) {
	if !isInserted && s.pending != 0 {
		s.last = s.pending - 1
	}
	s.pending = 0
	s.remainingCount--
}

func isZero(cell rowcodec.Value) bool {
	for _, part := range cell {
		if part != 0 {
			return false
		}
	}
	return true
}
