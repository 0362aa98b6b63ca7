package binder

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

func failMisplacedWindow(name string) {
	fail(sqlerror.WindowInvalidWindowFunctionUse, "You cannot use the window function '%s' in this context.'", name)
}

// bindWindowCall adds the call to its block, and returns the column of its result.
func (s *scope) bindWindowCall(call *ast.Call) plan.Expression {
	b := s.block
	if s.isInAggregate || !b.isQuery || s.clause != clauseSelect && s.clause != clauseOrder {
		failMisplacedWindow(call.Name)
	}
	rejectIf(!builtin.IsAggregate(call.Name) && !expression.IsWindowFunction(call.Name), "the function "+call.Name)
	s.checkWindowCount(call)
	function := s.bindAggregateFunction(call)
	if expression.ListColumns(function.Arguments...).Intersects(b.windowColumns) {
		failMisplacedWindow(call.Name)
	}
	bound := s.bindWindow(call.Over)
	bound.Function = function
	// MySQL takes the first or last row of the frame, although it sorts labels by their index and compares them by their text.
	rejectIf((call.Name == "min" || call.Name == "max") && function.Arguments[0].Type().Kind.HasLabels() && len(bound.OrderBy) > 0 &&
		findExpression(function.Arguments, bound.OrderBy[0].Value) == 0, "MIN or MAX of an ENUM or SET over a window that is ordered by it")
	for i := range b.windowCalls {
		if isSameWindowCall(&b.windowCalls[i], &bound) && (s.clause != clauseSelect || !hasVolatileOperand(function)) {
			return b.windowCalls[i].Column
		}
	}
	bound.Column = s.Allocator.NewColumn(function.String(), function.Type.AsStored().WithDigitText(true))
	b.windowCalls, b.windowColumns = append(b.windowCalls, bound), append(b.windowColumns, bound.Column.ID)
	return bound.Column
}

// countArgumentIndexes maps a window function to its argument that is a number of rows or buckets.
var countArgumentIndexes = map[string]int{"ntile": 0, "lag": 1, "lead": 1, "nth_value": 1}

// checkWindowCount rejects a column as such an argument.
func (s *scope) checkWindowCount(call *ast.Call) {
	index, hasCount := countArgumentIndexes[call.Name]
	if !hasCount || index >= len(call.Arguments) {
		return
	}
	if name, isName := call.Arguments[index].(*ast.ColumnName); isName {
		if call.Name == "nth_value" && s.bindProgramVariable(name) == nil {
			fail(sqlerror.WrongArguments, "Incorrect arguments to nth_value")
		}
		s.bindRowCount(name)
	}
}

// bindWindow returns a call without its function and column.
func (s *scope) bindWindow(definition *ast.Window) (bound plan.WindowCall) {
	window := s.block.inheritWindow(*definition)
	bindKey := func(key ast.Expression) plan.Expression {
		if literal, isLiteral := key.(*ast.Literal); isLiteral && literal.Kind == ast.LiteralInteger {
			fail(sqlerror.WindowIllegalOrderBy, "Window '%s': ORDER BY or PARTITION BY uses legacy position indication which is not supported, use expression.", window.Name)
		}
		if _, isName := key.(*ast.ColumnName); isName {
			return s.enterClause(clauseSelect).bindScalar(key) // Only an expression can have an alias in it.
		}
		return s.enterClause(clauseWindow).bindSortValue(key)
	}
	for _, key := range window.PartitionBy {
		bound.PartitionBy = append(bound.PartitionBy, bindKey(key))
	}
	for _, key := range window.OrderBy {
		bound.OrderBy = append(bound.OrderBy, expression.SortKey{Value: bindKey(key.Key), IsDescending: key.Descending})
	}
	if bound.Frame = expression.DefaultFrame; window.Frame != nil {
		bound.Frame = s.bindFrame(&window, bound.OrderBy)
	}
	return bound
}

// inheritWindow returns window with the clauses of the windows that it extends, and with a name for error messages.
func (b *block) inheritWindow(window ast.Window) ast.Window {
	window.Name = cmp.Or(window.Name, "<unnamed window>")
	for count := 0; window.Base != ""; count++ {
		index := slices.IndexFunc(b.windows, func(candidate *ast.Window) bool { return strings.EqualFold(candidate.Name, window.Base) })
		switch {
		case index < 0:
			fail(sqlerror.WindowNoSuchWindow, "Window name '%s' is not defined.", window.Base)
		case count == len(b.windows):
			fail(sqlerror.WindowCircularityInWindowGraph, "There is a circularity in the window dependency graph.")
		}
		switch base := b.windows[index]; {
		case window.IsReference:
			window = *base
		case len(window.PartitionBy) > 0:
			fail(sqlerror.WindowNoChildPartitioning, "A window which depends on another cannot define partitioning.")
		case base.Frame != nil:
			fail(sqlerror.WindowNoInheritFrame, "Window '%s' has a frame definition, so cannot be referenced by another window.", base.Name)
		case len(window.OrderBy) > 0 && len(base.OrderBy) > 0:
			fail(sqlerror.WindowNoRedefineOrderBy, "Window '%s' cannot inherit '%s' since both contain an ORDER BY clause.", window.Name, base.Name)
		default:
			window.Base, window.PartitionBy, window.OrderBy = base.Base, base.PartitionBy, slices.Concat(base.OrderBy, window.OrderBy)
		}
	}
	return window
}

func (s *scope) bindFrame(window *ast.Window, order []expression.SortKey) expression.Frame {
	frame := window.Frame
	switch {
	case frame.Start.Kind == ast.UnboundedFollowing:
		fail(sqlerror.WindowFrameStartIllegal, "Window '%s': frame start cannot be UNBOUNDED FOLLOWING.", window.Name)
	case frame.End.Kind == ast.UnboundedPreceding:
		fail(sqlerror.WindowFrameEndIllegal, "Window '%s': frame end cannot be UNBOUNDED PRECEDING.", window.Name)
	case frame.Start.Kind > frame.End.Kind:
		fail(sqlerror.IllegalFrame, "Window '%s': frame start or end is negative, NULL or of non-integral type", window.Name)
	}
	return must(expression.NewFrame(s.ctx, order, frame.IsRange, s.bindFrameBound(frame.Start), s.bindFrameBound(frame.End)))
}

// bindFrameBound returns nil for UNBOUNDED.
func (s *scope) bindFrameBound(bound ast.FrameBound) *expression.FrameBound {
	result := &expression.FrameBound{}
	switch bound.Kind {
	case ast.UnboundedPreceding, ast.UnboundedFollowing:
		return nil
	case ast.CurrentRow:
		return result
	case ast.Preceding:
		result.Sign = -1
	case ast.Following:
		result.Sign = 1
	}
	literal, isLiteral := bound.Offset.(*ast.Literal)
	rejectIf(!isLiteral, "a window frame whose offset is not a literal")
	if result.Distance = s.bindLiteral(literal); bound.Unit != "" {
		result.Unit = s.bindLiteral(&ast.Literal{Kind: ast.LiteralName, Value: bound.Unit})
	}
	return result
}

// checkNamedWindows rejects an invalid WINDOW clause, even if no call uses it.
func (s *scope) checkNamedWindows() {
	for i, window := range s.block.windows {
		if slices.ContainsFunc(s.block.windows[:i], func(earlier *ast.Window) bool { return strings.EqualFold(earlier.Name, window.Name) }) {
			fail(sqlerror.WindowDuplicateName, "Window '%s' is defined twice.", window.Name)
		}
		s.bindWindow(window)
	}
}
