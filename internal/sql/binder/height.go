package binder

import "github.com/transload/transload/internal/mysql/sqlerror"

// maxPlanHeight bounds the levels of a plan, and so the stack of its recursive visitors and of its execution. The parser bounds only
// one syntax tree, and the trees of nested queries, views and common table expressions add up.
const maxPlanHeight = 50_000

// planHeight measures a query as its highest expression plus its highest nested query, whose result that expression may read.
type planHeight struct {
	// depth counts the open expressions and queries, and queryDepth is its value at the start of the innermost query.
	depth, queryDepth       int
	expression, nestedQuery int
}

func checkPlanHeight(height int) {
	if height > maxPlanHeight {
		fail(sqlerror.StackOverrunNeedMore, "Thread stack overrun: nested queries have more than %d levels of operators together", maxPlanHeight)
	}
}

func (h *planHeight) enterExpression() {
	h.depth++
	h.expression = max(h.expression, h.depth-h.queryDepth)
	checkPlanHeight(h.depth)
}

func (h *planHeight) leaveExpression() { h.depth-- }

// enterQuery returns the argument of leaveQuery.
func (h *planHeight) enterQuery() (outer planHeight) {
	outer, *h = *h, planHeight{depth: h.depth + 1, queryDepth: h.depth}
	checkPlanHeight(h.depth)
	return outer
}

func (h *planHeight) leaveQuery(outer planHeight) {
	outer.nestedQuery = max(outer.nestedQuery, max(h.expression, 1)+h.nestedQuery)
	*h = outer
}
