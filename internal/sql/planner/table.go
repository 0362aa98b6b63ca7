package planner

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// filteredTable is a stored table with the conditions on it.
type filteredTable struct {
	*plan.Scan
	conditions []plan.Expression
}

func (b *Builder) matchTable(node plan.Node) (table filteredTable, ok bool) {
	switch node := b.skipProjections(node).(type) {
	case *plan.Scan:
		return filteredTable{Scan: node}, true
	case *plan.Filter:
		if table, ok = b.matchTable(node.Input); ok {
			table.conditions = slices.Concat(table.conditions, node.Conditions)
		}
	}
	return table, ok
}

// listUsableIndexes returns those whose parts are columns.
func listUsableIndexes(scan *plan.Scan) []*catalog.Index {
	return slices.DeleteFunc(scan.Table.ListStoredIndexes(), func(index *catalog.Index) bool { return index.Kind != catalog.IndexOrdered || !scan.CanUseIndex(index) })
}

func hasPart(parts []catalog.IndexPart, index int) bool {
	return slices.ContainsFunc(parts, func(part catalog.IndexPart) bool { return part.Column == index })
}

// canSearchColumn reports whether index entries have the values that the session reads in the column at position. An indexed column
// is computed only if it depends on the time zone, and its entries have their writers' zone, which is usually the global one.
func (r *restriction) canSearchColumn(index int) bool {
	return index < 0 || !r.Table.IsComputedOnRead(index) || sqlvalue.IsUTC(r.builder.ctx.TimeZone) && !r.builder.ctx.HasLocalGlobalTimeZone
}

func (t filteredTable) listPositions(columns expression.ColumnSet) (indexes []int) {
	for _, id := range columns {
		if index := t.FindColumnIndex(id); index >= 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (b *Builder) buildScan(table filteredTable, above request) (_ executor.Operator, isOrdered bool) {
	if hashed := b.findHashedKeys(table); hashed != nil {
		return b.buildHashedKeyLookup(hashed, table.conditions, above.required), false
	}
	r := b.newRestriction(table)
	r.groupKeys = above.groupKeys
	r.setOutputs(r.columns.Intersection(above.required))
	guards, conditions := partition(table.conditions, func(e plan.Expression) bool { return isFixed(e, r.columns) })
	for i, guard := range guards {
		if containsFallibleCall(guard) && expression.IsMovable(guard) { // The other conditions may exclude the outer rows for which it fails.
			guards[i], conditions = newPrefilter(guard), append(conditions, guard)
		}
	}
	scan := &executor.Scan{Source: table.Scan, Guards: b.compileConditions(guards), Conditions: b.compileConditions(conditions)}
	if scan.Passes, scan.IsUnion, isOrdered = r.selectPasses(above); slices.ContainsFunc(scan.Passes, func(p executor.Pass) bool { return !p.Condition.IsEmpty() }) {
		scan.Operands = r.compileOperands(scan.Passes)
	}
	tested := expression.ListColumns(conditions...).Intersection(r.columns)
	remaining := r.outputs.Difference(tested)
	scan.Decoded, scan.FilterColumnCount = slices.Concat(tested, remaining), len(tested)
	scan.AfterLookup = r.findFilterAfterLookup(scan, conditions)
	r.completeSearchPass(scan, conditions)
	if r.readsComputedColumn() {
		forFilter := table.listComputedColumns(tested, nil)
		scan.Computed = &executor.ComputedColumns{ForFilter: forFilter, ForMatch: table.listComputedColumns(remaining, forFilter)}
	}
	if b.explainedNodes != nil {
		b.explainedNodes[scan] = plan.AddFilter(table.Scan, table.conditions)
	}
	if isOrdered {
		return r.ensureOrder(scan, above), true
	}
	return r.hashRepeatedScan(scan, conditions), false
}

// listComputedColumns returns the positions of the virtual columns to compute for columns, without the positions computed.
func (t filteredTable) listComputedColumns(columns expression.ColumnSet, computed []int) []int {
	virtual, _ := partition(t.listPositions(columns), t.IsComputedOnRead)
	return slices.DeleteFunc(t.Table.AddVirtualInputs(virtual), func(index int) bool {
		return !t.IsComputedOnRead(index) || slices.Contains(computed, index)
	})
}

func (r *restriction) selectPasses(above request) (passes []executor.Pass, isUnion, isOrdered bool) {
	if above.sampling != nil {
		passes = r.findSamples(above)
	}
	if passes != nil {
		matches, isReverse := r.matchOrder(passes[0].Index, above.order)
		return passes, false, len(passes) == 1 && matches && isReverse == passes[0].IsReverse
	}
	best := r.selectCandidate(above)
	if best.passes == nil {
		return []executor.Pass{r.newPass(best)}, false, best.givesOrder
	}
	return best.passes, len(best.passes) > 1, best.givesOrder && best.index.Kind == catalog.IndexFunctional
}
