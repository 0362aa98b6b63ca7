package proxy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/lexer"
)

const (
	// After a cutover, a login waits up to standbyTimeout for the source, and after a failure none tries for standbyRetryDelay.
	standbyTimeout    = time.Second
	standbyRetryDelay = 5 * time.Second
)

// Login describes an authenticated client.
type Login struct {
	Client
	Account      accounts.Name
	Capabilities wire.Capabilities
	Collation    uint16
	Database     string
	Credential   Credential
	// CheckAccount may refuse the account that the source has matched for the node's address.
	CheckAccount func(accounts.Name) error
}

// Session is a proxied connection.
type Session struct {
	proxy      *Proxy
	connection Connection
	// ctx ends with the client's connection.
	ctx context.Context
	// activityStart is when the open transaction or the running command began, or nil.
	activityStart atomic.Pointer[time.Time]
	summary       atomic.Pointer[summary]
	// isWriting is true while a side executes a write with autocommit.
	isWriting atomic.Bool

	// mutex is held during each command. It guards the remaining fields, and the session on the cluster.
	mutex    sync.Mutex
	login    Login
	side     Side
	database string
	// source may be nil on the cluster's side. It stays open there, because a new login may need the password.
	source *sourceConn
	// sourceNeedsReset says that source has state that the client has discarded.
	sourceNeedsReset bool
	hasUsedCluster   bool
	// option is the last COM_SET_OPTION, or nil.
	option  []byte
	tracked trackedState
	chain   transactionChain
	// inspector is that of the last enabled route. It outlasts `migrate finish` until the session has left the source.
	inspector SessionInspector
	// exported is the state of the session, if that has been read after its last command.
	exported snapshot
	// exportedCounts belong to an export from the source.
	exportedCounts RowCounts
	// namedStatements lists the PREPARE statements that the session has left on each side.
	namedStatements [2][]string
	statements      preparedStatements
	// failure is the answer to the next command, after which the connection closes.
	failure error
	// isDetached says that the session stays on the cluster, because the proxy has been disabled.
	isDetached bool
	// relayed describes the command of the client that the cluster is executing, or is nil.
	relayed *analyzedCommand
}

// Open returns a session on the authoritative side. On the cluster's side, the caller selects the database.
func (p *Proxy) Open(ctx context.Context, connection Connection, login Login) (*Session, error) {
	route := p.getRoute()
	if !route.IsEnabled && route.Side == Source {
		return nil, newSessionEndedError("The proxy to the source of the migration has been disabled")
	}
	s := &Session{proxy: p, connection: connection, ctx: ctx, login: login, database: login.Database, side: route.Side, inspector: route.Inspector}
	var err error
	if s.side == Source {
		if s.source, err = p.connectToSource(ctx, &login); err != nil {
			return nil, err
		}
	} else if failureTime := p.standbyFailureTime.Load(); failureTime == nil || time.Since(*failureTime) > standbyRetryDelay {
		standbyContext, cancel := context.WithTimeout(ctx, standbyTimeout)
		defer cancel()
		login.Database = ""
		if s.source, err = p.connectToSource(standbyContext, &login); err != nil && errors.Is(standbyContext.Err(), context.DeadlineExceeded) {
			p.standbyFailureTime.Store(new(time.Now()))
		}
		s.source.disableIdleTimeout()
	}
	s.login.Database, s.login.Credential.RequestPassword = "", nil
	return s, nil
}

// Start follows a successful login. From then on, the proxy may use the Connection between commands.
func (s *Session) Start() {
	s.publishSummary()
	s.proxy.addSession(s)
}

// Close ends the session on the source.
func (s *Session) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.detach()
}

func (s *Session) detach() {
	s.isDetached, s.inspector = true, nil
	s.closeSource()
	s.activityStart.Store(nil)
	s.proxy.removeSession(s)
}

func (s *Session) closeSource() {
	if s.source != nil {
		s.source.quit()
		s.source, s.namedStatements[Source] = nil, nil
	}
}

// GetStatus returns the status flags of the session, and its side.
func (s *Session) GetStatus() (flags uint16, side Side) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getStatusFlags() &^ statusStateChanged, s.side
}

// IsDetached reports whether the session stays on the cluster, so that no command waits for the proxy or the source.
func (s *Session) IsDetached() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isDetached
}

func (s *Session) getActivityAge() time.Duration {
	if start := s.activityStart.Load(); start != nil {
		return max(time.Since(*start), 1)
	}
	return 0
}

func (s *Session) getBackend(side Side) backend {
	if side == Source {
		return s.source
	}
	return clusterBackend{s.connection, s.login.Capabilities}
}

func (s *Session) getStatusFlags() uint16 {
	if s.side == Source && s.source != nil {
		return s.source.status
	}
	return s.connection.GetStatusFlags()
}

func (s *Session) getMode() lexer.Mode {
	return lexer.Mode{NoBackslashEscapes: s.getStatusFlags()&mysql.SERVER_STATUS_NO_BACKSLASH_ESCAPED != 0}
}

// inTransaction also covers what a client sends ahead of a transaction or statement, and LOCK TABLES.
func (s *Session) inTransaction() bool {
	return s.hasOpenTransaction() && !s.chain.isAtBoundary || s.tracked.hasNextTransaction || s.tracked.hasEarlySavepoint || s.tracked.hasTableLocks ||
		s.statements.longDataCount > 0
}

func (s *Session) hasOpenTransaction() bool {
	return s.getStatusFlags()&mysql.SERVER_STATUS_IN_TRANS != 0
}

func (s *Session) publishSummary() {
	current := summary{side: s.side}
	switch {
	case s.side == Cluster:
		current.pinReason = s.connection.GetPinReason()
	case s.source == nil || s.exported != nil:
		current.side = s.proxy.getRoute().Side
	default:
		current.pinReason, current.needsInspection = s.tracked.findPinReason(!s.source.isTransload), !s.source.isTransload
	}
	if s.source != nil {
		current.sourceID, current.serverUUID = s.source.id, s.source.serverUUID
	}
	if published := s.summary.Load(); published == nil || *published != current {
		s.summary.Store(new(current))
	}
}

// RunCommand writes the response to a command other than COM_QUIT and COM_CHANGE_USER, except for an error packet.
// The connection must close after ErrSourceLost and ErrSessionEnded.
func (s *Session) RunCommand(ctx context.Context, payload []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure != nil && hasResponse(payload[0]) {
		return s.failure
	} else if s.failure != nil {
		return nil
	}
	defer s.endCommand()
	return s.dispatchCommand(ctx, payload)
}

func (s *Session) dispatchCommand(ctx context.Context, payload []byte) error {
	var found analyzedCommand
	switch payload[0] {
	case mysql.COM_QUERY:
		if !s.isDetached || s.statements.sourceOnlyCount > 0 {
			found = analyzeText(string(payload[1:]), s.getMode())
		}
	case mysql.COM_INIT_DB:
		found.ChangesParsing, found.Database = true, string(payload[1:])
	case mysql.COM_PROCESS_KILL:
		found.First.Kind = effects.KindKill
	case mysql.COM_STMT_PREPARE:
		return s.prepareStatement(ctx, payload)
	case mysql.COM_STMT_EXECUTE, mysql.COM_STMT_SEND_LONG_DATA, mysql.COM_STMT_FETCH, mysql.COM_STMT_RESET, mysql.COM_STMT_CLOSE:
		return s.runStatementCommand(ctx, payload)
	case mysql.COM_PING, mysql.COM_RESET_CONNECTION, mysql.COM_SET_OPTION, mysql.COM_FIELD_LIST, mysql.COM_STATISTICS:
	case mysql.COM_REGISTER_SLAVE, mysql.COM_BINLOG_DUMP, mysql.COM_BINLOG_DUMP_GTID:
		if s.side == Source {
			return sqlerror.NewUnsupported("reading the source's binlog through the proxy")
		}
		fallthrough
	default:
		return s.runOnCluster(ctx, payload)
	}
	if found.First.Kind == effects.KindNodeLocal && !found.HasSeveralStatements {
		return s.runOnCluster(ctx, payload)
	}
	if found.First.Kind == effects.KindKill {
		if isDone, err := s.runKill(ctx, payload, found.text); isDone {
			return err
		}
	}
	if err := s.beginCommand(ctx, &found); err != nil {
		return err
	}
	command, start := payload[0], time.Now()
	err := s.relayCommand(ctx, payload, &found)
	switch {
	case err != nil:
	case command == mysql.COM_QUERY:
		s.sampleStatement(&found, nil, payload, start)
	case command == mysql.COM_SET_OPTION:
		s.option = bytes.Clone(payload)
	case command == mysql.COM_RESET_CONNECTION:
		return s.resetState(ctx)
	}
	return err
}

// resetState follows COM_RESET_CONNECTION, which keeps the roles.
func (s *Session) resetState(ctx context.Context) error {
	s.tracked, s.statements = trackedState{hasRole: s.tracked.hasRole, mayHaveRole: s.tracked.mayHaveRole}, preparedStatements{lastID: s.statements.lastID}
	if s.sourceNeedsReset, s.namedStatements = s.side == Cluster, [2][]string{}; s.sourceNeedsReset {
		return nil
	}
	s.connection.ResetSession()
	clear(s.source.changedVariables)
	return s.source.enableTracking(ctx)
}

// beginCommand returns when the session is on the side that must execute the command.
func (s *Session) beginCommand(ctx context.Context, found *analyzedCommand) error {
	if !s.isDetached && (!found.ReadsOnlyDiagnostics || s.side == Source && s.exported != nil) {
		if err := s.followRoute(ctx, found); err != nil {
			return err
		}
	}
	if found.ReadsRowCount && s.tracked.hasLostRowCount || found.ReadsFoundRows && s.tracked.hasLostFoundRows {
		return s.failMove(s.side, newPinReasonError(pinReasonRowCounts))
	}
	if found.ReadsWarnings && s.tracked.hasLostWarnings {
		return s.failMove(s.side, newPinReasonError(pinReasonWarnings))
	}
	// On the source, the saveParsingSettings of a later EXECUTE would replace the ROW_COUNT() of this command.
	protectsRowCount := s.tracked.hasNamedStatements && s.side == Source && found.HasKind(effects.KindWrite, effects.KindSelect, effects.KindShow, effects.KindExplain) &&
		!found.ReadsRowCount && !found.ReadsOnlyDiagnostics
	// Directly before EXECUTE it runs only if ROW_COUNT() is 0. Otherwise applySourceReports detects that the settings are lost.
	precedesExecute := found.HasKind(effects.KindExecute) && (s.side == Cluster || s.source.hasZeroRowCount || !s.source.capabilities.Has(mysql.CLIENT_SESSION_TRACK))
	if s.exported = nil; found.ChangesParsing || precedesExecute || protectsRowCount {
		return s.saveParsingSettings(ctx)
	}
	return nil
}

func (s *Session) endCommand() {
	if s.isDetached {
		return
	}
	if !s.inTransaction() {
		if s.tracked.hasRecentAcquisition(s.proxy.getRoute().DrainTimeout) {
			s.activityStart.Store(new(s.tracked.acquisitionTime))
		} else {
			s.activityStart.Store(nil)
		}
	}
	s.publishSummary()
}

func (s *Session) runOnCluster(ctx context.Context, payload []byte) error {
	return s.connection.RunCommand(ctx, payload, s.connection.GetWriter())
}

// relayCommand executes the client's command on the session's side. LOAD DATA LOCAL overwrites payload.
func (s *Session) relayCommand(ctx context.Context, payload []byte, found *analyzedCommand) (err error) {
	command, firstSequence := payload[0], s.connection.GetWriter().Sequence
	wasOpen, acquisitionTime := s.hasOpenTransaction(), s.tracked.acquisitionTime
	// A session that keeps asking for locks must not postpone its own hold.
	route := s.proxy.getRoute()
	keepsAcquisitionTime := s.proxy.isHeld(route) && s.tracked.hasRecentAcquisition(route.DrainTimeout)
	s.isWriting.Store(found.HasKind(effects.KindWrite) && !wasOpen && s.getStatusFlags()&mysql.SERVER_STATUS_AUTOCOMMIT != 0)
	defer s.isWriting.Store(false)
	if s.side == Cluster {
		s.relayed = found
		err = s.runOnCluster(ctx, payload)
		s.relayed = nil
	} else {
		s.source.nextTransaction, s.source.hasChangedParsing = effects.Unchanged, false // The proxy's own commands set them too.
		s.source.hasWarnings = s.source.hasWarnings && (found.text == "" || found.ReadsWarnings)
		s.source.relayedTracking = s.tracked.transactionTracking
		delete(s.source.changedVariables, wire.TransactionTrackingVariable)
		err = s.runOnSource(ctx, payload, s.relayPacket)
		err = convertFenceError(err, found, wasOpen, s.hasOpenTransaction())
	}
	if err == nil || command == mysql.COM_QUERY && s.connection.GetWriter().Sequence != firstSequence {
		s.tracked.applyEffects(found, err != nil)
		s.database = cmp.Or(found.Database, s.database)
	}
	if s.side == Source {
		s.applySourceReports(found)
	}
	if keepsAcquisitionTime {
		s.tracked.acquisitionTime = acquisitionTime
	}
	isOpen := s.hasOpenTransaction()
	s.tracked.hasNextTransaction = s.tracked.hasNextTransaction && !isOpen
	s.tracked.hasEarlySavepoint = s.tracked.hasEarlySavepoint && !isOpen && s.getStatusFlags()&mysql.SERVER_STATUS_AUTOCOMMIT == 0
	s.tracked.hasLostRowCount, s.tracked.hasLostWarnings = false, s.tracked.hasLostWarnings && found.text == ""
	if s.tracked.mayHaveLostSavepoint && found.HasKind(effects.KindRollbackToSavepoint, effects.KindReleaseSavepoint) && !found.HasSeveralStatements && sqlerror.HasNumber(err, sqlerror.RoutineDoesNotExist) {
		return s.failMove(s.side, errors.New("it may have had a savepoint that a procedure has set"))
	}
	s.tracked.trackUnreportedSavepoint(found, wasOpen, isOpen, s.getStatusFlags()&mysql.SERVER_STATUS_AUTOCOMMIT != 0)
	s.chain.applyCommand(found, err != nil, wasOpen, isOpen, s.tracked.hasNextTransaction)
	return err
}

// applySourceReports completes found with the source's session tracking.
func (s *Session) applySourceReports(found *analyzedCommand) {
	// A procedure restores the parsing settings when it returns.
	s.tracked.applyEffects(&analyzedCommand{Command: effects.Command{
		NextTransaction: s.source.nextTransaction, ChangesParsing: s.source.hasChangedParsing && found.HasKind(effects.KindExecute),
	}}, false)
	if s.source.hasChangedParsing && found.HasKind(effects.KindExecute) {
		for _, statement := range s.statements.byID {
			s.tracked.hasLostParsingSettings = s.tracked.hasLostParsingSettings || statement.settings == nil
		}
	}
	if slices.ContainsFunc(found.SystemVariables, isTrackingVariable) {
		s.tracked.systemVariables.add(found.SystemVariables...)
		s.tracked.hasTrackingList = s.tracked.hasTrackingList || slices.Contains(found.SystemVariables, "session_track_system_variables")
		s.tracked.transactionTracking = cmp.Or(wire.TransactionTracking(s.source.changedVariables[wire.TransactionTrackingVariable]), s.tracked.transactionTracking)
		_ = s.source.enableTracking(s.ctx) // A broken connection shows in the next command.
	}
}

func (s *Session) runOnSource(ctx context.Context, payload []byte, visit packetVisitor) error {
	source, interrupted := s.source, make(chan func() bool)
	stop := context.AfterFunc(ctx, func() {
		stopClosing := context.AfterFunc(s.ctx, source.close)
		s.interruptSource(source)
		interrupted <- stopClosing
	})
	err := source.runCommand(payload, visit)
	if !stop() {
		(<-interrupted)() // The KILL must not reach the next statement.
	}
	if err != nil && !errors.Is(err, ErrSourceLost) {
		source.hasWarnings = true
		// An error packet does not say whether a transaction is open. A broken connection shows in the next command.
		_ = source.exchange(s.ctx, []byte{mysql.COM_PING}, discardPacket)
		if !source.isTransload {
			// That has set ROW_COUNT() to 0. An EOF packet sets it to -1, as the error did.
			_ = source.exchange(s.ctx, s.getOptionCommand(), discardPacket)
		}
	}
	s.connection.SetTimeouts(source.changedVariables["wait_timeout"], source.changedVariables["net_read_timeout"], source.changedVariables["net_write_timeout"])
	source.lastCommandTime = time.Now()
	return err
}

// getOptionCommand returns a COM_SET_OPTION that changes nothing.
func (s *Session) getOptionCommand() []byte {
	const multiStatementsOn, multiStatementsOff = 0, 1
	switch {
	case s.option != nil:
		return s.option
	case s.login.Capabilities.Has(mysql.CLIENT_MULTI_STATEMENTS):
		return []byte{mysql.COM_SET_OPTION, multiStatementsOn, 0}
	default:
		return []byte{mysql.COM_SET_OPTION, multiStatementsOff, 0}
	}
}

// interruptSource passes on a KILL, or the end of the client's connection.
func (s *Session) interruptSource(source *sourceConn) {
	const timeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	killer, err := dialSource(ctx, s.proxy.getRoute(), &s.login, s.proxy.config.NodeAddress)
	if err == nil {
		defer killer.quit()
	}
	if err != nil || !killer.isOnServerOf(ctx, source) || executeStatements(ctx, killer, fmt.Sprintf("KILL QUERY %d", source.id)) != nil {
		source.close()
	}
}

func (s *Session) relayPacket(kind packetKind, payload []byte) error {
	client := s.connection.GetWriter()
	if err := client.WritePacket(payload); err != nil || kind != packetFileRequest {
		return err
	}
	if err := client.Flush(); err != nil {
		return err
	}
	s.source.writer.Sequence = s.source.reader.Sequence + 1
	for {
		chunk, err := s.connection.ReadPacket()
		if err != nil {
			// The error must not pass for an answer of the source, which still waits for the file.
			return errors.New("the file of LOAD DATA LOCAL is incomplete: " + err.Error())
		}
		if err := s.source.sendPacket(chunk); err != nil || len(chunk) == 0 {
			return err
		}
	}
}
