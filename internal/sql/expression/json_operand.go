package expression

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// jsonTextFunction gives the text of its only operand, a JSON value, in utf8mb4_bin.
const jsonTextFunction = "concat"

// IsJSONText reports whether e has the form in which NewInList compares a JSON element of a row.
func IsJSONText(e Expression) bool {
	call, isCall := e.(*Call)
	return isCall && call.Name == jsonTextFunction && len(call.operandList) == 1 && isJSON(call.operandList[0])
}

// convertListedJSON returns left and member, a pair of rows or elements of an IN list of rows. MySQL compares the text of a JSON
// element on the left, and that of a JSON member beside such an element or a string.
func convertListedJSON(ctx *Context, left, member Expression) (_, _ Expression, err error) {
	if isTuple(left) && isTuple(member) && len(left.Operands()) == len(member.Operands()) {
		leftElements, memberElements := slices.Clone(left.Operands()), slices.Clone(member.Operands())
		for i := 0; i < len(leftElements) && err == nil; i++ {
			leftElements[i], memberElements[i], err = convertListedJSON(ctx, leftElements[i], memberElements[i])
		}
		return NewTuple(leftElements...), NewTuple(memberElements...), err
	}
	if IsRow(left) || IsRow(member) {
		if slices.ContainsFunc(ListElements(left), isJSON) && len(ListElements(left)) == len(ListElements(member)) {
			err = sqlerror.NewUnsupported("IN of rows with a JSON value on the left and a row that is a subquery; use =")
		}
		return left, member, err
	}
	if isJSON(left) {
		left, err = NewCall(ctx, jsonTextFunction, left)
	}
	if err == nil && isJSON(member) && left.Type().Class() == sqlvalue.ClassString {
		if member, err = NewCall(ctx, jsonTextFunction, member); err == nil && left.Type().Collation.CharsetName() == "utf8mb4" {
			member = replaceCollation(member, left.Type().Collation)
		}
	}
	return left, member, err
}

// replaceCollation returns text in collation, which must belong to its character set.
func replaceCollation(text Expression, collation catalog.Collation) Expression {
	return &Function{operandList{text}, &FunctionDefinition{
		Name: "collate " + collation.Name(), MaximumCount: 1, Type: GetTextType(collation, sqlvalue.CoercibilityImplicit), IsStable: true,
		Evaluate: func(_ *Context, arguments []sqlvalue.Value) (sqlvalue.Datum, error) { return arguments[0].Datum, nil },
	}}
}

// readsJSONValue reports whether the named function reads its operand at index as a JSON value, if that has the type JSON.
func readsJSONValue(name string, index int) bool {
	switch name {
	case "=", "<=>", "<", "<=", ">", ">=", "json_array":
		return true
	case "json_object":
		return index%2 == 1
	case "json_set", "json_insert", "json_replace", "json_array_append", "json_array_insert":
		return index > 0 && index%2 == 0
	default:
		return false
	}
}

// parseJSONPlaceholders returns the operands of the named function, with castJSONPlaceholders applied where it readsJSONValue.
func parseJSONPlaceholders(ctx *Context, name string, operands []Expression) ([]Expression, error) {
	for index, operand := range operands {
		call, isCall := operand.(*Call)
		if !isCall || !readsJSONValue(name, index) || !selectsJSONOrPlaceholder(call) {
			continue
		}
		converted, err := castJSONPlaceholders(ctx, call)
		if err != nil {
			return nil, err
		}
		operands = slices.Clone(operands)
		operands[index] = converted
	}
	return operands, nil
}

func isTextPlaceholder(e Expression) bool { return isPlaceholder(e) && e.Type().Kind.IsText() }

// selectsJSONOrPlaceholder reports whether MySQL derives the type JSON for call and for placeholders among its results, as for
// COALESCE(?, document). It parses the text of such a placeholder only if the call is read as JSON.
func selectsJSONOrPlaceholder(call *Call) bool {
	if !ReturnsOperand(call) || call.Name == "greatest" || call.Name == "least" {
		return false
	}
	peers := ListPeerOperands(call.Name, call.operandList)
	return slices.ContainsFunc(peers, isJSON) && slices.ContainsFunc(peers, isTextPlaceholder) &&
		!slices.ContainsFunc(peers, func(e Expression) bool {
			return !isJSON(e) && !isTextPlaceholder(e) && e.Type().Kind != sqlvalue.KindNull
		})
}

// castJSONPlaceholders returns call, for which selectsJSONOrPlaceholder is true, with the type JSON.
func castJSONPlaceholders(ctx *Context, call *Call) (_ Expression, err error) {
	operands, peers := slices.Clone(call.Operands()), ListPeerOperands(call.Name, call.operandList)
	for i, operand := range operands {
		if isTextPlaceholder(operand) && slices.Contains(peers, operand) {
			if operands[i], err = NewCall(ctx, "cast as json", operand); err != nil {
				return nil, err
			}
		}
	}
	return NewCall(ctx, call.Name, operands...)
}
