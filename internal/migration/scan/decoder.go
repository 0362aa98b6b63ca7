package scan

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/types/rowcodec"
)

// cellForm says how a column is selected so that its value arrives exactly.
type cellForm uint8

const (
	formText cellForm = iota
	// formRaw is a cell that already is the rowcodec.Value.
	formRaw
	// formNumber is the index of an ENUM or the bits of a SET, whose labels may be ambiguous.
	formNumber
	// formTypedJSON is the cells of a jsonDecoder.
	formTypedJSON
)

// decoder turns result rows into values without allocating, except for JSON that needs retyping.
type decoder struct {
	table   *catalog.Table
	columns []int
	forms   []cellForm
	// cellCounts has the number of cells of each of columns.
	cellCounts []int
	samplers   samplersByColumn
	selectList string
	row        rowcodec.Row
	// isExact is false if the cells of the last row lacked the type of a value in a document.
	isExact bool
	// inexactColumns has the positions of those documents.
	inexactColumns []int
	server         *profile.Profile
	buffer         []byte
	// text is the buffer of checkValue.
	text []byte
}

// newDecoder returns a decoder of the columns at the given positions. The others stay NULL. Without samplers, only a large document is inexact.
func newDecoder(table *catalog.Table, columns []int, server *profile.Profile, samplers samplersByColumn, formatTypes typesFormatter) *decoder {
	d := &decoder{table: table, columns: columns, server: server, samplers: samplers, row: make(rowcodec.Row, len(table.Columns))}
	expressions := make([]string, len(columns))
	for i, columnIndex := range columns {
		column := &table.Columns[columnIndex]
		expression, form, cellCount := formatColumn(column), formText, 1
		switch kind := column.Type.Kind; {
		case kind == catalog.KindFloat || (kind == catalog.KindDouble && (column.Type.Precision > 0 || column.Type.ZeroFill)):
			// MySQL prints these rounded, and ZEROFILL puts zeros before the sign of a negative zero.
			expression = server.FormatDoubleCast(expression)
		case kind.HasLabels():
			expression, form = "CAST("+expression+" AS UNSIGNED)", formNumber
		case kind == catalog.KindJSON && server.IsCluster:
			expression, form = "TRANSLOAD_JSON_BINARY("+expression+")", formRaw
		case kind == catalog.KindJSON:
			cells := d.newJSONDecoder(columnIndex).formatCells(expression, server, formatTypes)
			expression, form, cellCount = strings.Join(cells, ", "), formTypedJSON, len(cells)
		case kind.IsString() && kind != catalog.KindChar && kind != catalog.KindBinary:
			form = formRaw
		}
		expressions[i], d.forms, d.cellCounts = expression, append(d.forms, form), append(d.cellCounts, cellCount)
	}
	d.selectList = strings.Join(expressions, ", ")
	return d
}

func (d *decoder) newJSONDecoder(index int) jsonDecoder {
	return jsonDecoder{sampler: d.samplers[index]}
}

// newRowDecoder returns a decoder of whole rows. It does not select a virtual column without a stored value, whose expression may fail.
func newRowDecoder(table *catalog.Table, server *profile.Profile, samplers samplersByColumn, formatTypes typesFormatter) *decoder {
	var columns []int
	row := make(rowcodec.Row, len(table.Columns))
	for columnIndex := range table.Columns {
		if table.HasStoredValue(columnIndex) {
			columns = append(columns, columnIndex)
		} else {
			row[columnIndex] = rowcodec.GetImplicitDefault(&table.Columns[columnIndex])
		}
	}
	d := newDecoder(table, columns, server, samplers, formatTypes)
	d.row = row
	return d
}

// countCells returns the number of cells in a result row.
func (d *decoder) countCells() (cellCount int) {
	for _, count := range d.cellCounts {
		cellCount += count
	}
	return cellCount
}

// decode returns a row that is valid until the next call, and as long as cells are.
func (d *decoder) decode(cells [][]byte) (rowcodec.Row, error) {
	// Earlier values stay valid when the buffer grows, because they keep the old array.
	d.buffer, d.isExact, d.inexactColumns = d.buffer[:0], true, nil
	for i, columnIndex := range d.columns {
		column, cell, columnCells := &d.table.Columns[columnIndex], cells[0], cells[:d.cellCounts[i]]
		cells = cells[len(columnCells):]
		if cell == nil || d.forms[i] == formRaw {
			d.row[columnIndex] = cell
			continue
		}
		if d.forms[i] == formTypedJSON && len(cell) == 0 {
			return nil, fmt.Errorf("read column %s of %s: the source sent no text for a document of %s bytes, because that text exceeds "+
				"its max_allowed_packet; raise that global variable, and run `transload migrate resume`", catalog.QuoteIdentifier(column.Name), d.table.QualifiedName(), columnCells[1])
		}
		start := len(d.buffer)
		var err error
		switch d.forms[i] {
		case formNumber:
			var number uint64
			number, err = strconv.ParseUint(string(cell), 10, 64)
			d.buffer = rowcodec.AppendUint(d.buffer, &column.Type, number)
		case formTypedJSON:
			var isExact bool
			if d.server.HasLegacyJSON {
				columnCells = append([][]byte{escapeControlCharacters(cell)}, columnCells[1:]...)
			}
			if d.buffer, isExact, err = d.newJSONDecoder(columnIndex).appendDocument(d.buffer, columnCells); !isExact {
				d.isExact, d.inexactColumns = false, append(d.inexactColumns, columnIndex)
			} else if err == nil {
				err = d.newJSONDecoder(columnIndex).checkTypes(d.buffer[start:], columnCells)
			}
		default:
			d.buffer, err = rowcodec.ParseStoredText(d.buffer, &column.Type, cell)
		}
		if err == nil {
			err = d.checkValue(&column.Type, d.forms[i], d.buffer[start:], cell)
		}
		if err != nil {
			return nil, fmt.Errorf("read column %s of %s: %w", catalog.QuoteIdentifier(column.Name), d.table.QualifiedName(), err)
		}
		d.row[columnIndex] = d.buffer[start:len(d.buffer):len(d.buffer)]
	}
	return d.row, nil
}

// newCellVisitor returns a function that decodes a result row and passes it to visit. The table must have a primary key.
func (d *decoder) newCellVisitor(visit rowVisitor) func(cells [][]byte) error {
	return func(cells [][]byte) error {
		row, err := d.decode(cells)
		if err != nil {
			return err
		}
		return visit(rowcodec.AppendPrimaryKey(nil, d.table, row), row)
	}
}
