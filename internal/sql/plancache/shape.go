package plancache

import (
	"slices"
	"sync"

	"github.com/transload/transload/internal/sql/ast"
)

// position is an offset that holds for all statements of a shape.
type position struct {
	// distance counts the bytes after the first slotCount slots, or after the start of the first token.
	slotCount, distance int
}

func (n *normalizer) getOffset(p position) int {
	if p.slotCount == 0 {
		return n.start + p.distance
	}
	return n.slots[p.slotCount-1].end + p.distance
}

// getPosition requires an offset that is not inside a slot.
func (n *normalizer) getPosition(offset int) position {
	slotCount, _ := slices.BinarySearchFunc(n.slots, offset, func(s slot, offset int) int { return s.start - offset })
	return position{slotCount, offset - n.getOffset(position{slotCount: slotCount})}
}

// namedItem is a result column that is named after its text, which has slots.
type namedItem struct {
	index      int
	start, end position
}

// shape says what the slots of statements with the same tokens mean.
type shape struct {
	// isFixed is true for a slot whose text the plan depends on. Each other literal becomes a parameter.
	isFixed    []bool
	namedItems []namedItem
	digestOnce sync.Once
	digestText string
}

// A literal is not only a value: it can name a result column, be a column position, decide the type of a result, or have to match
// another occurrence, as in GROUP BY. shapeAnalyzer therefore accepts as parameters only the literals that are compared with or
// added to something else in a condition, those that are stored, and the offset of LIMIT.
type shapeAnalyzer struct {
	*normalizer
	shape
}

func (n *normalizer) analyzeShape(tree ast.Statement) *shape {
	a := shapeAnalyzer{n, shape{isFixed: make([]bool, len(n.slots))}}
	for i, current := range n.slots {
		a.isFixed[i] = current.kind != slotComment
	}
	ast.Walk(tree, a.releaseValues)
	outermost, _ := tree.(*ast.Select)
	ast.Walk(tree, func(node ast.Node) bool {
		a.fixColumnNames(node, node == ast.Node(tree) && outermost == nil)
		return true
	})
	if outermost != nil {
		a.recordResultNames(outermost)
	}
	return &shape{isFixed: a.isFixed, namedItems: a.namedItems}
}

func (a *shapeAnalyzer) releaseValues(node ast.Node) bool {
	var assignments []ast.ColumnAssignment
	switch node := node.(type) {
	case *ast.Select:
		a.releaseCondition(node.Where, isVariable)
		a.releaseCondition(node.Having, isCommonAggregate)
	case *ast.Limit:
		a.releaseOperands(node.Offset)
	case *ast.Join:
		a.releaseCondition(node.On, isVariable)
	case *ast.Delete:
		a.releaseCondition(node.Where, isVariable)
	case *ast.Update:
		a.releaseCondition(node.Where, isVariable)
		assignments = node.Assignments
	case *ast.Insert:
		for _, row := range node.Rows {
			a.releaseOperands(row...)
		}
		assignments = node.OnDuplicate
	}
	for _, assignment := range assignments {
		a.releaseOperands(assignment.Value)
	}
	return true
}

// isVariable reports whether e reads a column.
func isVariable(e ast.Expression) (readsColumn bool) {
	ast.Walk(e, func(node ast.Node) bool {
		_, isColumn := node.(*ast.ColumnName)
		readsColumn = readsColumn || isColumn
		return !readsColumn
	})
	return readsColumn
}

func isCommonAggregate(e ast.Expression) bool {
	call, isCall := e.(*ast.Call)
	return isCall && call.Database == "" && slices.Contains([]string{"count", "sum", "min", "max", "avg"}, call.Name)
}

// releaseCondition releases the operands of each comparison in condition that has an operand for which isSubject is true.
func (a *shapeAnalyzer) releaseCondition(condition ast.Expression, isSubject func(ast.Expression) bool) {
	operation, isOperation := condition.(*ast.Operation)
	if !isOperation {
		return
	}
	switch operands := operation.Operands; operation.Name {
	case ast.OperatorAnd, ast.OperatorOr, ast.OperatorNot:
		for _, operand := range operands {
			a.releaseCondition(operand, isSubject)
		}
	case ast.OperatorIsNull: // An optional filter has the form 5 IS NULL OR id = 5.
		if literal, isLiteral := operands[0].(*ast.Literal); isLiteral {
			a.releaseLiteral(literal)
		}
	case ast.OperatorBetween:
		// Beside a bound that varies, the value of the other one decides how they compare.
		if slices.ContainsFunc(operands, isSubject) && isVariable(operands[1]) == isVariable(operands[2]) {
			a.releaseOperands(operands...)
		}
	case ast.OperatorLike:
		if isSubject(operands[0]) {
			a.releaseOperands(operands[1])
		}
	case ast.OperatorEqual, ast.OperatorNotEqual, ast.OperatorNullSafeEqual, ast.OperatorLess, ast.OperatorLessOrEqual, ast.OperatorGreater,
		ast.OperatorGreaterOrEqual, ast.OperatorIn:
		if slices.ContainsFunc(operands, isSubject) {
			a.releaseOperands(operands...)
		}
	}
}

// conversionFunctions are those that applications apply to a value. Their results do not depend on the length of its type.
var conversionFunctions = []string{"uuid_to_bin", "unhex", "inet_aton", "inet6_aton", "md5", "sha", "lower", "upper"}

func (a *shapeAnalyzer) releaseOperands(operands ...ast.Expression) {
	for _, operand := range operands {
		switch operand := operand.(type) {
		case *ast.Literal:
			a.releaseLiteral(operand)
		case *ast.Row:
			a.releaseOperands(operand.Elements...)
		case *ast.Operation:
			if (operand.Name == "+" || operand.Name == "-") && isVariable(operand) {
				a.releaseOperands(operand.Operands...)
			}
		case *ast.Call:
			if operand.Database == "" && len(operand.Arguments) > 0 && slices.Contains(conversionFunctions, operand.Name) {
				a.releaseOperands(operand.Arguments[0])
			}
			a.releaseJSONValues(operand)
		}
	}
}

// jsonValueArguments locates the arguments that a function stores in a document, as opposed to paths and member names.
var jsonValueArguments = map[string]struct{ first, step int }{
	"json_set": {2, 2}, "json_insert": {2, 2}, "json_replace": {2, 2}, "json_array_append": {2, 2}, "json_object": {1, 2}, "json_array": {0, 1},
}

// releaseJSONValues releases integers and text. The type of any other literal becomes a part of the document.
func (a *shapeAnalyzer) releaseJSONValues(call *ast.Call) {
	values, storesValues := jsonValueArguments[call.Name]
	for i := values.first; storesValues && call.Database == "" && i < len(call.Arguments); i += values.step {
		switch value := call.Arguments[i].(type) {
		case *ast.Literal:
			if value.Kind == ast.LiteralInteger || value.Kind == ast.LiteralString && value.Collation == 0 {
				a.releaseLiteral(value)
			}
		case *ast.Call:
			a.releaseJSONValues(value)
		}
	}
}

func (a *shapeAnalyzer) releaseLiteral(literal *ast.Literal) {
	index := a.getPosition(int(literal.Offset)).slotCount
	if index == len(a.slots) || a.slots[index].start != int(literal.Offset) || a.slots[index].kind == slotOther {
		return
	}
	a.isFixed[index] = a.literals[a.slots[index].first].Kind != literal.Kind
}

// fixColumnNames fixes the slots in the names of the columns of derived tables and common table expressions at node, and in
// those of node itself if isResult.
func (a *shapeAnalyzer) fixColumnNames(node ast.Node, isResult bool) {
	var with *ast.With
	switch node := node.(type) {
	case *ast.DerivedTable:
		a.fixItems(node.Query)
	case *ast.Update:
		with = node.With
	case *ast.Delete:
		with = node.With
	case ast.QueryExpression:
		if with = node.GetClauses().With; isResult {
			a.fixItems(node)
		}
	}
	for i := 0; with != nil && i < len(with.Tables); i++ {
		a.fixItems(with.Tables[i].Query)
	}
}

// fixItems fixes the slots in the column names of query.
func (a *shapeAnalyzer) fixItems(query ast.QueryExpression) {
	switch query := query.(type) {
	case *ast.SetOperation:
		a.fixItems(query.Left)
	case *ast.Parenthesized:
		a.fixItems(query.Query)
	case *ast.Select:
		for _, item := range query.Items {
			a.fixItem(item)
		}
	}
}

func (a *shapeAnalyzer) fixItem(item ast.SelectItem) {
	for i := a.getPosition(item.Start).slotCount; !item.HasAlias && i < len(a.slots) && a.slots[i].start < item.End; i++ {
		a.isFixed[i] = true
	}
}

// recordResultNames finds the result columns whose names differ between the statements that share a plan.
func (a *shapeAnalyzer) recordResultNames(block *ast.Select) {
	hasWildcard := slices.ContainsFunc(block.Items, func(item ast.SelectItem) bool { return item.Value == nil })
	for index, item := range block.Items {
		start, end := a.getPosition(item.Start), a.getPosition(item.End)
		switch item.Value.(type) {
		case *ast.ColumnName, *ast.Literal, nil:
			a.fixItem(item)
		default:
			if hasWildcard { // The index of the column is unknown.
				a.fixItem(item)
			}
		}
		if !item.HasAlias && slices.Contains(a.isFixed[start.slotCount:end.slotCount], false) {
			a.namedItems = append(a.namedItems, namedItem{index, start, end})
		}
	}
}
