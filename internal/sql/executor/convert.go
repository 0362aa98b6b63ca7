package executor

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Conversion stores Source in Target, whose type may differ.
type Conversion struct {
	Source expression.Expression
	Target *expression.Column
	// MayNotFit says that the type of Target does not derive from that of Source, as in the recursive part of a recursion.
	MayNotFit bool
	// MayBeStored says that MySQL may have read a DECIMAL in Source from a temporary table.
	MayBeStored bool
	// IsSetOperand says that Target is a column of a set operation or recursion, and not of VALUES.
	IsSetOperand bool
}

func applyConversions(ctx *expression.Context, conversions []Conversion) error {
	for i := range conversions {
		value, err := expression.EvaluateValue(ctx, conversions[i].Source)
		if err != nil {
			return err
		}
		if ctx.Registers[conversions[i].Target.ID] = conversions[i].convert(ctx.State, value); ctx.HasFailed() {
			return ctx.TakeError()
		}
	}
	return nil
}

func (c *Conversion) convert(state *expression.State, v sqlvalue.Value) sqlvalue.Datum {
	if state.DiscardsInstants() {
		v.Datum = sqlvalue.DiscardInstant(v.Datum)
	}
	target := c.Target.ValueType
	if v.IsNull() || v.Type.IsTimestampColumn() && target.IsTimestampColumn() && !c.MayNotFit || v.Type == target && target.Kind != catalog.KindDecimal && target.Kind != catalog.KindDouble {
		return v.Datum // Coerce would discard an instant, and replace the index of an ENUM by its label.
	}
	if c.MayNotFit {
		checkRecursiveValue(state, c.Target.Name, v, target)
	}
	// A string column gets the computed digits of a DECIMAL, cut to its length, unless MySQL's plan has stored the number before.
	if number, isDecimal := v.GetExactDatum().(sqlvalue.Decimal); isDecimal && target.Class() == sqlvalue.ClassString && !v.Type.IsColumn {
		switch scale := int(-number.Exponent()); {
		case c.MayBeStored && scale > v.Type.Scale:
			state.Reject("a set operation on a string and this DECIMAL quotient or average without CAST")
		case !c.MayBeStored && scale != v.Type.Scale:
			text := number.StringFixed(int32(max(scale, 0)))
			v = sqlvalue.Value{Type: expression.GetTextType(catalog.CollationDefault, sqlvalue.CoercibilityLiteral), Datum: text[:min(len(text), target.Length)]}
		}
	}
	if c.IsSetOperand && v.Type.Kind == catalog.KindDouble && target.Class() == sqlvalue.ClassString { // A string column ignores the scale and ZEROFILL of a DOUBLE.
		v.Type = sqlvalue.TypeDouble
	}
	converted := state.Coerce(v, target)
	if number, isDouble := converted.(float64); isDouble && target.Kind == catalog.KindDouble && target.Scale != sqlvalue.VariableScale {
		return sqlvalue.RoundToColumnScale(number, target.Scale)
	}
	if number, isDecimal := converted.(sqlvalue.Decimal); isDecimal {
		if target.LacksOneDigit && !number.FitsDigits(target.GetIntegerDigits()-1) { // MySQL clamps the number.
			state.Reject("a set operation on a DECIMAL and %s, which is computed from signed and unsigned integers, without CAST", number)
		}
		return number.Round(int32(target.Scale))
	}
	return converted
}

// checkRecursiveValue refuses a value that MySQL would change or reject to fit it in the column of a recursion.
func checkRecursiveValue(state *expression.State, name string, v sqlvalue.Value, target *sqlvalue.Type) {
	fits := v.Type.Class() == target.Class() && v.Type.Scale <= target.Scale && (v.Type.Kind == catalog.KindDate || target.Kind != catalog.KindDate)
	switch target.Class() {
	case sqlvalue.ClassString:
		text := state.ToString(v, target.Collation)
		if fits = sqlvalue.CountCharacters(text, target.Collation) <= target.Length; !fits && state.Mode.Strict {
			state.Fail(sqlerror.DataTooLong, "Data too long for column '%s' at row 1", name)
		}
	case sqlvalue.ClassInteger:
		if fits = v.Type.IsNumber(); fits {
			_, fits = sqlvalue.RoundToInteger(state.ToDecimal(v), target.Unsigned)
		}
		if fits && target.Kind.IsInteger() && target.Kind != catalog.KindBigInt {
			minimum, maximum := rowcodec.GetIntegerRange(&catalog.Type{Kind: target.Kind, Unsigned: target.Unsigned})
			number := state.ToInteger(v).Saturate()
			if fits = number >= minimum && number <= int64(maximum); !fits && state.Mode.Strict {
				state.Fail(sqlerror.OutOfRange, "Out of range value for column '%s' at row 1", name)
			}
		}
	case sqlvalue.ClassDecimal:
		fits = v.Type.IsNumber() && state.ToDecimal(v).FitsDigits(target.GetIntegerDigits())
	case sqlvalue.ClassDouble:
		fits = v.Type.IsNumber()
	}
	if !fits {
		state.Reject("a value in the recursive part of a common table expression that does not fit the type of its column '%s'", name)
	}
}

// Convert applies Conversions to each row of Input.
type Convert struct {
	Input       Operator
	Conversions []Conversion
}

// Run implements Operator.
func (c *Convert) Run(ctx *expression.Context, emit func() error) error {
	return c.Input.Run(ctx, func() error {
		if err := applyConversions(ctx, c.Conversions); err != nil {
			return err
		}
		return emit()
	})
}

// Store gives Columns the values that MySQL would read from a temporary table.
type Store struct {
	Input   Operator
	Columns []*expression.Column
}

// Run implements Operator.
func (s *Store) Run(ctx *expression.Context, emit func() error) error {
	originals := make(expression.Row, len(s.Columns))
	return s.Input.Run(ctx, func() error {
		for i, column := range s.Columns {
			originals[i] = ctx.Registers[column.ID]
			ctx.Registers[column.ID] = ctx.ConvertStored(sqlvalue.Value{Type: column.ValueType, Datum: originals[i]})
		}
		err := emit()
		for i, column := range slices.Backward(s.Columns) {
			ctx.Registers[column.ID] = originals[i]
		}
		return err
	})
}
