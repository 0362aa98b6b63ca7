package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/mysql/gtid"
)

const (
	minimumLoginInterval  = 5 * time.Second
	readOnlyLoginInterval = time.Minute
	writableLoginInterval = 5 * time.Minute
	addressCheckTimeout   = 10 * time.Second
)

// ReadServerStart returns the start time of the source's process, in Unix seconds.
func (c *Conn) ReadServerStart(ctx context.Context) (string, error) {
	// MySQL derives both terms from the start of the statement.
	row, err := c.QueryRow(ctx, "SELECT UNIX_TIMESTAMP() - CAST(VARIABLE_VALUE AS SIGNED) FROM performance_schema.global_status WHERE VARIABLE_NAME = 'Uptime'", 1)
	if err != nil {
		return "", err
	}
	return row[0], nil
}

// AddressMonitor notices that the source's address leads to another server than an established connection.
// A switchover by DNS or a proxy leaves that connection on the demoted server, which only looks idle.
type AddressMonitor struct {
	Config Config
	// ServerUUID is that of the connection.
	ServerUUID string
	// OnChange gets a transient error, on another goroutine.
	OnChange func(error)

	// serverState has read_only and gtid_executed, and changed at changeTime.
	serverState                     []string
	readTime, changeTime, loginTime time.Time
	// isDenied ends the logins, which could otherwise lock the account after a change of its password.
	isDenied atomic.Bool
}

// Check starts a login if one is due. Accounts can limit their logins, so those are frequent only soon after the server has become read-only and idle.
func (m *AddressMonitor) Check(ctx context.Context, conn *Conn) error {
	now := time.Now()
	if now.Sub(m.readTime) < time.Second {
		return nil
	}
	queryContext, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	state, err := conn.QueryRow(queryContext, "SELECT @@global.read_only, @@global.gtid_executed", 2)
	if err != nil {
		return err
	}
	if m.readTime, m.loginTime = now, cmp.Or(m.loginTime, now); !slices.Equal(state, m.serverState) {
		m.serverState, m.changeTime = state, now
	}
	interval := writableLoginInterval
	if idleDuration := now.Sub(m.changeTime); state[0] == "1" && idleDuration >= minimumLoginInterval {
		interval = min(max(idleDuration/2, minimumLoginInterval), readOnlyLoginInterval)
	}
	if now.Sub(m.loginTime) < interval || m.isDenied.Load() {
		return nil
	}
	m.loginTime = now
	go func() { _, _ = m.CheckNow(ctx) }() // The next login repeats a failed one.
	return nil
}

// CheckNow logs in, and returns the gtid_executed of the server if that is another one. It is safe for concurrent use.
func (m *AddressMonitor) CheckNow(ctx context.Context) (executed gtid.Set, err error) {
	if m.isDenied.Load() {
		return executed, errors.New("the source has refused the account's last login")
	}
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	conn, err := Connect(ctx, m.Config)
	if m.isDenied.Store(IsAccessDenied(err)); err != nil {
		return executed, err
	}
	defer conn.Close()
	current, err := conn.ReadVariable(ctx, "server_uuid")
	if err != nil || current == m.ServerUUID {
		return executed, err
	}
	defer m.OnChange(fmt.Errorf("%s now leads to server %s instead of %s: %w", m.Config.Address, current, m.ServerUUID, ErrRetry))
	return conn.ReadExecutedGTIDSet(ctx)
}
