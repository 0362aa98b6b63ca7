package planner

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// hashedKeys describes a hash table that gives the primary keys of the rows of a changing table that matched at first. A cascade changes only
// foreign key columns, so no other row can match later.
type hashedKeys struct {
	// scan is the table without IsChanging.
	scan           *plan.Scan
	local, joining []plan.Expression
	keys           []executor.HashKey
}

// findHashedKeys returns nil unless table is changing, and is joined by an equality that no index serves.
func (b *Builder) findHashedKeys(table filteredTable) *hashedKeys {
	if !table.Options.IsChanging {
		return nil
	}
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
	return &hashedKeys{scan, local, joining, keys}
}

// buildHashedKeyLookup reads each row that hashed finds again, and tests conditions on it.
func (b *Builder) buildHashedKeyLookup(hashed *hashedKeys, conditions []plan.Expression, required expression.ColumnSet) executor.Operator {
	scan, local, joining, keys := hashed.scan, hashed.local, hashed.joining, hashed.keys
	storedRow, primaryKey := b.NewColumn(sqlvalue.TypeNull), b.NewColumn(expression.GetTextType(catalog.CollationBinary, sqlvalue.CoercibilityImplicit))
	keyValue, _ := expression.NewFunction(&expression.FunctionDefinition{Name: "primary_key", Type: primaryKey.ValueType,
		EvaluateLazily: func(ctx *expression.Context, _ []plan.Expression) (sqlvalue.Datum, error) {
			return string(ctx.Registers[storedRow.ID].(*executor.StoredRow).PrimaryKey), nil
		}}) // The count of arguments is right.
	candidates := &executor.Project{Items: []plan.Definition{{Column: primaryKey, Value: keyValue}},
		Input: b.buildAll(plan.AddFilter(plan.Modify(scan, func(s *plan.Scan) { s.StoredRow = storedRow }), local), expression.ListColumns(joining...))}
	lookup := b.buildAll(plan.AddFilter(scan, conditions), required).(*executor.Scan)
	lookup.PrimaryKey, lookup.IsUnion, lookup.Passes = primaryKey, false, []executor.Pass{{Index: scan.Table.Primary, Searched: scan.Table.Primary}}
	return &executor.Join{Method: "Lookup", Left: &executor.HashLookup{Input: candidates, Keys: keys, Saved: expression.NewColumnSet(primaryKey)}, Right: lookup}
}
