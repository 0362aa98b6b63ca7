package binlog

import (
	"bufio"
	"io"
	"slices"
)

// ReplayStep is one unit of a cluster's binlog, in the form in which a client can give it to MariaDB. A heartbeat has no field set.
type ReplayStep struct {
	// Number is the GTID number of the transaction, and IsLast marks its last step.
	Number uint64
	IsLast bool
	// Events are the argument of a BINLOG statement. They are a format description if Table is nil, and otherwise one rows event with its table map.
	Events    []byte
	Table     *TableMap
	Statement *Statement
}

// ReplayReader reads the events that Encoder has written as steps.
type ReplayReader struct {
	input *bufio.Reader
	// number and hasStatement describe the current transaction.
	number        uint64
	hasStatement  bool
	tableMapEvent []byte
	table         *TableMap
}

// NewReplayReader reads the answer to a dump command.
func NewReplayReader(events io.Reader) *ReplayReader {
	return &ReplayReader{input: bufio.NewReader(events)}
}

// Next returns a step that does not alias the reader's memory.
func (r *ReplayReader) Next() (ReplayStep, error) {
	for {
		prefix, err := r.input.Peek(HeaderSize)
		if err != nil {
			return ReplayStep{}, convertEOF(err)
		}
		// The first of these has no checksum.
		if header := ParseHeader(prefix); header.Type == EventRotate {
			if _, err := r.input.Discard(int(header.Size)); err != nil {
				return ReplayStep{}, convertEOF(err)
			}
			continue
		}
		var event []byte
		header, body, err := ReadVerifiedEvent(r.input, &event, MaxEventSize)
		if err != nil {
			return ReplayStep{}, convertEOF(err)
		}
		if step, isStep, err := r.processEvent(header, event, body); isStep || err != nil {
			return step, err
		}
	}
}

func (r *ReplayReader) processEvent(header Header, event, body []byte) (step ReplayStep, isStep bool, err error) {
	const flagsSize = 2
	switch step.Number = r.number; header.Type {
	case EventPreviousGTIDs:
		return step, false, nil
	case EventHeartbeat:
		return ReplayStep{}, true, nil
	case EventFormatDescription:
		return ReplayStep{Events: event}, true, nil
	case EventGTID:
		parsed, err := ParseGTIDEvent(header, body)
		if err == nil {
			r.number, r.hasStatement = parsed.GTID.Number, body[0]&gtidFlagHasStatement != 0
		}
		return step, false, err
	case EventTableMap:
		r.tableMapEvent = event
		r.table, err = parseTableMap(body[tableIDSize+flagsSize:])
		return step, false, err
	case EventWriteRows, EventUpdateRows, EventDeleteRows:
		// The cluster has checked the constraints, and MariaDB's functions may have other results.
		body[tableIDSize] |= rowsFlagStatementEnd | rowsFlagNoConstraintChecks
		sealEvent(event, header.NextPosition)
		step.Events, step.Table = slices.Concat(r.tableMapEvent, event), r.table
		return step, true, nil
	case EventXID:
		step.IsLast = true
		return step, true, nil
	case EventQuery:
		query, err := parseQueryEvent(header, body)
		// MariaDB applies rows without the settings that BEGIN and SAVEPOINT carry.
		if step.IsLast = r.hasStatement || string(query.text) == "COMMIT"; err == nil && r.hasStatement {
			step.Statement, err = query.decodeStatement()
		}
		return step, step.IsLast, err
	default:
		return step, false, newUnsupportedError("event type %d cannot be replayed", header.Type)
	}
}
