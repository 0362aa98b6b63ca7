package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/base/admission"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/transport/eventloop"
)

// connection is one client. Other goroutines use only close, cancelCommand, ctx, socket, activity, progress, lifetime and the timeouts.
type connection struct {
	server  *Server
	id      uint32
	address netip.Addr
	nonce   []byte
	socket  *watchedSocket
	tls     *tls.Conn
	reader  *wire.Reader
	writer  *wire.Writer
	// ctx ends with the connection.
	ctx    context.Context
	cancel context.CancelFunc

	// commandCtx serves successive commands until KILL QUERY cancels it, so a command allocates no context.
	commandCtx    context.Context
	commandMutex  sync.Mutex
	cancelCurrent context.CancelFunc

	idleTimeout, readTimeout, writeTimeout atomic.Int64
	activity                               activity
	progress                               requestProgress
	lifetime                               clientLifetime

	login wire.Login
	// unconfirmedAccount is the account of a login that was checked against accounts that may be stale, or nil.
	unconfirmedAccount *accounts.Account
	// usedCredentials are the password hashes that the login may have matched.
	usedCredentials [][]byte
	passwordExpired bool
	process         *process
	// sharedSnapshotTime is when remote.snapshot was taken, or nil if there is none.
	sharedSnapshotTime atomic.Pointer[time.Time]
	session            *session
	// hasStatementLimits says that the account had hourly limits at login.
	hasStatementLimits bool
	// maxPacketSize is engine.Engine.GetMaxPacketSize at login.
	maxPacketSize int
	// loginCollation is that of a new session.
	loginCollation catalog.Collation
	// isBeginDeferred is true while the client has an open transaction of which the leader does not know yet.
	isBeginDeferred bool
	// firstLockTerm is the applied term before the open READ ONLY transaction took its first lock.
	firstLockTerm uint64
	// isAtChainBoundary is true from a chained start of a transaction until its first statement.
	isAtChainBoundary bool
	// isAheadOfNode is true if the session has local reads, and may have read a state on the leader that this node lacks.
	isAheadOfNode     bool
	packetReservation packetReservation
	// wrongPredictionTime is when a link last closed before the leader had verified a predicted UPDATE.
	wrongPredictionTime time.Time
	// remote is the session on the leader, or nil.
	remote   *remoteSession
	encoder  wire.ResultEncoder
	prepared preparedStatements
	// cursors has the open cursors by statement ID.
	cursors map[uint32]*serverCursor
	// localFile is the file that the client is sending, or nil.
	localFile *localFile

	// pending read is requested only for the current command.
	pendingRead consensus.PendingReadIndex
	polling
	proxyState
}

func (s *Server) rejectConnection() *sqlerror.Error {
	s.rejectedConnectionCount.Add(1)
	return sqlerror.New(sqlerror.TooManyConnections, "Too many connections")
}

func (s *Server) serveClient(socket net.Conn) {
	c := &connection{server: s, id: s.allocateConnectionID(), nonce: wire.NewNonce(), socket: &watchedSocket{Socket: eventloop.NewSocket(socket)}, lifetime: newClientLifetime()}
	c.reader, c.writer = wire.NewReader(c.socket), wire.NewWriter(c.socket)
	if address, ok := socket.RemoteAddr().(*net.TCPAddr); ok {
		c.address = address.AddrPort().Addr().Unmap()
	}
	c.prepared.server = s
	c.ctx, c.cancel = context.WithCancel(s.config.Scheduler.WithTask(s.ctx))
	c.socket.BeforeBlockedWrite = func() { admission.ReleaseSlot(c.ctx) }
	defer c.close()
	defer context.AfterFunc(s.ctx, c.close)()
	defer c.closeSession()
	s.acceptedConnectionCount.Add(1)
	defer s.connectionCount.Add(-1)
	if s.connectionCount.Add(1); s.exceedsConnectionLimit(reservedConnectionCount) {
		c.reply(s.rejectConnection())
		return
	}
	if !c.reply(c.runLogin(c.runAdmittedHandshake)) {
		return
	}
	if c.login.UsesCompression {
		c.reader, c.writer = wire.StartCompression(c.reader, c.writer)
	}
	c.serveCommands()
}

// runLogin runs a login within loginTimeout. Every failure closes the connection.
func (c *connection) runLogin(readLogin func() (wire.Login, error)) error {
	timer := time.AfterFunc(loginTimeout, c.close)
	defer timer.Stop()
	login, err := readLogin()
	if err == nil {
		err = c.closeWithoutQuorum(nil, c.logIn(login))
		c.auditLogin(login, err)
	}
	if err != nil {
		return fatalError{err}
	}
	return nil
}

func (c *connection) close() {
	c.cancel()
	c.socket.Close()
}

func (c *connection) cancelCommand() {
	c.commandMutex.Lock()
	defer c.commandMutex.Unlock()
	if c.cancelCurrent != nil {
		c.cancelCurrent()
	}
}

// beginCommand returns the command's context. A KILL QUERY that arrived while the connection was idle has no effect.
func (c *connection) beginCommand() context.Context {
	if c.commandCtx == nil || c.commandCtx.Err() != nil {
		c.commandMutex.Lock()
		c.commandCtx, c.cancelCurrent = context.WithCancel(c.ctx)
		c.commandMutex.Unlock()
	}
	return c.commandCtx
}

func (c *connection) openSession() {
	c.session = c.server.newSession(c.process, c.openLocalFile)
	c.session.holdsRemoteLocks = func() bool { return c.remote != nil && c.remote.holdsLocks }
	c.session.engine.GetLockSession().CommitHook = func(*commit.Epoch) ([]logentry.RecordWrite, error) { return nil, c.progress.beginCommit() }
	c.session.engine.SetNames(c.loginCollation)
	c.maxPacketSize = c.server.config.Engine.GetMaxPacketSize()
	c.refreshTimeouts()
}

// resetSession discards all state of the session, here and on the leader.
func (c *connection) resetSession() {
	c.endRemoteSession()
	c.isBeginDeferred, c.isAtChainBoundary = false, false
	c.prepared.closeAll()
	c.session.close()
}

func (c *connection) closeSession() {
	c.closeAllCursors()
	c.closeProxiedSession()
	if c.process != nil {
		c.server.processes.remove(c.process)
		c.process = nil
		c.resetSession()
	}
}

func (c *connection) readPacket(maxSize int) ([]byte, error) {
	return c.readReservedPacket(maxSize, nil)
}

// readReservedPacket passes reserve to wire.Reader.ReadReservedPacket.
func (c *connection) readReservedPacket(maxSize int, reserve func(size int) error) ([]byte, error) {
	defer c.socket.setWait(c.socket.setWait(waitForRead))
	payload, err := c.reader.ReadReservedPacket(maxSize, reserve)
	c.writer.Sequence = c.reader.Sequence + 1
	if errors.Is(err, wire.ErrPacketTooLarge) {
		err = sqlerror.New(sqlerror.NetPacketTooLarge, "Got a packet bigger than 'max_allowed_packet' bytes, or than an eighth of the node's memory budget")
	}
	if err != nil {
		return nil, fatalError{err}
	}
	return payload, nil
}

// reply completes a response, with an error packet if err is not nil, and reports whether the connection stays open.
func (c *connection) reply(err error) bool {
	// An error that the end of the connection caused, such as an interruption at shutdown, says nothing of the outcome.
	if err != nil && (c.ctx.Err() != nil || c.server.ctx.Err() != nil) {
		return false
	}
	if err = c.enforceRollback(err); err != nil && wire.WriteError(c.writer, toSQLError(err)) != nil {
		return false
	}
	return c.writer.Flush() == nil && (err == nil || !isFatal(err))
}

// enforceRollback ends the client's transaction on every node if err says that it is undone, wherever err arose. It returns the error to send.
func (c *connection) enforceRollback(err error) error {
	if !engine.PromisesRollback(err) || isFatal(err) || c.session == nil || !c.inTransaction() {
		return err
	}
	if c.isBeginDeferred {
		c.isBeginDeferred, c.isAtChainBoundary = false, false
		c.session.engine.AbandonDeferredBegin()
	}
	c.session.engine.Rollback()
	c.session.endStatement(c.ctx)
	c.session.reservedID = logentry.CommitID{}
	rollbackErr := c.endRemoteTransaction(c.ctx, err)
	if c.inTransaction() {
		return fatalError{err}
	}
	return rollbackErr
}

func (c *connection) writeOK() error {
	return wire.WriteOK(c.writer, wire.Completion{Status: c.getStatusFlags(), StateChanges: c.session.engine.TakeStateChanges()})
}

func (c *connection) getStatusFlags() uint16 {
	inReadOnlyTransaction := c.session.engine.GetTransactionState().IsReadOnly || c.hasRemoteTransaction() && c.remote.inReadOnlyTransaction
	return getStatusFlags(c.session.engine.Autocommit(), c.inTransaction(), inReadOnlyTransaction, c.session.engine.GetLexerMode())
}

func (c *connection) inTransaction() bool {
	return c.session.engine.InTransaction() || c.hasRemoteTransaction() || c.isBeginDeferred
}

// serveCommand reads and answers one command, and reports whether the connection stays open.
func (c *connection) serveCommand() bool {
	defer c.pendingRead.Discard()
	if c.reader.WaitForPacket() != nil {
		return false
	}
	defer c.socket.setWait(c.socket.setWait(waitForNothing))
	defer c.releasePacketMemory()
	c.progress.reset()
	payload, err := c.readReservedPacket(c.maxPacketSize, c.reserveFrame)
	if err != nil {
		return c.reply(err)
	}
	if len(payload) > 0 && payload[0] == mysql.COM_QUIT {
		return false
	}
	if c.closeReplacedCursors(payload); c.proxied != nil {
		return c.serveProxiedCommand(payload)
	}
	return c.serveUnlessDraining(payload)
}
