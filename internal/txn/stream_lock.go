package txn

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
)

// The stream of a migration waits for LOCK TABLES and FLUSH TABLES WITH READ LOCK, as the applier of a MySQL replica does. Those two
// statements also take shared locks on stream keys, which nothing else uses. So no transaction or DDL of a client delays the stream, and
// revoking such a lock admits no client.

// streamSessionID is the ID of no connection.
const streamSessionID = math.MaxUint64

// getStreamKey returns the global key for the zero value. No name has a zero byte.
func (l TableLock) getStreamKey() []byte { return append(l.getKey(), 0) }

// excludeStream adds the stream keys of tables, which are sorted, and the global one if s has the global read lock.
func (s *lockScope) excludeStream(ctx context.Context, tables []TableLock, timeout time.Duration) (err error) {
	if s.isGlobalReader {
		tables = []TableLock{{}}
	}
	for i := 0; i < len(tables) && err == nil; i++ {
		_, err = s.acquire(ctx, tables[i].getStreamKey(), modeShared, timeout)
	}
	return err
}

// LockForStream waits for the global read lock and for LOCK TABLES of any of tables, and excludes both until release. The caller holds
// the lock until its transaction is ordered. waitForTimeout runs during a wait; once it returns nil, the holders lose their locks.
func (m *Manager) LockForStream(ctx context.Context, tables []TableLock, waitForTimeout func(context.Context) error) (release func(), err error) {
	scope, err := m.NewSession(streamSessionID).newScope()
	if err != nil {
		return nil, err
	}
	waitContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	tables = append([]TableLock{{}}, sortTableLocks(tables)...)
	for i, timeout := 0, time.Duration(0); i < len(tables); {
		key := tables[i].getStreamKey()
		scope.revokeMovedHolders(key, tables[i].Database)
		switch _, err := scope.acquire(waitContext, key, modeIntentExclusive, timeout); {
		case err == nil:
			i++
		case errors.Is(err, ErrLockNotAvailable):
			timeout = math.MaxInt64
			go func() {
				if waitForTimeout(waitContext) == nil {
					cancel(ErrLockWaitTimeout)
				}
			}()
		case errors.Is(err, ErrLockWaitTimeout):
			scope.revokeHolders(key)
			i++
		case errors.Is(err, ErrDeadlock):
			scope.release()
			i = 0
		default:
			scope.release()
			return nil, err
		}
	}
	return scope.release, nil
}

// revokeHolder leaves the holder at index with a mode that conflicts with no request, because only its session may release a scope.
func (l *lock) revokeHolder(index int) {
	l.setHolderModes(index, modeIntentShared)
	l.holders[index].scope.isRevoked.Store(true)
}

// revokeMovedHolders revokes the locks that a cutover or rollback has ended, which an idle session has not noticed yet.
func (s *lockScope) revokeMovedHolders(key []byte, database string) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.table.inspectLock(key, func(l *lock) {
		for i, h := range l.holders {
			if period := h.scope.period.Load(); period != nil && period.CheckAuthority(database) != nil {
				l.revokeHolder(i)
			}
		}
	})
}

// revokeHolders grants a stream key to s at once.
func (s *lockScope) revokeHolders(key []byte) {
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	shard, slot := s.table.locateKey(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	l := shard.getLock(key, slot)
	for i := range l.holders {
		l.revokeHolder(i)
	}
	l.addHolder(s, modeIntentExclusive)
}

// ListStreamBlockers returns the IDs of the sessions for which LockForStream waits.
func (m *Manager) ListStreamBlockers() (sessionIDs []uint64) {
	table, err := m.getLockTable()
	if err != nil {
		return nil
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for session, w := range table.waiting {
		if session.id == streamSessionID {
			for _, blocker := range w.listBlockers() {
				sessionIDs = append(sessionIDs, blocker.id)
			}
		}
	}
	slices.Sort(sessionIDs)
	return sessionIDs
}

// listFollowingTables returns the tables of LockTables that only a migration can change.
func (s *Session) listFollowingTables() (tables []*catalog.Table) {
	state := s.tables.table.epoch.State()
	for _, locked := range s.lockedTables {
		if table := state.Catalog.Table(locked.Database, locked.Name); table != nil && state.AccessPolicy.GetMode(table.Database) != logentry.AccessOpen {
			tables = append(tables, table)
		}
	}
	return tables
}

// hasLostLocksToMigration reports whether the stream has revoked a lock of s, or a recopy has replaced a locked table. s may be nil.
func (s *Session) hasLostLocksToMigration() bool {
	switch {
	case s == nil:
		return false
	case s.global != nil && s.global.isRevoked.Load(), s.tables != nil && s.tables.isRevoked.Load():
		return true
	case s.tables == nil:
		return false
	}
	schema := s.tables.table.epoch.State().Catalog
	if schema.Version != s.checkedCatalogVersion && slices.ContainsFunc(s.followingTables, func(locked *catalog.Table) bool {
		current := schema.Table(locked.Database, locked.Name)
		// A recopy may keep the primary index, but never the counter.
		return current == nil || current.Primary.ID != locked.Primary.ID || current.AutoIncrementCounterID != locked.AutoIncrementCounterID
	}) {
		return true
	}
	s.checkedCatalogVersion = schema.Version
	return false
}
