package expression

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var choosingFunctions = []string{"any_value", "case", "case of", "coalesce", "greatest", "if", "ifnull", "least"}

// ReturnsOperand reports whether e is a call that returns one of its arguments.
func ReturnsOperand(e Expression) bool {
	call, isCall := e.(*Call)
	return isCall && slices.Contains(choosingFunctions, call.Name)
}

// IsStoredAsText reports whether MySQL stores the text of value in a column of type target, and so gets another result than from its type.
func IsStoredAsText(value Expression, target *catalog.Type) bool {
	if !ReturnsOperand(value) {
		return false
	}
	switch from, to := value.Type().Kind, target.Kind; {
	case from == catalog.KindJSON:
		return to.IsTemporal() && value.(*Call).Name != "if" && value.(*Call).Name != "case" && value.(*Call).Name != "case of"
	case to.IsTemporal():
		return from == catalog.KindTime && to != from || from == catalog.KindDate && to == catalog.KindTime
	default:
		return from.IsTemporal() && (to.IsNumeric() || to == catalog.KindBit || to == catalog.KindYear)
	}
}

var textConversion = &FunctionDefinition{
	Name: "to_text", MaximumCount: 1, Type: GetTextType(catalog.CollationDefault, sqlvalue.CoercibilityImplicit), IsStable: true,
	Evaluate: func(ctx *Context, arguments []sqlvalue.Value) (sqlvalue.Datum, error) {
		if arguments[0].IsNull() {
			return nil, nil
		}
		return ctx.ToUTF8(arguments[0]), ctx.TakeError()
	},
}

// jsonNumberConversion is textConversion for a JSON value in a temporal column. Only the text of a number can be a date or time.
var jsonNumberConversion = &FunctionDefinition{
	Name: "json_number_to_text", MaximumCount: 1, Type: textConversion.Type, IsStable: true,
	Evaluate: func(ctx *Context, arguments []sqlvalue.Value) (sqlvalue.Datum, error) {
		converted, err := textConversion.Evaluate(ctx, arguments)
		if text, isText := converted.(string); isText && err == nil && strings.IndexAny(text, "-0123456789") != 0 {
			ctx.Warn(sqlerror.IncorrectValue, "Incorrect datetime value: '%.128s'", text)
			return nil, ctx.TakeError()
		}
		return converted, err
	},
}

// ConvertForColumn returns the text of value if IsStoredAsText, and otherwise value.
func ConvertForColumn(value Expression, target *catalog.Type) Expression {
	if !IsStoredAsText(value, target) {
		return value
	}
	if name := value.(*Call).Name; value.Type().Kind == catalog.KindJSON && name != "greatest" && name != "least" {
		return &Function{operandList{value}, jsonNumberConversion}
	}
	return &Function{operandList{value}, textConversion}
}
