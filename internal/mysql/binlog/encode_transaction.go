package binlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// rowsEventSize is the size at which a rows event ends, as binlog_row_event_max_size does.
	rowsEventSize = 8 << 10
	// maxGTIDEventSize allows for the longest encoding of the transaction's length.
	maxGTIDEventSize = HeaderSize + 1 + 16 + 8 + 17 + 7 + 9 + 4 + ChecksumSize
	// maxIdleBufferSize bounds the memory that is kept between transactions.
	maxIdleBufferSize = 4 << 20
	// maxEncodedTableCount bounds the cache of table maps, which dropped tables would otherwise grow.
	maxEncodedTableCount = 16384
)

// LogicalClock tells a replica which transactions it may apply in parallel.
type LogicalClock struct {
	// SequenceNumber counts the transactions of a file from 1.
	SequenceNumber uint64
	// LastCommitted is the SequenceNumber of the last transaction that must be applied before this one.
	LastCommitted uint64
}

// pendingTransaction holds events whose positions and checksums are not yet set. They start at
// maxGTIDEventSize in buffer, because the GTID event before them holds their total size.
type pendingTransaction struct {
	id           gtid.GTID
	commitTime   time.Time
	hasStatement bool
	// gtidFlags are those of the GTID event, and eventTime is the timestamp of all events.
	gtidFlags byte
	eventTime time.Time
	// hasRows is false until the first rows event.
	hasRows bool
	buffer  []byte
	// writtenSize counts the events that WriteFinishedEvents has removed from buffer.
	writtenSize int64

	// The rows event that is still open starts at rowsStart. table is nil if there is none.
	table     *encodedTable
	operation Operation
	rowsStart int
	// nextRowID is the hidden row ID that the open event implies for its next insert, or 0.
	nextRowID uint64
	// rowIDs are those of the open event's updates or deletes.
	rowIDs rowIDRuns
}

// Begin starts the transaction id, which has no tag. One call of AddStatement or any number of
// calls of AddRow follow, and then Commit.
func (e *Encoder) Begin(id gtid.GTID, commitTime time.Time) {
	buffer := e.pending.buffer
	if buffer == nil {
		buffer = make([]byte, 0, 2*rowsEventSize)
	}
	e.pending = pendingTransaction{id: id, commitTime: commitTime, eventTime: commitTime, buffer: buffer[:maxGTIDEventSize]}
	e.appendQuery(beginStatusVariables, "", "BEGIN", flagSuppressUse)
}

// AddStatement makes the transaction a DDL or account statement, which has no BEGIN.
func (e *Encoder) AddStatement(statement *Statement) {
	e.pending.hasStatement, e.pending.buffer = true, e.pending.buffer[:maxGTIDEventSize]
	e.pending.gtidFlags, e.pending.eventTime = gtidFlagHasStatement, cmp.Or(statement.Time, e.pending.commitTime)
	var flags uint16
	if statement.SuppressesUse {
		flags = flagSuppressUse
	}
	e.appendQuery(appendStatusVariables(nil, statement), statement.Database, statement.SQL, flags)
}

// MarkFollowsSource sets GTIDEvent.FollowsSource.
func (e *Encoder) MarkFollowsSource() { e.pending.gtidFlags |= gtidFlagFollowsSource }

// MarkContinuesCommit sets GTIDEvent.ContinuesCommit.
func (e *Encoder) MarkContinuesCommit() { e.pending.gtidFlags |= gtidFlagContinuesCommit }

// MarkContinued sets GTIDEvent.IsContinued.
func (e *Encoder) MarkContinued() { e.pending.gtidFlags |= gtidFlagIsContinued }

// SetRowSettings makes a replica apply the following rows under timeZone and sqlMode. Only a Query event carries settings: BEGIN, or
// after the first row a SAVEPOINT, which ends the statement.
func (e *Encoder) SetRowSettings(timeZone string, sqlMode uint64) {
	text := "SAVEPOINT `settings`"
	if e.endRowsEvent(true); !e.pending.hasRows {
		text, e.pending.buffer = "BEGIN", e.pending.buffer[:maxGTIDEventSize]
	}
	e.pending.table = nil
	// The zone comes first, because MySQL 5.7 ignores whatever follows a variable that it does not know.
	variables := append([]byte{statusTimeZone, byte(len(timeZone))}, timeZone...)
	e.appendQuery(appendStatusVariables(variables, &Statement{SQLMode: sqlMode}), "", text, flagSuppressUse)
}

// AddRow adds one change. before is nil for an insert, and after is nil for a delete.
//
// The events tell a replica not to check foreign keys, so that it does not repeat cascades: the
// caller adds each cascaded change as a row.
func (e *Encoder) AddRow(table *catalog.Table, before, after rowcodec.Row) {
	e.pending.nextRowID = 0
	e.addRow(table, before, after, false)
}

func (e *Encoder) addRow(table *catalog.Table, before, after rowcodec.Row, startsEvent bool) {
	operation := OperationUpdate
	if before == nil {
		operation = OperationInsert
	} else if after == nil {
		operation = OperationDelete
	}
	pending := &e.pending
	isSameTable := pending.table != nil && pending.table.table == table
	if startsEvent || !isSameTable || pending.operation != operation || len(pending.buffer)-pending.rowsStart >= rowsEventSize {
		e.endRowsEvent(!isSameTable)
		if !isSameTable {
			pending.table = e.getEncodedTable(table)
			start := e.startEvent(EventTableMap, 0)
			pending.buffer = endEvent(append(pending.buffer, pending.table.tableMap...), start)
		}
		e.startRowsEvent(operation)
	}
	if before != nil {
		pending.buffer = pending.table.appendBeforeImage(pending.buffer, before)
	}
	if after != nil {
		pending.buffer = appendImage(pending.buffer, pending.table.formats, after)
	}
}

// Commit returns the events of the transaction, which starts at position in its file. The result
// is valid until the next Begin.
func (e *Encoder) Commit(clock LogicalClock, position int64) []byte {
	defer e.releaseLargeBuffer()
	e.endTransaction()
	events := e.prependGTIDEvent(clock)
	sealEvents(events, position)
	return events
}

// WriteFinishedEvents moves the complete events of the transaction, which starts at position, from memory to file. The
// transaction must then end with CommitTo.
func (e *Encoder) WriteFinishedEvents(file io.WriterAt, position int64) error {
	pending := &e.pending
	end := len(pending.buffer)
	if pending.table != nil {
		end, pending.rowsStart = pending.rowsStart, maxGTIDEventSize
	}
	events := pending.buffer[maxGTIDEventSize:end]
	position += maxGTIDEventSize + pending.writtenSize
	sealEvents(events, position)
	_, err := file.WriteAt(events, position)
	pending.writtenSize += int64(len(events))
	pending.buffer = append(pending.buffer[:maxGTIDEventSize], pending.buffer[end:]...)
	return err
}

// CommitTo is Commit for a transaction that is written to file in parts. It returns the size of all its events.
func (e *Encoder) CommitTo(file io.WriterAt, clock LogicalClock, position int64) (size int64, err error) {
	defer e.releaseLargeBuffer()
	e.endTransaction()
	if err := e.WriteFinishedEvents(file, position); err != nil {
		return 0, err
	}
	event := e.prependGTIDEvent(clock)
	sealEvents(event, position)
	_, err = file.WriteAt(event, position)
	return maxGTIDEventSize + e.pending.writtenSize, err
}

func (e *Encoder) endTransaction() {
	switch pending := &e.pending; {
	case pending.gtidFlags&gtidFlagFollowsSource != 0:
		// MySQL's per-database workers reject an XID event in a transaction without a table.
		e.appendQuery(beginStatusVariables, "", "COMMIT", flagSuppressUse)
	case !pending.hasStatement:
		e.endRowsEvent(true)
		start := e.startEvent(EventXID, 0)
		pending.buffer, pending.table = endEvent(appendUint(pending.buffer, pending.id.Number, 8), start), nil
	}
}

func (e *Encoder) releaseLargeBuffer() {
	if cap(e.pending.buffer) > maxIdleBufferSize {
		e.pending.buffer = nil
	}
}

func (e *Encoder) buildHeader(eventType EventType, flags uint16) Header {
	return Header{Timestamp: uint32(e.pending.eventTime.Unix()), Type: eventType, ServerID: e.serverID, Flags: flags}
}

func (e *Encoder) startEvent(eventType EventType, flags uint16) (start int) {
	start = len(e.pending.buffer)
	e.pending.buffer = startEvent(e.pending.buffer, e.buildHeader(eventType, flags))
	return start
}

func (e *Encoder) prependGTIDEvent(clock LogicalClock) []byte {
	const logicalClockType = 2
	pending := &e.pending
	var scratch [maxGTIDEventSize + 8]byte
	event := append(startEvent(scratch[:0], e.buildHeader(EventGTID, 0)), pending.gtidFlags)
	event = append(appendUint(append(event, pending.id.UUID[:]...), pending.id.Number, 8), logicalClockType)
	event = appendUint(appendUint(event, clock.LastCommitted, 8), clock.SequenceNumber, 8)
	event = appendUint(event, uint64(pending.commitTime.UnixMicro()), 7)

	if pending.writtenSize > 0 {
		// The later events already have their positions, which leave room for the longest encoding of the length.
		const eightByteLengthMarker = 0xfe
		event = appendUint(append(event, eightByteLengthMarker), uint64(maxGTIDEventSize+pending.writtenSize), 8)
	} else {
		// The length includes its own encoding.
		otherSize := uint64(len(pending.buffer) - maxGTIDEventSize + len(event) + 4 + ChecksumSize)
		lengthStart := len(event)
		for lengthSize := -1; lengthSize != len(event)-lengthStart; {
			lengthSize = len(event) - lengthStart
			event = wire.AppendLength(event[:lengthStart], otherSize+uint64(lengthSize))
		}
	}
	event = endEvent(appendUint(event, serverVersionNumber, 4), 0)

	events := pending.buffer[maxGTIDEventSize-len(event):]
	copy(events, event)
	return events
}

var beginStatusVariables = appendStatusVariables(nil, &Statement{})

func appendStatusVariables(dst []byte, statement *Statement) []byte {
	const defaultCollation = 255 // utf8mb4_0900_ai_ci
	appendCollation := func(dst []byte, collation catalog.Collation) []byte {
		if collation == 0 {
			collation = defaultCollation
		}
		return binary.LittleEndian.AppendUint16(dst, uint16(collation))
	}
	appendString := func(dst []byte, text string) []byte { return append(append(dst, byte(len(text))), text...) }

	var options uint64
	if statement.DisableForeignKeyChecks {
		options = optionNoForeignKeyChecks
	}
	dst = appendUint(append(dst, statusFlags), options, 4)
	dst = appendUint(append(dst, statusSQLMode), statement.SQLMode, 8)
	dst = appendString(append(dst, statusCatalog), "std")
	dst = appendCollation(append(dst, statusCharacterSets), catalog.Collation(statement.ClientCollation))
	dst = appendCollation(appendCollation(dst, statement.Collation), statement.ServerCollation)
	dst = appendCollation(append(dst, statusUTF8MB4Collation), catalog.Collation(statement.UTF8MB4Collation))
	if statement.SQL == "" {
		return dst
	}
	if statement.AutoIncrementIncrement > 1 || statement.AutoIncrementOffset > 1 {
		dst = appendUint(appendUint(append(dst, statusAutoIncrement), uint64(max(statement.AutoIncrementIncrement, 1)), 2), uint64(max(statement.AutoIncrementOffset, 1)), 2)
	}
	if statement.TimeZone != "" {
		dst = appendString(append(dst, statusTimeZone), statement.TimeZone)
	}
	if statement.InvokerUser != "" {
		dst = appendString(appendString(append(dst, statusInvoker), statement.InvokerUser), statement.InvokerHost)
	}
	dst = append(dst, statusUpdatedDatabases, databaseCountUnknown)
	dst = appendUint(append(dst, statusMicroseconds), uint64(statement.Time.Nanosecond()/1000), 3)
	if !statement.LegacyTimestampDefaults {
		return append(dst, statusExplicitDefaultsForTimestamp, 1)
	}
	return append(dst, statusExplicitDefaultsForTimestamp, 0)
}

func (e *Encoder) appendQuery(statusVariables []byte, database, text string, flags uint16) {
	start := e.startEvent(EventQuery, flags)
	dst := append(appendUint(e.pending.buffer, 0, 8), byte(len(database)), 0, 0) // thread id, execution time, error
	dst = append(appendUint(dst, uint64(len(statusVariables)), 2), statusVariables...)
	e.pending.buffer = endEvent(append(append(append(dst, database...), 0), text...), start)
}

func (e *Encoder) getEncodedTable(table *catalog.Table) *encodedTable {
	encoded := e.tables[table.ID]
	if encoded == nil || encoded.table != table {
		if len(e.tables) >= maxEncodedTableCount {
			clear(e.tables)
		}
		encoded = encodeTable(table)
		encoded.beforeImage = encoded.selectBeforeImage()
		e.tables[table.ID] = encoded
	}
	return encoded
}

func (e *Encoder) startRowsEvent(operation Operation) {
	pending := &e.pending
	pending.operation, pending.hasRows = operation, true
	clear(e.afterImageHashes)
	pending.rowsStart = e.startEvent(EventWriteRows+EventType(operation-OperationInsert), 0)
	dst := append(pending.buffer, pending.table.tableMap[:tableIDSize]...)
	firstRowID := make([]byte, 0, 8)
	if pending.nextRowID != 0 {
		firstRowID = appendUint(firstRowID, pending.nextRowID, 8)
	}
	dst = appendExtraData(append(dst, rowsFlagNoForeignKeyChecks, 0), formatFirstRowID, firstRowID)
	dst = wire.AppendLength(dst, uint64(len(pending.table.formats)))
	if operation != OperationInsert {
		dst = append(dst, pending.table.beforeImage.columns...)
	}
	if operation != OperationDelete {
		dst = append(dst, pending.table.allColumns...)
	}
	pending.buffer = dst
}

// endRowsEvent closes the open rows event. A replica forgets its table maps at the end of a statement.
func (e *Encoder) endRowsEvent(endsStatement bool) {
	pending := &e.pending
	if pending.table == nil {
		return
	}
	if endsStatement {
		pending.buffer[pending.rowsStart+HeaderSize+tableIDSize] |= rowsFlagStatementEnd
	}
	const flagsSize = 2
	pending.buffer = endEvent(pending.rowIDs.moveToEvent(pending.buffer, pending.rowsStart+HeaderSize+tableIDSize+flagsSize), pending.rowsStart)
}

func appendImage(dst []byte, formats []columnFormat, row rowcodec.Row) []byte {
	nullFlagsStart := len(dst)
	dst = append(dst, make([]byte, getBitmapSize(len(row)))...)
	for column, value := range row {
		format := &formats[column]
		switch {
		case value == nil:
			bitmap(dst[nullFlagsStart:]).set(column)
		case format.isPadded:
			value = bytes.TrimRight(value, "\x00")
			fallthrough
		case format.prefixSize > 0:
			dst = appendUint(dst, uint64(len(value)), format.prefixSize)
		}
		dst = append(dst, value...)
	}
	return dst
}
