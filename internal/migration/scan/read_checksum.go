package scan

import (
	"bytes"
	"math"
	"math/bits"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/binaryjson"
	"github.com/transload/transload/internal/types/rowcodec"
)

// ReadChecksum summarizes the text that the source sent for one range query, before any decoding.
// Stored rows that format to the same text are a correct copy, so checking them costs the source nothing.
type ReadChecksum struct {
	Table    *catalog.Table
	Range    Range
	RowCount int64
	// Sum is that of the hashes of the rows.
	Sum uint64

	columns []int
	forms   []cellForm
}

// GetChecksum returns the checksum of a finished Read. It is nil without Options.KeepsChecksums, and for a
// table whose rows get values from the source's indexes.
func (p *RangeQuery) GetChecksum() *ReadChecksum {
	if p.checksum == nil || len(listSettingDependentIndexes(p.Table)) > 0 {
		return nil
	}
	p.checksum.Table, p.checksum.Range = p.Table, p.Range
	return p.checksum
}

func combineHashes(earlier, next uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	return bits.RotateLeft64((earlier^next)*multiplier, 31) + 1
}

func isFloat(t *catalog.Type) bool {
	return t.Kind == catalog.KindFloat || t.Kind == catalog.KindDouble
}

// addCells adds a row that d has just decoded, unless it must be read again. c may be nil.
func (c *ReadChecksum) addCells(d *decoder, cells [][]byte) {
	if c == nil || !d.isExact {
		return
	}
	var rowHash uint64
	for i, columnIndex := range d.columns {
		var hash uint64
		switch cell := cells[0]; {
		case cell == nil:
		case isFloat(&d.table.Columns[columnIndex].Type):
			number, _ := strconv.ParseFloat(string(cell), 64) // Invalid text causes a mismatch.
			hash = ^math.Float64bits(number)
		case d.forms[i] == formTypedJSON:
			hash = xxhash.Sum64(cell) + sumReportedTypes(cells[2:d.cellCounts[i]])
		default:
			hash = xxhash.Sum64(cell)
		}
		rowHash, cells = combineHashes(rowHash, hash), cells[d.cellCounts[i]:]
	}
	c.columns, c.forms = d.columns, d.forms
	c.RowCount, c.Sum = c.RowCount+1, c.Sum+rowHash
}

// hashTypeName returns zero for the JSON types that a document's text shows.
func hashTypeName(name string) uint64 {
	switch name {
	case "", "STRING", "INTEGER", "OBJECT", "ARRAY", "DOUBLE", "BOOLEAN", "NULL":
		return 0
	default:
		return xxhash.Sum64String(name)
	}
}

// sumReportedTypes takes the results of jsonPaths.formatTypes, or that of formatJSONTypes.
func sumReportedTypes(cells [][]byte) (sum uint64) {
	for _, cell := range cells {
		for entry := range bytes.SplitSeq(cell, []byte(",")) {
			sum += hashTypeName(string(entry[bytes.IndexByte(entry, ':')+1:]))
		}
	}
	return sum
}

func sumStoredTypes(node *binaryjson.Node) (sum uint64) {
	if node.Kind == binaryjson.KindOpaque || node.Kind == binaryjson.KindUint {
		return hashTypeName(getTypeName(node))
	}
	for i := range node.Children {
		sum += sumStoredTypes(&node.Children[i])
	}
	return sum
}

// HashRow returns what row contributes to Sum if the source has sent it. It reuses buffer.
func (c *ReadChecksum) HashRow(row rowcodec.Row, buffer *[]byte) (rowHash uint64, err error) {
	for i, columnIndex := range c.columns {
		var hash uint64
		switch t, value := &c.Table.Columns[columnIndex].Type, row[columnIndex]; {
		case value == nil:
		case c.forms[i] == formRaw:
			hash = xxhash.Sum64(value)
		case isFloat(t):
			hash = ^math.Float64bits(rowcodec.DecodeFloat(value))
		case c.forms[i] == formNumber:
			*buffer = strconv.AppendUint((*buffer)[:0], rowcodec.DecodeUint(t, value), 10)
			hash = xxhash.Sum64(*buffer)
		case c.forms[i] == formTypedJSON:
			hash, err = hashDocument(value, buffer)
		default:
			*buffer, err = rowcodec.AppendText((*buffer)[:0], t, value)
			hash = xxhash.Sum64(*buffer)
		}
		if err != nil {
			return 0, err
		}
		rowHash = combineHashes(rowHash, hash)
	}
	return rowHash, nil
}

func hashDocument(document []byte, buffer *[]byte) (hash uint64, err error) {
	err = binaryjson.VisitDocument(document, func(root *binaryjson.Node) (err error) {
		*buffer, err = root.AppendText((*buffer)[:0])
		hash = xxhash.Sum64(*buffer) + sumStoredTypes(root)
		return err
	})
	return hash, err
}
