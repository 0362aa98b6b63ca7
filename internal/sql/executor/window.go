package executor

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// windowRowSize approximates the memory of a windowRow.
const windowRowSize = 160

// Window computes Calls for the rows of Input, and emits them in the order of the last window.
type Window struct {
	Input Operator
	Calls []plan.WindowCall
	Saved expression.ColumnSet
	// AdjacentKeys, if not empty, is the PARTITION BY of all calls, by which Input is ordered. Only one partition is then in memory.
	AdjacentKeys Keys
}

// windowRow is an input row with its position in one window.
type windowRow struct {
	// values holds the columns Saved, and then the result of each call so far.
	values expression.Row
	// key is the partition's key, whose length is partitionSize, and then the key of the window's order.
	key           []byte
	partitionSize int
	// index is the index of the row before the sort, which decides between equal keys.
	index int
	// orderValue is set for a RANGE frame with an offset.
	orderValue sqlvalue.Datum
	arguments  []sqlvalue.Value
	isCounted  bool
}

// windowRun is one evaluation of a Window.
type windowRun struct {
	*Window
	// rows has unused rows beyond its length.
	rows   []*windowRow
	memory expression.Reservation
	// partitionKeys belongs to the call for which rows are being prepared.
	partitionKeys Keys
	// external sorts all rows for that call once the memory is exhausted.
	external *externalSort
	inputRow windowRow
	flatRow  expression.Row
}

// Run implements Operator.
func (w *Window) Run(ctx *expression.Context, emit func() error) error {
	run := &windowRun{Window: w}
	defer func() {
		run.memory.Release(ctx)
		run.external.close(ctx)
	}()
	var partitions keyRuns
	var key []byte
	var current expression.Row
	err := w.Input.Run(ctx, func() (err error) {
		if key, err = w.AdjacentKeys.appendKey(ctx, key[:0], false); err == nil && partitions.startsRun(key) && (len(run.rows) > 0 || run.external != nil) {
			current = ctx.AppendRegisters(current[:0], w.Saved)
			err = run.flush(ctx, emit)
			ctx.RestoreRegisters(w.Saved, current)
		}
		if err != nil {
			return err
		}
		return run.addCurrentRow(ctx)
	})
	if err != nil {
		return err
	}
	return run.flush(ctx, emit)
}

func (r *windowRun) addCurrentRow(ctx *expression.Context) error {
	if r.external != nil {
		r.inputRow.values = ctx.AppendRegisters(r.inputRow.values[:0], r.Saved)
		return r.addSpilledRow(ctx, &r.Calls[0], &r.inputRow, false)
	}
	last := len(r.rows)
	if r.rows = slices.Grow(r.rows, 1)[:last+1]; r.rows[last] == nil {
		r.rows[last] = &windowRow{values: make(expression.Row, 0, len(r.Saved)+len(r.Calls))}
	}
	row := r.rows[last]
	row.values = ctx.AppendRegisters(row.values[:0], r.Saved)
	mustSpill, err := r.memory.GrowOrSpillLate(ctx, windowRowSize+expression.EstimateRowSize(row.values)+expression.ValueOverhead*len(r.Calls))
	if mustSpill {
		return r.spillRows(ctx, r.startCall(0), 0)
	}
	return err
}

// startCall precedes prepareRow for the call at index, which it returns.
func (r *windowRun) startCall(index int) *plan.WindowCall {
	if len(r.AdjacentKeys) == 0 {
		r.partitionKeys = NewKeys(r.Calls[index].PartitionBy)
	}
	return &r.Calls[index]
}

// flush computes and emits the buffered rows, which are whole partitions.
func (r *windowRun) flush(ctx *expression.Context, emit func() error) (err error) {
	for i := 0; i < len(r.Calls) && err == nil; i++ {
		if r.external == nil {
			err = r.computeCall(ctx, r.startCall(i))
		}
		if r.external != nil && err == nil {
			err = r.computeSpilledCall(ctx, i, emit)
		}
	}
	for i := 0; i < len(r.rows) && err == nil; i++ {
		err = r.emitRow(ctx, r.rows[i], emit)
	}
	r.rows = r.rows[:0]
	r.memory.Release(ctx)
	return err
}

func (r *windowRun) emitRow(ctx *expression.Context, row *windowRow, emit func() error) error {
	ctx.RestoreRegisters(r.Saved, row.values)
	for i := range r.Calls {
		ctx.Registers[r.Calls[i].Column.ID] = row.values[len(r.Saved)+i]
	}
	clear(row.values)
	return emit()
}

func (r *windowRow) encodeKey(ctx *expression.Context, partitionKeys, orderKeys Keys, ordersByInstant bool) (err error) {
	if r.key, err = partitionKeys.appendKey(ctx, r.key[:0], ordersByInstant); err == nil {
		r.partitionSize = len(r.key)
		r.key, err = orderKeys.appendKey(ctx, r.key, ordersByInstant)
	}
	return err
}

// evaluateOperands computes what call needs of the current row, and returns its size.
func (r *windowRow) evaluateOperands(ctx *expression.Context, call *plan.WindowCall) (size int, err error) {
	hasLimit := func(bound *expression.FrameBound) bool { return bound != nil && bound.Limit != nil }
	r.arguments, r.isCounted, err = call.Function.EvaluateArguments(ctx, r.arguments[:0])
	if err == nil && (hasLimit(call.Frame.Start) || hasLimit(call.Frame.End)) {
		r.orderValue, err = call.OrderBy[0].Value.Eval(ctx)
	}
	for _, argument := range r.arguments {
		size += 2*expression.ValueOverhead + expression.EstimateContentSize(argument.Datum)
	}
	return size + cap(r.key), err
}

// prepareRow computes the key and the operands of row, and returns their size.
func (r *windowRun) prepareRow(ctx *expression.Context, call *plan.WindowCall, row *windowRow) (size int, err error) {
	ctx.RestoreRegisters(r.Saved, row.values)
	if err := row.encodeKey(ctx, r.partitionKeys, call.OrderBy, true); err != nil {
		return 0, err
	}
	return row.evaluateOperands(ctx, call)
}

// hasPeersByLocalTime reports whether the sorted rows need other keys, because adjacent rows with one local time are peers.
func hasPeersByLocalTime(ctx *expression.Context, partitionKeys Keys, call *plan.WindowCall) bool {
	return partitionKeys.dependOnInstants(ctx) || Keys(call.OrderBy).dependOnInstants(ctx)
}

// computeCall sorts the rows for call, and appends its result to each. If the memory is exhausted, it spills the rows instead.
func (r *windowRun) computeCall(ctx *expression.Context, call *plan.WindowCall) error {
	var inputMemory expression.Reservation
	defer inputMemory.Release(ctx)
	for index, row := range r.rows {
		row.index = index
		size, err := r.prepareRow(ctx, call, row)
		if err != nil {
			return err
		}
		if mustSpill, err := inputMemory.GrowOrSpillLate(ctx, size); err != nil {
			return err
		} else if mustSpill {
			inputMemory.Release(ctx)
			return r.spillRows(ctx, call, index+1)
		}
	}
	slices.SortFunc(r.rows, func(a, b *windowRow) int { return cmp.Or(bytes.Compare(a.key, b.key), a.index-b.index) })
	if hasPeersByLocalTime(ctx, r.partitionKeys, call) {
		for _, row := range r.rows {
			ctx.RestoreRegisters(r.Saved, row.values)
			ctx.FailWith(row.encodeKey(ctx, r.partitionKeys, call.OrderBy, false))
		}
	}
	err := ctx.TakeError()
	for rows := r.rows; len(rows) > 0 && err == nil; {
		size := 1
		for size < len(rows) && bytes.HasPrefix(rows[size].key, rows[0].key[:rows[0].partitionSize]) {
			size++
		}
		current := newPartition(ctx, call, rows[:size])
		rows, err = rows[size:], current.computeResults(func(row *windowRow, result sqlvalue.Datum) error {
			row.values = append(row.values, result)
			return r.memory.Grow(ctx, expression.EstimateContentSize(result))
		})
	}
	return err
}
