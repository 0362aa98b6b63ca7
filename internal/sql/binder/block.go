package binder

import (
	"slices"
	"strconv"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// block is a SELECT, or the part of another statement that has its own tables.
type block struct {
	// isQuery is true for a SELECT, which alone can have aggregates and windows.
	isQuery bool
	tables  []*table
	// rows is the result of FROM and WHERE, and where holds the conditions of the latter.
	rows  plan.Node
	where []plan.Expression
	items []*item
	// innerJoinConditions has the conjuncts of the inner joins that are bound so far.
	innerJoinConditions []plan.Expression
	outerJoins          []*plan.Join

	hasGroupBy, hasRollup bool
	keys                  []plan.Definition
	// hasUnselectedKey is true if the select list lacks one of keys.
	hasUnselectedKey bool
	// groupedColumns are the keys of GROUP BY that are columns.
	groupedColumns []*column
	aggregates     []plan.Aggregation
	groupingCalls  []groupingCall
	having         []plan.Expression
	// uncheckedColumns are those of merged tables that subqueries of HAVING read. MySQL does not require that GROUP BY determines them.
	uncheckedColumns expression.ColumnSet

	// windows is the WINDOW clause.
	windows     []*ast.Window
	windowCalls []plan.WindowCall
	// aggregateColumns has the results of aggregates and groupingCalls, and windowColumns those of windowCalls.
	aggregateColumns, windowColumns expression.ColumnSet

	// isStraightJoin and isBigResult are options of SELECT.
	isStraightJoin, isBigResult bool
	isDistinct                  bool
	order                       []expression.SortKey
	// isMergeable is true if the form of the block lets MySQL merge it into an enclosing one.
	isMergeable bool

	// isEvaluatedOnce is true for the outermost block and its derived tables, which may assign user variables.
	isEvaluatedOnce, accessesVariables bool
	groupInputs                        []groupInput
	// recursion is the recursive common table expression that the block reads, or nil.
	recursion *recursion
	// upsert is set for the assignments of ON DUPLICATE KEY UPDATE.
	upsert *insertion
}

func (b *block) isGrouped() bool { return b.hasGroupBy || len(b.aggregates) > 0 }

// bindSelect binds all clauses except WITH and LIMIT.
func (s scope) bindSelect(query *ast.Select, use queryUse) *block {
	s.blockDepth++
	defer func() { s.blockDepth-- }()
	if s.blockDepth > maxBlockDepth {
		reject("more than " + strconv.Itoa(maxBlockDepth) + " nested queries, views or common table expressions")
	}
	b := &block{
		isQuery: true, hasGroupBy: len(query.GroupBy) > 0, hasRollup: query.Rollup, windows: query.Windows, isDistinct: query.Distinct,
		isEvaluatedOnce: use.isEvaluatedOnce, isStraightJoin: query.StraightJoin, isBigResult: query.BigResult,
	}
	s.block, s.buffersResult = b, s.buffersResult || query.BuffersResult
	s.enterFrom(query.From)
	if query.StraightJoin {
		b.applyJoinHint(ast.JoinHint{Kind: ast.JoinFixedOrder})
	}
	for _, hint := range query.JoinHints {
		b.applyJoinHint(hint)
	}
	s.applyLocks(query.Locks)
	s.bindSelectList(query.Items, use.isExistenceTest && query.Having == nil)
	if use.isResult {
		s.sendVariablesAsText()
	}
	b.where = s.bindConditions(query.Where, clauseWhere)
	b.rows = plan.AddFilter(b.rows, b.where)
	s.bindGroupBy(query.GroupBy, use)
	b.having = s.bindConditions(query.Having, clauseHaving)
	s.checkNamedWindows()
	b.order = s.bindOrderBy(query.OrderBy)
	b.dropRedundantClauses(query, use)
	if s.ctx.Mode.OnlyFullGroupBy {
		if s.checkGrouping(); !use.isPredicate {
			s.checkDistinctOrder(query.OrderBy)
		}
	}
	if s.ctx.SortsGroups() && len(query.OrderBy) == 0 && !use.isPredicate {
		b.sortByGroupKeys()
	}
	b.checkRecursion(query)
	b.checkVariableAccess(query, use)
	if use.isResult {
		b.rejectBitBranches()
		b.repeatStatefulItems()
	}
	if use.extendBlock != nil {
		use.extendBlock(&s)
	}
	for _, aggregation := range b.aggregates {
		if t := aggregation.Function.Type; t.IsAverage && len(b.windowCalls) > 0 { // MySQL reads it from the window's temporary table.
			t.IsAverage = false
		}
	}
	b.isMergeable = hasMergeableForm(query) && len(b.aggregates)+len(b.windowCalls) == 0 && !b.hasCorrelatedItem() && !b.accessesVariables &&
		!slices.ContainsFunc(b.where, expression.AssignsVariables)
	s.recordItemReads(use)
	b.convertStoredValues(s.binder, use)
	return b
}

// dropRedundantClauses removes the clauses that MySQL removes. In the subquery of a predicate, that includes a GROUP BY that only
// removes duplicates, even if the select list has other columns.
func (b *block) dropRedundantClauses(query *ast.Select, use queryUse) {
	if use.ignoresOrder(&query.Clauses) || !b.hasGroupBy && b.isGrouped() {
		b.order = nil
	}
	if use.isPredicate && len(b.aggregates)+len(b.windowCalls) == 0 && query.Having == nil && query.Limit == nil && !b.hasRollup {
		b.hasGroupBy, b.keys = false, nil
	}
	for _, selected := range b.items { // EXISTS calls no stored function of its select list.
		if use.isExistenceTest && selected.computed == nil && !b.isGrouped() && query.Limit == nil && expression.IsVolatile(selected.value) {
			selected.value = newInteger(1)
		}
	}
}

// repeatStatefulItems makes HAVING evaluate an item with RAND(seed) or side effects for each use of its alias, and the select list once more.
// MySQL does so unless it reads the item from a temporary table.
func (b *block) repeatStatefulItems() {
	if b.isGrouped() || b.isDistinct || len(b.windowCalls) > 0 || slices.ContainsFunc(b.having, expression.HasSubquery) ||
		slices.ContainsFunc(b.order, func(key expression.SortKey) bool { _, isColumn := key.Value.(*plan.Column); return !isColumn }) ||
		slices.ContainsFunc(b.items, func(selected *item) bool {
			return selected.computed != nil && expression.ListColumns(expression.ListSortValues(b.order)...).Contains(selected.computed.ID)
		}) {
		return
	}
	for _, selected := range b.items {
		if selected.computed == nil || selected.stage != beforeHaving || !expression.HasStatefulCall(selected.value) || expression.HasSubquery(selected.value) {
			continue
		}
		for i, condition := range b.having {
			b.having[i] = expression.Replace(condition, func(e plan.Expression) plan.Expression {
				return generic.IfElse(e == selected.computed, selected.value, nil)
			})
		}
		selected.computed = nil
	}
}

func hasMergeableForm(query *ast.Select) bool {
	return !query.Distinct && len(query.GroupBy) == 0 && query.Having == nil && query.Limit == nil && len(query.From) > 0
}

// hasCorrelatedItem reports whether a subquery of the select list reads a column of b.
func (b *block) hasCorrelatedItem() bool {
	return slices.ContainsFunc(b.items, func(selected *item) bool {
		return expression.Contains(selected.value, func(e plan.Expression) bool {
			subquery, isSubquery := e.(*expression.Subquery)
			return isSubquery && subquery.Outer.Intersects(expression.NewColumnSet(b.rows.Columns()...))
		})
	})
}

// build returns the plan of b up to, but not including, its LIMIT.
func (b *block) build(statement *binder) relation {
	node := b.computeItems(b.computeGroupInputs(b.rows), beforeGrouping)
	if b.isGrouped() {
		node = b.addGrouping(statement, node)
	}
	if node = plan.AddFilter(b.computeItems(node, beforeHaving), b.having); len(b.having) > 0 {
		node.(*plan.Filter).IncludesHaving = true
	}
	node = b.computeItems(node, beforeWindows)
	if len(b.windowCalls) > 0 {
		node = &plan.Window{Input: node, Calls: b.windowCalls}
	}
	node = b.computeItems(node, beforeSort)
	values := make([]plan.Expression, len(b.items))
	for i, selected := range b.items {
		values[i] = selected.getResult()
	}
	if b.isDistinct {
		node = b.addDistinct(statement, node, values)
	} else {
		node = b.nameColumns(statement.Allocator.NewProject(addSort(node, b.order), values))
	}
	return relation{node: node, columns: b.describeItems(), block: b}
}

// addDistinct sorts after it removes duplicates. As in MySQL, a key that is not selected has the value of the first of equal rows.
func (b *block) addDistinct(statement *binder, input plan.Node, values []plan.Expression) plan.Node {
	itemCount, keyIndexes := len(values), make([]int, len(b.order))
	for i, key := range b.order {
		if keyIndexes[i] = findExpression(values, key.Value); keyIndexes[i] < 0 {
			keyIndexes[i], values = len(values), append(values, key.Value)
		}
	}
	project := b.nameColumns(statement.Allocator.NewProject(input, values))
	columns, order := project.Columns(), slices.Clone(b.order)
	for i, index := range keyIndexes {
		order[i].Value = columns[index]
	}
	node := addSort(&plan.Distinct{Input: project, Keys: columns[:itemCount]}, order)
	if len(columns) == itemCount {
		return node
	}
	return statement.Allocator.NewProject(node, expression.ToExpressions(columns[:itemCount]))
}

// nameColumns records the column of project that holds each item, and gives the computed ones their names for EXPLAIN.
func (b *block) nameColumns(project *plan.Project) *plan.Project {
	for i, selected := range b.items {
		if selected.output = project.Items[i].Column; !project.Items[i].IsPassThrough() {
			selected.output.Name = selected.name
		}
	}
	return project
}

// computeItems adds the items of the given stage to the columns of input.
func (b *block) computeItems(input plan.Node, current stage) plan.Node {
	var definitions []plan.Definition
	for _, selected := range b.items {
		if selected.computed != nil && selected.stage == current {
			definitions = append(definitions, plan.Definition{Column: selected.computed, Value: selected.value})
		}
	}
	return plan.AddColumns(input, definitions)
}
