package mysqlcompat

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/transload/transload/internal/mysqlcompat/builtin"
	"github.com/transload/transload/internal/sqlerror"
)

const windowWithGrouping = "a window function beside GROUP BY or an aggregate in one query block"

var aggregateNames = builtin.ListAggregateNames()

// blockCalls counts the calls that were seen so far in one query block.
type blockCalls struct{ aggregateCount, windowCount int }

// countCalls rejects aggregates and window functions where they cannot be, which the binder does not check. before holds
// the counts before the children of node.
func (p *TreePreparer) countCalls(node any, before blockCalls) {
	hasAggregate, hasWindow := p.block.aggregateCount > before.aggregateCount, p.block.windowCount > before.windowCount
	switch node := node.(type) {
	case *sqlparser.Where:
		hasAggregate = hasAggregate && node.Type == sqlparser.WhereStr
	case *sqlparser.GroupConcatExpr:
		p.block.aggregateCount++
	case *sqlparser.FuncExpr:
		switch {
		case node.Over != nil:
			p.block.windowCount++
			hasAggregate = false
		case node.Qualifier.IsEmpty() && slices.Contains(aggregateNames, node.Name.Lowered()):
			p.block.aggregateCount++
		default:
			return
		}
	default:
		return
	}
	if p.err == nil && hasWindow {
		p.err = sqlerror.New(3593, "You cannot use a window function in this context.")
	} else if p.err == nil && hasAggregate {
		p.err = sqlerror.New(1111, "Invalid use of group function")
	}
}
