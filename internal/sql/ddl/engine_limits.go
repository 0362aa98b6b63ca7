package ddl

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// The limits of MySQL's storage engines do not apply to this storage. A client's statement must obey
// them all the same, because a MySQL replica stops at a statement that it cannot execute.

const (
	// maxRecordSize is half of InnoDB's default page, less its headers.
	maxRecordSize = 8126
	// maxInlinePartSize limits an index part in the row formats COMPACT and REDUNDANT.
	maxInlinePartSize = 767
	maxMyISAMKeySize  = 1000
	// maxLocalValueSize is the longest value that InnoDB never moves off the page.
	maxLocalValueSize = 40
	// offPageReferenceSize is what remains in the record of a value that InnoDB has moved off the page.
	offPageReferenceSize = 20
	// localPrefixSize is what also remains there in the row formats COMPACT and REDUNDANT.
	localPrefixSize = 768

	recordHeaderSize, transactionFieldsSize, rowIDSize = 5, 13, 6
)

func (b *tableBuilder) getOption(name string) string { return getTableOption(b.table, name) }

func getTableOption(table *catalog.Table, name string) string {
	if i := slices.IndexFunc(table.Options, func(option catalog.TableOption) bool { return option.Name == name }); i >= 0 {
		return table.Options[i].Value
	}
	return ""
}

func (b *tableBuilder) checkEngineLimits() {
	if !b.session.isClient() {
		return
	}
	hasColumn := func(test func(column catalog.Column) bool) bool { return slices.ContainsFunc(b.table.Columns, test) }
	if b.table.Engine != innoDB {
		b.checkInnoDBOnlyFeatures()
	}
	b.checkFullTextLimits()
	switch b.table.Engine {
	case innoDB:
		b.checkInnoDBLimits()
	case "MyISAM":
		if slices.ContainsFunc(b.indexes, func(index *catalog.Index) bool { return sumSizes(b.listPartSizes(index)) > maxMyISAMKeySize }) {
			b.fail(sqlerror.TooLongKey, "Specified key was too long; max key length is %d bytes", maxMyISAMKeySize)
		}
	case "MEMORY":
		if hasColumn(func(column catalog.Column) bool { return column.Type.Kind.IsLargeObject() }) {
			b.fail(sqlerror.TableCannotHandleBlob, "The used table type doesn't support BLOB/TEXT columns")
		}
	case "CSV":
		if len(b.indexes) > 0 {
			b.fail(sqlerror.TooManyKeys, "Too many keys specified; max 0 keys allowed")
		} else if hasColumn(func(column catalog.Column) bool { return column.Nullable }) {
			b.fail(sqlerror.CheckNotImplemented, "The storage engine for the table doesn't support nullable columns")
		}
	case "ARCHIVE":
		if len(b.indexes) > 1 || (len(b.indexes) == 1 && b.table.FindAutoIncrementColumn() < 0) {
			b.fail(sqlerror.TooManyKeys, "Too many keys specified; max 1 keys allowed")
		}
	}
}

// checkInnoDBOnlyFeatures rejects what a table of another engine cannot have.
func (b *tableBuilder) checkInnoDBOnlyFeatures() {
	table := b.table
	if table.Partitioning != nil {
		b.fail(sqlerror.CheckNotImplemented, "The storage engine for the table doesn't support native partitioning")
	}
	if table.Engine != b.old.Engine && !b.isCreate() && len(table.ForeignKeys)+len(b.catalog.ReferencingForeignKeys(b.old)) > 0 {
		b.fail(sqlerror.ForeignKeyCannotChangeEngine, "Cannot change table's storage engine because the table participates in a foreign key constraint.")
	}
	if table.Engine != "MyISAM" && slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return column.Generated != nil }) {
		b.fail(sqlerror.UnsupportedActionOnGeneratedColumn, "'Specified storage engine' is not supported for generated columns.")
	}
	for _, index := range b.indexes {
		if index.Kind == catalog.IndexFullText && table.Engine != "MyISAM" {
			b.fail(sqlerror.TableCannotHandleFulltext, "The used table type doesn't support FULLTEXT indexes")
		}
		for _, part := range index.Parts {
			if part.Expression != "" || table.Columns[part.Column].IsVirtual() {
				b.fail(sqlerror.IllegalEngineCreateOption, "Table storage engine '%s' does not support the create option 'Index on virtual generated column'", table.Engine)
			} else if part.Descending {
				b.fail(sqlerror.CheckNotImplemented, "The storage engine for the table doesn't support descending indexes")
			}
		}
	}
}

func (b *tableBuilder) checkInnoDBLimits() {
	for _, column := range b.table.Columns {
		if containsName([]string{"DB_ROW_ID", "DB_TRX_ID", "DB_ROLL_PTR"}, column.Name) {
			b.fail(sqlerror.WrongColumnName, "Incorrect column name '%s'", column.Name)
		}
	}
	if i := findIndex(b.indexes, "GEN_CLUST_INDEX"); i >= 0 {
		b.fail(sqlerror.WrongNameForIndex, "Incorrect index name '%s'", b.indexes[i].Name)
	}
	format := b.getOption("ROW_FORMAT")
	hasValidOptions := slices.Contains([]string{"", "1", "2", "4", "8", "16"}, b.getOption("KEY_BLOCK_SIZE")) &&
		containsName([]string{"", "'none'", "'zlib'", "'lz4'"}, b.getOption("COMPRESSION"))
	if !hasValidOptions || format == "FIXED" || (b.getOption("KEY_BLOCK_SIZE") != "" && cmp.Or(format, "COMPRESSED") != "COMPRESSED") {
		b.deferForClient(sqlerror.UnsupportedByEngine, "Table storage engine for '%s' doesn't have this option", b.table.Name)
	}
	if format == "COMPACT" || format == "REDUNDANT" {
		for _, index := range b.indexes {
			if slices.ContainsFunc(b.listPartSizes(index), func(size int) bool { return size > maxInlinePartSize }) {
				b.fail(sqlerror.TooLongKey, "Specified key was too long; max key length is %d bytes", maxInlinePartSize)
			}
		}
	}
	// A table of the source may exceed the limit, if it was created with innodb_strict_mode=OFF.
	if getRecordSize(b.table) >= maxRecordSize && (b.isCreate() || getRecordSize(b.old) < maxRecordSize) {
		b.deferredErr = cmp.Or(b.deferredErr, newRowSizeError(maxRecordSize))
	}
}

// listPartSizes returns the byte counts of the parts of an ordered index.
func (b *tableBuilder) listPartSizes(index *catalog.Index) (sizes []int) {
	if index.Kind != catalog.IndexOrdered {
		return nil
	}
	for _, part := range index.Parts {
		sizes = append(sizes, getPartSize(b.table, part))
	}
	return sizes
}

func getPartSize(table *catalog.Table, part catalog.IndexPart) int {
	t := &table.Columns[part.Column].Type
	if part.PrefixLength > 0 {
		return part.PrefixLength * t.Collation.MaxBytesPerCharacter()
	}
	return t.MaxSize()
}

func sumSizes(sizes []int) (total int) {
	for _, size := range sizes {
		total += size
	}
	return total
}

// getRecordSize returns the largest size of a clustered index record whose long values are off the page.
func getRecordSize(table *catalog.Table) int {
	size, nullableCount := recordHeaderSize+transactionFieldsSize, 0
	if table.Primary.Kind == catalog.IndexRowID {
		size += rowIDSize
	}
	for i := range table.Columns {
		column := &table.Columns[i]
		if column.IsVirtual() {
			continue
		}
		if t := &column.Type; hasFixedRecordSize(t) {
			size += t.MaxSize()
		} else {
			size += min(t.MaxSize(), maxLocalValueSize) + 1
		}
		if column.Nullable {
			nullableCount++
		}
	}
	return size + (nullableCount+7)/8
}

func hasFixedRecordSize(t *catalog.Type) bool {
	return t.FixedSize() > 0 || t.Kind == catalog.KindChar && t.Collation.MaxBytesPerCharacter() == 1
}
