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
		for position := 0; position < len(row) && err == nil; position++ {
			if !r.isAssigned[position] && isExpression == (r.rules.columns[position] != nil) {
				row[position], err = r.getOmittedValue(ctx, row, position)
			}
		}
	}
	if err == nil {
		err = r.fireBeforeTriggers(ctx, row)
	}
	for position := 0; position < len(row) && err == nil; position++ {
		if !r.isAssigned[position] {
			err = r.replaceMissingValue(ctx, row, position)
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
	if position := r.sequence.position; position >= 0 && row[position] == nil && r.hasBeforeTrigger {
		zero := rowcodec.AppendZero(nil, &r.Table.Columns[position].Type)
		row[position] = zero
		defer func() {
			if row[position] != nil && &row[position][0] == &zero[0] {
				row[position] = nil
			}
		}()
	}
	return r.writer.fireTriggers(ctx, r.Table, "BEFORE", "INSERT", nil, row)
}

// assignInput stores the input with the given index in row. It leaves a DEFAULT that is not an expression unassigned.
func (r *insertion) assignInput(ctx *expression.Context, row rowcodec.Row, index int) (err error) {
	input, position := r.inputs[index], r.Columns[index]
	column := &r.Table.Columns[position]
	if input.Type == nil && input.computed == nil {
		r.isAssigned[position] = false // LOAD DATA can assign a column twice.
		if _, isList := r.Source.(*valuesSource); isList && column.AutoIncrement {
			row[position], r.isAssigned[position] = rowcodec.AppendZero(nil, &column.Type), true
		}
		if input.computed = r.rules.columns[position]; input.computed == nil || column.Generated != nil {
			return nil
		}
	}
	if column.Generated != nil {
		return newGeneratedColumnError(r.Table, position)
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
	r.isAssigned[position] = true
	if row[position], err = r.writer.store(ctx, r.Table, position, input.Value, input.Type); err != nil {
		return err
	}
	if row[position] == nil && !column.Nullable && !column.AutoIncrement && !r.isLenient && !r.hasBeforeTrigger {
		return newNullError(column)
	}
	return nil
}

// evaluateOnPartialRow evaluates e for the input with the given index, before the later ones are in row.
func (r *insertion) evaluateOnPartialRow(ctx *expression.Context, e *RowExpression, row rowcodec.Row, index int) (_ sqlvalue.Datum, _ *sqlvalue.Type, err error) {
	values, _ := r.Source.(*valuesSource)
	partial := slices.Clone(row)
	for _, position := range e.inputs {
		column := &r.Table.Columns[position]
		if !r.isAssigned[position] {
			isStale := values != nil && values.keepsPreviousRow && r.writer.rowNumber > 1 && slices.Contains(r.Columns[index:], position)
			if isStale || r.rules.columns[position] != nil || column.Default != nil && column.Default.CurrentTimestamp {
				return nil, nil, sqlerror.NewUnsupported("a value or DEFAULT in INSERT that reads the column %s before it has a value", column.Name)
			}
			if partial[position], err = r.writer.getDefault(ctx, r.rules, position, partial); err != nil {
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
