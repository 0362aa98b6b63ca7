package txn_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/txn"
)

// Transactions that do not wait run deterministically, so each statement must have the same outcome wherever the locks are.
func TestSpilledLocksBlockExactlyWhatLocksInMemoryBlock(t *testing.T) {
	type outcome struct {
		result
		isBlocked bool
	}
	runHistory := func(maxLockCount int) (outcomes []outcome) {
		f, random := newFixture(t), rand.New(rand.NewPCG(3, 3))
		f.manager.SetMaxLockCount(maxLockCount)
		for range 25 {
			var clients [3]*client
			for i := range clients {
				clients[i] = f.begin(txn.Options{Isolation: txn.Isolation(random.IntN(3)), LockWaitTimeout: time.Nanosecond})
			}
			for range 60 {
				actual, err := newStatement(random).runOnClient(clients[random.IntN(len(clients))])
				require.True(t, err == nil || errors.Is(err, txn.ErrLockWaitTimeout), "unexpected error %v", err)
				outcomes = append(outcomes, outcome{actual, err != nil})
			}
			for _, c := range clients {
				require.NoError(t, c.commit())
			}
		}
		require.Empty(t, f.listTemporaryFiles())
		return outcomes
	}
	expected := runHistory(1 << 20)
	require.Contains(t, expected, outcome{isBlocked: true})
	require.Equal(t, expected, runHistory(8))
}

// A join probes an index once for each outer row, and each probe that finds nothing locks a gap.
func TestManyGapLocksStayExactInBoundedMemory(t *testing.T) {
	f := newFixture(t, row{id: 1, value: 1001}, row{id: 9, value: 1001}, row{id: 3, value: 1003})
	f.manager.SetMaxLockCount(100)
	prober := f.begin(repeatableRead)
	for i := range 1000 {
		prober.mustScan(byValue, 1000+2*i, 1001+2*i, forUpdate)
	}
	require.Less(t, prober.CountLocksInMemory(), 110)
	writer := f.begin(txn.Options{LockWaitTimeout: time.Millisecond})
	require.NoError(t, writer.insert(row{id: 5, value: 1001}))
	require.ErrorIs(t, writer.insert(row{id: 7, value: 1005}), txn.ErrLockWaitTimeout)
	require.ErrorIs(t, writer.insert(row{id: 6, value: 1004}), txn.ErrLockWaitTimeout)
}

func TestDeadlockThroughASpilledLockIsDetected(t *testing.T) {
	f := newFixture(t, twoRows...)
	f.manager.SetMaxLockCount(8)
	large, small := f.begin(readCommitted), f.begin(readCommitted)
	require.NoError(t, large.add(10, 1))
	for id := 100; id < 120; id++ {
		require.NoError(t, large.insert(row{id: id}))
	}
	require.Equal(t, twoRows[1:], small.mustScan(byID, 0, 999, withLock(txn.LockExclusive, txn.SkipLocked)))
	blocked := f.startBlocked(func() error { return small.add(10, 1) })
	require.NoError(t, large.add(20, 1))
	require.ErrorIs(t, <-blocked, txn.ErrDeadlock)
}

func TestLargeScanLocksExactlyItsRows(t *testing.T) {
	var rows []row
	for i := range 400 {
		rows = append(rows, row{id: 2 * i})
	}
	f := newFixture(t, rows...)
	f.manager.SetMaxLockCount(100)
	scanner := f.begin(repeatableRead)
	require.Len(t, scanner.mustScan(byID, 20, 760, withLock(txn.LockShared, txn.WaitForLock)), 370)
	require.Less(t, scanner.CountLocksInMemory(), 60)
	other := f.begin(readCommitted)
	require.Equal(t, slices.Concat(rows[:10], rows[380:]), other.mustScan(byID, 0, 999, withLock(txn.LockExclusive, txn.SkipLocked)))
	require.Equal(t, rows, other.mustScan(byID, 0, 999, withLock(txn.LockShared, txn.SkipLocked)))
	blocked := f.startBlocked(func() error { return other.add(750, 1) })
	require.NoError(t, scanner.commit())
	require.NoError(t, <-blocked)
}
