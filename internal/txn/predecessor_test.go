package txn_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/txn"
)

// lockConflicts pairs a lock that changes no row with a statement that conflicts with it.
var lockConflicts = map[string]struct{ first, second func(*client) error }{
	"exclusive after exclusive": {
		func(c *client) error { return c.lock(10, txn.LockExclusive) },
		func(c *client) error { return c.lock(10, txn.LockExclusive) },
	},
	"shared after exclusive": {
		func(c *client) error { return c.lock(10, txn.LockExclusive) },
		func(c *client) error { return c.lock(10, txn.LockShared) },
	},
	"update after shared": {
		func(c *client) error { return c.lock(10, txn.LockShared) },
		func(c *client) error { return c.add(10, 1) },
	},
	"scan after exclusive": {
		func(c *client) error { return c.lock(10, txn.LockExclusive) },
		func(c *client) error { _, err := c.scan(byValue, 100, 101, forUpdate); return err },
	},
	"insert after gap": {
		func(c *client) error { return c.lock(15, txn.LockExclusive) },
		func(c *client) error { return c.insert(row{id: 15}) },
	},
}

// Applications use a row as a mutex: they lock it and then read what its earlier holders wrote to other rows.
func TestSnapshotAfterALockHasTheCommitOfItsEarlierHolder(t *testing.T) {
	for name, conflict := range lockConflicts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, twoRows...)
			first, second := f.begin(repeatableRead), f.begin(repeatableRead)
			require.NoError(t, conflict.first(first))
			require.NoError(t, first.insert(row{id: 50, value: 500}))
			f.Log.SetPaused(true)
			committed := startCommit(first)
			f.waitForProposals(1)

			time.AfterFunc(50*time.Millisecond, func() { f.Log.SetPaused(false) })
			require.NoError(t, conflict.second(second))
			require.Equal(t, []row{{id: 50, value: 500}}, second.mustScan(byID, 50, 51, txn.ScanOptions{}))
			require.NoError(t, <-committed)
		})
	}
}

func TestOtherSessionsSeeTheEarlierHolderOnceALockingReadReturns(t *testing.T) {
	f := newFixture(t, twoRows...)
	first := f.begin(repeatableRead)
	require.NoError(t, first.lock(10, txn.LockExclusive))
	require.NoError(t, first.add(20, 1))
	f.Log.SetPaused(true)
	committed := startCommit(first)
	f.waitForProposals(1)

	time.AfterFunc(50*time.Millisecond, func() { f.Log.SetPaused(false) })
	require.NoError(t, f.begin(repeatableRead).lock(10, txn.LockExclusive))
	require.Equal(t, 201, f.listRows()[1].value)
	require.NoError(t, <-committed)
}

// A trigger or a stored function reads a snapshot before its statement has waited for the pending rows.
func TestSnapshotInsideAStatementHasThePendingRowsThatItRead(t *testing.T) {
	f := newFixture(t, twoRows...)
	first, second := f.begin(repeatableRead), f.begin(txn.Options{Autocommit: true})
	require.NoError(t, first.deleteRange(byID, 10, 11))
	require.NoError(t, first.add(20, 1))
	f.Log.SetPaused(true)
	committed := startCommit(first)
	f.waitForProposals(1)

	time.AfterFunc(50*time.Millisecond, func() { f.Log.SetPaused(false) })
	require.NoError(t, second.runStatement(func(ctx context.Context) error {
		cursor, err := second.Scan(ctx, f.table, f.table.Primary, txn.ScanOptions{ReadOptions: forWrite, Upper: f.getKey(11)})
		require.NoError(t, err)
		require.False(t, cursor.Next(ctx))
		require.NoError(t, cursor.Close())
		encoded, err := second.Get(ctx, f.table, f.getKey(20), txn.ReadOptions{})
		require.Equal(t, 201, f.decodeRow(encoded).value)
		return err
	}))
	require.NoError(t, <-committed)
}

func TestCompatibleLocksDoNotWaitForPendingCommits(t *testing.T) {
	f := newFixture(t, twoRows...)
	first := f.begin(repeatableRead)
	require.NoError(t, first.lock(10, txn.LockShared))
	require.NoError(t, first.insert(row{id: 50}))
	f.Log.SetPaused(true)
	committed := startCommit(first)
	f.waitForProposals(1)

	second := f.begin(repeatableRead)
	require.NoError(t, second.lock(10, txn.LockShared))
	require.NoError(t, second.lock(20, txn.LockExclusive))
	require.Len(t, second.mustScan(byID, 0, 99, txn.ScanOptions{}), 2)
	f.Log.SetPaused(false)
	require.NoError(t, <-committed)
}
