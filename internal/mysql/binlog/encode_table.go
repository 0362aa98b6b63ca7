package binlog

import (
	"bytes"
	"slices"

	"vitess.io/vitess/go/mysql/collations/charset"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/wire"
)

// Flags of a table map.
const (
	tableFlagExactBitLength      = 0x01
	tableFlagGeneratedPrimaryKey = 0x04
)

// geometryNames is indexed by the type code in a table map.
var geometryNames = []string{
	"geometry", "point", "linestring", "polygon", "multipoint", "multilinestring", "multipolygon", "geomcollection",
}

// encodedTable holds what every event about one version of a table repeats.
type encodedTable struct {
	beforeImage imageLayout
	table       *catalog.Table
	formats     []columnFormat
	tableMap    []byte // the body of the table map event
	allColumns  bitmap
}

func encodeTable(table *catalog.Table) *encodedTable {
	formats := listColumnFormats(table)
	flags := uint64(tableFlagExactBitLength)
	// A replica that has the column would otherwise take it for an extra one of its own.
	if table.HasGeneratedPrimaryKey() {
		flags |= tableFlagGeneratedPrimaryKey
	}
	// Consumers cache a definition by table id, so each version of a table gets its own.
	dst := appendUint(appendUint(nil, uint64(table.ID)<<16|uint64(uint16(table.Version)), tableIDSize), flags, 2)
	dst = append(wire.AppendString(dst, []byte(table.Database)), 0)
	dst = append(wire.AppendString(dst, []byte(table.Name)), 0)
	var types, metadata []byte
	nullFlags := make(bitmap, getBitmapSize(len(formats)))
	for i, format := range formats {
		types, metadata = append(types, format.code), append(metadata, format.metadata...)
		if table.Columns[i].Nullable {
			nullFlags.set(i)
		}
	}
	dst = append(wire.AppendString(wire.AppendString(dst, types), metadata), nullFlags...)
	return &encodedTable{table: table, formats: formats, tableMap: appendOptionalMetadata(dst, table),
		allColumns: bytes.Repeat([]byte{0xff}, len(nullFlags))}
}

// appendOptionalMetadata writes what binlog_row_metadata=FULL does, so that a consumer needs no schema.
func appendOptionalMetadata(dst []byte, table *catalog.Table) []byte {
	addField := func(field byte, value []byte) {
		if len(value) > 0 {
			dst = wire.AppendString(append(dst, field), value)
		}
	}
	addColumns := func(field byte, hasEntry func(catalog.Kind) bool, appendEntry func([]byte, *catalog.Column) []byte) {
		var value []byte
		for _, column := range filterColumns(table, hasEntry) {
			value = appendEntry(value, column)
		}
		addField(field, value)
	}
	isKind := func(expected catalog.Kind) func(catalog.Kind) bool {
		return func(kind catalog.Kind) bool { return kind == expected }
	}
	isAnyKind := func(catalog.Kind) bool { return true }
	appendCollation := func(dst []byte, column *catalog.Column) []byte {
		return wire.AppendLength(dst, getCollation(column))
	}

	addField(metadataSignedness, packFlags(filterColumns(table, hasSignedness), isUnsigned))
	addColumns(metadataColumnCollations, hasCollation, appendCollation)
	addColumns(metadataGeometryTypes, isKind(catalog.KindGeometry), func(dst []byte, column *catalog.Column) []byte {
		return append(dst, byte(max(0, slices.Index(geometryNames, column.Type.GeometryName))))
	})
	addColumns(metadataVectorDimensions, isKind(catalog.KindVector), func(dst []byte, column *catalog.Column) []byte {
		return wire.AppendLength(dst, uint64(column.Type.Length))
	})
	addColumns(metadataColumnNames, isAnyKind, func(dst []byte, column *catalog.Column) []byte {
		return wire.AppendString(dst, []byte(column.Name))
	})
	addColumns(metadataLabelCollations, catalog.Kind.HasLabels, appendCollation)
	addColumns(metadataSetLabels, isKind(catalog.KindSet), appendLabels)
	addColumns(metadataEnumLabels, isKind(catalog.KindEnum), appendLabels)
	var primaryKey []byte
	for _, part := range table.Primary.Parts {
		primaryKey = wire.AppendLength(wire.AppendLength(primaryKey, uint64(part.Column)), uint64(part.PrefixLength))
	}
	addField(metadataPrimaryKeyWithPrefix, primaryKey)
	addField(metadataVisibility, packFlags(filterColumns(table, isAnyKind), func(column *catalog.Column) bool { return !column.Invisible }))
	return dst
}

func appendLabels(dst []byte, column *catalog.Column) []byte {
	dst = wire.AppendLength(dst, uint64(len(column.Type.Labels)))
	for _, label := range column.Type.Labels {
		// A character that the character set lacks becomes '?', as it does in MySQL.
		converted, _ := charset.ConvertFromUTF8(nil, column.Type.Collation.Charset(), []byte(label))
		dst = wire.AppendString(dst, converted)
	}
	return dst
}
