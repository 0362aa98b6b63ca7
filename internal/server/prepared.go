package server

import (
	"context"
	"math"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
)

// Limits on open prepared statements.
const (
	maxPreparedPerConnection = 16382
	maxPreparedPerNode       = 256 << 10
	maxPreparedTextPerNode   = 256 << 20
)

type preparedStatement struct {
	statement  statement
	parameters wire.Parameters
	// longDataErr is reported by the next execution, because COM_STMT_SEND_LONG_DATA has no response.
	longDataErr error
}

// preparedStatements are the open statements of one connection.
type preparedStatements struct {
	server       *Server
	byID         map[uint32]*preparedStatement
	lastID       uint32
	longDataSize int
}

func (c *connection) prepare(ctx context.Context, encoded []byte) (err error) {
	server := c.server
	if len(c.prepared.byID) >= maxPreparedPerConnection || server.preparedCount.Load() >= maxPreparedPerNode ||
		server.preparedSize.Load()+int64(len(encoded)) > maxPreparedTextPerNode {
		return sqlerror.New(sqlerror.MaxPreparedStatementCountReached, "Can't create more prepared statements: the limits are %d for a connection, and %d with %d MiB of text for a node",
			maxPreparedPerConnection, maxPreparedPerNode, maxPreparedTextPerNode>>20)
	}
	text := c.getTextDecoder().decodeStatements(string(encoded))
	prepared := &preparedStatement{}
	if prepared.statement, _, err = c.parse(ctx, text, true); err != nil {
		return err
	}
	prepared.statement.digestText = prepared.statement.getDigestText()
	var fields []*wire.Field
	var parameterTypes []wire.Type
	if parsed := prepared.statement.engine; parsed != nil {
		if prepared.parameters.Count = parsed.ParameterCount; parsed.ParameterCount > math.MaxUint16 {
			return sqlerror.New(sqlerror.TooManyPlaceholders, "Prepared statement contains too many placeholders")
		}
		if fields, err = c.describeStatement(ctx, prepared.statement); err != nil {
			return c.closeWithoutQuorum(&prepared.statement, err)
		}
		parameterTypes = parsed.ParameterTypes
		if err := server.config.Engine.RetainHandle(parsed); err != nil {
			return err
		}
	}
	id := c.prepared.add(prepared)
	return wire.WritePrepared(c.writer, c.login.Capabilities, id, prepared.parameters.Count, parameterTypes, fields, c.getStatusFlags())
}

// describeStatement returns the result columns of a statement of the engine. Only the leader knows the session's temporary tables,
// and whether its transaction there overrides a read-only session.
func (c *connection) describeStatement(ctx context.Context, parsed statement) (fields []*wire.Field, err error) {
	mayOverrideReadOnly := c.hasRemoteTransaction() && c.session.engine.GetTransactionState().IsNextReadOnly && !c.session.engine.InTransaction()
	if !mayOverrideReadOnly && (c.remote == nil || !c.remote.hasTemporaryTables) {
		return c.session.engine.Describe(ctx, parsed.engine)
	}
	parsed.describedFields = &fields
	_, err = c.forward(ctx, &parsed)
	return fields, err
}

func (c *connection) executePrepared(ctx context.Context, arguments []byte) error {
	decoder := wire.NewDecoder(arguments)
	prepared, err := c.prepared.find(&decoder)
	if err != nil {
		return err
	}
	parsed := prepared.statement
	if parsed.parameters, err = prepared.parameters.Decode(decoder.ReadRemaining()); prepared.longDataErr != nil {
		err = prepared.longDataErr
	}
	defer c.prepared.resetLongData(prepared)
	if err == nil {
		err = c.checkLoginRestrictions(ctx, &parsed)
	}
	if err != nil {
		return err
	}
	for index, value := range parsed.parameters {
		if value.Type == wire.TypeVarChar {
			if parsed.parameters[index], err = c.getTextDecoder().decodeParameter(value); err != nil {
				return err
			}
		}
	}
	decoder = wire.NewDecoder(arguments)
	statementID, flags := uint32(decoder.ReadUint(4)), byte(decoder.ReadUint(1))
	return c.runWithCursor(statementID, flags, parsed.text, func() error { return c.runStatement(ctx, &parsed, false) })
}

func (c *connection) fetchPrepared(arguments []byte) error {
	decoder := wire.NewDecoder(arguments)
	if _, err := c.prepared.find(&decoder); err != nil {
		return err
	}
	return c.fetchRows(arguments, c.getStatusFlags())
}

func (p *preparedStatements) add(prepared *preparedStatement) uint32 {
	if p.byID == nil {
		p.byID = map[uint32]*preparedStatement{}
	}
	// MariaDB's clients reserve the largest id for "the last statement".
	for p.lastID++; p.lastID == 0 || p.lastID == math.MaxUint32 || p.byID[p.lastID] != nil; {
		p.lastID++
	}
	p.byID[p.lastID] = prepared
	p.server.preparedCount.Add(1)
	p.server.preparedSize.Add(int64(len(prepared.statement.text)))
	return p.lastID
}

// find reads a statement id from decoder.
func (p *preparedStatements) find(decoder *wire.Decoder) (*preparedStatement, error) {
	id := uint32(decoder.ReadUint(4))
	if prepared := p.byID[id]; prepared != nil {
		return prepared, nil
	}
	return nil, sqlerror.New(sqlerror.UnknownStatementHandler, "Unknown prepared statement handler (%d)", id)
}

func (p *preparedStatements) appendLongData(arguments []byte, maxPacketSize int) {
	decoder := wire.NewDecoder(arguments)
	prepared, err := p.find(&decoder)
	if err != nil || prepared.longDataErr != nil {
		return
	}
	index, data := int(decoder.ReadUint(2)), decoder.ReadRemaining()
	switch {
	case index >= prepared.parameters.Count:
		prepared.longDataErr = sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to mysqld_stmt_send_long_data")
	case p.longDataSize+len(data) > maxPacketSize:
		prepared.longDataErr = sqlerror.New(sqlerror.NetPacketTooLarge, "The long data of this connection's parameters exceeds 'max_allowed_packet' bytes, or an eighth of the node's memory budget")
	case !p.server.packetMemory.TryAcquire(int64(len(data))):
		prepared.longDataErr = newPacketMemoryError()
	default:
		prepared.parameters.AppendLongData(index, data)
		p.longDataSize += len(data)
	}
}

func (p *preparedStatements) resetLongData(prepared *preparedStatement) {
	if size := prepared.parameters.ResetLongData(); size > 0 {
		p.longDataSize -= size
		p.server.packetMemory.Release(int64(size))
	}
	prepared.longDataErr = nil
}

func (p *preparedStatements) reset(arguments []byte) error {
	decoder := wire.NewDecoder(arguments)
	prepared, err := p.find(&decoder)
	if err == nil {
		p.resetLongData(prepared)
	}
	return err
}

func (p *preparedStatements) close(arguments []byte) {
	decoder := wire.NewDecoder(arguments)
	p.remove(uint32(decoder.ReadUint(4)))
}

func (p *preparedStatements) closeAll() {
	for id := range p.byID {
		p.remove(id)
	}
}

func (p *preparedStatements) remove(id uint32) {
	if prepared := p.byID[id]; prepared != nil {
		p.resetLongData(prepared)
		if delete(p.byID, id); prepared.statement.engine != nil {
			p.server.config.Engine.ReleaseHandle(prepared.statement.engine)
		}
		p.server.preparedCount.Add(-1)
		p.server.preparedSize.Add(-int64(len(prepared.statement.text)))
	}
}
