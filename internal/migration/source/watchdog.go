package source

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"time"

	"github.com/transload/transload/internal/base/poll"
)

const (
	// leaseSessionSetup has the shortest wait_timeout that MySQL accepts.
	leaseSessionSetup    = "SET SESSION wait_timeout = 1"
	leaseRenewalInterval = 100 * time.Millisecond
	// waitForLockWaiter returns once any session waits for a lock that a reader can hold, or after a minute.
	// Without performance_schema.processlist it returns at once.
	waitForLockWaiter = "DO (WITH RECURSIVE polls (n) AS (SELECT 0 UNION ALL SELECT n + 1 + SLEEP(0.1) FROM polls WHERE n < 600 AND " +
		"(SELECT MAX(STATE LIKE 'Waiting for % lock' OR STATE = '" + stateFlushWait + "') FROM performance_schema.processlist WHERE n >= 0) = 0) " +
		"SELECT MAX(n) FROM polls)"
)

// watchdog makes the source kill sessions whose client has stopped responding, since their metadata
// locks would block DDL, and the application behind that DDL.
//
// A lease session holds a user-level lock and expires after one idle second. A second session waits for
// that lock, with KILL statements already queued in its socket. Timeouts on the sessions themselves
// could not tell a paused process from backpressure. See journal/abandoned-sessions.md.
//
// Each session is identified by a user-level lock, because a restarted source reuses connection IDs.
type watchdog struct {
	connector *connector
	sessions  []*Conn
	// lockPrefix is unique to this watchdog.
	lockPrefix    string
	lease, killer *Conn
}

// startWatchdog protects sessions until stop is called. It closes them if it cannot protect them any longer.
func startWatchdog(ctx context.Context, connector *connector, sessions []*Conn) (stop func(), err error) {
	w := &watchdog{connector: connector, sessions: sessions, lockPrefix: "transload:" + rand.Text()}
	err = runConcurrently(len(sessions), func(i int) error { return w.acquireLock(ctx, sessions[i], strconv.Itoa(i)) })
	if err == nil {
		err = w.arm(ctx)
	}
	if err != nil {
		w.disarm()
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	ctx, stop = context.WithCancel(context.WithoutCancel(ctx))
	go w.renewLease(ctx)
	return stop, nil
}

func (w *watchdog) formatLockName(role string) string { return "'" + w.lockPrefix + ":" + role + "'" }

// formatKill returns a statement that fails with no effect if no session has the role.
func (w *watchdog) formatKill(role string) string {
	return "KILL IS_USED_LOCK(" + w.formatLockName(role) + ")"
}

func (w *watchdog) acquireLock(ctx context.Context, conn *Conn, role string) error {
	row, err := conn.QueryRow(ctx, "SELECT GET_LOCK("+w.formatLockName(role)+", 5)", 1)
	if err == nil && row[0] != "1" {
		return fmt.Errorf("another session holds the user-level lock %s: %w", w.formatLockName(role), ErrRetry)
	}
	return err
}

// replaceSession opens the session for a role, and ends the previous one.
func (w *watchdog) replaceSession(ctx context.Context, role string) (*Conn, error) {
	conn, err := w.connector.connect(ctx)
	if err != nil {
		return nil, err
	}
	// acquireLock fails if the previous session still exists.
	_ = conn.Execute(ctx, w.formatKill(role))
	return conn, w.acquireLock(ctx, conn, role)
}

func (w *watchdog) arm(ctx context.Context) (err error) {
	if w.killer, err = w.replaceSession(ctx, "killer"); err != nil {
		return err
	}
	if w.lease, err = w.replaceSession(ctx, "lease"); err != nil {
		return err
	}
	// Separate commands, unlike one multi-statement query, continue after an error.
	statements := []string{"DO GET_LOCK(" + w.formatLockName("lease") + ", " + w.killer.profile.UnlimitedLockTimeout + ")", waitForLockWaiter}
	for i := range w.sessions {
		statements = append(statements, w.formatKill(strconv.Itoa(i)))
	}
	for _, statement := range append(statements, w.formatKill("killer")) {
		if err := w.killer.sendQuery(statement); err != nil {
			return err
		}
	}
	return w.lease.Execute(ctx, leaseSessionSetup)
}

func (w *watchdog) disarm() {
	if w.lease != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		// After a failure the killer ends with its last queued statement.
		_ = w.lease.Execute(ctx, w.formatKill("killer"))
		w.lease.Close()
	}
	if w.killer != nil {
		w.killer.Close()
	}
}

// renewLease runs until ctx ends. After an expired lease it arms again, so a pause that blocked nobody costs no snapshot.
func (w *watchdog) renewLease(ctx context.Context) {
	defer w.disarm()
	for poll.Sleep(ctx, leaseRenewalInterval) == nil {
		// The end of ctx must not close the session that disarm needs.
		queryContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), connectTimeout)
		row, err := w.lease.QueryRow(queryContext, "SELECT IS_USED_LOCK("+w.formatLockName("killer")+")", 1)
		cancel()
		if err == nil && row[0] != "" {
			continue
		}
		w.disarm()
		if w.arm(ctx) != nil {
			for _, session := range w.sessions {
				session.Close()
			}
			return
		}
	}
}
