// Package dml executes INSERT, REPLACE, UPDATE and DELETE, with their defaults, constraints, triggers and foreign keys.
package dml

import (
	"errors"
	"slices"
	"strings"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Host is the session's part of a write.
type Host interface {
	// GetRules returns the compiled expressions of a table.
	GetRules(ctx *expression.Context, table *catalog.Table) (*Rules, error)
	// ComputeVirtualColumns replaces the cells of a decoded row that are computed when read.
	ComputeVirtualColumns(ctx *expression.Context, table *catalog.Table, row rowcodec.Row) error
	// FireTrigger runs a trigger. before and after may be nil, and a BEFORE trigger may replace the cells of after, which it
	// marks in isAssigned.
	FireTrigger(ctx *expression.Context, trigger *catalog.Object, table *catalog.Table, before, after rowcodec.Row, isAssigned []bool) error
	// CheckExternalChildren may refuse a change for the foreign keys of tables that only the old source has. after is nil for a delete.
	CheckExternalChildren(ctx *expression.Context, table *catalog.Table, before, after rowcodec.Row) error
	// ClearWarnings discards the warnings of the statement.
	ClearWarnings()
	// HasWarnings reports whether the statement has any.
	HasWarnings() bool
}

// Settings are the session variables that affect writes.
type Settings struct {
	ForeignKeyChecks                            bool
	AutoIncrementIncrement, AutoIncrementOffset uint64
	// CountsFoundRows is the client's CLIENT_FOUND_ROWS.
	CountsFoundRows bool
}

// Writer executes one statement.
type Writer struct {
	Settings
	Host        Host
	Transaction *txn.Transaction
	Catalog     *catalog.Catalog
	// IsStrict makes an invalid value an error. A statement with IGNORE is strict only within a strict one.
	IsStrict bool
	// RejectsNull is IsStrict for NULL in a NOT NULL column.
	RejectsNull bool
	// CountsAllRows is set for SQL_CALC_FOUND_ROWS.
	CountsAllRows bool

	ignoresErrors, hasCascaded bool
	rowNumber                  int
	// runsPrograms is true if a trigger or stored function, whose statements have their own Writer, may have cascaded.
	runsPrograms bool
	// checkOption is nil unless the statement writes through a view with that clause.
	checkOption *checkedWrite
	// viewFilter is nil unless the statement is a REPLACE through a view with a WHERE clause.
	viewFilter *RowExpression
	// partitionCheck is nil unless the statement names partitions of its target.
	partitionCheck *RowExpression
	// hasTriggerFailed is true after an error inside a trigger or in the expression of an inserted value, which IGNORE does not cover.
	hasTriggerFailed bool
	// defaultsAssignedNull makes a NULL that an INSERT trigger assigns to a NOT NULL column count as one of the source.
	defaultsAssignedNull bool
}

// Outcome counts what a statement did.
type Outcome struct {
	AffectedRows uint64
	// GeneratedID is the first AUTO_INCREMENT value that was generated and stored, and LastID that of the last row written.
	GeneratedID, LastID uint64
	// Info is the text of the OK packet, without its count of warnings.
	Info string
	// FoundRowCount is FOUND_ROWS() if HasQuery, which is true for INSERT ... SELECT.
	FoundRowCount int64
	HasQuery      bool
}

// Statement is a planned write.
type Statement interface {
	Execute(ctx *expression.Context, writer *Writer) (Outcome, error)
	// IgnoresErrors reports whether the statement has IGNORE.
	IgnoresErrors() bool
}

func (w *Writer) store(ctx *expression.Context, table *catalog.Table, columnIndex int, value sqlvalue.Datum, t *sqlvalue.Type) (rowcodec.Value, error) {
	destination := expression.Destination{Column: &table.Columns[columnIndex], RowNumber: w.rowNumber, Strict: w.IsStrict}
	cell, err := expression.Store(ctx, destination, value, t)
	return ReplaceNullTimestamp(ctx, destination.Column, cell), err
}

// ReplaceNullTimestamp returns what column stores if cell is assigned to it. With explicit_defaults_for_timestamp=OFF, NULL in a
// TIMESTAMP NOT NULL becomes the current time. Only MySQL 5.7 also does that in a generated column.
func ReplaceNullTimestamp(ctx *expression.Context, column *catalog.Column, cell rowcodec.Value) rowcodec.Value {
	if cell == nil && ctx.LegacyTimestampDefaults && column.Type.Kind == catalog.KindTimestamp && !column.Nullable &&
		(column.Generated == nil || ddl.IsMySQL57(ctx.MySQLVersion)) {
		return expression.GetCurrentTimestamp(ctx, &column.Type)
	}
	return cell
}

func (w *Writer) hasTrigger(table *catalog.Table, timing, event string) bool {
	return slices.ContainsFunc(w.Catalog.Triggers(table), func(trigger *catalog.Object) bool { return trigger.Timing == timing && trigger.Event == event })
}

func (w *Writer) fireTriggers(ctx *expression.Context, table *catalog.Table, timing, event string, before, after rowcodec.Row) error {
	var isAssigned []bool
	for _, trigger := range w.Catalog.Triggers(table) {
		if trigger.Timing != timing || trigger.Event != event {
			continue
		}
		if timing == "BEFORE" && after != nil && isAssigned == nil {
			isAssigned = make([]bool, len(after))
			// The triggers may read generated columns, which are computed again after the last one.
			rules, err := w.Host.GetRules(ctx, table)
			if err == nil {
				err = w.computeGeneratedColumns(ctx, rules, after)
			}
			if err != nil {
				return err
			}
		}
		if err := w.Host.FireTrigger(ctx, trigger, table, before, after, isAssigned); err != nil {
			w.hasTriggerFailed = true
			return err
		}
	}
	for i, isSet := range isAssigned {
		if column := &table.Columns[i]; isSet && after[i] == nil && !column.Nullable && (before != nil || !column.AutoIncrement && !w.defaultsAssignedNull) {
			return newNullError(column)
		}
	}
	return nil
}

// validateRow computes the generated columns, and enforces NOT NULL and CHECK. A lenient caller gets the implicit default
// and a warning instead of an error for NULL. before is nil for a new row.
func (w *Writer) validateRow(ctx *expression.Context, rules *Rules, before, row rowcodec.Row, isLenient, hasBeforeTrigger bool) (err error) {
	if !hasBeforeTrigger { // After one, MySQL computes the generated columns from NULL.
		err = replaceNulls(ctx, rules.table, row, false, isLenient)
	}
	if err == nil {
		err = w.computeGeneratedColumns(ctx, rules, row)
	}
	if err == nil {
		err = replaceNulls(ctx, rules.table, row, true, isLenient)
	}
	if err != nil {
		return err
	}
	if w.checkOption != nil {
		if err := w.checkOption.checkRow(ctx, row); err != nil {
			return err
		}
	}
	return rules.checkConstraints(ctx, before, row)
}

// replaceNulls enforces NOT NULL.
func replaceNulls(ctx *expression.Context, table *catalog.Table, row rowcodec.Row, includesGenerated, isLenient bool) (err error) {
	for i := range row {
		if column := &table.Columns[i]; row[i] == nil && !column.Nullable && (column.Generated == nil || includesGenerated) {
			if row[i], err = replaceNull(ctx, column, isLenient); err != nil {
				return err
			}
		}
	}
	return nil
}

// replaceNull returns what the NOT NULL column stores for NULL, with a warning. It fails unless isLenient.
func replaceNull(ctx *expression.Context, column *catalog.Column, isLenient bool) (rowcodec.Value, error) {
	problem := newNullError(column)
	if !isLenient {
		return nil, problem
	} else if column.Type.Kind == catalog.KindGeometry { // It has no implicit default, and IGNORE does not cover this number.
		return nil, sqlerror.New(sqlerror.BadNullErrorNotIgnored, "Column '%s' cannot be null", column.Name)
	}
	expression.Warn(ctx, problem)
	return newNullReplacement(column), nil
}

// newNullReplacement returns what a NOT NULL column stores for NULL. For an ENUM that is the error value, not its default.
func newNullReplacement(column *catalog.Column) rowcodec.Value {
	if column.Type.Kind == catalog.KindEnum {
		return rowcodec.AppendUint(nil, &column.Type, 0)
	}
	return rowcodec.AppendZero(nil, &column.Type)
}

func newNullError(column *catalog.Column) *sqlerror.Error {
	return sqlerror.New(sqlerror.ColumnCannotBeNull, "Column '%s' cannot be null", column.Name)
}

// undoOnError makes the change of one row atomic with its referential actions. Nothing else undoes it if a
// handler in a stored function or trigger catches err.
func (w *Writer) undoOnError(mark txn.Mark, err error) error {
	if err != nil && w.Transaction.IsActive() {
		w.Transaction.RollbackTo(mark)
	}
	return err
}

// updateRow applies a changed row and its referential actions.
func (w *Writer) updateRow(ctx *expression.Context, table *catalog.Table, primaryKey []byte, before, after rowcodec.Row, chain []cascadeStep) error {
	if !w.ForeignKeyChecks {
		return w.Transaction.Update(ctx, table, primaryKey, after)
	}
	// For a new primary key, InnoDB inserts the entry of each index again, and so checks the unchanged foreign keys too.
	checked := before
	if chain == nil && !table.HasRowID() && !rowcodec.EqualParts(table.Primary, before, after) {
		checked = nil
	}
	return w.Transaction.UpdateAndCheck(ctx, table, primaryKey, after, txn.ForeignKeyChecks{
		BeforeEntries: func() error { return w.lockOtherParents(ctx, table, checked, after) },
		AfterWrite: func() error {
			if err := w.applyToChildren(ctx, table, before, after, chain); err != nil {
				return err
			}
			return w.checkParents(ctx, table, checked, after)
		},
	})
}

// modifyRow completes and writes a row that UPDATE or ON DUPLICATE KEY UPDATE has assigned, and reports whether it changed.
func (w *Writer) modifyRow(ctx *expression.Context, rules *Rules, primaryKey []byte, before, after rowcodec.Row, assigned []int,
	isLenient bool) (bool, error) {
	table := rules.table
	if err := rules.validateStoredKeys(ctx, before); err != nil {
		return false, err
	}
	// A BEFORE trigger reads the new timestamp, and its own changes cause none.
	for i := range table.Columns {
		if table.Columns[i].OnUpdateCurrentTimestamp && !slices.Contains(assigned, i) && w.hasAssignedChange(ctx, table, before, after) {
			after[i] = expression.GetCurrentTimestamp(ctx, &table.Columns[i].Type)
		}
	}
	if err := w.fireTriggers(ctx, table, "BEFORE", "UPDATE", before, after); err != nil {
		return false, err
	}
	isChanged := !rowcodec.EqualRows(table, before, after)
	if isChanged {
		if err := w.validateRow(ctx, rules, before, after, isLenient, w.hasTrigger(table, "BEFORE", "UPDATE")); err != nil {
			return false, err
		}
		if err := w.checkPartition(ctx, rules, after); err != nil {
			return false, err
		}
		if isChanged = hasChangedValue(ctx, table, before, after); isChanged {
			mark := w.Transaction.Mark()
			if err := w.undoOnError(mark, w.updateCurrentRow(ctx, rules, primaryKey, before, after)); err != nil {
				return false, err
			}
		}
	}
	return isChanged, w.fireTriggers(ctx, table, "AFTER", "UPDATE", before, after)
}

// hasAssignedChange compares a row before validateRow, which makes NULL in a NOT NULL column the implicit default.
// With a BEFORE trigger, which may still replace that NULL, it is a change.
func (w *Writer) hasAssignedChange(ctx *expression.Context, table *catalog.Table, before, after rowcodec.Row) bool {
	for i := range after {
		if column := &table.Columns[i]; after[i] == nil && !column.Nullable && column.Generated == nil && !w.hasTrigger(table, "BEFORE", "UPDATE") {
			after = slices.Clone(after)
			after[i] = newNullReplacement(column)
		}
	}
	return hasChangedValue(ctx, table, before, after)
}

// hasChangedValue reports whether MySQL writes after over before. It keeps a row whose JSON values compare equal, such as 1 and 1.0.
func hasChangedValue(ctx *expression.Context, table *catalog.Table, before, after rowcodec.Row) bool {
	var documentIndexes []int
	for i := range table.Columns {
		if t := &table.Columns[i].Type; t.Kind == catalog.KindJSON && before[i] != nil && after[i] != nil && !slices.Equal(before[i], after[i]) {
			documentIndexes = append(documentIndexes, i)
		} else if !rowcodec.Equal(t, before[i], after[i]) {
			return true
		}
	}
	return slices.ContainsFunc(documentIndexes, func(i int) bool {
		t, order := &table.Columns[i].Type, 0
		isValid := ctx.Try(func(dryRun *sqlvalue.Context) {
			order = dryRun.Compare(sqlvalue.TypeJSON, dryRun.Load(t, before[i]), dryRun.Load(t, after[i]))
		})
		return (!isValid || order != 0) && !rowcodec.Equal(t, before[i], after[i])
	})
}

func (w *Writer) deleteRow(ctx *expression.Context, table *catalog.Table, primaryKey []byte, row rowcodec.Row, chain []cascadeStep) error {
	if err := w.Transaction.Delete(ctx, table, primaryKey); err != nil || !w.ForeignKeyChecks {
		return err
	}
	return w.applyToChildren(ctx, table, row, nil, chain)
}

func (w *Writer) deleteRowWithTriggers(ctx *expression.Context, table *catalog.Table, primaryKey []byte, row rowcodec.Row) error {
	rules, err := w.Host.GetRules(ctx, table)
	if err == nil { // A table whose expressions do not compile still allows deletes.
		if err := rules.validateStoredKeys(ctx, row); err != nil {
			return err
		}
	}
	if err := w.fireTriggers(ctx, table, "BEFORE", "DELETE", row, nil); err != nil {
		return err
	}
	mark := w.Transaction.Mark()
	current, err := w.refreshRow(ctx, table, primaryKey, row)
	if current != nil && err == nil {
		err = w.undoOnError(mark, w.deleteRow(ctx, table, primaryKey, current, nil))
	}
	if err != nil {
		return err
	}
	return w.fireTriggers(ctx, table, "AFTER", "DELETE", row, nil)
}

// writeRow runs the write of one row, and reports whether it took effect. With IGNORE, a violated constraint skips the row
// and becomes a warning, and the effects of the row's BEFORE triggers stay.
func (w *Writer) writeRow(ctx *expression.Context, write func() error) (bool, error) {
	if err := admission.Yield(ctx); err != nil {
		return false, err
	}
	err := write()
	if duplicate, ok := errors.AsType[*txn.DuplicateKeyError](err); ok {
		err = DescribeDuplicate(ctx, duplicate)
	}
	if err == nil || !w.ignoresErrors || w.hasTriggerFailed {
		return err == nil, err
	}
	problem, ok := sqlerror.As(err)
	if !ok || !slices.Contains(ignorableErrors, problem.Number) || w.RejectsNull && problem.Number == sqlerror.ColumnCannotBeNull {
		return false, err
	}
	expression.Warn(ctx, problem)
	return false, nil
}

var ignorableErrors = []uint16{
	sqlerror.DuplicateEntry, sqlerror.RowIsReferenced, sqlerror.NoReferencedRow, sqlerror.CheckViolated, sqlerror.ColumnCannotBeNull, sqlerror.NoPartition,
	sqlerror.ViewCheckFailed, sqlerror.RowDoesNotMatchGivenPartitionSet,
}

// DescribeDuplicate returns error 1062.
func DescribeDuplicate(ctx *expression.Context, duplicate *txn.DuplicateKeyError) error {
	state := expression.State{ResultCollation: catalog.CollationDefault}
	state.TimeZone = ctx.TimeZone
	values := make([]string, len(duplicate.Index.Parts))
	for i, part := range duplicate.Index.Parts {
		columnType := duplicate.Table.GetPartType(&part)
		cell, _ := rowcodec.GetPartValue(duplicate.Table, &part, duplicate.Row)
		if part.PrefixLength != 0 { // A prefix is shorter than a value of a type with a fixed length.
			columnType = &catalog.Type{Kind: catalog.KindVarChar, Length: part.PrefixLength, Collation: columnType.Collation}
		}
		text, err := state.AppendResultCell(nil, columnType, cell)
		if err != nil {
			return err
		}
		values[i] = strings.ToValidUTF8(string(text), "?")
	}
	return sqlerror.New(sqlerror.DuplicateEntry, "Duplicate entry '%.192s' for key '%s.%s'", strings.Join(values, "-"), duplicate.Table.Name, duplicate.Index.Name)
}
