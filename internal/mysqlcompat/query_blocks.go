package mysqlcompat

import (
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/transload/transload/internal/sqlerror"
)

// This file corrects or refuses the combinations of query blocks that go-mysql-server's binder evaluates differently from MySQL.

// randomFunctions return another value at each call.
var randomFunctions = []string{"rand", "uuid", "random_bytes"}

// isVolatileCall reports whether call is of one of randomFunctions or of a stored function, which may have side effects.
func (p *TreePreparer) isVolatileCall(call *sqlparser.FuncExpr) bool {
	name := call.Name.Lowered()
	isMarker := strings.HasPrefix(name, "!")
	return slices.Contains(randomFunctions, name) || !call.Qualifier.IsEmpty() || p.IsBuiltInFunction != nil && !isMarker && !p.IsBuiltInFunction(name)
}

// isolateLimit turns a left operand that is a set operation with a LIMIT into a derived table. The binder would move that LIMIT to
// operation.
func isolateLimit(operation *sqlparser.SetOp) {
	operand := operation.Left
	for {
		parenthesized, ok := operand.(*sqlparser.ParenSelect)
		if !ok {
			break
		}
		operand = parenthesized.Select
	}
	if inner, ok := operand.(*sqlparser.SetOp); ok && inner.Limit != nil {
		operation.Left = &sqlparser.Select{
			SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}},
			From:        sqlparser.TableExprs{&sqlparser.AliasedTableExpr{Expr: &sqlparser.Subquery{Select: inner}, As: sqlparser.NewTableIdent("!operand")}},
		}
	}
}

// restorePosition makes a sort or group key that is an integer, also in parentheses, refer to a column of the select list.
func restorePosition(key *sqlparser.Expr) {
	for {
		parenthesized, ok := (*key).(*sqlparser.ParenExpr)
		if !ok {
			break
		}
		*key = parenthesized.Expr
	}
	restoreInteger(key)
}

// sortByAliases replaces each position in ORDER BY of a computed item by an alias, so that the item is computed once.
func sortByAliases(query *sqlparser.Select) {
	for _, key := range query.OrderBy {
		literal, ok := key.Expr.(*sqlparser.SQLVal)
		if !ok {
			continue
		}
		position, err := strconv.Atoi(string(literal.Val))
		isWildcard := func(item sqlparser.SelectExpr) bool { _, ok := item.(*sqlparser.StarExpr); return ok }
		if err != nil || position < 1 || position > len(query.SelectExprs) || slices.ContainsFunc(query.SelectExprs[:position], isWildcard) {
			continue
		}
		item, ok := query.SelectExprs[position-1].(*sqlparser.AliasedExpr)
		if !ok {
			continue
		}
		if _, isColumn := item.Expr.(*sqlparser.ColName); !isColumn {
			if item.As.IsEmpty() {
				item.As = sqlparser.NewColIdent(item.InputExpression)
			}
			key.Expr = &sqlparser.ColName{Name: item.As}
		}
	}
}

// volatileCommonTable is a common table expression with a volatile call, or with a reference to another such expression.
type volatileCommonTable struct {
	name string
	// ownReferences are the table names within its definition.
	ownReferences []*sqlparser.AliasedTableExpr
}

// refuseRepeatedVolatileTables refuses a second reference, which the binder would evaluate again. MySQL evaluates the definition once.
func (p *TreePreparer) refuseRepeatedVolatileTables() {
	for _, common := range p.volatileTables {
		count := 0
		for _, table := range p.unqualifiedTables {
			if strings.EqualFold(table.Expr.(sqlparser.TableName).Name.String(), common.name) && !slices.Contains(common.ownReferences, table) {
				count++
			}
		}
		p.refuseIf(count > 1, "several references to a common table expression with random values or a stored function")
	}
}

// reuseComputedAliases makes a select list read each volatile item that was computed for ORDER BY or HAVING. The binder would
// compute it again, and so show another value than it sorted by.
func reuseComputedAliases(ctx *sql.Context, output *plan.Project) (sql.Node, error) {
	var computed sql.ColSet
	for node := output.Child; computed.Empty(); node = node.Children()[0] {
		switch node := node.(type) {
		case *plan.Sort, *plan.Having:
		case *plan.Project:
			for _, e := range node.Projections {
				if alias, ok := e.(*expression.Alias); ok && alias.Id() != 0 && isVolatile(ctx, alias) {
					computed.Add(alias.Id())
				}
			}
			if computed.Empty() {
				return output, nil
			}
		default:
			return output, nil
		}
	}
	items := slices.Clone(output.Projections)
	for i, item := range items {
		if alias, ok := item.(*expression.Alias); ok && computed.Contains(alias.Id()) {
			field := expression.NewGetField(0, alias.Type(ctx), alias.Name(), true).WithId(alias.Id())
			items[i] = expression.NewAlias(ctx, alias.Name(), field).WithId(alias.Id())
		}
	}
	return output.WithExpressions(ctx, items...)
}

func isVolatile(ctx *sql.Context, e sql.Expression) bool {
	return transform.InspectExpr(ctx, e, func(_ *sql.Context, e sql.Expression) bool {
		_, isSubquery := e.(*plan.Subquery)
		volatile, ok := e.(sql.NonDeterministicExpression)
		return ok && !isSubquery && volatile.IsNonDeterministic()
	})
}

// refuseOuterAggregates refuses, in the subqueries of node, an aggregate of only outer columns, which MySQL computes in the outer block.
func refuseOuterAggregates(ctx *sql.Context, node sql.Node) (err error) {
	if holder, ok := node.(sql.Expressioner); ok {
		for _, e := range holder.Expressions() {
			transform.InspectExpr(ctx, e, func(ctx *sql.Context, e sql.Expression) bool {
				if subquery, ok := e.(*plan.Subquery); ok && err == nil {
					err = checkAggregateScopes(ctx, subquery)
				}
				return err != nil
			})
		}
	}
	return err
}

func checkAggregateScopes(ctx *sql.Context, subquery *plan.Subquery) (err error) {
	outer := subquery.Correlated()
	if outer.Empty() {
		return nil
	}
	transform.InspectExpressions(ctx, subquery.Query, func(ctx *sql.Context, e sql.Expression) bool {
		if aggregate, ok := e.(sql.Aggregation); ok && aggregate.Window() == nil {
			var columns sql.ColSet
			transform.InspectExpr(ctx, e, func(_ *sql.Context, operand sql.Expression) bool {
				if field, ok := operand.(*expression.GetField); ok {
					columns.Add(field.Id())
				}
				return false
			})
			if !columns.Empty() && columns.SubsetOf(outer) {
				err = sqlerror.NewUnsupported("an aggregate of only the columns of an outer query")
			}
		}
		return err == nil
	})
	return err
}
