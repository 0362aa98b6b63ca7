package source

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/mysql/gtid"
)

const (
	idleLoginInterval = time.Second
	busyLoginInterval = 5 * time.Second
	// These apply to an account with MAX_CONNECTIONS_PER_HOUR.
	minimumLoginInterval  = 5 * time.Second
	readOnlyLoginInterval = time.Minute
	writableLoginInterval = 5 * time.Minute

	addressCheckTimeout = 10 * time.Second
)

// ReadServerStart returns the start time of the source's process, in Unix seconds.
func (c *Conn) ReadServerStart(ctx context.Context) (string, error) {
	row, err := c.QueryRow(ctx, c.profile.ServerStartQuery, 1)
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
	// Connections gets the connection of a login that has reached ServerUUID, if a receiver is waiting. The receiver closes it.
	Connections chan<- *Conn

	// serverState has read_only and gtid_executed, and changed at changeTime.
	serverState                     []string
	readTime, changeTime, loginTime time.Time
	// isBusy means that serverState changed at readTime.
	isBusy bool
	// isDenied ends the logins, which could otherwise lock the account after a change of its password.
	isDenied      atomic.Bool
	hasLoginLimit bool
	isLoggingIn   atomic.Bool
	// confirmationTime is that of the last login that reached ServerUUID. It is nil once one has reached another server.
	confirmationTime atomic.Pointer[time.Time]
}

// IsConfirmed reports whether a recent login has reached ServerUUID. It is safe for concurrent use.
func (m *AddressMonitor) IsConfirmed() bool {
	confirmationTime := m.confirmationTime.Load()
	return confirmationTime != nil && !m.isDenied.Load() && time.Since(*confirmationTime) < 2*busyLoginInterval
}

// Check starts a login if one is due.
func (m *AddressMonitor) Check(ctx context.Context, conn *Conn) error {
	now := time.Now()
	if now.Sub(m.readTime) >= time.Second {
		if err := m.readServerState(ctx, conn, now); err != nil {
			return err
		}
	}
	if now.Sub(m.loginTime) < m.getLoginInterval(now) || m.isDenied.Load() || m.isLoggingIn.Swap(true) {
		return nil
	}
	m.loginTime = now
	go func() {
		defer m.isLoggingIn.Store(false)
		_, _ = m.CheckNow(ctx) // The next login repeats a failed one.
	}()
	return nil
}

func (m *AddressMonitor) readServerState(ctx context.Context, conn *Conn, now time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, addressCheckTimeout)
	defer cancel()
	state, err := conn.QueryRow(ctx, "SELECT @@global.read_only, "+conn.profile.FormatVariable("gtid_executed"), 2)
	if err != nil {
		return err
	}
	if m.readTime = now; m.serverState == nil {
		account, err := conn.QueryRow(ctx, "SHOW CREATE USER CURRENT_USER()", 1)
		if IsTransient(err) {
			return err
		}
		m.hasLoginLimit = err != nil || strings.Contains(account[0], " MAX_CONNECTIONS_PER_HOUR ")
		m.loginTime, m.changeTime = now, now
		m.confirmationTime.Store(&now)
	} else if m.isBusy = !slices.Equal(state, m.serverState); m.isBusy {
		m.changeTime = now
	}
	m.serverState = state
	return nil
}

// getLoginInterval makes the logins of a limited account frequent only soon after the server has become read-only and idle.
func (m *AddressMonitor) getLoginInterval(now time.Time) time.Duration {
	switch idleDuration := now.Sub(m.changeTime); {
	case !m.hasLoginLimit && m.isBusy:
		return busyLoginInterval
	case !m.hasLoginLimit:
		return idleLoginInterval
	case m.serverState[0] == "1" && idleDuration >= minimumLoginInterval:
		return min(max(idleDuration/2, minimumLoginInterval), readOnlyLoginInterval)
	default:
		return writableLoginInterval
	}
}

// CheckNow logs in, and returns the gtid_executed of the server that it has reached. It is safe for concurrent use.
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
	current, err := conn.ReadVariable(ctx, "server_uuid")
	if err == nil {
		executed, err = conn.ReadExecutedGTIDSet(ctx)
	}
	if err == nil && current == m.ServerUUID {
		m.confirmationTime.Store(new(time.Now()))
		select {
		case m.Connections <- conn:
		default:
			conn.Close()
		}
		return executed, nil
	}
	defer conn.Close()
	if err != nil {
		return executed, err
	}
	m.confirmationTime.Store(nil)
	m.OnChange(fmt.Errorf("%s now leads to server %s instead of %s: %w", m.Config.Address, current, m.ServerUUID, ErrRetry))
	return executed, nil
}
