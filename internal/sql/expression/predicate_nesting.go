package expression

import "slices"

// predicateNesting describes the path from the root of an expression to one of its nodes.
type predicateNesting struct {
	// isNegated is true under an odd number of NOTs.
	isNegated bool
	// chain is the innermost AND or OR. It is nil unless the root is a condition, and the path has only AND, OR and NOT.
	chain *logicalChain
}

// logicalChain is an AND or OR within those that enclose it.
type logicalChain struct {
	operator  string
	operands  []Expression
	isNegated bool
	enclosing *logicalChain
}

// rebuiltEquality is an equality that MySQL's optimizer rebuilds, unless a constant decides an enclosing chain.
type rebuiltEquality struct {
	call      *Call
	enclosing *logicalChain
}

// recordPredicates marks the negated predicates in e, and notes its rebuilt equalities.
func (f *Properties) recordPredicates(e Expression, nesting predicateNesting) {
	var inner predicateNesting
	switch e := e.(type) {
	case *Call:
		if nesting.isNegated {
			e.Function.MarkNegated()
		} else if nesting.chain != nil && e.Name == string(Equal) && e.Function.HasEqualityChecks() {
			if HasSubquery(e) { // Only RecordPlanned sees the subquery's operator.
				e.Function.MakeEqualityChecksUnconditional()
			} else {
				f.rebuiltEqualities = append(f.rebuiltEqualities, rebuiltEquality{e, nesting.chain})
			}
		}
		switch e.Name {
		case "not":
			inner, inner.isNegated = nesting, !nesting.isNegated
		case "and", "or":
			if inner = nesting; nesting.chain != nil {
				inner.chain = &logicalChain{e.Name, e.Operands(), nesting.isNegated, nesting.chain}
			}
		}
	case *Quantified:
		if e.Comparison == Equal {
			for _, check := range e.dateChecks {
				f.recordPredicates(check, nesting)
			}
		}
	}
	for _, operand := range e.Operands() {
		f.recordPredicates(operand, inner)
	}
}

// checkRebuiltEqualities returns the error of a variable that is no date in an equality with a date column.
func (f *Properties) checkRebuiltEqualities(frame *callFrame) error {
	ctx := frame.ctx
	for _, equality := range f.rebuiltEqualities {
		if equality.enclosing.isDecided(ctx) {
			continue
		}
		frame.call = equality.call
		frame.CheckEquality(&ctx.Environment, frame.call.Function, frame)
		if frame.memory.Release(ctx); ctx.HasFailed() {
			break
		}
	}
	return ctx.TakeError()
}

// isDecided reports whether a constant operand decides c or an enclosing chain, as in an optional filter. c may be nil.
func (c *logicalChain) isDecided(ctx *Context) bool {
	return c != nil && (c.hasDecidingOperand(ctx, c.operands) || c.enclosing.isDecided(ctx))
}

func (c *logicalChain) hasDecidingOperand(ctx *Context, operands []Expression) bool {
	return slices.ContainsFunc(operands, func(operand Expression) bool { return c.isDecidedBy(ctx, operand) })
}

func (c *logicalChain) isDecidedBy(ctx *Context, e Expression) bool {
	if call, isCall := e.(*Call); isCall && call.Name == c.operator {
		return c.hasDecidingOperand(ctx, call.Operands())
	}
	if !IsKnownBeforeExecution(e) {
		return false
	}
	values, isClean := TryEvaluate(ctx, nil, e)
	if !isClean {
		return false
	}
	isOr := c.operator == "or"
	if values[0] == nil { // Neither NULL nor its negation satisfies a condition.
		return isOr == c.isNegated
	}
	number, isInteger := values[0].(int64)
	return isInteger && isOr == (number != 0)
}
