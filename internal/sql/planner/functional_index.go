package planner

import (
	"math"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/indexkey"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// firstKeyColumnID is below the ids of all columns of a statement, by more than the columns of a table and the parts of an index.
const firstKeyColumnID expression.ColumnID = math.MinInt16

// functionalIndex presents an index on expressions as an ordinary one. Its table has a further column for each computed key, and in it
// the column of a catalog.KeyFunction stands for the result of that function.
type functionalIndex struct {
	indexkey.Matcher
	searched *catalog.Index
	scan     *plan.Scan
}

func (r *restriction) newFunctionalIndex(index *catalog.Index) *functionalIndex {
	f := &functionalIndex{Matcher: indexkey.Matcher{Table: r.Table, Settings: &r.builder.ctx.Settings, FindColumnIndex: r.FindColumnIndex}}
	f.searched = plan.Modify(index, func(searched *catalog.Index) { searched.Parts = slices.Clone(index.Parts) })
	table := plan.Modify(r.Table, func(table *catalog.Table) { table.Columns = slices.Clip(table.Columns) })
	f.scan = &plan.Scan{Table: table, Options: r.Options}
	addOutput := func(t *sqlvalue.Type) {
		f.scan.Output = append(f.scan.Output, &plan.Column{ID: firstKeyColumnID + expression.ColumnID(len(f.scan.Output)), ValueType: t})
	}
	for _, column := range r.Output {
		addOutput(column.ValueType)
	}
	for i := range f.searched.Parts {
		if part := &f.searched.Parts[i]; part.Key != nil {
			part.Column, table.Columns = len(table.Columns), append(table.Columns, catalog.Column{Type: part.Key.Type, Nullable: true})
			addOutput(sqlvalue.NewColumnType(&part.Key.Type))
		}
	}
	return f
}

// translate returns e over the columns of f.scan. A column keeps the type of the expression that it replaces, and so compares alike.
func (f *functionalIndex) translate(root plan.Expression) plan.Expression {
	return expression.Replace(root, func(e plan.Expression) plan.Expression {
		columnIndex := -1
		if column, isColumn := e.(*plan.Column); isColumn {
			columnIndex = f.FindColumnIndex(column.ID)
		}
		for i := range f.searched.Parts {
			part, written := &f.searched.Parts[i], expression.GetInlined(e)
			if length := f.FindPrefixLength(part, written); length > 0 || f.Matches(part, written) {
				part.PrefixLength = max(part.PrefixLength, length)
				return &plan.Column{ID: f.scan.Output[part.Column].ID, ValueType: e.Type()}
			} else if part.Function != "" && part.Column == columnIndex {
				return e
			}
		}
		if columnIndex < 0 {
			return nil
		}
		return f.scan.Output[columnIndex]
	})
}

// translateOrder returns nil unless each key of order is a column of f.scan.
func (f *functionalIndex) translateOrder(keys []expression.SortKey) []orderColumn {
	keys = mapKeys(keys, f.translate)
	if order := listOrderColumns(keys); isTrueForAll(order, func(column orderColumn) bool { return f.scan.FindColumnIndex(column.id) >= 0 }) {
		return order
	}
	return nil
}

// listSortKeys returns order as expressions on the table, or nil.
func (r *restriction) listSortKeys(order []orderColumn) (keys []expression.SortKey) {
	for _, column := range order {
		if columnIndex := r.FindColumnIndex(column.id); columnIndex >= 0 {
			column.value = r.Output[columnIndex]
		} else if column.value == nil {
			return nil
		}
		keys = append(keys, expression.SortKey{Value: column.value, IsDescending: column.isDescending})
	}
	return keys
}

// listFunctionalCandidates returns a candidate for each functional index that a condition restricts, or that gives order.
func (r *restriction) listFunctionalCandidates(order []orderColumn) (candidates []candidate) {
	for _, index := range r.Table.Indexes {
		if index.Kind != catalog.IndexFunctional || !r.CanUseIndex(index) {
			continue
		}
		f := r.newFunctionalIndex(index)
		searched := &restriction{filteredTable: filteredTable{Scan: f.scan}, builder: r.builder, operands: r.operands,
			columns: r.columns.Union(expression.NewColumnSet(f.scan.Output...))}
		for _, condition := range r.conditions {
			searched.addCondition(&searched.Conjunction, f.translate(condition))
		}
		c := searched.newCandidate(f.searched)
		if c.givesOrder, c.isReverse = searched.matchOrder(f.searched, f.translateOrder(r.listSortKeys(order))); !c.isRestricted && !c.givesOrder {
			continue
		}
		c.rowCount = max(searched.estimateCandidate(&c), 1)
		r.builder.assumeSimilarSize(c.measured)
		pass := executor.Pass{Index: index, Searched: f.searched, SearchedTable: f.scan.Table, Condition: searched.Conjunction, IsReverse: c.isReverse}
		c.index, c.passes, c.passCost = index, []executor.Pass{pass}, c.rowCount*executor.SecondaryRowCost
		r.operands, candidates = searched.operands, append(candidates, c)
	}
	return candidates
}

// ensureOrder returns an operator that gives order, which scan gives apart from the rows with an unknown computed key.
func (r *restriction) ensureOrder(scan *executor.Scan, above request) executor.Operator {
	if !scan.Passes[0].Index.HasComputedKey() {
		return scan
	}
	return &executor.OrderedKeyScan{Input: scan, Sorted: &executor.Sort{Input: scan, Keys: r.listSortKeys(above.order), Saved: r.outputs}}
}
