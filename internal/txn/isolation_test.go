package txn_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/txn"
)

var (
	repeatableRead = txn.Options{}
	readCommitted  = txn.Options{Isolation: txn.ReadCommitted}
	serializable   = txn.Options{Isolation: txn.Serializable}
	forUpdate      = withLock(txn.LockExclusive, txn.WaitForLock)
	twoRows        = []row{{10, 100, 1}, {20, 200, 2}}
)

func TestConcurrentUpdateWaitsAndIsNotLost(t *testing.T) {
	for _, options := range []txn.Options{repeatableRead, readCommitted, serializable} {
		f := newFixture(t, twoRows...)
		a, b := f.begin(options), f.begin(options)
		require.NoError(t, a.add(10, 1))
		blocked := f.startBlocked(func() error { return b.add(10, 1) })
		require.Equal(t, twoRows, f.listRows(), "an uncommitted change is visible")
		require.NoError(t, a.commit())
		require.NoError(t, <-blocked)
		require.NoError(t, b.commit())
		require.Equal(t, 102, f.listRows()[0].value)
	}
}

func TestSnapshotLastsForTheTransactionOrTheStatement(t *testing.T) {
	f := newFixture(t, twoRows...)
	repeatable, committed, writer := f.begin(repeatableRead), f.begin(readCommitted), f.begin(repeatableRead)
	for _, c := range []*client{repeatable, committed} {
		require.Equal(t, twoRows, c.mustScan(byValue, 0, 999, txn.ScanOptions{}))
	}
	require.NoError(t, writer.add(10, 200))
	require.NoError(t, writer.insert(row{30, 400, 0}))
	require.NoError(t, writer.commit())
	current := []row{{20, 200, 2}, {10, 300, 1}, {30, 400, 0}}
	require.Equal(t, current, committed.mustScan(byValue, 0, 999, txn.ScanOptions{}))
	require.Equal(t, twoRows, repeatable.mustScan(byValue, 0, 999, txn.ScanOptions{}))

	// An update reads the current row, and its result replaces the snapshot's version in every index.
	require.NoError(t, repeatable.update(10, func(r *row) { r.code = 9 }))
	require.Equal(t, []row{{20, 200, 2}, {10, 300, 9}}, repeatable.mustScan(byValue, 0, 999, txn.ScanOptions{}))
}

func TestSerializableTurnsLostUpdateAndWriteSkewIntoDeadlocks(t *testing.T) {
	for name, writes := range map[string][2]func(*client) error{
		"lost update":  {func(c *client) error { return c.add(10, 1) }, func(c *client) error { return c.add(10, 1) }},
		"write skew":   {func(c *client) error { return c.add(10, 1) }, func(c *client) error { return c.add(20, 1) }},
		"phantom skew": {func(c *client) error { return c.insert(row{id: 30}) }, func(c *client) error { return c.insert(row{id: 40}) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, twoRows...)
			a, b := f.begin(serializable), f.begin(serializable)
			a.mustScan(byID, 0, 999, txn.ScanOptions{})
			b.mustScan(byID, 0, 999, txn.ScanOptions{})
			blocked := f.startBlocked(func() error { return writes[0](a) })
			require.ErrorIs(t, writes[1](b), txn.ErrDeadlock)
			require.False(t, b.IsActive())
			require.NoError(t, <-blocked)
			require.NoError(t, a.commit())
			require.ErrorIs(t, b.commit(), txn.ErrDeadlock)
		})
	}
}

func TestLockingScanBlocksInsertsOnlyUpToTheAdjacentRows(t *testing.T) {
	for _, reverse := range []bool{false, true} {
		f := newFixture(t, append([]row{{id: 7, value: 30}, {id: 8, value: 40}, {id: 9, value: 160}}, twoRows...)...)
		scanner, options := f.begin(repeatableRead), forUpdate
		options.Reverse = reverse
		require.Equal(t, twoRows[:1], scanner.mustScan(byValue, 50, 150, options))
		require.NoError(t, f.begin(repeatableRead).insert(row{id: 1, value: 29}, row{id: 2, value: 161}))
		blocked := []<-chan error{
			f.startBlocked(func() error { return f.begin(repeatableRead).insert(row{id: 3, value: 50}) }),
			f.startBlocked(func() error { return f.begin(readCommitted).insert(row{id: 4, value: 149}) }),
			f.startBlocked(func() error { return f.begin(repeatableRead).add(20, -80) }),
			f.startBlocked(func() error { return f.begin(repeatableRead).insert(row{id: 5, value: 41}) }),
			f.startBlocked(func() error { return f.begin(repeatableRead).insert(row{id: 6, value: 159}) }),
		}
		// InnoDB's descending scan also locks the gap below the entry at which it ends.
		if insertBelow := func() error { return f.begin(repeatableRead).insert(row{id: 11, value: 39}) }; reverse {
			blocked = append(blocked, f.startBlocked(insertBelow))
		} else {
			require.NoError(t, insertBelow())
		}
		require.NoError(t, scanner.insert(row{id: 3, value: 60}), "a waiting insert must not hold its key")
		scanner.Rollback()
		for _, result := range blocked {
			require.NoError(t, <-result)
		}
	}
}

func TestReadCommittedLocksNoGapsAndReleasesRejectedRows(t *testing.T) {
	f := newFixture(t, twoRows...)
	scanner, other := f.begin(readCommitted), f.begin(readCommitted)
	require.NoError(t, scanner.visitRange(byID, 0, 99, forUpdate, func(_ context.Context, cursor *txn.Cursor, r row) error {
		if r.id == 10 {
			cursor.UnlockRow()
		}
		return nil
	}))
	require.NoError(t, scanner.lock(15, txn.LockExclusive))
	require.NoError(t, other.insert(row{id: 15}))
	require.NoError(t, other.add(10, 1))

	semiConsistent := forUpdate
	semiConsistent.IsCandidate = func(encoded []byte) (bool, error) { return f.decodeRow(encoded).value == 200, nil }
	require.Equal(t, twoRows[1:], scanner.mustScan(byID, 0, 99, semiConsistent))
	blocked := f.startBlocked(func() error { _, err := other.scan(byID, 0, 99, semiConsistent); return err })
	scanner.Rollback()
	require.NoError(t, <-blocked)
}

func TestLockingScanWaitsForUncommittedEntries(t *testing.T) {
	for _, isCommitted := range []bool{true, false} {
		f := newFixture(t, twoRows...)
		writer, scanner := f.begin(repeatableRead), f.begin(readCommitted)
		require.NoError(t, writer.insert(row{id: 5, value: 50}))
		require.NoError(t, writer.add(10, 900))
		require.NoError(t, writer.add(20, -140))
		var actual []row
		blocked := f.startBlocked(func() (err error) { actual, err = scanner.scan(byValue, 0, 150, forUpdate); return err })
		expected := twoRows[:1]
		if isCommitted {
			require.NoError(t, writer.commit())
			expected = []row{{5, 50, 0}, {20, 60, 2}}
		}
		writer.Rollback()
		require.NoError(t, <-blocked)
		require.Equal(t, expected, actual)
	}
}

func TestLocksOnAMissingRowBlockOnlyItsInsert(t *testing.T) {
	f := newFixture(t)
	a, b := f.begin(repeatableRead), f.begin(repeatableRead)
	require.NoError(t, a.lock(15, txn.LockExclusive))
	require.NoError(t, b.lock(15, txn.LockExclusive))
	blocked := f.startBlocked(func() error { return a.insert(row{id: 15}) })
	require.ErrorIs(t, b.insert(row{id: 15}), txn.ErrDeadlock)
	require.NoError(t, <-blocked)
}

func TestNoWaitSkipLockedAndTimeoutFailOnlyTheStatement(t *testing.T) {
	f := newFixture(t, twoRows...)
	holder, c := f.begin(repeatableRead), f.begin(txn.Options{LockWaitTimeout: 10 * time.Millisecond})
	require.NoError(t, holder.lock(10, txn.LockShared))
	require.NoError(t, holder.insert(row{id: 15}))
	_, err := c.scan(byID, 0, 99, withLock(txn.LockExclusive, txn.NoWait))
	require.ErrorIs(t, err, txn.ErrLockNotAvailable)
	require.Equal(t, twoRows[1:], c.mustScan(byID, 0, 99, withLock(txn.LockExclusive, txn.SkipLocked)))
	require.Equal(t, twoRows, c.mustScan(byID, 0, 99, withLock(txn.LockShared, txn.SkipLocked)))
	require.NoError(t, c.insert(row{id: 1}))
	require.ErrorIs(t, c.insert(row{id: 2}, row{id: 15}), txn.ErrLockWaitTimeout)
	require.NoError(t, c.commit())
	require.Equal(t, append([]row{{id: 1}}, twoRows...), f.listRows())
}

func TestCancellationEndsALockWait(t *testing.T) {
	f := newFixture(t, twoRows...)
	holder, c := f.begin(repeatableRead), f.begin(repeatableRead)
	require.NoError(t, holder.lock(10, txn.LockShared))
	ctx, cancel := context.WithCancel(t.Context())
	cancelled := f.startBlocked(func() error { _, err := c.Get(ctx, f.table, f.getKey(10), forWrite); return err })
	queued := f.startBlocked(func() error { return f.begin(repeatableRead).lock(10, txn.LockShared) })
	cancel()
	require.ErrorIs(t, <-cancelled, context.Canceled)
	require.NoError(t, <-queued, "the request behind a cancelled one is granted")
}

func TestDeadlockAbortsTheTransactionWithFewestChanges(t *testing.T) {
	f := newFixture(t, twoRows...)
	small, large := f.begin(repeatableRead), f.begin(repeatableRead)
	require.NoError(t, small.add(10, 1))
	require.NoError(t, large.add(20, 5))
	require.NoError(t, large.insert(row{id: 30}))
	blocked := f.startBlocked(func() error { return small.add(20, 1) })
	require.NoError(t, large.add(10, 5))
	require.ErrorIs(t, <-blocked, txn.ErrDeadlock)
	require.NoError(t, large.commit())
	require.Equal(t, []row{{10, 105, 1}, {20, 205, 2}, {id: 30}}, f.listRows())
}

func TestFreeRowGoesToTheWaiterThatBlocksOthersButNoneStarves(t *testing.T) {
	f := newFixture(t, twoRows...)
	holder, oldest := f.begin(readCommitted), f.begin(readCommitted)
	require.NoError(t, holder.add(10, 1))
	oldestResult := f.startBlocked(func() error { return oldest.add(10, 1) })
	var behindHolder <-chan error
	for bypassCount := 0; ; bypassCount++ {
		blocker, id := f.begin(readCommitted), 100+bypassCount
		require.NoError(t, blocker.insert(row{id: id}))
		behindBlocker := f.startBlocked(func() error { return f.begin(readCommitted).lock(id, txn.LockShared) })
		blockerResult := f.startBlocked(func() error { return blocker.add(10, 1) })
		holder.Rollback()
		if behindHolder != nil {
			require.NoError(t, <-behindHolder)
		}
		select {
		case err := <-blockerResult:
			require.NoError(t, err)
			require.Less(t, bypassCount, 100, "the oldest request starves")
			holder, behindHolder = blocker, behindBlocker
		case err := <-oldestResult:
			require.NoError(t, err)
			require.Equal(t, 16, bypassCount)
			oldest.Rollback()
			require.NoError(t, <-blockerResult)
			blocker.Rollback()
			require.NoError(t, <-behindBlocker)
			return
		}
	}
}

func TestDeadlockThroughAQueuedRequestIsFound(t *testing.T) {
	f := newFixture(t, twoRows...)
	a, b, c := f.begin(repeatableRead), f.begin(repeatableRead), f.begin(repeatableRead)
	require.NoError(t, a.lock(20, txn.LockShared))
	require.NoError(t, c.lock(10, txn.LockShared))
	victim := f.startBlocked(func() error { return b.add(20, 1) })
	queued := f.startBlocked(func() error { return c.lock(20, txn.LockShared) })
	closing := make(chan error)
	go func() { closing <- a.add(10, 1) }()
	require.ErrorIs(t, <-victim, txn.ErrDeadlock)
	require.NoError(t, <-queued)
	c.Rollback()
	require.NoError(t, <-closing)
}

func TestUniqueCheckWaitsForTheOutcomeOfTheOtherWriter(t *testing.T) {
	for name, c := range map[string]struct {
		first             func(*client) error
		second            row
		indexName         string
		conflictsIfCommit bool
	}{
		"same key":      {func(c *client) error { return c.insert(row{id: 5}) }, row{id: 5}, "PRIMARY", true},
		"same code":     {func(c *client) error { return c.insert(row{id: 5, code: 7}) }, row{id: 6, code: 7}, "code", true},
		"code assigned": {func(c *client) error { return c.update(10, func(r *row) { r.code = 7 }) }, row{id: 6, code: 7}, "code", true},
		"key deleted":   {func(c *client) error { return c.deleteRange(byID, 10, 11) }, row{id: 10}, "PRIMARY", false},
		"code freed":    {func(c *client) error { return c.update(10, func(r *row) { r.code = 7 }) }, row{id: 6, code: 1}, "code", false},
	} {
		for _, isCommitted := range []bool{true, false} {
			f := newFixture(t, twoRows...)
			first, second := f.begin(readCommitted), f.begin(readCommitted)
			require.NoError(t, c.first(first))
			blocked := f.startBlocked(func() error { return second.insert(c.second) })
			if isCommitted {
				require.NoError(t, first.commit())
			}
			first.Rollback()
			if err := <-blocked; isCommitted == c.conflictsIfCommit {
				var duplicate *txn.DuplicateKeyError
				require.ErrorAs(t, err, &duplicate, name)
				require.Equal(t, c.indexName, duplicate.Index.Name)
			} else {
				require.NoError(t, err, name)
			}
		}
	}
}

func TestDuplicateKeyErrorKeepsOnlyASharedLock(t *testing.T) {
	f := newFixture(t, twoRows...)
	var duplicate *txn.DuplicateKeyError
	for range 2 {
		c := f.begin(txn.Options{LockWaitTimeout: time.Nanosecond})
		require.ErrorAs(t, c.insert(row{id: 10}), &duplicate)
		require.ErrorAs(t, c.insert(row{id: 11, code: 2}), &duplicate)
		require.Equal(t, twoRows[1], f.decodeRow(duplicate.ExistingRow))
		require.Equal(t, f.getKey(20), duplicate.PrimaryKey)
	}
	// The duplicate in the secondary index protects only the keys of its row.
	other := f.begin(txn.Options{LockWaitTimeout: time.Nanosecond})
	require.Equal(t, twoRows[1:], other.mustScan(byID, 0, 99, withLock(txn.LockExclusive, txn.SkipLocked)))
	require.ErrorIs(t, other.deleteRange(byID, 20, 21), txn.ErrLockWaitTimeout)
}
