package server

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/engine"
)

// runCommand writes the response to a command, except for an error packet, which the caller writes.
func (c *connection) runCommand(ctx context.Context, payload []byte) error {
	decoder := wire.NewDecoder(payload)
	command, arguments := byte(decoder.ReadUint(1)), decoder.ReadRemaining()
	if c.login.Capabilities.Has(mysql.CLIENT_SESSION_TRACK) {
		c.session.engine.EnableStateTracking() // The state that a login or reset has left is not a change.
	}
	switch command {
	case mysql.COM_QUERY:
		return c.runQuery(ctx, arguments)
	case mysql.COM_STMT_EXECUTE:
		return c.executePrepared(ctx, arguments)
	case mysql.COM_STMT_PREPARE:
		return c.prepare(ctx, arguments)
	case mysql.COM_STMT_SEND_LONG_DATA:
		c.prepared.appendLongData(arguments, c.maxPacketSize)
		return nil
	case mysql.COM_STMT_CLOSE:
		c.prepared.close(arguments)
		return nil
	case mysql.COM_STMT_RESET:
		return c.acknowledge(c.prepared.reset(arguments))
	case mysql.COM_STMT_FETCH:
		return c.fetchPrepared(arguments)
	case mysql.COM_PING:
		return c.acknowledge(c.checkLocks(ctx))
	case mysql.COM_INIT_DB:
		return c.acknowledge(c.closeWithoutQuorum(nil, c.selectDatabase(ctx, string(arguments))))
	case mysql.COM_RESET_CONNECTION:
		return c.runReset(ctx)
	case mysql.COM_CHANGE_USER:
		return c.runLogin(func() (wire.Login, error) { return wire.DecodeChangeUser(arguments, c.login) })
	case mysql.COM_SET_OPTION:
		return c.setOption(arguments)
	case mysql.COM_FIELD_LIST:
		return c.closeWithoutQuorum(nil, c.listFields(ctx, arguments))
	case mysql.COM_STATISTICS:
		return c.writer.WritePacket(fmt.Appendf(nil, "Uptime: %.0f  Threads: %d  Questions: %d",
			time.Since(c.server.startTime).Seconds(), c.server.connectionCount.Load(), c.server.processes.sumCounters().count))
	case mysql.COM_PROCESS_KILL:
		decoder = wire.NewDecoder(arguments)
		return c.runQuery(ctx, fmt.Appendf(nil, "KILL %d", decoder.ReadUint(4)))
	case mysql.COM_REFRESH:
		const refreshLogs = "\x02"
		if string(arguments) == refreshLogs {
			return c.runQuery(ctx, []byte("FLUSH LOCAL LOGS"))
		}
	case mysql.COM_REGISTER_SLAVE:
		return c.acknowledge(c.session.checkGlobalPrivilege(accounts.ReplicationSlave))
	case mysql.COM_BINLOG_DUMP, mysql.COM_BINLOG_DUMP_GTID:
		return c.dumpBinlog(ctx, payload)
	}
	return sqlerror.New(sqlerror.UnknownCommand, "Unknown command")
}

// acknowledge writes OK unless err is not nil.
func (c *connection) acknowledge(err error) error {
	if err != nil {
		return err
	}
	return c.writeOK()
}

func (c *connection) runQuery(ctx context.Context, encoded []byte) (err error) {
	request, decoder := string(encoded), c.getTextDecoder()
	decoded := decoder.decodeStatements(request)
	for text := decoded; err == nil; {
		// A statement can change how the rest of its request is read.
		if current := c.getTextDecoder(); current != decoder {
			request, decoder = decoder.skipStatements(request, decoded[:len(decoded)-len(text)]), current
			decoded = decoder.decodeStatements(request)
			text = decoded
		}
		var parsed statement
		if parsed, text, err = c.parse(ctx, text, false); err != nil {
			break
		}
		if text != "" && !c.login.Capabilities.Has(mysql.CLIENT_MULTI_STATEMENTS) {
			return engine.NewMultipleStatementsError()
		}
		if err = c.runStatement(ctx, &parsed, text != ""); text == "" {
			break
		}
	}
	return err
}

// parse is session.parse after the checks that the login left for the first statement.
func (c *connection) parse(ctx context.Context, text string, isPrepared bool) (statement, string, error) {
	parsed, remainder, err := c.session.parse(text, isPrepared)
	if err == nil {
		err = c.checkLoginRestrictions(ctx, &parsed)
	}
	return parsed, remainder, err
}

// runStatement executes a statement and writes its result. hasMore announces a further result in the same response.
func (c *connection) runStatement(ctx context.Context, parsed *statement, hasMore bool) error {
	if err := c.checkStatementLimits(parsed); err != nil {
		return err
	}
	c.process.beginStatement(parsed)
	c.encoder = wire.ResultEncoder{Packets: c.writer, Capabilities: c.login.Capabilities, Binary: parsed.isPrepared, Status: c.getStatusFlags()}
	if hasMore {
		c.encoder.Status |= mysql.SERVER_MORE_RESULTS_EXISTS
	}
	isRead, isCall := c.isAutocommitRead(parsed), c.session.resolveEffects(parsed).Kind == effects.KindCall
	if isCall || hasMore {
		c.progress.expectSeveralCommits()
	}
	if !isRead {
		c.releaseWorker(parsed)
	}
	c.session.engine.SetReadConfirmed(c.pendingRead.TakeConfirmation() && isRead)
	c.session.hasCommitted, c.session.trackedGTIDs = false, ""
	c.session.hasEndedTransaction = false
	wasInTransaction := c.inTransaction()
	result, forwarded, err := c.route(ctx, parsed)
	c.releaseReservedID(parsed, wasInTransaction, err)
	c.session.engine.SetReadConfirmed(false)
	if c.proxied != nil && !isFatal(err) && !engine.IsInterruption(err) && !sqlerror.HasNumber(err, sqlerror.OptionPrevents) {
		err = cmp.Or(c.checkProxiedRead(ctx, parsed, forwarded), err)
	}
	if fileErr := c.finishLocalFile(); fileErr != nil {
		err = fileErr
	}
	outcome := statementOutcome{forwarded: forwarded}
	if err != nil {
		outcome.errorNumber = toSQLError(err).Number
	}
	duration := c.process.end(c.session.engine.GetCurrentDatabase(), outcome)
	if isRead {
		c.readDuration += max(duration, 1)
	}
	c.recordExecution(parsed, &execution{
		statementOutcome: outcome, client: &c.process.identity, database: c.process.database, endedAt: c.process.changedAt, duration: duration,
		sentRowCount: c.encoder.RowCount, affectedRowCount: result.AffectedRows, cost: c.session.takeCost(),
	})
	if err != nil {
		c.session.engine.TrackStatement(nil, c.inTransaction(), false)
		return c.closeWithoutQuorum(parsed, err)
	}
	c.session.engine.TrackStatement(parsed.engine, c.inTransaction(), c.encoder.Started)
	if parsed.keyword.Is("SET") {
		c.refreshTimeouts()
	}
	completion := wire.Completion{AffectedRows: result.AffectedRows, LastInsertID: result.LastInsertID, Info: result.Info, Status: c.getStatusFlags()}
	if parsed.engine != nil {
		completion.WarningCount = c.session.engine.WarningCount()
	}
	if hasMore {
		completion.Status |= mysql.SERVER_MORE_RESULTS_EXISTS
	}
	if isCall {
		if result.HasOutputParameters { // The leader's encoder may have begun the result set.
			c.encoder.Status |= wire.StatusOutputParameters
		}
		// The procedure's own status follows its result sets.
		if err := c.encoder.EndResultSet(); err != nil {
			return err
		}
	}
	if !c.encoder.Started || c.login.Capabilities.Has(mysql.CLIENT_DEPRECATE_EOF) { // An EOF packet has no room for changes.
		completion.StateChanges = c.session.engine.TakeStateChanges().AppendGTIDs(c.session.trackedGTIDs)
	}
	if c.encoder.Started {
		return wire.WriteEnd(c.writer, c.login.Capabilities, completion)
	}
	return wire.WriteOK(c.writer, completion)
}

func (c *connection) refreshTimeouts() {
	c.idleTimeout.Store(int64(c.getTimeoutVariable("wait_timeout", 8*time.Hour)))
	c.writeTimeout.Store(int64(c.getTimeoutVariable("net_write_timeout", time.Minute)))
	c.readTimeout.Store(int64(c.getTimeoutVariable("net_read_timeout", 30*time.Second)))
}

func (c *connection) getTimeoutVariable(name string, fallback time.Duration) time.Duration {
	value := c.session.engine.GetSessionNumber(name)
	if timeout, err := time.ParseDuration(fmt.Sprint(value, "s")); err == nil && timeout > 0 {
		return timeout
	}
	return fallback
}

func (c *connection) selectDatabase(ctx context.Context, name string) error {
	name = c.getTextDecoder().decodeName(name)
	if err := c.confirmLogin(ctx, c.selectReadConfirmation()); err != nil {
		return err
	}
	c.process.begin("Init DB", "")
	defer func() { c.process.end(c.session.engine.GetCurrentDatabase(), statementOutcome{}) }()
	return c.session.engine.SelectDatabase(ctx, name)
}

// runReset serves COM_RESET_CONNECTION. As in MySQL, the active roles stay, and the server's character set and sql_mode replace
// those of the handshake.
func (c *connection) runReset(ctx context.Context) error {
	roles, isCurrent := c.session.engine.Roles(), c.server.refreshAccounts(ctx)
	c.process.Capabilities &^= mysql.CLIENT_IGNORE_SPACE
	if c.resetConnection(); roles != nil {
		c.session.engine.SetRoles(*roles)
	}
	if c.session.engine.SetNames(c.server.getDefaultClientCollation()); !isCurrent {
		c.session.engine.MarkDefaultsUnconfirmed()
	}
	return c.writeOK()
}

func (c *connection) resetConnection() {
	database := c.session.engine.GetCurrentDatabase()
	c.resetSession()
	c.openSession()
	c.session.engine.SetCurrentDatabase(database)
}

func (c *connection) setOption(arguments []byte) error {
	switch {
	case bytes.Equal(arguments, []byte{0, 0}):
		c.login.Capabilities |= wire.Capabilities(mysql.CLIENT_MULTI_STATEMENTS)
	case bytes.Equal(arguments, []byte{1, 0}):
		c.login.Capabilities &^= wire.Capabilities(mysql.CLIENT_MULTI_STATEMENTS)
	default:
		return sqlerror.New(sqlerror.UnknownCommand, "Unknown command")
	}
	return wire.WriteEnd(c.writer, c.login.Capabilities, wire.Completion{Status: c.getStatusFlags()})
}

// listFields serves the name completion of the mysql command-line client.
func (c *connection) listFields(ctx context.Context, arguments []byte) error {
	encoded, _, _ := bytes.Cut(arguments, []byte{0})
	table := c.getTextDecoder().decodeName(string(encoded))
	parsed, _, err := c.parse(ctx, "SELECT * FROM "+catalog.QuoteIdentifier(table), true)
	if err != nil {
		return err
	}
	fields, err := c.describeStatement(ctx, parsed)
	if err != nil {
		return err
	}
	return wire.WriteFieldList(c.writer, c.login.Capabilities, fields, c.getStatusFlags())
}
