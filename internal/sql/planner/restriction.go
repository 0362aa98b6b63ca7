package planner

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor/keyrange"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// restriction is the indexable part of the conditions on one table.
type restriction struct {
	filteredTable
	keyrange.Conjunction
	builder  *Builder
	operands []plan.Expression
	indexes  []*catalog.Index
	// columns has all columns of the table, and outputs those that are read above its conditions.
	columns, outputs expression.ColumnSet
	// readIndexes adds those that the conditions read.
	readIndexes []int
	// groupKeys is request.groupKeys.
	groupKeys expression.ColumnSet
	// hasMembership is true if an index could search the members of a subquery. memberBudget is the cost that each may have.
	hasMembership bool
	memberBudget  float64
}

// newRestriction takes the outputs from the counts of references, which suffices for estimates.
func (b *Builder) newRestriction(table filteredTable) *restriction {
	r := &restriction{filteredTable: table, builder: b, indexes: listUsableIndexes(table.Scan), columns: expression.NewColumnSet(table.Output...)}
	r.collectTerms()
	outputs, _ := partition(r.columns, func(id expression.ColumnID) bool {
		return b.referenceCounts[id] > 0 && b.referenceCounts[id] > r.countReads(id)
	})
	if r.setOutputs(outputs); r.hasMembership {
		r.memberBudget = r.findCheapest().getScanCost() * maxMemberCostShare
		r.collectTerms()
	}
	return r
}

func (r *restriction) collectTerms() {
	r.Conjunction, r.operands = keyrange.Conjunction{}, nil
	for _, condition := range r.conditions {
		r.addCondition(&r.Conjunction, condition)
	}
}

func (r *restriction) setOutputs(outputs expression.ColumnSet) {
	for columnIndex, column := range r.Output {
		if r.StoredRow != nil && r.Table.IsComputedOnRead(columnIndex) { // A write needs the whole row.
			outputs = outputs.Union(expression.NewColumnSet(column))
		}
	}
	r.outputs, r.readIndexes = outputs, r.listPositions(outputs.Union(expression.ListColumns(r.conditions...)))
}

// countReads returns how often the conditions read the column id.
func (r *restriction) countReads(id expression.ColumnID) (count int) {
	for _, condition := range r.conditions {
		expression.Visit(condition, func(e plan.Expression) {
			column, isColumn := e.(*plan.Column)
			if subquery, isSubquery := e.(*expression.Subquery); isColumn && column.ID == id || isSubquery && subquery.Outer.Contains(id) {
				count++
			}
		})
	}
	return count
}

func (r *restriction) readsComputedColumn() bool {
	return slices.ContainsFunc(r.readIndexes, r.IsComputedOnRead)
}

func (r *restriction) addCondition(target *keyrange.Conjunction, condition plan.Expression) {
	if quantified, isQuantified := condition.(*expression.Quantified); isQuantified {
		r.addMembership(target, quantified)
	}
	call, isCall := condition.(*expression.Call)
	if !isCall {
		return
	}
	switch operands := call.Operands(); call.Name {
	case "and":
		for _, operand := range operands {
			r.addCondition(target, operand)
		}
	case "or":
		alternatives := appendFlattened(nil, "or", call)
		r.addDisjunction(target, len(alternatives), func(branch *keyrange.Conjunction, i int) { r.addCondition(branch, alternatives[i]) })
	case "not":
		r.addNegation(target, operands[0])
	case "between":
		if expression.ComparesPairwise(r.builder.ctx, operands...) {
			firstIndex := len(target.Terms)
			r.addComparison(target, expression.GreaterOrEqual, operands[0], operands[1])
			if r.addComparison(target, expression.LessOrEqual, operands[0], operands[2]); len(target.Terms) == firstIndex+2 {
				target.Terms[firstIndex].StartsBetween = true
			}
		}
	case "isnull":
		r.addTerm(target, expression.NullSafeEqual, operands[0], expression.Null)
	case "in":
		if list := r.newList(expression.Equal, operands[0], operands[1:]); list != nil {
			target.Lists = append(target.Lists, list)
		}
	case "like":
		r.addLike(target, operands)
	default:
		if comparison, left, right, ok := expression.MatchComparison(call); ok {
			r.addComparison(target, comparison, left, right)
		} else if name, isRow := strings.CutPrefix(call.Name, expression.RowCallPrefix); isRow && expression.ComparesAlikeInRow(operands...) {
			r.addRowComparison(target, expression.Comparison(name), operands[:len(operands)/2], operands[len(operands)/2:])
		}
	}
}

func (r *restriction) addLike(target *keyrange.Conjunction, operands []plan.Expression) {
	switch {
	case !isTrueForAll(operands, func(e plan.Expression) bool { return e.Type().Kind.IsString() }):
	case len(operands) == 2:
		r.addTerm(target, keyrange.Like, operands[0], operands[1])
	case isFixed(operands[2], r.columns) && r.addTerm(target, keyrange.LikeWithEscape, operands[0], operands[1]):
		r.operands = append(r.operands, operands[2])
	}
}

// addNegation adds NOT column, IS NOT NULL, a negated comparison, NOT BETWEEN of integers and a short NOT IN.
func (r *restriction) addNegation(target *keyrange.Conjunction, negated plan.Expression) {
	const maxExcludedCount = 16
	comparison, left, right, isComparison := expression.MatchComparison(negated)
	switch operands := negated.Operands(); {
	case isColumn(negated) && negated.Type().Kind.IsInteger():
		r.addComparison(target, expression.Equal, negated, expression.NewConstant(sqlvalue.TypeSigned, int64(0), "0"))
	case matchCall(negated, "isnull") != nil:
		r.addTerm(target, keyrange.IsNotNull, operands[0], expression.Null)
	case isComparison && comparison != expression.NullSafeEqual:
		r.addComparison(target, comparison.Negate(), left, right)
	case matchCall(negated, "between") != nil && isTrueForAll(operands, func(e plan.Expression) bool { return e.Type().Kind.IsInteger() }):
		r.addDisjunction(target, 2, func(branch *keyrange.Conjunction, i int) {
			r.addComparison(branch, [...]expression.Comparison{expression.Less, expression.Greater}[i], operands[0], operands[1+i])
		})
	case matchCall(negated, "in") != nil && len(operands) <= 1+maxExcludedCount:
		// An excluded key must equal its member in the list too. A single comparison may round a date, a time or a year.
		if kind := operands[0].Type().Kind; kind.IsInteger() || kind.IsString() || kind == catalog.KindEnum {
			target.Terms = append(target.Terms, r.newList(expression.NotEqual, operands[0], operands[1:])...)
		}
	}
}

func (r *restriction) addDisjunction(target *keyrange.Conjunction, branchCount int, fill func(branch *keyrange.Conjunction, i int)) {
	operandCount := len(r.operands)
	branches := make([]keyrange.Conjunction, branchCount)
	for i := range branches {
		if fill(&branches[i], i); branches[i].IsEmpty() {
			r.operands = r.operands[:operandCount]
			return
		}
	}
	target.Disjunctions = append(target.Disjunctions, branches)
}

// newList returns a term for each member of value IN (members), or nil.
func (r *restriction) newList(comparison expression.Comparison, value plan.Expression, members []plan.Expression) []keyrange.Term {
	if !value.Type().IsNumber() && !expression.ComparesPairwise(r.builder.ctx, append([]plan.Expression{value}, members...)...) {
		return nil
	}
	operandCount := len(r.operands)
	var list keyrange.Conjunction
	for _, member := range members {
		if !r.addTerm(&list, comparison, value, member) {
			r.operands = r.operands[:operandCount]
			return nil
		}
	}
	if value.Type().Kind == catalog.KindBigInt { // The other members decide whether a string is compared exactly.
		comparators, _ := expression.NewMemberComparators(r.builder.ctx, value, members) // The condition was bound without an error.
		for i := range comparators {
			list.Terms[i].Comparator = comparators[i]
		}
	}
	return list.Terms
}

func (r *restriction) addRowComparison(target *keyrange.Conjunction, comparison expression.Comparison, left, right []plan.Expression) {
	if comparison == expression.Equal {
		for i := range left {
			r.addComparison(target, comparison, left[i], right[i])
		}
		return
	}
	// (a, b) >= (x, y) is a > x OR a = x AND b >= y.
	r.addDisjunction(target, len(left), func(branch *keyrange.Conjunction, last int) {
		r.addRowComparison(branch, expression.Equal, left[:last], right[:last])
		if last == len(left)-1 {
			r.addComparison(branch, comparison, left[last], right[last])
		} else {
			r.addComparison(branch, comparison[:1], left[last], right[last])
		}
	})
}

func (r *restriction) addComparison(target *keyrange.Conjunction, comparison expression.Comparison, left, right plan.Expression) {
	_ = r.addTerm(target, comparison, left, right) || r.addTerm(target, comparison.Swap(), right, left)
}

func (r *restriction) addTerm(target *keyrange.Conjunction, comparison expression.Comparison, left, operand plan.Expression) bool {
	column, isColumn := left.(*plan.Column)
	if !isColumn {
		if column = r.findGeneratedColumn(left); column == nil || !r.canSearchGeneratedColumn(column, comparison, operand) {
			return false
		}
	}
	added := keyrange.Term{ColumnIndex: r.FindColumnIndex(column.ID), Comparison: comparison, Operand: len(r.operands)}
	if added.ColumnIndex < 0 || !r.canSearchColumn(added.ColumnIndex) {
		return false
	}
	operand = r.builder.foldDefault(operand)
	var err error
	if added.Comparator, err = expression.NewComparator(r.builder.ctx, string(comparison), column, operand); err != nil || !isFixed(operand, r.columns) {
		return false
	}
	switch columnType := &r.Table.Columns[added.ColumnIndex].Type; {
	case added.Comparator.CanUseIndex(columnType, comparison.IsEquality() || comparison == expression.NotEqual):
	case comparison == expression.Equal && added.Comparator.ComparesTextAsBytes(columnType):
		added.Comparison = keyrange.EqualBytes
	default:
		return false
	}
	r.operands, target.Terms = append(r.operands, operand), append(target.Terms, added)
	return true
}
