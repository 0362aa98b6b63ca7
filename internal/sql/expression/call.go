package expression

import (
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// ErrOperandColumns is the error for a row where one value is required.
var ErrOperandColumns = sqlerror.New(sqlerror.OperandColumns, "Operand should contain 1 column(s)")

// Call is an operator or function of package builtin.
type Call struct {
	operandList
	Name     string
	Function *builtin.Function
	shortcut shortcut
	known    *sqlvalue.Value
	// readsInvalidDate says that computing known met a date that sql_mode rejects.
	readsInvalidDate bool
}

// NewCall binds the function name, which package builtin must define. For rows, use NewComparison and NewInList.
func NewCall(ctx *Context, name string, operands ...Expression) (_ Expression, err error) {
	if (name == "and" || name == "or" || name == "not") && slices.ContainsFunc(operands, isJSON) {
		// The planner may turn an operand into a condition of its own.
		operands = slices.Clone(operands)
		for i := range operands {
			if operands[i], err = NewCondition(ctx, operands[i]); err != nil {
				return nil, err
			}
		}
	}
	if ctx.DerivesParameterTypes() {
		operands = adoptPeerTypes(name, operands)
	}
	if ctx.DerivesParameterTypes() && !ctx.KeepsPlaceholdersAsText {
		if operands, err = parseJSONPlaceholders(ctx, name, operands); err != nil {
			return nil, err
		}
	}
	arguments, err := DescribeArguments(operands...)
	if err != nil {
		return nil, err
	}
	created := &Call{operandList: operands, Name: name}
	if name == "/" {
		name = selectDivision(ctx, operands)
	}
	if created.Function, err = builtin.Bind(&ctx.Settings, name, arguments); err != nil {
		return nil, err
	}
	if created.shortcut = findShortcut(name, operands); name == "or" && created.shortcut != nil && len(operands) >= minHashedAlternativeCount {
		created.shortcut = newHashedDisjunction(created.Function, created.shortcut)
	}
	created.computeKnown(ctx)
	return created, nil
}

func isJSON(e Expression) bool { return e.Type().Class() == sqlvalue.ClassJSON }

// NewCondition returns e for WHERE, ON, HAVING or a logical operator, where each JSON value but the number 0 is true. IF, CASE and
// the statements of stored programs convert a JSON value to a number instead, as IsTrue does.
func NewCondition(ctx *Context, e Expression) (Expression, error) {
	if isJSON(e) {
		return NewCall(ctx, "truth", e)
	}
	return e, nil
}

// computeKnown evaluates a short result of known arguments, on which the type of an enclosing call may depend.
func (c *Call) computeKnown(ctx *Context) {
	const maxKnownLength = 256
	arguments := c.Function.Arguments()
	if !c.Function.IsConstant() || c.Function.MayChangeType || c.Function.Type.Length > maxKnownLength && c.Name != "cast as json" ||
		slices.ContainsFunc(arguments, func(argument builtin.Argument) bool { return argument.Known == nil }) {
		return
	}
	environment := &builtin.Environment{Context: sqlvalue.Context{Settings: ctx.Settings, Now: ctx.Now}}
	if datum := new(builtin.Call).Evaluate(environment, c.Function, knownOperands{ctx, arguments}); environment.Err() == nil {
		c.known = &sqlvalue.Value{Type: c.Function.Type, Datum: datum}
	}
	c.readsInvalidDate = environment.HasReadInvalidDate ||
		slices.ContainsFunc(arguments, func(argument builtin.Argument) bool { return argument.ReadsInvalidDate })
}

type knownOperands struct {
	ctx       *Context
	arguments []builtin.Argument
}

func (k knownOperands) EvaluateOperand(index int) sqlvalue.Datum {
	return k.arguments[index].Known.Datum
}
func (k knownOperands) CheckCancellation() error { return k.ctx.Err() }
func (knownOperands) String() string             { return "" }

var typeBooleanNumber = sqlvalue.TypeBoolean.With(func(t *sqlvalue.Type) { t.IsBoolean = false })

// DescribeArguments returns what package builtin needs to know about operands, or ErrOperandColumns.
func DescribeArguments(operands ...Expression) ([]builtin.Argument, error) {
	arguments := make([]builtin.Argument, len(operands))
	for i, operand := range operands {
		if IsRow(operand) {
			return nil, ErrOperandColumns
		}
		argument := builtin.Argument{Type: operand.Type(), IsConstant: IsConstant(operand), IsVolatile: isVolatileNode(operand)}
		switch operand := operand.(type) {
		case *Constant:
			argument.Known = &operand.Value
		case *UserVariable:
			argument.IsUserVariable = len(operand.operandList) == 0
			// A stored function or trigger may also assign another kind of value during the statement.
			argument.MayChangeType = argument.IsUserVariable && (operand.IsAssigned || argument.Type.IsNumber())
		case *Parameter:
			argument.IsParameter, argument.IsProgramVariable = operand.IsPlaceholder, operand.IsProgramVariable()
		case *Call:
			argument.Known, argument.IsComputed, argument.ReadsClock = operand.known, argument.IsConstant, operand.Function.ReadsClock
			argument.ReadsInvalidDate, argument.MayChangeType, argument.FunctionName = operand.readsInvalidDate, operand.Function.MayChangeType, operand.Name
			argument.ReadsTables = slices.ContainsFunc(operand.Function.Arguments(), func(inner builtin.Argument) bool { return inner.ReadsTables })
			argument.ReadsParameters = slices.ContainsFunc(operand.Function.Arguments(), func(inner builtin.Argument) bool { return inner.IsParameter || inner.ReadsParameters })
			argument.HasFromClause = slices.ContainsFunc(operand.Function.Arguments(), func(inner builtin.Argument) bool { return inner.HasFromClause })
			argument.ReadsColumns = slices.ContainsFunc(operand.Function.Arguments(), func(inner builtin.Argument) bool { return inner.ReadsColumns })
			argument.IsVolatile = argument.IsVolatile || slices.ContainsFunc(operand.Function.Arguments(), func(inner builtin.Argument) bool { return inner.IsVolatile })
		case *Column: // In JSON, a truth value from a derived table is a number and not true or false.
			if argument.ReadsColumns = true; argument.Type.IsBoolean {
				argument.Type = typeBooleanNumber
			}
		case *Subquery: // So is that of a subquery with a FROM clause.
			argument.HasFromClause, argument.ReadsParameters = operand.HasTables, operand.HasPlaceholders
			if argument.ReadsTables, argument.ReadsColumns = true, len(operand.Outer) > 0; argument.Type.IsBoolean && operand.HasTables {
				argument.Type = typeBooleanNumber
			}
		default:
			argument.ReadsColumns = len(ListColumns(operand)) > 0
		}
		arguments[i] = argument
	}
	return arguments, nil
}

// Type implements Expression.
func (c *Call) Type() *sqlvalue.Type { return c.Function.Type }

func (c *Call) String() string { return c.formatCall(c.Name) }

func (c *Call) withOperands(operands []Expression) Expression {
	copied := *c
	copied.operandList = operands
	return &copied
}

// operandExpansion covers an operand and what a function derives from it, such as its text in another character set.
const operandExpansion = 4

// callFrame is the memory of one running call. A session keeps one for each level of nesting.
type callFrame struct {
	builtin.Call
	ctx  *Context
	call *Call
	// memory covers the large operands.
	memory Reservation
}

func (f *callFrame) EvaluateOperand(index int) sqlvalue.Datum {
	datum, err := f.call.operandList[index].Eval(f.ctx)
	var size int
	if document, isJSON := datum.(*sqlvalue.JSON); isJSON && index == 0 && f.call.Function.ReadsPartOfDocument {
		size = document.GetCurrentSize()
	} else {
		size = EstimateContentSize(datum)
	}
	if size >= minChargedValueSize && err == nil {
		err = f.memory.Grow(f.ctx, operandExpansion*size)
	}
	if err != nil {
		f.FailWith(err)
		return nil
	}
	return datum
}

func (f *callFrame) CheckCancellation() error { return f.ctx.Err() }

func (f *callFrame) String() string { return f.call.String() }

// Eval implements Expression.
func (c *Call) Eval(ctx *Context) (sqlvalue.Datum, error) {
	if c.shortcut != nil {
		if datum, isDone, err := c.shortcut(ctx, c.operandList); isDone {
			return datum, err
		}
	}
	state := ctx.State
	var frame *callFrame
	if last := len(state.idleFrames) - 1; last >= 0 {
		frame, state.idleFrames = state.idleFrames[last], state.idleFrames[:last]
	} else {
		frame = new(callFrame)
	}
	frame.ctx, frame.call = ctx, c
	datum := frame.Evaluate(&state.Environment, c.Function, frame)
	if operandSize := frame.memory.Size() / operandExpansion; operandSize > 0 && EstimateContentSize(datum) < operandSize/2 {
		datum = cloneContent(datum)
	}
	frame.memory.Release(ctx)
	frame.ctx, frame.call = nil, nil
	state.idleFrames = append(state.idleFrames, frame)
	return datum, state.TakeError()
}
