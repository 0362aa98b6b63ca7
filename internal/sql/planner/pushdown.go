package planner

import (
	"slices"

	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// pushConditions returns node filtered by conditions, with these and its own conditions as near to the tables as they may be.
func (b *Builder) pushConditions(node plan.Node, conditions []plan.Expression) plan.Node {
	switch node := node.(type) {
	case *plan.Filter:
		return b.pushConditions(node.Input, slices.Concat(node.Conditions, conditions))
	case *plan.Join:
		return b.pushIntoJoin(node, conditions)
	case *plan.SetOperation:
		return plan.AddFilter(b.pushIntoOperands(node, conditions), conditions)
	case *plan.Derived:
		if b.reusableTables[node.Shared] {
			return b.pushIntoReusableTable(node, conditions)
		}
	}
	return b.pushIntoInputs(node, conditions)
}

// pushIntoOperands returns node with copies of conditions on its operands. It puts none between the links of a chain of unions.
func (b *Builder) pushIntoOperands(node *plan.SetOperation, conditions []plan.Expression) plan.Node {
	previous := matchPreviousUnion(node)
	return plan.MapInputs(node, func(operand plan.Node) plan.Node {
		copies := b.copyToOperand(node, operand, conditions)
		if previous != nil && operand == plan.Node(previous) {
			return b.pushIntoOperands(previous, copies)
		}
		return b.pushConditions(operand, copies)
	})
}

// pushIntoInputs is pushConditions for a node that is neither a filter, a join nor a set operation.
func (b *Builder) pushIntoInputs(node plan.Node, conditions []plan.Expression) plan.Node {
	var pushed, kept []plan.Expression
	for _, condition := range conditions {
		if moved := b.moveBelow(node, condition); moved != nil {
			pushed = append(pushed, moved)
		} else {
			kept = append(kept, condition)
		}
	}
	return plan.AddFilter(plan.MapInputs(node, func(input plan.Node) plan.Node { return b.pushConditions(input, pushed) }), kept)
}

// moveBelow returns the condition on the input of node that has the effect of condition on its output, or nil.
func (b *Builder) moveBelow(node plan.Node, condition plan.Expression) plan.Expression {
	canMove := false
	switch node := node.(type) {
	case *plan.Sort:
		canMove = true
	case *plan.Project:
		condition = inlineItems(node, condition)
		canMove = condition != nil
	case *plan.Derived:
		rounded, _ := partition(node.Columns(), func(column *plan.Column) bool { return expression.HasHiddenDigits(column.ValueType) })
		canMove = !node.IsStoredOnce() && !expression.ListColumns(condition).Intersects(expression.NewColumnSet(rounded...))
	case *plan.Distinct:
		canMove = b.keepsWholeGroups(condition, node, expression.ToExpressions(node.Keys))
	case *plan.Group:
		canMove = node.RollupLevel == nil && len(node.Keys) > 0 && b.keepsWholeGroups(condition, node, plan.ListValues(node.Keys))
	case *plan.Window:
		canMove = isTrueForAll(node.Calls, func(call plan.WindowCall) bool { return b.keepsWholeGroups(condition, node, call.PartitionBy) })
	}
	if !canMove || expression.IsVolatile(condition) {
		return nil
	}
	return condition
}

// maxInlinedSize bounds a condition with inlined items, which could otherwise double with each nested view.
const maxInlinedSize = 200

// inlineItems returns condition with the values of the items of project in place of their columns, or nil.
func inlineItems(project *plan.Project, condition plan.Expression) plan.Expression {
	columns, values, areColumns := expression.ListColumns(condition), map[expression.ColumnID]plan.Expression{}, true
	for _, item := range project.Items {
		if !item.IsPassThrough() && columns.Contains(item.Column.ID) {
			if !expression.IsMovable(item.Value) {
				return nil
			}
			values[item.Column.ID] = expression.NewInlined(item.Value)
			areColumns = areColumns && values[item.Column.ID] == item.Value
		}
	}
	inlined, size := substitute(condition, values), 0
	expression.Visit(inlined, func(plan.Expression) { size++ })
	// A subquery, or an inlined item, may still read a column of the projection.
	if assignsVariables(project) || !areColumns && size > maxInlinedSize ||
		len(values) > 0 && expression.ListColumns(inlined).Intersects(expression.NewColumnSet(plan.ListOwnColumns(project)...)) {
		return nil
	}
	return inlined
}

// substitute replaces columns outside subqueries.
func substitute(root plan.Expression, values map[expression.ColumnID]plan.Expression) plan.Expression {
	return expression.Replace(root, func(e plan.Expression) plan.Expression {
		if column, isColumn := e.(*plan.Column); isColumn {
			return values[column.ID]
		}
		return nil
	})
}

// keepsWholeGroups reports whether condition has one result for all rows of node that are equal in keys.
func (b *Builder) keepsWholeGroups(condition plan.Expression, node plan.Node, keys []plan.Expression) bool {
	var allowed []*plan.Column
	compared := b.matchOwnTypeComparison(condition)
	for _, key := range keys {
		if column, isColumn := key.(*plan.Column); isColumn && (hasIdenticalEqualValues(column.ValueType) || compared != nil && compared.ID == column.ID) {
			allowed = append(allowed, column)
		}
	}
	return expression.ListColumns(condition).Intersection(plan.ListDefinedColumns(node)).IsSubsetOf(expression.NewColumnSet(allowed...))
}

// matchOwnTypeComparison returns the first operand of condition if that is a column which it reads once and compares in the column's
// own type, so that equal values give equal results.
func (b *Builder) matchOwnTypeComparison(condition plan.Expression) *plan.Column {
	if _, _, _, isComparison := expression.MatchComparison(condition); !isComparison && matchCall(condition, "in") == nil && matchCall(condition, "between") == nil {
		return nil
	}
	column, isColumn := condition.Operands()[0].(*plan.Column)
	others := condition.Operands()[1:]
	if !isColumn || expression.ListColumns(others...).Contains(column.ID) {
		return nil
	}
	own := column.ValueType
	isOwnType := func(other plan.Expression) bool {
		comparison, err := b.ctx.NewComparison("", own, other.Type())
		return err == nil && (own.Class() != sqlvalue.ClassString || comparison.Type.Class() == own.Class() && comparison.Type.Collation == own.Collation)
	}
	if !own.IsColumn && own.Class() != sqlvalue.ClassInteger && own.Class() != sqlvalue.ClassString || !isTrueForAll(others, isOwnType) {
		return nil
	}
	return column
}

// copyToOperand returns those of conditions on the result of a union that can be repeated on the columns of operand.
func (b *Builder) copyToOperand(union *plan.SetOperation, operand plan.Node, conditions []plan.Expression) (copies []plan.Expression) {
	for _, condition := range conditions {
		column := b.matchOwnTypeComparison(condition)
		if column == nil || union.Operator != plan.Union || expression.IsVolatile(condition) {
			continue
		}
		index, others := slices.Index(listIDs(union.Output), column.ID), condition.Operands()[1:]
		if index < 0 || expression.ListColumns(others...).Intersects(expression.NewColumnSet(union.Output...)) {
			continue
		}
		if source := operand.Columns()[index]; CompareAlike(source.ValueType, column.ValueType) {
			if copied := b.newCondition(condition.(*expression.Call).Name, append([]plan.Expression{source.AsDerivedColumn()}, others...)...); copied != nil {
				copies = append(copies, copied)
			}
		}
	}
	return copies
}

// CompareAlike reports whether a conversion from a to b leaves the results of comparisons unchanged.
func CompareAlike(a, b *sqlvalue.Type) bool {
	return a.Collation == b.Collation && a.Scale == b.Scale &&
		(a.Kind.IsInteger() && b.Kind.IsInteger() || a.Kind.IsString() && b.Kind.IsString() || a.Kind == b.Kind && a.Kind.IsTemporal())
}

func (b *Builder) pushIntoJoin(join *plan.Join, above []plan.Expression) plan.Node {
	left, right := plan.ListDefinedColumns(join.Left), plan.ListDefinedColumns(join.Right)
	isHeld := func(e plan.Expression) bool {
		return (join.Kind == plan.InnerJoin || join.Kind == plan.SemiJoin) && needsJoinedRow(e, join.Left) || join.Kind == plan.InnerJoin && needsJoinedRow(e, join.Right)
	}
	avoids := func(columns expression.ColumnSet) func(plan.Expression) bool {
		return func(e plan.Expression) bool {
			return !expression.ListColumns(e).Intersects(columns) && !expression.IsVolatile(e) && !isHeld(e)
		}
	}
	kind, own := join.Kind, join.Conditions
	if kind == plan.LeftJoin && slices.ContainsFunc(above, func(e plan.Expression) bool { return RejectsNulls(e, right) }) {
		kind = plan.InnerJoin
	}
	if kind == plan.LeftJoin && slices.ContainsFunc(above, func(e plan.Expression) bool { return b.requiresMissingRow(e, join.Right) }) {
		kind = plan.AntiJoin
	}
	var toLeft, toRight []plan.Expression
	if kind == plan.InnerJoin {
		toLeft, own = partition(slices.Concat(own, above), avoids(right))
		above = nil
	} else {
		toLeft, above = partition(above, avoids(right))
	}
	toRight, own = partition(own, avoids(left))
	return plan.AddFilter(&plan.Join{Kind: kind, Left: b.pushConditions(join.Left, toLeft), Right: b.pushConditions(join.Right, toRight), Conditions: own}, above)
}

// RejectsNulls reports whether condition cannot be true if all of columns are NULL.
func RejectsNulls(condition plan.Expression, columns expression.ColumnSet) bool {
	rejects := func(operand plan.Expression) bool { return RejectsNulls(operand, columns) }
	if alternatives := matchCall(condition, "or"); alternatives != nil {
		return isTrueForAll(alternatives, rejects)
	}
	if negated := matchCall(condition, "not"); negated != nil && matchCall(negated[0], "isnull") != nil {
		return propagatesNull(negated[0].Operands()[0], columns)
	}
	return slices.ContainsFunc(matchCall(condition, "and"), rejects) || propagatesNull(condition, columns)
}

// propagatesNull reports whether e is NULL if all of columns are.
func propagatesNull(e plan.Expression, columns expression.ColumnSet) bool {
	switch e := e.(type) {
	case *plan.Column:
		return columns.Contains(e.ID)
	case *expression.Call:
		if comparison, left, right, ok := expression.MatchComparison(e); ok {
			return comparison != expression.NullSafeEqual && (propagatesNull(left, columns) || propagatesNull(right, columns))
		}
		return slices.Contains([]string{"not", "in", "between", "like", "json_valid"}, e.Name) && propagatesNull(e.Operands()[0], columns)
	}
	return false
}

// requiresMissingRow reports whether condition is IS NULL of an integer column that is never NULL in the table right.
func (b *Builder) requiresMissingRow(condition plan.Expression, right plan.Node) bool {
	table, isTable := b.matchTable(right)
	if operands := matchCall(condition, "isnull"); !isTable || operands == nil || !isColumn(operands[0]) {
		return false
	}
	return slices.ContainsFunc(table.listPositions(expression.ListColumns(condition)), func(columnIndex int) bool {
		column := &table.Table.Columns[columnIndex]
		return column.Type.Kind.IsInteger() && !column.Nullable && column.Generated == nil
	})
}
