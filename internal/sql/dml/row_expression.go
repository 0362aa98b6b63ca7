package dml

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// RowExpression is an expression over the columns of one table. It is immutable.
type RowExpression struct {
	value plan.Expression
	rowBinding
	// registerCount is 0 if the expression belongs to the running statement, and uses its registers.
	registerCount int
	// MaxKeyLength is the length of MySQL's index on the expression if a value can exceed it, or else 0.
	MaxKeyLength int
}

// rowBinding decodes some columns of a stored row into registers.
type rowBinding struct {
	table   *catalog.Table
	columns []*plan.Column
	// inputs has the positions to decode.
	inputs []int
}

func newRowBinding(table *catalog.Table, columns []*plan.Column, read expression.ColumnSet) rowBinding {
	binding := rowBinding{table: table, columns: columns}
	for columnIndex, column := range columns {
		if read.Contains(column.ID) {
			binding.inputs = append(binding.inputs, columnIndex)
		}
	}
	return binding
}

func (b *rowBinding) load(ctx *expression.Context, row rowcodec.Row) error {
	for _, columnIndex := range b.inputs {
		ctx.Registers[b.columns[columnIndex].ID] = ctx.Load(&b.table.Columns[columnIndex].Type, row[columnIndex])
	}
	return ctx.TakeError()
}

func newStatementExpression(table *catalog.Table, columns []*plan.Column, value plan.Expression) *RowExpression {
	return &RowExpression{value: value, rowBinding: newRowBinding(table, columns, expression.ListColumns(value))}
}

// NewRowExpression returns an expression of the definition of table, which was bound by itself and has no subquery.
func NewRowExpression(table *catalog.Table, bound plan.RowExpression) *RowExpression {
	created := newStatementExpression(table, bound.Columns, bound.Value)
	created.registerCount = int(bound.Columns[len(bound.Columns)-1].ID) + 1
	return created
}

// ConvertForColumn applies expression.ConvertForColumn to a generated or default value of column.
func (e *RowExpression) ConvertForColumn(column *catalog.Column) *RowExpression {
	converted := *e
	converted.value = expression.ConvertForColumn(e.value, &column.Type)
	return &converted
}

// CheckConstants is expression.CheckDefinition.
func (e *RowExpression) CheckConstants(ctx *expression.Context) error {
	defer ctx.EndExecution(ctx.BeginExecution())
	return expression.CheckDefinition(ctx, e.value)
}

// Type returns the type of the expression.
func (e *RowExpression) Type() *sqlvalue.Type { return e.value.Type() }

// Evaluate returns the expression's value for row, and its type.
func (e *RowExpression) Evaluate(ctx *expression.Context, row rowcodec.Row) (value sqlvalue.Datum, _ *sqlvalue.Type, err error) {
	if e.registerCount > 0 {
		defer ctx.EndExecution(ctx.BeginExecution())
		ctx.AllocateRegisters(e.registerCount)
	}
	if err = e.load(ctx, row); err == nil {
		value, err = e.value.Eval(ctx)
	}
	return value, e.value.Type(), err
}
