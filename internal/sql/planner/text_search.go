package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// findRequiredRelevance returns a MATCH on the table that is not zero wherever condition is true, or nil.
func (r *restriction) findRequiredRelevance(condition plan.Expression) plan.Expression {
	relevance := condition
	if comparison, left, right, isComparison := expression.MatchComparison(condition); isComparison {
		if executor.FindTextSearch(left) == nil {
			comparison, left, right = comparison.Swap(), right, left
		}
		if relevance = left; executor.FindTextSearch(left) == nil || !r.excludesZero(comparison, right) {
			return nil
		}
	}
	search := executor.FindTextSearch(relevance)
	if search == nil || search.Source.Table != r.Table || !isFixed(relevance.Operands()[0], r.columns) ||
		slices.ContainsFunc(relevance.Operands()[1:], func(e plan.Expression) bool { return !isColumn(e) || isFixed(e, r.columns) }) {
		return nil
	}
	return relevance
}

// excludesZero reports whether zero fails the comparison with bound.
func (r *restriction) excludesZero(comparison expression.Comparison, bound plan.Expression) bool {
	if !expression.IsConstant(bound) || !expression.IsMovable(bound) || !bound.Type().IsNumber() {
		return false
	}
	test, err := expression.NewComparison(r.builder.ctx, comparison, expression.NewConstant(sqlvalue.TypeDouble, 0.0, "0"), bound)
	return err == nil && r.builder.decide(test) == neverTrue
}

// findSearchCandidate returns the candidate of the first required MATCH. It is taken to find one row, as in MySQL, which then returns
// the rows by descending relevance.
func (r *restriction) findSearchCandidate() (_ candidate, isFound bool) {
	for _, condition := range r.conditions {
		relevance := r.findRequiredRelevance(condition)
		if relevance == nil {
			continue
		}
		search := executor.FindTextSearch(relevance)
		if !r.CanUseIndex(search.Index) {
			continue
		}
		pass := executor.Pass{Index: search.Index, Searched: search.Index, Search: &executor.SearchPass{Search: search, Query: relevance.Operands()[0]}}
		return candidate{index: search.Index, isRestricted: true, rowCount: 1, passes: []executor.Pass{pass}, passCost: executor.LookupCost}, true
	}
	return candidate{}, false
}

// completeSearchPass compiles the query of a search, and finds the conditions that its matches may fail.
func (r *restriction) completeSearchPass(scan *executor.Scan, conditions []plan.Expression) {
	pass := scan.Passes[0].Search
	if pass == nil {
		return
	}
	pass.Query = r.builder.compile(pass.Query)
	isSearch := func(e plan.Expression) bool { return executor.FindTextSearch(e) == pass.Search }
	if _, remaining := partition(conditions, isSearch); !r.readsComputedColumn() {
		_, compiled := partition(scan.Conditions, isSearch)
		needed := r.outputs.Union(expression.ListColumns(remaining...))
		pass.Remaining = &executor.RowFilter{Conditions: compiled, Decoded: expression.ListColumns(conditions...).Intersection(r.columns).Intersection(needed)}
		scan.Passes[0].Coverage = r.findPrimaryKeyCoverage(needed)
	}
	for _, part := range pass.Search.Index.Parts {
		pass.Texts = append(pass.Texts, r.Output[part.Column])
	}
	if !expression.ListColumns(pass.Texts...).IsSubsetOf(r.outputs) {
		pass.Texts = nil
	}
}

// findPrimaryKeyCoverage returns nil unless the primary key of a row yields each of its columns in needed.
func (r *restriction) findPrimaryKeyCoverage(needed expression.ColumnSet) *executor.Coverage {
	parts := rowcodec.ListDecodableParts(r.Table, r.Table.Primary)
	if r.StoredRow != nil || !isTrueForAll(r.listPositions(needed), func(columnIndex int) bool { return hasPart(parts, columnIndex) }) {
		return nil
	}
	return &executor.Coverage{PrimaryParts: parts}
}
