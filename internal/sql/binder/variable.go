package binder

import (
	"cmp"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// MySQL leaves the order of assignments to user variables undefined. In practice it evaluates a plain select list, the values of
// INSERT, or those of a single-table UPDATE, once for each row and from left to right. Only these forms and those of variable_order.go are accepted.
const unorderedAssignment = "an assignment to a user variable, or a read of that variable, in a position where MySQL's plan decides the order of evaluation"

func listAssignedVariables(tree ast.Statement) (names map[string]bool) {
	ast.Walk(tree, func(node ast.Node) bool {
		if assignment, isAssignment := node.(*ast.VariableAssignment); isAssignment {
			if names == nil {
				names = map[string]bool{}
			}
			names[assignment.Name] = true
		}
		return true
	})
	return names
}

// mayCallStoredFunction reports whether tree calls a function that is not built in.
func mayCallStoredFunction(tree ast.Statement) (isFound bool) {
	ast.Walk(tree, func(node ast.Node) bool {
		if call, isCall := node.(*ast.Call); isCall && !isFound && call.Over == nil {
			name := strings.ToLower(call.Name)
			_, isSessionFunction := builtin.SessionFunctions[name]
			isFound = call.Database != "" || !builtin.IsFunction(name) && !builtin.IsAggregate(name) && !isSessionFunction
		}
		return !isFound
	})
	return isFound
}

func (s *scope) bindVariable(variable *ast.Variable) plan.Expression {
	if variable.Scope != ast.ScopeUser {
		return must(s.environment.BindSystemVariable(variable))
	}
	if s.assignedVariables[variable.Name] {
		s.recordVariableAccess()
	}
	// A result column of the type NULL would drop the value. In an expression, the other operands decide the type of an unset variable.
	isItem := s.item != nil && s.item.syntax == ast.Expression(variable)
	return expression.NewVariableRead(s.ctx, variable.Name, s.assignedVariables[variable.Name], isItem && s.callsStoredFunction != nil && s.callsStoredFunction(),
		s.assignedTypes[variable.Name])
}

// convertComparedVariable takes the two operands of a comparison. Before 8.0.22, MySQL treats a user variable that the statement
// does not assign as a constant, and so compares all digits of its text with a BIGINT column. An unset variable takes the collation of a column.
func (s *scope) convertComparedVariable(operands []plan.Expression) {
	for i, operand := range operands {
		variable, isVariable := operand.(*expression.UserVariable)
		if other := operands[1-i]; isVariable && !s.ctx.DerivesParameterTypes() && !variable.IsAssigned && variable.Type().Kind.IsText() &&
			!expression.IsRow(other) && other.Type().IsColumn && other.Type().Kind == catalog.KindBigInt {
			operands[i] = convertText(variable, exactNumberType, false)
		} else if isVariable && !expression.IsRow(other) && other.Type().Class() == sqlvalue.ClassString && other.Type().Coercibility <= sqlvalue.CoercibilityImplicit {
			operands[i] = variable.AdoptCollation(other.Type().Collation)
		}
	}
}

func (s *scope) bindVariableAssignment(assignment *ast.VariableAssignment) plan.Expression {
	value := s.bindExpression(assignment.Value)
	s.recordVariableAccess()
	bound := must(expression.NewVariableAssignment(s.ctx, cmp.Or(assignment.OriginalName, assignment.Name), value))
	if s.assignedTypes == nil {
		s.assignedTypes = map[string]*sqlvalue.Type{}
	}
	s.assignedTypes[assignment.Name] = cmp.Or(s.assignedTypes[assignment.Name], bound.Type())
	return bound
}

// sendVariablesAsText applies AdoptAssignedText to each item of the bound select list that only reads an assigned variable.
func (s *scope) sendVariablesAsText() {
	for _, selected := range s.block.items {
		if variable, isVariable := selected.value.(*expression.UserVariable); isVariable && s.assignedTypes[variable.Name] != nil {
			selected.value = variable.AdoptAssignedText(s.assignedTypes[variable.Name])
		}
	}
}

func (s *scope) recordVariableAccess() {
	rejectIf(!s.block.isEvaluatedOnce || s.clause != clauseSelect && (s.clause != clauseWhere || !s.block.isQuery), unorderedAssignment)
	s.block.accessesVariables = s.block.accessesVariables || s.clause == clauseSelect
}

// findSingleSelectItem returns value if query is SELECT value, or else nil.
func findSingleSelectItem(query ast.QueryExpression) ast.Expression {
	block, isBlock := query.(*ast.Select)
	if !isBlock || len(block.Items) != 1 || block.Items[0].Value == nil ||
		len(block.From)+len(block.GroupBy)+len(block.OrderBy) > 0 || block.With != nil || block.Where != nil || block.Having != nil || block.Limit != nil {
		return nil
	}
	return block.Items[0].Value
}

// findSingleVariableAccess returns the result of findSingleSelectItem if that uses an assigned variable, or else nil.
func (s *scope) findSingleVariableAccess(query ast.QueryExpression) ast.Expression {
	value := findSingleSelectItem(query)
	if s.assignedVariables == nil || value == nil {
		return nil
	}
	if hasAggregateOrWindow(value) || !containsNode(value, func(*ast.VariableAssignment) bool { return true }) &&
		!containsNode(value, func(read *ast.Variable) bool { return read.Scope == ast.ScopeUser && s.assignedVariables[read.Name] }) {
		return nil
	}
	return value
}

// checkVariableAccess refuses the clauses with which MySQL may evaluate the select list of b in another order, or for other rows.
func (b *block) checkVariableAccess(query *ast.Select, use queryUse) {
	if b.checkWhereVariables(query); !b.accessesVariables {
		return
	}
	if len(b.groupInputs) > 0 {
		b.checkGroupInputs()
		return
	}
	// The select list of a join may be evaluated before or after the sort, depending on MySQL's plan.
	rejectIf(len(query.GroupBy) > 0 || query.Having != nil || query.Distinct || query.CountsAllRows || len(b.windowCalls) > 0 ||
		len(b.listRowSources()) > 1 && len(query.OrderBy) > 0 || !use.isOutermost && query.Limit != nil && query.Limit.Offset != nil, unorderedAssignment)
}
