package dml

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
)

// targetSet has a bit for each index of rowChange.targets. A join has at most 61 tables.
type targetSet uint64

func (s targetSet) contains(index int) bool { return s&(1<<index) != 0 }

// visitedRows maps a primary key to the targets that have written its row.
type visitedRows struct {
	targets map[string]targetSet
	memory  expression.Reservation
}

func (v *visitedRows) add(ctx *expression.Context, primaryKey []byte, targetIndex int) error {
	if v.targets == nil {
		v.targets = map[string]targetSet{}
	}
	v.targets[string(primaryKey)] |= 1 << targetIndex
	return v.memory.Grow(ctx, expression.EntryOverhead+len(primaryKey))
}

// targetRows is an executor.Operator that sets rowKey for each target of each joined row. As in MySQL, it finishes one target
// before the next.
type targetRows struct{ *changeRun }

func (t targetRows) Run(ctx *expression.Context, emit func() error) error {
	if len(t.targets) == 1 {
		return joinedRows(t).Run(ctx, func() error { return t.emitTarget(ctx, 0, emit) })
	}
	return executor.RunInPasses(ctx, joinedRows(t), t.saved, len(t.targets), func(index int) error { return t.emitTarget(ctx, index, emit) })
}

// checkOverwrite refuses an update from before to after that changes a column which one of earlier has assigned in the same row.
// The value that remains in MySQL depends on the order in which it writes the tables.
func (c *rowChange) checkOverwrite(table *catalog.Table, earlier targetSet, before, after rowcodec.Row) error {
	for index, other := range c.targets {
		if !earlier.contains(index) {
			continue
		}
		for _, a := range other.assignments {
			if !rowcodec.Equal(&table.Columns[a.columnIndex].Type, before[a.columnIndex], after[a.columnIndex]) {
				return sqlerror.NewUnsupported("an UPDATE that assigns different values to one column of a row through two aliases of its table")
			}
		}
	}
	return nil
}
