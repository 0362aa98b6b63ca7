package planner

import (
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// buildHashedKeyLookup returns nil unless table is joined by an equality that no index serves. Otherwise a hash table gives the
// primary keys of the rows that matched at first, and each of these is read again. A cascade changes only foreign key columns, so
// no other row can match.
func (b *Builder) buildHashedKeyLookup(table filteredTable, required expression.ColumnSet) executor.Operator {
	var foreignKeyColumns, primaryKey, savedKey []*plan.Column
	for _, key := range table.Table.ForeignKeys {
		foreignKeyColumns = append(foreignKeyColumns, selectColumns(table.Output, key.Columns)...)
	}
	scan, own := plan.Modify(table.Scan, func(s *plan.Scan) { s.Options.IsChanging = false }), expression.NewColumnSet(table.Output...)
	isLocal := func(e plan.Expression) bool { return expression.ListColumns(e).IsSubsetOf(own) }
	if local, joining := partition(table.conditions, isLocal); table.Table.HasRowID() || b.planTableLookup(filteredTable{scan, local}, joining, 1).usesKeys {
		return nil
	}
	invariant, _ := partition(table.conditions, func(e plan.Expression) bool {
		return expression.IsMovable(e) && !containsFallibleCall(e) && !expression.ListColumns(e).Intersects(expression.NewColumnSet(foreignKeyColumns...))
	})
	local, joining := partition(invariant, isLocal)
	keys := b.findHashKeys(own, newJoinConditions(joining...))
	if keys == nil {
		return nil
	}
	var keyConditions []plan.Expression
	for _, part := range table.Table.Primary.Parts {
		column := table.Output[part.Column]
		if !hasIdenticalEqualValues(column.ValueType) && !column.ValueType.Kind.IsString() {
			return nil
		}
		saved := b.NewColumn(column.ValueType)
		primaryKey, savedKey = append(primaryKey, column), append(savedKey, saved)
		keyConditions = append(keyConditions, b.newCondition(string(expression.Equal), column, saved))
	}
	candidates := b.buildAll(plan.AddFilter(scan, local), expression.NewColumnSet(primaryKey...).Union(expression.ListColumns(joining...)))
	return &executor.Join{Method: "Lookup",
		Left:  &executor.HashLookup{Input: newCopy(candidates, savedKey, primaryKey), Keys: keys, Saved: expression.NewColumnSet(savedKey...)},
		Right: b.buildAll(plan.AddFilter(scan, append(keyConditions, table.conditions...)), required)}
}
