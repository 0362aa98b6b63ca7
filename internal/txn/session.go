package txn

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

// Session owns the locks of one connection that outlive transactions. Its locks never block its own
// transactions. All of them exist on the leader only.
type Session struct {
	// CommitHook and ReplicaRules may be nil.
	CommitHook   CommitHook
	ReplicaRules ReplicaRules
	// ReadsDifferingTables permits reads of a table that is not comparisonstate.Readable.
	ReadsDifferingTables bool

	manager *Manager
	id      uint64
	// named, tables and global are nil until they are first used in an epoch.
	named, tables, global *lockScope
	// namedPeriod is the period in which named got its first lock.
	namedPeriod *commit.AccessPeriod
	// lockedTables are the arguments of LockTables.
	lockedTables []TableLock
	// followingTables is the result of listFollowingTables at that time. The catalog of checkedCatalogVersion has the same rows for them.
	followingTables       []*catalog.Table
	checkedCatalogVersion uint64
	namedLocks            map[string]*namedLock
	temporary             temporaryTables
	hasLostLocks          bool
	// readNames are the retained locks of LockForRead, oldest first.
	readNames []TableLock
	// readDefinitions has an element for each of readNames.
	readDefinitions []readDefinition
	// readLifetime is their SharedSnapshot.Lifetime, or nil.
	readLifetime context.Context
	// shared is the argument of UseSnapshot.
	shared *SharedSnapshot
	// termProof is the argument of SetTermProof.
	termProof commit.TermProof
	forwarded ForwardedStatement
	// transaction is the open transaction that DescribeTransaction reports, or nil.
	transaction      atomic.Pointer[Transaction]
	transactionCount uint32
	// lockWaitNanoseconds is the next result of TakeLockWaitDuration.
	lockWaitNanoseconds atomic.Int64
}

// CommitHook returns the records to commit together with a transaction of a session in epoch, or refuses that transaction.
type CommitHook func(epoch *commit.Epoch) ([]logentry.RecordWrite, error)

// RunCommitHook returns nothing if s or its hook is nil.
func (s *Session) RunCommitHook(epoch *commit.Epoch) ([]logentry.RecordWrite, error) {
	if s == nil {
		return nil, nil
	}
	return s.CommitHook.Run(epoch)
}

// Run returns nothing if h is nil.
func (h CommitHook) Run(epoch *commit.Epoch) ([]logentry.RecordWrite, error) {
	if h == nil {
		return nil, nil
	}
	return h(epoch)
}

// NewSession returns a session without locks. FindNamedLockOwner reports id.
func (m *Manager) NewSession(id uint64) *Session { return &Session{manager: m, id: id} }

// Close releases the session's named, table and global locks, and drops its temporary tables.
func (s *Session) Close() {
	s.ReleaseReadLocks()
	s.dropTemporaryTables()
	s.ReleaseNamedLocks()
	s.UnlockTables()
}

// HasLocks reports whether the session holds, or has lost, a named, table or global lock, or a temporary table.
func (s *Session) HasLocks() bool {
	return s.hasLostLocks || len(s.namedLocks) > 0 || s.tables != nil || s.global != nil || s.temporary.scope != nil
}

// Err returns ErrSessionLocksLost if the session held locks when the leader changed, or table locks when the writes of
// their database moved, or named locks at a rollback, or if a migration has written despite its locks.
// The session is unusable from then on.
func (s *Session) Err() error {
	if s.hasLostLocks {
		return ErrSessionLocksLost
	}
	if len(s.namedLocks) == 0 {
		s.named = nil
	}
	for _, scope := range [...]*lockScope{s.named, s.tables, s.global, s.temporary.scope} {
		if scope != nil && (scope.table.epoch.Context().Err() != nil || scope == s.tables && s.hasMovedTable() ||
			scope == s.named && (s.namedPeriod.HasAuthorityReturned() || areNamedLocksFenced(scope.table.epoch)) || s.hasLostLocksToMigration()) {
			s.Close()
			s.hasLostLocks = true
			return ErrSessionLocksLost
		}
	}
	return nil
}

// ConfirmLocks returns nil if the session's named, table and global locks, if any, were valid at some time during the call.
// A deposed leader may not know of its successor yet, so Err alone does not show that. Locks that no quorum confirms are lost.
func (s *Session) ConfirmLocks(ctx context.Context) error {
	if err := s.Err(); err != nil {
		return err
	}
	scope := cmp.Or(s.named, s.tables, s.global)
	if scope == nil {
		return nil
	}
	if err := scope.table.epoch.ConfirmLeadership(ctx); err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err != nil {
		s.Close()
		s.hasLostLocks = true
	}
	return s.Err()
}

func (s *Session) hasMovedTable() bool {
	period := s.tables.period.Load()
	return period != s.tables.table.epoch.AccessPeriod() &&
		slices.ContainsFunc(s.lockedTables, func(table TableLock) bool { return period.CheckAuthority(table.Database) != nil })
}

func (s *Session) newScope() (*lockScope, error) {
	if s.shared != nil {
		return nil, commit.ErrNotLeader
	}
	table, err := s.manager.getLockTable()
	if err != nil {
		return nil, err
	}
	// Checking after the lookup ensures that the session's other scopes belong to the same epoch.
	if err := s.Err(); err != nil {
		return nil, err
	}
	return &lockScope{table: table, session: s}, nil
}

// TableLock names a table, which need not exist. A shared lock blocks writers, and an exclusive one
// blocks locking reads too. Only an exclusive one of LockTables blocks snapshot reads.
type TableLock struct {
	Database, Name string
	Exclusive      bool
}

func appendTableLockKey(dst []byte, database, name string) []byte {
	return append(append(append(append(dst, tableLockPrefix...), database...), 0), name...)
}

// sortTableLocks returns a copy in the fixed order that prevents deadlocks between two sessions that lock several tables.
func sortTableLocks(tables []TableLock) []TableLock {
	return slices.SortedFunc(slices.Values(tables), func(a, b TableLock) int {
		order := cmp.Or(strings.Compare(a.Database, b.Database), strings.Compare(a.Name, b.Name))
		switch {
		case order != 0 || a.Exclusive == b.Exclusive:
			return order
		case a.Exclusive:
			return -1
		}
		return 1
	})
}

// acquireScope takes the global lock in globalMode, unless that is 0, and the given tables. It
// returns once every transaction that held a conflicting lock is applied. An explicit lock also excludes the stream and plain reads.
func (s *Session) acquireScope(ctx context.Context, globalMode modeSet, tables []TableLock, isExplicit bool, timeout time.Duration) (*lockScope, error) {
	scope, err := s.newScope()
	if err == nil && globalMode == modeIntentExclusive && s.global != nil {
		err = ErrGlobalReadLock
	}
	if err != nil {
		return nil, ConvertError(err)
	}
	// As in MySQL, a deadlock aborts a transaction rather than a statement that locks tables.
	scope.changeCount.Store(math.MaxInt32)
	timeout = max(timeout, time.Nanosecond)
	if scope.isGlobalReader = globalMode == modeShared; scope.isGlobalReader {
		scope.table.globalReadLockCount.Add(1)
	}
	if globalMode != 0 {
		_, err = scope.acquire(ctx, []byte(globalLockKey), globalMode, timeout)
	}
	if err == nil && scope.isGlobalReader {
		_, err = scope.acquire(ctx, []byte(commitLockKey), modeShared, timeout)
	}
	tables = sortTableLocks(tables)
	for i := 0; i < len(tables) && err == nil; i++ {
		mode := modeShared
		if tables[i].Exclusive {
			mode = modeExclusive
		}
		if isExplicit {
			err = scope.excludeReaders(ctx, tables[i], timeout)
		}
		if err == nil {
			_, err = scope.acquire(ctx, tables[i].getKey(), mode, timeout)
		}
	}
	if err == nil && isExplicit {
		err = scope.excludeStream(ctx, tables, timeout)
	}
	if err == nil {
		err = scope.table.epoch.Barrier(ctx)
	}
	if err != nil {
		scope.release()
		return nil, ConvertError(err)
	}
	return scope, nil
}

// LockForSchemaChange waits for the transactions that wrote or locked tables and for the global read
// lock, and excludes both until release. tables may be empty.
func (s *Session) LockForSchemaChange(ctx context.Context, tables []TableLock, timeout time.Duration) (release func(), err error) {
	scope, err := s.acquireScope(ctx, modeIntentExclusive, tables, false, timeout)
	if err != nil {
		return nil, err
	}
	return scope.release, nil
}

// LockTables is LOCK TABLES. It first releases the tables that the session has locked.
func (s *Session) LockTables(ctx context.Context, tables []TableLock, timeout time.Duration) (err error) {
	releaseScope(&s.tables)
	var globalMode modeSet
	if slices.ContainsFunc(tables, func(table TableLock) bool { return table.Exclusive }) {
		globalMode = modeIntentExclusive
	}
	if s.tables, err = s.acquireScope(ctx, globalMode, tables, true, timeout); err == nil {
		s.tables.period.Store(s.tables.table.epoch.AccessPeriod())
		s.lockedTables = slices.Clone(tables)
		s.followingTables = s.listFollowingTables()
	}
	return err
}

// AcquireGlobalReadLock is FLUSH TABLES WITH READ LOCK. From its return until UnlockTables, no
// transaction of a client or of the stream is pending or commits.
func (s *Session) AcquireGlobalReadLock(ctx context.Context, timeout time.Duration) (err error) {
	if err := s.Err(); err != nil || s.global != nil {
		return err
	}
	s.global, err = s.acquireScope(ctx, modeShared, nil, true, timeout)
	return err
}

// ReleaseTableLocks undoes LockTables, as BEGIN does, and keeps the global read lock.
func (s *Session) ReleaseTableLocks() { releaseScope(&s.tables) }

// UnlockTables is UNLOCK TABLES. It also releases the global read lock.
func (s *Session) UnlockTables() {
	releaseScope(&s.tables)
	releaseScope(&s.global)
}

func releaseScope(scope **lockScope) {
	if *scope != nil {
		(*scope).release()
		*scope = nil
	}
}
