package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Rules are the compiled expressions of a table's definition.
type Rules struct {
	table *catalog.Table
	// columns holds, where there is one, a column's generation expression or else its default expression.
	columns []*RowExpression
	// checks is aligned with table.Checks, and has nil for one that is not enforced.
	checks []*RowExpression
	// cascadeDependents has the result of catalog.Table.ListCascadeDependents for each foreign key.
	cascadeDependents map[*catalog.ForeignKey][]int
	// hasPartition is nil if every row has a partition.
	hasPartition *RowExpression
	indexed      []indexedExpression
}

// NewRules compiles the expressions of table.
func NewRules(table *catalog.Table, compile func(text string) (*RowExpression, error)) (_ *Rules, err error) {
	rules := &Rules{table: table, columns: make([]*RowExpression, len(table.Columns)), checks: make([]*RowExpression, len(table.Checks))}
	for i := 0; i < len(table.Columns) && err == nil; i++ {
		if column := &table.Columns[i]; column.Generated != nil {
			rules.columns[i], err = compile(column.Generated.Expression)
		} else if column.Default != nil && column.Default.Expression != "" {
			rules.columns[i], err = compile(column.Default.Expression)
		}
		if rules.columns[i] != nil {
			rules.columns[i] = rules.columns[i].ConvertForColumn(&table.Columns[i])
		}
	}
	for i := 0; i < len(table.Checks) && err == nil; i++ {
		if table.Checks[i].Enforced {
			rules.checks[i], err = compile(table.Checks[i].Expression)
		}
	}
	if condition := ddl.GetPartitionWriteCondition(table); condition != "" && err == nil {
		rules.hasPartition, err = compile(condition)
	}
	rules.cascadeDependents = map[*catalog.ForeignKey][]int{}
	for _, foreignKey := range table.ForeignKeys {
		rules.cascadeDependents[foreignKey] = table.ListCascadeDependents(foreignKey.Columns)
	}
	rules.indexed = compileIndexedExpressions(table, compile)
	return rules, err
}

// test evaluates a condition.
func (e *RowExpression) test(ctx *expression.Context, row rowcodec.Row) (isTrue, isNull bool, err error) {
	value, t, err := e.Evaluate(ctx, row)
	if err == nil {
		isTrue, err = expression.IsTrue(ctx, value, t)
	}
	return isTrue, value == nil, err
}

func (r *Rules) checkPartition(ctx *expression.Context, row rowcodec.Row) error {
	if r.hasPartition != nil {
		if isTrue, _, err := r.hasPartition.test(ctx, row); err != nil {
			return err
		} else if !isTrue {
			return sqlerror.New(sqlerror.NoPartition, "Table has no partition for some existing values")
		}
	}
	return nil
}

func (r *Rules) checkConstraints(ctx *expression.Context, before, row rowcodec.Row) error {
	if err := checkDocumentID(r.table, before, row); err != nil {
		return err
	}
	for i := range r.indexed {
		if err := r.indexed[i].checkRow(ctx, before, row); err != nil {
			return err
		}
	}
	for i, check := range r.checks {
		if check == nil {
			continue
		}
		isTrue, isNull, err := check.test(ctx, row)
		if err != nil {
			return err
		}
		if !isTrue && !isNull {
			return sqlerror.New(sqlerror.CheckViolated, "Check constraint '%s' is violated.", r.table.Checks[i].Name)
		}
	}
	return nil
}

func (w *Writer) evaluateColumn(ctx *expression.Context, rules *Rules, columnIndex int, row rowcodec.Row) (rowcodec.Value, error) {
	value, t, err := rules.columns[columnIndex].Evaluate(ctx, row)
	if err != nil {
		return nil, err
	}
	return w.store(ctx, rules.table, columnIndex, value, t)
}

func (w *Writer) computeGeneratedColumns(ctx *expression.Context, rules *Rules, row rowcodec.Row) (err error) {
	for i := 0; i < len(row) && err == nil; i++ {
		if rules.table.Columns[i].Generated != nil {
			row[i], err = w.evaluateColumn(ctx, rules, i, row)
		}
	}
	return err
}

// getDefault returns NULL for a column that has no default.
func (w *Writer) getDefault(ctx *expression.Context, rules *Rules, columnIndex int, row rowcodec.Row) (rowcodec.Value, error) {
	switch column := &rules.table.Columns[columnIndex]; {
	case column.Default == nil && column.Type.Kind == catalog.KindEnum && !column.Nullable:
		return rowcodec.AppendZero(nil, &column.Type), nil
	case column.Default == nil || column.Generated != nil:
		return nil, nil
	case column.Default.CurrentTimestamp:
		return expression.GetCurrentTimestamp(ctx, &column.Type), nil
	case column.Default.Expression != "":
		return w.evaluateColumn(ctx, rules, columnIndex, row)
	default:
		return column.Default.Value, nil
	}
}

// replaceNullInputs returns row as e reads it before validateRow: a NOT NULL column has its implicit default instead of NULL, unless
// keepsNull is true for its index. e may be nil.
func (e *RowExpression) replaceNullInputs(row rowcodec.Row, keepsNull func(columnIndex int) bool) rowcodec.Row {
	if e == nil {
		return row
	}
	for _, columnIndex := range e.inputs {
		if column := &e.table.Columns[columnIndex]; row[columnIndex] == nil && !column.Nullable && !keepsNull(columnIndex) {
			row = slices.Clone(row)
			row[columnIndex] = newNullReplacement(column)
		}
	}
	return row
}

// replaceMissingDefault handles a column that got no value and has no default.
func (w *Writer) replaceMissingDefault(ctx *expression.Context, column *catalog.Column, cell *rowcodec.Value) error {
	if *cell != nil || column.Generated != nil || column.AutoIncrement || column.Default != nil || column.Type.Kind == catalog.KindEnum {
		return nil
	}
	problem := sqlerror.New(sqlerror.NoDefaultForField, "Field '%s' doesn't have a default value", column.Name)
	if w.IsStrict || column.Type.Kind == catalog.KindGeometry && !column.Nullable { // A geometry has no implicit default.
		return problem
	}
	if expression.Warn(ctx, problem); !column.Nullable {
		*cell = rowcodec.AppendZero(nil, &column.Type)
	}
	return nil
}

func newGeneratedColumnError(table *catalog.Table, columnIndex int) error {
	return sqlerror.New(sqlerror.NonDefaultValueForGeneratedColumn, "The value specified for generated column '%s' in table '%s' is not allowed.", table.Columns[columnIndex].Name, table.Name)
}
