package binder

import (
	"slices"

	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// This file binds ON DUPLICATE KEY UPDATE.

// getRejectedColumn returns the column that has the value which the statement tried to insert into stored.
func (i *insertion) getRejectedColumn(stored *column) *plan.Column {
	if i.rejected == nil {
		i.rejected = i.Allocator.NewTableColumns(i.scan.Table, "values")
	}
	return i.rejected[stored.Origin.Index]
}

// defineRowAlias returns the names that VALUES ... AS alias (columns) introduces.
func (i *insertion) defineRowAlias() namespace {
	if i.syntax.RowAlias == "" || len(i.syntax.OnDuplicate) == 0 {
		return namespace{}
	}
	if i.syntax.RowAlias == i.destination.name {
		failDuplicateTable(i.syntax.RowAlias)
	}
	columns, row := make([]Column, len(i.stored)), &plan.Values{Output: make([]*plan.Column, len(i.stored))}
	for index, stored := range i.stored {
		// As in MySQL, the names are those of the stored table even if the destination is a view.
		columns[index], row.Output[index] = Column{Name: stored.Name, Type: stored.Type, IsNullable: true}, i.getRejectedColumn(stored)
	}
	alias := i.newTable(i.syntax.RowAlias, nil, relation{node: row, columns: requireDistinctNames(renameColumns(columns, i.syntax.ColumnAliases))})
	for index, stored := range i.stored {
		alias.columns[index].aliased = stored
	}
	return newNamespace(alias)
}

// bindUpsert sets result.Upsert if there are assignments. others has the names that they see besides those of the destination.
func (i *insertion) bindUpsert(others namespace) {
	if len(i.syntax.OnDuplicate) == 0 {
		return
	}
	rejectIf(len(i.destination.listBaseTables()) > 1, "ON DUPLICATE KEY UPDATE on a view of several tables")
	rejectIf(i.assignedVariables != nil, "an assignment to a user variable in INSERT with ON DUPLICATE KEY UPDATE")
	s, upsert, firstReference := i.scope, &plan.Upsert{Existing: i.scan.Output}, len(i.References)
	s.block, s.clause, s.visible = &block{upsert: i}, clauseSelect, newNamespace(i.destination).concat(others)
	for _, assignment := range i.syntax.OnDuplicate {
		stored := newNamespace(i.destination).requireColumn(assignment.Column, clauseSelect).recordWrite(writeUpdate)
		upsert.Assignments = append(upsert.Assignments, plan.Assignment{ColumnIndex: stored.Origin.Index, Value: s.bindAssignedValue(stored, assignment.Value)})
	}
	s.rejectSubqueryOn(s.References[firstReference:], i.destination, i.scan.Table, writeInsert)
	rejectIf(s.DeferredError == nil && findReference(s.References[firstReference:], i.scan.Table) != nil,
		"reading the destination in a subquery of ON DUPLICATE KEY UPDATE")
	upsert.Rejected, i.result.Upsert = i.rejected, upsert
}

// selectUpsertOperands adds the columns of source that the assignments read to its select list, and returns their count.
func (i *insertion) selectUpsertOperands(source *block) (addedCount int) {
	if i.result.Upsert == nil {
		return 0
	}
	var read expression.ColumnSet
	for _, assignment := range i.result.Upsert.Assignments {
		if assignment.Value != nil {
			read = read.Union(expression.ListColumns(assignment.Value))
		}
	}
	for _, operand := range source.rows.Columns() {
		if read.Contains(operand.ID) && !slices.ContainsFunc(source.items, func(selected *item) bool { return isSameExpression(selected.value, operand) }) {
			rejectIf(source.isDistinct, "a column in ON DUPLICATE KEY UPDATE that SELECT DISTINCT does not select")
			source.items = append(source.items, &item{name: operand.Name, value: operand})
			addedCount++
		}
	}
	return addedCount
}

// bindInsertedValue binds VALUES(name), which is NULL unless name is a column of the destination in ON DUPLICATE KEY UPDATE.
func (s *scope) bindInsertedValue(name *ast.ColumnName) plan.Expression {
	for level := s; level != nil; level = level.outer {
		if upsert := level.block.upsert; upsert != nil {
			named := newNamespace(upsert.destination).requireColumn(name, s.clause)
			named.read()
			return upsert.getRejectedColumn(named.findStoredColumn())
		}
		if matches := level.visible.listMatches(name); len(matches) > 0 {
			rejectIf(len(matches) > 1, "VALUES() of a column that several tables of a subquery have")
			return expression.Null
		}
	}
	failUnknown(name, s.clause)
	return nil
}
