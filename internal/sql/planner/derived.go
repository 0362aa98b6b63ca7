package planner

import (
	"maps"
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// isMaterialized reports whether MySQL stores the rows of a derived table instead of merging its query into the outer one.
func isMaterialized(query plan.Node) bool {
	switch query := query.(type) {
	case *plan.Project:
		if slices.ContainsFunc(query.Items, func(item plan.Definition) bool { return expression.Contains(item.Value, isCorrelatedSubquery) }) {
			return true
		}
	case *plan.Group, *plan.Distinct, *plan.Limit, *plan.Window, *plan.Values:
		return true
	case *plan.Derived, *plan.SetOperation, *plan.Recursion:
		return false
	}
	return slices.ContainsFunc(plan.ListInputs(query), isMaterialized)
}

func isCorrelatedSubquery(e plan.Expression) bool {
	subquery, isSubquery := e.(*expression.Subquery)
	return isSubquery && len(subquery.Outer) > 0
}

// listStoredColumns returns those of columns that a temporary table of MySQL may change.
func (b *Builder) listStoredColumns(columns []*plan.Column) []*plan.Column {
	stored, _ := partition(columns, func(column *plan.Column) bool {
		return expression.HasHiddenDigits(column.ValueType) || column.ValueType.IsTimestampColumn() && !sqlvalue.IsUTC(b.ctx.TimeZone)
	})
	return stored
}

func (b *Builder) addStore(input executor.Operator, columns []*plan.Column, required expression.ColumnSet) executor.Operator {
	stored, _ := partition(b.listStoredColumns(columns), func(column *plan.Column) bool { return required.Contains(column.ID) })
	if stored == nil {
		return input
	}
	return &executor.Store{Input: input, Columns: stored}
}

// sharedRows is the stored result of a common table expression, with columns of its own.
type sharedRows struct {
	operator executor.Operator
	columns  []*plan.Column
	// indexes has the index of each of columns in the select list.
	indexes []int
}

func (b *Builder) recordSharedUse(derived *plan.Derived) {
	if b.sharedUses[derived.Shared] == nil {
		b.sharedUses[derived.Shared] = map[expression.ColumnID][]int{}
	}
	columns, columnIndexes := derived.Columns(), []int{0}
	for columnIndex, column := range columns {
		if b.referenceCounts[column.ID] > 0 {
			columnIndexes = append(columnIndexes, columnIndex)
		}
	}
	b.sharedUses[derived.Shared][columns[0].ID] = columnIndexes
}

// isSharedColumnRead is true for every position until all references have been analyzed.
func (b *Builder) isSharedColumnRead(shared *plan.CommonTable, columnIndex int) bool {
	uses := slices.Collect(maps.Values(b.sharedUses[shared]))
	return len(uses) < max(shared.ReferenceCount, 2) || slices.Contains(slices.Concat(uses...), columnIndex)
}

func selectColumns(columns []*plan.Column, columnIndexes []int) (selected []*plan.Column) {
	for _, columnIndex := range columnIndexes {
		selected = append(selected, columns[columnIndex])
	}
	return selected
}

// isSharedByReferences reports whether the references to derived read one stored result, unless it depends on outer columns.
func (b *Builder) isSharedByReferences(derived *plan.Derived) bool {
	return b.reusableTables[derived.Shared] && derived.Shared.ReferenceCount > 1 || derived.IsStoredOnce()
}

func (b *Builder) buildDerived(derived *plan.Derived, above request) (executor.Operator, bool) {
	columns := derived.Columns()
	if b.reusableTables[derived.Shared] && derived.Shared.ReferenceCount <= 1 {
		rows := b.addStore(b.buildAll(derived.Input, above.required), columns, above.required)
		return &executor.HashLookup{Input: rows, Saved: listSaved(derived, above.required), Outer: plan.ListOuterColumns(derived)}, false
	}
	if !b.isSharedByReferences(derived) || len(plan.ListOuterColumns(derived)) > 0 {
		input, isOrdered := b.build(derived.Input, above)
		return b.addStore(input, columns, above.required), isOrdered
	}
	shared, exists := b.commonTables[derived.Shared]
	if !exists {
		for columnIndex, column := range columns {
			if b.isSharedColumnRead(derived.Shared, columnIndex) {
				shared.columns, shared.indexes = append(shared.columns, b.NewColumn(column.ValueType)), append(shared.indexes, columnIndex)
			}
		}
		sources := selectColumns(columns, shared.indexes)
		rows := newCopy(b.buildAll(derived.Input, expression.NewColumnSet(sources...)), shared.columns, sources)
		shared.operator = &executor.HashLookup{Input: rows, Saved: expression.NewColumnSet(shared.columns...)}
		b.commonTables[derived.Shared] = shared
	}
	return b.addStore(newCopy(shared.operator, selectColumns(columns, shared.indexes), shared.columns), columns, above.required), false
}

func newCopy(input executor.Operator, targets, sources []*plan.Column) executor.Operator {
	project := &executor.Project{Input: input}
	for i, target := range targets {
		project.Items = append(project.Items, plan.Definition{Column: target, Value: sources[i]})
	}
	return project
}
