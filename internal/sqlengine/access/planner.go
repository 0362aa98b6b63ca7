package access

import (
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/transload/transload/internal/mysqlcompat"
	"github.com/transload/transload/internal/statemachine"
)

// Planner implements mysqlcompat.AccessPlanner with statistics sampled from the node's own data. It is safe for concurrent use.
type Planner struct {
	machine *statemachine.Machine
	// estimates maps an estimateKey to its estimate.
	estimates sync.Map
}

// NewPlanner returns the planner of a node.
func NewPlanner(machine *statemachine.Machine) *Planner { return &Planner{machine: machine} }

// tableReference is a stored table in a plan, with its optional alias and filter.
type tableReference struct {
	filter *plan.Filter
	alias  *plan.TableAlias
	node   *plan.ResolvedTable
	table  *Table
}

func matchTableReference(node sql.Node) (reference tableReference, ok bool) {
	if reference.filter, ok = node.(*plan.Filter); ok {
		node = reference.filter.Child
	}
	if reference.alias, ok = node.(*plan.TableAlias); ok {
		node = reference.alias.Child
	}
	if reference.node, ok = node.(*plan.ResolvedTable); ok {
		reference.table, ok = reference.node.Table.(*Table)
	}
	return reference, ok
}

// replaceTable returns the reference with node in place of its table.
func (r tableReference) replaceTable(ctx *sql.Context, node sql.Node) (_ sql.Node, err error) {
	if r.alias != nil {
		node, err = r.alias.WithChildren(ctx, node)
	}
	if r.filter != nil && err == nil {
		node, err = r.filter.WithChildren(ctx, node)
	}
	return node, err
}

func (r tableReference) newRestriction(ctx *sql.Context) *restriction {
	restriction := &restriction{table: r.table, columns: r.node.Columns()}
	if r.filter != nil {
		restriction.addCondition(ctx, &restriction.conjunction, r.filter.Expression)
	}
	return restriction
}

// request is what the nodes above ask of a subtree.
type request struct {
	// order is nil unless a sort above could be removed.
	order []orderColumn
	// counts are the LIMIT and OFFSET whose sum bounds the rows needed. Below a sort they are only a hint.
	counts []sql.Expression
	// reusesRow allows a table directly below to overwrite each row with the next.
	reusesRow bool
}

// ChoosePaths implements mysqlcompat.AccessPlanner.
func (*Planner) ChoosePaths(ctx *sql.Context, root sql.Node) (sql.Node, error) {
	root, _, err := choosePaths(ctx, root, request{})
	return root, err
}

// chooseSubqueryPaths plans the subqueries in the expressions of node itself.
func chooseSubqueryPaths(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	node, _, err := transform.OneNodeExpressions(ctx, node, func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		subquery, ok := e.(*plan.Subquery)
		if !ok {
			return e, transform.SameTree, nil
		}
		if hasLateralJoin(ctx, subquery.Query) {
			return nil, transform.SameTree, errNestedLateralJoin
		}
		query, _, err := choosePaths(ctx, subquery.Query, request{})
		return subquery.WithQuery(query), transform.NewTree, err
	})
	return node, err
}

// choosePaths also reports whether the rows of the result come in the requested order.
func choosePaths(ctx *sql.Context, node sql.Node, above request) (_ sql.Node, isOrdered bool, err error) {
	if isReorderable(node) {
		return chooseJoin(ctx, node, above)
	}
	if node, err = chooseSubqueryPaths(ctx, node); err != nil {
		return nil, false, err
	}
	if reference, ok := matchTableReference(node); ok {
		return reference.applyRestriction(ctx, reference.newRestriction(ctx), above)
	}
	// The first child inherits below. Other children, and those of nodes not listed here, get an empty request.
	var below request
	switch node := node.(type) {
	case *plan.Sort:
		return chooseSort(ctx, node, above)
	case *plan.GroupBy:
		if replaced, err := chooseExtremum(ctx, node); replaced != nil || err != nil {
			return replaced, false, err
		}
		below.reusesRow = true
	case *plan.Limit:
		if !node.CalcFoundRows {
			below.counts = []sql.Expression{node.Limit}
		}
	case *plan.Offset:
		if above.order == nil && above.counts != nil {
			below.counts = append(slices.Clip(above.counts), node.Offset)
		}
	case *plan.Project:
		below = request{order: resolveAliases(above.order, node.Projections), counts: above.counts}
	case *plan.Filter:
		if above.order != nil {
			below = request{order: above.order, counts: above.counts}
		}
	}
	children := slices.Clone(node.Children())
	for i := range children {
		var isChildOrdered bool
		if children[i], isChildOrdered, err = choosePaths(ctx, children[i], below); err != nil {
			return nil, false, err
		}
		isOrdered, below = isOrdered || isChildOrdered, request{}
	}
	if len(children) > 0 {
		node, err = node.WithChildren(ctx, children...)
	}
	return node, isOrdered, err
}

func getColumnID(e sql.Expression) (sql.ColumnId, bool) {
	if alias, ok := e.(*expression.Alias); ok {
		e = alias.Child
	}
	if field, ok := e.(*expression.GetField); ok {
		return field.Id(), true
	}
	return 0, false
}

func resolveAliases(order []orderColumn, projections []sql.Expression) []orderColumn {
	order = slices.Clone(order)
	for i := range order {
		for _, projection := range projections {
			if alias, ok := projection.(*expression.Alias); ok && alias.Id() == order[i].id {
				if order[i].id, ok = getColumnID(alias); !ok {
					return nil
				}
				break
			}
		}
	}
	return order
}

func chooseSort(ctx *sql.Context, sort *plan.Sort, above request) (sql.Node, bool, error) {
	if above.order != nil {
		above = request{}
	}
	below := request{counts: above.counts}
	for _, condition := range sort.SortConditions {
		id, ok := getColumnID(condition.Expr)
		if !ok {
			below = request{}
			break
		}
		below.order = append(below.order, orderColumn{id: id, isDescending: condition.Order == sql.Descending})
	}
	child, isOrdered, err := choosePaths(ctx, sort.Child, below)
	switch {
	case err != nil || isOrdered:
		return child, false, err
	case above.counts != nil:
		return plan.NewTopN(sort.SortConditions, mysqlcompat.NewRowCount(above.counts...), child), false, nil
	}
	return plan.NewSort(sort.SortConditions, child), false, nil
}

// chooseExtremum reads one row for a lone MIN or MAX of an indexed column. It returns nil if that is not possible.
func chooseExtremum(ctx *sql.Context, group *plan.GroupBy) (sql.Node, error) {
	reference, ok := matchTableReference(group.Child)
	if !ok || len(group.GroupByExprs) > 0 || len(group.SelectDeps) != 1 {
		return nil, nil
	}
	aggregate, ok := group.SelectDeps[0].(*mysqlcompat.Aggregate)
	if !ok || aggregate.Name != "min" && aggregate.Name != "max" {
		return nil, nil
	}
	column := group.SelectDeps[0].Children()[0]
	id, ok := getColumnID(column)
	// MIN and MAX compare an ENUM or SET by its text, not in index order.
	if !ok || mysqlcompat.GetType(column.Type(ctx)).Kind.HasLabels() {
		return nil, nil
	}
	one := expression.NewLiteral(int64(1), types.Int64)
	child, isOrdered, err := choosePaths(ctx, reference.toNode(), request{
		order: []orderColumn{{id: id, isDescending: aggregate.Name == "max"}}, counts: []sql.Expression{one},
	})
	if err != nil {
		return nil, err
	}
	if isOrdered {
		child = plan.NewLimit(one, plan.NewFilter(ctx, expression.NewNot(expression.NewIsNull(column)), child))
	}
	return group.WithChildren(ctx, child)
}

func (r tableReference) toNode() sql.Node {
	switch {
	case r.filter != nil:
		return r.filter
	case r.alias != nil:
		return r.alias
	}
	return r.node
}

func (r tableReference) applyRestriction(ctx *sql.Context, restriction *restriction, above request) (sql.Node, bool, error) {
	limit, err := mysqlcompat.EvaluateCount(ctx, above.counts...)
	if err != nil {
		return nil, false, err
	}
	chosen, err := restriction.chooseCandidate(ctx, above.order, float64(limit))
	if err != nil {
		return nil, false, err
	}
	chosenPath := &path{index: index{table: r.table, definition: chosen.index}, isReverse: chosen.givesOrder && chosen.isReverse,
		isCovering: r.table.isCoveredBy(chosen.index), reusesRow: above.reusesRow}
	var operands []sql.Expression
	if chosen.isRestricted {
		chosenPath.condition, operands = restriction.conjunction, restriction.operands
	}
	if r.filter != nil {
		chosenPath.isFilterColumn = restriction.markColumns(ctx, r.filter.Expression)
	}
	node, err := chosenPath.newNode(ctx, r.node, operands)
	if err == nil {
		node, err = r.replaceTable(ctx, node)
	}
	return node, chosen.givesOrder, err
}

// markColumns marks the columns of the table's schema that e refers to. It returns nil if e has a subquery.
func (r *restriction) markColumns(ctx *sql.Context, e sql.Expression) []bool {
	isUsed := make([]bool, len(r.table.positions))
	hasSubquery := transform.InspectExpr(ctx, e, func(_ *sql.Context, e sql.Expression) bool {
		if field, ok := e.(*expression.GetField); ok {
			for i, column := range r.table.schema {
				isUsed[i] = isUsed[i] || r.table.positions[i] == r.findColumn(e) || strings.EqualFold(column.Name, field.Name())
			}
		}
		_, isSubquery := e.(*plan.Subquery)
		return isSubquery
	})
	if hasSubquery {
		return nil
	}
	return isUsed
}
