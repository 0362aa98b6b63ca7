package dml

import (
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/rowcodec"
)

// changeRun is the state of one execution of a rowChange.
type changeRun struct {
	*rowChange
	writer *Writer
	// vanishedCount counts the matched rows that a referential action deleted first.
	matchedCount, changedCount, vanishedCount uint64
	// visited has the rows that another alias of their table can reach, or that have moved within a scanned index.
	visited       visitedRows
	isInterleaved bool
	// hasUncascadedRow is true once validatePostponedDeletion has seen a row that no cascade deleted.
	hasUncascadedRow bool
}

func (c *rowChange) changeRows(ctx *expression.Context, writer *Writer) (Outcome, error) {
	writer.ignoresErrors = c.ignoresErrors
	writer.runsPrograms = slices.ContainsFunc(c.targets, func(t target) bool { return c.feedback.runsPrograms(writer.Catalog, t.operands.table) })
	run := changeRun{rowChange: c, writer: writer, isInterleaved: c.feedback.isInterleaved(writer.Catalog)}
	defer run.visited.memory.Release(ctx)
	err := run.visitRows(ctx)
	outcome := Outcome{AffectedRows: run.changedCount}
	if matchedCount := run.matchedCount - run.vanishedCount; c.targets[0].assignments != nil {
		if outcome.Info = fmt.Sprintf("Rows matched: %d  Changed: %d", matchedCount, run.changedCount); writer.CountsFoundRows {
			outcome.AffectedRows = matchedCount
		}
	}
	return outcome, err
}

func (r *changeRun) visitRows(ctx *expression.Context) error {
	if r.rowKey == nil {
		return r.feedback.run(ctx, r.writer.Catalog, r.input, r.saved, func() error { return r.visitRow(ctx, 0) })
	}
	if r.targets[0].assignments == nil {
		return r.deleteJoinedRows(ctx)
	}
	rows := &executor.Distinct{Input: targetRows{r}, Keys: executor.NewKeys([]*plan.Column{r.rowKey}), Saved: r.saved}
	if len(r.targets) == 1 {
		return executor.RunBuffered(ctx, rows, r.saved, func() error { return r.visitRow(ctx, 0) })
	}
	rows.Saved = r.saved.Union(expression.NewColumnSet(r.rowKey))
	return rows.Run(ctx, func() error { return r.visitRow(ctx, r.getKeyedTarget(ctx)) })
}

// emitTarget sets rowKey and calls emit, unless the target with the given index has no current row.
func (r *changeRun) emitTarget(ctx *expression.Context, index int, emit func() error) error {
	row := r.getCurrentRow(ctx, index)
	if row == nil {
		return nil
	}
	ctx.Registers[r.rowKey.ID] = string(rune(index)) + string(getAscendingKey(row))
	return emit()
}

// getAscendingKey returns a unique key of row that sorts by the ascending first column of its primary key, as MySQL's row references do.
func getAscendingKey(row *executor.StoredRow) []byte {
	if row.Table.HasRowID() || !row.Table.Primary.Parts[0].Descending {
		return row.PrimaryKey
	}
	key := slices.Clone(row.PrimaryKey)
	for i := range key {
		key[i] = ^key[i]
	}
	return key
}

// getCurrentRow returns nil if an outer join has no row of the target with the given index.
func (r *changeRun) getCurrentRow(ctx *expression.Context, index int) *executor.StoredRow {
	row, _ := ctx.Registers[r.targets[index].storedRow].(*executor.StoredRow)
	return row
}

// getKeyedTarget returns the index of the target in rowKey.
func (r *changeRun) getKeyedTarget(ctx *expression.Context) int {
	return int(ctx.Registers[r.rowKey.ID].(string)[0])
}

// visitRow writes the current row of the target with the given index.
func (r *changeRun) visitRow(ctx *expression.Context, index int) error {
	row := r.getCurrentRow(ctx, index)
	if row == nil {
		return nil
	}
	r.writer.rowNumber++
	earlier := r.visited.targets[string(row.PrimaryKey)]
	if earlier.contains(index) || earlier != 0 && r.targets[index].assignments == nil {
		return nil
	}
	if r.targets[index].sharesTable || r.targets[index].isImmediate {
		if err := r.visited.add(ctx, row.PrimaryKey, index); err != nil {
			return err
		}
	}
	var isChanged bool
	isWritten, err := r.writer.writeRow(ctx, func() (err error) {
		isChanged, err = r.changeRow(ctx, index, earlier, row)
		return err
	})
	if r.matchedCount++; isWritten && isChanged {
		r.changedCount++
	}
	return err
}

func (r *changeRun) changeRow(ctx *expression.Context, index int, earlier targetSet, row *executor.StoredRow) (isChanged bool, err error) {
	w, current := r.writer, &r.targets[index]
	var before rowcodec.Row
	if earlier != 0 {
		before, err = w.rereadCompleteRow(ctx, row.Table, row.PrimaryKey)
	} else {
		before, err = w.refreshRow(ctx, row.Table, row.PrimaryKey, row.Cells)
	}
	if err == nil {
		err = r.validatePostponedDeletion(index, row, before)
	}
	if before == nil || err != nil {
		r.vanishedCount++
		return false, err
	}
	if row.Encoded != nil && r.rowKey == nil {
		w.Transaction.RestoreLastRead(row.Table, row.PrimaryKey, row.Encoded)
	}
	if current.assignments == nil {
		return true, w.deleteRowWithTriggers(ctx, row.Table, row.PrimaryKey, before)
	}
	rules, err := w.Host.GetRules(ctx, row.Table)
	if len(r.targets) > 1 { // The assignments of one table of a join do not see those of another.
		defer ctx.RestoreRegisters(r.saved, ctx.AppendRegisters(nil, r.saved))
	} else if err == nil && !rowcodec.EqualRows(row.Table, before, row.Cells) {
		err = current.operands.load(ctx, before)
	}
	if err != nil {
		return false, err
	}
	after, assigned, err := w.applyAssignments(ctx, rules, current.assignments, before)
	if err == nil {
		err = r.checkOverwrite(row.Table, earlier, before, after)
	}
	if err != nil {
		return false, err
	}
	isChanged, err = w.modifyRow(ctx, rules, row.PrimaryKey, before, after, assigned, !w.RejectsNull)
	if isChanged && err == nil && r.isInterleaved {
		err = r.recordMovedRow(ctx, row, after)
	}
	return isChanged, err
}

// recordMovedRow keeps a later range of the scan from updating a row again whose key a trigger has changed.
func (r *changeRun) recordMovedRow(ctx *expression.Context, row *executor.StoredRow, after rowcodec.Row) error {
	if slices.ContainsFunc(r.searchedIndexes, func(index *catalog.Index) bool {
		return slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
			return !rowcodec.Equal(&row.Table.Columns[part.Column].Type, row.Cells[part.Column], after[part.Column])
		})
	}) {
		primaryKey := row.PrimaryKey
		if !row.Table.HasRowID() {
			primaryKey = rowcodec.AppendPrimaryKey(nil, row.Table, after)
		}
		return r.visited.add(ctx, primaryKey, 0)
	}
	return nil
}
