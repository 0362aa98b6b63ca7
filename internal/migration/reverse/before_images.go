package reverse

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/types/rowcodec"
)

// transactionStream is the part of source.BinlogStream that an imageReader needs.
type transactionStream interface {
	Next() (*binlog.Transaction, error)
	Close()
}

// imageReader iterates over the before images of a binlog, in the tables whose rows an applier finds by a key.
type imageReader struct {
	stream transactionStream
	// part is nil between transactions. eventIndex is that of its next rows event.
	part       *binlog.Transaction
	eventIndex int
	// table is nil unless decoder has an event of it.
	table   *catalog.Table
	decoder binlog.RowsDecoder
	// lastNumber is the GTID number up to which the images of later transactions follow those of the current one.
	lastNumber uint64
	// isIdle means that the last result of startTransaction was a heartbeat of a server with nothing more to send.
	isIdle bool
}

// startTransaction reads one result of the stream. It returns the zero value unless that begins a transaction.
func (r *imageReader) startTransaction() (gtid.GTID, error) {
	r.part, r.eventIndex, r.table = nil, 0, nil
	part, err := r.stream.Next()
	if r.isIdle = err == nil && part.IsIdle; err != nil || part.Kind == binlog.KindHeartbeat || part.IsContinuation {
		return gtid.GTID{}, err
	}
	r.part = part
	return part.GTID, nil
}

// readImage sets table and decoder.Before to the transaction's next image, or returns false. It skips the events whose
// table has no longer that definition in schema.
func (r *imageReader) readImage(schema *catalog.Catalog) (hasImage bool, err error) {
	for r.part != nil {
		switch {
		case r.table != nil:
			if hasImage, err = r.decoder.Next(); hasImage || err != nil {
				return hasImage, err
			}
			r.table = nil
		case r.eventIndex < len(r.part.RowsEvents):
			event := &r.part.RowsEvents[r.eventIndex]
			r.eventIndex++
			table := schema.Table(event.Table.Database, event.Table.Name)
			if event.Operation != binlog.OperationInsert && table != nil && !table.HasRowID() && r.decoder.Reset(event, table) == nil {
				r.table = table
			}
		case r.part.HasMore:
			r.eventIndex = 0
			if r.part, err = r.stream.Next(); err != nil {
				return false, err
			}
		case r.part.GTID.Number < r.lastNumber:
			for r.part = nil; r.part == nil; {
				if _, err := r.startTransaction(); err != nil {
					return false, err
				}
			}
		default:
			r.part = nil
		}
	}
	return false, nil
}

// containsImage advances r, which reads the cluster's transaction, to the row of the image of onSource. It reports whether both are equal.
// The source logs the same rows in the same order, but omits those that it has skipped or left unchanged.
func (r *imageReader) containsImage(schema *catalog.Catalog, onSource *imageReader) (bool, error) {
	table, actual := onSource.table, &onSource.decoder.Before
	for {
		if hasImage, err := r.readImage(schema); !hasImage {
			return false, err
		} else if r.table.ID == table.ID && len(r.decoder.Before.Row) == len(actual.Row) && rowcodec.EqualParts(table.Primary, r.decoder.Before.Row, actual.Row) {
			break
		}
	}
	for index, expected := range r.decoder.Before.Row {
		// MySQL does not always compute a virtual column.
		if column := &table.Columns[index]; !column.IsVirtual() && actual.IsPresent(index) && r.decoder.Before.IsPresent(index) && !rowcodec.Equal(&column.Type, expected, actual.Row[index]) {
			return false, nil
		}
	}
	return true, nil
}
