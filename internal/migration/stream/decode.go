package stream

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/rowcodec"
)

// decodedTransaction is a transaction, or one part of it, with its rows in the storage format.
type decodedTransaction struct {
	*binlog.Transaction
	// classified is set by the resolver if there is a Statement. decodeAgain clears it.
	classified *statement.Classified
	rows       []decodedRow
	// err is why the rows could not be decoded with the decoder's catalog.
	err error
}

// decodedRow is one logged insert, update or delete.
type decodedRow struct {
	table *catalog.Table
	// If the table is the parent of referential actions, either the follower executes them or the source has logged them.
	needsCascade, hasLoggedCascade bool
	// mayBeCascade means that the change may itself be a logged referential action.
	mayBeCascade bool
	// event is set in the first row of each.
	event *binlog.RowsEvent
	// before is absent for an insert, and after for a delete.
	before, after image
	// stored is the row at getKey in the decoder's view, or nil if there was none.
	stored       []byte
	isPrefetched bool
	// search is nil unless the table has row IDs and the decoder has searched its view for the before image.
	search *hashSearch
	// rowID is the hidden ID that a cluster has logged for the row, or 0.
	rowID uint64
}

// image is absent, or complete and encoded, or partial.
type image struct {
	encoded []byte
	partial *binlog.Image
	// key is nil in a table with row IDs, and in a partial after image.
	key []byte
}

func (i *image) exists() bool { return i.encoded != nil || i.partial != nil }

// getKey returns the key that the change reads first, or nil if that is not known yet.
func (r *decodedRow) getKey() []byte {
	if r.search != nil {
		return r.search.rowKey
	}
	if r.before.exists() {
		return r.before.key
	}
	return r.after.key
}

// arena hands out byte slices from shared allocations.
type arena struct{ free []byte }

func (a *arena) clone(data []byte) []byte {
	const blockSize = 32 << 10
	if len(data) > len(a.free) {
		if len(data) > blockSize/4 {
			return bytes.Clone(data)
		}
		a.free = make([]byte, blockSize)
	}
	clone := a.free[:len(data):len(data)]
	copy(clone, data)
	a.free = a.free[len(data):]
	return clone
}

// decoder holds the buffers that successive groups reuse.
type decoder struct {
	rows    binlog.RowsDecoder
	arena   arena
	scratch []byte
}

var decoderPool = sync.Pool{New: func() any { return new(decoder) }}

func decodeTransactions(transactions []decodedTransaction, options *Options, schema *catalog.Catalog) {
	d := decoderPool.Get().(*decoder)
	defer decoderPool.Put(d)
	eventCount := 0
	for index := range transactions {
		eventCount += len(transactions[index].RowsEvents)
	}
	rows := make([]decodedRow, 0, eventCount)
	for index := range transactions {
		transaction := &transactions[index]
		rows, transaction.err = d.appendRows(rows[len(rows):], transaction.RowsEvents, options, schema)
		transaction.rows = rows
	}
}

func (d *decoder) appendRows(rows []decodedRow, events []binlog.RowsEvent, options *Options, schema *catalog.Catalog) ([]decodedRow, error) {
	for index := range events {
		event := &events[index]
		name := getEventTableName(event)
		table, isSelected := schema.Table(name.Database, name.Name), options.IncludesTable(name)
		var err error
		switch {
		case options.omitsRows(name):
		case !isSelected || (table != nil && table.IsInvalid()):
			err = checkSkippedEvent(event, schema, options.Selection)
		case table == nil:
			err = &statement.Invalidation{Tables: []ddl.Name{name}, MayCascade: true, Cause: "the cluster has no table " + catalog.QuoteQualifiedName(name.Database, name.Name)}
		case table.IsCopiedWithoutSnapshot():
			err = newReplayFailure(table, errors.New("it was written during its copy, and its engine has no consistent snapshots"))
		default:
			if rows, err = d.appendEventRows(rows, event, table, hasReferentialActions(schema, table)); err != nil {
				err = convertDecodeError(table, err)
			}
		}
		if err != nil {
			return rows, err
		}
	}
	return rows, nil
}

func getEventTableName(event *binlog.RowsEvent) ddl.Name {
	return ddl.Name{Database: event.Table.Database, Name: event.Table.Name}
}

// checkSkippedEvent returns an Invalidation if event, whose rows are not decoded, may cascade to a table that the stream maintains.
func checkSkippedEvent(event *binlog.RowsEvent, schema *catalog.Catalog, selection source.Selection) error {
	if event.Operation == binlog.OperationInsert || !event.NeedsCascade() {
		return nil
	}
	type change struct {
		table    ddl.Name
		isDelete bool
	}
	changes := []change{{getEventTableName(event), event.Operation == binlog.OperationDelete}}
	for i := 0; i < len(changes); i++ {
		for _, reference := range statement.ListReferences(schema, changes[i].table) {
			action, child := reference.ForeignKey.OnUpdate, reference.Child
			if changes[i].isDelete {
				action = reference.ForeignKey.OnDelete
			}
			next := change{ddl.GetTableName(child), changes[i].isDelete && action == catalog.ActionCascade}
			if !action.ChangesChild() || !selection.IncludesTable(next.table) || slices.Contains(changes, next) {
				continue
			}
			if !child.IsInvalid() {
				return newReplayFailure(child, fmt.Errorf("a change may cascade from %s, whose rows the cluster lacks",
					catalog.QuoteQualifiedName(event.Table.Database, event.Table.Name)))
			}
			changes = append(changes, next)
		}
	}
	return nil
}

func convertDecodeError(table *catalog.Table, cause error) error {
	described := fmt.Errorf("table %s: %w", table.QualifiedName(), cause)
	switch {
	case errors.Is(cause, binlog.ErrSchemaMismatch):
		return newDivergence(table, described.Error())
	case errors.Is(cause, binlog.ErrUnsupported):
		return newReplayFailure(table, cause)
	default:
		return described
	}
}

func (d *decoder) appendEventRows(rows []decodedRow, event *binlog.RowsEvent, table *catalog.Table, isParent bool) ([]decodedRow, error) {
	if err := d.rows.Reset(event, table); err != nil {
		return rows, err
	}
	mayBeCascade := event.HasLoggedCascades() && slices.ContainsFunc(table.ForeignKeys, (*catalog.ForeignKey).ChangesChild)
	rowIDs := event.RowIDs()
	for rowIndex := 0; ; rowIndex++ {
		if hasRow, err := d.rows.Next(); !hasRow {
			return rows, err
		}
		row := decodedRow{table: table, needsCascade: isParent && event.NeedsCascade(), hasLoggedCascade: isParent && !event.NeedsCascade(), mayBeCascade: mayBeCascade}
		if event.Operation != binlog.OperationInsert {
			if !identifiesRow(table, &d.rows.Before) {
				return rows, fmt.Errorf("%w: the before image lacks a column of the table's key", binlog.ErrUnsupported)
			}
			row.before = d.convertImage(table, &d.rows.Before, true)
		}
		if event.Operation != binlog.OperationDelete {
			row.after = d.convertImage(table, &d.rows.After, false)
		}
		if rowIndex == 0 {
			row.event = event
		}
		if table.HasRowID() {
			row.rowID = rowIDs.Next()
		}
		rows = append(rows, row)
	}
}

func identifiesRow(table *catalog.Table, before *binlog.Image) bool {
	index := table.Primary
	if table.HasRowID() {
		index = table.RowHashIndex()
	}
	return before.IsComplete() || !slices.ContainsFunc(index.Parts, func(part catalog.IndexPart) bool { return !before.IsPresent(part.Column) })
}

func (d *decoder) convertImage(table *catalog.Table, decoded *binlog.Image, hasKeyColumns bool) image {
	var converted image
	if decoded.IsComplete() {
		d.scratch = rowcodec.AppendRow(d.scratch[:0], table, decoded.Row)
		converted.encoded, hasKeyColumns = d.arena.clone(d.scratch), true
	} else {
		converted.partial = new(decoded.Clone())
	}
	if hasKeyColumns && !table.HasRowID() {
		d.scratch = rowcodec.AppendPrimaryKey(d.scratch[:0], table, decoded.Row)
		converted.key = d.arena.clone(d.scratch)
	}
	return converted
}
