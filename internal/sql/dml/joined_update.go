package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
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
	first := order.takeScan(func(operand *joinOperand) bool { return order.isConstant(operand) || order.isOnlyCandidate(operand) })
	callsFunction := slices.ContainsFunc(listAssignedValues(bound.Targets), func(e plan.Expression) bool { return expression.Contains(e, isVolatileStoredCall) })
	for _, scan := range joined.scans {
		i := slices.IndexFunc(bound.Targets, func(t plan.Target) bool { return t.Scan == scan })
		if i < 0 {
			continue
		}
		current, table := &change.targets[i], bound.Targets[i]
		change.joinedTargets = append(change.joinedTargets, i)
		switch {
		case first != nil && first != scan || order.hasPrerequisite(scan) || followsStraightJoin(bound.Input, scan) ||
			joined.isReadTwice(bound.Input, scan.Table) || assignsPrimaryKey(table):
			for j, a := range current.assignments {
				if a.value != nil && (expression.IsVolatile(a.value) || callsFunction && expression.Contains(a.value, isUserVariable) ||
					expression.ListColumns(a.value).Intersects(change.rereadColumns)) {
					column := p.builder.NewColumn(a.value.Type())
					current.joinedValues, current.assignments[j].value = append(current.joinedValues, plan.Definition{Column: column, Value: a.value}), column
					change.saved = change.saved.Union(expression.NewColumnSet(column))
				}
			}
		case first == scan && len(bound.Targets) > 1 && !hasEarlyValues && joined.materialized == nil:
			var assigned expression.ColumnSet
			for _, a := range table.Assignments {
				assigned = assigned.Union(expression.NewColumnSet(scan.Output[a.Position]))
			}
			reread := assigned.Intersection(expression.ListColumns(listAssignedValues(slices.Delete(slices.Clone(bound.Targets), i, i+1))...))
			if (callsFunction || len(reread) > 0) && !maySelectByColumns(scan, assigned, joined.expressions) {
				current.isImmediate, change.rereadColumns, change.rereadBinding = true, reread, newRowBinding(scan.Table, scan.Output, reread)
			}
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
		return slices.ContainsFunc(table.Assignments, func(a plan.Assignment) bool { return a.Position == part.Column })
	})
}

// joinedRows is an executor.Operator that updates the immediate target, and evaluates the joinedValues, before it emits a joined row.
type joinedRows struct{ *changeRun }

func (j joinedRows) Run(ctx *expression.Context, emit func() error) error {
	return j.input.Run(ctx, func() (err error) {
		oldValues := ctx.AppendRegisters(nil, j.rereadColumns)
		for _, index := range j.joinedTargets {
			if j.getCurrentRow(ctx, index) == nil {
				continue
			}
			if j.targets[index].isImmediate {
				if err := j.updateImmediateRow(ctx, index); err != nil {
					return err
				}
			}
			for _, item := range j.targets[index].joinedValues {
				if ctx.Registers[item.Column.ID], err = item.Value.Eval(ctx); err != nil {
					return err
				}
			}
		}
		ctx.RestoreRegisters(j.rereadColumns, oldValues)
		return emit()
	})
}

// updateImmediateRow leaves the new values of rereadColumns in their registers.
func (j joinedRows) updateImmediateRow(ctx *expression.Context, index int) error {
	if err := j.visitRow(ctx, index); err != nil || len(j.rereadColumns) == 0 {
		return err
	}
	row := j.getCurrentRow(ctx, index)
	current, err := j.writer.rereadCompleteRow(ctx, row.Table, row.PrimaryKey)
	if current == nil || err != nil {
		return err
	}
	return j.rereadBinding.load(ctx, current)
}
