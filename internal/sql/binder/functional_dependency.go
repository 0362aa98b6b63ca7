package binder

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/plan"
)

// This file finds the columns that others determine, by the rules in "Detection of Functional Dependence" of MySQL's manual. It finds
// no more than MySQL does, so that both reject the same queries.

// conditionGroup holds the conditions of one outer join and of the inner joins on its nullable side, or else those of WHERE and of the
// remaining inner joins.
type conditionGroup struct {
	conjuncts []plan.Expression
	// nullable has the columns of the nullable side. It is nil for the group of WHERE.
	nullable expression.ColumnSet
	// isNested is true for a join that is itself on the nullable side of another one.
	isNested bool
}

// dependencies describes the FROM and WHERE clauses of a block, with the views and derived tables that MySQL merges into it.
type dependencies struct {
	// tables are those that are not merged. computed are the computed columns of the merged ones.
	tables   []*table
	computed []*item
	// merged maps the plan of each merged table to its definition.
	merged map[plan.Node]*block
	// columns has those of tables and computed. Any other column is constant in the block.
	columns expression.ColumnSet
	groups  []*conditionGroup
	// stored holds what is known about the definition of each table whose rows MySQL stores first.
	stored map[*table]*dependencies
	// determined grows with each call of determine.
	determined expression.ColumnSet
	isComplete bool
}

func newDependencies(b *block) *dependencies {
	d := &dependencies{merged: map[plan.Node]*block{}, stored: map[*table]*dependencies{}, groups: []*conditionGroup{{}}}
	d.addTables(b)
	d.addConditions(b.rows, d.groups[0])
	return d
}

func (d *dependencies) addTables(b *block) {
	for _, t := range b.tables {
		if d.columns = d.columns.Union(expression.NewColumnSet(t.node.Columns()...)); !t.isMerged {
			d.tables = append(d.tables, t)
			continue
		}
		d.merged[t.node] = t.block
		d.addTables(t.block)
		for _, c := range t.columns {
			if c.untruncated != nil { // A group has the hidden fields of any of its rows.
				d.computed = append(d.computed, &item{value: c.value, output: c.untruncated.output})
			}
		}
		for _, selected := range t.block.items {
			if !isSameExpression(selected.value, selected.output) {
				d.computed = append(d.computed, selected)
			}
		}
	}
}

func (d *dependencies) addConditions(node plan.Node, group *conditionGroup) {
	switch node := node.(type) {
	case *plan.Derived:
		if definition := d.merged[node]; definition != nil {
			d.addConditions(definition.rows, group)
		}
	case *plan.Filter:
		group.conjuncts = append(group.conjuncts, node.Conditions...)
		d.addConditions(node.Input, group)
	case *plan.Join:
		// MySQL turns an outer join into an inner one if a condition rejects its NULL rows.
		right := group
		if nullable := plan.ListDefinedColumns(node.Right); node.Kind == plan.LeftJoin && !d.rejectsNullRow(group.conjuncts, nullable) {
			right = &conditionGroup{nullable: nullable, isNested: group.nullable != nil}
			d.groups = append(d.groups, right)
		}
		right.conjuncts = append(right.conjuncts, node.Conditions...)
		d.addConditions(node.Right, right)
		d.addConditions(node.Left, group)
	}
}

// isNullSupplied reports whether c is on the nullable side of an outer join.
func (d *dependencies) isNullSupplied(c *plan.Column) bool {
	return slices.ContainsFunc(d.groups, func(group *conditionGroup) bool { return group.nullable.Contains(c.ID) })
}

// determine adds keys to the determined columns, and returns all columns that these determine.
func (d *dependencies) determine(keys expression.ColumnSet) expression.ColumnSet {
	d.isComplete = d.isComplete && keys.IsSubsetOf(d.determined)
	for d.determined = d.determined.Union(keys); !d.isComplete; {
		previousCount := len(d.determined)
		for _, t := range d.tables {
			if scan := t.getScan(); scan != nil {
				d.applyKeys(scan)
				d.applyGeneratedColumns(scan)
			} else if t.block != nil && !t.block.hasRollup {
				d.applyDefinition(t)
			}
		}
		for _, selected := range d.computed {
			// On the nullable side, the value must be NULL if its operands are, as it is in a row without a match.
			if d.isComputedFromWholeTables(selected.value) || d.isDetermined(selected.value) &&
				(!d.isNullSupplied(selected.output) || d.rejectsNullRow([]plan.Expression{selected.value}, d.columns)) {
				d.add(selected.output)
			}
		}
		for _, group := range d.groups {
			d.applyEqualities(group)
		}
		d.isComplete = len(d.determined) == previousCount
	}
	return d.determined
}

func (d *dependencies) add(columns ...*plan.Column) {
	d.determined = d.determined.Union(expression.NewColumnSet(columns...))
}

// isDetermined reports whether e is a deterministic function of the determined columns.
func (d *dependencies) isDetermined(e plan.Expression) bool {
	return !expression.IsVolatile(e) && expression.ListColumns(e).Intersection(d.columns).IsSubsetOf(d.determined)
}

// isComputedFromWholeTables reports whether all columns of the tables that e reads are determined.
func (d *dependencies) isComputedFromWholeTables(e plan.Expression) bool {
	read := expression.ListColumns(e).Intersection(d.columns)
	return read.IsSubsetOf(d.determined) && !slices.ContainsFunc(d.tables, func(t *table) bool {
		columns := expression.NewColumnSet(t.node.Columns()...)
		return columns.Intersects(read) && !columns.IsSubsetOf(d.determined)
	})
}

// applyKeys determines all columns of a table by a unique key whose columns are not NULL.
func (d *dependencies) applyKeys(scan *plan.Scan) {
	for _, index := range scan.Table.ListUserIndexes() {
		if index.Unique && !slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool {
			return part.Expression != "" || !d.determined.Contains(scan.Output[part.Column].ID) ||
				scan.Table.Columns[part.Column].Nullable && !d.isRequiredNotNull(scan.Output[part.Column])
		}) {
			d.add(scan.Output...)
		}
	}
}

func (d *dependencies) applyGeneratedColumns(scan *plan.Scan) {
	for columnIndex, stored := range scan.Table.Columns {
		if stored.Generated == nil {
			continue
		}
		isDetermined := true
		for c := lexer.NewCursor(stored.Generated.Expression, lexer.Mode{}); isDetermined && !c.IsAtEnd(); {
			if name := c.Advance(); (name.Kind == lexer.Word || name.Kind == lexer.QuotedIdentifier) && !c.Token.Is("(") {
				source := scan.Table.FindColumn(name.Unquote(lexer.Mode{}))
				isDetermined = source < 0 || d.determined.Contains(scan.Output[source].ID)
			}
		}
		if isDetermined {
			d.add(scan.Output[columnIndex])
		}
	}
}

// applyDefinition determines columns of a view or derived table that is not merged by its other columns.
func (d *dependencies) applyDefinition(t *table) {
	b := t.block
	var sources []plan.Expression
	var sourceColumns []*plan.Column
	for _, selected := range b.items {
		if d.determined.Contains(selected.output.ID) {
			sources, sourceColumns = append(sources, selected.value), append(sourceColumns, selected.output)
		}
	}
	// On the nullable side, a source must tell a row without a match from the others.
	if len(sources) == 0 || d.isNullSupplied(sourceColumns[0]) && !slices.ContainsFunc(sources, b.isNeverNull) {
		return
	}
	if d.stored[t] == nil {
		d.stored[t] = newDependencies(b)
	}
	inner := d.stored[t]
	determined := inner.determine(expression.NewColumnSet(sourceColumns...))
	hasAllKeys := b.isGrouped() && !slices.ContainsFunc(b.keys, func(key plan.Definition) bool {
		return !determined.Contains(key.Column.ID) && findExpression(sources, key.Value) < 0
	})
	for _, selected := range b.items {
		if hasAllKeys || inner.isDetermined(selected.value) && !selected.reads(b.aggregateColumns) {
			d.add(selected.output)
		}
	}
}

func (d *dependencies) applyEqualities(group *conditionGroup) {
	for _, conjunct := range group.conjuncts {
		if comparison, left, right, _ := expression.MatchComparison(conjunct); comparison == expression.Equal {
			d.applyEquality(group, left, right)
			d.applyEquality(group, right, left)
		}
	}
}

// applyEquality determines target, if that is a column, by source, which must be a column or a constant.
func (d *dependencies) applyEquality(group *conditionGroup, source, target plan.Expression) {
	determinable, isColumn := target.(*plan.Column)
	sourceColumns := expression.ListColumns(source).Intersection(d.columns)
	if _, isSourceColumn := source.(*plan.Column); !isColumn || !d.isDetermined(source) || !isSourceColumn && len(sourceColumns) > 0 {
		return
	}
	if group.nullable == nil || group.nullable.Contains(determinable.ID) && (sourceColumns.Intersects(group.nullable) || d.determinesMatch(group)) {
		d.add(determinable)
	}
}

// determinesMatch reports whether the determined columns of the preserved side of an outer join decide which rows match.
func (d *dependencies) determinesMatch(group *conditionGroup) bool {
	preserved := d.columns.Difference(group.nullable)
	return expression.ListColumns(group.conjuncts...).Intersection(preserved).IsSubsetOf(d.determined) &&
		!slices.ContainsFunc(group.conjuncts, expression.IsVolatile) && (!group.isNested || d.rejectsNullRow(group.conjuncts, preserved))
}
