package mysqlcompat

import (
	"encoding/hex"
	"strconv"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sqlerror"
)

// Parameter reads State.Parameters[Index], so that one plan serves all values of its type.
type Parameter struct {
	predicate
	Index     int
	ValueType sql.Type
}

// Type implements sql.Expression.
func (p *Parameter) Type(*sql.Context) sql.Type { return p.ValueType }

func (p *Parameter) String() string { return "?" + strconv.Itoa(p.Index+1) }

// WithChildren implements sql.Expression.
func (p *Parameter) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return p, nil
}

// Eval implements sql.Expression.
func (p *Parameter) Eval(ctx *sql.Context, _ sql.Row) (any, error) {
	return GetState(ctx).Parameters[p.Index], nil
}

// CollationCoercibility implements sql.CollationCoercible. A parameter is as coercible as a literal.
func (p *Parameter) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, coercibility := p.ValueType.CollationCoercibility(ctx)
	return collation, max(coercibility, coercibilityLiteral)
}

// ConvertParameter returns the value and type of a parameter that a client sent. The value does not alias parameter.
func ConvertParameter(ctx *sql.Context, parameter sqltypes.Value) (value any, t sql.Type, err error) {
	text := parameter.Raw()
	switch wireType := parameter.Type(); {
	case parameter.IsNull():
		return nil, types.Null, nil
	case sqltypes.IsSigned(wireType):
		value, err = strconv.ParseInt(string(text), 10, 64)
		t = types.Int64
	case sqltypes.IsUnsigned(wireType):
		value, err = strconv.ParseUint(string(text), 10, 64)
		t = types.Uint64
	case sqltypes.IsFloat(wireType):
		value, err = strconv.ParseFloat(string(text), 64)
		t = types.Float64
	case wireType == sqltypes.Decimal:
		decimal, _ := parseNumberPrefix(string(text))
		return decimal, GetDecimalType(decimal), nil
	case sqltypes.IsBinary(wireType), wireType == sqltypes.Bit, wireType == sqltypes.Geometry:
		return append([]byte{}, text...), types.LongBlob, nil
	case wireType == sqltypes.Date, wireType == sqltypes.Datetime, wireType == sqltypes.Timestamp:
		if input, ok := parseDateTime(string(text)); ok && input.IsValidDate() {
			return input.ToTime(time.UTC), getDateTimeType(wireType == sqltypes.Date, input.Microsecond), nil
		}
		fallthrough
	default:
		return string(text), getTextType(GetState(ctx).Collation), nil
	}
	if err != nil {
		return nil, nil, sqlerror.New(1210, "Incorrect arguments to mysqld_stmt_execute: 0x%.64s is not a %s", hex.EncodeToString(text), t)
	}
	return value, t, nil
}

func getDateTimeType(isDate bool, microsecond int) sql.Type {
	switch {
	case isDate:
		return types.Date
	case microsecond == 0:
		return types.Datetime
	}
	return types.DatetimeMaxPrecision
}

// GetDecimalType returns the widest type with the scale of decimal.
func GetDecimalType(decimal *apd.Decimal) sql.Type {
	return types.MustCreateDecimalType(types.DecimalTypeMaxPrecision, uint8(min(max(-decimal.Exponent, 0), types.DecimalTypeMaxScale)))
}

var defaultTextType sql.Type = types.CreateLongText(sql.CollationID(catalog.CollationDefault))

func getTextType(collation catalog.Collation) sql.Type {
	if collation == catalog.CollationDefault {
		return defaultTextType
	}
	return types.CreateLongText(sql.CollationID(collation))
}

// systemVariable reads a variable through the session. go-mysql-server reads global values from process-wide state.
type systemVariable struct {
	predicate
	name      string
	text      string
	isGlobal  bool
	valueType sql.Type
}

// GetVariableType returns the type in which a system variable is selected.
func GetVariableType(definition sql.SystemVariable) sql.Type {
	switch t := definition.GetType(); {
	case classify(t) == classInteger && isUnsigned(t):
		return types.Uint64
	case classify(t) == classInteger:
		return types.Int64
	case classify(t) == classDouble:
		return types.Float64
	}
	return getTextType(catalog.CollationUTF8MB3General)
}

func (v *systemVariable) Type(*sql.Context) sql.Type { return v.valueType }
func (v *systemVariable) String() string             { return v.text }
func (*systemVariable) IsNonDeterministic() bool     { return true }

func (*systemVariable) CollationCoercibility(*sql.Context) (sql.CollationID, byte) {
	return sql.CollationID(catalog.CollationUTF8MB3General), coercibilityLiteral - 1
}

func (v *systemVariable) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return v, nil
}

func (v *systemVariable) Eval(ctx *sql.Context, _ sql.Row) (any, error) {
	value, err := ctx.Session.(Session).ReadVariable(ctx, v.name, v.isGlobal)
	if number, ok := asInteger(value); ok && v.valueType == types.Int64 {
		return int64(number.bits), err
	}
	return value, err
}

// Function is a function whose result depends on the session or the cluster, so it is evaluated for each row.
type Function struct {
	predicate
	name       string
	resultType sql.Type
	evaluate   func(ctx *sql.Context, arguments []any, argumentTypes []sql.Type) (any, error)
}

// NewFunction declares a Function that takes from minimumCount to maximumCount arguments.
func NewFunction(name string, minimumCount, maximumCount int, resultType sql.Type,
	evaluate func(ctx *sql.Context, arguments []any, argumentTypes []sql.Type) (any, error)) sql.Function {
	return sql.FunctionN{Name: name, Fn: func(_ *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
		if len(arguments) < minimumCount || len(arguments) > maximumCount {
			return nil, sqlerror.New(1582, "Incorrect parameter count in the call to native function '%s'", name)
		}
		return &Function{predicate: predicate{arguments}, name: name, resultType: resultType, evaluate: evaluate}, nil
	}}
}

// Type implements sql.Expression.
func (f *Function) Type(*sql.Context) sql.Type { return f.resultType }

// IsNonDeterministic implements sql.NonDeterministicExpression.
func (*Function) IsNonDeterministic() bool { return true }

// CollationCoercibility implements sql.CollationCoercible.
func (f *Function) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return f.resultType.CollationCoercibility(ctx)
}

func (f *Function) String() string {
	text := f.name + "("
	for i, operand := range f.operands {
		if i > 0 {
			text += ", "
		}
		text += operand.String()
	}
	return text + ")"
}

// WithChildren implements sql.Expression.
func (f *Function) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	copied := *f
	copied.operands = children
	return &copied, nil
}

// Eval implements sql.Expression.
func (f *Function) Eval(ctx *sql.Context, row sql.Row) (result any, err error) {
	arguments, argumentTypes := make([]any, len(f.operands)), make([]sql.Type, len(f.operands))
	for i, operand := range f.operands {
		if arguments[i], err = operand.Eval(ctx, row); err != nil {
			return nil, err
		}
		argumentTypes[i] = operand.Type(ctx)
	}
	return f.evaluate(ctx, arguments, argumentTypes)
}

// ToParameter is the inverse of ConvertParameter. Any value other than a number or binary string becomes text.
func ToParameter(ctx *sql.Context, value any, t sql.Type) (sqltypes.Value, error) {
	wireType := sqltypes.VarChar
	switch {
	case value == nil:
		return sqltypes.NULL, nil
	case classify(t) == classInteger:
		if wireType = sqltypes.Int64; isUnsigned(t) {
			wireType = sqltypes.Uint64
		}
		return sqltypes.MakeTrusted(wireType, toInteger(nil, value, t).appendText(nil)), nil
	case classify(t) == classDouble:
		wireType, value = sqltypes.Float64, toDouble(nil, value, t)
	case classify(t) == classDecimal:
		wireType = sqltypes.Decimal
	case isBinaryType(t):
		wireType = sqltypes.VarBinary
	}
	text, err := appendText(ctx, []byte{}, value, t)
	return sqltypes.MakeTrusted(wireType, text), err
}
