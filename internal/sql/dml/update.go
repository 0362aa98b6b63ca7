package dml

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// assignment is column = value.
type assignment struct {
	// columnIndex is the column's index in its table, and register is where later assignments read it.
	columnIndex int
	register    expression.ColumnID
	// value is nil for DEFAULT.
	value expression.Expression
	// isBuffered is plan.Assignment.IsBuffered.
	isBuffered bool
}

// isIdentity reports whether a assigns the TIMESTAMP column to itself, which must not convert it through the session's time zone.
func (a assignment) isIdentity(column *catalog.Column) bool {
	source, isColumn := a.value.(*plan.Column)
	return isColumn && source.ID == a.register && column.Type.Kind == catalog.KindTimestamp
}

// applyAssignments returns the new row and the positions assigned. As in MySQL, each assignment sees the earlier ones.
func (w *Writer) applyAssignments(ctx *expression.Context, rules *Rules, assignments []assignment,
	before rowcodec.Row) (after rowcodec.Row, assigned []int, err error) {
	table := rules.table
	after, assigned = slices.Clone(before), make([]int, len(assignments))
	keepsNull := func(int) bool { return w.hasTrigger(table, "BEFORE", "UPDATE") }
	for i, a := range assignments {
		column := &table.Columns[a.columnIndex]
		switch assigned[i] = a.columnIndex; {
		case column.Generated != nil && a.value != nil:
			err = newGeneratedColumnError(table, a.columnIndex)
		case column.Generated != nil, a.isIdentity(column):
		case a.value == nil && column.AutoIncrement:
			after[a.columnIndex] = rowcodec.AppendZero(nil, &column.Type)
		case a.value == nil && !a.isBuffered && column.Nullable && column.Default == nil && column.Type.Kind != catalog.KindEnum:
			after[a.columnIndex], err = w.resetNullableValue(ctx, column, after[a.columnIndex])
		case a.value == nil:
			if after[a.columnIndex], err = w.getDefault(ctx, rules, a.columnIndex, rules.columns[a.columnIndex].replaceNullInputs(after, keepsNull)); err == nil {
				err = w.replaceMissingDefault(ctx, column, &after[a.columnIndex])
			}
		default:
			var value sqlvalue.Datum
			if value, err = a.value.Eval(ctx); err == nil {
				after[a.columnIndex], err = w.store(ctx, table, a.columnIndex, value, a.value.Type())
			}
		}
		if err == nil && i < len(assignments)-1 && !a.isBuffered {
			cell := after[a.columnIndex]
			if cell == nil && !column.Nullable && !keepsNull(a.columnIndex) {
				cell = newNullReplacement(column)
			}
			ctx.Registers[a.register], err = ctx.Decode(&column.Type, cell)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return after, assigned, nil
}

// resetNullableValue returns the result of SET column = DEFAULT for a nullable column without a default.
// MySQL zeroes the bytes of current and keeps its NULL flag.
func (w *Writer) resetNullableValue(ctx *expression.Context, column *catalog.Column, current rowcodec.Value) (rowcodec.Value, error) {
	if err := w.replaceMissingDefault(ctx, column, new(rowcodec.Value)); err != nil || current == nil {
		return nil, err
	}
	if column.Type.Kind == catalog.KindGeometry {
		return nil, sqlerror.New(sqlerror.CannotCreateGeometryObject, "Cannot get geometry object from data you send to the GEOMETRY field")
	}
	return rowcodec.AppendZero(nil, &column.Type), nil
}

// target is a table that UPDATE or DELETE changes.
type target struct {
	storedRow   expression.ColumnID
	assignments []assignment
	// operands are the columns of the table that the assignments read.
	operands rowBinding
	// sharesTable is true if another target has the same table.
	sharesTable bool
	// isImmediate is true if an UPDATE writes each row before the join continues.
	isImmediate bool
	// joinedValues are evaluated for each joined row, and define columns that the assignments read.
	joinedValues []plan.Definition
}

// rowChange is UPDATE, or DELETE if its targets have no assignments.
type rowChange struct {
	input         executor.Operator
	saved         expression.ColumnSet
	targets       []target
	ignoresErrors bool
	deletionOrder
	// joinedTargets has the indexes of the targets of an UPDATE in the order of its join tree.
	joinedTargets []int
	// rereadColumns are the assigned columns of the immediate target that the values of other targets read.
	rereadColumns expression.ColumnSet
	rereadBinding rowBinding
	// buffersJoin is true if the join must end before the immediate target changes the columns that it tests.
	buffersJoin bool
	// rowKey is nil unless a join can repeat a row. Its value is the index of a target, followed by a primary key.
	rowKey *plan.Column
	// pureTarget is the statement's only table if its expressions have no side effect, else nil.
	pureTarget *catalog.Table
	feedback   feedback
	// searchedIndexes includes the primary index of the first target.
	searchedIndexes []*catalog.Index
}

// IgnoresErrors implements Statement.
func (c *rowChange) IgnoresErrors() bool { return c.ignoresErrors }

// Execute implements Statement.
func (c *rowChange) Execute(ctx *expression.Context, writer *Writer) (Outcome, error) {
	isRepeatable := c.pureTarget != nil && len(writer.Catalog.Triggers(c.pureTarget)) == 0
	if !isRepeatable && writer.Transaction.IsPredicting() {
		return Outcome{}, txn.ErrOutsideDryRun
	}
	outcome, err := c.changeRows(ctx, writer)
	if err == nil && isRepeatable && !writer.Host.HasWarnings() {
		writer.Transaction.TryCommittedVersion(ctx, func() bool {
			defer writer.Host.ClearWarnings()
			repeated, err := c.changeRows(ctx, writer)
			return err == nil && repeated == outcome && !writer.Host.HasWarnings()
		})
	}
	return outcome, err
}
