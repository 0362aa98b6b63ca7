package schemachange

import (
	"context"
	"encoding/binary"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/ddl/convert"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

type compiledExpression = func(rowcodec.Row) (rowcodec.Value, error)

// conditionColumn receives the result of a condition.
var conditionColumn = &catalog.Column{Name: "condition", Type: catalog.Type{Kind: catalog.KindBigInt}, Nullable: true}

// transformer derives from a stored row its entries in the indexes under construction. Unless the
// work is sequential (see isSequential), the entries depend on that row alone. It serves one goroutine.
type transformer struct {
	work    *ddl.Work
	session *ddl.Session
	// converters is aligned with work.Columns, and filled on first use.
	converters []*convert.Converter
	// expressions is aligned with work.Columns, and conditions with work.Conditions.
	expressions, conditions         []compiledExpression
	deleteCondition, partitionIndex compiledExpression
	// keyMap, unless nil, gets one more entry for each row; see unique.go.
	keyMap     *catalog.Index
	references []*reference

	rowCount int64
	// lastValues has the largest AUTO_INCREMENT value so far, by the result of findPartitionIndex.
	lastValues map[int64]uint64
	numbering  ddl.Numbering

	oldRow, row                 rowcodec.Row
	values, primaryKey, scratch []byte
	entryEncoder                rowcodec.EntryEncoder
}

// entry is a key and value of index. A row of the primary index is an entry too.
type entry struct {
	index      *catalog.Index
	key, value []byte
}

// isSequential reports whether the rows get numbers, so that one goroutine must visit them in order.
func isSequential(work *ddl.Work) bool {
	return work.NumbersRows || (work.New.HasRowID() && !work.KeepsPrimaryKeys)
}

func (e *execution) newTransformer(ctx context.Context, p plan) (t *transformer, err error) {
	work := p.Work
	t = &transformer{work: work, session: &e.Session, converters: make([]*convert.Converter, len(work.Columns)), row: make(rowcodec.Row, len(work.Columns))}
	session, table := e.Session, work.New
	compile := func(expression string, target *catalog.Column) (compiled compiledExpression) {
		switch {
		case expression == "" || err != nil:
		case e.Evaluator == nil:
			err = sqlerror.NewUnsupported("evaluating %s here", expression)
		default:
			compiled, err = e.Evaluator.Compile(ctx, session, table, expression, target)
		}
		return compiled
	}
	for columnIndex, source := range work.Columns {
		t.expressions = append(t.expressions, compile(source.Expression, &work.New.Columns[columnIndex]))
	}
	for _, condition := range work.Conditions {
		t.conditions = append(t.conditions, compile(condition.Expression, generic.IfElse(condition.KeyOf == nil, conditionColumn, nil)))
	}
	if session.SQLMode = e.relaxStrictMode(p); e.Base.Origin == logentry.OriginClient && session.SQLMode != e.Session.SQLMode {
		for columnIndex, source := range work.Columns {
			if column := &work.New.Columns[columnIndex]; source.Expression != "" && !source.IsVirtual {
				t.expressions[columnIndex] = requireSameValue(column, t.expressions[columnIndex], compile(source.Expression, column))
			}
		}
	}
	// A stored row whose partitioning expression divides by zero is in the partition of NULL, in every sql_mode.
	session.SQLMode = strings.NewReplacer("ERROR_FOR_DIVISION_BY_ZERO", "", "TRADITIONAL", "").Replace(e.Session.SQLMode)
	t.deleteCondition = compile(work.DeleteCondition, conditionColumn)
	table = work.Old
	t.partitionIndex = compile(work.PartitionIndexExpression, conditionColumn)
	if work.NumbersRows && err == nil {
		t.startNumbering(e.numbering, p.Counters)
	}
	return t, err
}

// visitEntries calls visit with each entry for the stored row. An entry is valid during the call.
// view, unless nil, is the state of the row, and must have its parents.
func (t *transformer) visitEntries(view *statemachine.View, key, encoded []byte, visit func(entry) error) error {
	work := t.work
	isKept, err := t.transformRow(t.work.Old, encoded)
	if err != nil || !isKept {
		return err
	}
	if view != nil {
		if err := checkParents(view, t.references, t.row); err != nil {
			return err
		}
	}
	switch {
	case work.KeepsPrimaryKeys:
		t.primaryKey = append(rowcodec.AppendIndexPrefix(t.primaryKey[:0], work.New, work.New.Primary), key[rowcodec.IndexPrefixSize:]...)
	case work.New.HasRowID():
		t.primaryKey = rowcodec.AppendRowIDKey(t.primaryKey[:0], work.New, uint64(t.rowCount))
	default:
		t.primaryKey = rowcodec.AppendPrimaryKey(t.primaryKey[:0], work.New, t.row)
	}
	for _, index := range work.Indexes {
		if index.ID == work.New.Primary.ID {
			t.scratch = rowcodec.AppendRow(t.scratch[:0], work.New, t.row)
			if err := visit(entry{index, t.primaryKey, t.scratch}); err != nil {
				return err
			}
			continue
		}
		for _, next := range t.entryEncoder.Encode(work.New, index, t.row, t.primaryKey) {
			if err := visit(entry{index, next.Key, next.Value}); err != nil {
				return err
			}
		}
	}
	if t.keyMap == nil {
		return nil
	}
	// The entry has the layout of rowcodec.AppendIndexEntry.
	oldParts := key[rowcodec.IndexPrefixSize:]
	t.scratch = append(append(rowcodec.AppendIndexPrefix(t.scratch[:0], work.New, t.keyMap), t.primaryKey[rowcodec.IndexPrefixSize:]...), oldParts...)
	keyLength := len(t.scratch)
	t.scratch = binary.AppendUvarint(t.scratch, uint64(len(oldParts)))
	return visit(entry{t.keyMap, t.scratch[:keyLength], t.scratch[keyLength:]})
}

// transformRow sets t.row from a row of table, which has the columns of Work.Old, and reports whether it lacks Work.DeleteCondition.
func (t *transformer) transformRow(table *catalog.Table, encoded []byte) (isKept bool, err error) {
	work := t.work
	if work.RowError != nil {
		return false, work.RowError
	}
	if t.oldRow, err = rowcodec.DecodeRow(t.oldRow, table, encoded); err != nil {
		return false, err
	}
	t.rowCount++
	t.values = t.values[:0]
	for columnIndex := range work.Columns {
		if err := t.copyColumn(columnIndex); err != nil {
			return false, err
		}
	}
	if work.NumbersRows {
		if err := t.numberRow(); err != nil {
			return false, err
		}
	}
	for columnIndex, expression := range t.expressions {
		if expression == nil {
			continue
		}
		value, err := expression(t.row)
		if err == nil {
			err = t.setValue(columnIndex, value)
		}
		if err != nil {
			return false, err
		}
	}
	if t.deleteCondition != nil {
		if value, err := t.deleteCondition(t.row); err != nil || (value != nil && rowcodec.DecodeInt(&conditionColumn.Type, value) != 0) {
			return false, err
		}
	}
	for i, condition := range t.conditions {
		value, err := condition(t.row)
		if index := work.Conditions[i].KeyOf; index != nil {
			err = ddl.CheckKey(work.New, index, t.row, err)
		}
		if err != nil {
			return false, err
		} else if value != nil && rowcodec.DecodeInt(&conditionColumn.Type, value) == 0 {
			return false, work.Conditions[i].Error
		}
	}
	return true, nil
}

func (t *transformer) copyColumn(columnIndex int) error {
	source := &t.work.Columns[columnIndex]
	if source.ColumnIndex == ddl.NewColumn || source.Expression != "" {
		t.row[columnIndex] = source.Constant
		return nil
	}
	value := t.oldRow[source.ColumnIndex]
	if source.KeepsPadding && value != nil {
		start := len(t.values)
		for t.values = append(t.values, value...); len(t.values)-start < t.work.New.Columns[columnIndex].Type.Length; {
			t.values = append(t.values, ' ')
		}
		value = t.values[start:]
	} else if source.Converts && value != nil {
		if t.converters[columnIndex] == nil {
			t.converters[columnIndex] = convert.New(&t.work.New.Columns[columnIndex], &t.work.Old.Columns[source.ColumnIndex].Type, t.session.GetConversionMode())
		}
		values, err := t.converters[columnIndex].AppendValue(t.values, value, t.rowCount)
		if err != nil {
			return err
		}
		value, t.values = values[len(t.values):], values
	}
	return t.setValue(columnIndex, value)
}

func (t *transformer) setValue(columnIndex int, value rowcodec.Value) error {
	if t.row[columnIndex] = value; value == nil {
		source := &t.work.Columns[columnIndex]
		t.row[columnIndex] = source.NullReplacement
		return source.NullError
	}
	return nil
}

// newDuplicateError returns error 1062 for the current row in index.
func (t *transformer) newDuplicateError(index *catalog.Index) error {
	table := t.work.New
	var texts []string
	for _, part := range index.Parts {
		columnType := table.GetPartType(&part)
		value, _ := rowcodec.GetPartValue(table, &part, t.row)
		text, _ := rowcodec.AppendText(nil, columnType, value)
		if columnType.Collation != 0 {
			text, _ = rowcodec.Transcode(nil, catalog.CollationDefault, columnType.Collation, text)
		}
		texts = append(texts, string(text))
	}
	return sqlerror.New(sqlerror.DuplicateEntry, "Duplicate entry '%.64s' for key '%s.%s'", strings.Join(texts, "-"), table.Name, index.Name)
}

// getUniquePrefix returns the bytes that no other entry may start with, or nil. The entry is one of
// the current row.
func (t *transformer) getUniquePrefix(e entry) ([]byte, error) {
	if e.index.ID == t.work.New.Primary.ID {
		return e.key, nil
	}
	if !e.index.Unique || rowcodec.HasNullPart(t.work.New, e.index, t.row) {
		return nil, nil
	}
	prefix, _, err := rowcodec.SplitIndexEntry(e.key, e.value)
	return prefix, err
}
