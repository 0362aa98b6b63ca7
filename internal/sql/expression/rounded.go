package expression

import "github.com/transload/transload/internal/types/sqlvalue"

// RoundToColumn returns a copy of operand that a comparison rounds to the type column. It returns a subquery unchanged.
func RoundToColumn(operand Expression, column *sqlvalue.Type) Expression {
	rounded := operand.Type().With(func(t *sqlvalue.Type) { t.RoundedTo = column })
	switch operand := operand.(type) {
	case *Constant:
		return NewConstant(rounded, operand.Value.Datum, operand.Text)
	case *Parameter:
		return &Parameter{Index: operand.Index, ValueType: rounded, IsPlaceholder: operand.IsPlaceholder}
	case *UserVariable:
		copied := *operand
		copied.valueType = rounded
		return &copied
	case *Call:
		copied, function := *operand, *operand.Function
		copied.Function, function.Type = &function, rounded
		return &copied
	case *Function:
		definition := *operand.Definition
		definition.Type = rounded
		return &Function{operand.operandList, &definition}
	}
	return operand
}
