package load

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/dump"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/types/rowcodec"
)

// IsExactInDump reports whether a dump has the exact values of table. Any other table is copied from
// the source after the dump is loaded.
func IsExactInDump(table *catalog.Table) bool {
	// A client that converts a definition, as mydumper does, receives a character beyond U+FFFF as a question mark.
	if slices.ContainsFunc(table.ListExpressions(), func(expression *string) bool { return strings.Contains(*expression, "?") }) {
		return false
	}
	return !slices.ContainsFunc(table.Columns, func(column catalog.Column) bool {
		switch t := &column.Type; {
		case source.MayBePrintedInexactly(column):
			return true
		case column.Generated != nil || column.Invisible:
			// Dumps omit these values.
			return true
		case t.Kind == catalog.KindFloat || t.Kind == catalog.KindJSON || (t.Kind == catalog.KindDouble && t.Precision > 0):
			// It rounds these numbers, and drops the types inside JSON.
			return true
		case t.Kind.HasLabels():
			// The text of a value does not tell equal labels apart, or an empty label from the empty value.
			distinct := map[string]bool{}
			for _, label := range t.Labels {
				distinct[string(rowcodec.GetTextSortKey(catalog.CollationDefault, []byte(label)))] = true
			}
			return slices.Contains(t.Labels, "") || len(distinct) < len(t.Labels)
		case t.Kind.IsText():
			return !source.SurvivesUTF8(t.Collation.CharsetName())
		default:
			return false
		}
	})
}

func (l *loader) loadBatch(ctx context.Context, queue *chunkQueue, table *catalog.Table, batch *dump.Batch) error {
	indexes, err := findBatchColumns(table, batch.Columns)
	if err != nil {
		return err
	}
	// Dumps usually list rows in key order, which needs no sort.
	isSorted := true
	c := newChunk(l.epoch, table, isSorted)
	row := make(rowcodec.Row, len(table.Columns))
	var key, previousKey []byte
	var converter cellConverter
	err = batch.VisitRows(func(cells []dump.Cell) error {
		if len(cells) != len(indexes) {
			return fmt.Errorf("row has %d values, but table %s has %d columns", len(cells), table.QualifiedName(), len(indexes))
		}
		converter.buffer = converter.buffer[:0]
		for i, cell := range cells {
			column := &table.Columns[indexes[i]]
			if row[indexes[i]], err = converter.convert(column, cell); err != nil {
				return fmt.Errorf("column %s: %w", catalog.QuoteIdentifier(column.Name), err)
			}
		}
		if table.HasRowID() {
			return c.addRow(nil, row)
		}
		previousKey, key = key, rowcodec.AppendPrimaryKey(previousKey[:0], table, row)
		if isSorted && bytes.Compare(key, previousKey) <= 0 {
			sorted := c
			isSorted = false
			c = newChunk(l.epoch, table, isSorted)
			if err := queue.add(ctx, sorted); err != nil {
				return err
			}
		}
		return c.addRow(key, row)
	})
	if err != nil {
		c.close()
		return err
	}
	return queue.add(ctx, c)
}

// findBatchColumns returns the position of each named column; names must be empty or list every column once.
func findBatchColumns(table *catalog.Table, names []string) ([]int, error) {
	if names == nil {
		for _, column := range table.Columns {
			names = append(names, column.Name)
		}
	}
	indexes, _ := table.FindColumns(names)
	distinct := map[int]bool{}
	for _, index := range indexes {
		distinct[index] = true
	}
	if len(indexes) != len(table.Columns) || len(distinct) != len(indexes) {
		return nil, fmt.Errorf("the dump lists the columns %q for table %s, which are not exactly its columns", names, table.QualifiedName())
	}
	return indexes, nil
}

// cellConverter turns the cells of one row into values, which stay valid until buffer is truncated.
type cellConverter struct{ buffer, transcoded []byte }

func (c *cellConverter) convert(column *catalog.Column, cell dump.Cell) (rowcodec.Value, error) {
	t, text := &column.Type, cell.Data
	switch {
	case cell.Kind == dump.CellNull && column.Nullable:
		return nil, nil
	case cell.Kind == dump.CellNull:
		return nil, errNullValue
	case cell.Kind == dump.CellNumber && t.Kind == catalog.KindBit:
		number, err := strconv.ParseUint(string(text), 10, 64)
		if err != nil {
			return nil, err
		}
		c.transcoded = binary.BigEndian.AppendUint64(c.transcoded[:0], number)
		text = c.transcoded
	case cell.Kind == dump.CellUTF8 && (t.Kind.IsText() || t.Kind.HasLabels()):
		isExact := utf8.Valid(text)
		if isExact && (t.Kind.HasLabels() || t.Collation.MaxBytesPerCharacter() != utf8.UTFMax) {
			c.transcoded, isExact = rowcodec.Transcode(c.transcoded[:0], t.Collation, catalog.CollationDefault, text)
			text = c.transcoded
		}
		if !isExact {
			return nil, fmt.Errorf("the value is not UTF-8 text that %s can hold; the dump may have been re-encoded", t.Collation.CharsetName())
		}
	}
	start := len(c.buffer)
	buffer, err := rowcodec.ParseStoredText(c.buffer, t, text)
	if err != nil {
		return nil, err
	}
	c.buffer = buffer
	return buffer[start:len(buffer):len(buffer)], nil
}

var errNullValue = errors.New("NULL in a NOT NULL column")
