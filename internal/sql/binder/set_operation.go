package binder

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var setOperators = [...]plan.SetOperator{ast.Union: plan.Union, ast.Intersect: plan.Intersect, ast.Except: plan.Except}

func (s scope) bindSetOperation(operation *ast.SetOperation, use queryUse) relation {
	operandUse := queryUse{isOperand: true, isPredicate: use.isPredicate && operation.Operator == ast.Union}
	nameCount := len(s.operandTableNames)
	left := s.bindQuery(operation.Left, operandUse)
	right := s.rejectCommonTables(s.operandTableNames[nameCount:]).bindQuery(operation.Right, operandUse)
	if !use.isPredicate && s.ctx.Collation.CharsetName() == "utf8mb3" && len(left.columns) == len(right.columns) {
		left.node, right.node = s.truncateMalformedText(left, right), s.truncateMalformedText(right, left)
	}
	return s.combineRelations(setOperators[operation.Operator], !operation.All, left, right)
}

// truncateMalformedText returns the node of operand with each computed utf8mb3 text ended at its first malformed byte, as in MySQL's temporary
// table. A literal or parameter of a utf8mb3 connection can have such bytes.
func (b *binder) truncateMalformedText(operand, other relation) plan.Node {
	isUTF8MB3 := func(t *sqlvalue.Type) bool { return t.Kind.IsText() && t.Collation.CharsetName() == "utf8mb3" }
	originals := expression.ToExpressions(operand.node.Columns())
	values := slices.Clone(originals)
	for i, selected := range operand.columns {
		if t, otherType := selected.Type, other.columns[i].Type; operand.block != nil && isUTF8MB3(t) && !t.IsColumn && !t.IsASCII &&
			(isUTF8MB3(otherType) || otherType.Kind == sqlvalue.KindNull) {
			values[i] = newWellFormedPrefix(values[i])
		}
	}
	if slices.Equal(values, originals) {
		return operand.node
	}
	return b.Allocator.NewProject(operand.node, values)
}

func newWellFormedPrefix(text plan.Expression) plan.Expression {
	return must(expression.NewFunction(&expression.FunctionDefinition{
		Name: "well_formed_prefix", MaximumCount: 1, Type: text.Type(), IsStable: true, Evaluate: getWellFormedPrefix,
	}, text))
}

func getWellFormedPrefix(ctx *expression.Context, arguments []sqlvalue.Value) (sqlvalue.Datum, error) {
	text, _ := arguments[0].Datum.(string)
	length := sqlvalue.GetValidLength(text, arguments[0].Type.Collation)
	if arguments[0].Type.Collation.CharsetName() == "ascii" {
		length = len(text) - len(strings.TrimLeftFunc(text, func(character rune) bool { return character <= unicode.MaxASCII }))
	}
	if length == len(text) {
		return arguments[0].Datum, nil
	}
	ctx.Warn(sqlerror.IncorrectColumnValue, "Incorrect string value: 0x%.6X", text[length:])
	return text[:length], ctx.TakeError()
}

func requireColumnCount(operand relation, expectedCount int) {
	if len(operand.columns) != expectedCount {
		fail(sqlerror.WrongNumberOfColumnsInSelect, "The used SELECT statements have a different number of columns")
	}
}

func (b *binder) combineRelations(operator plan.SetOperator, isDistinct bool, left, right relation) relation {
	requireColumnCount(right, len(left.columns))
	columns := make([]Column, len(left.columns))
	for i := range columns {
		first, second := &left.columns[i], &right.columns[i]
		columns[i] = Column{
			IsReadFromTable: true,
			Name:            first.Name, hasOwnName: first.hasOwnName, Type: b.mergeColumnTypes(first.Type, second.Type),
			IsNullable: first.IsNullable || second.IsNullable, isNotNullDate: first.isNotNullDate && second.isNotNullDate,
			IsDeclaredNotNull: first.IsDefinedNotNull() && second.IsDefinedNotNull(),
		}
	}
	retypeSetOperations(left.node, columns)
	retypeSetOperations(right.node, columns)
	node := &plan.SetOperation{Operator: operator, IsDistinct: isDistinct, Left: left.node, Right: right.node, Output: b.allocateColumns(columns)}
	return relation{node: node, columns: columns}
}

// retypeSetOperations converts the operands of nested set operations directly to the types of columns, as MySQL does. 1, 1.00 and 'a' then
// give '1', not '1.00'.
func retypeSetOperations(node plan.Node, columns []Column) {
	hasSimilarType := func(output *plan.Column, target Column) bool {
		return output.ValueType.Class() == target.Type.Class() && output.ValueType.Collation == target.Type.Collation &&
			output.ValueType.Kind != catalog.KindBinary
	}
	operation, isOperation := node.(*plan.SetOperation)
	if !isOperation || slices.EqualFunc(operation.Output, columns, hasSimilarType) {
		return
	}
	for i, output := range operation.Output {
		output.ValueType = columns[i].Type
	}
	retypeSetOperations(operation.Left, columns)
	retypeSetOperations(operation.Right, columns)
}

// mergeColumnTypes returns the type of a column that holds the values of both types.
func (b *binder) mergeColumnTypes(first, second *sqlvalue.Type) *sqlvalue.Type {
	merged := must(b.ctx.MergeTypes("UNION", first, second)).WithDigitText(false)
	if merged.LacksOneDigit && !first.LacksOneDigit && !second.LacksOneDigit { // Only a function loses the digit.
		merged = merged.With(func(t *sqlvalue.Type) { t.LacksOneDigit = false })
	}
	switch {
	case (isPadded(first, second) || isPadded(second, first)) && first.IsColumn && second.IsColumn && first.Kind != catalog.KindFloat &&
		second.Kind != catalog.KindFloat && merged.Kind == catalog.KindVarBinary:
		return merged.With(func(t *sqlvalue.Type) {
			t.Kind, t.Length = catalog.KindBinary, max(first.GetMaxSize(), second.GetMaxSize())
		})
	case dependsOnWidth(first, second) || dependsOnWidth(second, first):
		reject(fmt.Sprintf("a set operation on a %s and a %s", first.Kind, second.Kind))
	case losesCharacters(first, merged) || losesCharacters(second, merged):
		reject("a set operation on computed utf8mb4 text and " + merged.Collation.CharsetName() + " text")
	case merged.Kind == catalog.KindDouble && merged.Scale < sqlvalue.VariableScale && b.ctx.DropsScaleOfWideUnions() &&
		(first.HasPaddedScale || second.HasPaddedScale): // The lengths of other expressions are not those of MySQL 5.7.
		return limitFixedDouble(merged, first, second)
	case first.Kind.HasLabels() && second.Kind == sqlvalue.KindNull:
		return first
	case second.Kind.HasLabels() && first.Kind == sqlvalue.KindNull:
		return second
	case first.IsTimestampColumn() && second.IsTimestampColumn() && first.Scale == second.Scale:
		return first
	case merged.Coercibility == sqlvalue.CoercibilityNone:
		fail(sqlerror.CannotAggregateCollations, "Illegal mix of collations for operation 'UNION'")
	}
	return merged
}

// losesCharacters reports whether source is long computed text, such as a result of ->>, that target converts to a smaller character set.
func losesCharacters(source, target *sqlvalue.Type) bool {
	return source.Kind == catalog.KindText && !source.IsColumn && !source.IsASCII && source.Collation.CharsetName() == "utf8mb4" &&
		target.Kind.IsText() && target.Collation.CharsetName() != "utf8mb4"
}

// dependsOnWidth reports whether MySQL pads or rounds values of type a to the width of a column that also holds b.
func dependsOnWidth(a, b *sqlvalue.Type) bool {
	return isPadded(a, b) || a.Kind == catalog.KindFloat && !b.IsNumber() && b.Kind != sqlvalue.KindNull
}

// isPadded reports whether a column that holds a and b is a BINARY of another length than a.
func isPadded(a, b *sqlvalue.Type) bool {
	isVariable := slices.Contains([]catalog.Kind{sqlvalue.KindNull, catalog.KindVarChar, catalog.KindVarBinary, catalog.KindText, catalog.KindBlob}, b.Kind)
	return a.Kind == catalog.KindBinary && !isVariable && (b.Kind != a.Kind || b.Length != a.Length) || a.Kind == catalog.KindBit && b.Kind == catalog.KindChar
}
