package server

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync/atomic"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/sessionvar"
)

// proxyState is the part of a connection that serves the migration's proxy.
type proxyState struct {
	// proxied is nil unless the proxy was enabled at login.
	proxied *proxy.Session
	// credential is not nil during the login of a proxied account.
	credential *proxy.Credential
	// owesFastAuthSuccess says that the client's scramble was valid, and that the source may yet ask for the password.
	owesFastAuthSuccess bool
	// isRunningProxyCommand is true while the response goes to the proxy instead of the client.
	isRunningProxyCommand bool
}

// isProxiedAccount is false for the cluster's own accounts, which the source may lack.
func (s *Server) isProxiedAccount(account *accounts.Account) bool {
	return !account.IsReserved() && !account.IsLocal && s.config.Proxy.AcceptsUser(account.User)
}

// beginProxiedLogin precedes the check of response, the client's answer to the nonce.
func (c *connection) beginProxiedLogin(account *accounts.Account, response []byte) {
	c.credential, c.owesFastAuthSuccess = nil, false
	if c.server.isProxiedAccount(account) {
		c.credential = &proxy.Credential{Plugin: account.Plugin, Digest: c.server.config.Accounts.RecoverDigest(account, c.nonce, response)}
	}
}

// verifyProxiedCachingSHA2 asks the client for its password only if this node or the source has not cached the account.
func (c *connection) verifyProxiedCachingSHA2(account *accounts.Account) (bool, error) {
	if c.owesFastAuthSuccess = c.credential.Digest != nil; c.owesFastAuthSuccess {
		c.credential.RequestPassword = func() (string, error) {
			c.owesFastAuthSuccess = false
			password, _, err := c.requestPassword()
			return password, err
		}
		return true, nil
	}
	password, isValid, err := c.verifyPassword(account)
	c.credential.Digest = new(sha256.Sum256([]byte(password)))[:]
	c.credential.RequestPassword = func() (string, error) { return password, nil }
	return isValid, err
}

// openProxiedSession completes the login of a proxied account.
func (c *connection) openProxiedSession(account *accounts.Account) (err error) {
	login := proxy.Login{
		Client:  proxy.Client{ConnectionID: c.id, User: c.login.User, Host: c.process.Host},
		Account: account.Name, Capabilities: c.login.Capabilities, Collation: c.login.Collation, Database: c.login.Database, Credential: *c.credential,
		CheckAccount: func(matched accounts.Name) error {
			set, err := c.server.getAccounts()
			if err == nil && !set.HaveSamePrivileges(account.Name, matched) {
				err = sqlerror.New(sqlerror.AccessDenied, "Access denied for account %s: for the address of the node, the source uses account %s, "+
					"which has other privileges", account.Name, matched)
			}
			return err
		},
	}
	if c.server.config.Engine.GetGlobalNumber(sessionvar.ClientHandshakeVariable) == 0 {
		login.Collation = uint16(c.loginCollation)
	}
	c.credential = nil
	adapter := &proxiedConnection{connection: c, initialVariables: c.session.engine.DescribeState().SystemVariables}
	if c.server.proxiedSessionCount.Add(1); c.server.exceedsConnectionLimit(reservedConnectionCount) {
		err = c.server.rejectConnection()
	} else {
		c.proxied, err = c.server.config.Proxy.Open(c.ctx, adapter, login)
	}
	if err != nil {
		c.server.proxiedSessionCount.Add(-1)
		return err
	}
	status, side := c.proxied.GetStatus()
	if side == proxy.Cluster {
		err = c.selectLoginDatabase()
	}
	if err == nil && c.owesFastAuthSuccess {
		err = c.writer.WritePacket([]byte{mysql.MORE_DATE_HEADER, fastAuthSuccess})
	}
	if err != nil {
		return err
	}
	c.proxied.Start()
	return wire.WriteOK(c.writer, wire.Completion{Status: status})
}

func (c *connection) closeProxiedSession() {
	if c.proxied != nil {
		c.proxied.Close()
		c.proxied = nil
		c.server.proxiedSessionCount.Add(-1)
	}
}

// serveProxiedCommand is serveUnlessDraining for a proxied session. Between commands, the proxy may use c.session.
func (c *connection) serveProxiedCommand(payload []byte) bool {
	wasIdle := c.activity.startTime.Load() == 0
	if c.activity.begin(c.server); wasIdle && c.server.isDraining.Load() || len(payload) == 0 {
		return false
	}
	if payload[0] == mysql.COM_CHANGE_USER {
		defer c.activity.end()
		c.closeProxiedSession()
		return c.reply(c.runCommand(c.beginCommand(), payload))
	}
	c.process.begin("Proxy", "")
	err := c.proxied.RunCommand(c.beginCommand(), payload)
	c.process.end(c.process.describe().Database, statementOutcome{})
	if status, _ := c.proxied.GetStatus(); status&mysql.SERVER_STATUS_IN_TRANS == 0 {
		defer c.activity.end()
	}
	if !c.proxied.IsDetached() {
		c.readDuration = 0 // A command may wait for a cutover or for the source, which the event loop must not do.
	}
	if errors.Is(err, proxy.ErrSessionEnded) {
		err = fatalError{err}
	}
	return !errors.Is(err, proxy.ErrSourceLost) && c.reply(err)
}

// checkProxiedRead follows parsed on the cluster, and ends the connection if parsed may have read outdated rows.
func (c *connection) checkProxiedRead(ctx context.Context, parsed *statement, isForwarded bool) error {
	if c.session.hasCommitted && parsed.getEffects().UsesOnlyVariables() {
		return nil
	}
	if err := c.proxied.CheckClusterRead(ctx, isForwarded); err != nil {
		return c.session.newTerminationError(err)
	}
	return nil
}

// proxiedConnection implements proxy.Connection.
type proxiedConnection struct {
	*connection
	// initialVariables are the system variables at the start of the session on the cluster.
	initialVariables map[string]string
}

func (c *proxiedConnection) GetWriter() *wire.Writer { return c.writer }

func (c *proxiedConnection) ReadPacket() ([]byte, error) {
	return c.readPacket(max(c.maxPacketSize, defaultMaxPacketSize))
}

func (c *proxiedConnection) SetTimeouts(idleSeconds, readSeconds, writeSeconds string) {
	storeTimeout(&c.idleTimeout, idleSeconds)
	storeTimeout(&c.readTimeout, readSeconds)
	storeTimeout(&c.writeTimeout, writeSeconds)
}

func storeTimeout(destination *atomic.Int64, seconds string) {
	if seconds == "" {
		return
	}
	if timeout, err := time.ParseDuration(seconds + "s"); err == nil {
		destination.Store(int64(timeout))
	}
}

func (c *proxiedConnection) RunCommand(ctx context.Context, payload []byte, output *wire.Writer) error {
	client, wasRunningProxyCommand := c.writer, c.isRunningProxyCommand
	defer func() { c.writer, c.isRunningProxyCommand = client, wasRunningProxyCommand }()
	c.writer, c.isRunningProxyCommand = output, wasRunningProxyCommand || output != client
	return c.runCommand(ctx, payload)
}

func (c *proxiedConnection) RunInternalCommand(ctx context.Context, payload []byte, output *wire.Writer) error {
	session, lastInsertID := c.session.engine, int64(0)
	err := session.RunInternalStatement(func() error {
		defer func() { lastInsertID = session.Counters().LastInsertID }()
		return c.RunCommand(ctx, payload, output)
	})
	counters := session.Counters()
	counters.LastInsertID = lastInsertID
	session.SetCounters(counters)
	return err
}

func (c *proxiedConnection) RunWithCursor(statementID uint32, flags byte, text string, execute func() error) error {
	return c.runWithCursor(statementID, flags, text, execute)
}

func (c *proxiedConnection) FetchRows(arguments []byte, status uint16) error {
	return c.fetchRows(arguments, status)
}

func (c *proxiedConnection) ResetDiagnostics(counts proxy.RowCounts) {
	c.session.engine.ClearWarnings()
	counters := c.session.engine.Counters()
	counters.RowCount, counters.FoundRows = counts.RowCount, counts.FoundRows
	c.session.engine.SetCounters(counters)
}

func (c *proxiedConnection) SetLastStatementID(id uint32) { c.prepared.lastID = id }

func (c *proxiedConnection) GetStatusFlags() uint16 { return c.getStatusFlags() }

func (c *proxiedConnection) GetPinReason() string { return c.session.getPinReason() }

func (c *proxiedConnection) GetInventory() proxy.Inventory {
	state := c.session.describeState()
	state.HasNextTransaction = state.HasNextTransaction && !c.isAtChainBoundary
	return state.BuildInventory(c.initialVariables)
}

func (c *proxiedConnection) ResetSession() { c.resetConnection() }

func (c *proxiedConnection) ReleaseLocks() {
	c.closeRemoteSession()
	c.session.engine.Close()
}
