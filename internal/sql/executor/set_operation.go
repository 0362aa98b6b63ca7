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

// Intersection is INTERSECT ALL or EXCEPT ALL of two inputs that set the registers of Keys.
type Intersection struct {
	Left, Right Operator
	Keys        Keys
	IsExcept    bool
}

// Run implements Operator.
func (i *Intersection) Run(ctx *expression.Context, emit func() error) error {
	var memory expression.Reservation
	defer memory.Release(ctx)
	var key []byte
	counts := map[string]int{}
	err := i.Right.Run(ctx, func() (err error) {
		if key, err = i.Keys.appendKey(ctx, key[:0], ctx.CopiesInstants()); err != nil {
			return err
		}
		if counts[string(key)]++; counts[string(key)] > 1 {
			return nil
		}
		return memory.Grow(ctx, len(key)+expression.EntryOverhead)
	})
	if err != nil {
		return err
	}
	return i.Left.Run(ctx, func() (err error) {
		key, err = i.Keys.appendKey(ctx, key[:0], ctx.CopiesInstants())
		isMatched := counts[string(key)] > 0
		if isMatched {
			counts[string(key)]--
		}
		if err != nil || isMatched == i.IsExcept {
			return err
		}
		return emit()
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
