package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// controlLock is held on the source by the one session that may change its state.
const controlLock = "'transload.control'"

// transactionCacheIdleTime separates reads of INNODB_TRX, a cache that is refreshed only after 100 ms without a reader.
const transactionCacheIdleTime = 120 * time.Millisecond

// controlSession is the only way in which a leader changes the source. It holds controlLock, it has
// confirmed leadership, phase and attempt after taking the lock, and it never reconnects. A successor
// kills it before it acts, so a leader that was paused at any point finds its connection closed.
type controlSession struct{ *source.Conn }

func (c *leaderController) openControlSession(ctx context.Context, expected state.Record) (controlSession, error) {
	conn, err := source.Connect(ctx, expected.Source)
	if err != nil {
		return controlSession{}, err
	}
	if err = c.rejectOwnCluster(ctx, conn); err == nil {
		// While the fence waits for a running write statement, all other writers wait too.
		err = conn.Execute(ctx, "SET SESSION lock_wait_timeout = 1", source.DisableStatisticsCache)
	}
	if err == nil {
		err = c.takeControlLock(ctx, conn, expected)
	}
	if err == nil && conn.Capabilities().HasReplication {
		err = controlSession{conn}.endMaintenance(ctx)
	}
	if err != nil {
		conn.Close()
		return controlSession{}, err
	}
	return controlSession{conn}, nil
}

func (c *leaderController) takeControlLock(ctx context.Context, conn *source.Conn, expected state.Record) error {
	for waitSeconds := 0; ; waitSeconds = 1 {
		row, err := conn.QueryRow(ctx, fmt.Sprintf("SELECT GET_LOCK(%s, %d), IS_USED_LOCK(%[1]s)", controlLock, waitSeconds), 2)
		if err != nil {
			return err
		}
		// Confirming before the KILL too keeps a deposed leader from ending its successor's session.
		if err := c.confirmPhase(ctx, expected); err != nil || row[0] == "1" {
			return err
		}
		if holder, err := strconv.ParseUint(row[1], 10, 64); err == nil {
			if err := killSession(ctx, conn, holder); err != nil {
				return err
			}
		}
	}
}

func killSession(ctx context.Context, conn *source.Conn, id uint64) error {
	if err := conn.Execute(ctx, fmt.Sprintf("KILL %d", id)); source.GetErrorNumber(err) != sqlerror.NoSuchThread {
		return err
	}
	return nil
}

// confirmPhase succeeds only if a quorum has confirmed, during the call, that expected is current.
func (c *leaderController) confirmPhase(ctx context.Context, expected state.Record) error {
	if err := c.epoch.Barrier(ctx); err != nil {
		return err
	}
	current, err := state.Read(c.machine.State())
	return cmp.Or(err, current.CheckPhase(&expected))
}

func readFence(ctx context.Context, conn *source.Conn) (state.Fence, error) {
	row, err := conn.QueryRow(ctx, "SELECT @@global.read_only, @@global.super_read_only", 2)
	if err != nil {
		return state.Fence{}, err
	}
	return state.Fence{WasReadOnly: row[0] == "1", WasSuperReadOnly: row[1] == "1"}, nil
}

// runInBackground repeats step on a session of its own, until it fails or stop is called.
func runInBackground(ctx context.Context, config source.Config, step func(context.Context, *source.Conn) error) (stop func(), err error) {
	const interval = 5 * time.Millisecond
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer conn.Close()
		for poll.Sleep(ctx, interval) == nil && step(ctx, conn) == nil {
		}
	}()
	return cancel, nil
}

// interruptRowLockWaits interrupts each statement that waits for a row lock.
//
// The fence waits for running write statements, and blocks new ones. If a running one waits for a row
// lock whose holder has been blocked, MySQL detects no deadlock, and all writes stall until the fence
// times out. With hot rows that is the normal case. The interrupted transactions could not have
// committed after the fence anyway. Without the privileges for this, the fence relies on retries.
func interruptRowLockWaits(ctx context.Context, conn *source.Conn) error {
	query := "SELECT DISTINCT t.PROCESSLIST_ID FROM performance_schema.data_lock_waits w " +
		"JOIN performance_schema.threads t ON t.THREAD_ID = w.REQUESTING_THREAD_ID WHERE t.PROCESSLIST_ID IS NOT NULL"
	if conn.Dialect() == source.MySQL57 {
		query = "SELECT trx_mysql_thread_id FROM information_schema.INNODB_TRX WHERE trx_state = 'LOCK WAIT'"
		defer func() { _ = poll.Sleep(ctx, transactionCacheIdleTime) }()
	}
	rows, err := conn.Query(ctx, query)
	for _, row := range rows {
		if id, err := strconv.ParseUint(row[0], 10, 64); err == nil {
			_ = conn.Execute(ctx, fmt.Sprintf("KILL QUERY %d", id))
		}
	}
	return err
}

// ensureSuperReadOnly follows setSchemaFence.
func (s controlSession) ensureSuperReadOnly(ctx context.Context, config source.Config) error {
	if found, err := readFence(ctx, s.Conn); err != nil || found.WasSuperReadOnly {
		return err
	}
	return newSourceServer(s.Conn).setSuperReadOnly(ctx, config)
}

// fenceSource returns when no transaction can commit on the source any more, even after a restart,
// and every committed one is in its gtid_executed.
func (s controlSession) fenceSource(ctx context.Context, current state.Record) error {
	server := newSourceServer(s.Conn)
	if current.Fence.IsExternal {
		if err := s.confirmExternalFence(ctx); err != nil {
			return err
		}
	} else if err := server.setSuperReadOnly(ctx, current.Source); source.IsAccessDenied(err) {
		return fmt.Errorf("%w; grant %s to the source account, or stop all writes yourself and use --external-fence",
			err, s.Dialect().Translate("SYSTEM_VARIABLES_ADMIN"))
	} else if err != nil {
		return err
	}
	return server.completeFence(ctx, current)
}

// confirmExternalFence cannot prove that writes have stopped, but it catches a missing fence.
func (s controlSession) confirmExternalFence(ctx context.Context) error {
	const quietPeriod = time.Second
	before, err := s.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	if err := poll.Sleep(ctx, quietPeriod); err != nil {
		return err
	}
	after, err := s.ReadExecutedGTIDSet(ctx)
	if err == nil && !after.Equal(before) {
		return fmt.Errorf("the source is not fenced: it committed %s within %s; stop all writes before a cutover with --external-fence",
			after.Subtract(before), quietPeriod)
	}
	return err
}

// listChannels returns, for each configured replication channel, whether its applier runs. It omits probeChannel, which receives nothing.
func listChannels(ctx context.Context, conn *source.Conn) (isApplyingByName map[string]bool, err error) {
	rows, err := conn.Query(ctx, "SELECT CHANNEL_NAME, SERVICE_STATE FROM performance_schema.replication_applier_status WHERE CHANNEL_NAME <> "+catalog.QuoteString(probeChannel))
	if source.IsAccessDenied(err) {
		return nil, fmt.Errorf("%w; grant SELECT ON performance_schema.* to the source account", err)
	}
	isApplyingByName = map[string]bool{}
	for _, row := range rows {
		isApplyingByName[row[0]] = row[1] == "ON"
	}
	return isApplyingByName, err
}

// rejectReplicationChannels also refuses a stopped channel, which MySQL starts at its next restart, unless the fence is the operator's.
func rejectReplicationChannels(ctx context.Context, conn *source.Conn, isFenceExternal bool) error {
	channels, err := listChannels(ctx, conn)
	for name, isApplying := range channels {
		if isApplying || (!isFenceExternal && name != reverseChannel) {
			return fmt.Errorf("the source has replication channel %q, whose writes bypass super_read_only, and which a restart would start; run %s and %s FOR CHANNEL %s on it first",
				name, conn.Dialect().Translate("STOP REPLICA"), conn.Dialect().Translate("RESET REPLICA ALL"), catalog.QuoteString(name))
		}
	}
	return err
}

// stopForeignChannels stops the appliers other than that of the reverse stream.
func (s controlSession) stopForeignChannels(ctx context.Context) error {
	channels, err := listChannels(ctx, s.Conn)
	for name, isApplying := range channels {
		if isApplying && name != reverseChannel {
			err = errors.Join(err, channel{s.Conn, name}.execute(ctx, "STOP REPLICA"))
		}
	}
	return err
}

// drainXATransactions closes a gap in the fence: super_read_only stops neither XA PREPARE nor XA
// COMMIT of a transaction that has already written. It ends the sessions of open write transactions,
// and waits for the prepared ones, which outlive their sessions.
func (s controlSession) drainXATransactions(ctx context.Context) error {
	row, err := s.QueryRow(ctx, "SHOW GLOBAL STATUS LIKE 'Com_xa_start'", 2)
	if err != nil {
		return err
	} else if row[1] == "0" {
		return s.waitForRecoveredXATransactions(ctx)
	}
	// INNODB_TRX is current if it shows this session's transaction executing this very query.
	if err := s.Execute(ctx, "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY"); err != nil {
		return err
	}
	for {
		rows, err := s.Query(ctx, fmt.Sprintf("SELECT trx_mysql_thread_id, trx_rows_modified > 0 FROM information_schema.INNODB_TRX WHERE "+
			"trx_rows_modified > 0 OR (trx_mysql_thread_id = CONNECTION_ID() AND trx_query LIKE '%%%d%%')", time.Now().UnixNano()))
		if source.IsAccessDenied(err) {
			return fmt.Errorf("%w; the source runs XA transactions, so grant PROCESS and CONNECTION_ADMIN to the source account", err)
		} else if err != nil && source.GetErrorNumber(err) != sqlerror.CannotConvertString { // INNODB_TRX gives that while any statement has a supplementary character.
			return err
		}
		if err == nil && len(rows) == 1 && rows[0][1] == "0" {
			return s.Execute(ctx, "COMMIT")
		}
		for _, row := range rows {
			if id, _ := strconv.ParseUint(row[0], 10, 64); id != 0 && row[1] == "1" {
				if err := killSession(ctx, s.Conn, id); err != nil {
					return err
				}
			}
		}
		if err := poll.Sleep(ctx, transactionCacheIdleTime); err != nil {
			return fmt.Errorf("%w: XA transactions on the source are still open or prepared (see XA RECOVER)", context.Cause(ctx))
		}
	}
}

// waitForRecoveredXATransactions waits for those that were prepared before the source's last restart.
func (s controlSession) waitForRecoveredXATransactions(ctx context.Context) error {
	for {
		count, err := s.CountPreparedXA(ctx)
		if errors.Is(err, source.ErrXARecoverDenied) {
			var rows [][]string
			rows, err = s.Query(ctx, "SELECT 1 FROM information_schema.INNODB_TRX WHERE trx_mysql_thread_id = 0 AND trx_rows_modified > 0")
			if count = len(rows); source.IsAccessDenied(err) {
				return nil // The cutover still finds those that the stream has seen.
			} else if source.GetErrorNumber(err) == sqlerror.CannotConvertString {
				count, err = 1, nil
			}
		}
		if err != nil || count == 0 {
			return err
		}
		if err := poll.Sleep(ctx, transactionCacheIdleTime); err != nil {
			return fmt.Errorf("%w: XA transactions on the source are still prepared (see XA RECOVER)", context.Cause(ctx))
		}
	}
}

// planFence returns how to fence the source and how to undo that.
func planFence(ctx context.Context, conn *source.Conn, current state.Record, isExternal bool) (state.Fence, error) {
	method, err := readFence(ctx, conn)
	if current.HasLeftoverFence {
		method.DisabledEvents, method.DisabledCreationTimes = current.Fence.DisabledEvents, current.Fence.DisabledCreationTimes
	}
	if method.IsExternal = isExternal; err != nil || isExternal {
		return method, err
	}
	method.Schemas, err = planSchemaFence(ctx, conn, current)
	// What an earlier attempt has left is not the operator's setting.
	if leftover := current.Fence; current.HasLeftoverFence && !leftover.IsExternal {
		method.WasReadOnly, method.WasSuperReadOnly = method.WasReadOnly && leftover.WasReadOnly, method.WasSuperReadOnly && leftover.WasSuperReadOnly
		method.Schemas, method.StopsEventScheduler = cmp.Or(leftover.Schemas, method.Schemas), leftover.StopsEventScheduler
	}
	return method, err
}

// unfenceScope says whether liftFence keeps the persisted super_read_only. A schema fence is lifted in either case.
type unfenceScope int

const (
	untilRestart unfenceScope = iota
	permanently
)

// liftFence is idempotent.
func (s controlSession) liftFence(ctx context.Context, current state.Record, scope unfenceScope) error {
	method := current.Fence
	if method.IsExternal || (method.WasSuperReadOnly && method.Schemas == nil) {
		return nil
	}
	if err := s.setSchemaFence(ctx, current, false); err != nil {
		return err
	}
	if method.WasSuperReadOnly {
		return s.ensureSuperReadOnly(ctx, current.Source)
	}
	// An attempt that failed before the fence needs no privilege to be aborted. After a restart that
	// ignored the persisted value, the settings are unchanged too, and the value must still be removed.
	found, err := readFence(ctx, s.Conn)
	if err != nil {
		return err
	}
	isUnchanged := found.WasReadOnly == method.WasReadOnly && !found.WasSuperReadOnly
	failpoint.Trigger("before-unfence")
	statements := newSourceServer(s.Conn).listUnfenceStatements(scope)
	if !method.WasReadOnly {
		statements = append(statements, "SET GLOBAL read_only = OFF")
	}
	if err := s.Execute(ctx, statements...); !isUnchanged || !source.IsAccessDenied(err) {
		return err
	}
	return nil
}
