package fence

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
)

// TransactionCacheIdleTime separates reads of INNODB_TRX, a cache that is refreshed only after 100 ms without a reader.
const TransactionCacheIdleTime = 120 * time.Millisecond

// Read returns the source's present read_only and super_read_only.
func Read(ctx context.Context, conn *source.Conn) (state.Fence, error) {
	row, err := conn.QueryRow(ctx, "SELECT @@global.read_only, "+conn.Profile().FormatVariable("super_read_only"), 2)
	if err != nil {
		return state.Fence{}, err
	}
	return state.Fence{WasReadOnly: row[0] == "1", WasSuperReadOnly: row[1] == "1"}, nil
}

// proxiedSessionIDs is a subquery.
const proxiedSessionIDs = "(SELECT PROCESSLIST_ID FROM performance_schema.session_connect_attrs WHERE ATTR_NAME = '" + proxy.NodeAttribute + "')"

// proxiedWaitEndsCondition selects the waits w of proxied threads t behind a write with autocommit. The fence waits for that write
// in any case, and lets it commit, so the proxied one can follow.
const proxiedWaitEndsCondition = "t.PROCESSLIST_ID IN " + proxiedSessionIDs + ` AND w.BLOCKING_THREAD_ID IN (
	SELECT THREAD_ID FROM performance_schema.events_statements_current statement JOIN performance_schema.events_transactions_current USING (THREAD_ID)
	WHERE AUTOCOMMIT = 'YES' AND statement.EVENT_NAME RLIKE '^statement/sql/(insert|replace|update|delete|load)')`

// queryRowLockWaiters returns the connection IDs of the statements that wait for a row lock. condition needs Profile.ShowsRowLocks.
func queryRowLockWaiters(ctx context.Context, conn *source.Conn, condition string) ([][]string, error) {
	if !conn.Profile().ShowsRowLocks {
		defer func() { _ = poll.Sleep(ctx, TransactionCacheIdleTime) }()
		return conn.Query(ctx, "SELECT trx_mysql_thread_id FROM information_schema.INNODB_TRX WHERE trx_state = 'LOCK WAIT'")
	}
	return conn.Query(ctx, "SELECT DISTINCT t.PROCESSLIST_ID FROM performance_schema.data_lock_waits w "+
		"JOIN performance_schema.threads t ON t.THREAD_ID = w.REQUESTING_THREAD_ID WHERE t.PROCESSLIST_ID IS NOT NULL"+condition)
}

// interruptRowLockWaits interrupts each statement that waits for a row lock.
//
// The fence waits for running write statements, and blocks new ones. If a running one waits for a row
// lock whose holder has been blocked, MySQL detects no deadlock, and all writes stall until the fence
// times out. With hot rows that is the normal case. The interrupted transactions could not have
// committed after the fence anyway. An error with errKillDenied names a statement that keeps waiting.
func interruptRowLockWaits(ctx context.Context, conn *source.Conn) error {
	rows, err := queryRowLockWaiters(ctx, conn, "")
	if len(rows) > 0 && conn.Profile().ShowsRowLocks {
		// Without the privileges for this query, the proxy is not in use.
		if remaining, err := queryRowLockWaiters(ctx, conn, " AND NOT ("+proxiedWaitEndsCondition+")"); err == nil {
			rows = remaining
		}
	}
	var denial error
	for _, row := range rows {
		if id, err := strconv.ParseUint(row[0], 10, 64); err == nil {
			if killError := conn.Execute(ctx, fmt.Sprintf("KILL QUERY %d", id)); source.GetErrorNumber(killError) == mysql.ER_KILL_DENIED_ERROR || source.IsAccessDenied(killError) {
				denial = fmt.Errorf("connection %d of the source waits for a row lock, which stalls the fence and all writes; %w", id, errKillDenied)
			}
		}
	}
	return cmp.Or(err, denial)
}

// ensureSuperReadOnly follows setSchemaFence.
func (s Session) ensureSuperReadOnly(ctx context.Context, config source.Config) error {
	if found, err := Read(ctx, s.Conn); err != nil || found.WasSuperReadOnly {
		return err
	}
	return newSourceServer(s.Conn).setSuperReadOnly(ctx, config)
}

// Apply returns when no transaction can commit on the source any more, even after a restart,
// and every committed one is in its gtid_executed.
func (s Session) Apply(ctx context.Context, current state.Record) error {
	server := newSourceServer(s.Conn)
	if current.Fence.IsExternal {
		if err := s.confirmExternalFence(ctx); err != nil {
			return err
		}
	} else if err := server.setSuperReadOnly(ctx, current.Source); source.IsAccessDenied(err) {
		return fmt.Errorf("%w; grant %s to the source account, or stop all writes yourself and use --external-fence",
			err, s.Profile().Privileges.SetVariables)
	} else if err != nil {
		return err
	}
	return server.completeFence(ctx, s, current)
}

// confirmExternalFence cannot prove that writes have stopped, but it catches a missing fence.
func (s Session) confirmExternalFence(ctx context.Context) error {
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

// Plan returns how to fence the source and how to undo that.
func Plan(ctx context.Context, conn *source.Conn, current state.Record, isExternal bool) (state.Fence, error) {
	method, err := Read(ctx, conn)
	if current.HasLeftoverFence {
		method.DisabledEvents, method.DisabledCreationTimes = current.Fence.DisabledEvents, current.Fence.DisabledCreationTimes
	}
	method.IsMariaDB = conn.Profile().HasReadOnlyAdminPrivilege
	method.WasSuperReadOnly = method.WasSuperReadOnly && !method.IsMariaDB
	if method.IsExternal = isExternal; err != nil || isExternal {
		return method, err
	} else if conn.Profile().HasReadOnlyAdminPrivilege {
		return planMariaDBFence(ctx, conn, current, method)
	}
	if method.PersistedValue, err = readPersistedValue(ctx, conn); err == nil {
		method.Schemas, err = planSchemaFence(ctx, conn, current)
	}
	if err == nil && conn.Profile().HidesMetadataLocks {
		var value string
		value, err = readLockInstrument(ctx, conn)
		method.EnablesLockInstrument = value == "NO" || current.HasLeftoverFence && current.Fence.EnablesLockInstrument
	}
	if err == nil && method.Schemas == nil {
		err = validateStoredFencePrivileges(ctx, conn)
	}
	// What an earlier attempt has left is not the operator's setting.
	if leftover := current.Fence; current.HasLeftoverFence && !leftover.IsExternal {
		method.WasReadOnly, method.WasSuperReadOnly = method.WasReadOnly && leftover.WasReadOnly, method.WasSuperReadOnly && leftover.WasSuperReadOnly
		method.StopsEventScheduler, method.PersistedValue, method.DirectTriggers = leftover.StopsEventScheduler, leftover.PersistedValue, leftover.DirectTriggers
		if leftover.Schemas != nil {
			method.Schemas = &state.SchemaFence{AlreadyReadOnly: leftover.Schemas.AlreadyReadOnly}
		}
	}
	return method, err
}

// unfenceScope says whether Lift keeps the persisted super_read_only. A schema fence is lifted in either case.
type unfenceScope int

const (
	untilRestart unfenceScope = iota
	Permanently
)

// Lift is idempotent.
func (s Session) Lift(ctx context.Context, current state.Record, scope unfenceScope) error {
	method := current.Fence
	if method.IsExternal {
		return nil
	}
	if err := s.restoreExemptions(ctx, method); err != nil {
		return err
	}
	if err := s.setSchemaFence(ctx, current, false); err != nil {
		return err
	}
	if err := s.dropDirectTriggers(ctx, current); err != nil {
		return err
	}
	if scope == Permanently {
		if _, err := s.setLockInstrument(ctx, method, false); err != nil {
			return err
		}
	}
	if method.WasSuperReadOnly {
		return s.keepOperatorFence(ctx, current, scope)
	}
	// An attempt that failed before the fence needs no privilege to be aborted. After a restart that
	// ignored the persisted value, the settings are unchanged too, and the value must still be removed.
	found, err := Read(ctx, s.Conn)
	if err != nil {
		return err
	}
	isUnchanged := found.WasReadOnly == method.WasReadOnly && !found.WasSuperReadOnly
	failpoint.Trigger("before-unfence")
	statements := newSourceServer(s.Conn).listUnfenceStatements(scope, method.PersistedValue)
	if !method.WasReadOnly {
		statements = append(statements, "SET GLOBAL read_only = OFF")
	}
	if err := s.Execute(ctx, statements...); !isUnchanged || !source.IsAccessDenied(err) {
		return err
	}
	return nil
}

// keepOperatorFence ends Lift on a source that had super_read_only before the fence.
func (s Session) keepOperatorFence(ctx context.Context, current state.Record, scope unfenceScope) error {
	if current.Fence.Schemas != nil {
		if err := s.ensureSuperReadOnly(ctx, current.Source); err != nil {
			return err
		}
	}
	if scope == untilRestart {
		return nil
	}
	return s.restorePersistedValue(ctx, current.Fence.PersistedValue)
}

// LiftWithoutEvents makes the source writable until its next restart, which would also have started its scheduler.
func (s Session) LiftWithoutEvents(ctx context.Context, current state.Record) error {
	// MySQL 5.7 has started such events under the fence already, which hasSchedulerStayedOff must see.
	if !s.Profile().RunsEventsUnrecorded {
		if err := s.StopEventScheduler(ctx, current); err != nil {
			return err
		}
	}
	return s.Lift(ctx, current, untilRestart)
}

// Restore runs on each new session, because an administrator can lift super_read_only, and so can
// a restart with --no-defaults. A source that needs the schema fence and lacks it gets it now.
func (s Session) Restore(ctx context.Context, current state.Record) error {
	if current.Fence.IsExternal {
		return nil
	}
	found, err := Read(ctx, s.Conn)
	if err == nil && !found.WasSuperReadOnly {
		s.store.Logger.Warn("the old source has lost super_read_only; setting it again")
		if err := s.restoreSchemaFence(ctx, current); err != nil {
			s.store.Logger.Error("the old source's databases could not be made read-only", "error", err)
		}
		err = newSourceServer(s.Conn).setSuperReadOnly(ctx, current.Source)
	}
	if err != nil || !s.Profile().HasReplication {
		return err
	}
	if err := s.stopForeignChannels(ctx); err != nil {
		s.store.Logger.Error("a replication channel that bypasses the old source's fence could not be stopped", "error", err)
	}
	return nil
}

// IsSourceFenced reports whether the source responds and has super_read_only.
func IsSourceFenced(ctx context.Context, config source.Config) bool {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return false
	}
	defer conn.Close()
	found, err := Read(ctx, conn)
	return err == nil && found.WasSuperReadOnly
}
