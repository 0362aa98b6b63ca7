package txn

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"
)

// DDL commits only while no transaction has read its names. Unlike MySQL's, it blocks the first reads of transactions only for bounded attempts, between which
// it holds no read key. An idle reader therefore does not stop the other reads of its table.

const (
	// initialReadBlockTimeout is the minimum for the first attempt. The timeout at least doubles with each further one, because readers may overlap without end.
	initialReadBlockTimeout = 250 * time.Millisecond
	// maxEstimatedReadBlockTimeout bounds the timeout that the duration of the last readers suggests, since one of them may have been idle.
	maxEstimatedReadBlockTimeout = 3 * time.Second
)

// LockWithoutReaders waits for the current readers of names, and then is LockForSchemaChange that also excludes their plain reads until release.
// It calls afterPoll, which may be nil, after that wait and periodically during later waits for readers, and holds no table lock then.
func (s *Session) LockWithoutReaders(ctx context.Context, names []TableLock, timeout time.Duration, afterPoll func() error) (release func(), err error) {
	scope, err := s.newScope()
	if err != nil {
		return nil, ConvertError(err)
	}
	// One round suffices: beside overlapping readers, a second one would prolong the statement and leave as many of them.
	roundStart := time.Now()
	if err := scope.waitForEarlierReaders(ctx, names, 1, timeout); err != nil {
		return nil, err
	}
	firstBlockTimeout := max(initialReadBlockTimeout, estimateReadBlockTimeout(time.Since(roundStart)))
	if afterPoll != nil {
		if err := afterPoll(); err != nil {
			return nil, err
		}
	}
	if scope.ignoresReaders(names) {
		return scope.lockBeforeWaitingReads(ctx, names, timeout)
	}
	watch, unregister := scope.table.registerReadWatch()
	defer unregister()
	var unlockTables func()
	lockTables := func(timeout time.Duration) (err error) {
		if unlockTables, err = s.LockForSchemaChange(ctx, names, timeout); err == nil {
			if err = scope.blockReads(ctx, names, watch, 0, nil); err != nil {
				unlockTables()
			}
		}
		return err
	}
	err = scope.retryReadBlock(ctx, names, timeout, firstBlockTimeout, afterPoll, func(remaining, blockTimeout time.Duration) error {
		scope.markNames(ctx, names, watch)
		// A long writer must not block reads, so its wait comes first.
		if err := lockTables(remaining); unlockTables == nil || !errors.Is(err, ErrLockWaitTimeout) {
			return err
		}
		// The remaining readers may still write, so their wait is without the table locks.
		if err := scope.blockReads(ctx, names, watch, blockTimeout, afterPoll); err != nil {
			return err
		}
		return lockTables(blockTimeout)
	})
	if err != nil {
		return nil, err
	}
	return func() {
		scope.release() // The next holder of the table locks must find the read keys free.
		unlockTables()
	}, nil
}

// lockBeforeWaitingReads is LockForSchemaChange for DDL that ignoresReaders. As in MySQL, the reads that wait for the same LOCK TABLES follow it.
func (s *lockScope) lockBeforeWaitingReads(ctx context.Context, names []TableLock, timeout time.Duration) (release func(), err error) {
	s.changeCount.Store(math.MaxInt32)
	for _, name := range names {
		if s.table.findWriteLock(name) != nil {
			_, _ = s.acquire(ctx, name.getQueuedDDLKey(), modeIntentExclusive, 0) // It fails only if that lock has just ended.
		}
	}
	unlockTables, err := s.session.LockForSchemaChange(ctx, names, timeout)
	if err != nil {
		s.release()
		return nil, err
	}
	return func() {
		unlockTables()
		s.release()
	}, nil
}

// ExcludeReaders is LockWithoutReaders for a statement that must keep its locks of LockForSchemaChange. As in MySQL, a reader that waits for
// those is the victim of a deadlock.
func (s *Session) ExcludeReaders(ctx context.Context, names []TableLock, timeout time.Duration) (release func(), err error) {
	scope, err := s.newScope()
	if err != nil {
		return nil, ConvertError(err)
	}
	watch, unregister := scope.table.registerReadWatch()
	defer unregister()
	return scope.release, scope.retryReadBlock(ctx, names, timeout, initialReadBlockTimeout, nil, func(_, blockTimeout time.Duration) error {
		scope.markNames(ctx, names, watch)
		return scope.blockReads(ctx, names, watch, blockTimeout, nil)
	})
}

// retryReadBlock repeats attempt while it gives ErrLockWaitTimeout within timeout. After an error, s holds no lock.
func (s *lockScope) retryReadBlock(ctx context.Context, names []TableLock, timeout, firstBlockTimeout time.Duration, afterPoll func() error,
	attempt func(remaining, blockTimeout time.Duration) error,
) error {
	s.changeCount.Store(math.MaxInt32)
	deadline := time.Now().Add(timeout)
	for blockTimeout := firstBlockTimeout; ; {
		err := attempt(time.Until(deadline), min(blockTimeout, time.Until(deadline)))
		if err == nil {
			s.scheduleMarkRenewal(s.newMarkQuery(names))
			return nil
		}
		if s.release(); !errors.Is(err, ErrLockWaitTimeout) || !time.Now().Before(deadline) {
			return ConvertError(err)
		}
		roundStart := time.Now()
		if err := s.waitForReaderRounds(ctx, names, 1, time.Until(deadline), afterPoll); err != nil {
			return ConvertError(err)
		}
		blockTimeout = max(2*blockTimeout, estimateReadBlockTimeout(blockTimeout+time.Since(roundStart)))
	}
}

func estimateReadBlockTimeout(readerDuration time.Duration) time.Duration {
	return min(2*readerDuration, maxEstimatedReadBlockTimeout)
}

// newMarkQuery omits the names that no read can have used, such as that of a new table.
func (s *lockScope) newMarkQuery(names []TableLock) ReaderQuery {
	schema := s.table.epoch.State().Catalog
	return ReaderQuery{MarksNames: true, IsForSchemaChange: true, Names: slices.DeleteFunc(s.table.listReadConflicts(names), func(name TableLock) bool {
		return schema.Table(name.Database, name.Name) == nil && name.findObject(schema) == nil
	})}
}

// markNames polls every node before reads are blocked, so that blockReads can skip those without readers.
func (s *lockScope) markNames(ctx context.Context, names []TableLock, watch *readWatch) {
	query := s.newMarkQuery(names)
	query.watch = watch
	s.listOtherReaders(ctx, query)
}

// blockReads takes the read keys of names, and waits for timeout until no transaction has read them. It keeps the keys after an error.
func (s *lockScope) blockReads(ctx context.Context, names []TableLock, watch *readWatch, timeout time.Duration, afterPoll func() error) error {
	query := s.newMarkQuery(names)
	query.watch = watch
	for _, name := range sortTableLocks(query.Names) {
		key, mode := name.getReadKey(), modeExclusive
		// Another holder may be waiting for the table locks of this statement, and may also give up before this statement commits.
		if holder := s.table.findExclusiveHolder(key); holder != nil && holder != s {
			key, mode = name.getQueuedDDLKey(), modeIntentExclusive
		}
		if _, err := s.acquire(ctx, key, mode, max(timeout, time.Nanosecond)); err != nil {
			return err
		}
	}
	return s.pollReaders(ctx, query, timeout, afterPoll, func(readers []Reader) []Reader { return readers })
}
