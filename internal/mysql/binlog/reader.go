package binlog

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Kind says how a transaction ends.
type Kind uint8

const (
	// KindCommit is a committed transaction: rows, a statement, both, or nothing.
	KindCommit Kind = iota
	// KindXAPrepare has rows that take effect only at the KindXACommit with the same XID.
	KindXAPrepare
	// KindXACommit commits the prepared transaction XID, under a GTID of its own.
	KindXACommit
	// KindXARollback discards the prepared transaction XID, under a GTID of its own.
	KindXARollback
	// KindHeartbeat is no transaction and has only IsIdle, FileName and Origin. It shows only that the source is
	// alive: a source sends heartbeats when it is idle, but also while it skips transactions.
	KindHeartbeat
)

// Transaction is a whole transaction, or one part of a large one. It is
// immutable and stays valid after later reads.
type Transaction struct {
	GTIDEvent
	// FileName is the binlog file that the last Rotate event named. Only the first part has it.
	FileName string
	// Origin is that of the stream, or nil. The stream has read every event from there to FileOffset, where the GTID event ends.
	// Only the first part and a heartbeat have these two, and EncodeTransactions omits them.
	Origin     *Origin
	FileOffset uint32
	// ServerVersion is ParseServerVersion of the server that wrote that file. Only the first part has it.
	ServerVersion int
	// Digest covers the first digestedSize bytes of the transaction's events, with their file offsets. Every part has it.
	Digest uint64
	// Kind is meaningful only if HasMore is false.
	Kind Kind
	// XID identifies an XA transaction, as in XA COMMIT. Every part has it.
	XID string
	// Statement is DDL or an account statement. It runs before RowsEvents, which only CREATE TABLE ... SELECT has too.
	Statement  *Statement
	RowsEvents []RowsEvent
	// StatementWrites are the changes that a session logged as text, without their rows.
	StatementWrites []*Statement
	// Size is the number of bytes that RowsEvents and StatementWrites hold.
	Size int
	// IsContinuation says that an earlier part exists. HasMore says that a later
	// one does: nothing may be committed before the last part has been read.
	IsContinuation, HasMore bool
	// JoinedCount is the number of GTIDs directly before GTID whose transactions a consumer has joined with this one. Only the last part has it.
	JoinedCount uint64
	// IsIdle says that a heartbeat has the position of the previous one, so the source is not skipping transactions.
	IsIdle bool
}

// ScanGTIDs yields the GTIDs that commit with the last part t, in ascending order.
func (t *Transaction) ScanGTIDs(yield func(gtid.GTID) bool) {
	id := t.GTID
	for id.Number -= t.JoinedCount; id.Number <= t.GTID.Number && yield(id); {
		id.Number++
	}
}

// IncompleteError is an error within a transaction.
type IncompleteError struct {
	GTID  gtid.GTID
	Cause error
}

func (e *IncompleteError) Error() string { return fmt.Sprintf("transaction %s: %v", e.GTID, e.Cause) }

func (e *IncompleteError) Unwrap() error { return e.Cause }

// digestedSize must not exceed the size of a part, so that the first part has the final Transaction.Digest.
const digestedSize = 1 << 20

// maxTableMapCount bounds the cache of table maps, which is emptied between transactions.
const maxTableMapCount = 4096

// Reader assembles transactions from a stream of events.
type Reader struct {
	events   eventReader
	partSize int
	// fileDigest is the result of FileDigest.
	fileDigest uint64
	// heartbeatDigest covers the file name and the position of the last heartbeat.
	heartbeatDigest uint64
	err             error

	fileName  string
	origin    *Origin
	tableMaps map[uint64]*TableMap
	// statementTables are the maps of the current statement. Rows events share the slice if it has more than one.
	statementTables []*TableMap
	// rowsEventSlab is unused capacity, shared by successive transactions to save allocations.
	rowsEventSlab []RowsEvent

	current        *Transaction // nil between transactions
	hasBegun       bool         // BEGIN or XA START was read
	savepoints     []savepoint
	partStartIndex int // number of rows events in earlier parts
	readSize       int // number of bytes that current.Digest covers
}

type savepoint struct {
	name           string
	rowsEventCount int
}

// NewReader reads events from input, which is a PacketReader or a buffered
// binlog file positioned after FileMagic. A transaction whose rows exceed
// partSize bytes is returned in parts of about that size, split between events.
func NewReader(input io.Reader, partSize int) *Reader {
	return &Reader{events: eventReader{input: input}, partSize: partSize, tableMaps: map[uint64]*TableMap{}}
}

// Next returns the next transaction, part or heartbeat. It returns io.EOF only
// between transactions. An error that wraps ErrCorrupt or ErrUnsupported is
// about the events; any other comes from the input. Every error is final.
func (r *Reader) Next() (*Transaction, error) {
	for r.err == nil {
		transaction, err := r.processEvent()
		if err != nil && r.current != nil {
			err = &IncompleteError{r.current.GTID, convertEOF(err)}
		}
		if r.err = err; err == nil && transaction != nil {
			return transaction, nil
		}
	}
	return nil, r.err
}

// FileDigest covers the name and the creation time of the file of the last result of Next.
func (r *Reader) FileDigest() uint64 { return r.fileDigest }

// processEvent reads one event and returns what it completes, if anything.
func (r *Reader) processEvent() (*Transaction, error) {
	header, body, err := r.events.readEvent()
	if err != nil {
		return nil, err
	}
	if r.current != nil && header.Type != EventHeartbeat && header.Type != EventHeartbeatV2 {
		r.addToDigest(header, body)
	}
	switch header.Type {
	case EventGTID, EventTaggedGTID:
		return nil, r.startTransaction(header, body)
	case EventQuery, EventExecuteLoadQuery:
		return r.processQuery(header, body)
	case EventTableMap, EventXID, EventXAPrepare, EventViewChange, EventWriteRows, EventUpdateRows, EventDeleteRows,
		EventPartialUpdateRows, EventWriteRowsV1, EventUpdateRowsV1, EventDeleteRowsV1:
		if !r.hasBegun {
			return nil, newCorruptError("event of type %d is outside BEGIN and COMMIT", header.Type)
		}
		return r.processTransactionEvent(header, body)
	case EventHeartbeat, EventHeartbeatV2:
		if r.current != nil {
			return nil, nil
		}
		previousDigest := r.heartbeatDigest
		r.heartbeatDigest = xxhash.Sum64(body) + uint64(header.NextPosition)
		return &Transaction{Kind: KindHeartbeat, FileName: r.fileName, Origin: r.origin, IsIdle: r.heartbeatDigest == previousDigest}, nil
	case EventRotate:
		const positionSize = 8
		r.fileName = string(body[min(positionSize, len(body)):])
		if r.origin == nil && header.NextPosition == 0 { // A server starts its stream with an event that is in no file.
			r.origin = &Origin{ServerID: header.ServerID, Start: Position{File: r.fileName}}
		}
		return nil, nil
	case EventFormatDescription:
		r.fileDigest = xxhash.Sum64String(r.fileName) + uint64(header.Timestamp)
		return nil, nil
	case eventAnnotateRows, eventCheckpoint, eventMariaDBGTID, eventMariaDBGTIDList, eventStartEncryption:
		if r.events.isMariaDB {
			return nil, r.processMariaDBEvent(header, body)
		}
	case EventPreviousGTIDs, EventStop, EventRowsQuery:
		return nil, nil
	case EventAnonymousGTID:
		return nil, newUnsupportedError("transaction has no GTID; set gtid_mode=ON on the source")
	case EventIncident:
		return nil, newUnsupportedError("the source logged an incident: its binlog lacks changes that it made")
	case EventIntegerVariable, EventRandomSeed, EventUserVariable, EventBeginLoadQuery, EventAppendBlock, EventDeleteFile:
		return nil, nil // These are inputs of the next statement.
	}
	if header.Flags&flagIgnorable != 0 {
		return nil, nil
	}
	return nil, newUnsupportedError("unknown event type %d", header.Type)
}

func (r *Reader) addToDigest(header Header, body []byte) {
	if r.readSize < digestedSize {
		r.readSize += int(header.Size)
		r.current.Digest = r.current.Digest*31 + xxhash.Sum64(body) + uint64(header.NextPosition)
	}
}

func (r *Reader) startTransaction(header Header, body []byte) error {
	event, err := ParseGTIDEvent(header, body)
	if err != nil {
		return err
	}
	return r.beginTransaction(event, header, body)
}

func (r *Reader) beginTransaction(event GTIDEvent, header Header, body []byte) error {
	if r.current != nil {
		return newCorruptError("transaction %s starts before the commit", event.GTID)
	}
	if len(r.tableMaps) > maxTableMapCount {
		clear(r.tableMaps)
	}
	r.current = &Transaction{GTIDEvent: event, FileName: r.fileName, Origin: r.origin, FileOffset: header.NextPosition, ServerVersion: r.events.serverVersion}
	r.readSize = 0
	r.addToDigest(header, body)
	r.resetStatementTables()
	return nil
}

func (r *Reader) resetStatementTables() {
	if len(r.statementTables) > 1 {
		r.statementTables = nil
	}
	r.statementTables = r.statementTables[:0]
}

func (r *Reader) processTransactionEvent(header Header, body []byte) (*Transaction, error) {
	switch header.Type {
	case EventViewChange: // Group Replication logs a membership change as a transaction without rows.
		return nil, nil
	case EventXID:
		return r.finishTransaction(KindCommit)
	case EventXAPrepare:
		if len(body) == 0 || r.current.XID == "" {
			return nil, newCorruptError("XA prepare event is empty or lacks XA START")
		}
		if isOnePhase := body[0] != 0; isOnePhase {
			return r.finishTransaction(KindCommit)
		}
		return r.finishTransaction(KindXAPrepare)
	case EventTableMap:
		return nil, r.updateTableMap(body)
	default:
		return r.addRowsEvent(header, body)
	}
}

func (r *Reader) updateTableMap(body []byte) error {
	fields := cursor{data: body}
	id := fields.readUint(tableIDSize)
	fields.readBytes(2) // flags
	if cached := r.tableMaps[id]; cached != nil && bytes.Equal(cached.encoded, fields.data) {
		r.statementTables = append(r.statementTables, cached)
		return nil
	}
	tableMap, err := parseTableMap(bytes.Clone(fields.data))
	r.tableMaps[id], r.statementTables = tableMap, append(r.statementTables, tableMap)
	return err
}

func (r *Reader) addRowsEvent(header Header, body []byte) (part *Transaction, err error) {
	event, tableID, err := parseRowsEvent(header, body, r.events.isMariaDB)
	if len(r.statementTables) > 1 {
		event.StatementTables = r.statementTables
	}
	if event.flags&rowsFlagStatementEnd != 0 {
		r.resetStatementTables()
	}
	if err != nil || len(event.body) == 0 {
		return nil, err
	}
	if event.Table = r.tableMaps[tableID]; event.Table == nil {
		if tableID == dummyTableID {
			return nil, nil
		}
		return nil, newCorruptError("rows event names table id %d, which has no table map", tableID)
	}
	r.events.retain()
	part = r.splitBefore(len(body))
	if r.current.RowsEvents == nil {
		const slabLength, minimumCapacity = 128, 16
		if cap(r.rowsEventSlab) < minimumCapacity {
			r.rowsEventSlab = make([]RowsEvent, 0, slabLength)
		}
		r.current.RowsEvents, r.rowsEventSlab = r.rowsEventSlab, nil
	}
	r.current.RowsEvents = append(r.current.RowsEvents, event)
	r.current.Size += len(event.body)
	return part, nil
}

// splitBefore returns the current part if an event of eventSize bytes does not fit in it, and otherwise nil.
// Splitting before an event, not after one, keeps a transaction of one large event whole.
func (r *Reader) splitBefore(eventSize int) *Transaction {
	part := r.current
	if part.Size == 0 || part.Size+eventSize <= r.partSize {
		return nil
	}
	r.current = &Transaction{GTIDEvent: part.GTIDEvent, Digest: part.Digest, XID: part.XID, IsContinuation: true}
	r.partStartIndex += len(part.RowsEvents)
	part.HasMore = true
	r.releaseSlab(part)
	return part
}

// addStatementInTransaction takes a table's definition, if isFirstChange, or a write in statement format. It keeps
// a write even if it is rolled back later, because it may have changed a non-transactional table.
func (r *Reader) addStatementInTransaction(event queryEvent, isFirstChange bool) (*Transaction, error) {
	statement, err := r.decodeStatement(event)
	if err != nil {
		return nil, err
	}
	mode := statement.GetLexerMode(r.events.serverVersion)
	if isFirstChange && (convertTransactionalCreate(statement, mode) || r.events.isMariaDB && (convertMariaDBCreate(statement, mode) || isFailedReplacement(statement))) {
		r.current.Statement = statement
		return nil, nil
	}
	if !statement.isWrite(mode) {
		return nil, newUnsupportedError("statement %q is inside a transaction, but is not a write", lexer.Redact(statement.SQL, mode, lexer.ErrorContextLength))
	}
	size := len(event.statusVariables) + len(event.text)
	part := r.splitBefore(size)
	r.current.StatementWrites = append(r.current.StatementWrites, statement)
	r.current.Size += size
	return part, nil
}

// releaseSlab takes back the capacity that transaction did not use. The slab keeps the
// events of earlier transactions reachable, so a large transaction's slab is dropped.
func (r *Reader) releaseSlab(transaction *Transaction) {
	if events := transaction.RowsEvents; events != nil {
		transaction.RowsEvents = slices.Clip(events)
		if transaction.Size < arenaSize {
			r.rowsEventSlab = events[len(events):]
		}
	}
}

func (r *Reader) finishTransaction(kind Kind) (*Transaction, error) {
	if r.events.payload != nil {
		return nil, newCorruptError("compressed payload continues after the commit")
	}
	transaction := r.current
	transaction.Kind = kind
	r.releaseSlab(transaction)
	r.current, r.hasBegun, r.savepoints, r.partStartIndex = nil, false, r.savepoints[:0], 0
	return transaction, nil
}

// processQuery relies on the server writing transaction control statements itself, in one fixed form.
func (r *Reader) processQuery(header Header, body []byte) (*Transaction, error) {
	event, err := parseQueryEvent(header, body)
	switch {
	case err != nil:
		return nil, err
	case r.current == nil:
		return nil, newCorruptError("Query event has no GTID event before it")
	case r.hasBegun:
		return r.processQueryInTransaction(event)
	case string(event.text) == "BEGIN":
		r.hasBegun = true
		return nil, nil
	}
	if xid, found := bytes.CutPrefix(event.text, []byte("XA START ")); found {
		r.current.XID, r.hasBegun = string(xid), true
		return nil, nil
	}
	if xid, found := bytes.CutPrefix(event.text, []byte("XA COMMIT ")); found {
		r.current.XID = string(xid)
		return r.finishTransaction(KindXACommit)
	}
	if xid, found := bytes.CutPrefix(event.text, []byte("XA ROLLBACK ")); found {
		r.current.XID = string(xid)
		return r.finishTransaction(KindXARollback)
	}
	if r.current.Statement, err = r.decodeStatement(event); err != nil {
		return nil, err
	} else if r.current.Statement.hasNoEffect {
		r.current.Statement = nil
	}
	return r.finishTransaction(KindCommit)
}

func (r *Reader) decodeStatement(event queryEvent) (*Statement, error) {
	statement, err := event.decodeStatement()
	if err == nil && r.events.isMariaDB {
		statement.convertMariaDBSettings()
	}
	return statement, err
}

func (r *Reader) processQueryInTransaction(event queryEvent) (*Transaction, error) {
	text := string(event.text)
	rowsEventCount := r.partStartIndex + len(r.current.RowsEvents)
	if name, found := strings.CutPrefix(text, "SAVEPOINT "); found {
		r.setSavepoint(savepoint{name, rowsEventCount})
		return nil, nil
	}
	if name, found := strings.CutPrefix(text, "ROLLBACK TO "); found {
		return nil, r.rollBackToSavepoint(name)
	}
	switch {
	case text == "COMMIT":
		return r.finishTransaction(KindCommit)
	case text == "ROLLBACK" && rowsEventCount == 0 && (r.current.Statement == nil || isFailedReplacement(r.current.Statement)):
		return r.finishTransaction(KindCommit)
	case text == "ROLLBACK" && r.events.isMariaDB && r.partStartIndex == 0 && r.current.Statement == nil:
		// MariaDB keeps the rows if the transaction has used a temporary table. Those of other engines than InnoDB have a GTID of their own.
		r.discardRowsEvents(0)
		return r.finishTransaction(KindCommit)
	case text == "ROLLBACK":
		return nil, newUnsupportedError("the source logged rows and then a ROLLBACK")
	case strings.HasPrefix(text, "XA END "):
		return nil, nil
	default:
		return r.addStatementInTransaction(event, rowsEventCount == 0 && r.current.Statement == nil)
	}
}

// findSavepoint compares names as MySQL does, without their quotes, case and accents.
func (r *Reader) findSavepoint(name string) int {
	getSortKey := func(name string) []byte {
		const utf8mb4GeneralCI = 45
		mode := lexer.Mode{ANSIQuotes: true}
		return rowcodec.GetTextSortKey(utf8mb4GeneralCI, []byte(lexer.NewCursor(name, mode).Token.Unquote(mode)))
	}
	key := getSortKey(name)
	for i, candidate := range slices.Backward(r.savepoints) {
		if bytes.Equal(getSortKey(candidate.name), key) {
			return i
		}
	}
	return -1
}

// setSavepoint bounds memory by forgetting savepoints in earlier parts, which cannot be rolled back to.
func (r *Reader) setSavepoint(added savepoint) {
	if len(r.savepoints) > 0 && r.savepoints[len(r.savepoints)-1].rowsEventCount < r.partStartIndex {
		r.savepoints = r.savepoints[:0]
	}
	r.savepoints = append(r.savepoints, added)
}

// rollBackToSavepoint discards rows. MySQL removes them from the log itself,
// unless the transaction also changed a non-transactional table.
func (r *Reader) rollBackToSavepoint(name string) error {
	index := r.findSavepoint(name)
	if index < 0 || r.savepoints[index].rowsEventCount < r.partStartIndex {
		return newUnsupportedError("ROLLBACK TO %s: the savepoint is not within the last %d bytes of rows", name, r.partSize)
	}
	r.discardRowsEvents(r.savepoints[index].rowsEventCount - r.partStartIndex)
	r.savepoints = r.savepoints[:index+1]
	return nil
}

func (r *Reader) discardRowsEvents(keptCount int) {
	for _, event := range r.current.RowsEvents[keptCount:] {
		r.current.Size -= len(event.body)
	}
	r.current.RowsEvents = r.current.RowsEvents[:keptCount]
}
