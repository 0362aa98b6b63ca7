package executor

import (
	"cmp"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
)

// Concatenation is UNION ALL of two inputs that set the same registers.
type Concatenation struct{ Left, Right Operator }

// Run implements Operator.
func (c *Concatenation) Run(ctx *expression.Context, emit func() error) error {
	if err := c.Left.Run(ctx, emit); err != nil {
		return err
	}
	return c.Right.Run(ctx, emit)
}

// Intersection is INTERSECT ALL or EXCEPT ALL of two inputs that set the registers of Keys, which are Saved. It keeps the order of Left.
type Intersection struct {
	Left, Right Operator
	Keys        Keys
	Saved       expression.ColumnSet
	IsExcept    bool
}

// intersectionRun is one evaluation of an Intersection.
type intersectionRun struct {
	*Intersection
	key []byte
	// counts has the unmatched rows of Right for each key.
	counts map[string]int64
	memory expression.Reservation
	// byKey replaces counts once the memory is exhausted. For each key it has counts of Right, as rows of one column, and then
	// the rows of Left, each followed by its sequence number.
	byKey *externalSort
}

// Run implements Operator.
func (i *Intersection) Run(ctx *expression.Context, emit func() error) error {
	r := &intersectionRun{Intersection: i, counts: map[string]int64{}}
	defer func() {
		r.memory.Release(ctx)
		r.byKey.close(ctx)
	}()
	if err := r.visitKeys(ctx, i.Right, func() error { return r.countKey(ctx) }); err != nil {
		return err
	}
	if r.byKey != nil {
		return r.mergeInputs(ctx, emit)
	}
	return r.visitKeys(ctx, i.Left, func() error {
		isMatched := r.counts[string(r.key)] > 0
		if isMatched {
			r.counts[string(r.key)]--
		}
		if isMatched == i.IsExcept {
			return nil
		}
		return emit()
	})
}

// visitKeys sets key for each row of input, and calls visit.
func (r *intersectionRun) visitKeys(ctx *expression.Context, input Operator, visit func() error) error {
	return input.Run(ctx, func() (err error) {
		if r.key, err = r.Keys.appendKey(ctx, r.key[:0], ctx.CopiesInstants()); err != nil {
			return err
		}
		return visit()
	})
}

func (r *intersectionRun) countKey(ctx *expression.Context) error {
	if r.byKey != nil {
		return r.byKey.add(ctx, r.key, expression.Row{int64(1)})
	}
	if r.counts[string(r.key)]++; r.counts[string(r.key)] > 1 {
		return nil
	}
	mustSpill, err := r.memory.GrowOrSpillLate(ctx, len(r.key)+expression.EntryOverhead)
	if !mustSpill {
		return err
	}
	r.memory.Release(ctx)
	if r.byKey, err = newExternalSort(ctx); err != nil {
		return err
	}
	for key, count := range r.counts {
		if err := r.byKey.add(ctx, []byte(key), expression.Row{count}); err != nil {
			return err
		}
	}
	r.counts = nil
	return nil
}

func (r *intersectionRun) mergeInputs(ctx *expression.Context, emit func() error) error {
	var row expression.Row
	if err := r.visitKeys(ctx, r.Left, func() error {
		row = append(ctx.AppendRegisters(row[:0], r.Saved), r.byKey.rowCount)
		return r.byKey.add(ctx, r.key, row)
	}); err != nil {
		return err
	}
	return emitInSequence(ctx, r.Saved, emit, func(addRow func(expression.Row) error) error {
		var keys keyRuns
		var count int64
		return r.byKey.visitRows(ctx, func(key []byte, row expression.Row) error {
			if keys.startsRun(key) {
				count = 0
			}
			if len(row) == 1 {
				count += row[0].(int64)
			} else if count--; (count >= 0) != r.IsExcept {
				return addRow(row)
			}
			return nil
		})
	})
}

// Recursion runs Step again as long as its previous run added rows. Seed and Step set the registers of Keys, which are Columns.
type Recursion struct {
	Seed, Step Operator
	IsDistinct bool
	Keys       Keys
	Columns    []expression.ColumnID
	Working    expression.ColumnID
}

// workingTable is the value of the register Recursion.Working.
type workingTable struct {
	rows   []expression.Row
	memory expression.Reservation
}

// Run implements Operator.
func (r *Recursion) Run(ctx *expression.Context, emit func() error) error {
	setting, err := ctx.Session.ReadVariable(ctx, "cte_max_recursion_depth", false)
	if err != nil {
		return err
	}
	maxDepth, _ := expression.ToUnsigned(setting)
	seen := keySet{keys: map[string]struct{}{}}
	var working, added workingTable
	defer seen.memory.Release(ctx)
	defer working.memory.Release(ctx)
	defer added.memory.Release(ctx)
	addRow := func() (err error) {
		if r.IsDistinct {
			if isSeen, err := seen.contains(ctx, r.Keys); isSeen || err != nil {
				return err
			}
			seen.keys[string(seen.key)], err = struct{}{}, seen.memory.Grow(ctx, len(seen.key)+expression.EntryOverhead)
		}
		row := ctx.AppendRegisters(nil, r.Columns)
		if added.rows, err = append(added.rows, row), cmp.Or(err, added.memory.Grow(ctx, expression.EstimateRowSize(row))); err != nil {
			return err
		}
		return emit()
	}
	err = r.Seed.Run(ctx, addRow)
	for depth := uint64(1); err == nil && len(added.rows) > 0; depth++ {
		if depth > maxDepth {
			return sqlerror.New(sqlerror.CTEMaxRecursionDepth, "Recursive query aborted after %d iterations. Try increasing @@cte_max_recursion_depth to a larger value.", depth)
		}
		working.memory.Release(ctx)
		// Each iteration has another pointer, by which a HashLookup sees that its table is stale.
		working, added, ctx.Registers[r.Working] = added, workingTable{}, &workingTable{rows: added.rows}
		err = cmp.Or(r.Step.Run(ctx, addRow), ctx.CheckProgress())
	}
	return err
}

// WorkingScan emits the rows that the previous run of a Recursion added.
type WorkingScan struct {
	Working expression.ColumnID
	Columns []expression.ColumnID
}

// Run implements Operator.
func (w *WorkingScan) Run(ctx *expression.Context, emit func() error) error {
	for _, row := range ctx.Registers[w.Working].(*workingTable).rows {
		ctx.RestoreRegisters(w.Columns, row)
		if err := cmp.Or(emit(), ctx.CheckProgress()); err != nil {
			return err
		}
	}
	return nil
}
