package schemachange

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/types/rowcodec"
)

// numberingInput is the state of a table from which its rows get their AUTO_INCREMENT values.
type numberingInput struct {
	counter uint64
	// partitionRowCounts is keyed by the result of ddl.Work.PartitionIndexExpression.
	partitionRowCounts map[int64]int64
}

// readNumberingInput sets e.numbering. The caller excludes the writers of the table.
func (e *execution) readNumberingInput(ctx context.Context, p plan) (err error) {
	if e.numbering = (numberingInput{}); !p.Work.NumbersRows {
		return nil
	}
	if e.numbering.counter, err = e.epoch.Counter(p.Work.New.AutoIncrementCounterID); err != nil || p.Work.PartitionIndexExpression == "" {
		return err
	}
	t, err := e.newTransformer(ctx, p)
	if err != nil {
		return err
	}
	view, err := e.openView(ctx, p.Work.Old)
	if err != nil {
		return err
	}
	defer view.Close()
	e.numbering.partitionRowCounts = map[int64]int64{}
	return visitSpan(ctx, view, getIndexSpan(p.Work.Old.Primary), func(_, encoded []byte) (err error) {
		if t.oldRow, err = rowcodec.DecodeRow(t.oldRow, p.Work.Old, encoded); err != nil {
			return err
		}
		index, err := t.findPartitionIndex()
		e.numbering.partitionRowCounts[index]++
		return err
	})
}

// startNumbering gives each partition the range of values after those of the earlier partitions.
func (t *transformer) startNumbering(input numberingInput, counters []ddl.Counter) {
	last := input.counter
	for _, counter := range counters {
		last = max(last, counter.Value)
	}
	t.numbering, t.lastValues = t.work.NewNumbering(t.session, last), map[int64]uint64{0: last}
	for _, index := range slices.Sorted(maps.Keys(input.partitionRowCounts)) {
		t.lastValues[index] = last
		for range input.partitionRowCounts[index] {
			// numberRow reports an overflow at the row that causes it.
			last, _ = t.numbering.GetNextValue(last)
		}
	}
}

// findPartitionIndex returns 0 unless the rows are numbered by partition.
func (t *transformer) findPartitionIndex() (int64, error) {
	if t.partitionIndex == nil {
		return 0, nil
	}
	value, err := t.partitionIndex(t.oldRow)
	if err != nil {
		return 0, err
	}
	return rowcodec.DecodeInt(&conditionColumn.Type, value), nil
}

func (t *transformer) numberRow() error {
	table := t.work.New
	columnIndex := table.FindAutoIncrementColumn()
	column, value := &table.Columns[columnIndex], t.row[columnIndex]
	index, err := t.findPartitionIndex()
	if err != nil {
		return err
	}
	if value != nil && (t.work.KeepsZero || strings.Trim(string(value), "\x00") != "") {
		t.lastValues[index] = max(t.lastValues[index], commit.GetAutoIncrementValue(&column.Type, value))
		return nil
	}
	if t.work.NumberingError != nil {
		return t.work.NumberingError
	}
	next, isValid := t.numbering.GetNextValue(t.lastValues[index])
	if _, maximum := rowcodec.GetIntegerRange(&column.Type); next > maximum || !isValid {
		return sqlerror.New(sqlerror.AutoIncrementReadFailed, "Failed to read auto-increment value from storage engine")
	}
	start := len(t.values)
	t.values, t.lastValues[index] = rowcodec.AppendUint(t.values, &column.Type, next), next
	t.row[columnIndex] = t.values[start:]
	return nil
}
