package expression

import (
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/types/sqlvalue"
)

// Expression computes a value from registers and parameters.
type Expression interface {
	// Type is sqlvalue.TypeNull for a row; see IsRow.
	Type() *sqlvalue.Type
	// Eval returns a datum of Type, or a Row.
	Eval(ctx *Context) (sqlvalue.Datum, error)
	// Operands returns the direct subexpressions, which the caller must not modify.
	Operands() []Expression
	fmt.Stringer
}

// composite is an Expression that has operands.
type composite interface {
	// withOperands returns a copy with other operands of the same types.
	withOperands(operands []Expression) Expression
}

// operandList implements Operands.
type operandList []Expression

// Operands implements Expression.
func (l operandList) Operands() []Expression { return l }

func (l operandList) formatCall(name string) string {
	if len(l) == 2 && (name[0] < 'a' || name == "and" || name == "or") {
		return "(" + l[0].String() + " " + name + " " + l[1].String() + ")"
	}
	return name + "(" + FormatList(l) + ")"
}

// FormatList separates the texts of items by commas.
func FormatList[T fmt.Stringer](items []T) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = item.String()
	}
	return strings.Join(texts, ", ")
}

// leaf implements Operands for an expression without any.
type leaf struct{}

// Operands implements Expression.
func (leaf) Operands() []Expression { return nil }

// Visit calls visit for e and its subexpressions, operands first. A subquery has none.
func Visit(e Expression, visit func(Expression)) {
	for _, operand := range e.Operands() {
		Visit(operand, visit)
	}
	visit(e)
}

// Contains reports whether e or one of its subexpressions matches.
func Contains(e Expression, matches func(Expression) bool) bool {
	return matches(e) || slices.ContainsFunc(e.Operands(), func(operand Expression) bool { return Contains(operand, matches) })
}

// Replace returns e with each outermost subexpression for which replace returns an expression replaced by that. The replacement must
// have the same type, because the functions above it are not bound again.
func Replace(e Expression, replace func(Expression) Expression) Expression {
	if replacement := replace(e); replacement != nil {
		return replacement
	}
	var changed []Expression
	for i, operand := range e.Operands() {
		if replacement := Replace(operand, replace); replacement != operand {
			if changed == nil {
				changed = slices.Clone(e.Operands())
			}
			changed[i] = replacement
		}
	}
	if changed == nil {
		return e
	}
	return e.(composite).withOperands(changed)
}

// IsVolatile reports whether e has a side effect, or may have another value for the same registers.
func IsVolatile(e Expression) bool { return Contains(e, isVolatileNode) }

func isVolatileNode(e Expression) bool {
	switch e := e.(type) {
	case *Call:
		return e.Function.IsVolatile
	case *Function:
		return !e.Definition.IsStable
	case *UserVariable:
		return e.IsAssigned
	case *Subquery:
		return e.IsVolatile
	}
	return false
}

// PreventsCaching is IsVolatile without stored functions, which do not keep MySQL from caching an uncorrelated subquery.
func PreventsCaching(root Expression) bool {
	return Contains(root, func(e Expression) bool {
		switch e := e.(type) {
		case *Function:
			return !e.Definition.IsStable && !e.Definition.IsStored
		case *Subquery:
			return e.PreventsCaching
		}
		return isVolatileNode(e)
	})
}

// MayHaveEffects is IsVolatile that includes the single evaluation of a cached subquery.
func MayHaveEffects(root Expression) bool {
	return Contains(root, func(e Expression) bool {
		subquery, isSubquery := e.(*Subquery)
		return isSubquery && subquery.MayHaveEffects || isVolatileNode(e)
	})
}

// IsSeededRandom reports whether e is RAND with a seed that starts one sequence for all rows.
func IsSeededRandom(e Expression) bool {
	call, isCall := e.(*Call)
	return isCall && call.Name == "rand" && len(call.Operands()) == 1 && len(ListColumns(call)) == 0
}

// IsCallWithEffects reports whether e is a stored function that writes a table or a user variable.
func IsCallWithEffects(e Expression) bool {
	function, isFunction := e.(*Function)
	if !isFunction || !function.Definition.IsStored || function.Definition.IsStable {
		return false
	}
	uses := &function.Definition.Uses
	return uses.AssignsUserVariable || len(uses.WrittenTables) > 0
}

// HasStatefulCall reports whether the value of e depends on the number of its earlier evaluations.
func HasStatefulCall(e Expression) bool {
	return Contains(e, IsSeededRandom) || Contains(e, IsCallWithEffects)
}

// HasSubquery reports whether e contains a subquery.
func HasSubquery(e Expression) bool {
	return Contains(e, func(e Expression) bool { _, isSubquery := e.(*Subquery); return isSubquery })
}

// IsMovable reports whether e is cheap and may be evaluated at another node of the plan, or another number of times.
func IsMovable(e Expression) bool { return !IsVolatile(e) && !HasSubquery(e) }

// IsConstant reports whether e has one value during a statement.
func IsConstant(e Expression) bool {
	switch e := e.(type) {
	case *Constant, *Parameter:
		return true
	case *Call:
		return e.Function.IsConstant()
	case *Subquery:
		return e.IsInvariant()
	}
	return false
}

// EvaluateValue returns the value of e with its type.
func EvaluateValue(ctx *Context, e Expression) (sqlvalue.Value, error) {
	datum, err := e.Eval(ctx)
	return sqlvalue.Value{Type: e.Type(), Datum: datum}, err
}

// TestConditions reports whether each of conditions is neither zero nor NULL.
func TestConditions(ctx *Context, conditions []Expression) (bool, error) {
	for _, condition := range conditions {
		datum, err := condition.Eval(ctx)
		number, isInteger := datum.(int64)
		if err != nil || datum == nil || isInteger && number == 0 {
			return false, err
		}
		if !isInteger {
			if isTrue, err := IsTrue(ctx, datum, condition.Type()); !isTrue || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// SortKey is one element of ORDER BY.
type SortKey struct {
	Value        Expression
	IsDescending bool
}

func (k SortKey) String() string {
	if k.IsDescending {
		return k.Value.String() + " DESC"
	}
	return k.Value.String()
}

// ListSortValues returns the expressions of keys.
func ListSortValues(keys []SortKey) []Expression {
	values := make([]Expression, len(keys))
	for i, key := range keys {
		values[i] = key.Value
	}
	return values
}

// Constant is a literal.
type Constant struct {
	leaf
	Value sqlvalue.Value
	// Text is for EXPLAIN and error messages.
	Text string
}

// NewConstant returns a literal.
func NewConstant(t *sqlvalue.Type, datum sqlvalue.Datum, text string) *Constant {
	return &Constant{Value: sqlvalue.Value{Type: t, Datum: datum}, Text: text}
}

// Null is the literal NULL.
var Null = NewConstant(sqlvalue.TypeNull, nil, "NULL")

// Type implements Expression.
func (c *Constant) Type() *sqlvalue.Type { return c.Value.Type }

// Eval implements Expression.
func (c *Constant) Eval(*Context) (sqlvalue.Datum, error) { return c.Value.Datum, nil }

func (c *Constant) String() string { return c.Text }
