package reverse

import (
	"context"
	"strconv"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/state"
)

// endApplierBlockers ends the client sessions for whose locks the source's applier waits. Such a transaction was open
// at the fence, and can commit no write. Without the privileges for this, the applier waits until the client ends it.
func (s *Stream) endApplierBlockers(ctx context.Context, session fence.Session) {
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	waits := "performance_schema.data_lock_waits w JOIN performance_schema.threads waiter ON waiter.THREAD_ID = w.REQUESTING_THREAD_ID " +
		"JOIN performance_schema.threads holder ON holder.THREAD_ID = w.BLOCKING_THREAD_ID"
	if threads := session.Profile().GetThreadsTable(); !session.Profile().ShowsRowLocks {
		waits = "information_schema.INNODB_LOCK_WAITS w JOIN information_schema.INNODB_TRX r ON r.trx_id = w.requesting_trx_id " +
			"JOIN information_schema.INNODB_TRX b ON b.trx_id = w.blocking_trx_id JOIN " + threads + " waiter ON waiter.PROCESSLIST_ID = r.trx_mysql_thread_id " +
			"JOIN " + threads + " holder ON holder.PROCESSLIST_ID = b.trx_mysql_thread_id"
	}
	rows, _ := session.Query(ctx, "SELECT DISTINCT holder.PROCESSLIST_ID FROM "+waits+" WHERE waiter.NAME RLIKE '^thread/sql/(slave|replica)_' AND holder.CONNECTION_TYPE IS NOT NULL")
	for _, row := range rows {
		if id, err := strconv.ParseUint(row[0], 10, 64); err == nil && fence.KillSession(ctx, session.Conn, id) == nil {
			s.store.Logger.Warn("ended a session of the old source whose row lock blocked the reverse stream", "connection_id", id)
		}
	}
	s.endMetadataLockBlockers(ctx, session)
}

// endMetadataLockBlockers ends the idle sessions for whose metadata locks the applier waits. A backup is idle only briefly.
func (s *Stream) endMetadataLockBlockers(ctx context.Context, session fence.Session) {
	const isWaiting = "waiter.NAME RLIKE '^thread/sql/(slave|replica)_' AND waiter.PROCESSLIST_STATE LIKE 'Waiting for%metadata lock'"
	const idleSecondsInRollback, idleSecondsOtherwise = 3, 300
	current, _ := s.store.Read() // The caller reports this error.
	isRollingBack, idleSeconds := s.rollbackWaiterCount.Load() > 0 || current.Phase == state.PhaseRollingBack, idleSecondsOtherwise
	if isRollingBack {
		idleSeconds = idleSecondsInRollback
	}
	holders := "performance_schema.metadata_locks held ON held.OWNER_THREAD_ID = holder.THREAD_ID JOIN performance_schema.metadata_locks pending " +
		"USING (OBJECT_TYPE, OBJECT_SCHEMA, OBJECT_NAME) JOIN performance_schema.threads waiter ON waiter.THREAD_ID = pending.OWNER_THREAD_ID " +
		"AND pending.LOCK_STATUS = 'PENDING' AND " + isWaiting
	if session.Profile().HidesMetadataLocks {
		// It does not show metadata locks by default. Only a rollback justifies ending every idle transaction.
		if !isRollingBack {
			return
		}
		holders = "information_schema.INNODB_TRX ON trx_mysql_thread_id = holder.PROCESSLIST_ID"
	}
	threads := session.Profile().GetThreadsTable()
	if rows, _ := session.Query(ctx, "SELECT 1 FROM "+threads+" waiter WHERE "+isWaiting); len(rows) > 0 {
		_ = session.EndClientSessions(ctx, "a metadata lock that blocks the reverse stream",
			"SELECT holder.PROCESSLIST_ID FROM "+threads+" holder JOIN "+holders+" WHERE holder.PROCESSLIST_COMMAND = 'Sleep' AND holder.PROCESSLIST_TIME >= "+strconv.Itoa(idleSeconds))
	}
}

// endRowLockHolders precedes the freeze of a rollback. The cluster has ignored the row locks of the source's sessions, so a
// later write of their holders could overwrite its commits. Under the fence, no session takes an exclusive row lock.
// It can take a shared one, so a second call, with isInFreeze, follows the source's last transaction from the cluster.
func (s *Stream) endRowLockHolders(ctx context.Context, session fence.Session, isInFreeze bool) error {
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	isInstrumented, err := session.ReadVariable(ctx, "performance_schema")
	if err != nil {
		return err
	}
	query := "SELECT DISTINCT PROCESSLIST_ID FROM performance_schema.data_locks JOIN performance_schema.threads USING (THREAD_ID) WHERE LOCK_TYPE = 'TABLE'"
	if !session.Profile().ShowsRowLocks || isInstrumented != "1" {
		if isInFreeze {
			return nil // EndNamedLockHolders ends every session of such a source.
		}
		query = "SELECT trx_mysql_thread_id FROM information_schema.INNODB_TRX WHERE trx_lock_structs > 0"
		if err := poll.Sleep(ctx, fence.TransactionCacheIdleTime); err != nil {
			return err
		}
	}
	return session.EndClientSessions(ctx, "a lock that the cluster has ignored", query)
}
