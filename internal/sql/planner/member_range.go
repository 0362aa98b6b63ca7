package planner

import (
	"math"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// maxMemberCostShare limits the cost of reading a subquery and seeking its members, relative to the cheapest scan without them.
const maxMemberCostShare = 0.25

// addMembership adds a term for column IN (subquery), if its cost is within r.memberBudget. It serves the subqueries that cannot
// become joins, such as those under OR.
func (r *restriction) addMembership(target *keyrange.Conjunction, condition *expression.Quantified) {
	b, query := r.builder, condition.Query
	column, isColumn := condition.Value.(*plan.Column)
	if !isColumn || condition.Comparison != expression.Equal || !query.IsInvariant() || r.Options.TakesLocks() || r.StoredRow != nil {
		return
	}
	ordinal := r.FindColumnIndex(column.ID)
	if ordinal < 0 || !slices.ContainsFunc(r.indexes, func(index *catalog.Index) bool { return hasPart(index.Parts, ordinal) }) ||
		b.newMemberEquality(column, query.Columns[0]) == nil || mayFail(query.Plan) {
		return
	}
	if r.hasMembership = true; r.memberBudget == 0 {
		return
	}
	members := b.estimate(b.rewriteSubquery(query))
	if members.cost+members.rowCount*executor.LookupCost <= r.memberBudget && r.addTerm(target, expression.Equal, column, query.Columns[0]) {
		added := &target.Terms[len(target.Terms)-1]
		added.Comparison, r.operands[added.Operand] = keyrange.In, condition
	}
}

// mayFail reports whether query computes more than comparisons. A scan reads the members before its first row, whereas MySQL reports
// the error of a subquery only if a row needs it.
func mayFail(query plan.Node) (isFallible bool) {
	isComputation := func(e plan.Expression) bool {
		switch e := e.(type) {
		case *plan.Column, *expression.Constant, *expression.Parameter:
			return false
		case *expression.Call:
			_, _, _, isComparison := expression.MatchComparison(e)
			return !isComparison && !slices.Contains([]string{"and", "or", "not", "in", "between", "isnull", "like"}, e.Name)
		}
		return true
	}
	plan.VisitAllNodes(query, func(node plan.Node) {
		switch node.(type) {
		case *plan.Recursion, *plan.JSONTable, *plan.Group, *plan.Window:
			isFallible = true
		}
		for _, e := range plan.ListExpressions(node) {
			isFallible = isFallible || expression.Contains(e, isComputation)
		}
	})
	return isFallible
}

// estimateMemberRows returns the rows of index that remain with the terms of addMembership, or infinity if it cannot use them.
func (r *restriction) estimateMemberRows(index *catalog.Index) float64 {
	rowCount, keyCount := math.Inf(1), 1.0
	for i := 0; r.hasMembership && i < len(index.Parts); i++ {
		if keyCount *= r.estimateValueCount(&r.Conjunction, index.Parts[i].Column); math.IsInf(keyCount, 1) {
			break
		}
		r.VisitTerms(func(term *keyrange.Term) {
			if term.Comparison == keyrange.In && term.ColumnIndex == index.Parts[i].Column {
				rowCount = keyCount * r.estimateRowsPerKey(index, i+1)
			}
		})
	}
	return rowCount
}

// estimateValueCount returns the number of values that condition allows in the column at position, which may be infinite.
func (r *restriction) estimateValueCount(condition *keyrange.Conjunction, index int) float64 {
	if condition.FindEquality(index) != nil {
		return 1
	}
	valueCount := math.Inf(1)
	if listedCount := condition.CountValues(index); listedCount > 0 {
		valueCount = float64(listedCount)
	}
	for _, term := range condition.Terms {
		if term.ColumnIndex == index && term.Comparison == keyrange.In {
			query := r.operands[term.Operand].(*expression.Quantified).Query
			valueCount = min(valueCount, r.builder.estimate(r.builder.rewriteSubquery(query)).rowCount)
		}
	}
	for _, branches := range condition.Disjunctions {
		sum := 0.0
		for i := range branches {
			sum += r.estimateValueCount(&branches[i], index)
		}
		valueCount = min(valueCount, sum)
	}
	return valueCount
}

// compileOperands returns the operands of passes. It omits the subqueries of IN whose column no pass searches.
func (r *restriction) compileOperands(passes []executor.Pass) []plan.Expression {
	operands := mapExpressions(r.operands, r.builder.compile)
	r.VisitTerms(func(term *keyrange.Term) {
		switch {
		case term.Comparison != keyrange.In:
		case slices.ContainsFunc(passes, func(pass executor.Pass) bool { return hasPart(pass.Searched.Parts, term.ColumnIndex) }):
			operands[term.Operand] = expression.NewMembers(operands[term.Operand].(*expression.Quantified))
		default:
			operands[term.Operand] = expression.Null
		}
	})
	return operands
}
