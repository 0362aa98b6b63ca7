package txn

import (
	"bytes"
	"context"
	"errors"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
)

// lockingScan is the state of a Cursor that does current reads.
//
// Each step finds the next entry in a reader, locks the gap before it and then its row. If a
// transaction committed to the table since the reader was opened, the step opens a new reader and
// repeats. It ends when no commit intervened, or when the new reader yields the entry that is already
// locked, so a busy table costs one more seek for each row and cannot starve the scan.
type lockingScan struct {
	*Cursor
	state *tableState
	// gapOrigin is the bound at which the scan began, or empty if it locks no gaps.
	gapOrigin string
	// start and end bound the keys that the scan has not passed yet.
	start, end string
	// lastKey is the entry of the last returned row, or empty.
	lastKey string
	// entrySuccessor is the first key after the iterator's entry. It shares its allocation with the entry's key.
	entrySuccessor string

	// current is nil when a new reader is needed. commitCount was loaded before it was opened.
	current     *commit.Reader
	commitCount uint64
	// hasEntry is true if the iterator is at an entry.
	hasEntry bool
	// hasOnlyKeyLock is true if the last candidate got the lock of its referenced keys, which does not exclude an insert.
	hasOnlyKeyLock bool
	// returned is the lock that the cursor took on the row that it returned last.
	returned grant
}

func (t *Transaction) newLockingCursor(state *tableState, index *catalog.Index, options ScanOptions, locksGap bool) *Cursor {
	t.recordRead(nil)
	c := t.newCursor(state.table, index, options)
	c.locking = &lockingScan{Cursor: c, state: state, start: string(c.options.Lower), end: string(c.options.Upper)}
	if locksGap && options.Reverse {
		c.locking.gapOrigin = c.locking.end
	} else if locksGap {
		c.locking.gapOrigin = c.locking.start
	}
	return c
}

func (s *lockingScan) closeReader() {
	if s.current != nil {
		s.recordDependency()
		s.current.Close()
		s.current = nil
	}
}

func (s *lockingScan) recordDependency() {
	s.transaction.dependency = commit.SelectLater(s.transaction.dependency, s.current.Dependency())
}

// findEntry moves the iterator to the first entry that the scan has not passed.
func (s *lockingScan) findEntry(ctx context.Context) (err error) {
	isValid := s.hasEntry
	if s.current == nil {
		s.commitCount = s.state.locks.commitCount.Load()
		if s.current, err = s.transaction.openCurrentReader(ctx, s.table); err != nil {
			return err
		}
		if err := s.openIterator(s.current); err != nil {
			return err
		}
		if s.options.Reverse {
			isValid = s.iterator.Seek([]byte(s.end))
		} else {
			isValid = s.iterator.Seek([]byte(s.start))
		}
	} else if isValid && (string(s.iterator.Key()) < s.start || string(s.iterator.Key()) >= s.end) {
		isValid = s.iterator.Next()
	}
	s.hasEntry, err = s.skipHiddenEntries(ctx, isValid)
	return err
}

// passGap passes the keys before the iterator's entry, or before an uncommitted entry of another
// transaction. It returns that entry's key and primary key; key is empty at the end of the range.
func (s *lockingScan) passGap() (key string, primaryKey []byte, isIntent bool, err error) {
	start, end := s.start, s.end
	if s.hasEntry {
		s.entrySuccessor, primaryKey = string(s.iterator.Key())+"\x00", s.primaryKey
		if key = s.entrySuccessor[:len(s.entrySuccessor)-1]; s.options.Reverse {
			start = s.entrySuccessor
		} else {
			end = key
		}
	}
	intentKey, blocker, err := s.transaction.scope.passRange(s.state, start, end, s.options.Reverse, s.gapOrigin)
	if blocker.scope != nil {
		return intentKey, blocker.primaryKey, true, nil
	}
	return key, primaryKey, false, err
}

// passEntry moves the scan past key.
func (s *lockingScan) passEntry(key string) {
	switch {
	case s.options.Reverse:
		s.end = key
	case len(s.entrySuccessor) == len(key)+1 && s.entrySuccessor[:len(key)] == key:
		s.start = s.entrySuccessor
	default:
		s.start = key + "\x00"
	}
}

// lockNextRow locks the next row and sets the cursor's primaryKey and row.
func (s *lockingScan) lockNextRow(ctx context.Context) (found bool, err error) {
	t := s.transaction
	s.returned = grant{}
	// held is the lock on heldKey, a row that is not returned yet. securedKey is the entry whose gap
	// and row were locked before the reader was opened.
	var held grant
	var heldKey []byte
	var securedKey string
	isSecured := false
	defer func() { t.unlockRow(held) }()
	for {
		if err := s.findEntry(ctx); err != nil {
			return false, err
		}
		key, primaryKey, isIntent, err := s.passGap()
		if err != nil {
			return false, err
		}
		if !bytes.Equal(primaryKey, heldKey) || isIntent && s.hasOnlyKeyLock {
			t.unlockRow(held)
			held, heldKey = grant{}, nil
			isSkipped := false
			if key != "" {
				if held, isSkipped, err = s.lockCandidate(ctx, primaryKey, isIntent); err != nil {
					return false, err
				}
			}
			if isSkipped {
				if s.state.locks.commitCount.Load() != s.commitCount && (!isSecured || key != securedKey) {
					// The gap before the skipped row may have gained a committed entry.
					securedKey, isSecured = key, true
					if err := s.closeIterator(); err != nil {
						return false, err
					}
					continue
				}
				s.passEntry(key)
				isSecured = false
				continue
			}
			heldKey = bytes.Clone(primaryKey)
			isSecured = isSecured && key == ""
		}
		if isIntent || s.state.locks.commitCount.Load() != s.commitCount && (!isSecured || key != securedKey) {
			securedKey, isSecured = key, true
			if err := s.closeIterator(); err != nil {
				return false, err
			}
			continue
		}
		if key == "" {
			s.recordDependency()
			hasRows := s.lastKey != ""
			s.lockAdjacentGaps("")
			return false, s.lockEntryBelowRange(ctx, hasRows)
		}
		s.passEntry(key)
		row, isChanged := s.findLaterChange(heldKey)
		if !isChanged {
			if row, err = s.readRow(); err != nil {
				return false, err
			}
			row = bytes.Clone(row)
		}
		if row == nil {
			continue
		}
		s.recordDependency()
		s.primaryKey, s.row, s.returned, held = heldKey, row, held, grant{}
		s.lockAdjacentGaps(key)
		if s.options.Lock == LockExclusive {
			t.lastRead.key, t.lastRead.row = heldKey, row
		}
		return true, nil
	}
}

// findLaterChange looks a row up in the transaction's changes, unless readRow would return the same.
func (s *lockingScan) findLaterChange(primaryKey []byte) (row []byte, isChanged bool) {
	if changes := &s.transaction.changes; s.changes == nil || s.changeVersion != changes.version {
		return findChange(changes.store, primaryKey)
	}
	return nil, false
}

// lockCandidate locks a row, unless SKIP LOCKED or a semi-consistent read skips it.
func (s *lockingScan) lockCandidate(ctx context.Context, primaryKey []byte, isIntent bool) (granted grant, isSkipped bool, err error) {
	t, mode := s.transaction, s.options.Lock.toModeSet()
	s.hasOnlyKeyLock = false
	// In ReadCommitted the statement may release the lock again.
	if s.isPrimary && t.options.Isolation != ReadCommitted {
		if isLocked, err := t.scope.lockInRun(primaryKey, mode, t.manager.maxLockCount); isLocked || err != nil {
			return grant{}, false, err
		}
	}
	if s.options.IsCandidate != nil && t.options.Isolation == ReadCommitted {
		if granted, err = t.lockRow(ctx, primaryKey, mode, 0); !errors.Is(err, ErrLockNotAvailable) {
			return granted, false, err
		}
		if isIntent {
			return grant{}, true, nil
		}
		row, err := s.readRow()
		if err != nil {
			return grant{}, false, err
		}
		if isCandidate, err := s.options.IsCandidate(row); err != nil || !isCandidate {
			return grant{}, err == nil, err
		}
	}
	if !isIntent && s.canLockReferencedKey() {
		if granted, err = t.lockRow(ctx, primaryKey, mode, 0); !errors.Is(err, ErrLockNotAvailable) {
			return granted, false, err
		}
		primaryKey, s.hasOnlyKeyLock = getReferencedKeyLock(primaryKey), true
	}
	granted, err = t.lockRow(ctx, primaryKey, mode, t.getTimeout(s.options.Wait))
	if s.options.Wait == SkipLocked && errors.Is(err, ErrLockNotAvailable) {
		return grant{}, true, nil
	}
	return granted, false, err
}
