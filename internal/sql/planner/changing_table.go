package planner

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// buildHashedKeyLookup returns nil unless table is joined by an equality that no index serves. Otherwise a hash table gives the
// primary keys of the rows that matched at first, and each of these is read again. A cascade changes only foreign key columns, so
// no other row can match.
func (b *Builder) buildHashedKeyLookup(table filteredTable, required expression.ColumnSet) executor.Operator {
	var foreignKeyColumns []*plan.Column
	for _, key := range table.Table.ForeignKeys {
		foreignKeyColumns = append(foreignKeyColumns, selectColumns(table.Output, key.Columns)...)
	}
	scan, own := plan.Modify(table.Scan, func(s *plan.Scan) { s.Options.IsChanging = false }), expression.NewColumnSet(table.Output...)
	isLocal := func(e plan.Expression) bool { return expression.ListColumns(e).IsSubsetOf(own) }
	if local, joining := partition(table.conditions, isLocal); b.planTableLookup(filteredTable{scan, local}, joining, 1).usesKeys {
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
	storedRow, primaryKey := b.NewColumn(sqlvalue.TypeNull), b.NewColumn(expression.GetTextType(catalog.CollationBinary, sqlvalue.CoercibilityImplicit))
	keyValue, _ := expression.NewFunction(&expression.FunctionDefinition{Name: "primary_key", Type: primaryKey.ValueType,
		EvaluateLazily: func(ctx *expression.Context, _ []plan.Expression) (sqlvalue.Datum, error) {
			return string(ctx.Registers[storedRow.ID].(*executor.StoredRow).PrimaryKey), nil
		}}) // The count of arguments is right.
	candidates := &executor.Project{Items: []plan.Definition{{Column: primaryKey, Value: keyValue}},
		Input: b.buildAll(plan.AddFilter(plan.Modify(scan, func(s *plan.Scan) { s.StoredRow = storedRow }), local), expression.ListColumns(joining...))}
	lookup := b.buildAll(plan.AddFilter(scan, table.conditions), required).(*executor.Scan)
	lookup.PrimaryKey, lookup.IsUnion, lookup.Passes = primaryKey, false, []executor.Pass{{Index: table.Table.Primary, Searched: table.Table.Primary}}
	return &executor.Join{Method: "Lookup", Left: &executor.HashLookup{Input: candidates, Keys: keys, Saved: expression.NewColumnSet(primaryKey)}, Right: lookup}
}
