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
	// The row's peers are those from peerStart up to peerEnd in its partition.
	peerStart, peerEnd int
}

// windowRun is one evaluation of a Window.
type windowRun struct {
	*Window
	// rows has unused rows beyond its length.
	rows   []*windowRow
	memory expression.Reservation
}

// Run implements Operator.
func (w *Window) Run(ctx *expression.Context, emit func() error) error {
	run := &windowRun{Window: w}
	defer run.memory.Release(ctx)
	var partitions keyRuns
	var key []byte
	var current expression.Row
	err := w.Input.Run(ctx, func() (err error) {
		if key, err = w.AdjacentKeys.appendKey(ctx, key[:0], false); err == nil && partitions.startsRun(key) && len(run.rows) > 0 {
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
	last := len(r.rows)
	if r.rows = slices.Grow(r.rows, 1)[:last+1]; r.rows[last] == nil {
		r.rows[last] = &windowRow{values: make(expression.Row, 0, len(r.Saved)+len(r.Calls))}
	}
	row := r.rows[last]
	row.values = ctx.AppendRegisters(row.values[:0], r.Saved)
	return r.memory.Grow(ctx, windowRowSize+expression.EstimateRowSize(row.values)+expression.ValueOverhead*len(r.Calls))
}

// flush computes and emits the buffered rows, which are whole partitions.
func (r *windowRun) flush(ctx *expression.Context, emit func() error) (err error) {
	for i := 0; i < len(r.Calls) && err == nil; i++ {
		err = r.computeCall(ctx, &r.Calls[i])
	}
	for i := 0; i < len(r.rows) && err == nil; i++ {
		values := r.rows[i].values
		ctx.RestoreRegisters(r.Saved, values)
		for j := range r.Calls {
			ctx.Registers[r.Calls[j].Column.ID] = values[len(r.Saved)+j]
		}
		clear(values)
		err = emit()
	}
	r.rows = r.rows[:0]
	r.memory.Release(ctx)
	return err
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

// computeCall sorts the rows for call, and appends its result to each.
func (r *windowRun) computeCall(ctx *expression.Context, call *plan.WindowCall) error {
	var partitionKeys Keys
	if len(r.AdjacentKeys) == 0 {
		partitionKeys = NewKeys(call.PartitionBy)
	}
	var inputMemory expression.Reservation
	defer inputMemory.Release(ctx)
	for index, row := range r.rows {
		row.index = index
		ctx.RestoreRegisters(r.Saved, row.values)
		if err := row.encodeKey(ctx, partitionKeys, call.OrderBy, true); err != nil {
			return err
		}
		size, err := row.evaluateOperands(ctx, call)
		if err = cmp.Or(err, inputMemory.Grow(ctx, size)); err != nil {
			return err
		}
	}
	slices.SortFunc(r.rows, func(a, b *windowRow) int { return cmp.Or(bytes.Compare(a.key, b.key), a.index-b.index) })
	if partitionKeys.dependOnInstants(ctx) || Keys(call.OrderBy).dependOnInstants(ctx) { // Adjacent rows with one local time are peers.
		for _, row := range r.rows {
			ctx.RestoreRegisters(r.Saved, row.values)
			ctx.FailWith(row.encodeKey(ctx, partitionKeys, call.OrderBy, false))
		}
	}
	for rows := r.rows; len(rows) > 0 && !ctx.HasFailed(); {
		size := 1
		for size < len(rows) && bytes.HasPrefix(rows[size].key, rows[0].key[:rows[0].partitionSize]) {
			size++
		}
		current := partition{ctx: ctx, State: ctx.State, Aggregate: call.Function, call: call, rows: rows[:size]}
		current.findPeers()
		for i := 0; i < size && !ctx.HasFailed(); i++ {
			result := current.compute(i)
			if t := call.Function.Type; call.Function.RoundsResult {
				result = ctx.ConvertStored(sqlvalue.Value{Type: t, Datum: result})
			}
			rows[i].values = append(rows[i].values, result)
			ctx.FailWith(cmp.Or(ctx.CheckProgress(), r.memory.Grow(ctx, expression.EstimateContentSize(result))))
		}
		rows = rows[size:]
	}
	return ctx.TakeError()
}
