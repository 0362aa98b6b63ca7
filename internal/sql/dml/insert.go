package dml

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Input is one value of an inserted row. A nil Type stands for DEFAULT.
type Input struct {
	Value sqlvalue.Datum
	Type  *sqlvalue.Type
	// computed, if not nil, gives Value and Type from the earlier values of the row.
	computed *RowExpression
	// unevaluated, if not nil, gives Value once the earlier values of the row are stored.
	unevaluated expression.Expression
}

// NewComputedInput returns the input that e computes from the earlier values of its row.
func NewComputedInput(e *RowExpression) Input { return Input{computed: e} }

// NewImplicitDefault returns the input that stores the zero value of column.
func NewImplicitDefault(ctx *expression.Context, column *catalog.Column) Input {
	if column.Type.Kind == catalog.KindJSON || column.Type.Kind == catalog.KindGeometry {
		return Input{}
	}
	return Input{Value: ctx.Load(&column.Type, newNullReplacement(column)), Type: sqlvalue.NewColumnType(&column.Type)}
}

// Source produces the rows of an INSERT.
type Source interface {
	// VisitRows passes each row, whose first values are aligned with Insert.Columns. visit does not retain it.
	VisitRows(ctx *expression.Context, visit func(row []Input) error) error
	// GetRowCount returns the number of rows, or 0 if it is unknown.
	GetRowCount() int
}

// Insert is INSERT, REPLACE or LOAD DATA.
type Insert struct {
	Table *catalog.Table
	// Columns are the positions that the source's values go to.
	Columns           []int
	Source            Source
	Replaces, Ignores bool
	hidesGeneratedID  bool
	upsert            *upsert
	feedback          feedback
}

// upsert is ON DUPLICATE KEY UPDATE.
type upsert struct {
	existing, rejected rowBinding
	assignments        []assignment
}

// insertion is the state of one execution of an Insert.
type insertion struct {
	*Insert
	writer   *Writer
	rules    *Rules
	sequence sequence
	outcome  Outcome
	// duplicateCount counts the rows that were skipped, replaced or updated.
	duplicateCount int
	// isAssigned marks the columns for which the current row has a value.
	isAssigned []bool
	// inputs is the current row of the source.
	inputs []Input
	// lastRow is the last row that the statement tried to store.
	lastRow      rowcodec.Row
	hasStoredRow bool
	// isLenient is whether NULL for a NOT NULL column is a warning. A BEFORE trigger may still replace it.
	isLenient, hasBeforeTrigger bool
}

// IgnoresErrors implements Statement.
func (i *Insert) IgnoresErrors() bool { return i.Ignores }

// Execute implements Statement.
func (i *Insert) Execute(ctx *expression.Context, writer *Writer) (_ Outcome, err error) {
	writer.ignoresErrors, writer.defaultsAssignedNull = i.Ignores, i.Ignores && i.Source.GetRowCount() == 0
	run := insertion{Insert: i, writer: writer, isAssigned: make([]bool, len(i.Table.Columns))}
	run.sequence = sequence{table: i.Table, columnIndex: i.Table.FindAutoIncrementColumn(), rowCount: i.Source.GetRowCount()}
	run.isLenient = !writer.RejectsNull && (i.Ignores || i.Source.GetRowCount() != 1)
	run.hasBeforeTrigger = writer.hasTrigger(i.Table, "BEFORE", "INSERT")
	if run.rules, err = writer.Host.GetRules(ctx, i.Table); err != nil {
		return Outcome{}, err
	}
	writer.runsPrograms = i.feedback.runsPrograms(writer.Catalog, i.Table)
	source := i.Source
	if query, isQuery := source.(querySource); isQuery {
		query.feedback, query.schema = &i.feedback, writer.Catalog
		query.query = &rowCounter{executor.Query{Root: query.query, HasLimit: query.hasLimit}, writer.CountsAllRows, &run.outcome}
		source = query
	}
	err = source.VisitRows(ctx, func(inputs []Input) error {
		writer.rowNumber++
		run.inputs = inputs
		isWritten, err := writer.writeRow(ctx, func() error { return run.insertRow(ctx) })
		if !isWritten {
			run.duplicateCount++
		}
		return err
	})
	if run.setLastID(); i.Source.GetRowCount() != 1 {
		run.outcome.Info = fmt.Sprintf("Records: %d  Duplicates: %d", writer.rowNumber, run.duplicateCount)
	}
	if i.hidesGeneratedID && run.outcome.GeneratedID != 0 {
		run.outcome.GeneratedID, run.outcome.LastID = 0, run.outcome.GeneratedID
	}
	return run.outcome, err
}

func (r *insertion) insertRow(ctx *expression.Context) error {
	row, err := r.buildRow(ctx)
	if err != nil {
		return err
	}
	// A row that fails its checks takes no AUTO_INCREMENT value. No check or generated column may read that column.
	needsValue := r.sequence.prepareRow(ctx, row)
	if err := r.writer.validateRow(ctx, r.rules, nil, row, r.isLenient, r.hasBeforeTrigger); err != nil {
		return err
	}
	var generated uint64
	if needsValue {
		if generated, err = r.sequence.generateValue(ctx, r.writer, row); err != nil {
			return err
		}
	}
	r.lastRow = row
	isInserted := false
	if err = r.writer.checkPartition(ctx, r.rules, row); err == nil {
		isInserted, err = r.storeRow(ctx, row, needsValue)
	}
	if isInserted && !needsValue {
		r.sequence.recordExplicitValue(row)
	}
	if isInserted && r.outcome.GeneratedID == 0 {
		r.outcome.GeneratedID = generated
	}
	r.sequence.finishRow(isInserted)
	return err
}

// storeRow reports whether row itself was stored, as opposed to an update of an existing row.
func (r *insertion) storeRow(ctx *expression.Context, row rowcodec.Row, hasGeneratedValue bool) (bool, error) {
	w, duplicateLock := r.writer, txn.LockShared
	if r.Replaces || r.upsert != nil {
		duplicateLock = txn.LockExclusive
	}
	var checks txn.ForeignKeyChecks
	checkParents := func() error { return w.checkParents(ctx, r.Table, nil, row) }
	switch {
	case !w.ForeignKeyChecks:
	case hasSelfReference(r.Table): // The row may be its own parent.
		checks.BeforeEntries, checks.AfterWrite = func() error { return w.lockOtherParents(ctx, r.Table, nil, row) }, checkParents
		if err := w.checkForeignKeys(ctx, r.Table, listEarlySelfReferences(r.Table), nil, row); sqlerror.HasNumber(err, sqlerror.NoReferencedRow) {
			checks.AfterWrite = func() error { return err } // A duplicate comes first.
		} else if err != nil {
			return false, err
		}
	default:
		checks.BeforeEntries = checkParents
	}
	if w.ForeignKeyChecks && len(r.Table.ForeignKeys) > 0 {
		checks.BeforeUniqueCheck = func(index *catalog.Index) error {
			if err := w.checkParentsBeforeDuplicate(ctx, r.Table, index, row); !sqlerror.HasNumber(err, sqlerror.NoReferencedRow) {
				return err
			}
			return nil // The later checks report a missing parent.
		}
	}
	for isStored := false; !isStored; {
		mark := w.Transaction.Mark()
		_, err := w.Transaction.InsertAndCheck(ctx, r.Table, row, duplicateLock, checks)
		if err == nil {
			break
		}
		duplicate, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err)
		if isDuplicate && w.ForeignKeyChecks {
			if err := w.checkParentsBeforeDuplicate(ctx, r.Table, duplicate.Index, row); err != nil {
				return false, w.undoOnError(mark, err)
			}
		}
		if _, isQuery := r.Source.(querySource); isDuplicate && isQuery && !hasGeneratedValue && r.Table.HasTransactionalEngine() {
			err = cmp.Or(r.sequence.advanceCounter(ctx, w, row), err)
			duplicate, isDuplicate = errors.AsType[*txn.DuplicateKeyError](err)
		}
		if !isDuplicate || duplicateLock == txn.LockShared {
			return false, w.undoOnError(mark, err)
		}
		existing, err := rowcodec.DecodeRow(nil, r.Table, duplicate.ExistingRow)
		if err == nil {
			err = w.Host.ComputeVirtualColumns(ctx, r.Table, existing)
		}
		if err != nil {
			return false, err
		}
		if !r.Replaces {
			return false, r.updateDuplicate(ctx, duplicate.PrimaryKey, existing, row)
		}
		// An exhausted AUTO_INCREMENT column repeats its largest value, which must not replace the row that has it.
		if columnIndex := r.sequence.columnIndex; hasGeneratedValue && slices.Equal(existing[columnIndex], row[columnIndex]) {
			return false, w.undoOnError(mark, duplicate)
		}
		if isStored, err = r.replaceDuplicate(ctx, duplicate, existing, row); isStored && err == nil {
			err = w.undoOnError(mark, checkParents())
		}
		if err != nil {
			return false, err
		}
	}
	r.outcome.AffectedRows++
	r.hasStoredRow = true
	return true, w.fireTriggers(ctx, r.Table, "AFTER", "INSERT", nil, row)
}

func (r *insertion) setLastID() {
	// In these cases, MySQL resets its row buffer before it reads the id.
	if _, isQuery := r.Source.(querySource); isQuery && (r.upsert != nil || len(r.writer.Catalog.Triggers(r.Table)) > 0) {
		return
	}
	if row := r.lastRow; r.hasStoredRow && r.sequence.columnIndex >= 0 && row[r.sequence.columnIndex] != nil {
		valueType, value := &r.Table.Columns[r.sequence.columnIndex].Type, row[r.sequence.columnIndex]
		if r.outcome.LastID = commit.GetAutoIncrementValue(valueType, value); valueType.Kind.IsInteger() && !valueType.Unsigned {
			r.outcome.LastID = uint64(rowcodec.DecodeInt(valueType, value)) // A negative value is sent in two's complement.
		}
	}
}

// replaceDuplicate deletes the existing row, unless that already is row and nothing could observe the deletion. MySQL then
// counts one affected row instead of two.
func (r *insertion) replaceDuplicate(ctx *expression.Context, duplicate *txn.DuplicateKeyError, existing, row rowcodec.Row) (isStored bool, err error) {
	if err := r.writer.checkReplacedRow(ctx, existing); err != nil {
		return false, err
	}
	schema := r.writer.Catalog
	if rowcodec.EqualRows(r.Table, existing, row) && len(schema.ReferencingForeignKeys(r.Table)) == 0 &&
		!slices.ContainsFunc(r.Table.Indexes, func(index *catalog.Index) bool { return index.Unique && index != duplicate.Index }) &&
		!slices.ContainsFunc(schema.Triggers(r.Table), func(trigger *catalog.Object) bool { return trigger.Event == "DELETE" }) {
		return true, r.writer.Transaction.ExposeRow(ctx, r.Table, duplicate.PrimaryKey)
	}
	r.outcome.AffectedRows++
	r.duplicateCount++
	return false, r.writer.deleteRowWithTriggers(ctx, r.Table, duplicate.PrimaryKey, existing)
}

func (r *insertion) updateDuplicate(ctx *expression.Context, primaryKey []byte, existing, rejected rowcodec.Row) (err error) {
	if err := cmp.Or(r.upsert.existing.load(ctx, existing), r.upsert.rejected.load(ctx, rejected)); err != nil {
		return err
	}
	updated, assigned, err := r.writer.applyAssignments(ctx, r.rules, r.upsert.assignments, existing)
	if err != nil {
		return err
	}
	if columnIndex := r.sequence.columnIndex; columnIndex >= 0 && updated[columnIndex] == nil {
		updated[columnIndex] = rowcodec.AppendZero(nil, &r.Table.Columns[columnIndex].Type)
	}
	if err := r.sequence.recordUpdatedValue(updated, assigned); err != nil {
		return err
	}
	r.lastRow = updated
	// A change that a trigger undoes counts as one row.
	isCounted := r.writer.CountsFoundRows || r.writer.hasTrigger(r.Table, "BEFORE", "UPDATE") && r.writer.hasAssignedChange(ctx, r.Table, existing, updated)
	isChanged, err := r.writer.modifyRow(ctx, r.rules, primaryKey, existing, updated, assigned, r.isLenient && (r.Ignores || r.Source.GetRowCount() > 1))
	if isChanged && err == nil {
		r.duplicateCount++
		r.outcome.AffectedRows += 2
		r.hasStoredRow = true
	} else if isCounted && (err == nil || r.writer.CountsFoundRows) {
		r.outcome.AffectedRows++
	}
	return err
}
