package ddl

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/convert"
	"github.com/transload/transload/internal/sql/ddl/syntax"
)

// isCopiedByMySQL predicts whether MySQL executes the statement with ALGORITHM=COPY, which affects its result: a copy evaluates
// every virtual column, numbers rows as INSERT does, and converts each TIMESTAMP to local time and back.
func (b *tableBuilder) isCopiedByMySQL() bool {
	change, old, table := b.change, b.old, b.table
	isNewCheck := func(check catalog.Check) bool { return check.Enforced && !slices.Contains(old.Checks, check) }
	switch {
	case change.Algorithm == "COPY", change.ValidatesRows, change.OrderColumns != nil, change.Partitioning != nil, old.Engine != table.Engine:
		return true
	case !b.session.isClient() && (change.Algorithm == "INPLACE" || change.Algorithm == "INSTANT"):
		return false
	case (old.Engine != innoDB || old.IsTemporary()) &&
		(slices.Contains(b.sources, NewColumn) || len(change.DropColumns)+len(change.Indexes)+len(change.DropIndexes) > 0),
		len(change.ForeignKeys) > 0 && !b.session.DisableForeignKeyChecks,
		slices.ContainsFunc(table.Checks, isNewCheck), b.changesReferencedDefault(),
		!old.HasRowID() && table.HasRowID(),
		old.Engine == "MyISAM" && b.rebuildsMyISAMTable(),
		old.Engine == innoDB && min(countIndexes(old, catalog.IndexFullText), countIndexes(table, catalog.IndexFullText)) > 0 && b.rebuildsInnoDBTable(),
		(b.addsStoredColumn() || !b.hasSameEntries(old.Primary, table.Primary)) && countIndexes(table, catalog.IndexFullText) > 1:
		return true
	}
	for columnIndex := range table.Columns {
		if b.requiresCopy(columnIndex) {
			return true
		}
	}
	return b.requiresCopyForVirtualColumns()
}

func (b *tableBuilder) setsOption(names ...string) bool {
	return slices.ContainsFunc(b.change.Options, func(option catalog.TableOption) bool { return slices.Contains(names, option.Name) })
}

// changesStoredColumn reports whether the statement reorders the stored columns, changes the nullability of one, or isChanged is true for one.
func (b *tableBuilder) changesStoredColumn(isChanged func(from, to *catalog.Type) bool) bool {
	lastSource := NewColumn
	for columnIndex, source := range b.sources {
		column := &b.table.Columns[columnIndex]
		if source == NewColumn || column.IsVirtual() {
			continue
		}
		if old := &b.old.Columns[source]; source < lastSource || old.Nullable != column.Nullable || isChanged(&old.Type, &column.Type) {
			return true
		}
		lastSource = source
	}
	return false
}

// rebuildsMyISAMTable reports the changes, besides those of the sets of columns and indexes, for which MyISAM copies a table.
func (b *tableBuilder) rebuildsMyISAMTable() bool {
	changesOption := func(name string) bool { return getTableOption(b.old, name) != getTableOption(b.table, name) }
	return b.change.ForcesRebuild || b.setsOption("ENGINE", "MAX_ROWS", "PACK_KEYS", "AUTO_INCREMENT") || b.change.Charset != (syntax.CharsetClause{}) ||
		slices.ContainsFunc([]string{"ROW_FORMAT", "CHECKSUM", "DELAY_KEY_WRITE"}, changesOption) || len(b.change.Checks) > 0 || len(b.old.Checks) != len(b.table.Checks) ||
		b.changesStoredColumn(func(from, to *catalog.Type) bool {
			return from.MaxSize() != to.MaxSize() || from.Collation != to.Collation
		})
}

// rebuildsInnoDBTable reports the changes for which InnoDB writes the rows again. It cannot do that in place with a FULLTEXT index.
func (b *tableBuilder) rebuildsInnoDBTable() bool {
	if numbered := b.table.FindAutoIncrementColumn(); numbered >= 0 && b.sources[numbered] == NewColumn {
		return false // MySQL then locks the table, and rebuilds it in place.
	}
	for columnIndex := range b.old.Columns {
		if !b.old.Columns[columnIndex].IsVirtual() && b.findNewColumnIndex(columnIndex) < 0 {
			return true
		}
	}
	return b.change.ForcesRebuild || b.setsOption("ENGINE", "ROW_FORMAT", "KEY_BLOCK_SIZE") || b.addsStoredColumn() ||
		!b.hasSameEntries(b.old.Primary, b.table.Primary) || b.changesStoredColumn(func(_, _ *catalog.Type) bool { return false })
}

// checkMethod rejects the clauses with which a client forbids a table copy, if MySQL needs one.
func (b *tableBuilder) checkMethod() {
	switch algorithm := b.change.Algorithm; {
	case !b.isCopied || b.old.IsTemporary() && algorithm == "":
	case (algorithm == "INPLACE" || algorithm == "INSTANT") && b.old.Engine == "MyISAM":
		b.deferForClient(sqlerror.AlterOperationNotSupported, "ALGORITHM=%s is not supported for this operation. Try ALGORITHM=COPY.", algorithm)
	case algorithm == "INPLACE" || algorithm == "INSTANT":
		b.deferForClient(sqlerror.AlterOperationNotSupportedReason, "ALGORITHM=%s is not supported. Reason: the change needs a table copy. Try ALGORITHM=COPY.", algorithm)
	case b.change.ForbidsLock:
		b.deferForClient(sqlerror.AlterOperationNotSupportedReason, "LOCK=NONE is not supported. Reason: COPY algorithm requires a lock. Try LOCK=SHARED.")
	case b.renamesForeignKeyColumn():
		b.deferForClient(sqlerror.AlterOperationNotSupportedReason, "ALGORITHM=COPY is not supported. Reason: Columns participating in a foreign key are renamed. Try ALGORITHM=INPLACE.")
	}
}

func (b *tableBuilder) renamesForeignKeyColumn() bool {
	isKept := func(key *catalog.ForeignKey) bool {
		return !slices.ContainsFunc(b.change.DropConstraints, func(dropped syntax.ConstraintName) bool { return catalog.EqualNames(dropped.Name, key.Name) })
	}
	for columnIndex, source := range b.sources {
		if source != NewColumn && !catalog.EqualNames(b.old.Columns[source].Name, b.table.Columns[columnIndex].Name) && slices.ContainsFunc(b.listForeignKeys(source), isKept) {
			return true
		}
	}
	return false
}

func countIndexes(table *catalog.Table, kind catalog.IndexKind) (count int) {
	for _, index := range slices.Concat(table.Indexes, table.DeclaredIndexes) {
		if index.Kind == kind {
			count++
		}
	}
	return count
}

func (b *tableBuilder) addsStoredColumn() bool {
	for columnIndex, source := range b.sources {
		if source == NewColumn && !b.table.Columns[columnIndex].IsVirtual() {
			return true
		}
	}
	return false
}

// requiresCopy reports whether InnoDB cannot add or change the column at position in place.
func (b *tableBuilder) requiresCopy(columnIndex int) bool {
	column := &b.table.Columns[columnIndex]
	if b.sources[columnIndex] == NewColumn {
		return getExpression(column) != "" && !column.IsVirtual()
	}
	old := &b.old.Columns[b.sources[columnIndex]]
	return b.requiresCopyForType(columnIndex) ||
		column.Generated != nil && (old.Generated == nil || *old.Generated != *column.Generated ||
			old.Nullable != column.Nullable && (column.IsVirtual() || IsMySQL57(b.session.ServerVersion) || !b.selectCurrentSemantics()))
}

// requiresCopyForType is requiresCopy for a retained column, apart from its generation.
func (b *tableBuilder) requiresCopyForType(columnIndex int) bool {
	column, old := &b.table.Columns[columnIndex], &b.old.Columns[b.sources[columnIndex]]
	to, from := &column.Type, &old.Type
	isIndexed := slices.ContainsFunc(b.indexes, func(index *catalog.Index) bool { return index.HasColumn(columnIndex) })
	switch {
	case (to.Kind != from.Kind || !convert.KeepsBytes(to, from)) && (IsMySQL57(b.session.ServerVersion) || b.old.Engine != innoDB || !isBinaryCounterpart(to, from)),
		column.AutoIncrement != old.AutoIncrement, b.revalidatesCheck(columnIndex), IsMySQL57(b.session.ServerVersion) && to.Collation != from.Collation,
		old.Nullable && !column.Nullable && !b.session.isStrict(), isIndexed && !convert.KeepsKeys(to, from):
		return true
	case to.Kind == catalog.KindVarChar, to.Kind == catalog.KindVarBinary, to.Kind == catalog.KindChar && to.Length == from.Length && b.old.Engine == innoDB:
		return getLengthSize(to.MaxSize()) != getLengthSize(from.MaxSize())
	default:
		return to.MaxSize() != from.MaxSize()
	}
}

// revalidatesCheck reports whether the statement redefines a checked column of a type that MySQL always takes for a changed one.
func (b *tableBuilder) revalidatesCheck(columnIndex int) bool {
	const plainTextSize = 65535
	column := &b.table.Columns[columnIndex]
	kind := column.Type.Kind
	countsAsChanged := kind.HasLabels() || kind.IsTemporal() && kind != catalog.KindYear ||
		(kind == catalog.KindText || kind == catalog.KindBlob) && column.Type.MaxSize() != plainTextSize
	return countsAsChanged && b.definitions[columnIndex] != nil && slices.ContainsFunc(b.table.Checks, func(check catalog.Check) bool {
		return check.Enforced && containsName(b.parseStored(check.Expression).Columns, column.Name)
	})
}

// isBinaryCounterpart reports whether to is the binary form of the text type from and holds at least as many bytes.
func isBinaryCounterpart(to, from *catalog.Type) bool {
	if from.Kind == catalog.KindChar && to.Kind == catalog.KindBinary {
		return from.MaxSize() == from.Length && to.Length == from.Length
	}
	return (from.Kind == catalog.KindText && to.Kind == catalog.KindBlob || from.Kind == catalog.KindVarChar && to.Kind == catalog.KindVarBinary) &&
		to.MaxSize() >= from.MaxSize()
}

// requiresCopyForVirtualColumns reports whether the statement changes the order of the virtual columns, or adds, drops or moves one
// while it rebuilds the table for a new primary key or AUTO_INCREMENT column, or renames a column of a foreign key.
func (b *tableBuilder) requiresCopyForVirtualColumns() bool {
	var sources []int
	for columnIndex, source := range b.sources {
		if source == NewColumn {
			source = len(b.old.Columns)
		}
		if b.table.Columns[columnIndex].IsVirtual() {
			sources = append(sources, source)
		}
	}
	// A functional index has a hidden virtual column.
	isAffected := slices.Contains(sources, len(b.old.Columns)) ||
		countIndexes(b.old, catalog.IndexFunctional) != countIndexes(b.table, catalog.IndexFunctional)
	for columnIndex := range b.old.Columns {
		isAffected = isAffected || b.old.Columns[columnIndex].IsVirtual() && b.findNewColumnIndex(columnIndex) != columnIndex
	}
	numbered := b.table.FindAutoIncrementColumn()
	rebuilds := numbered >= 0 && b.sources[numbered] == NewColumn || !b.hasSameEntries(b.old.Primary, b.table.Primary)
	return !slices.IsSorted(sources) || isAffected && (rebuilds || b.session.isClient() && b.renamesForeignKeyColumn())
}
