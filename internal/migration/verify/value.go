package verify

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/rowcodec"
)

func listDifferingColumns(table *catalog.Table, columnIndexes []int, a, b rowcodec.Row) []string {
	var names []string
	for _, columnIndex := range columnIndexes {
		column, valueA, valueB := &table.Columns[columnIndex], a[columnIndex], b[columnIndex]
		if (valueA == nil) != (valueB == nil) ||
			(!bytes.Equal(valueA, valueB) && !bytes.Equal(normalizeValue(column, valueA), normalizeValue(column, valueB))) {
			names = append(names, column.Name)
		}
	}
	return names
}

func hashRow(table *catalog.Table, columnIndexes []int, row rowcodec.Row) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	for _, columnIndex := range columnIndexes {
		value := row[columnIndex]
		var header [8]byte
		if value != nil {
			value = normalizeValue(&table.Columns[columnIndex], value)
			binary.LittleEndian.PutUint64(header[:], uint64(len(value))+1)
		}
		// Digest.Write never fails.
		_, _ = digest.Write(header[:])
		_, _ = digest.Write(value)
	}
	return digest.Sum64()
}

// normalizeValue returns equal bytes for values that SQL cannot tell apart. Only JSON has several
// forms: a partial update leaves gaps, and a DECIMAL keeps the precision of the column it came from.
// The types of its scalars do count. A document that does not decode is returned as it is.
func normalizeValue(column *catalog.Column, value rowcodec.Value) rowcodec.Value {
	if column.Type.Kind != catalog.KindJSON {
		return value
	}
	root, err := binaryjson.Decode(value)
	if err != nil {
		return value
	}
	normalizeDecimals(&root)
	normalized, err := binaryjson.Append(nil, &root)
	if err != nil {
		return value
	}
	return normalized
}

func normalizeDecimals(node *binaryjson.Node) {
	if node.Kind == binaryjson.KindOpaque && node.FieldType == binaryjson.FieldTypeDecimal {
		if text, err := node.AppendText(nil); err == nil {
			node.Bytes = text
		}
	}
	for i := range node.Children {
		normalizeDecimals(&node.Children[i])
	}
}
