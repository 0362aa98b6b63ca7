// Package rowcodec encodes values, rows and index keys. Its functions append to a caller's buffer
// and do not allocate otherwise.
package rowcodec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
)

// Value is the content of one column. Nil is NULL; an empty string is empty but not nil.
//
// The bytes are MySQL's binlog cell without its length prefix: little-endian integers, ENUM indexes,
// SET bits and IEEE 754 numbers; big-endian BIT; binary DECIMAL; DATE, TIME2, DATETIME2 and
// TIMESTAMP2; binary JSON; SRID and WKB; strings in the column's character set, CHAR without
// trailing spaces and BINARY padded with zeros. A value has Type.FixedSize bytes if that is not 0.
//
// A function that appends a value to dst returns the extended slice, which is never nil. With an
// empty dst, such as nil or buffer[len(buffer):], that slice is the value.
type Value []byte

// Row holds one value for each of Table.Columns.
type Row []Value

// An encoded row is rowFormatVersion, the cell count, and for each cell its length plus one (0 for
// NULL) and its bytes. Counts and lengths are unsigned varints. Table.CellColumns orders the cells.
const rowFormatVersion = 1

// ErrCorruptRow means that bytes are not an encoded row of the table.
var ErrCorruptRow = errors.New("corrupt row")

// AppendRow appends the encoding of row to dst.
func AppendRow(dst []byte, table *catalog.Table, row Row) []byte {
	dst = append(dst, rowFormatVersion)
	if table.CellColumns == nil {
		dst = binary.AppendUvarint(dst, uint64(len(table.Columns)))
		for _, value := range row[:len(table.Columns)] {
			dst = appendCell(dst, value)
		}
		return dst
	}
	dst = binary.AppendUvarint(dst, uint64(len(table.CellColumns)))
	for _, columnIndex := range table.CellColumns {
		if columnIndex == catalog.DroppedColumn {
			dst = append(dst, 0)
		} else {
			dst = appendCell(dst, row[columnIndex])
		}
	}
	return dst
}

func appendCell(dst []byte, value Value) []byte {
	if value == nil {
		return append(dst, 0)
	}
	return append(binary.AppendUvarint(dst, uint64(len(value))+1), value...)
}

// DecodeRow decodes a row stored under this or an earlier version of table. It overwrites and
// resizes dst. The values alias encoded or the table definition and must not be modified.
//
// Two encodings of one row may differ, so compare decoded rows (see EqualRows).
func DecodeRow(dst Row, table *catalog.Table, encoded []byte) (Row, error) {
	if len(encoded) < 2 || encoded[0] != rowFormatVersion {
		return nil, newCorruptRowError(table, "unknown format")
	}
	cellCount := len(table.Columns)
	if table.CellColumns != nil {
		cellCount = len(table.CellColumns)
	}
	storedCount, size := binary.Uvarint(encoded[1:])
	if size <= 0 || storedCount > uint64(cellCount) {
		return nil, newCorruptRowError(table, "more cells than the definition has")
	}
	offset := 1 + size
	dst = slices.Grow(dst[:0], len(table.Columns))[:len(table.Columns)]
	for cell := range cellCount {
		columnIndex := cell
		if table.CellColumns != nil {
			columnIndex = table.CellColumns[cell]
		}
		if cell >= int(storedCount) {
			if columnIndex != catalog.DroppedColumn {
				dst[columnIndex] = table.Columns[columnIndex].Backfill
			}
			continue
		}
		if offset >= len(encoded) {
			return nil, newCorruptRowError(table, "truncated cell")
		}
		length := uint64(encoded[offset])
		if size = 1; length >= 0x80 {
			length, size = binary.Uvarint(encoded[offset:])
		}
		offset += size
		var value Value
		if size <= 0 || length > uint64(len(encoded)-offset)+1 {
			return nil, newCorruptRowError(table, "truncated cell")
		} else if length > 0 {
			end := offset + int(length-1)
			value, offset = encoded[offset:end:end], end
		}
		if columnIndex != catalog.DroppedColumn {
			dst[columnIndex] = value
		}
	}
	if offset != len(encoded) {
		return nil, newCorruptRowError(table, "bytes after the last cell")
	}
	return dst, nil
}

func newCorruptRowError(table *catalog.Table, cause string) error {
	return fmt.Errorf("%w in table %s: %s", ErrCorruptRow, table.QualifiedName(), cause)
}

// Clone returns a copy of r that shares no memory with it.
func (r Row) Clone() Row {
	size := 0
	for _, value := range r {
		size += len(value)
	}
	buffer, clone := make([]byte, 0, size), make(Row, len(r))
	for index, value := range r {
		if value != nil {
			buffer = append(buffer, value...)
			clone[index] = buffer[len(buffer)-len(value) : len(buffer) : len(buffer)]
		}
	}
	return clone
}

// EqualRows reports whether all values of a and b are Equal.
func EqualRows(table *catalog.Table, a, b Row) bool {
	for columnIndex := range table.Columns {
		if !Equal(&table.Columns[columnIndex].Type, a[columnIndex], b[columnIndex]) {
			return false
		}
	}
	return true
}
