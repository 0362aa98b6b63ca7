package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// MySQL updates the first table of a join while it reads the join, unless it could then meet its own rows. For each other target, it evaluates
// the values for every joined row, and writes the first ones after the join. A value shows the difference if it is volatile, or reads an
// assigned column of the first table.

// orderJoinedValues makes change, an UPDATE with a join, evaluate such values when MySQL does. With hasEarlyValues, a subquery
// reads a target, so that no write may precede the end of the join.
func (p *writePlanner) orderJoinedValues(change *rowChange, bound *plan.Change, hasEarlyValues bool) {
	order, joined := newJoinOrder(bound.Input), joinedTables{schema: p.schema}
	joined.addNode(bound.Input)
	first := order.takeScan(order.isConstant)
	isConstant := first != nil
	if !isConstant {
		first = order.takeScan(order.isOnlyCandidate)
	}
	callsFunction := slices.ContainsFunc(listAssignedValues(bound.Targets), func(e plan.Expression) bool { return expression.Contains(e, isVolatileStoredCall) })
	isDelayed := func(table plan.Target) bool {
		return first != nil && first != table.Scan || order.hasPrerequisite(table.Scan) || followsStraightJoin(bound.Input, table.Scan) ||
			joined.isReadTwice(bound.Input, table.Scan.Table) || assignsPrimaryKey(table)
	}
	if i := findTarget(bound, first); i >= 0 && !isDelayed(bound.Targets[i]) && len(bound.Targets) > 1 && !hasEarlyValues && joined.materialized == nil {
		var assigned expression.ColumnSet
		for _, a := range bound.Targets[i].Assignments {
			assigned = assigned.Union(expression.NewColumnSet(first.Output[a.ColumnIndex]))
		}
		reread := assigned.Intersection(expression.ListColumns(listAssignedValues(slices.Delete(slices.Clone(bound.Targets), i, i+1))...))
		isSelected := maySelectByColumns(first, assigned, joined.expressions)
		equal := addEqualColumns(assigned, order.conditions)
		isSemiJoined := slices.ContainsFunc(order.conditions, func(e plan.Expression) bool {
			return mayBecomeSemiJoin(e) && expression.ListColumns(e).Intersects(equal)
		})
		filters := slices.DeleteFunc(slices.Clone(joined.expressions), func(e plan.Expression) bool { return !isSemiJoined && joined.isTestedOnce(e, first, isConstant) })
		if callsFunction && !isSelected || len(reread) > 0 && !maySelectByColumns(first, assigned, filters) {
			change.targets[i].isImmediate, change.buffersJoin = true, isSelected
			change.rereadColumns, change.rereadBinding = reread, newRowBinding(first.Table, first.Output, reread)
		}
	}
	for _, scan := range joined.scans {
		i := findTarget(bound, scan)
		if i < 0 {
			continue
		}
		for j := range change.targets[i].assignments {
			if a := &change.targets[i].assignments[j]; a.value == nil && (scan != first || isDelayed(bound.Targets[i])) {
				a.isBuffered = true
			}
		}
		if change.joinedTargets = append(change.joinedTargets, i); isDelayed(bound.Targets[i]) {
			p.extractJoinedValues(change, &change.targets[i], callsFunction)
		}
	}
}

// isTestedOnce reports whether MySQL evaluates condition only once for a row of first: with that constant table, or as the key of a lookup.
func (j *joinedTables) isTestedOnce(condition plan.Expression, first *plan.Scan, isConstant bool) bool {
	columns := expression.NewColumnSet(first.Output...)
	return isConstant && expression.ListColumns(condition).IsSubsetOf(columns) || slices.ContainsFunc(j.scans, func(scan *plan.Scan) bool {
		kind := getLookupKind(scan, []plan.Expression{condition}, columns)
		return scan != first && (kind == uniqueLookup || kind == prefixLookup && isConstant)
	})
}

// findTarget returns the index of scan among the targets of change, or -1.
func findTarget(change *plan.Change, scan *plan.Scan) int {
	return slices.IndexFunc(change.Targets, func(t plan.Target) bool { return t.Scan == scan })
}

// extractJoinedValues moves the values of delayed that may change during the join to its joinedValues.
func (p *writePlanner) extractJoinedValues(change *rowChange, delayed *target, callsFunction bool) {
	for i, a := range delayed.assignments {
		if a.value != nil && (expression.IsVolatile(a.value) || callsFunction && expression.Contains(a.value, isUserVariable) ||
			expression.ListColumns(a.value).Intersects(change.rereadColumns)) {
			column := p.builder.NewColumn(a.value.Type())
			delayed.joinedValues, delayed.assignments[i].value = append(delayed.joinedValues, plan.Definition{Column: column, Value: a.value}), column
			change.saved = change.saved.Union(expression.NewColumnSet(column))
		}
	}
}

// maySelectByColumns reports whether conditions use one of columns, which belong to scan, for an index range or to find rows of another table.
func maySelectByColumns(scan *plan.Scan, columns expression.ColumnSet, conditions []plan.Expression) bool {
	tested := expression.ListColumns(conditions...)
	return slices.ContainsFunc(columns, func(id expression.ColumnID) bool { return isSearchedPart(scan, id, tested) }) ||
		slices.ContainsFunc(conditions, func(e plan.Expression) bool {
			read := expression.ListColumns(e)
			return read.Intersects(columns) && !read.IsSubsetOf(expression.NewColumnSet(scan.Output...))
		})
}

// listAssignedValues omits DEFAULT.
func listAssignedValues(targets []plan.Target) (values []plan.Expression) {
	for _, table := range targets {
		for _, a := range table.Assignments {
			if a.Value != nil {
				values = append(values, a.Value)
			}
		}
	}
	return values
}

func assignsPrimaryKey(table plan.Target) bool {
	return slices.ContainsFunc(table.Scan.Table.Primary.Parts, func(part catalog.IndexPart) bool {
		return slices.ContainsFunc(table.Assignments, func(a plan.Assignment) bool { return a.ColumnIndex == part.Column })
	})
}

// joinedRows is an executor.Operator that updates the immediate target, and evaluates the joinedValues, before it emits a joined row.
type joinedRows struct{ *changeRun }

func (j joinedRows) Run(ctx *expression.Context, emit func() error) error {
	visit := func() error {
		if err := j.evaluateJoinedRow(ctx); err != nil {
			return err
		}
		return emit()
	}
	if j.buffersJoin {
		return executor.RunBuffered(ctx, j.input, j.saved, visit)
	}
	return j.input.Run(ctx, visit)
}

func (j joinedRows) evaluateJoinedRow(ctx *expression.Context) (err error) {
	defer ctx.RestoreRegisters(j.rereadColumns, ctx.AppendRegisters(nil, j.rereadColumns))
	for _, index := range j.joinedTargets {
		current := &j.targets[index]
		switch {
		case j.getCurrentRow(ctx, index) == nil:
			continue
		case current.isImmediate:
			err = j.visitRow(ctx, index)
		case len(current.joinedValues) > 0 && len(j.rereadColumns) > 0:
			err = j.rereadImmediateRow(ctx)
		}
		for i := 0; i < len(current.joinedValues) && err == nil; i++ {
			item := current.joinedValues[i]
			ctx.Registers[item.Column.ID], err = item.Value.Eval(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rereadImmediateRow loads rereadColumns with the values that this or an earlier joined row has stored.
func (j joinedRows) rereadImmediateRow(ctx *expression.Context) error {
	row := j.getCurrentRow(ctx, slices.IndexFunc(j.targets, func(t target) bool { return t.isImmediate }))
	if row == nil {
		return nil
	}
	current, err := j.writer.rereadCompleteRow(ctx, row.Table, row.PrimaryKey)
	if current == nil || err != nil {
		return err
	}
	return j.rereadBinding.load(ctx, current)
}
