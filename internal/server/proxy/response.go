package proxy

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/effects"
)

const (
	// maxPacketSize is the largest value of max_allowed_packet.
	maxPacketSize = 1 << 30
	nullCell      = 0xfb
	// statusStateChanged is SERVER_SESSION_STATE_CHANGED.
	statusStateChanged = 0x4000
)

type packetKind uint8

const (
	packetOther packetKind = iota
	packetColumn
	packetRow
	// packetCompletion is an OK packet, or the end of a result set.
	packetCompletion
	packetPrepared
	packetFileRequest
)

// packetVisitor may change payload, which is valid only during the call.
type packetVisitor func(kind packetKind, payload []byte) error

// responseReader splits a server's packets into responses.
type responseReader struct {
	reader       *wire.Reader
	capabilities wire.Capabilities
	// relaysChanges says that the client has CLIENT_SESSION_TRACK.
	relaysChanges bool
	// relayedTracking is the client's setting. The connection itself always tracks the characteristics.
	relayedTracking wire.TransactionTracking
	// status holds the flags of the last completion.
	status uint16
	// hasZeroRowCount is true if the last response has left ROW_COUNT() at 0.
	hasZeroRowCount bool
	// hasWarnings is true after a response with warnings or an error. The reader's user resets it.
	hasWarnings bool
	// hasOutputParameters is true after a result set of OUT values. An OK packet follows it, although its last EOF packet may not say so.
	hasOutputParameters bool
	// changedVariables has the system variables that the server has reported, with their values.
	changedVariables map[string]string
	// database is the default database that the server has reported last.
	database string
	// nextTransaction and hasChangedParsing have the meanings of those effects. The reader's user resets them.
	nextTransaction   effects.Change
	hasChangedParsing bool
}

// readPacket returns an error packet as a *sqlerror.Error.
func (r *responseReader) readPacket() ([]byte, error) {
	payload, err := r.reader.ReadPacket(maxPacketSize)
	switch r.hasZeroRowCount = false; {
	case err != nil:
		return nil, err
	case len(payload) == 0:
		return nil, mysql.ErrMalformPacket
	case payload[0] != mysql.ERR_HEADER:
		return payload, nil
	}
	decoder := wire.NewDecoder(payload[1:])
	failure := &sqlerror.Error{Number: uint16(decoder.ReadUint(2)), Message: string(decoder.ReadRemaining())}
	if message := failure.Message; len(message) >= len("#HY000") && message[0] == '#' {
		failure.SQLState, failure.Message = message[1:6], message[6:]
	}
	return nil, failure
}

// readResponse visits the response to command, as the client must receive it.
func (r *responseReader) readResponse(command byte, visit packetVisitor) error {
	if command == mysql.COM_FIELD_LIST {
		return r.readRows(visit)
	}
	for {
		payload, err := r.readPacket()
		switch r.hasOutputParameters = false; {
		case err != nil:
		case command == mysql.COM_STATISTICS:
			return visit(packetOther, payload)
		case command == mysql.COM_STMT_PREPARE:
			return r.readPrepared(payload, visit)
		case payload[0] == mysql.OK_HEADER || payload[0] == mysql.EOF_HEADER:
			err = visit(packetCompletion, r.consumeCompletion(payload))
		case payload[0] == mysql.LocalInFile_HEADER:
			if err = visit(packetFileRequest, payload); err == nil {
				continue
			}
		default:
			err = r.readResultSet(payload, visit)
		}
		if err != nil || r.status&mysql.SERVER_MORE_RESULTS_EXISTS == 0 && !r.hasOutputParameters {
			return err
		}
	}
}

func (r *responseReader) readPrepared(header []byte, visit packetVisitor) error {
	decoder := wire.NewDecoder(header)
	decoder.ReadBytes(statementHeaderSize)
	columnCount, parameterCount := decoder.ReadUint(2), decoder.ReadUint(2)
	if decoder.Err() != nil {
		return mysql.ErrMalformPacket
	}
	if err := visit(packetPrepared, header); err != nil {
		return err
	}
	if err := r.readDefinitions(parameterCount, visit); err != nil {
		return err
	}
	return r.readDefinitions(columnCount, visit)
}

func (r *responseReader) readResultSet(header []byte, visit packetVisitor) error {
	decoder := wire.NewDecoder(header)
	columnCount := decoder.ReadLength()
	if err := visit(packetOther, header); err != nil {
		return err
	}
	if err := r.readDefinitions(columnCount, visit); err != nil {
		return err
	}
	return r.readRows(visit)
}

func (r *responseReader) readDefinitions(count uint64, visit packetVisitor) error {
	for range count {
		if err := r.visitPacket(packetColumn, visit); err != nil {
			return err
		}
	}
	if count == 0 || r.capabilities.Has(mysql.CLIENT_DEPRECATE_EOF) {
		return nil
	}
	return r.visitPacket(packetOther, func(kind packetKind, payload []byte) error {
		decoder := wire.NewDecoder(payload)
		decoder.ReadBytes(3) // header and warning count
		r.hasOutputParameters = decoder.ReadUint(2)&wire.StatusOutputParameters != 0
		return visit(kind, payload)
	})
}

func (r *responseReader) visitPacket(kind packetKind, visit packetVisitor) error {
	payload, err := r.readPacket()
	if err != nil {
		return err
	}
	return visit(kind, payload)
}

func (r *responseReader) readRows(visit packetVisitor) error {
	for {
		payload, err := r.readPacket()
		if err != nil {
			return err
		}
		if payload[0] == mysql.EOF_HEADER && len(payload) < mysql.MaxPayloadLen {
			return visit(packetCompletion, r.consumeCompletion(payload))
		}
		if err := visit(packetRow, payload); err != nil {
			return err
		}
	}
}

// consumeCompletion records the status and the state changes of payload, and returns it with only the changes for the client.
func (r *responseReader) consumeCompletion(payload []byte) []byte {
	decoder := wire.NewDecoder(payload[1:])
	isShort := payload[0] == mysql.EOF_HEADER && !r.capabilities.Has(mysql.CLIENT_DEPRECATE_EOF)
	if isShort {
		r.readWarningCount(&decoder)
	} else {
		r.hasZeroRowCount = decoder.ReadLength() == 0 && payload[0] == mysql.OK_HEADER
		decoder.ReadLength() // last insert ID
	}
	tail := decoder.ReadRemaining()
	decoder = wire.NewDecoder(tail)
	if r.status = uint16(decoder.ReadUint(2)); !isShort {
		r.readWarningCount(&decoder)
	}
	if r.status&statusStateChanged == 0 {
		return payload
	}
	binary.LittleEndian.PutUint16(tail, r.status&^statusStateChanged)
	if isShort {
		return payload
	}
	info, changes := decoder.ReadString(), decoder.ReadRemaining()
	if relayed := r.recordChanges(changes); r.relaysChanges && len(relayed) > 0 {
		binary.LittleEndian.PutUint16(tail, r.status)
		return wire.AppendString(slices.Clip(payload[:len(payload)-len(changes)]), []byte(relayed))
	}
	if len(info) == 0 && decoder.Err() == nil {
		return payload[:len(payload)-len(changes)-1]
	}
	return payload[:len(payload)-len(changes)]
}

func (r *responseReader) readWarningCount(decoder *wire.Decoder) {
	r.hasWarnings = decoder.ReadUint(2) > 0 || r.hasWarnings
}

// recordChanges returns the kinds of change that the cluster reports too.
func (r *responseReader) recordChanges(encoded []byte) (relayed wire.StateChanges) {
	const systemVariableChange, characteristicsChange = 0, 4
	decoder := wire.NewDecoder(encoded)
	for decoder = wire.NewDecoder(decoder.ReadString()); ; {
		kind, change := decoder.ReadUint(1), wire.NewDecoder(decoder.ReadString())
		if decoder.Err() != nil {
			return relayed
		}
		switch text := change.ReadString(); {
		case kind == systemVariableChange && string(text) != "statement_id":
			r.changedVariables[string(text)] = string(change.ReadString())
			r.hasChangedParsing = r.hasChangedParsing || slices.Contains(parsingVariables, string(text)) || string(text) == "character_set_connection"
			relayed = relayed.AppendVariable(string(text), r.changedVariables[string(text)])
		case kind == mysql.SESSION_TRACK_SCHEMA:
			r.database = string(text)
			relayed = relayed.AppendDatabase(r.database)
		case kind == mysql.SESSION_TRACK_GTIDS: // The encoding, a zero byte, reads as an empty text.
			relayed = relayed.AppendGTIDs(string(change.ReadString()))
		case kind == mysql.SESSION_TRACK_STATE_CHANGE:
			relayed = relayed.AppendChangeFlag()
		case kind == mysql.SESSION_TRACK_TRANSACTION_STATE:
			relayed = relayed.AppendTransactionState(r.relayedTracking, string(text))
		case kind == characteristicsChange:
			relayed = relayed.AppendCharacteristics(r.relayedTracking, string(text))
			if r.nextTransaction = effects.Released; len(text) > 0 {
				r.nextTransaction = effects.Acquired
			}
		}
	}
}

// resultSet collects a result in the text protocol. A nil cell is NULL.
type resultSet struct {
	columns []columnType
	rows    [][][]byte
}

type columnType struct {
	code       byte
	isUnsigned bool
}

func (r *resultSet) addPacket(kind packetKind, payload []byte) error {
	switch kind {
	case packetColumn:
		const nameCount, sizeBeforeType = 6, 7
		decoder := wire.NewDecoder(payload)
		for range nameCount {
			decoder.ReadString()
		}
		decoder.ReadBytes(sizeBeforeType)
		r.columns = append(r.columns, columnType{byte(decoder.ReadUint(1)), decoder.ReadUint(2)&mysql.UNSIGNED_FLAG != 0})
	case packetRow:
		decoder, row := wire.NewDecoder(bytes.Clone(payload)), make([][]byte, len(r.columns))
		for index := range row {
			if next := decoder; next.ReadUint(1) == nullCell {
				decoder = next
			} else {
				row[index] = decoder.ReadString()
			}
		}
		r.rows = append(r.rows, row)
	}
	return nil
}

func discardPacket(packetKind, []byte) error { return nil }
