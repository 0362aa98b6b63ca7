package proxy

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/effects"
)

const (
	// statementHeaderSize covers the first byte and the statement ID of a command, or of the response to COM_STMT_PREPARE.
	statementHeaderSize = 5
	// executeHeaderSize also covers the cursor flags and the iteration count.
	executeHeaderSize = 10
)

// preparedStatement is prepared on each side when it is first used there. The client's ID is also the cluster's.
type preparedStatement struct {
	text    string
	effects analyzedCommand
	// settings are the parsing settings of COM_STMT_PREPARE, or nil while those are still the session's.
	settings snapshot
	// userVariables are those that settings also assigns; see savePreparedVariables.
	userVariables []string
	// handles has the ID on each side, or zero.
	handles        [2]uint32
	parameterCount int
	// parameterTypes are the last that the client has sent. It does not repeat them for the other side.
	parameterTypes []byte
	hasLongData    bool
	// longDataErr is reported by the next execution, because COM_STMT_SEND_LONG_DATA has no response.
	longDataErr error
}

type preparedStatements struct {
	byID   map[uint32]*preparedStatement
	lastID uint32
	// longDataCount counts the statements with hasLongData, and sourceOnlyCount those without a handle on the cluster.
	longDataCount, sourceOnlyCount int
}

func (p *preparedStatements) forgetSourceHandles() {
	for _, statement := range p.byID {
		statement.handles[Source] = 0
	}
}

func (p *preparedStatements) setLongData(statement *preparedStatement, hasLongData bool) {
	if statement.hasLongData {
		p.longDataCount--
	}
	if statement.hasLongData = hasLongData; hasLongData {
		p.longDataCount++
	}
}

func (s *Session) prepareStatement(ctx context.Context, payload []byte) (err error) {
	statement := &preparedStatement{text: string(payload[1:])}
	statement.effects = analyzeText(statement.text, s.getMode())
	if err := s.beginCommand(ctx, &analyzedCommand{Command: effects.Command{ReadsOnlyDiagnostics: statement.effects.ReadsOnlyDiagnostics}}); err != nil {
		return err
	}
	id := s.statements.lastID + 1
	for id == 0 || id == math.MaxUint32 || s.statements.byID[id] != nil {
		id++
	}
	if s.side == Cluster {
		s.connection.SetLastStatementID(id - 1)
	}
	visit := func(kind packetKind, packet []byte) error {
		if kind == packetPrepared {
			statement.handles[s.side], statement.parameterCount = binary.LittleEndian.Uint32(packet[1:]), int(binary.LittleEndian.Uint16(packet[7:]))
			binary.LittleEndian.PutUint32(packet[1:], id)
		}
		return s.relayPacket(kind, packet)
	}
	if s.side == Cluster {
		err = s.getBackend(Cluster).exchange(ctx, payload, visit)
	} else if err = s.runOnSource(ctx, payload, visit); err == nil {
		s.statements.sourceOnlyCount++
	}
	if err != nil {
		return err
	}
	if s.side == Cluster {
		s.savePreparedVariables(ctx, statement)
	}
	if s.statements.byID == nil {
		s.statements.byID = map[uint32]*preparedStatement{}
	}
	s.statements.byID[id], s.statements.lastID = statement, id
	return nil
}

// readParsingSettings leaves FOUND_ROWS() unchanged. On the source a SELECT would replace it, so the values come from the session
// tracking of an assignment that changes nothing.
func (s *Session) readParsingSettings(ctx context.Context) (snapshot, error) {
	if s.side == Cluster || !s.source.capabilities.Has(mysql.CLIENT_SESSION_TRACK) {
		return readSnapshot(ctx, s.getBackend(s.side), snapshotRequest{})
	}
	if err := executeStatements(ctx, s.source, formatParsingAssignments(func(name string) string { return "@@session." + name })); err != nil {
		return nil, err
	}
	var settings snapshot
	if s.source.database != "" {
		settings = snapshot{"SET character_set_client = utf8mb4", "USE " + catalog.QuoteIdentifier(s.source.database)}
	}
	return append(settings, formatParsingAssignments(func(name string) string {
		return formatSystemValue([]byte(s.source.changedVariables[name]), columnType{code: mysql.MYSQL_TYPE_STRING})
	})), nil
}

func formatParsingAssignments(formatValue func(name string) string) string {
	assignments := make([]string, len(parsingVariables))
	for index, name := range parsingVariables {
		assignments[index] = "@@session." + name + " = " + formatValue(name)
	}
	return "SET " + strings.Join(assignments, ", ")
}

// saveParsingSettings precedes a change of those settings, since a statement keeps the ones that it was prepared with.
func (s *Session) saveParsingSettings(ctx context.Context) (err error) {
	var settings snapshot
	for _, statement := range s.statements.byID {
		if statement.settings != nil {
			continue
		}
		if settings == nil {
			if settings, err = s.readParsingSettings(ctx); err != nil {
				return err
			}
		}
		statement.settings = settings
	}
	return nil
}

// prepareDiagnosticsQueries follows a move. A later preparation would replace the diagnostics that such a statement reads.
func (s *Session) prepareDiagnosticsQueries(ctx context.Context) {
	for id, statement := range s.statements.byID {
		if found := &statement.effects; s.failure == nil && (found.ReadsOnlyDiagnostics || found.ReadsRowCount || found.ReadsFoundRows) {
			_ = s.ensurePrepared(ctx, id, statement) // The statement's next execution reports a refusal.
		}
	}
}

func (s *Session) ensurePrepared(ctx context.Context, id uint32, statement *preparedStatement) (err error) {
	if statement.handles[s.side] != 0 {
		return nil
	}
	target := s.getBackend(s.side)
	if statement.settings != nil {
		current, readErr := s.readReplacedSettings(ctx, statement)
		if readErr != nil {
			return readErr
		}
		defer func() {
			if restoreErr := executeStatements(ctx, target, current...); restoreErr != nil {
				err = s.failMove(s.side, restoreErr)
			}
		}()
		if err := executeStatements(ctx, target, statement.settings...); err != nil {
			return err
		}
	}
	s.connection.SetLastStatementID(id - 1)
	return target.exchange(ctx, encodeCommand(mysql.COM_STMT_PREPARE, statement.text), func(kind packetKind, packet []byte) error {
		if kind == packetPrepared {
			if statement.handles[s.side] = binary.LittleEndian.Uint32(packet[1:]); s.side == Cluster {
				s.statements.sourceOnlyCount--
			}
		}
		return nil
	})
}

// runStatementCommand serves the commands that begin with a statement ID.
func (s *Session) runStatementCommand(ctx context.Context, payload []byte) error {
	decoder := wire.NewDecoder(payload[1:])
	command, id := payload[0], uint32(decoder.ReadUint(4))
	statement, found := s.statements.byID[id], &analyzedCommand{}
	var cursorFlags byte
	switch {
	case statement == nil:
		return s.runOnCluster(ctx, payload) // The cluster does not know the ID either.
	case command == mysql.COM_STMT_CLOSE:
		return s.closeStatement(ctx, id, payload)
	case command == mysql.COM_STMT_FETCH:
		return s.connection.FetchRows(payload[1:], s.getStatusFlags())
	case command == mysql.COM_STMT_EXECUTE:
		cursorFlags = byte(decoder.ReadUint(1))
		found, payload = &statement.effects, statement.completeExecution(payload)
	}
	err := s.beginCommand(ctx, found)
	if err == nil {
		err = s.ensurePrepared(ctx, id, statement)
	}
	if err == nil {
		binary.LittleEndian.PutUint32(payload[1:], statement.handles[s.side])
		if command == mysql.COM_STMT_EXECUTE && statement.longDataErr != nil {
			// The reset discards the other chunks. A broken connection shows in the next command.
			payload[0], err = mysql.COM_STMT_RESET, statement.longDataErr
			_ = s.getBackend(s.side).exchange(ctx, payload[:statementHeaderSize], discardPacket)
		} else {
			start := time.Now()
			if err = s.relayStatementCommand(ctx, id, cursorFlags, payload, found); err == nil {
				s.sampleStatement(found, statement, payload, start)
			}
		}
	}
	if s.statements.setLongData(statement, command == mysql.COM_STMT_SEND_LONG_DATA); !statement.hasLongData {
		statement.longDataErr = nil
		return err
	}
	if err != nil {
		statement.longDataErr = err
	}
	return nil
}

func (s *Session) relayStatementCommand(ctx context.Context, id uint32, cursorFlags byte, payload []byte, found *analyzedCommand) error {
	if cursorFlags == 0 { // The closure below is allocated.
		return s.relayCommand(ctx, payload, found)
	}
	return s.connection.RunWithCursor(id, cursorFlags, found.text, func() error { return s.relayCommand(ctx, payload, found) })
}

func (s *Session) closeStatement(ctx context.Context, id uint32, payload []byte) error {
	statement := s.statements.byID[id]
	s.statements.setLongData(statement, false)
	if delete(s.statements.byID, id); statement.handles[Cluster] == 0 {
		s.statements.sourceOnlyCount--
	}
	s.closeSourceHandle(statement)
	return s.runOnCluster(ctx, payload)
}

func (s *Session) closeSourceHandle(statement *preparedStatement) {
	if handle := statement.handles[Source]; handle != 0 && s.source != nil {
		// A broken connection shows in the next command on the source.
		_ = s.source.exchange(s.ctx, binary.LittleEndian.AppendUint32([]byte{mysql.COM_STMT_CLOSE}, handle), discardPacket)
	}
	statement.handles[Source] = 0
}

// closeOutdatedSourceHandles precedes a move back. After the fence's DDL, MySQL would parse those statements again under the session's present settings.
func (s *Session) closeOutdatedSourceHandles() {
	for _, statement := range s.statements.byID {
		if statement.settings != nil {
			s.closeSourceHandle(statement)
		}
	}
}

// completeExecution returns a COM_STMT_EXECUTE that has parameter types and requests no cursor. The client's connection keeps that, so it need not move.
func (p *preparedStatement) completeExecution(payload []byte) []byte {
	if len(payload) >= executeHeaderSize {
		payload[statementHeaderSize] = 0
	}
	typesOffset := executeHeaderSize + (p.parameterCount+7)/8 + 1
	switch {
	case p.parameterCount == 0 || len(payload) < typesOffset:
	case payload[typesOffset-1] != 0:
		p.parameterTypes = append(p.parameterTypes[:0], payload[typesOffset:min(len(payload), typesOffset+2*p.parameterCount)]...)
	case p.parameterTypes != nil:
		return slices.Concat(payload[:typesOffset-1], []byte{1}, p.parameterTypes, payload[typesOffset:])
	}
	return payload
}
