package dml

import (
	"bytes"
	"hash/maphash"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/rowcodec"
)

var errPlanDependentDeletion = sqlerror.NewUnsupported("a joined DELETE whose own cascades change the result of its EXISTS or IN; select the keys first")

var errPostponedDeletion = sqlerror.NewUnsupported("this joined DELETE, whose own cascades change its other targets; delete from one table at a time")

// validatePostponedDeletion fails if MySQL might not have joined row, because a cascade has changed it to current, or has deleted
// only some rows of the later targets. current is nil if a cascade has deleted row.
func (r *changeRun) validatePostponedDeletion(targetIndex int, row *executor.StoredRow, current rowcodec.Row) error {
	if r.postponedCount == 0 || targetIndex == 0 {
		return nil
	}
	r.hasUncascadedRow = r.hasUncascadedRow || current != nil
	if r.hasUncascadedRow && (current == nil || r.vanishedCount > 0 || !rowcodec.EqualRows(row.Table, current, row.Cells)) {
		return errPostponedDeletion
	}
	return nil
}

// deleteJoinedRows executes a DELETE with a join, in the order that interleaveDeletion has chosen.
func (r *changeRun) deleteJoinedRows(ctx *expression.Context) error {
	keys, saved := executor.NewKeys([]*plan.Column{r.rowKey}), r.saved.Union(expression.NewColumnSet(r.rowKey))
	rows := executor.Sort{Input: &executor.Distinct{Input: delayedRows{r}, Keys: keys, Saved: saved}, Keys: keys, Saved: saved}
	previousIndex := 0
	return rows.Run(ctx, func() error {
		index := r.getKeyedTarget(ctx)
		// The first row of a postponed target is in the joined row that starts the cascades.
		if index > previousIndex && index < r.postponedCount {
			previousIndex = index
			return r.deleteImmediateRow(ctx, r.getCurrentRow(ctx, index))
		}
		return r.visitRow(ctx, index)
	})
}

// delayedRows is an executor.Operator that deletes the immediate targets of each joined row, and then sets rowKey for each other target.
type delayedRows struct{ *changeRun }

func (d delayedRows) Run(ctx *expression.Context, emit func() error) (err error) {
	var expected uint64
	seed := maphash.MakeSeed()
	if d.dependsOnPlan { // Without deletions, the join has the rows of the plan that materializes its subqueries.
		if expected, err = d.runJoin(ctx, seed, func(int) error { return nil }); err != nil {
			return err
		}
	}
	actual, err := d.runJoin(ctx, seed, func(index int) error {
		if index < d.immediateCount {
			return d.deleteImmediateRow(ctx, d.getCurrentRow(ctx, index))
		}
		return d.emitTarget(ctx, index, emit)
	})
	if err == nil && d.dependsOnPlan && actual != expected {
		return errPlanDependentDeletion
	}
	return err
}

// runJoin calls visit for each target of each joined row, unless it has no row or repeats its previous one. It returns a checksum of the
// visited keys of the first target.
func (d delayedRows) runJoin(ctx *expression.Context, seed maphash.Seed, visit func(targetIndex int) error) (checksum uint64, err error) {
	previousKeys := make([][]byte, len(d.targets))
	err = d.input.Run(ctx, func() error {
		for index, previousKey := range previousKeys {
			row := d.getCurrentRow(ctx, index)
			if row == nil || bytes.Equal(row.PrimaryKey, previousKey) {
				continue
			}
			if previousKeys[index] = row.PrimaryKey; index == 0 {
				checksum += maphash.Bytes(seed, row.PrimaryKey)
			}
			if err := visit(index); err != nil {
				return err
			}
		}
		return nil
	})
	return checksum, err
}

// deleteImmediateRow counts row and fires its triggers, as in MySQL, even if another target of the same joined row has cascaded to it.
func (r *changeRun) deleteImmediateRow(ctx *expression.Context, row *executor.StoredRow) error {
	r.writer.rowNumber++
	isWritten, err := r.writer.writeRow(ctx, func() error { return r.writer.deleteRowWithTriggers(ctx, row.Table, row.PrimaryKey, row.Cells) })
	if isWritten {
		r.changedCount++
	}
	return err
}
