package planner

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// The last digits of a sum of quotients depend on whether MySQL groups in a temporary table, where it keeps each SUM, AVG, MIN and MAX
// at the scale of its argument. This file predicts that from the query and the indexes, and never from statistics, so that an answer
// does not change with the plan that runs here.

func accumulatesQuotients(aggregation plan.Aggregation) bool {
	call := aggregation.Function
	return (call.Name == "sum" || call.Name == "avg" || isExtreme(call)) &&
		call.Arguments[0].Type().Kind == catalog.KindDecimal && !call.Arguments[0].Type().IsColumn
}

// isGroupedInTemporaryTable reports whether MySQL neither sorts the input of group nor reads it in the order of its keys.
func (b *Builder) isGroupedInTemporaryTable(group *plan.Group) bool {
	if group.IsSortedInMySQL() {
		return false
	}
	var keys []expression.ColumnID
	for _, key := range group.Keys {
		switch column, isColumn := key.Value.(*plan.Column); {
		case group.IsStored, !isColumn && len(expression.ListColumns(key.Value)) > 0:
			return true
		case isColumn && !b.isConstantColumn(group.Input, column.ID):
			keys = append(keys, column.ID)
		}
	}
	return len(keys) > 0 && !b.isReadInOrder(group.Input, keys, false)
}

// isSortedInTemporaryTable reports whether sort orders a join in which no table that MySQL can read first has all sort columns.
// It reports false if MySQL may remove a sort key that is constant, or that the preceding keys determine.
func (b *Builder) isSortedInTemporaryTable(sort *plan.Sort) bool {
	if len(sort.Keys) == 0 || !b.isJoin(sort.Input) {
		return false
	}
	graph, values := b.newJoinGraph(sort.Input), expression.ListSortValues(sort.Keys)
	sortColumns, prefixColumns := expression.ListColumns(values...), expression.ListColumns(values[:len(values)-1]...)
	allConditions := listExpressions(graph.conditions)
	for _, input := range graph.inputs {
		allConditions = slices.Concat(allConditions, listExpressions(input.conditions))
	}
	return !slices.ContainsFunc(graph.inputs, func(input *joinInput) bool {
		hasSortColumns := input.kind == plan.InnerJoin && sortColumns.IsSubsetOf(input.columns)
		if _, isTable := b.matchTable(input.node); !isTable || hasSortColumns && !graph.needsHashJoinAfter(input) {
			return true
		}
		filters, others := partition(allConditions, func(e plan.Expression) bool { return expression.ListColumns(e).IsSubsetOf(input.columns) })
		filtered, joinColumns := plan.AddFilter(input.node, filters), expression.ListColumns(others...).Intersection(input.columns)
		isConstant := func(id expression.ColumnID) bool { return b.isConstantColumn(filtered, id) }
		_, isDetermined := graph.findLookupIndex(input, prefixColumns)
		mayDetermineTransitively := len(graph.inputs) > 2 && joinColumns.Intersects(prefixColumns)
		return isDetermined && input.kind == plan.InnerJoin || mayDetermineTransitively || slices.ContainsFunc(sortColumns.Union(joinColumns), isConstant)
	})
}

// needsHashJoinAfter reports whether MySQL has no index for some other input if it starts with first.
func (g *joinGraph) needsHashJoinAfter(first *joinInput) bool {
	tested := expression.ListColumns(listExpressions(g.conditions)...)
	return slices.ContainsFunc(g.inputs, func(input *joinInput) bool {
		table, isTable := g.builder.matchTable(input.node)
		if input == first || !isTable || input.kind.IsPartial() {
			return false
		}
		columns := tested.Union(expression.ListColumns(slices.Concat(table.conditions, listExpressions(input.conditions))...))
		return !slices.ContainsFunc(table.listPositions(columns), func(index int) bool { return table.Table.FindIndexStartingWith([]int{index}) != nil })
	})
}

// isConstantColumn reports whether equalities on a table in input fix the column id, or a unique key of its table.
func (b *Builder) isConstantColumn(input plan.Node, id expression.ColumnID) bool {
	table, isTable := b.matchTable(input)
	if !isTable {
		return slices.ContainsFunc(plan.ListInputs(input), func(child plan.Node) bool { return b.isConstantColumn(child, id) })
	}
	if table.FindColumnIndex(id) < 0 {
		return false
	}
	r := b.newRestriction(table)
	return r.FindEquality(table.FindColumnIndex(id)) != nil ||
		slices.ContainsFunc(r.indexes, func(index *catalog.Index) bool { return index.Unique && len(r.listVariableParts(index.Parts)) == 0 })
}

func (r *restriction) listVariableParts(parts []catalog.IndexPart) []catalog.IndexPart {
	return slices.DeleteFunc(slices.Clone(parts), func(part catalog.IndexPart) bool { return r.FindEquality(part.Column) != nil })
}

// isReadInOrder reports whether keys are a prefix of an index of the table of input that MySQL reads first.
func (b *Builder) isReadInOrder(input plan.Node, keys []expression.ColumnID, isJoined bool) bool {
	if b.isJoin(input) {
		return slices.ContainsFunc(b.newJoinGraph(input).listDrivingInputs(), func(first *joinInput) bool { return b.isReadInOrder(first.node, keys, true) })
	}
	table, isTable := b.matchTable(input)
	if !isTable {
		inputs := plan.ListInputs(input)
		return len(inputs) == 1 && !isMaterialized(input) && b.isReadInOrder(inputs[0], keys, isJoined)
	}
	r := b.newRestriction(table)
	indexes, others := partition(r.indexes, func(index *catalog.Index) bool { return r.Restricts(index.Parts[0].Column) })
	if indexes == nil { // MySQL prefers a range to an ordered scan.
		indexes = slices.DeleteFunc(others, func(index *catalog.Index) bool { return isJoined && !r.isCoveredInInnoDB(index) })
	}
	return slices.ContainsFunc(indexes, func(index *catalog.Index) bool {
		parts := r.listVariableParts(slices.Concat(index.Parts, table.Table.Primary.Parts))
		return slices.EqualFunc(parts[:min(len(parts), len(keys))], keys, func(part catalog.IndexPart, key expression.ColumnID) bool {
			return part.PrefixLength == 0 && part.Column == table.FindColumnIndex(key)
		})
	})
}

// isCoveredInInnoDB reports whether InnoDB's entries of index hold all columns that the query reads from the table.
func (r *restriction) isCoveredInInnoDB(index *catalog.Index) bool {
	parts := slices.Concat(index.Parts, r.Table.Primary.Parts)
	return index == r.Table.Primary || isTrueForAll(r.readIndexes, func(ordinal int) bool { return hasPart(parts, ordinal) })
}

// listDrivingInputs returns the inputs with which MySQL may start a join that needs no hash table. It prefers a filtered input,
// and then the parent in a one-to-many relation, which has fewer rows.
func (g *joinGraph) listDrivingInputs() (inputs []*joinInput) {
	minimumRank := 2 * len(g.inputs)
	for _, input := range g.inputs {
		rank, isIndexed := g.countUniqueLookups(input)
		if _, isFiltered := input.node.(*plan.Filter); !isFiltered {
			rank += len(g.inputs)
		}
		switch {
		case input.kind != plan.InnerJoin || !isIndexed:
		case rank < minimumRank:
			inputs, minimumRank = []*joinInput{input}, rank
		case rank == minimumRank:
			inputs = append(inputs, input)
		}
	}
	return inputs
}

// countUniqueLookups reports whether index lookups reach all inputs from first, and counts those that find at most one row.
func (g *joinGraph) countUniqueLookups(first *joinInput) (uniqueCount int, isIndexed bool) {
	joined, columns := []*joinInput{first}, first.columns
	for previousCount := 0; previousCount < len(joined); {
		previousCount = len(joined)
		for _, input := range g.inputs {
			if slices.Contains(joined, input) {
				continue
			}
			hasIndex, isUnique := g.findLookupIndex(input, columns)
			if hasIndex {
				joined, columns = append(joined, input), columns.Union(input.columns)
			}
			if isUnique {
				uniqueCount++
			}
		}
	}
	return uniqueCount, len(joined) == len(g.inputs)
}

// findLookupIndex reports whether an index of input starts with a column that equals a value of the available columns.
func (g *joinGraph) findLookupIndex(input *joinInput, available expression.ColumnSet) (hasIndex, isUnique bool) {
	table, isTable := g.builder.matchTable(input.node)
	if !isTable { // MySQL adds an index to a derived table.
		return true, false
	}
	for _, key := range g.builder.findHashKeys(input.columns, slices.Concat(g.conditions, input.conditions)) {
		column, isColumn := key.Build.(*plan.Column)
		for _, index := range listUsableIndexes(table.Scan) {
			if isColumn && table.FindColumnIndex(column.ID) == index.Parts[0].Column && expression.ListColumns(key.Probe).IsSubsetOf(available) {
				hasIndex, isUnique = true, isUnique || index.Unique && len(index.Parts) == 1
			}
		}
	}
	return hasIndex, isUnique
}

// isRemovedByMySQL reports whether the keys of distinct include those of its GROUP BY, or a unique key of its only table.
func (b *Builder) isRemovedByMySQL(distinct *plan.Distinct) bool {
	keys, input := expression.NewColumnSet(distinct.Keys...), distinct.Input
	if group := findGroup(input); group != nil {
		return isTrueForAll(group.Keys, func(key plan.Definition) bool { return keys.Contains(key.Column.ID) })
	}
	if project, isProject := input.(*plan.Project); isProject {
		input = project.Input
	}
	table, isTable := b.matchTable(input)
	if !isTable {
		return len(input.Columns()) == 0
	}
	r := b.newRestriction(table)
	return slices.ContainsFunc(r.indexes, func(index *catalog.Index) bool {
		return index.Unique && isTrueForAll(r.listVariableParts(index.Parts), func(part catalog.IndexPart) bool {
			return part.Expression == "" && slices.ContainsFunc(keys, func(id expression.ColumnID) bool {
				columnIndex := table.FindColumnIndex(id)
				return columnIndex >= 0 && columnIndex == part.Column && !table.Table.Columns[columnIndex].Nullable
			})
		})
	})
}
