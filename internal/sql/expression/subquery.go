package expression

import (
	"errors"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// ErrSeveralRows is the error of a scalar subquery with more than one row.
var ErrSeveralRows = sqlerror.New(sqlerror.SubqueryHasManyRows, "Subquery returns more than 1 row")

// Relation is a node of package plan.
type Relation interface{ Columns() []*Column }

// Operator produces rows. It is immutable.
type Operator interface {
	// Run calls emit for each row, after setting the registers of its columns. emit must leave those registers as it found them. Run
	// stops at the first error of emit, and returns it unwrapped.
	Run(ctx *Context, emit func() error) error
}

var errStopped = errors.New("the consumer needs no more rows")

// RunWhile runs operator until emit reports false.
func RunWhile(ctx *Context, operator Operator, emit func() (needsMore bool, err error)) error {
	isStopped := false
	err := operator.Run(ctx, func() error {
		needsMore, err := emit()
		if isStopped = !needsMore && err == nil; isStopped {
			return errStopped
		}
		return err
	})
	// Without isStopped, the error belongs to an enclosing call.
	if isStopped && errors.Is(err, errStopped) {
		return nil
	}
	return err
}

// Subquery is the only row of a query, or NULL. It is also the operand of Exists and Quantified. See plan.NewSubquery.
type Subquery struct {
	leaf
	Plan    Relation
	Columns []*Column
	// Outer has the columns of enclosing queries that Plan reads.
	Outer                                  ColumnSet
	IsVolatile, HasTables, HasPlaceholders bool
	// These are true if the function of the same name is for an expression of Plan.
	PreventsCaching, MayHaveEffects bool
	// Operator is nil until the planner has copied the subquery.
	Operator Operator
}

// IsInvariant reports whether the subquery has the same rows throughout a statement.
func (s *Subquery) IsInvariant() bool { return len(s.Outer) == 0 && !s.IsVolatile }

// Type implements Expression.
func (s *Subquery) Type() *sqlvalue.Type {
	if len(s.Columns) != 1 {
		return sqlvalue.TypeNull
	}
	if s.HasTables {
		return getCachedType(s.Columns[0].ValueType)
	}
	return s.Columns[0].ValueType
}

func (s *Subquery) String() string { return "(select " + FormatList(s.Columns) + ")" }

// getCurrentValue returns the row that Operator has emitted, as one datum if it has one column.
func (s *Subquery) getCurrentValue(ctx *Context) sqlvalue.Datum {
	if len(s.Columns) == 1 {
		return ctx.Registers[s.Columns[0].ID]
	}
	row := make(Row, len(s.Columns))
	for i, column := range s.Columns {
		row[i] = ctx.Registers[column.ID]
	}
	return row
}

// Eval implements Expression.
func (s *Subquery) Eval(ctx *Context) (sqlvalue.Datum, error) {
	if s.IsInvariant() {
		return GetCached(ctx, s, func() (sqlvalue.Datum, error) { return s.readOnlyRow(ctx) })
	}
	return s.readOnlyRow(ctx)
}

func (s *Subquery) readOnlyRow(ctx *Context) (value sqlvalue.Datum, err error) {
	hasRow := false
	err = s.Operator.Run(ctx, func() error {
		if hasRow {
			return ErrSeveralRows
		}
		value, hasRow = s.getCurrentValue(ctx), true
		return nil
	})
	if scaled, isScaled := value.(sqlvalue.ScaledDecimal); isScaled && s.HasTables {
		return scaled.Exact, err
	}
	return value, err
}

// Exists is EXISTS.
type Exists struct{ Query *Subquery }

// Type implements Expression.
func (*Exists) Type() *sqlvalue.Type { return sqlvalue.TypeBoolean }

// Operands implements Expression.
func (e *Exists) Operands() []Expression { return []Expression{e.Query} }

func (e *Exists) String() string { return "exists" + e.Query.String() }

func (*Exists) withOperands(operands []Expression) Expression {
	return &Exists{operands[0].(*Subquery)}
}

// Eval implements Expression.
func (e *Exists) Eval(ctx *Context) (sqlvalue.Datum, error) {
	findRow := func() (sqlvalue.Datum, error) {
		err := e.Query.Operator.Run(ctx, func() error { return errStopped })
		if errors.Is(err, errStopped) {
			return sqlvalue.NewBoolean(true), nil
		}
		return sqlvalue.NewBoolean(false), err
	}
	if e.Query.IsInvariant() {
		return GetCached(ctx, e, findRow)
	}
	return findRow()
}
