package expression

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// HasOtherValueInVersion reports whether e, which follows MySQL 8.4, may have another value in mysqlVersion. If isNumber, trailing zeros do not count.
func HasOtherValueInVersion(e Expression, mysqlVersion int, isNumber bool) bool {
	settings := sqlvalue.Settings{MySQLVersion: mysqlVersion}
	return Contains(e, func(e Expression) bool {
		call, isCall := e.(*Call)
		switch {
		case !isCall:
			return false
		case call.Name == "greatest", call.Name == "least":
			return settings.ComparesMixedExtremesAsNumbers() && hasTextBesideNumber(call.Operands())
		case call.Name == "round", call.Name == "truncate":
			return settings.PadsRoundedNumbers() && omitsRequestedDigits(call) && (!isNumber || call.Type().Kind == catalog.KindDecimal && hasQuotient(call.Operands()[0]))
		default:
			return false
		}
	})
}

func hasTextBesideNumber(operands []Expression) bool {
	hasOperand := func(predicate func(*sqlvalue.Type) bool) bool {
		return slices.ContainsFunc(operands, func(e Expression) bool { return predicate(e.Type()) })
	}
	return hasOperand((*sqlvalue.Type).IsNumber) && hasOperand(func(t *sqlvalue.Type) bool { return t.Kind.IsText() }) &&
		!hasOperand(func(t *sqlvalue.Type) bool { return t.Kind.IsTemporal() })
}

// omitsRequestedDigits reports whether ROUND or TRUNCATE with a constant digit count may give fewer fractional digits.
func omitsRequestedDigits(call *Call) bool {
	arguments := call.Function.Arguments()
	if len(arguments) != 2 || arguments[1].Known == nil {
		return false
	}
	digitCount, _ := arguments[1].Known.Datum.(int64)
	return call.Type().Kind == catalog.KindDouble && digitCount > 0 || call.Type().Kind == catalog.KindDecimal && digitCount > int64(call.Type().Scale)
}

// hasQuotient reports whether e may have more digits than its type.
func hasQuotient(e Expression) bool {
	return Contains(e, func(e Expression) bool {
		call, isCall := e.(*Call)
		return isCall && call.Name == "/"
	})
}
