package executor

import (
	"cmp"
	"errors"
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Join runs Right for each row of Left. Right may read the registers of Left: it is then an index lookup, a HashLookup or a lateral table.
type Join struct {
	Kind        plan.JoinKind
	Left, Right Operator
	// Guards read no column of Right, which does not run for a row that fails them.
	Guards, Conditions []expression.Expression
	// Nullable has the columns of Right that an outer join sets to NULL.
	Nullable expression.ColumnSet
	// Method names the kind of Right for EXPLAIN.
	Method string
}

var errMatchFound = errors.New("the join needs no further match")

// Run implements Operator.
func (j *Join) Run(ctx *expression.Context, emit func() error) error {
	hasMatch := false
	visitRight := func() error {
		if isTrue, err := expression.TestConditions(ctx, j.Conditions); !isTrue {
			return err
		}
		if hasMatch = true; j.Kind.IsPartial() {
			return errMatchFound
		}
		return emit()
	}
	return j.Left.Run(ctx, func() error {
		hasMatch = false
		mayMatch, err := expression.TestConditions(ctx, j.Guards)
		if mayMatch {
			err = j.Right.Run(ctx, visitRight)
		}
		switch {
		case err != nil && (!j.Kind.IsPartial() || !errors.Is(err, errMatchFound)):
			return err
		case j.Kind == plan.InnerJoin || hasMatch != (j.Kind == plan.SemiJoin):
			return nil
		}
		for _, id := range j.Nullable {
			ctx.Registers[id] = nil
		}
		return emit()
	})
}

// HashKey is an equality between the current registers and the rows of a HashLookup.
type HashKey struct {
	Probe, Build expression.Expression
	Comparator   expression.Comparator
}

// HashLookup emits at least the rows of Input that satisfy Keys, or all rows if it has none. It reads Input into a hash table, which it
// keeps as long as the columns Outer are unchanged.
type HashLookup struct {
	Input        Operator
	Keys         []HashKey
	Saved, Outer expression.ColumnSet
}

// hashTable chains the rows of each key in their input order.
type hashTable struct {
	// chainIndexes maps a key to its index in chains.
	chainIndexes map[string]int32
	chains       []rowChain
	// Row i has its values at i*len(Saved), and is followed in its chain by row successors[i], or by none if that is 0.
	values     expression.Row
	successors []int32
	// spilled, unless nil, holds all rows instead. hasCleanup says that the end of the execution closes it.
	spilled    expression.SpilledHashTable
	hasCleanup bool

	outerValues expression.Row
	isComplete  bool
	key         []byte
	memory      expression.Reservation
}

type rowChain struct{ first, last int32 }

// getFilledTable also returns the table if it is incomplete because of an error.
func (h *HashLookup) getFilledTable(ctx *expression.Context) (*hashTable, error) {
	table, _ := expression.GetCached(ctx, h, func() (*hashTable, error) { return new(hashTable), nil }) // The function cannot fail.
	if !table.isComplete || !hasRegisterValues(ctx, h.Outer, table.outerValues) {
		return table, h.fill(ctx, table)
	}
	return table, nil
}

// Run implements Operator.
func (h *HashLookup) Run(ctx *expression.Context, emit func() error) error {
	table, err := h.getFilledTable(ctx)
	if err != nil {
		return err
	}
	hasNull, err := h.encodeKey(ctx, table, true)
	if saved := h.Saved; table.spilled != nil && !hasNull {
		return table.spilled.VisitMatches(ctx, table.key, func(row expression.Row) error {
			ctx.RestoreRegisters(saved, row)
			return emit()
		})
	}
	index, exists := table.chainIndexes[string(table.key)]
	if err != nil || hasNull || !exists {
		return err
	}
	for row := table.chains[index].first; ; row = table.successors[row] {
		ctx.RestoreRegisters(h.Saved, table.values[int(row)*len(h.Saved):])
		if err := cmp.Or(emit(), ctx.CheckProgress()); err != nil || table.successors[row] == 0 {
			return err
		}
	}
}

func hasRegisterValues(ctx *expression.Context, columns expression.ColumnSet, values expression.Row) bool {
	return slices.EqualFunc(columns, values, func(id expression.ColumnID, value sqlvalue.Datum) bool { return ctx.Registers[id] == value })
}

func (h *HashLookup) encodeKey(ctx *expression.Context, table *hashTable, isProbe bool) (hasNull bool, err error) {
	table.key = table.key[:0]
	for i := range h.Keys {
		key := &h.Keys[i]
		side := key.Build
		if isProbe {
			side = key.Probe
		}
		datum, err := side.Eval(ctx)
		if datum == nil || err != nil {
			return true, err
		}
		if table.key, err = key.Comparator.AppendKey(ctx, table.key, datum, isProbe); err != nil {
			return true, err
		}
	}
	return false, nil
}

func (h *HashLookup) fill(ctx *expression.Context, table *hashTable) error {
	table.release(ctx)
	table.chainIndexes, table.outerValues = map[string]int32{}, ctx.AppendRegisters(nil, h.Outer)
	err := h.Input.Run(ctx, func() error {
		if hasNull, err := h.encodeKey(ctx, table, false); hasNull {
			return err
		}
		if table.spilled != nil {
			table.values = ctx.AppendRegisters(table.values[:0], h.Saved)
			return table.spilled.AddRow(ctx, table.key, table.values)
		}
		row, start := int32(len(table.successors)), len(table.values)
		table.values, table.successors = ctx.AppendRegisters(table.values, h.Saved), append(table.successors, 0)
		if index, exists := table.chainIndexes[string(table.key)]; exists {
			chain := &table.chains[index]
			table.successors[chain.last], chain.last = row, row
		} else {
			table.chainIndexes[string(table.key)], table.chains = int32(len(table.chains)), append(table.chains, rowChain{row, row})
		}
		mustSpill, err := table.memory.GrowOrSpillLate(ctx, len(table.key)+expression.EstimateRowSize(table.values[start:]))
		if mustSpill {
			return table.spillRows(ctx, len(h.Saved))
		}
		return err
	})
	if err == nil && table.spilled != nil {
		err = table.spilled.FinishWriting(ctx)
	}
	table.isComplete = err == nil
	return err
}

func (t *hashTable) spillRows(ctx *expression.Context, columnCount int) (err error) {
	t.memory.Release(ctx)
	if t.spilled, err = NewSpilledHashTable(ctx); err != nil {
		return err
	}
	if !t.hasCleanup {
		t.hasCleanup = true
		ctx.AddCleanup(func() { t.release(ctx) })
	}
	for key, index := range t.chainIndexes {
		for row, hasRow := t.chains[index].first, true; hasRow; row, hasRow = t.successors[row], t.successors[row] != 0 {
			if err := cmp.Or(t.spilled.AddRow(ctx, []byte(key), t.values[int(row)*columnCount:][:columnCount]), ctx.CheckProgress()); err != nil {
				return err
			}
		}
	}
	t.chainIndexes, t.chains, t.values, t.successors = nil, nil, nil, nil
	return nil
}

func (t *hashTable) release(ctx *expression.Context) {
	if t.memory.Release(ctx); t.spilled != nil {
		t.spilled.Close(ctx)
	}
	*t = hashTable{hasCleanup: t.hasCleanup}
}
