package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL evaluates a user variable or a DETERMINISTIC function of constants in a condition once for a query. In UPDATE and DELETE, it
// does so only if the whole condition is constant, or to find the range of an index, whose rows it then tests again.

// cacheConstants returns query with such operands cached, if its rows may be interleaved with writes.
func (p *writePlanner) cacheConstants(f *feedback, query plan.Node) plan.Node {
	if f.isBuffered || !f.readsState && !f.writesWithinJoin &&
		!slices.ContainsFunc(f.readTables, func(table *catalog.Table) bool { return slices.ContainsFunc(table.ForeignKeys, hasAction) }) {
		return query
	}
	// The planner does not see a cached operand, but the plan is valid only for the types of its variables.
	for _, e := range plan.ListExpressions(query) {
		expression.Visit(e, func(operand plan.Expression) {
			if _, isVariable := operand.(*expression.UserVariable); isVariable {
				p.builder.Properties.Record(operand)
			}
		})
	}
	return f.cacheOwnConstants(plan.MapInputs(query, func(input plan.Node) plan.Node { return p.cacheConstants(f, input) }))
}

func (f *feedback) cacheOwnConstants(node plan.Node) plan.Node {
	replace := func(conditions []plan.Expression) (replaced []plan.Expression) {
		for _, condition := range conditions {
			condition = expression.Replace(condition, f.cacheQuantifiedOperand)
			switch cached, columns := expression.Replace(condition, newCachedConstant), expression.ListColumns(condition); {
			case f.singleTable == nil || len(columns) == 0:
				replaced = append(replaced, cached)
			case cached != condition && !expression.IsVolatile(cached) && restrictsIndex(f.singleTable, condition, expression.ListColumns(conditions...)):
				replaced = append(replaced, cached, condition)
			default:
				replaced = append(replaced, condition)
			}
		}
		return replaced
	}
	switch node := node.(type) {
	case *plan.Filter:
		return &plan.Filter{Input: node.Input, Conditions: replace(node.Conditions)}
	case *plan.Join:
		return plan.Modify(node, func(join *plan.Join) { join.Conditions = replace(join.Conditions) })
	}
	return node
}

// cacheQuantifiedOperand is an argument of expression.Replace for the left operand of IN (subquery), ANY and ALL. In a single-table
// statement, MySQL caches only a whole predicate without columns and stored functions.
func (f *feedback) cacheQuantifiedOperand(e plan.Expression) plan.Expression {
	quantified, isQuantified := e.(*expression.Quantified)
	if !isQuantified {
		return nil
	}
	isStoredCall := func(operand plan.Expression) bool {
		function, isFunction := operand.(*expression.Function)
		return isFunction && function.Definition.IsStored
	}
	if f.singleTable != nil && (len(expression.ListColumns(e)) > 0 || expression.Contains(quantified.Value, isStoredCall)) {
		return e
	}
	copied := *quantified
	copied.Value = expression.Replace(quantified.Value, newCachedConstant)
	return &copied
}

// newCachedConstant is an argument of expression.Replace.
func newCachedConstant(e plan.Expression) plan.Expression {
	switch e := e.(type) {
	case *expression.UserVariable:
		if !e.IsAssigned {
			return expression.NewCached(e)
		}
	case *expression.Subquery: // MySQL replaces (SELECT value) by value.
		if project, isProject := e.Plan.(*plan.Project); isProject && len(project.Items) == 1 && !e.HasTables && plan.ListInputs(project.Input) == nil {
			return expression.CacheDeterministicCall(project.Items[0].Value)
		}
	case *expression.Exists, *expression.Quantified:
		return e
	}
	return expression.CacheDeterministicCall(e)
}

// cacheConditionForRow returns e unless that reads only target and is volatile only by its DETERMINISTIC functions. MySQL tests such a
// condition once for a row of target, so the later joined rows do not see the effects of its deletion.
func cacheConditionForRow(e plan.Expression, target *plan.Scan) plan.Expression {
	columns := expression.ListColumns(e)
	if !expression.Contains(e, isDeterministicCall) || expression.PreventsCaching(e) || expression.HasSubquery(e) ||
		expression.Contains(e, func(call plan.Expression) bool { return isVolatileStoredCall(call) && !isDeterministicCall(call) }) ||
		len(columns) == 0 || !columns.IsSubsetOf(expression.NewColumnSet(target.Output...)) {
		return e
	}
	type rowResult struct{ storedRow, value sqlvalue.Datum }
	cached, _ := expression.NewFunction(&expression.FunctionDefinition{Name: "cache", MaximumCount: 1, Type: e.Type(),
		EvaluateLazily: func(ctx *expression.Context, arguments []plan.Expression) (_ sqlvalue.Datum, err error) {
			last, _ := expression.GetCached(ctx, &e, func() (*rowResult, error) { return new(rowResult), nil }) // The function cannot fail.
			if current := ctx.Registers[target.StoredRow.ID]; current != last.storedRow {
				last.value, err = arguments[0].Eval(ctx)
				last.storedRow = current
			}
			return last.value, err
		}}, e) // The count of arguments is right.
	return cached
}

// restrictsIndex reports whether MySQL can derive a range of scan from condition. tested has the columns of all conditions.
func restrictsIndex(scan *plan.Scan, condition plan.Expression, tested expression.ColumnSet) bool {
	call, isCall := condition.(*expression.Call)
	if isCall && call.Name == "or" {
		return !slices.ContainsFunc(call.Operands(), func(branch plan.Expression) bool { return !restrictsIndex(scan, branch, tested) })
	}
	return slices.ContainsFunc(condition.Operands(), func(operand plan.Expression) bool {
		if column, isColumn := operand.(*plan.Column); isColumn {
			return isSearchedPart(scan, column.ID, tested)
		}
		return (expression.IsRow(operand) || isCall && (call.Name == "and" || call.Name == "not")) && restrictsIndex(scan, operand, tested)
	})
}

// isSearchedPart reports whether the column id is a part of an index of scan whose earlier parts are all in tested.
func isSearchedPart(scan *plan.Scan, id expression.ColumnID, tested expression.ColumnSet) bool {
	for _, index := range scan.Table.ListUserIndexes() {
		for _, part := range index.Parts {
			if part.Expression != "" || !tested.Contains(scan.Output[part.Column].ID) {
				break
			} else if scan.Output[part.Column].ID == id {
				return true
			}
		}
	}
	return false
}
