package ddl

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl/syntax"
)

// One statement that the old source rejects ends the reverse stream, and with it the option of a rollback. The other files of this
// package report MySQL's errors where its rules are known. This file covers the features whose outcome depends on that server's
// files, plugins or physical row order, or on rules that are modeled only in part: it allows their common forms and refuses the rest.

// NewReplayError returns the refusal of a feature while Session.IsReplayed.
func NewReplayError(format string, arguments ...any) error {
	return sqlerror.NewUnsupported("%s while the old source follows the cluster; run `transload migrate finish` first", fmt.Sprintf(format, arguments...))
}

func (p *planner) rejectIfReplayed(format string, arguments ...any) {
	if p.session.IsReplayed && p.deferredErr == nil {
		p.deferredErr = NewReplayError(format, arguments...)
	}
}

// rejectRowsIfReplayed is rejectIfReplayed for a table that has a row.
func (b *tableBuilder) rejectRowsIfReplayed(format string, arguments ...any) {
	if b.session.IsReplayed && b.work.RowError == nil {
		b.work.RowError = NewReplayError(format, arguments...)
	}
}

// wellKnownSRIDs exist on every MySQL server.
var wellKnownSRIDs = []uint32{0, 3857, 4326}

// checkReplayable requires the result of planStorage.
func (b *tableBuilder) checkReplayable() {
	if !b.session.IsReplayed {
		return
	}
	b.checkReplayableOptions()
	b.checkReplayableIndexes()
	b.checkReplayablePartitioning()
	b.checkReplayableStorage()
	b.checkReplayableSelfReferences()
	if !b.isCreate() && b.session.hasMode("NO_BACKSLASH_ESCAPES") && strings.Contains(strings.Join(listExpressions(b.old), ""), `\`) {
		b.rejectIfReplayed("changing a table whose expressions have escaped characters, under NO_BACKSLASH_ESCAPES,")
	}
	for _, definition := range b.change.Columns {
		if definition.HasRepeatedCollation {
			b.rejectIfReplayed("a second COLLATE clause for column %s", definition.Name)
		}
	}
	for _, expression := range listExpressions(b.table) {
		b.checkReplayableComparisons(expression)
	}
	for columnIndex, column := range b.table.Columns {
		if b.definitions[columnIndex] != nil && column.SRID != nil && !slices.Contains(wellKnownSRIDs, *column.SRID) {
			b.rejectIfReplayed("SRID %d", *column.SRID)
		}
		if strings.EqualFold(column.Name, "FTS_DOC_ID") {
			b.rejectIfReplayed("defining or changing a table with the column FTS_DOC_ID")
		}
		if source := b.sources[columnIndex]; source != NewColumn && b.old.Columns[source].Name != column.Name && b.isInForeignKey(source) && !b.onlyRenamesColumns() {
			b.rejectIfReplayed("renaming the foreign key's column %s together with other changes", b.old.Columns[source].Name)
		}
	}
}

// planReplayableRows adds to b.work what MySQL requires of existing rows and this storage does not.
func (b *tableBuilder) planReplayableRows() {
	if !b.session.IsReplayed {
		return
	}
	if b.work.NumbersRows && (b.old.HasRowID() || b.old.Partitioning != nil || b.old.Engine != innoDB || b.change.OrderColumns != nil) {
		b.rejectRowsIfReplayed("numbering the rows of %s, whose physical order there is unknown,", b.old.QualifiedName())
	}
	for _, key := range b.table.ForeignKeys {
		isSelfReference := key.ReferencedDatabase == b.table.Database && key.ReferencedTable == b.table.Name
		if b.isCopied && !b.session.DisableForeignKeyChecks && !isSelfReference && b.catalog.Table(key.ReferencedDatabase, key.ReferencedTable) == nil {
			b.rejectRowsIfReplayed("copying a table whose foreign key %s has no parent table, with foreign_key_checks = 1,", key.Name)
		}
	}
	for _, index := range b.table.DeclaredIndexes {
		ordinal := findIndex(b.old.DeclaredIndexes, index.Name)
		isOld := ordinal >= 0 && !containsName(b.change.DropIndexes, index.Name)
		for _, part := range index.Parts {
			switch {
			case part.Expression == "" || isOld && !b.hasChangedInput(part.Expression):
			case countArrayCasts(part.Expression) > 0:
				b.rejectRowsIfReplayed("building the multi-valued index %s", index.Name)
			default:
				// The condition is always true, but its evaluation fails for a value that the index cannot hold.
				b.work.Conditions = append(b.work.Conditions, Condition{Expression: "((" + part.Expression + " is null) >= 0)"})
			}
		}
	}
}

func (b *tableBuilder) isInForeignKey(oldIndex int) bool {
	return len(b.listForeignKeys(oldIndex)) > 0
}

// listForeignKeys returns those that have a column of the old table on either side.
func (b *tableBuilder) listForeignKeys(oldIndex int) []*catalog.ForeignKey {
	keys := slices.DeleteFunc(slices.Clone(b.old.ForeignKeys), func(key *catalog.ForeignKey) bool { return !slices.Contains(key.Columns, oldIndex) })
	for _, reference := range b.catalog.ReferencingForeignKeys(b.old) {
		if containsName(reference.ForeignKey.ReferencedColumns, b.old.Columns[oldIndex].Name) {
			keys = append(keys, reference.ForeignKey)
		}
	}
	return keys
}

// onlyRenamesColumns reports whether the statement changes nothing that would make MySQL copy the table.
func (b *tableBuilder) onlyRenamesColumns() bool {
	c := b.change
	if !reflect.DeepEqual(c, &syntax.TableChange{Columns: c.Columns, ColumnEdits: c.ColumnEdits, IndexRenames: c.IndexRenames, Algorithm: c.Algorithm, ForbidsLock: c.ForbidsLock}) {
		return false
	}
	for columnIndex, column := range b.table.Columns {
		if b.sources[columnIndex] != columnIndex {
			return false
		}
		// MySQL takes a computed column as changed, and copies the table to evaluate its checks again.
		old := &b.old.Columns[columnIndex]
		if !column.Type.Equal(&old.Type) || column.Nullable != old.Nullable || column.AutoIncrement != old.AutoIncrement ||
			(b.definitions[columnIndex] != nil || len(b.table.Checks) > 0) && getExpression(&column) != "" {
			return false
		}
	}
	return true
}

func (b *tableBuilder) checkReplayableOptions() {
	if engine := b.table.Engine; engine != innoDB && engine != "MyISAM" && engine != b.old.Engine {
		b.rejectIfReplayed("ENGINE=%s", engine)
	}
	for _, option := range b.change.Options {
		if option.Name == "TABLESPACE" && option.Value != "innodb_file_per_table" || option.Name == "COMPRESSION" && !containsName([]string{"", "none"}, option.Value) {
			b.rejectIfReplayed("%s=%s", option.Name, option.Value)
		}
	}
	if b.table.Engine != innoDB {
		return
	}
	const defaultBlockSize, pageOverhead, inlinePrefixSize = 8, 256, 768 + 20
	size, limit := getRecordSize(b.table), maxRecordSize
	switch format := b.getOption("ROW_FORMAT"); {
	case format == "COMPRESSED" || b.getOption("KEY_BLOCK_SIZE") != "":
		blockSize, _ := strconv.Atoi(b.getOption("KEY_BLOCK_SIZE"))
		limit = min(limit, cmp.Or(blockSize, defaultBlockSize)<<10-pageOverhead)
		// A page must hold two entries of each index.
		primarySize := sumSizes(b.listPartSizes(b.table.Primary))
		for _, index := range b.indexes {
			if isPrimaryKey(index) {
				size = max(size, 2*primarySize)
			} else {
				size = max(size, 2*(sumSizes(b.listPartSizes(index))+primarySize))
			}
		}
	case format == "COMPACT" || format == "REDUNDANT":
		size = pageOverhead
		for _, column := range b.table.Columns {
			size += min(column.Type.MaxSize(), inlinePrefixSize) + 2
		}
	default:
		return
	}
	if size >= limit && (len(b.change.Columns)+len(b.change.Indexes)+len(b.change.Options) > 0 || b.change.ConvertTo != nil) {
		b.rejectIfReplayed("a row or key that may exceed the limit of the table's ROW_FORMAT")
	}
}

// checkReplayableStorage refuses what a shared tablespace or page compression rules out.
func (b *tableBuilder) checkReplayableStorage() {
	isShared := !containsName([]string{"", "innodb_file_per_table"}, strings.Trim(b.getOption("TABLESPACE"), "`"))
	if isShared && b.table.Partitioning != nil && b.change.Partitioning != nil {
		b.rejectIfReplayed("partitioning a table in a shared tablespace")
	}
	hasPageCompression := !containsName([]string{"", "none"}, strings.Trim(b.getOption("COMPRESSION"), "'"))
	if isShared && isCompressed(b.table) != isCompressed(b.old) || hasPageCompression && isCompressed(b.table) && !isCompressed(b.old) {
		b.rejectIfReplayed("changing the compression of a table in a shared tablespace or with page compression")
	}
}

// isCompressed reports whether table, which may be nil, has InnoDB's compressed row format.
func isCompressed(table *catalog.Table) bool {
	return table != nil && table.Engine == innoDB && (getTableOption(table, "ROW_FORMAT") == "COMPRESSED" || getTableOption(table, "KEY_BLOCK_SIZE") != "")
}

// checkReplayableSelfReferences refuses what InnoDB checks against the old definition of a table that references itself.
func (b *tableBuilder) checkReplayableSelfReferences() {
	if b.isCreate() {
		return
	}
	isSelfReference := func(key *catalog.ForeignKey) bool {
		return key.ReferencedDatabase == b.old.Database && key.ReferencedTable == b.old.Name
	}
	for _, key := range b.old.ForeignKeys {
		_, hasColumns := b.table.FindColumns(b.renameColumns(key.ReferencedColumns))
		if isSelfReference(key) && hasUniqueKey(b.old, key.ReferencedColumns) && (!hasColumns || !hasUniqueKey(b.table, b.renameColumns(key.ReferencedColumns))) {
			b.rejectIfReplayed("dropping the foreign key %s in one statement with the key that it references", key.Name)
		}
	}
	for _, key := range b.table.ForeignKeys {
		changesType := slices.ContainsFunc(key.ReferencedColumns, func(name string) bool {
			oldIndex, columnIndex := b.old.FindColumn(name), b.table.FindColumn(name)
			return oldIndex >= 0 && columnIndex >= 0 && !areCompatible(&b.table.Columns[columnIndex].Type, &b.old.Columns[oldIndex].Type, false)
		})
		if isSelfReference(key) && changesType && !b.session.DisableForeignKeyChecks {
			b.rejectIfReplayed("adding the foreign key %s in one statement with a new type of the column that it references", key.Name)
		}
	}
}

func (b *tableBuilder) checkReplayableIndexes() {
	names := slices.Clone(b.change.DropIndexes)
	for _, rename := range b.change.IndexRenames {
		names = append(names, rename.From)
	}
	for _, visibility := range b.change.IndexVisibilities {
		names = append(names, visibility.Name)
	}
	for _, index := range b.old.Indexes {
		if index.MayBeAbsentOnSource && len(b.change.DropIndexes) > 0 && !containsName(names, index.Name) &&
			!slices.ContainsFunc(b.indexes, func(other *catalog.Index) bool {
				return !other.MayBeAbsentOnSource && covers(other, &catalog.Index{Parts: b.retainParts(index)})
			}) {
			b.rejectIfReplayed("dropping the index that MySQL may have put in the place of %s", index.Name)
		}
		if index.MayBeAbsentOnSource && containsName(names, index.Name) {
			b.rejectIfReplayed("changing the index %s, which MySQL may have replaced by a later one,", index.Name)
		}
	}
	for _, index := range b.change.Indexes {
		if index.KeyBlockSize != 0 {
			b.rejectIfReplayed("KEY_BLOCK_SIZE of an index")
		}
	}
}

func (p *planner) checkReplayableFileNames(table *catalog.Table) {
	const extensionSize, separatorSize = len(".ibd"), len("#p#")
	p.checkReplayableFileName(table.Name, extensionSize)
	for i := 0; p.session.IsReplayed && table.Partitioning != nil && i < len(table.Partitioning.Partitions); i++ {
		p.checkReplayableFileName(table.Name+table.Partitioning.Partitions[i].Name, extensionSize+separatorSize)
	}
}

// checkReplayableFileName refuses a name whose file, with size further bytes, is too long for the usual file systems. MySQL encodes
// a letter that has a case in 3 bytes, and other special characters in 5.
func (p *planner) checkReplayableFileName(name string, size int) {
	const maxFileNameSize = 255
	for _, character := range name {
		switch hasCase := unicode.SimpleFold(character) != character; {
		case character < utf8.RuneSelf && (hasCase || unicode.IsDigit(character) || character == '_'):
			size++
		case hasCase:
			size += 3
		default:
			size += 5
		}
	}
	if size > maxFileNameSize {
		p.rejectIfReplayed("the name %s, whose file name would have %d bytes,", name, size)
	}
}
