package ddl

import (
	"cmp"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/convert"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
)

// NewColumn is the ColumnSource.Position of a column that the old table lacks.
const NewColumn = -1

// Work is what must be done for each existing row before a changed table definition is published.
type Work struct {
	Old, New *catalog.Table
	// Columns tells how each of New.Columns gets its value.
	Columns []ColumnSource
	// Indexes must be filled. If they include New.Primary, the rows are written again.
	Indexes []*catalog.Index
	// KeepsPrimaryKeys tells that each row's key stays the same after its index prefix.
	KeepsPrimaryKeys bool
	// DeleteCondition, unless empty, is true for the rows of New that are dropped.
	DeleteCondition string
	// Removal, unless nil, deletes those rows without a rewrite. Indexes is then empty.
	Removal *Removal
	// Conditions and ForeignKeys must hold for every row of New.
	Conditions  []Condition
	ForeignKeys []*catalog.ForeignKey
	// RowError, if set, is the result of the statement on a table that has a row.
	RowError error
	// NumbersRows gives the next AUTO_INCREMENT value, in key order, to each row that has NULL in that
	// column, or zero unless KeepsZero.
	NumbersRows, KeepsZero bool
	// PartitionIndexExpression, if set, gives the index of the partition of a row of Old. The numbers then ascend by partition first.
	PartitionIndexExpression string
	// NumberingError, if set, is the result of a row that needs such a value.
	NumberingError error
	// numbersInPlace tells that MySQL does not copy the table, and hasStartValue that the statement has the AUTO_INCREMENT option.
	numbersInPlace, hasStartValue bool
}

// RewritesRows reports whether the rows get new keys or values.
func (w *Work) RewritesRows() bool { return w.New.Primary.ID != w.Old.Primary.ID }

// ListOldTables returns the tables whose rows the work reads: Old, and the other table of EXCHANGE PARTITION.
func (w *Work) ListOldTables() []*catalog.Table {
	if w.Removal != nil && w.Removal.Exchanged != nil {
		return []*catalog.Table{w.Old, w.Removal.Exchanged}
	}
	return []*catalog.Table{w.Old}
}

// ListExpressions returns the expressions that are evaluated for each row.
func (w *Work) ListExpressions() []string {
	expressions := []string{w.DeleteCondition}
	for _, source := range w.Columns {
		expressions = append(expressions, source.Expression)
	}
	for _, condition := range w.Conditions {
		expressions = append(expressions, condition.Expression)
	}
	return slices.DeleteFunc(expressions, func(expression string) bool { return expression == "" })
}

// ColumnSource derives the value of a column from an old row.
type ColumnSource struct {
	// ColumnIndex is that of the value in the old row. For a NewColumn the value is Constant.
	ColumnIndex int
	Constant    rowcodec.Value
	// Converts tells that the old value changes its type.
	Converts bool
	// KeepsPadding tells that a CHAR becomes a BINARY with its trailing spaces, as it does without a table copy.
	KeepsPadding bool
	// Expression, if set, is evaluated on the new row, after the columns without one.
	Expression string
	// IsVirtual tells that the result of Expression need not be stored.
	IsVirtual bool
	// NullReplacement is the value that replaces NULL. NullError, if set, is the result of a NULL.
	NullReplacement rowcodec.Value
	NullError       error
}

func (s *ColumnSource) changesValue() bool {
	return !s.IsVirtual && (s.Converts || s.Expression != "" || s.NullReplacement != nil)
}

// Condition is a boolean expression that fails with Error where it is false.
type Condition struct {
	Expression string
	Error      error
	// KeyOf is nil, or the functional index of which Expression is a part. Any value then satisfies the condition.
	KeyOf *catalog.Index
}

// planStorage decides which stored data stays valid, and assigns IDs to the rest.
func (b *tableBuilder) planStorage() {
	b.selectStoredIndexes()
	if b.isCreate() {
		b.replaceStorage(b.table)
		b.planCounter()
		return
	}
	work := &b.work
	work.Old, work.New, b.isCopied = b.old, b.table, b.isCopiedByMySQL()
	b.checkOrderClause()
	b.checkRedefinedDefaults()
	b.checkReusedForeignKeyNames()
	b.checkMethod()
	if b.isCopied {
		b.result.CopiedTableID = b.table.ID
	}
	for columnIndex := range b.table.Columns {
		work.Columns = append(work.Columns, b.planColumn(columnIndex))
	}
	b.planConditions()
	b.planReplayableRows()
	b.planVirtualColumns()
	b.planTimestampConversion()
	// The conversion may have added expressions.
	b.planVirtualColumns()
	b.checkExpressionSettings()
	if work.NumbersRows {
		b.planNumbering()
	}
	b.checkForeignKeyValues()
	work.KeepsPrimaryKeys = b.hasSameEntries(b.old.Primary, b.table.Primary) && !slices.ContainsFunc(b.table.Primary.Parts, func(part catalog.IndexPart) bool {
		return work.Columns[part.Column].changesValue() || (work.NumbersRows && b.table.Columns[part.Column].AutoIncrement)
	})
	// Row IDs have no weights, and their order is that of the rows.
	work.KeepsPrimaryKeys = work.KeepsPrimaryKeys && (!b.session.RecomputesWeights || b.table.HasRowID())
	b.result.KeepsColumnValues = b.keepsColumnValues()
	rewrites := b.session.RecomputesWeights || work.NumbersRows || !work.KeepsPrimaryKeys || slices.ContainsFunc(work.Columns, func(source ColumnSource) bool { return source.changesValue() })
	if !rewrites {
		b.planRemoval()
	}
	if rewrites || work.DeleteCondition != "" && work.Removal == nil || b.removesAllRows {
		b.replaceStorage(b.table)
		b.table.AutoIncrementCounterID, work.Indexes = b.old.AutoIncrementCounterID, b.table.ListStoredIndexes()
	} else {
		b.keepRows()
	}
	b.planCounter()
	if b.removesAllRows {
		return
	}
	b.planKeyConditions()
	if len(work.Indexes)+len(work.Conditions)+len(work.ForeignKeys) > 0 || work.RowError != nil || work.Removal != nil ||
		slices.ContainsFunc(work.Columns, func(source ColumnSource) bool { return source.NullError != nil || source.IsVirtual }) {
		b.result.Work = work
		if b.change.Algorithm == "INSTANT" {
			b.deferForClient(sqlerror.AlterOperationNotSupported, "ALGORITHM=INSTANT is not supported for this operation. Try ALGORITHM=COPY/INPLACE.")
		}
	}
}

func (b *tableBuilder) keepsColumnValues() bool {
	for oldIndex, old := range b.old.Columns {
		columnIndex := b.findNewColumnIndex(oldIndex)
		if columnIndex < 0 || b.table.Columns[columnIndex].Name != old.Name || b.work.Columns[columnIndex].changesValue() {
			return false
		}
	}
	// MySQL moves rows between partitions in a transaction that older snapshots do not see.
	changesPartitions := b.change.Partitioning != nil || b.change.PartitionChange != nil
	// An engine other than InnoDB shows older snapshots its latest rows.
	return b.work.KeepsPrimaryKeys && !b.setsOption("ENGINE") && b.table.Primary.Name == b.old.Primary.Name &&
		!b.work.NumbersRows && !b.removesAllRows && !changesPartitions && b.change.RenameTo == nil
}

// selectStoredIndexes divides b.indexes among the fields of the table, and adds the hidden indexes.
func (b *tableBuilder) selectStoredIndexes() {
	table, indexes := b.table, b.indexes
	table.Indexes, table.DeclaredIndexes = nil, nil
	if len(indexes) > 0 && b.canBePrimary(indexes[0]) {
		table.Primary, indexes = indexes[0], indexes[1:]
	} else {
		table.Primary = &catalog.Index{Kind: catalog.IndexRowID, Unique: true}
		indexes = append(slices.Clone(indexes), &catalog.Index{Kind: catalog.IndexRowHash, Parts: b.selectHashedParts()})
	}
	for _, index := range indexes {
		if index.Kind == catalog.IndexOrdered || index.Kind == catalog.IndexRowHash || index.Kind == catalog.IndexFunctional && b.resolveFunctionalParts(index) ||
			b.assignWordRules(index) {
			table.Indexes = append(table.Indexes, index)
		} else {
			table.DeclaredIndexes = append(table.DeclaredIndexes, index)
		}
	}
	b.addPartitionIndex()
}

// selectHashedParts keeps the old parts if it can, so that ADD COLUMN stays instant. It leaves out
// JSON and virtual columns, whose bytes may differ between a snapshot and the stream.
func (b *tableBuilder) selectHashedParts() []catalog.IndexPart {
	isHashable := func(columnIndex int) bool {
		column := &b.table.Columns[columnIndex]
		return column.Type.Kind != catalog.KindJSON && !column.IsVirtual()
	}
	if old := b.old.RowHashIndex(); old != nil {
		parts := b.retainParts(old)
		if len(parts) == len(old.Parts) && !slices.ContainsFunc(parts, func(part catalog.IndexPart) bool { return !isHashable(part.Column) }) {
			return parts
		}
	}
	var parts []catalog.IndexPart
	for columnIndex := range b.table.Columns {
		if isHashable(columnIndex) {
			parts = append(parts, catalog.IndexPart{Column: columnIndex})
		}
	}
	return parts
}

// hasSameEntries reports whether index would get exactly the entries of old, and they are known to
// satisfy it, provided that no value changes.
func (b *tableBuilder) hasSameEntries(old, index *catalog.Index) bool {
	return old.Kind == index.Kind && old.Words == index.Words && (old.Unique || !index.Unique) && slices.EqualFunc(old.Parts, index.Parts, func(x, y catalog.IndexPart) bool {
		return x.Column == b.sources[y.Column] && x.PrefixLength == y.PrefixLength && x.Descending == y.Descending && x.Function == y.Function &&
			b.hasSameComputedKey(&x, &y) && convert.KeepsKeys(&b.table.Columns[y.Column].Type, &b.old.Columns[x.Column].Type)
	})
}

// keepRows maps the stored cells to the new columns, and reuses each index that stays valid.
func (b *tableBuilder) keepRows() {
	table := b.table
	table.Primary.ID, table.CellColumns = b.old.Primary.ID, nil
	for cell := range max(len(b.old.CellColumns), len(b.old.Columns)) {
		columnIndex := cell
		if b.old.CellColumns != nil {
			columnIndex = b.old.CellColumns[cell]
		}
		if columnIndex != catalog.DroppedColumn {
			columnIndex = b.findNewColumnIndex(columnIndex)
		}
		if columnIndex != catalog.DroppedColumn && b.work.Columns[columnIndex].ColumnIndex == NewColumn {
			columnIndex = catalog.DroppedColumn
		}
		table.CellColumns = append(table.CellColumns, columnIndex)
	}
	for columnIndex, source := range b.work.Columns {
		if source.ColumnIndex == NewColumn {
			table.CellColumns = append(table.CellColumns, columnIndex)
			table.Columns[columnIndex].Backfill = source.Constant
		} else {
			table.Columns[columnIndex].Backfill = b.old.Columns[source.ColumnIndex].Backfill
		}
	}
	if len(table.CellColumns) == len(table.Columns) && slices.IsSorted(table.CellColumns) {
		table.CellColumns = nil
	}
	unused := slices.Clone(b.old.Indexes)
	for _, index := range table.Indexes {
		if i := slices.IndexFunc(unused, func(old *catalog.Index) bool { return b.hasSameEntries(old, index) }); i >= 0 {
			index.ID = unused[i].ID
			unused = slices.Delete(unused, i, i+1)
		} else {
			index.ID = b.allocateID()
			b.work.Indexes = append(b.work.Indexes, index)
		}
	}
}

func (b *tableBuilder) planCounter() {
	columnIndex := b.table.FindAutoIncrementColumn()
	if columnIndex < 0 {
		return
	}
	oldIndex := b.old.FindAutoIncrementColumn()
	if !b.isCreate() && (b.nextAutoIncrement != nil || b.removesAllRows || oldIndex < 0 || b.findNewColumnIndex(oldIndex) < 0) {
		b.table.AutoIncrementCounterID, b.result.RecountTable = b.allocateID(), b.table
	}
	if b.work.NumbersRows {
		b.result.RecountTable = b.table
	}
	b.result.SetsAutoIncrement = b.nextAutoIncrement != nil
	if next := b.nextAutoIncrement; next != nil && *next > 1 {
		b.result.Counters = append(b.result.Counters, Counter{ID: b.table.AutoIncrementCounterID, Value: *next - 1})
	}
}

func (b *tableBuilder) planColumn(columnIndex int) ColumnSource {
	column, source := &b.table.Columns[columnIndex], ColumnSource{ColumnIndex: b.sources[columnIndex]}
	if !b.table.HasStoredValue(columnIndex) {
		// A new cell replaces one whose bytes would be invalid in the new definition.
		if source.ColumnIndex != NewColumn && !keepsCells(column, &b.old.Columns[source.ColumnIndex]) {
			source.ColumnIndex = NewColumn
		}
		if source.ColumnIndex == NewColumn || *column.Generated != *b.old.Columns[source.ColumnIndex].Generated || b.hasChangedInput(column.Generated.Expression) {
			b.changedVirtualColumns = append(b.changedVirtualColumns, columnIndex)
		}
		source.Constant = rowcodec.GetImplicitDefault(column)
		return source
	}
	if source.ColumnIndex == NewColumn {
		return b.planNewColumn(column)
	}
	old := &b.old.Columns[source.ColumnIndex]
	source.Converts = !convert.KeepsBytes(&column.Type, &old.Type) && !slices.Contains(b.relabeledColumns, column.Name)
	if column.Type.Kind == catalog.KindBinary && isBinaryCounterpart(&column.Type, &old.Type) {
		source.KeepsPadding, b.dependsOnAlgorithm = !b.isCopied && !b.old.IsTemporary() && column.Type.Length > 0, true
	}
	if column.SRID != nil && (old.SRID == nil || *old.SRID != *column.SRID) && b.session.isClient() {
		b.work.RowError = sqlerror.NewUnsupported("adding an SRID to column %s of a table with rows", column.Name)
	}
	switch {
	case source.KeepsPadding && !column.IsVirtual():
	case column.Generated != nil:
		if source.Converts || old.Generated == nil || old.Generated.Expression != column.Generated.Expression ||
			!b.old.HasStoredValue(source.ColumnIndex) || b.recomputesColumn(columnIndex) {
			source.Converts, source.Expression = false, column.Generated.Expression
		}
	case column.AutoIncrement && (!old.AutoIncrement || source.Converts):
		// MySQL keeps the zeros of a column that was AUTO_INCREMENT before.
		b.work.KeepsZero = old.AutoIncrement || b.session.hasMode("NO_AUTO_VALUE_ON_ZERO")
		b.work.NumbersRows = !old.AutoIncrement
		return source
	}
	if old.Nullable || source.Expression != "" {
		b.planNullHandling(column, &source)
	}
	return source
}

// recomputesColumn reports whether the unchanged generated column at position may get other values. MySQL evaluates a STORED one
// again exactly if it copies the table, in the session's time zone.
func (b *tableBuilder) recomputesColumn(columnIndex int) bool {
	generated := b.table.Columns[columnIndex].Generated
	mayChange := b.hasChangedInput(generated.Expression) || b.isCopied && b.table.DependsOnTimeZone(columnIndex)
	b.dependsOnAlgorithm = b.dependsOnAlgorithm || mayChange
	isRequested := b.session.RecomputesKeys && (b.session.ChangedColumns == nil || b.session.ChangedColumns[b.table.Columns[columnIndex].Name])
	return mayChange && (b.isCopied || !generated.Stored) || isRequested && !generated.Stored && !b.table.IsComputedOnRead(columnIndex)
}

func keepsCells(column, old *catalog.Column) bool {
	return convert.KeepsBytes(&column.Type, &old.Type) && (column.Nullable || !old.Nullable)
}

// planNullHandling decides what becomes of a NULL that column receives.
func (b *tableBuilder) planNullHandling(column *catalog.Column, source *ColumnSource) {
	switch {
	case column.Nullable:
	case b.session.isStrict() && source.Expression != "":
		source.NullError = sqlerror.New(sqlerror.ColumnCannotBeNull, "Column '%s' cannot be null", column.Name)
	case column.Type.Kind == catalog.KindTimestamp && column.Generated == nil && (b.isCopied || !b.session.isClient()):
		// In place, a NULL is an error. So if the source had one, it has copied the table.
		source.NullReplacement = rowcodec.AppendDateTime(nil, &column.Type, scalar.NewDateTime(b.session.Time.UTC()))
		b.result.UsesTime, b.dependsOnAlgorithm = true, true
	case b.session.isStrict() && b.isCopied && column.Type.Kind != catalog.KindGeometry:
		source.NullError = sqlerror.New(sqlerror.DataTruncated, "Data truncated for column '%s'", column.Name)
	case b.session.isStrict() || column.Type.Kind == catalog.KindGeometry:
		source.NullError = sqlerror.New(sqlerror.InvalidUseOfNull, "Invalid use of NULL value")
	case column.Type.Kind == catalog.KindEnum:
		source.NullReplacement = rowcodec.AppendUint(nil, &column.Type, 0)
	default:
		source.NullReplacement = rowcodec.AppendZero(nil, &column.Type)
	}
	if !b.session.isClient() && b.session.isStrict() && source.Expression == "" {
		// The source has found no NULL.
		source.NullError = nil
	}
}

// hasChangedInput reports whether a column of expression is new, or differs in type, in generation or in a default that expression reads.
func (b *tableBuilder) hasChangedInput(expression string) bool {
	if slices.ContainsFunc(listDefaultReferences(expression), b.assignsDefault) {
		return true
	}
	return slices.ContainsFunc(b.parseStored(expression).Columns, func(name string) bool {
		columnIndex := b.table.FindColumn(name)
		if b.sources[columnIndex] == NewColumn {
			return true
		}
		column, old := &b.table.Columns[columnIndex], &b.old.Columns[b.sources[columnIndex]]
		return !convert.KeepsResults(&column.Type, &old.Type) || (old.Nullable && !column.Nullable) ||
			(columnIndex < len(b.work.Columns) && b.work.Columns[columnIndex].Expression != "") || slices.Contains(b.changedVirtualColumns, columnIndex)
	})
}

func (b *tableBuilder) checkBinlogSafety(expression string) {
	if slices.ContainsFunc(b.parseStored(expression).Functions, func(name string) bool { return slices.Contains(unsafeFunctions, name) }) {
		b.fail(sqlerror.BinlogUnsafeSystemFunction, "Statement is unsafe because it uses a system function that may return a different value on the replica.")
	}
}

// checkRedefinedDefaults follows MySQL, which in a statement that adds a column also checks the defaults of MODIFY and CHANGE.
func (b *tableBuilder) checkRedefinedDefaults() {
	if !b.session.isClient() || b.old.IsTemporary() || !slices.Contains(b.sources, NewColumn) {
		return
	}
	for columnIndex, column := range b.table.Columns {
		if b.definitions[columnIndex] != nil && column.Default != nil && column.Default.Expression != "" {
			b.checkBinlogSafety(column.Default.Expression)
		}
	}
}

func (b *tableBuilder) planNewColumn(column *catalog.Column) ColumnSource {
	source, t := ColumnSource{ColumnIndex: NewColumn, Expression: getExpression(column)}, &column.Type
	b.result.UsesTime = b.result.UsesTime || (column.Default != nil && (column.Default.CurrentTimestamp || source.Expression != ""))
	switch {
	case column.AutoIncrement:
		b.work.NumbersRows = true
	case source.Expression != "":
		b.checkBinlogSafety(source.Expression)
		b.planNullHandling(column, &source)
		if t.Kind == catalog.KindGeometry && !column.Nullable && column.Generated == nil && b.session.isClient() {
			b.work.RowError = sqlerror.New(sqlerror.InvalidUseOfNull, "Invalid use of NULL value")
		}
	case column.Default != nil && column.Default.CurrentTimestamp:
		zone := b.session.GetConversionMode().TimeZone
		if t.Kind == catalog.KindTimestamp {
			zone = time.UTC
		} else if zone == nil {
			b.work.RowError = sqlerror.NewUnsupported("filling DATETIME column %s with the current time in an unknown time zone", column.Name)
		}
		source.Constant = rowcodec.AppendDateTime(nil, t, scalar.NewDateTime(b.session.Time.In(cmp.Or(zone, time.UTC))))
	case column.Default != nil:
		source.Constant = column.Default.Value
	case column.Nullable:
	default:
		source.Constant = rowcodec.AppendZero(nil, t)
		if mode := b.session.GetConversionMode(); t.Kind == catalog.KindGeometry {
			b.work.RowError = sqlerror.New(sqlerror.InvalidUseOfNull, "Invalid use of NULL value")
		} else if (t.Kind == catalog.KindDate || t.Kind == catalog.KindDateTime) && mode.Strict && mode.NoZeroDate && b.session.isClient() {
			b.work.RowError = sqlerror.New(sqlerror.IncorrectValue, "Incorrect %s value: '0000-00-00' for column '%s' at row 1", t.Name(), column.Name)
		}
	}
	return source
}

// planConditions selects the checks that existing rows may violate.
func (b *tableBuilder) planConditions() {
	if !b.session.isClient() {
		return
	}
	if partitioning := b.table.Partitioning; partitioning != nil && b.change.Partitioning == nil && slices.ContainsFunc(listPartitionOperands(partitioning), b.hasChangedInput) {
		b.requirePartitionForRows()
	}
	// In place, InnoDB evaluates no existing check, not even under a new collation.
	isInPlace := !b.isCopied && b.old.Engine == innoDB && !b.old.IsTemporary()
	for _, check := range b.table.Checks {
		if check.Enforced && (!slices.Contains(b.old.Checks, check) || !isInPlace && b.hasChangedInput(check.Expression)) {
			b.work.Conditions = append(b.work.Conditions,
				Condition{Expression: check.Expression, Error: sqlerror.New(sqlerror.CheckViolated, "Check constraint '%s' is violated.", check.Name)})
		}
	}
}
