package txn

import (
	"cmp"
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

// maxNamedLockCount bounds the named locks of one session.
const maxNamedLockCount = 10000

// NamedLockFenceRecordName exists from a rollback until the cluster accepts writes again. The source grants the named locks meanwhile.
const NamedLockFenceRecordName = "migration/named_lock_fence"

var errNamedLocksFenced = sqlerror.New(sqlerror.OptionPrevents, "The migration was rolled back, so only its source grants named locks")

func areNamedLocksFenced(epoch *commit.Epoch) bool {
	state := epoch.State()
	return state.AccessPolicy.Mode != logentry.AccessOpen && state.Record(NamedLockFenceRecordName) != nil
}

type namedLock struct {
	grant grant
	count int
}

func getNamedLockKey(name string) string { return namedLockPrefix + strings.ToLower(name) }

// AcquireNamedLock is GET_LOCK. It reports false after timeout; a negative timeout is unlimited.
func (s *Session) AcquireNamedLock(ctx context.Context, name string, timeout time.Duration) (bool, error) {
	scope, err := s.newScope()
	if err != nil {
		return false, ConvertError(err)
	}
	if areNamedLocksFenced(scope.table.epoch) {
		return false, errNamedLocksFenced
	}
	s.named = cmp.Or(s.named, scope)
	key := getNamedLockKey(name)
	held := s.namedLocks[key]
	if held == nil && len(s.namedLocks) >= maxNamedLockCount {
		return false, sqlerror.New(sqlerror.LockTableFull, "A session cannot hold more than %d named locks", maxNamedLockCount)
	}
	if timeout < 0 {
		timeout = math.MaxInt64
	}
	granted, err := s.named.acquire(ctx, []byte(key), modeExclusive, timeout)
	isBusy := errors.Is(err, ErrLockWaitTimeout) || errors.Is(err, ErrLockNotAvailable)
	if errors.Is(err, ErrDeadlock) {
		return false, ErrNamedLockDeadlock
	}
	if err == nil || isBusy {
		err = s.named.table.epoch.ConfirmLeadership(ctx)
	}
	if err == nil && areNamedLocksFenced(scope.table.epoch) {
		err = errNamedLocksFenced
	}
	if err != nil || isBusy {
		s.named.revert(granted, 0)
		return false, ConvertError(err)
	}
	if held == nil {
		if len(s.namedLocks) == 0 {
			s.namedLocks, s.namedPeriod = map[string]*namedLock{}, s.named.table.epoch.AccessPeriod()
		}
		held = &namedLock{grant: granted}
		s.namedLocks[key] = held
	}
	held.count++
	return true, nil
}

// ReleaseNamedLock undoes one AcquireNamedLock, and reports whether the session held the lock.
func (s *Session) ReleaseNamedLock(name string) bool {
	key := getNamedLockKey(name)
	held := s.namedLocks[key]
	if held == nil {
		return false
	}
	if held.count--; held.count == 0 {
		s.named.revert(held.grant, 0)
		delete(s.namedLocks, key)
	}
	return true
}

// ReleaseNamedLocks is RELEASE_ALL_LOCKS. It returns the number of acquisitions undone.
func (s *Session) ReleaseNamedLocks() (count int) {
	for _, held := range s.namedLocks {
		count += held.count
	}
	if s.named != nil {
		s.named.release()
	}
	s.named, s.namedLocks = nil, nil
	return count
}

// NamedLockRequest is a granted or pending GET_LOCK.
type NamedLockRequest struct {
	SessionID uint64
	Name      string
}

// ListNamedLocks returns the pending requests, and then the granted ones.
func (m *Manager) ListNamedLocks() ([]NamedLockRequest, error) {
	table, err := m.getLockTable()
	if err != nil {
		return nil, ConvertError(err)
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	var pending, granted []NamedLockRequest
	table.visitShards(func(shard *lockShard) {
		for key, l := range shard.locks {
			if name, isNamed := strings.CutPrefix(key, namedLockPrefix); isNamed {
				for _, request := range l.waiters {
					pending = append(pending, NamedLockRequest{request.scope.session.id, name})
				}
				for _, owner := range l.holders {
					granted = append(granted, NamedLockRequest{owner.scope.session.id, name})
				}
			}
		}
	})
	return append(pending, granted...), nil
}
