package binlog

import (
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Operation is what a rows event does to each of its rows.
type Operation uint8

// The operations.
const (
	OperationInsert Operation = iota + 1
	OperationUpdate
	OperationDelete
)

// Flags of a rows event.
const (
	rowsFlagStatementEnd       = 0x01
	rowsFlagNoForeignKeyChecks = 0x02
	rowsFlagNoUniqueChecks     = 0x04
	// rowsFlagSQLForeignKeys is set since MySQL 9.6 when cascaded changes are logged as rows.
	rowsFlagSQLForeignKeys = 0x10
	// rowsFlagNoConstraintChecks is MariaDB's check_constraint_checks = OFF. The stream checks no constraint.
	rowsFlagNoConstraintChecks = 0x80
	rowsFlagsKnown             = 0x1f
)

const valueOptionPartialJSON = 1

// RowsEvent holds the undecoded rows of one operation on one table.
type RowsEvent struct {
	Table     *TableMap
	Operation Operation
	// StatementTables are all tables that the event's statement has mapped, or nil if that is only Table. AppendRowsEvents omits them.
	StatementTables []*TableMap

	flags           uint16
	hasValueOptions bool
	extraData       []byte
	body            []byte // the column count, the column bitmaps and the rows
}

// NeedsCascade reports whether the applier must execute ON DELETE and ON UPDATE actions. It must
// not if the source had foreign key checks off, or logged the cascaded changes as rows.
func (e *RowsEvent) NeedsCascade() bool {
	return e.flags&(rowsFlagNoForeignKeyChecks|rowsFlagSQLForeignKeys) == 0
}

// IsUncheckedInsert reports whether the event inserts rows with both unique_checks and foreign_key_checks off.
func (e *RowsEvent) IsUncheckedInsert() bool {
	const flags = rowsFlagNoForeignKeyChecks | rowsFlagNoUniqueChecks
	return e.Operation == OperationInsert && e.flags&flags == flags
}

// HasLoggedCascades reports whether the source logs cascaded changes as rows.
func (e *RowsEvent) HasLoggedCascades() bool { return e.flags&rowsFlagSQLForeignKeys != 0 }

// Size returns the number of bytes that the event holds.
func (e *RowsEvent) Size() int { return len(e.body) }

func parseRowsEvent(header Header, body []byte, isMariaDB bool) (event RowsEvent, tableID uint64, err error) {
	fields := cursor{data: body}
	tableID, event.flags = fields.readUint(tableIDSize), uint16(fields.readUint(2))
	if header.Type >= EventWriteRows {
		event.extraData = fields.readBytes(fields.readUint(2) - 2) // The size includes itself.
	}
	switch header.Type {
	case EventWriteRows, EventWriteRowsV1:
		event.Operation = OperationInsert
	case EventDeleteRows, EventDeleteRowsV1:
		event.Operation = OperationDelete
	default:
		event.Operation, event.hasValueOptions = OperationUpdate, header.Type == EventPartialUpdateRows
	}
	if isMariaDB {
		event.flags &^= rowsFlagNoConstraintChecks
	}
	if event.flags&^rowsFlagsKnown != 0 {
		return RowsEvent{}, 0, newUnsupportedError("rows event has unknown flags %#x", event.flags)
	}
	event.body = fields.data
	return event, tableID, fields.check("rows event")
}

// Image is a row before or after a change, as far as the source logged it.
type Image struct {
	// Row is aligned with the table's columns; an absent column is nil. The slice is reused for
	// the next row, but the values stay valid and must not be modified.
	Row rowcodec.Row

	present      bitmap
	presentCount int
	diffColumns  []int
}

// IsPresent reports whether the source logged the column. Absent is not NULL.
func (i *Image) IsPresent(column int) bool { return i.present.isSet(column) }

// IsDiff reports whether the column's value is a list of JSON diffs, for ApplyJSONDiffs.
func (i *Image) IsDiff(column int) bool { return slices.Contains(i.diffColumns, column) }

// IsComplete reports whether Row has the whole value of every column.
func (i *Image) IsComplete() bool { return i.presentCount == len(i.Row) && len(i.diffColumns) == 0 }

// Clone returns an image that later calls of RowsDecoder.Next do not change. It shares the values.
func (i *Image) Clone() Image {
	return Image{slices.Clone(i.Row), i.present, i.presentCount, slices.Clone(i.diffColumns)}
}

// Resolve completes Row from base, which is the stored row for an update and the column defaults
// for an insert: absent columns take its values, and JSON diffs are applied to them.
func (i *Image) Resolve(base rowcodec.Row) error {
	for column := range i.Row {
		if !i.IsPresent(column) {
			i.Row[column] = base[column]
		}
	}
	for _, column := range i.diffColumns {
		document, err := ApplyJSONDiffs(base[column], i.Row[column])
		if err != nil {
			return fmt.Errorf("column %d: %w", column+1, err)
		}
		i.Row[column] = document
	}
	i.diffColumns = i.diffColumns[:0]
	return nil
}

func (i *Image) reset(fields *cursor, columnCount int) {
	i.Row = slices.Grow(i.Row[:0], columnCount)[:columnCount]
	i.present = fields.readBytes(uint64(getBitmapSize(columnCount)))
	i.presentCount, i.diffColumns = 0, i.diffColumns[:0]
	for column := 0; column < columnCount && !fields.isInvalid; column++ {
		if i.present.isSet(column) {
			i.presentCount++
		}
	}
}

// RowsDecoder iterates over the rows of an event without copying values. The zero value is ready
// for Reset. Each goroutine needs its own.
type RowsDecoder struct {
	// Before is valid for updates and deletes, After for inserts and updates.
	Before, After Image

	event   *RowsEvent
	binding *binding
	fields  cursor
	// hasEmptyRow marks an insert of only default values, which takes no bytes in a minimal image.
	hasEmptyRow bool
	// padding is unused, zeroed memory for BINARY values. It is never reused, so they stay valid.
	padding []byte
}

// Reset starts on the rows of event, after validating its table map against table.
func (d *RowsDecoder) Reset(event *RowsEvent, table *catalog.Table) (err error) {
	d.event, d.fields, d.hasEmptyRow = event, cursor{}, false
	if d.binding, err = event.Table.bindTable(table); err != nil {
		return err
	}
	fields := cursor{data: event.body}
	columnCount := len(table.Columns)
	if actual := fields.readPackedUint(); actual != uint64(columnCount) {
		return newCorruptError("rows event has %d columns, its table map has %d", actual, columnCount)
	}
	if event.Operation != OperationInsert {
		d.Before.reset(&fields, columnCount)
	}
	if event.Operation != OperationDelete {
		d.After.reset(&fields, columnCount)
	}
	switch {
	case fields.isInvalid:
	case event.Operation == OperationInsert && d.After.presentCount == 0:
		d.hasEmptyRow, fields.isInvalid = true, len(fields.data) > 0
	case event.Operation != OperationInsert && d.Before.presentCount == 0:
		fields.isInvalid = true
	}
	if err := fields.check("rows event"); err != nil {
		d.hasEmptyRow = false
		return err
	}
	d.fields = fields
	return nil
}

// Next decodes the next row into Before and After. It returns false after the last one.
func (d *RowsDecoder) Next() (bool, error) {
	if len(d.fields.data) == 0 && !d.hasEmptyRow {
		return false, nil
	}
	d.hasEmptyRow = false
	if d.event.Operation != OperationInsert {
		d.decodeImage(&d.Before)
	}
	if d.event.Operation != OperationDelete {
		var diffFlags bitmap
		if d.event.hasValueOptions {
			options := d.fields.readPackedUint()
			if options > valueOptionPartialJSON {
				return false, newUnsupportedError("row has unknown value options %#x", options)
			}
			diffFlags = d.fields.readBytes(options * uint64(getBitmapSize(d.binding.jsonColumnCount)))
		}
		d.decodeImage(&d.After)
		d.findDiffColumns(diffFlags)
	}
	if d.fields.isInvalid {
		return false, d.fields.check("row of table " + d.binding.table.QualifiedName())
	}
	return true, nil
}

func (d *RowsDecoder) decodeImage(image *Image) {
	nullFlags := bitmap(d.fields.readBytes(uint64(getBitmapSize(image.presentCount))))
	if d.fields.isInvalid {
		return
	}
	presentIndex := -1
	for column := range image.Row {
		image.Row[column] = nil
		if !image.present.isSet(column) {
			continue
		}
		if presentIndex++; nullFlags.isSet(presentIndex) {
			continue
		}
		format := &d.binding.formats[column]
		size := uint64(format.size)
		if format.prefixSize > 0 {
			if size = d.fields.readUint(uint64(format.prefixSize)); size > uint64(format.size) {
				d.fields = cursor{isInvalid: true}
			}
		}
		value := d.fields.readBytes(size)
		if format.isPadded && len(value) < format.size {
			value = d.padValue(value, format.size)
		}
		image.Row[column] = value
	}
}

func (d *RowsDecoder) padValue(value []byte, size int) []byte {
	const paddingBlockSize = 16 << 10
	if len(d.padding) < size {
		d.padding = make([]byte, max(size, paddingBlockSize))
	}
	padded := d.padding[:size:size]
	d.padding = d.padding[size:]
	copy(padded, value)
	return padded
}

// findDiffColumns reads diffFlags, which has one bit per JSON column, present or not.
func (d *RowsDecoder) findDiffColumns(diffFlags bitmap) {
	d.After.diffColumns = d.After.diffColumns[:0]
	if len(diffFlags) == 0 {
		return
	}
	jsonIndex := 0
	for column, format := range d.binding.formats {
		if format.code != typeJSON {
			continue
		}
		if diffFlags.isSet(jsonIndex) && d.After.Row[column] != nil {
			d.After.diffColumns = append(d.After.diffColumns, column)
		}
		jsonIndex++
	}
}
