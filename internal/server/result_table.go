package server

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/engine"
)

type column struct {
	name      string
	valueType wire.Type
	// isEmptyNull sends an empty value as NULL.
	isEmptyNull bool
}

func newTextColumn(name string) column { return column{name: name, valueType: wire.TypeVarChar} }

func writeTable(writer engine.ResultWriter, columns []column, rows ...[]string) error {
	fields := make([]*wire.Field, len(columns))
	for index, column := range columns {
		fields[index] = &wire.Field{Name: column.name, Type: column.valueType, Charset: uint32(catalog.CollationBinary), ColumnLength: 1 << 24}
		if column.valueType == wire.TypeVarChar {
			fields[index].Charset = uint32(catalog.CollationDefault)
		}
	}
	err := writer.WriteFields(fields)
	values := make([]wire.Value, len(columns))
	for index := 0; index < len(rows) && err == nil; index++ {
		for columnIndex, text := range rows[index] {
			if values[columnIndex] = wire.NewValue(columns[columnIndex].valueType, []byte(text)); text == "" && columns[columnIndex].isEmptyNull {
				values[columnIndex] = wire.Value{}
			}
		}
		err = writer.WriteRow(values)
	}
	return err
}
