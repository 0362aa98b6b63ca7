package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
)

// sourceTimeout bounds a login to the source.
const sourceTimeout = 8 * time.Second

// ErrSourceLost means that the connection to the source broke. The outcome of a command in flight is unknown, so the
// client's connection must break too, without an error packet.
var ErrSourceLost = errors.New("the connection to the source is lost")

// sourceConn is a session on the source as a client's account.
type sourceConn struct {
	responseReader
	socket      net.Conn
	writer      *wire.Writer
	address     string
	serverUUID  string
	id          uint32
	isTransload bool
	// initialVariables is SessionState.SystemVariables at the login to a Transload server.
	initialVariables map[string]string
	// lastCommandTime is when the login or the client's last command ended.
	lastCommandTime time.Time
	// hasPendingResponse is set by disableIdleTimeout.
	hasPendingResponse bool
}

func (c *sourceConn) close() { c.socket.Close() }

func (c *sourceConn) sendPacket(payload []byte) error {
	return errors.Join(c.writer.WritePacket(payload), c.writer.Flush())
}

// quit keeps the source from counting an aborted connection.
func (c *sourceConn) quit() {
	_ = c.socket.SetDeadline(time.Now().Add(time.Second))
	_ = c.runCommand([]byte{mysql.COM_QUIT}, discardPacket)
	c.close()
}

// runCommand returns the source's error as a *sqlerror.Error. Any other error is ErrSourceLost.
func (c *sourceConn) runCommand(payload []byte, visit packetVisitor) error {
	command := payload[0]
	if c.hasPendingResponse {
		c.hasPendingResponse = false
		_ = c.readResponse(mysql.COM_QUERY, discardPacket) // A broken connection shows in the command.
	}
	c.writer.Sequence = 0
	err := c.sendPacket(payload)
	if err == nil && hasResponse(command) {
		err = c.readResponse(command, visit)
	}
	if _, isServerError := sqlerror.As(err); err != nil && !isServerError {
		c.close()
		return fmt.Errorf("%w: %w", ErrSourceLost, err)
	}
	return err
}

// disableIdleTimeout keeps the source from closing a connection that waits for a rollback, whose move restores wait_timeout.
// It does not wait for the response, because the client no longer depends on the source.
func (c *sourceConn) disableIdleTimeout() {
	const maximumSeconds = "31536000"
	if c == nil || c.hasPendingResponse {
		return
	}
	c.writer.Sequence = 0
	c.hasPendingResponse = c.sendPacket(encodeCommand(mysql.COM_QUERY, "SET SESSION wait_timeout = "+maximumSeconds)) == nil
}

// exchange implements backend. The end of ctx closes the connection.
func (c *sourceConn) exchange(ctx context.Context, payload []byte, visit packetVisitor) error {
	defer context.AfterFunc(ctx, c.close)()
	return c.runCommand(payload, visit)
}

func hasResponse(command byte) bool {
	return command != mysql.COM_STMT_CLOSE && command != mysql.COM_STMT_SEND_LONG_DATA && command != mysql.COM_QUIT
}

// trackingCondition is true unless the client has undone enableTracking.
const trackingCondition = "@@session.session_track_system_variables <=> '*' AND @@session.session_track_transaction_info = 'CHARACTERISTICS'"

func (c *sourceConn) enableTracking(ctx context.Context) error {
	if !c.capabilities.Has(mysql.CLIENT_SESSION_TRACK) {
		return nil
	}
	return executeStatements(ctx, c, "SET SESSION session_track_system_variables = '*', session_track_schema = ON, session_track_transaction_info = 'CHARACTERISTICS'")
}

// connectToSource returns a session whose account has the privileges of the client's.
//
// After its fence, a cutover ends the source sessions of each node that has not applied the attempt. A session that
// begins later confirms the route here. So no node reads from a source that is no longer current.
func (p *Proxy) connectToSource(ctx context.Context, login *Login) (*sourceConn, error) {
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	startTime := time.Now()
	conn, err := dialSource(ctx, p.getRoute(), login, p.config.NodeAddress)
	// MySQL authenticates an unknown account with a random plugin, which may be the disabled mysql_native_password.
	if rejection, isServerError := sqlerror.As(err); isServerError && (rejection.Number == sqlerror.AccessDenied || rejection.Number == sqlerror.PluginIsNotLoaded) {
		return nil, sqlerror.New(sqlerror.AccessDenied, "%s; the source sees the address of the node, so the account must accept that host too", rejection.Message)
	} else if err != nil {
		return nil, convertConnectError(err)
	}
	row, _, err := queryRow(ctx, conn, "CAST(CURRENT_USER() AS BINARY)", "CAST(DATABASE() AS BINARY)", serverUUIDExpression)
	if err == nil {
		conn.database, conn.serverUUID = string(row[1]), string(row[2])
		p.observeSource(conn.serverUUID, startTime)
		name := string(row[0])
		separator := strings.LastIndexByte(name, '@')
		err = login.CheckAccount(accounts.Name{User: name[:max(separator, 0)], Host: strings.ToLower(name[separator+1:])})
	}
	if err == nil {
		err = p.confirmRoute(ctx)
	}
	if err == nil {
		err = conn.selectExtendedCollation(ctx, catalog.Collation(login.Collation))
	}
	if err == nil {
		err = conn.enableTracking(ctx)
	}
	if err == nil && conn.isTransload {
		var state SessionState
		state, err = conn.readSessionState(ctx)
		conn.initialVariables = state.SystemVariables
	}
	if err != nil {
		conn.quit()
		return nil, convertConnectError(err)
	}
	conn.lastCommandTime = time.Now()
	return conn, nil
}

// convertConnectError turns an err without an error number into a refusal, since no command of the client has been sent.
func convertConnectError(err error) error {
	if _, hasNumber := sqlerror.As(err); hasNumber {
		return err
	}
	return sqlerror.New(sqlerror.OptionPrevents, "This node cannot connect to the source of the migration: %v", err)
}
