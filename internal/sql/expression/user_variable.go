package expression

import (
	"cmp"
	"math"
	"slices"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// UserVariable is @name := operand or, without an operand, a read of the variable. As in MySQL, a read has the type that the variable
// had when the statement started, but a function that needs another type converts the current value: after @total = 0,
// @total + amount is a DECIMAL and keeps the fraction of @total.
type UserVariable struct {
	operandList
	Name string
	// IsAssigned says that the statement assigns the variable.
	IsAssigned bool
	valueType  *sqlvalue.Type
	// initialType is the type of the variable when a read was bound.
	initialType *sqlvalue.Type
	retyping    retyping
	// takesPeerType says that the operands beside this read decide its type; see adoptPeerTypes.
	takesPeerType bool
}

// UnsetVariableType equals sqlvalue.TypeNull. Its identity marks a variable that was never assigned, whose context decides its type.
// A variable that has only held the literal NULL is a binary string.
var UnsetVariableType = new(*sqlvalue.TypeNull)

// These equal sqlvalue.TypeNull too. Their identity marks the type that a NULL variable has kept.
var (
	nullSignedType   = new(*sqlvalue.TypeNull)
	nullUnsignedType = new(*sqlvalue.TypeNull)
	nullDecimalType  = new(*sqlvalue.TypeNull)
	nullDoubleType   = new(*sqlvalue.TypeNull)
	nullTextType     = new(*sqlvalue.TypeNull)

	keptNumberTypes = map[*sqlvalue.Type]*sqlvalue.Type{
		nullSignedType: sqlvalue.TypeSigned, nullUnsignedType: sqlvalue.TypeUnsigned, nullDecimalType: decimalVariableType, nullDoubleType: sqlvalue.TypeDouble,
	}
)

// GetNullVariableType returns the type of a variable of previousType, which is nil for a new one, after it is set to a NULL of assignedType.
// As in MySQL, the literal NULL keeps the previous type.
func GetNullVariableType(previousType, assignedType *sqlvalue.Type) *sqlvalue.Type {
	t := assignedType
	if t == UnsetVariableType {
		return nullTextType
	} else if t.Kind == sqlvalue.KindNull && t != nullTextType && keptNumberTypes[t] == nil {
		t = cmp.Or(previousType, sqlvalue.TypeNull)
	}
	switch {
	case t.Kind == sqlvalue.KindNull:
		return t
	case t.Class() == sqlvalue.ClassInteger:
		return generic.IfElse(t.Unsigned, nullUnsignedType, nullSignedType)
	case t.Class() == sqlvalue.ClassDecimal:
		return nullDecimalType
	case t.Class() == sqlvalue.ClassDouble:
		return nullDoubleType
	default:
		return generic.IfElse(t.IsBinaryString(), sqlvalue.TypeNull, nullTextType)
	}
}

// NewVariableRead returns @name, which must be in lowercase. mayBeAssigned says that a stored function of the statement may set it.
// assignedType is nil, or the type of an assignment of the variable that was bound before this read.
func NewVariableRead(ctx *Context, name string, isAssigned, mayBeAssigned bool, assignedType *sqlvalue.Type) Expression {
	t, firstType := ctx.Session.GetUserVariableType(name)
	read := &UserVariable{Name: name, IsAssigned: isAssigned, valueType: t, initialType: t, retyping: classifyRetyping(t, firstType), takesPeerType: isAssigned && assignedType == nil && t == UnsetVariableType}
	if kept := keptNumberTypes[t]; kept != nil && (isAssigned || mayBeAssigned) {
		read.valueType = kept
	} else if isAssigned && (t == nullTextType || t == UnsetVariableType && assignedType != sqlvalue.TypeNull) {
		read.valueType = sqlvalue.NewString(ctx.Collation, sqlvalue.CoercibilityImplicit, catalog.MediumBlobLength)
	} else if (isAssigned || mayBeAssigned) && t.Kind == sqlvalue.KindNull {
		read.valueType = sqlvalue.NewString(catalog.CollationBinary, sqlvalue.CoercibilityImplicit, catalog.MediumBlobLength)
	}
	return read
}

func isUntypedVariable(e Expression) bool {
	v, isVariable := e.(*UserVariable)
	return isVariable && v.takesPeerType
}

var comparisonNames = []string{"=", "<=>", "<>", "<", "<=", ">", ">=", "between", "in", "nullif"}

// adoptPeerTypes returns the operands of the named function, in which each untyped variable has the numeric type of those beside it.
// MySQL derives that type as it does for a placeholder.
func adoptPeerTypes(name string, operands []Expression) []Expression {
	if !slices.ContainsFunc(operands, isUntypedVariable) {
		return operands
	}
	peers := generic.IfElse(slices.Contains(comparisonNames, name), operands, ListPeerOperands(name, operands))
	typedPeers := slices.DeleteFunc(slices.Clone(peers), isUntypedVariable)
	var t *sqlvalue.Type
	switch getNumericContext(typedPeers) {
	case contextInteger:
		t = generic.IfElse(hasUnsignedOperand(typedPeers), sqlvalue.TypeUnsigned, sqlvalue.TypeSigned)
	case contextDecimal:
		t = decimalVariableType
	case contextDouble:
		t = sqlvalue.TypeDouble
	default:
		return operands
	}
	operands = slices.Clone(operands)
	for i, operand := range operands {
		if isUntypedVariable(operand) && slices.Contains(peers, operand) {
			adopted := *operand.(*UserVariable)
			adopted.valueType, adopted.takesPeerType = t, false
			operands[i] = &adopted
		}
	}
	return operands
}

// AdoptCollation returns v, in collation if it reads a variable that has no text until its statement assigns it.
func (v *UserVariable) AdoptCollation(collation catalog.Collation) *UserVariable {
	if !v.IsAssigned || v.initialType != UnsetVariableType && v.initialType != nullTextType || v.valueType.IsBinaryString() || collation == 0 {
		return v
	}
	adopted := *v
	adopted.valueType = sqlvalue.NewString(collation, sqlvalue.CoercibilityImplicit, catalog.MediumBlobLength)
	return &adopted
}

// AdoptAssignedText returns v, in assignedType if that is a string and v reads a NULL that has kept the type DECIMAL.
// MySQL sends the text of such a result column unconverted.
func (v *UserVariable) AdoptAssignedText(assignedType *sqlvalue.Type) *UserVariable {
	if v.initialType != nullDecimalType || assignedType.Kind == sqlvalue.KindNull || assignedType.Class() != sqlvalue.ClassString {
		return v
	}
	adopted := *v
	adopted.valueType = assignedType
	return &adopted
}

// NewVariableAssignment returns @name := operand.
func NewVariableAssignment(ctx *Context, name string, operand Expression) (Expression, error) {
	assignment := &UserVariable{operandList: operandList{operand}, Name: name, IsAssigned: true, valueType: sqlvalue.TypeNull}
	if IsRow(operand) {
		return nil, ErrOperandColumns
	}
	switch t := operand.Type(); {
	case t.Kind == sqlvalue.KindNull:
	case t.Class() == sqlvalue.ClassInteger && t.Unsigned:
		assignment.valueType = sqlvalue.TypeUnsigned
	case t.Class() == sqlvalue.ClassInteger:
		assignment.valueType = sqlvalue.TypeSigned
	case t.Class() == sqlvalue.ClassDecimal:
		assignment.valueType = t.With(func(t *sqlvalue.Type) { t.IsColumn, t.ZeroFill, t.ShowsOwnScale = false, false, true })
	case t.Class() == sqlvalue.ClassDouble:
		assignment.valueType = sqlvalue.TypeDouble
	default:
		collation := cmp.Or(GetUserVariableCollation(operand.Type()), ctx.Collation)
		assignment.valueType = GetTextType(collation, sqlvalue.CoercibilityImplicit)
	}
	return assignment, nil
}

// AssignsVariables reports whether e assigns a user variable, or reads one that its statement assigns.
func AssignsVariables(e Expression) bool {
	return Contains(e, func(e Expression) bool {
		variable, isVariable := e.(*UserVariable)
		return isVariable && variable.IsAssigned
	})
}

// Type implements Expression.
func (v *UserVariable) Type() *sqlvalue.Type { return v.valueType }

func (v *UserVariable) String() string {
	if len(v.operandList) > 0 {
		return "(@" + v.Name + " := " + v.operandList[0].String() + ")"
	}
	return "@" + v.Name
}

func (v *UserVariable) withOperands(operands []Expression) Expression {
	copied := *v
	copied.operandList = operands
	return &copied
}

// Eval implements Expression.
func (v *UserVariable) Eval(ctx *Context) (_ sqlvalue.Datum, err error) {
	var value sqlvalue.Value
	if len(v.operandList) == 0 {
		value = ctx.Session.GetUserVariable(v.Name)
	} else if value, err = EvaluateValue(ctx, v.operandList[0]); err == nil {
		if v.valueType.Kind == catalog.KindDecimal {
			value.Type = v.valueType // The variable gets no trailing zeros from the scale of the operand's type.
		}
		err = ctx.Session.SetUserVariable(ctx, v.Name, value)
	}
	if value.Datum == nil || err != nil || v.valueType.Kind == sqlvalue.KindNull {
		return value.Datum, err
	}
	ctx.Unconverted = value
	datum := v.convertValue(ctx.State, value)
	return datum, ctx.TakeError()
}

var decimalVariableType = decimalParameterTypes[sqlvalue.MaxScale].With(func(t *sqlvalue.Type) { t.ShowsOwnScale = true })

// convertValue returns value in valueType. The variable may have received another kind of value during the statement.
func (v *UserVariable) convertValue(state *State, value sqlvalue.Value) (datum sqlvalue.Datum) {
	switch class := v.valueType.Class(); {
	case class == sqlvalue.ClassString:
		return state.ToString(value, v.valueType.Collation)
	case class == sqlvalue.ClassDecimal && value.Type.Class() == sqlvalue.ClassDouble:
		return sqlvalue.ScaledDecimal{Exact: state.ToDecimal(value), Scale: v.valueType.Scale}
	case class == sqlvalue.ClassInteger && value.Type.Class() == sqlvalue.ClassDouble:
		value.Datum = math.Trunc(state.ToDouble(value))
	case class == sqlvalue.ClassInteger && value.Type.Class() == class: // Another signedness reinterprets the 64 bits.
		return sqlvalue.Integer{Bits: state.ToInteger(value).Bits, IsUnsigned: v.valueType.Unsigned}.Datum()
	case class == sqlvalue.ClassInteger && value.Type.Class() == sqlvalue.ClassString && v.retyping == retypedFromUnset: // It ends at its decimal point.
		state.Try(func(dryRun *sqlvalue.Context) {
			datum = sqlvalue.Integer{Bits: dryRun.ToInteger(value).Bits, IsUnsigned: v.valueType.Unsigned}.Datum()
		})
		return datum
	case value.Type.Class() == sqlvalue.ClassString: // Text that is no number gives no warning.
		isNumber := state.Try(func(dryRun *sqlvalue.Context) { datum = dryRun.Coerce(value, v.valueType) })
		if !isNumber && state.IsStrict && (class == sqlvalue.ClassDouble || v.retyping == retypedFromDecimal) && !v.IsAssigned { // MySQL fails or uses the text, depending on the function.
			state.Reject("text in @%s, which was a number when this strict write was prepared; prepare it again", v.Name)
		}
		return datum
	}
	return state.Coerce(value, v.valueType)
}

// GetUserVariableCollation returns the collation that a user variable keeps from a value of type t, or 0 if it keeps none.
func GetUserVariableCollation(t *sqlvalue.Type) catalog.Collation {
	if t.Coercibility != sqlvalue.CoercibilityIgnorable {
		return t.Collation
	}
	return 0
}

// NewUserVariable returns the user variable that holds parameter. If collation is not 0, a string has that collation and, as in
// MySQL, the coercibility of a column.
func NewUserVariable(ctx *Context, parameter wire.Value, collation catalog.Collation) (sqlvalue.Value, error) {
	if collation != 0 && parameter.Type == wire.TypeConnectionText {
		return sqlvalue.Value{Datum: string(parameter.Text), Type: GetTextType(collation, sqlvalue.CoercibilityImplicit)}, nil
	}
	if collation != 0 && (parameter.Type == wire.TypeVarChar || parameter.Type == wire.TypeVarBinary) {
		text := sqlvalue.ConvertClientText(string(parameter.Text), collation)
		return sqlvalue.Value{Datum: text, Type: GetTextType(collation, sqlvalue.CoercibilityImplicit)}, nil
	}
	datum, t, err := ConvertParameter(ctx, parameter)
	if err == nil && t.Class() == sqlvalue.ClassDecimal {
		t = decimalVariableType
	}
	return sqlvalue.Value{Datum: datum, Type: t}, err
}

// ConvertUserVariable returns the argument of EXECUTE for variable. A string takes the collation of any other parameter.
func ConvertUserVariable(ctx *Context, variable sqlvalue.Value) (sqlvalue.Value, error) {
	if number, isDecimal := variable.GetExactDatum().(sqlvalue.Decimal); isDecimal && !ctx.DerivesParameterTypes() { // It acts as a literal.
		variable.Type = decimalParameterTypes[min(max(-number.Exponent(), 0), sqlvalue.MaxScale)]
	}
	if GetUserVariableCollation(variable.Type) == 0 {
		return variable, nil
	}
	parameter, err := ToParameter(ctx, variable.Datum, variable.Type)
	if err != nil {
		return sqlvalue.Value{}, err
	}
	if parameter.Type == wire.TypeConnectionText {
		converted, _ := sqlvalue.Transcode(string(parameter.Text), ctx.Collation, variable.Type.Collation)
		parameter.Text = []byte(converted)
	}
	return NewUserVariable(ctx, parameter, 0)
}
