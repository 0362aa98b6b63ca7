package dml

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

func (p *writePlanner) planInsert(bound *plan.Insert) *Insert {
	bound = inlineUpsertCalls(bound)
	insert := &Insert{Table: bound.Table, Columns: bound.ColumnIndexes, Replaces: bound.Replaces, Ignores: bound.Ignores, hidesGeneratedID: bound.HidesGeneratedID}
	values := slices.Concat(bound.Rows...)
	if bound.Upsert != nil {
		for _, a := range bound.Upsert.Assignments {
			values = append(values, a.Value)
		}
	}
	query := cmp.Or[plan.Node](bound.Query, plan.NewSingleRow())
	p.err = validateStatefulCalls(query, values)
	insert.feedback = newFeedback(bound.Table, nil, query, values)
	insert.feedback.isBuffered = slices.Contains(insert.feedback.readTables, bound.Table)
	if bound.Query != nil {
		insert.feedback.isBuffered = insert.feedback.isBuffered || bound.BuffersResult || plan.UsesTemporaryTable(bound.Query)
		p.checkStatefulMembers(bound.Query, bound.Table)
		keepStraightJoinOrder(bound.Query, nil)
		materializeStatefulTables(bound.Query)
		p.recordSelectedTexts(bound)
		columns := bound.Query.Columns()
		limit, hasLimit := bound.Query.(*plan.Limit)
		if hasLimit {
			limit.IsBuffered = insert.feedback.isBuffered
		}
		insert.Source = querySource{query: p.buildRows(p.cacheConstants(&insert.feedback, bound.Query), expression.NewColumnSet(columns...)), columns: columns, hasLimit: hasLimit}
	} else {
		insert.Source = p.planValues(bound)
	}
	if clause := bound.Upsert; clause != nil {
		assignments, read := p.buildAssignments(clause.Assignments, bound.Table, clause.Existing)
		insert.upsert = &upsert{newRowBinding(bound.Table, clause.Existing, read), newRowBinding(bound.Table, clause.Rejected, read), assignments}
	}
	return insert
}

// recordSelectedTexts calls Properties.RecordStoredValue for the select list of INSERT ... SELECT.
func (p *writePlanner) recordSelectedTexts(bound *plan.Insert) {
	columns := bound.Query.Columns()[:len(bound.ColumnIndexes)]
	plan.VisitNodes(bound.Query, func(node plan.Node) {
		if project, isProject := node.(*plan.Project); isProject {
			for _, item := range project.Items {
				if index := slices.Index(columns, item.Column); index >= 0 {
					p.builder.Properties.RecordStoredValue(item.Value, &bound.Table.Columns[bound.ColumnIndexes[index]].Type)
				}
			}
		}
	})
}

func (p *writePlanner) planValues(bound *plan.Insert) Source {
	source := &valuesSource{tuples: bound.Rows, keepsPreviousRow: !bound.HasColumnList && bound.NewRow == nil}
	for _, tuple := range bound.Rows {
		for i := range tuple {
			p.builder.Properties.RecordAssignment(tuple[i], &bound.Table.Columns[bound.ColumnIndexes[i]].Type)
			if tuple[i] = p.buildExpression(tuple[i]); bound.NewRow != nil {
				source.computed = append(source.computed, newStatementExpression(bound.Table, bound.NewRow, cmp.Or[plan.Expression](tuple[i], expression.Null)))
			}
		}
	}
	return source
}
