package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// compile returns e with an operator for each of its subqueries.
func (b *Builder) compile(root plan.Expression) plan.Expression {
	compiled := expression.Replace(root, func(e plan.Expression) plan.Expression {
		planned := b.subqueries[e]
		if planned != nil {
			return planned
		}
		switch e := e.(type) {
		case *expression.Subquery:
			planned = b.buildSubquery(e, b.rewrite(e.Plan), request{required: expression.NewColumnSet(e.Columns...)})
		case *expression.Exists:
			planned = &expression.Exists{Query: b.buildSubquery(e.Query, b.rewrite(e.Query.Plan), request{limit: 1})}
		case *expression.Quantified:
			planned = b.buildQuantified(e)
		default:
			return nil
		}
		b.subqueries[e] = planned
		return planned
	})
	if compiled != root {
		b.Properties.RecordPlanned(compiled)
	}
	return compiled
}

// compileConditions also moves the conditions with subqueries to the end, because they cost the most, and with them
// those that can fail, which they may guard.
func (b *Builder) compileConditions(conditions []plan.Expression) []plan.Expression {
	followsSubquery := false
	costly, cheap := partition(conditions, func(e plan.Expression) bool {
		hasSubquery := expression.HasSubquery(e)
		followsSubquery = followsSubquery || hasSubquery
		return hasSubquery || followsSubquery && containsFallibleCall(e)
	})
	equalities, cheap := partition(cheap, isSimpleEquality)
	return mapExpressions(slices.Concat(equalities, cheap, costly), b.compile)
}

// isSimpleEquality reports whether condition equates a column with a column or constant of its class. MySQL tests these first, so
// that the other conditions raise no warning and call no function for the rows that they exclude.
func isSimpleEquality(condition plan.Expression) bool {
	operands := matchCall(condition, string(expression.Equal))
	return slices.ContainsFunc(operands, isColumn) && operands[0].Type().Class() == operands[1].Type().Class() &&
		isTrueForAll(operands, func(e plan.Expression) bool { return isColumn(e) || expression.IsConstant(e) })
}

func (b *Builder) buildSubquery(subquery *expression.Subquery, rewritten plan.Node, above request) *expression.Subquery {
	b.subqueryDepth++
	defer func() { b.subqueryDepth-- }()
	return plan.Modify(subquery, func(s *expression.Subquery) { s.Operator, _ = b.build(rewritten, above) })
}

// rewriteSubquery returns the same node for each call, so that nested subqueries are estimated once.
func (b *Builder) rewriteSubquery(query *expression.Subquery) plan.Node {
	if b.rewrittenQueries[query.Plan] == nil {
		b.rewrittenQueries[query.Plan] = b.rewrite(query.Plan)
	}
	return b.rewrittenQueries[query.Plan]
}

func (b *Builder) buildQuantified(bound *expression.Quantified) plan.Expression {
	planned, query := *bound, b.rewriteSubquery(bound.Query)
	planned.NewOverflow = executor.NewSpilledHashTable
	planned.Value, planned.Query = b.compile(bound.Value), b.buildSubquery(bound.Query, query, request{required: expression.NewColumnSet(bound.Query.Columns...)})
	if bound.Comparison == expression.Equal && (bound.Query.IsInvariant() && !bound.Query.MayHaveEffects || b.isSeededSample(query)) && len(bound.Query.Columns) == 1 {
		planned.Lookup = b.buildMemberLookup(query, bound.Query.Columns[0], b.NewColumn(bound.Value.Type()))
	}
	return &planned
}

// isSeededSample reports whether query filters one table by RAND(seed). MySQL draws a number only for the rows that it looks up.
func (b *Builder) isSeededSample(query plan.Node) bool {
	table, _ := b.matchTable(query)
	return slices.ContainsFunc(table.conditions, func(condition plan.Expression) bool {
		return expression.Contains(condition, func(e plan.Expression) bool { return len(matchCall(e, "rand")) == 1 })
	})
}

// buildMemberLookup returns nil unless an index finds the rows of query in which member equals probe.
func (b *Builder) buildMemberLookup(query plan.Node, member, probe *plan.Column) *expression.MemberLookup {
	// A NULL member makes the result NULL instead of false.
	isEqual, isNull := b.newMemberEquality(probe, member), b.newCondition("isnull", member)
	if isEqual == nil || isNull == nil {
		return nil
	}
	restricted := b.pushConditions(query, []plan.Expression{b.newCondition("or", isEqual, isNull)})
	whole, lookup := b.estimate(query), b.estimate(restricted)
	if lookup.cost >= whole.cost {
		return nil
	}
	return &expression.MemberLookup{Operator: b.buildAll(restricted, expression.NewColumnSet(member)), Probe: probe,
		MaxCount: int((whole.cost + hashBuildCost*whole.rowCount) / (derivedLookupCost + lookup.cost))}
}
