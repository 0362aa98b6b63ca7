package binlog

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/transload/transload/internal/catalog"
)

const (
	tableIDSize = 6
	// dummyTableID is in rows events that only mark the end of a statement.
	dummyTableID = 1<<48 - 1
)

// TableMap names the table of a rows event and declares its columns. A Reader
// returns the same *TableMap for as long as the source's definition is unchanged.
type TableMap struct {
	Database, Name string

	encoded                                      []byte // the event after its table id and flags
	types, metadata, nullFlags, optionalMetadata []byte
	lastBinding                                  atomic.Pointer[binding]
}

// binding is the result of validating a table map against a table.
type binding struct {
	table           *catalog.Table
	formats         []columnFormat
	jsonColumnCount int
}

// parseTableMap does not interpret column types, so a table that the caller ignores may have any.
func parseTableMap(encoded []byte) (*TableMap, error) {
	tableMap := &TableMap{encoded: encoded}
	fields := cursor{data: encoded}
	tableMap.Database = string(fields.readPackedString())
	fields.readBytes(1)
	tableMap.Name = string(fields.readPackedString())
	fields.readBytes(1)
	tableMap.types = fields.readPackedString()
	tableMap.metadata = fields.readPackedString()
	tableMap.nullFlags = fields.readBytes(uint64(getBitmapSize(len(tableMap.types))))
	tableMap.optionalMetadata = fields.data
	return tableMap, fields.check("table map")
}

// Validate checks that table has the columns that the source logged: their count, types, sizes,
// nullability, signedness and collations, and their names if the source logged them.
// It is safe for concurrent use, and repeating it with the same table is free.
func (m *TableMap) Validate(table *catalog.Table) error {
	_, err := m.bindTable(table)
	return err
}

func (m *TableMap) bindTable(table *catalog.Table) (*binding, error) {
	if last := m.lastBinding.Load(); last != nil && last.table == table {
		return last, nil
	}
	result := &binding{table: table, formats: listColumnFormats(table), jsonColumnCount: bytes.Count(m.types, []byte{typeJSON})}
	err := m.validateColumns(table, result.formats)
	if err == nil {
		err = m.validateOptionalMetadata(table)
	}
	if err != nil {
		return nil, fmt.Errorf("table %s: %w", table.QualifiedName(), err)
	}
	m.lastBinding.Store(result)
	return result, nil
}

func newMismatchError(column *catalog.Column, format string, arguments ...any) error {
	return fmt.Errorf("%w: column %s %s: %s", ErrSchemaMismatch,
		catalog.QuoteIdentifier(column.Name), column.Type.String(), fmt.Sprintf(format, arguments...))
}

func (m *TableMap) validateColumns(table *catalog.Table, formats []columnFormat) error {
	if len(m.types) != len(formats) {
		return fmt.Errorf("%w: expected %d columns, the source logged %d", ErrSchemaMismatch, len(formats), len(m.types))
	}
	// MySQL 5.7, which logs no optional metadata, marks all columns as nullable if the table is on the inner side of an outer join.
	hasNullability := len(m.optionalMetadata) > 0
	for i := range formats {
		hasNullability = hasNullability || !bitmap(m.nullFlags).isSet(i)
	}
	metadata := cursor{data: m.metadata}
	for i, format := range formats {
		column := &table.Columns[i]
		if actual := metadata.readBytes(uint64(len(format.metadata))); m.types[i] != format.code || !bytes.Equal(actual, format.metadata) {
			return newMismatchError(column, "expected type %d %v, the source logged %d %v", format.code, format.metadata, m.types[i], actual)
		}
		if actual := bitmap(m.nullFlags).isSet(i); hasNullability && actual != column.Nullable {
			return newMismatchError(column, "expected nullable=%t, the source logged %t", column.Nullable, actual)
		}
	}
	return nil
}

func (m *TableMap) validateOptionalMetadata(table *catalog.Table) error {
	fields := cursor{data: m.optionalMetadata}
	for len(fields.data) > 0 {
		field, value := fields.readUint(1), cursor{data: fields.readPackedString()}
		var err error
		switch {
		case fields.isInvalid:
		case field == metadataSignedness:
			err = validateSignedness(table, value.data)
		case field == metadataDefaultCollation, field == metadataColumnCollations:
			validate := func(hasEntry func(catalog.Kind) bool) error {
				return validateCollations(filterColumns(table, hasEntry), value, field == metadataDefaultCollation)
			}
			if err = validate(hasCollation); err != nil && validate(hasMariaDBCollation) == nil {
				err = nil
			}
		case field == metadataColumnNames:
			err = validateNames(table, &value)
		}
		if err != nil {
			return err
		}
	}
	return fields.check("table map metadata")
}

func validateSignedness(table *catalog.Table, flags []byte) error {
	// Early releases of MySQL 8.0 log no flag for YEAR.
	if bytes.Equal(flags, packFlags(filterColumns(table, catalog.Kind.IsNumeric), isUnsigned)) {
		return nil
	}
	for i, column := range filterColumns(table, hasSignedness) {
		if actual := i/8 < len(flags) && flags[i/8]&(0x80>>(i%8)) != 0; actual != isUnsigned(column) {
			return newMismatchError(column, "the source logged unsigned=%t", actual)
		}
	}
	return nil
}

// validateCollations reads either one collation per column, or a default and then pairs of index and collation.
func validateCollations(columns []*catalog.Column, value cursor, hasDefault bool) error {
	collations := make([]uint64, len(columns))
	for i := range collations {
		if i == 0 || !hasDefault {
			collations[i] = value.readPackedUint()
		} else {
			collations[i] = collations[0]
		}
	}
	for len(value.data) > 0 {
		index, collation := value.readPackedUint(), value.readPackedUint()
		if index >= uint64(len(collations)) {
			return newCorruptError("table map has a collation for string column %d of %d", index, len(collations))
		}
		collations[index] = collation
	}
	for i, column := range columns {
		if expected := getCollation(column); collations[i] != expected {
			return newMismatchError(column, "expected collation %d, the source logged %d", expected, collations[i])
		}
	}
	return nil
}

func validateNames(table *catalog.Table, value *cursor) error {
	for i := range table.Columns {
		if actual := string(value.readPackedString()); !strings.EqualFold(actual, table.Columns[i].Name) {
			return newMismatchError(&table.Columns[i], "the source logged the name %q", actual)
		}
	}
	return nil
}
