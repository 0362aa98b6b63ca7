package dml

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// valuesSource is a VALUES list. A nil expression is DEFAULT.
type valuesSource struct {
	tuples [][]plan.Expression
	// computed holds the expressions of all tuples in turn if one of them reads a column, and is nil otherwise.
	computed []*RowExpression
	// keepsPreviousRow is true if MySQL would not reset its row buffer between two tuples.
	keepsPreviousRow bool
}

func (s *valuesSource) GetRowCount() int { return len(s.tuples) }

func (s *valuesSource) VisitRows(ctx *expression.Context, visit func(row []Input) error) (err error) {
	inputs := make([]Input, len(s.tuples[0]))
	for tupleIndex, tuple := range s.tuples {
		for i, e := range tuple {
			var value sqlvalue.Value
			var computed *RowExpression
			switch literal, isDeferred := e.(plan.DeferredLiteral); {
			case e == nil:
			case isDeferred:
				value, err = literal.Bind(ctx)
			case s.computed != nil:
				computed = s.computed[tupleIndex*len(tuple)+i]
			default:
				inputs[i] = Input{Type: e.Type(), unevaluated: e}
				continue
			}
			if inputs[i] = (Input{Value: value.Datum, Type: value.Type, computed: computed}); err != nil {
				return err
			}
		}
		if err := visit(inputs); err != nil {
			return err
		}
	}
	return nil
}

// querySource is the SELECT of an INSERT.
type querySource struct {
	query    executor.Operator
	columns  []*plan.Column
	hasLimit bool
	// feedback and schema are set in the copy that one execution uses.
	feedback *feedback
	schema   *catalog.Catalog
}

func (querySource) GetRowCount() int { return 0 }

func (s querySource) VisitRows(ctx *expression.Context, visit func(row []Input) error) error {
	inputs := make([]Input, len(s.columns))
	return s.feedback.run(ctx, s.schema, s.query, expression.NewColumnSet(s.columns...), func() error {
		for i, column := range s.columns {
			inputs[i] = Input{Value: ctx.Registers[column.ID], Type: column.ValueType}
		}
		return visit(inputs)
	})
}

// rowCounter is an executor.Operator that records FOUND_ROWS() of query in outcome.
type rowCounter struct {
	query         executor.Query
	countsAllRows bool
	outcome       *Outcome
}

func (c *rowCounter) Run(ctx *expression.Context, emit func() error) (err error) {
	c.outcome.HasQuery = true
	c.outcome.FoundRowCount, err = c.query.Run(ctx, c.countsAllRows, func(expression.Row) error { return emit() })
	return err
}
