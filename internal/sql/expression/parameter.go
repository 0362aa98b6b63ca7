package expression

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Parameter reads State.Parameters[Index], so that one plan serves all values of its type.
type Parameter struct {
	leaf
	Index     int
	ValueType *sqlvalue.Type
	// IsPlaceholder is false for a literal that the plan cache has replaced.
	IsPlaceholder bool
}

// IsProgramVariable reports whether p is neither a placeholder nor a literal.
func (p *Parameter) IsProgramVariable() bool { return !p.IsPlaceholder && p.ValueType.IsColumn }

// Type implements Expression.
func (p *Parameter) Type() *sqlvalue.Type { return p.ValueType }

func (p *Parameter) String() string { return "?" + strconv.Itoa(p.Index+1) }

// Eval implements Expression.
func (p *Parameter) Eval(ctx *Context) (sqlvalue.Datum, error) { return ctx.Parameters[p.Index], nil }

// The types of parameters. A plan is reused while they stay ==, so equal types must be one pointer.
var (
	decimalParameterTypes = func() (byScale [sqlvalue.MaxScale + 1]*sqlvalue.Type) {
		for scale := range byScale {
			byScale[scale] = sqlvalue.NewDecimal(sqlvalue.MaxPrecision, scale)
		}
		return byScale
	}()
	dateTimeParameterTypes = [...]*sqlvalue.Type{sqlvalue.NewTemporal(catalog.KindDateTime, 0), sqlvalue.NewTemporal(catalog.KindDateTime, sqlvalue.MaxTemporalScale)}
	timeParameterTypes     = [...]*sqlvalue.Type{sqlvalue.NewTemporal(catalog.KindTime, 0), sqlvalue.NewTemporal(catalog.KindTime, sqlvalue.MaxTemporalScale)}
)

// ConvertParameter returns the value and type of a parameter that a client sent. The value does not alias parameter.
func ConvertParameter(ctx *Context, parameter wire.Value) (datum sqlvalue.Datum, _ *sqlvalue.Type, err error) {
	text, state := sqlvalue.ViewString(parameter.Text), ctx.State
	var t *sqlvalue.Type
	switch wireType := parameter.Type; {
	case parameter.IsNull():
		t = sqlvalue.TypeNull
	case wireType.IsSigned():
		datum, err = strconv.ParseInt(text, 10, 64)
		t = sqlvalue.TypeSigned
	case wireType.IsUnsigned():
		datum, err = strconv.ParseUint(text, 10, 64)
		t = sqlvalue.TypeUnsigned
	case wireType.IsFloat():
		datum, err = parseFiniteDouble(text)
		t = sqlvalue.TypeDouble
	case wireType == wire.TypeDecimal:
		number, _ := sqlvalue.ParseDecimal(text)
		datum, t = number, decimalParameterTypes[min(-number.Exponent(), sqlvalue.MaxScale)]
	case wireType.IsBinary(), wireType == wire.TypeBit, wireType == wire.TypeGeometry:
		datum, t = strings.Clone(text), GetTextType(catalog.CollationBinary, sqlvalue.CoercibilityLiteral)
	case wireType == wire.TypeConnectionText:
		datum, t = strings.Clone(text), GetTextType(state.Collation, sqlvalue.CoercibilityLiteral)
	default:
		converted := sqlvalue.ConvertClientText(strings.Clone(text), state.Collation)
		v := convertTemporalParameter(state, wireType, sqlvalue.Value{Type: GetTextType(state.Collation, sqlvalue.CoercibilityLiteral), Datum: converted})
		datum, t = v.Datum, v.Type
	}
	if err != nil {
		return nil, nil, sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to mysqld_stmt_execute: 0x%.64X is not a number", text)
	}
	return datum, t, nil
}

func parseFiniteDouble(text string) (float64, error) {
	number, err := strconv.ParseFloat(text, 64)
	if math.IsNaN(number) || math.IsInf(number, 0) {
		return 0, strconv.ErrRange
	}
	return number, err
}

// convertTemporalParameter returns text unless it is a valid value of a temporal wireType.
func convertTemporalParameter(state *State, wireType wire.Type, text sqlvalue.Value) sqlvalue.Value {
	if !slices.Contains([]wire.Type{wire.TypeDate, wire.TypeDateTime, wire.TypeTimestamp, wire.TypeTime}, wireType) {
		return text
	}
	switch parsed, isValid := state.ParseTemporal(text, wireType == wire.TypeTime, sqlvalue.DateRules{}); {
	case !isValid:
		return text
	case !parsed.HasDate:
		return sqlvalue.Value{Type: timeParameterTypes[min(parsed.Duration.Abs()%time.Second, 1)], Datum: parsed.Duration}
	case wireType == wire.TypeDate:
		return sqlvalue.Value{Type: sqlvalue.TypeDate, Datum: sqlvalue.NewDateTime(sqlvalue.GetDate(parsed.Fields))}
	default:
		return sqlvalue.Value{Type: dateTimeParameterTypes[min(parsed.Microsecond, 1)], Datum: sqlvalue.NewDateTime(parsed.Fields)}
	}
}

// ToParameter is the inverse of ConvertParameter. Any value other than a number or binary string becomes text.
// A string that UTF-8 cannot represent keeps its own bytes.
func ToParameter(ctx *Context, datum sqlvalue.Datum, t *sqlvalue.Type) (parameter wire.Value, err error) {
	if datum == nil {
		return wire.Value{}, nil
	}
	state, v, wireType := ctx.State, NewValue(datum, t), wire.TypeVarChar
	switch class := v.Type.Class(); {
	case class == sqlvalue.ClassInteger && v.Type.Unsigned:
		wireType, v.Type = wire.TypeUint64, sqlvalue.TypeUnsigned
	case class == sqlvalue.ClassInteger:
		wireType = wire.TypeInt64
	case class == sqlvalue.ClassDouble:
		wireType, v.Type = wire.TypeFloat64, sqlvalue.TypeDouble
	case class == sqlvalue.ClassDecimal:
		scale := v.Type.Scale
		// An expression of variables or parameters has the largest scale whatever its value.
		if v.Type.ShowsOwnScale || !v.Type.IsColumn && (scale >= sqlvalue.MaxScale || state.ToDecimal(v).IsZero()) {
			scale = 0
		}
		v.Datum = v.GetExactDatum()
		// A variable keeps the digits that a division computes beyond those that it shows.
		wireType, v.Type = wire.TypeDecimal, decimalParameterTypes[min(max(int(-v.Datum.(sqlvalue.Decimal).Exponent()), scale), sqlvalue.MaxScale)]
	case v.Type.IsBinaryString():
		wireType = wire.TypeVarBinary
	}
	if wireType == wire.TypeFloat64 {
		return wire.NewValue(wireType, state.AppendText(nil, v)), nil
	}
	text := state.ToUTF8(v)
	if original, isString := v.Datum.(string); isString && v.Type.Class() == sqlvalue.ClassString && GetUserVariableCollation(t) == v.Type.Collation &&
		sqlvalue.ConvertClientText(text, v.Type.Collation) != original {
		wireType, text = wire.TypeConnectionText, original
	}
	return wire.NewValue(wireType, sqlvalue.ViewBytes(text)), state.TakeError()
}
