package binlog

import (
	"math/bits"

	"github.com/transload/transload/internal/catalog"
)

// Column type codes in a table map.
const (
	typeTiny       = 1
	typeShort      = 2
	typeLong       = 3
	typeFloat      = 4
	typeDouble     = 5
	typeLongLong   = 8
	typeInt24      = 9
	typeDate       = 10
	typeYear       = 13
	typeVarChar    = 15
	typeBit        = 16
	typeTimestamp2 = 17
	typeDateTime2  = 18
	typeTime2      = 19
	typeVector     = 242
	typeJSON       = 245
	typeDecimal    = 246
	typeEnum       = 247
	typeSet        = 248
	typeBlob       = 252
	typeString     = 254
	typeGeometry   = 255
)

// columnFormat says how a table map declares a column and how rows events store its values.
type columnFormat struct {
	code     byte
	metadata []byte
	// A value has size bytes if prefixSize is 0. Otherwise it has at most size
	// bytes, and follows its length in prefixSize bytes.
	size, prefixSize int
	// isPadded marks BINARY, whose trailing zero bytes are omitted from events.
	isPadded bool
}

func getColumnFormat(columnType *catalog.Type) columnFormat {
	size := columnType.MaxSize()
	fixed := func(code byte, metadata ...byte) columnFormat {
		return columnFormat{code: code, metadata: metadata, size: size}
	}
	prefixed := func(code byte, metadata ...byte) columnFormat {
		prefixSize := max(1, (bits.Len(uint(size))+7)/8)
		return columnFormat{code, metadata, size, prefixSize, columnType.Kind == catalog.KindBinary}
	}
	switch columnType.Kind {
	case catalog.KindTinyInt:
		return fixed(typeTiny)
	case catalog.KindSmallInt:
		return fixed(typeShort)
	case catalog.KindMediumInt:
		return fixed(typeInt24)
	case catalog.KindInt:
		return fixed(typeLong)
	case catalog.KindBigInt:
		return fixed(typeLongLong)
	case catalog.KindFloat:
		return fixed(typeFloat, byte(size))
	case catalog.KindDouble:
		return fixed(typeDouble, byte(size))
	case catalog.KindDecimal:
		return fixed(typeDecimal, byte(columnType.Precision), byte(columnType.Scale))
	case catalog.KindBit:
		return fixed(typeBit, byte(columnType.Length%8), byte(columnType.Length/8))
	case catalog.KindYear:
		return fixed(typeYear)
	case catalog.KindDate:
		return fixed(typeDate)
	case catalog.KindTime:
		return fixed(typeTime2, byte(columnType.Scale))
	case catalog.KindDateTime:
		return fixed(typeDateTime2, byte(columnType.Scale))
	case catalog.KindTimestamp:
		return fixed(typeTimestamp2, byte(columnType.Scale))
	case catalog.KindEnum:
		return fixed(typeString, typeEnum, byte(size))
	case catalog.KindSet:
		return fixed(typeString, typeSet, byte(size))
	case catalog.KindChar, catalog.KindBinary:
		// Bits 8 and 9 of the size are stored inverted in the type byte.
		return prefixed(typeString, typeString^byte(size&0x300>>4), byte(size))
	case catalog.KindVarChar, catalog.KindVarBinary:
		return prefixed(typeVarChar, byte(size), byte(size>>8))
	case catalog.KindText, catalog.KindBlob:
		return prefixed(typeBlob, byte((bits.Len(uint(size))+7)/8))
	case catalog.KindJSON:
		return prefixed(typeJSON, 4)
	case catalog.KindGeometry:
		return prefixed(typeGeometry, 4)
	case catalog.KindVector:
		return columnFormat{code: typeVector, metadata: []byte{4}, size: size, prefixSize: 4}
	default:
		panic("binlog: column type has invalid kind " + columnType.Kind.String())
	}
}

func listColumnFormats(table *catalog.Table) []columnFormat {
	formats := make([]columnFormat, len(table.Columns))
	for i := range table.Columns {
		formats[i] = getColumnFormat(&table.Columns[i].Type)
	}
	return formats
}

// Fields of a table map's optional metadata.
const (
	metadataSignedness           = 1
	metadataDefaultCollation     = 2
	metadataColumnCollations     = 3
	metadataColumnNames          = 4
	metadataSetLabels            = 5
	metadataEnumLabels           = 6
	metadataGeometryTypes        = 7
	metadataPrimaryKeyWithPrefix = 9
	metadataLabelCollations      = 11
	metadataVisibility           = 12
	metadataVectorDimensions     = 13
)

// filterColumns returns the columns that have an entry in one field of the optional metadata.
func filterColumns(table *catalog.Table, hasEntry func(catalog.Kind) bool) []*catalog.Column {
	var columns []*catalog.Column
	for i := range table.Columns {
		if hasEntry(table.Columns[i].Type.Kind) {
			columns = append(columns, &table.Columns[i])
		}
	}
	return columns
}

func hasSignedness(kind catalog.Kind) bool { return kind.IsNumeric() || kind == catalog.KindYear }
func hasCollation(kind catalog.Kind) bool  { return kind.IsString() || kind == catalog.KindVector }

func isUnsigned(column *catalog.Column) bool {
	return column.Type.Unsigned || column.Type.Kind == catalog.KindYear
}

func getCollation(column *catalog.Column) uint64 {
	if column.Type.Kind == catalog.KindVector || column.Type.Kind == catalog.KindGeometry {
		return uint64(catalog.CollationBinary)
	}
	return uint64(column.Type.Collation)
}

// packFlags returns one bit per column, most significant bit first.
func packFlags(columns []*catalog.Column, isSet func(*catalog.Column) bool) []byte {
	flags := make([]byte, getBitmapSize(len(columns)))
	for i, column := range columns {
		if isSet(column) {
			flags[i/8] |= 0x80 >> (i % 8)
		}
	}
	return flags
}
