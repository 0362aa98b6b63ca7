package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

const minPageSize, defaultPageSize = 4 << 10, 16 << 10

// SourceLimits are the properties of the old source, as of the cutover, that decide which rows and statements it can repeat.
// A zero field is unknown.
type SourceLimits struct {
	PageSize               int    `json:"page_size,omitempty"`
	MaxHeapTableSize       uint64 `json:"max_heap_table_size,omitempty"`
	DivisionScaleIncrement *int   `json:"div_precision_increment,omitempty"`
	DefaultWeekFormat      *int   `json:"default_week_format,omitempty"`
	BlockEncryptionMode    string `json:"block_encryption_mode,omitempty"`
	// TimeZones is nil unless the source has loaded only these named zones.
	TimeZones *[]string `json:"time_zones,omitempty"`
	// ReservedWords are those that only the source reserves, and MissingFunctions those that it lacks.
	ReservedWords    []string `json:"reserved_words,omitempty"`
	MissingFunctions []string `json:"missing_functions,omitempty"`
	// ExternalReferences are the foreign keys of the tables that only the source has.
	ExternalReferences []ExternalReference `json:"external_references,omitempty"`
	// ExternalObjects are the triggers and constraints of the excluded tables. Their names are unique in a database.
	ExternalObjects []ExternalObject `json:"external_objects,omitempty"`
	// UsesSystemTablespace is innodb_file_per_table = OFF.
	UsesSystemTablespace bool `json:"uses_system_tablespace,omitempty"`
	// RootHosts are the hosts of the source's accounts with the name root.
	RootHosts *[]string `json:"root_hosts,omitempty"`
	// GrantsRoutinePrivileges is automatic_sp_privileges.
	GrantsRoutinePrivileges *bool `json:"automatic_sp_privileges,omitempty"`
}

// ExternalReference is one referenced column of a foreign key. Those of a key are adjacent.
type ExternalReference struct {
	Parent Name   `json:"parent"`
	Column string `json:"column"`
	// The remaining fields are empty if an earlier release has read the reference.
	Child       Name   `json:"child,omitzero"`
	Constraint  string `json:"constraint,omitempty"`
	ChildColumn string `json:"child_column,omitempty"`
}

// ListExternalForeignKeys returns the ExternalReferences to parent, grouped by their foreign key.
func (l *SourceLimits) ListExternalForeignKeys(parent Name) (foreignKeys [][]ExternalReference) {
	var previous ExternalReference
	for _, reference := range l.ExternalReferences {
		if reference.Parent != parent || reference.Constraint == "" {
			continue
		}
		if reference.Child != previous.Child || reference.Constraint != previous.Constraint {
			foreignKeys = append(foreignKeys, nil)
		}
		foreignKeys[len(foreignKeys)-1], previous = append(foreignKeys[len(foreignKeys)-1], reference), reference
	}
	return foreignKeys
}

// CheckWords refuses a logged statement that has an interval unit or one of ReservedWords as an identifier, or defines a table with one of MissingFunctions.
// A stored program resolves its functions only when it runs.
func (l *SourceLimits) CheckWords(sql string, mode lexer.Mode, resolvesFunctions bool) error {
	const reservedNameFormat = "the unquoted name %s, which the old source reserves,"
	if name := parser.FindUnitAsName(sql, mode); name != "" {
		return NewReplayError(reservedNameFormat, name)
	}
	for cursor, isQualified := lexer.NewCursor(sql, mode), false; cursor.Token.Kind != lexer.End && cursor.Err() == nil; isQualified = cursor.Advance().Is(".") {
		switch next := cursor.Peek(); {
		case isQualified || next.Is("."):
		case cursor.IsAt(l.ReservedWords...):
			return NewReplayError(reservedNameFormat, cursor.Token.Text)
		case resolvesFunctions && cursor.IsAt(l.MissingFunctions...) && next.Is("("):
			return NewReplayError("the function %s, which the old source lacks,", cursor.Token.Text)
		}
	}
	return nil
}

// CheckExternalReferences refuses the change of a statement with action, if it may violate one of ExternalReferences.
func (l *SourceLimits) CheckExternalReferences(before *catalog.Catalog, change *catalog.Change, action Action) error {
	for _, reference := range l.ExternalReferences {
		old := before.Table(reference.Parent.Database, reference.Parent.Name)
		if old != nil && (slices.Contains(change.DropTables, old.ID) || slices.ContainsFunc(change.PutTables, func(table *catalog.Table) bool {
			return table.ID == old.ID && (action == ActionTruncate || !keepsReferencedColumn(old, table, reference.Column))
		})) {
			return NewReplayError("this change of %s, to which a table that was not migrated has a foreign key,", old.QualifiedName())
		}
	}
	return nil
}

func keepsReferencedColumn(old, table *catalog.Table, name string) bool {
	oldOrdinal, columnIndex := old.FindColumn(name), table.FindColumn(name)
	if oldOrdinal < 0 {
		return true
	}
	isIndexLost := func(oldIndex *catalog.Index) bool {
		var columnIndexes []int
		for _, part := range oldIndex.Parts {
			columnIndexes = append(columnIndexes, table.FindColumn(old.Columns[part.Column].Name))
		}
		return oldIndex.HasColumn(oldOrdinal) && (oldIndex.Unique || oldIndex.Parts[0].Column == oldOrdinal) && table.FindIndexStartingWith(columnIndexes) == nil &&
			!slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool { return index.ID == oldIndex.ID })
	}
	return columnIndex >= 0 && table.Columns[columnIndex].Type.Equal(&old.Columns[oldOrdinal].Type) && GetTableName(old) == GetTableName(table) &&
		old.Engine == table.Engine && table.Partitioning == nil && !slices.ContainsFunc(old.ListStoredIndexes(), isIndexLost)
}

// CheckRowFormats refuses a change that compresses a table, if the source would store that in its system tablespace.
func (l *SourceLimits) CheckRowFormats(before *catalog.Catalog, change *catalog.Change) error {
	for _, table := range change.PutTables {
		if l.UsesSystemTablespace && isCompressed(table) && !isCompressed(before.TableByID(table.ID)) && getTableOption(table, "TABLESPACE") == "" {
			return NewReplayError("ROW_FORMAT=COMPRESSED, which innodb_file_per_table = OFF rules out,")
		}
	}
	return nil
}

// CheckExpressions refuses a plan whose values the source would compute under other settings.
func (l *SourceLimits) CheckExpressions(result *Result, session *Session) error {
	if result.Work == nil || len(result.Work.ListExpressions()) == 0 {
		return nil
	}
	d := FindRowDependencies(result.Work.New)
	for _, source := range result.Work.Columns {
		if !source.IsVirtual {
			d.addExpressions([]string{source.Expression}) // It may be a default.
		}
	}
	return l.checkSettings(d, *cmp.Or(session.DivisionScaleIncrement, new(0)), session.DefaultWeekFormat, session.BlockEncryptionMode)
}

func (l *SourceLimits) checkSettings(d *RowDependencies, divisionScaleIncrement, defaultWeekFormat int, encryptionMode string) error {
	for _, name := range d.namedZones {
		if err := l.CheckTimeZone(name); err != nil {
			return err
		}
	}
	switch {
	case d.divides && l.DivisionScaleIncrement != nil && *l.DivisionScaleIncrement != divisionScaleIncrement:
		return NewReplayError("computing a quotient of %s with another div_precision_increment than %d", d.table.QualifiedName(), *l.DivisionScaleIncrement)
	case d.extractsWeek && l.DefaultWeekFormat != nil && *l.DefaultWeekFormat != defaultWeekFormat:
		return NewReplayError("computing a week of %s with another default_week_format than %d", d.table.QualifiedName(), *l.DefaultWeekFormat)
	case d.usesEncryption && l.BlockEncryptionMode != "" && !strings.EqualFold(l.BlockEncryptionMode, encryptionMode):
		return NewReplayError("computing a value of %s with another block_encryption_mode than %s", d.table.QualifiedName(), l.BlockEncryptionMode)
	}
	return nil
}

// CheckTimeZone refuses a logged time_zone, or an argument of CONVERT_TZ, that the source does not know.
func (l *SourceLimits) CheckTimeZone(name string) error {
	if l.TimeZones != nil && !containsName(*l.TimeZones, name) && name != "" && !strings.EqualFold(name, "SYSTEM") && !strings.ContainsAny(name[:1], "+-") {
		return NewReplayError("a change that needs the time zone %s, whose tables that server lacks,", name)
	}
	return nil
}

// CheckRow refuses a row change that the source would reject or store differently. An absent image is nil.
func (l *SourceLimits) CheckRow(d *RowDependencies, settings *sqlvalue.Settings, before, after rowcodec.Row) error {
	pageSize := cmp.Or(l.PageSize, defaultPageSize)
	limit := getRecordSizeLimit(pageSize)
	switch {
	case d.IsInsertOnly && before != nil:
		return sqlerror.New(sqlerror.UnsupportedByEngine, "Table storage engine for '%s' doesn't have this option", d.table.Name)
	case d.undo != nil && d.undo.exceedsPage(pageSize, before, after):
		return errUndoRecordTooBig
	case after == nil:
		return nil
	case d.MayExceedPage && measureRecord(d.table, after) >= limit:
		return newRowSizeError(limit)
	}
	return l.checkSettings(d, settings.DivisionScaleIncrement, settings.DefaultWeekFormat, settings.BlockEncryptionMode)
}

func newRowSizeError(limit int) error {
	return sqlerror.New(sqlerror.TooBigRowSize, "Row size too large (> %d). Changing some columns to TEXT or BLOB may help.", limit)
}

// getRecordSizeLimit returns the smallest record that InnoDB rejects: half of a page without its headers, and at most 16 KiB.
func getRecordSizeLimit(pageSize int) int {
	const pageOverhead = 132
	return min((pageSize-pageOverhead)/2, 16<<10)
}

// getOffPageSize returns the bytes that an off-page value leaves in a record of table.
func getOffPageSize(table *catalog.Table) int {
	if format := getTableOption(table, "ROW_FORMAT"); format == "REDUNDANT" || format == "COMPACT" {
		return localPrefixSize + offPageReferenceSize
	}
	return offPageReferenceSize
}

// measureRecord returns the size of the clustered index record of row after InnoDB has moved every value off the page that it can.
// A nil row stands for the largest one.
func measureRecord(table *catalog.Table, row rowcodec.Row) int {
	const documentIDSize = 8
	isRedundant, externalSize := getTableOption(table, "ROW_FORMAT") == "REDUNDANT", getOffPageSize(table)
	size, fieldCount, lengthsSize, nullableCount := recordHeaderSize+transactionFieldsSize, 2, 0, 0
	if table.HasRowID() {
		size, fieldCount = size+rowIDSize, fieldCount+1
	}
	if countIndexes(table, catalog.IndexFullText) > 0 {
		size, fieldCount = size+documentIDSize, fieldCount+1
	}
	for columnIndex := range table.Columns {
		column := &table.Columns[columnIndex]
		t := &column.Type
		if column.IsVirtual() {
			continue
		}
		if fieldCount++; column.Nullable {
			nullableCount++
		}
		length, isNull := t.MaxSize(), row != nil && row[columnIndex] == nil
		if hasFixedRecordSize(t) || isRedundant && t.Kind == catalog.KindChar && length < localPrefixSize {
			if !isNull || isRedundant {
				size += length
			}
			continue
		}
		if isNull {
			continue
		}
		isLong := length > 255 || t.Kind.IsLargeObject()
		if row != nil {
			length = len(row[columnIndex])
		}
		if t.Kind == catalog.KindChar {
			length = max(length, t.Length)
		}
		isExternal := isLong && length > max(externalSize, maxLocalValueSize) && !table.Primary.HasColumn(columnIndex)
		if lengthsSize++; isExternal || isLong && length > 127 {
			lengthsSize++
		}
		if isExternal && row == nil {
			length = max(externalSize, maxLocalValueSize)
		} else if isExternal {
			length = externalSize
		}
		size += length
	}
	if isRedundant {
		// Its record header is 1 byte longer, and its page headers lower the limit by 3.
		return size + 4 + 2*fieldCount
	}
	return size + lengthsSize + (nullableCount+7)/8
}

// GetMaxRowCount returns the number of rows that the source can hold in a MEMORY table, or 0 for no limit.
func (l *SourceLimits) GetMaxRowCount(table *catalog.Table) int64 {
	// An index entry has a node of entrySize bytes. A tree's node is followed by a pointer and the key. Rows and hash entries are allocated in blocks.
	const entrySize, pointerSize, blockSize = 24, 8, 128 << 10
	if table.Engine != "MEMORY" || l.MaxHeapTableSize == 0 {
		return 0
	}
	alignSize := func(size int) int { return (size + pointerSize - 1) / pointerSize * pointerSize }
	measureColumn := func(columnIndex int) int {
		t := &table.Columns[columnIndex].Type
		if t.Kind == catalog.KindVarChar || t.Kind == catalog.KindVarBinary {
			return t.MaxSize() + 2
		}
		return t.MaxSize()
	}
	rowSize := 2 + len(table.Columns)/8
	for columnIndex := range table.Columns {
		rowSize += measureColumn(columnIndex)
	}
	rowSize = alignSize(max(rowSize, pointerSize+1))
	indexes := table.ListUserIndexes()
	for _, index := range indexes {
		if rowSize += entrySize; index.UsingBTree {
			keySize := pointerSize
			for _, part := range index.Parts {
				keySize += measureColumn(part.Column) + 1
			}
			rowSize += alignSize(keySize)
		}
	}
	limit := int64((l.MaxHeapTableSize - min(uint64(len(indexes)*blockSize), l.MaxHeapTableSize/2)) / uint64(rowSize))
	if maxRows, _ := strconv.ParseInt(getTableOption(table, "MAX_ROWS"), 10, 64); maxRows > 0 {
		limit = min(limit, maxRows)
	}
	return max(limit, 1)
}
