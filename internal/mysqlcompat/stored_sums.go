package mysqlcompat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"github.com/transload/transload/internal/catalog"
)

// RoundStoredSums is for a GROUP BY whose keys MySQL cannot read in order. MySQL then keeps each running SUM and AVG in a
// temporary table, at the scale of its argument, which drops the further digits of a quotient.
func RoundStoredSums(ctx *sql.Context, group *plan.GroupBy) *plan.GroupBy {
	if isRollup(group) {
		return group
	}
	rounded := *group
	rounded.SelectDeps = slices.Clone(group.SelectDeps)
	for i, e := range group.SelectDeps {
		aggregate, isAggregate := e.(*Aggregate)
		switch {
		case !isAggregate:
		case aggregate.isDistinct, aggregate.function != nil && aggregate.function.RetainsValues:
			return group // MySQL sorts the rows instead.
		case aggregate.Name == "sum", aggregate.Name == "avg":
			argumentType, copied := GetType(aggregate.operands[0].Type(ctx)), *aggregate
			copied.roundsArgument = argumentType.Kind == catalog.KindDecimal && !argumentType.IsColumn
			rounded.SelectDeps[i] = &copied
		}
	}
	return &rounded
}

// roundSumsBelowWindows applies RoundStoredSums to the GROUP BY of a derived table from splitWindowBlock.
func roundSumsBelowWindows(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	switch node := node.(type) {
	case *plan.GroupBy:
		return RoundStoredSums(ctx, node), nil
	case *plan.Project, *plan.Having:
		child, err := roundSumsBelowWindows(ctx, node.Children()[0])
		if err != nil {
			return nil, err
		}
		return node.WithChildren(ctx, child)
	}
	return node, nil
}
