package mysqlcompat

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysqlcompat/sqlvalue"
	"github.com/transload/transload/internal/sqlerror"
)

// Parameter reads State.Parameters[Index], so that one plan serves all values of its type.
type Parameter struct {
	operandList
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
func ConvertParameter(ctx *sql.Context, parameter sqltypes.Value) (datum any, _ sql.Type, err error) {
	text, state := sqlvalue.ViewString(parameter.Raw()), GetState(ctx)
	var t *sqlvalue.Type
	switch wireType := parameter.Type(); {
	case parameter.IsNull():
		t = sqlvalue.TypeNull
	case sqltypes.IsSigned(wireType):
		datum, err = strconv.ParseInt(text, 10, 64)
		t = sqlvalue.TypeSigned
	case sqltypes.IsUnsigned(wireType):
		datum, err = strconv.ParseUint(text, 10, 64)
		t = sqlvalue.TypeUnsigned
	case sqltypes.IsFloat(wireType):
		datum, err = parseFiniteDouble(text)
		t = sqlvalue.TypeDouble
	case wireType == sqltypes.Decimal:
		number, _ := sqlvalue.ParseDecimal(text)
		datum, t = number, decimalParameterTypes[min(-number.Exponent(), sqlvalue.MaxScale)]
	case sqltypes.IsBinary(wireType), wireType == sqltypes.Bit, wireType == sqltypes.Geometry:
		datum, t = strings.Clone(text), GetTextType(catalog.CollationBinary, sqlvalue.CoercibilityLiteral)
	default:
		converted, _ := sqlvalue.Transcode(strings.Clone(text), state.Collation, catalog.CollationDefault)
		v := convertTemporalParameter(state, wireType, sqlvalue.Value{Type: GetTextType(state.Collation, sqlvalue.CoercibilityLiteral), Datum: converted})
		datum, t = v.Datum, v.Type
	}
	if err != nil {
		return nil, nil, sqlerror.New(1210, "Incorrect arguments to mysqld_stmt_execute: 0x%.64X is not a %s", text, parameter.Type())
	}
	return datum, exactType{t}, nil
}

func parseFiniteDouble(text string) (float64, error) {
	number, err := strconv.ParseFloat(text, 64)
	if math.IsNaN(number) || math.IsInf(number, 0) {
		return 0, strconv.ErrRange
	}
	return number, err
}

// convertTemporalParameter returns text unless it is a valid value of a temporal wireType.
func convertTemporalParameter(state *State, wireType querypb.Type, text sqlvalue.Value) sqlvalue.Value {
	if !slices.Contains([]querypb.Type{sqltypes.Date, sqltypes.Datetime, sqltypes.Timestamp, sqltypes.Time}, wireType) {
		return text
	}
	switch parsed, isValid := state.ParseTemporal(text, wireType == sqltypes.Time, sqlvalue.DateRules{}); {
	case !isValid:
		return text
	case !parsed.HasDate:
		return sqlvalue.Value{Type: timeParameterTypes[min(parsed.Duration.Abs()%time.Second, 1)], Datum: parsed.Duration}
	case wireType == sqltypes.Date:
		return sqlvalue.Value{Type: sqlvalue.TypeDate, Datum: sqlvalue.NewDateTime(sqlvalue.GetDate(parsed.Fields))}
	default:
		return sqlvalue.Value{Type: dateTimeParameterTypes[min(parsed.Microsecond, 1)], Datum: sqlvalue.NewDateTime(parsed.Fields)}
	}
}

// ToParameter is the inverse of ConvertParameter. Any value other than a number or binary string becomes text.
func ToParameter(ctx *sql.Context, datum any, t sql.Type) (parameter sqltypes.Value, err error) {
	if datum == nil {
		return sqltypes.NULL, nil
	}
	state, v, wireType := GetState(ctx), NewValue(datum, t), sqltypes.VarChar
	switch class := v.Type.Class(); {
	case class == sqlvalue.ClassInteger && v.Type.Unsigned:
		wireType, v.Type = sqltypes.Uint64, sqlvalue.TypeUnsigned
	case class == sqlvalue.ClassInteger:
		wireType = sqltypes.Int64
	case class == sqlvalue.ClassDouble:
		wireType, v.Type = sqltypes.Float64, sqlvalue.TypeDouble
	case class == sqlvalue.ClassDecimal:
		scale := v.Type.Scale
		if v.Type.ShowsOwnScale {
			scale = 0
		}
		v.Datum = v.GetExactDatum()
		// A variable keeps the digits that a division computes beyond those that it shows.
		wireType, v.Type = sqltypes.Decimal, decimalParameterTypes[min(max(int(-v.Datum.(sqlvalue.Decimal).Exponent()), scale), sqlvalue.MaxScale)]
	case v.Type.IsBinaryString():
		wireType = sqltypes.VarBinary
	}
	if wireType == sqltypes.Float64 {
		return sqltypes.MakeTrusted(wireType, state.AppendText(nil, v)), nil
	}
	parameter = sqltypes.MakeTrusted(wireType, sqlvalue.ViewBytes(state.ToUTF8(v)))
	return parameter, state.Err()
}

// GetUserVariableCollation returns the collation that a user variable keeps from a value of type t, or 0 if it keeps none.
func GetUserVariableCollation(t sql.Type) catalog.Collation {
	if exact := GetType(t); exact.Coercibility != sqlvalue.CoercibilityIgnorable {
		return exact.Collation
	}
	return 0
}

// NewUserVariable returns the user variable that holds parameter. If collation is not 0, a string has that collation and, as in
// MySQL, the coercibility of a column.
func NewUserVariable(ctx *sql.Context, parameter sqltypes.Value, collation catalog.Collation) (sql.TypedValue, error) {
	if collation != 0 && (parameter.Type() == sqltypes.VarChar || parameter.Type() == sqltypes.VarBinary) {
		text, _ := sqlvalue.Transcode(string(parameter.Raw()), collation, catalog.CollationDefault)
		return sql.TypedValue{Value: text, Typ: exactType{GetTextType(collation, sqlvalue.CoercibilityImplicit)}}, nil
	}
	datum, t, err := ConvertParameter(ctx, parameter)
	if GetType(t).Class() == sqlvalue.ClassDecimal {
		t = exactType{decimalParameterTypes[sqlvalue.MaxScale].With(func(t *sqlvalue.Type) { t.ShowsOwnScale = true })}
	}
	return sql.TypedValue{Value: datum, Typ: t}, err
}

// ConvertUserVariable returns the argument of EXECUTE for variable. A string takes the collation of any other parameter.
func ConvertUserVariable(ctx *sql.Context, variable sql.TypedValue) (sql.TypedValue, error) {
	if GetUserVariableCollation(variable.Typ) == 0 {
		return variable, nil
	}
	parameter, err := ToParameter(ctx, variable.Value, variable.Typ)
	if err != nil {
		return sql.TypedValue{}, err
	}
	return NewUserVariable(ctx, parameter, 0)
}

// systemVariable reads a variable through the session. go-mysql-server reads global values from process-wide state.
type systemVariable struct {
	operandList
	name      string
	text      string
	isGlobal  bool
	valueType sql.Type
}

// GetVariableType returns the type in which a system variable is selected.
func GetVariableType(definition sql.SystemVariable) sql.Type {
	switch t := GetType(definition.GetType()); {
	case t.IsBoolean:
		return exactType{sqlvalue.TypeSigned}
	case t.IsNumber():
		return exactType{t}
	default:
		return exactType{GetTextType(catalog.CollationUTF8MB3General, sqlvalue.CoercibilitySystem)}
	}
}

func (v *systemVariable) Type(*sql.Context) sql.Type { return v.valueType }
func (v *systemVariable) String() string             { return v.text }
func (*systemVariable) IsNonDeterministic() bool     { return true }

func (v *systemVariable) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return v, nil
}

func (v *systemVariable) Eval(ctx *sql.Context, _ sql.Row) (any, error) {
	value, err := ctx.Session.(Session).ReadVariable(ctx, v.name, v.isGlobal)
	return normalizeDatum(value), err
}

// Function is a function whose result depends on the session or the cluster, so it is evaluated for each row.
type Function struct {
	operandList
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
		return &Function{operandList: operandList{arguments}, name: name, resultType: resultType, evaluate: evaluate}, nil
	}}
}

// Type implements sql.Expression.
func (f *Function) Type(*sql.Context) sql.Type { return f.resultType }

// IsNonDeterministic implements sql.NonDeterministicExpression.
func (*Function) IsNonDeterministic() bool { return true }

func (f *Function) String() string { return f.formatCall(f.name) }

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
	result, err = f.evaluate(ctx, arguments, argumentTypes)
	return normalizeDatum(result), err
}
