package dml

import (
	"slices"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// As in MySQL, the listed values of a row are evaluated from left to right, then the default expressions of the omitted columns.
// Until it is assigned, a column has its constant default.

// buildRow returns the row for r.inputs after the BEFORE triggers.
func (r *insertion) buildRow(ctx *expression.Context) (row rowcodec.Row, err error) {
	row = make(rowcodec.Row, len(r.Table.Columns))
	clear(r.isAssigned)
	for i := 0; i < len(r.Columns) && err == nil; i++ {
		err = r.assignInput(ctx, row, i)
	}
	// A default expression may refer to any column with a constant default, so those come first.
	for _, isExpression := range []bool{false, true} {
		for columnIndex := 0; columnIndex < len(row) && err == nil; columnIndex++ {
			if !r.isAssigned[columnIndex] && isExpression == (r.rules.columns[columnIndex] != nil) {
				row[columnIndex], err = r.getOmittedValue(ctx, row, columnIndex)
			}
		}
	}
	if err == nil {
		err = r.fireBeforeTriggers(ctx, row)
	}
	for columnIndex := 0; columnIndex < len(row) && err == nil; columnIndex++ {
		if !r.isAssigned[columnIndex] {
			err = r.replaceMissingValue(ctx, row, columnIndex)
		}
	}
	return row, err
}

// replaceMissingValue is replaceMissingDefault, except that a column outside the statement's list gets its hidden default.
func (r *insertion) replaceMissingValue(ctx *expression.Context, row rowcodec.Row, columnIndex int) error {
	column := &r.Table.Columns[columnIndex]
	usesHiddenDefault := column.HasHiddenDefault && row[columnIndex] == nil && !slices.Contains(r.Columns, columnIndex)
	err := r.writer.replaceMissingDefault(ctx, column, &row[columnIndex])
	if usesHiddenDefault {
		row[columnIndex] = expression.GetCurrentTimestamp(ctx, &column.Type)
	}
	return err
}

// getOmittedValue returns the default of a column that has no value in row.
func (r *insertion) getOmittedValue(ctx *expression.Context, row rowcodec.Row, columnIndex int) (_ rowcodec.Value, err error) {
	e, isGenerated := r.rules.columns[columnIndex], func(i int) bool { return r.Table.Columns[i].Generated != nil }
	if e == nil || isGenerated(columnIndex) {
		return r.writer.getDefault(ctx, r.rules, columnIndex, row)
	}
	// Only LOAD DATA shows such a default the NULL that a trigger may replace.
	_, isList := r.Source.(*valuesSource)
	_, isQuery := r.Source.(querySource)
	keepsNull := func(i int) bool { return !isList && !isQuery && r.keepsNull(i) }
	if slices.ContainsFunc(e.inputs, isGenerated) {
		row = slices.Clone(row)
		for i := range columnIndex {
			if !isGenerated(i) {
				continue
			}
			if row[i], err = r.writer.evaluateColumn(ctx, r.rules, i, r.rules.columns[i].replaceNullInputs(row, keepsNull)); err != nil {
				return nil, err
			}
		}
	}
	return r.writer.getDefault(ctx, r.rules, columnIndex, e.replaceNullInputs(row, keepsNull))
}

// fireBeforeTriggers shows the triggers zero for a missing AUTO_INCREMENT value, which stays missing unless they assign it.
func (r *insertion) fireBeforeTriggers(ctx *expression.Context, row rowcodec.Row) error {
	if columnIndex := r.sequence.columnIndex; columnIndex >= 0 && row[columnIndex] == nil && r.hasBeforeTrigger {
		zero := rowcodec.AppendZero(nil, &r.Table.Columns[columnIndex].Type)
		row[columnIndex] = zero
		defer func() {
			if row[columnIndex] != nil && &row[columnIndex][0] == &zero[0] {
				row[columnIndex] = nil
			}
		}()
	}
	return r.writer.fireTriggers(ctx, r.Table, "BEFORE", "INSERT", nil, row)
}

// assignInput stores the input with the given index in row. It leaves a DEFAULT that is not an expression unassigned.
func (r *insertion) assignInput(ctx *expression.Context, row rowcodec.Row, index int) (err error) {
	input, columnIndex := r.inputs[index], r.Columns[index]
	column := &r.Table.Columns[columnIndex]
	if input.Type == nil && input.computed == nil {
		r.isAssigned[columnIndex] = false // LOAD DATA can assign a column twice.
		if _, isList := r.Source.(*valuesSource); isList && column.AutoIncrement {
			row[columnIndex], r.isAssigned[columnIndex] = rowcodec.AppendZero(nil, &column.Type), true
		}
		if input.computed = r.rules.columns[columnIndex]; input.computed == nil || column.Generated != nil {
			return nil
		}
	}
	if column.Generated != nil {
		return newGeneratedColumnError(r.Table, columnIndex)
	}
	if input.computed != nil {
		input.Value, input.Type, err = r.evaluateOnPartialRow(ctx, input.computed, row, index)
	} else if input.unevaluated != nil {
		input.Value, err = input.unevaluated.Eval(ctx)
		r.writer.hasTriggerFailed = err != nil
	}
	if err != nil {
		return err
	}
	r.isAssigned[columnIndex] = true
	if row[columnIndex], err = r.writer.store(ctx, r.Table, columnIndex, input.Value, input.Type); err != nil {
		return err
	}
	if row[columnIndex] == nil && !column.Nullable && !column.AutoIncrement && !r.hasBeforeTrigger { // Its warning precedes those of later columns.
		row[columnIndex], err = replaceNull(ctx, column, r.isLenient)
	}
	return err
}

// evaluateOnPartialRow evaluates e for the input with the given index, before the later ones are in row.
func (r *insertion) evaluateOnPartialRow(ctx *expression.Context, e *RowExpression, row rowcodec.Row, index int) (_ sqlvalue.Datum, _ *sqlvalue.Type, err error) {
	values, _ := r.Source.(*valuesSource)
	partial := slices.Clone(row)
	for _, columnIndex := range e.inputs {
		column := &r.Table.Columns[columnIndex]
		if !r.isAssigned[columnIndex] {
			isStale := values != nil && values.keepsPreviousRow && r.writer.rowNumber > 1 && slices.Contains(r.Columns[index:], columnIndex)
			if isStale || r.rules.columns[columnIndex] != nil || column.Default != nil && column.Default.CurrentTimestamp {
				return nil, nil, sqlerror.NewUnsupported("a value or DEFAULT in INSERT that reads the column %s before it has a value", column.Name)
			}
			if partial[columnIndex], err = r.writer.getDefault(ctx, r.rules, columnIndex, partial); err != nil {
				return nil, nil, err
			}
		}
	}
	return e.Evaluate(ctx, e.replaceNullInputs(partial, r.keepsNull))
}

// keepsNull reports whether NULL stays in a NOT NULL column of the current row until the BEFORE triggers have run.
func (r *insertion) keepsNull(columnIndex int) bool {
	return r.hasBeforeTrigger && r.isAssigned[columnIndex] && !r.Table.Columns[columnIndex].AutoIncrement
}
