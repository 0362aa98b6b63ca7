package planner

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// maxUnnestedCount bounds the subqueries of one clause that become joins, whose ordering takes quadratic time.
const maxUnnestedCount = 16

// unnestSubqueries returns input filtered by conditions, with IN, EXISTS and NOT EXISTS as joins, so that a subquery may be read first
// or hashed.
func (b *Builder) unnestSubqueries(input plan.Node, conditions []plan.Expression) plan.Node {
	var remaining []plan.Expression
	for i, condition := range conditions {
		var join *plan.Join
		if i-len(remaining) < maxUnnestedCount && !expression.MayHaveEffects(condition) {
			join = b.unnest(condition)
		}
		if join == nil {
			remaining = append(remaining, condition)
		} else {
			join.Left = input
			input = b.deferMergedCalls(join)
		}
	}
	return plan.AddFilter(input, remaining)
}

// unnest returns a join without its left operand, or nil.
func (b *Builder) unnest(condition plan.Expression) *plan.Join {
	join := &plan.Join{Kind: plan.SemiJoin}
	if operands := matchCall(condition, "not"); operands != nil {
		join.Kind, condition = plan.AntiJoin, operands[0]
	}
	var query *expression.Subquery
	switch condition := condition.(type) {
	case *expression.Exists:
		if query = condition.Query; query.IsInvariant() {
			return nil
		}
		join.Right = b.removePositiveLimit(query.Plan)
	case *expression.Quantified: // NOT IN is no anti join, because of NULL.
		if query = condition.Query; join.Kind == plan.AntiJoin || condition.Comparison != expression.Equal || expression.HasSubquery(condition.Value) {
			return nil
		}
		for i, element := range expression.ListElements(condition.Value) {
			join.Conditions = append(join.Conditions, b.newMemberEquality(element, query.Columns[i]))
		}
		if join.Right = query.Plan; slices.Contains(join.Conditions, nil) {
			return nil
		}
	default:
		return nil
	}
	join.Right = extractCorrelation(b.normalize(join.Right), query.Outer, &join.Conditions)
	return join
}

// newMemberEquality returns value = member, or nil unless the two compare in their own types.
func (b *Builder) newMemberEquality(value plan.Expression, member *plan.Column) plan.Expression {
	if t := value.Type(); t.Class() != member.ValueType.Class() || t.Collation != member.ValueType.Collation ||
		member.ValueType.Kind == catalog.KindYear && t.Kind != catalog.KindYear {
		return nil
	}
	return b.newCondition(string(expression.Equal), member, expression.NewInlined(value))
}

// removePositiveLimit removes the LIMIT 1 that some frameworks add to the query of EXISTS.
func (b *Builder) removePositiveLimit(query plan.Node) plan.Node {
	if limit, isLimit := query.(*plan.Limit); isLimit && limit.Offset == nil && b.decide(limit.Count) == alwaysTrue {
		return limit.Input
	}
	return query
}

// extractCorrelation returns a query with the same set of rows, except that its conditions on outer have moved to conditions.
func extractCorrelation(query plan.Node, outer expression.ColumnSet, conditions *[]plan.Expression) plan.Node {
	keepLocal := func(own []plan.Expression) []plan.Expression {
		correlated, local := partition(own, func(e plan.Expression) bool { return expression.ListColumns(e).Intersects(outer) })
		*conditions = append(*conditions, correlated...)
		return local
	}
	switch node := query.(type) {
	case *plan.Sort, *plan.Distinct:
		return extractCorrelation(plan.ListInputs(node)[0], outer, conditions)
	case *plan.Project:
		return &plan.Project{Input: extractCorrelation(node.Input, outer, conditions), Items: node.Items}
	case *plan.Filter:
		return plan.AddFilter(extractCorrelation(node.Input, outer, conditions), keepLocal(node.Conditions))
	case *plan.Join:
		return plan.Modify(node, func(j *plan.Join) {
			if j.Left = extractCorrelation(j.Left, outer, conditions); j.Kind == plan.InnerJoin {
				j.Conditions = keepLocal(j.Conditions)
			}
		})
	}
	return query
}
