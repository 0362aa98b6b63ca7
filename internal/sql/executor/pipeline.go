package executor

import (
	"math"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
)

// Values emits a row for each list of conversions.
type Values struct{ Rows [][]Conversion }

// Run implements Operator.
func (v *Values) Run(ctx *expression.Context, emit func() error) (err error) {
	for i := 0; i < len(v.Rows) && err == nil; i++ {
		if err = applyConversions(ctx, v.Rows[i]); err == nil {
			err = emit()
		}
	}
	return err
}

// JSONTable is a plan.JSONTable whose document is planned.
type JSONTable plan.JSONTable

// Run implements Operator.
func (j *JSONTable) Run(ctx *expression.Context, emit func() error) error {
	return j.Table.VisitRows(ctx, j.Document, j.Output, emit)
}

// Filter emits the rows of Input that satisfy all Conditions.
type Filter struct {
	Input      Operator
	Conditions []expression.Expression
}

// Run implements Operator.
func (f *Filter) Run(ctx *expression.Context, emit func() error) error {
	return f.Input.Run(ctx, func() error {
		if isTrue, err := expression.TestConditions(ctx, f.Conditions); !isTrue {
			return err
		}
		return emit()
	})
}

// Project computes Items for each row of Input, from left to right.
type Project struct {
	Input Operator
	Items []plan.Definition
}

// Run implements Operator.
func (p *Project) Run(ctx *expression.Context, emit func() error) error {
	return p.Input.Run(ctx, func() error { return p.emitRow(ctx, emit) })
}

// emitRow computes Items for the present row of Input.
func (p *Project) emitRow(ctx *expression.Context, emit func() error) error {
	// memory covers the large values of the row.
	var memory expression.Reservation
	defer memory.Release(ctx)
	for _, item := range p.Items {
		datum, err := item.Value.Eval(ctx)
		if ctx.Registers[item.Column.ID] = datum; err == nil {
			err = memory.HoldValue(ctx, datum)
		}
		if err != nil {
			return err
		}
	}
	return emit()
}

// Limit skips Offset rows of Input, and emits at most Count. Both may be nil.
type Limit struct {
	Input         Operator
	Count, Offset expression.Expression
	// SelectList, while it is Input, is computed only for the emitted rows, as in MySQL. It may be nil.
	SelectList *Project
}

// EvaluateCount returns the sum of LIMIT and OFFSET operands, capped at math.MaxInt64. It skips nil. It accepts parameters of any
// type, because some drivers send every number as a string or DOUBLE.
func EvaluateCount(ctx *expression.Context, operands ...expression.Expression) (int64, error) {
	var sum uint64
	for _, operand := range operands {
		if operand == nil {
			continue
		}
		value, err := operand.Eval(ctx)
		if err != nil {
			return 0, err
		}
		count, ok := expression.ToUnsigned(value)
		if !ok && value != nil { // MySQL reads NULL as 0.
			return 0, sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to LIMIT")
		}
		sum = min(sum+min(count, math.MaxInt64), math.MaxInt64)
	}
	return int64(sum), nil
}

// Run implements Operator.
func (l *Limit) Run(ctx *expression.Context, emit func() error) error {
	_, err := l.countRows(ctx, false, emit)
	return err
}

// countRows is Run that returns the number of rows read. With readsAllRows it continues after the last row that it emits.
func (l *Limit) countRows(ctx *expression.Context, readsAllRows bool, emit func() error) (rowCount int64, err error) {
	start, err := EvaluateCount(ctx, l.Offset)
	end := int64(math.MaxInt64)
	if l.Count != nil && err == nil {
		end, err = EvaluateCount(ctx, l.Offset, l.Count)
	}
	if err != nil || end == start && !readsAllRows {
		return 0, err
	}
	input, defersSelectList := l.Input, l.SelectList != nil && l.Input == Operator(l.SelectList)
	if defersSelectList {
		input = l.SelectList.Input
	}
	err = expression.RunWhile(ctx, input, func() (_ bool, err error) {
		rowCount++
		if isEmitted := rowCount > start && rowCount <= end; isEmitted && defersSelectList {
			err = l.SelectList.emitRow(ctx, emit)
		} else if isEmitted {
			err = emit()
		}
		return rowCount < end || readsAllRows, err
	})
	return rowCount, err
}
