package engine

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// maxRetainedRowBuffer is the largest buffer that an idle session keeps.
const maxRetainedRowBuffer = 64 << 10

var nullValue = sqlvalue.Value{Type: sqlvalue.TypeNull}

// resultColumns tells how the rows of a query become a result set.
type resultColumns struct {
	schema []binder.Column
	fields []*wire.Field
	// direct is executor.Query.Direct.
	direct []executor.Origin
}

func (s *Session) newResultColumns(schema []binder.Column) resultColumns {
	columns := resultColumns{schema: schema}
	for i := range schema {
		columns.fields = append(columns.fields, newField(&schema[i], s.values.ResultCollation))
	}
	return columns
}

// withNames returns c, or a copy in which the columns with the indexes in names have those names.
func (c *resultColumns) withNames(names map[int]string) *resultColumns {
	if names == nil {
		return c
	}
	renamed := *c
	renamed.fields = slices.Clone(c.fields)
	for index, name := range names {
		renamed.fields[index] = new(*c.fields[index])
		renamed.fields[index].Name = name
	}
	return &renamed
}

// rowBuffer is reused for each row that a session sends.
type rowBuffer struct {
	text   []byte
	values []wire.Value
}

func wrapWriterError(err error) error {
	if err != nil {
		return writerError{err}
	}
	return nil
}

// checkRowMemory accounts for the text and the packet of a large row, which repeat a value for each column that shows it.
func (s *Session) checkRowMemory(columns *resultColumns, row expression.Row) error {
	size := expression.EstimateRowSize(row)
	for _, origin := range columns.direct {
		if origin.Table != nil {
			size += len(s.scans.DirectRow[origin.Index])
		}
	}
	return s.values.Memory.Check(2 * size)
}

func (s *Session) writeRow(writer ResultWriter, columns *resultColumns, row expression.Row, isFirst bool) (err error) {
	text, values := s.output.text[:0], s.output.values[:0]
	if text == nil {
		text = []byte{}
	}
	if err := s.checkRowMemory(columns, row); err != nil {
		return err
	}
	for i, field := range columns.fields {
		start, value := len(text), row[i]
		var cell rowcodec.Value
		var stored *catalog.Type
		// A stored cell is formatted directly, without becoming a Go value.
		if columns.direct != nil && columns.direct[i].Table != nil {
			value, cell, stored = nil, s.scans.DirectRow[columns.direct[i].Index], columns.direct[i].Type()
			if cell != nil && field.Type.IsFloat() && writer.IsBinary() {
				value, cell = rowcodec.DecodeFloat(cell), nil
			}
		}
		switch number, isFloat := value.(float64); {
		case cell != nil && s.values.IsSentUnchanged(stored):
			values = append(values, wire.NewValue(field.Type, cell))
			continue
		case cell != nil:
			text, err = s.values.AppendResultCell(text, stored, cell)
		case value == nil:
			values = append(values, wire.Value{})
			continue
		case isFloat && writer.IsBinary():
			text = scalar.AppendDouble(text, number)
		default:
			text, err = s.values.AppendResultValue(text, value, cmp.Or(columns.schema[i].SentType, columns.schema[i].Type))
		}
		if err != nil {
			return err
		}
		values = append(values, wire.NewValue(field.Type, text[start:]))
	}
	if isFirst {
		err = writer.WriteFields(s.encodeFields(columns.fields))
	}
	if err == nil {
		err = writer.WriteRow(values)
	}
	clear(values)
	if s.output.values = values; cap(text) <= maxRetainedRowBuffer {
		s.output.text = text
	}
	return wrapWriterError(err)
}

// sendListing sends rows as a result set with the columns that systemtable.ParseColumnList makes of names.
func (s *Session) sendListing(f *frame, names string, rows ...expression.Row) error {
	if f.writer == nil {
		return errResultSetNotAllowed
	}
	columns := s.newResultColumns(systemtable.ParseColumnList("", names))
	err := wrapWriterError(f.writer.WriteFields(s.encodeFields(columns.fields)))
	for i := 0; i < len(rows) && err == nil; i++ {
		err = s.writeRow(f.writer, &columns, rows[i], false)
	}
	s.counters.RowCount = -1
	return err
}
