package txn_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/txn"
)

func (f *fixture) waitForProposals(count int) {
	require.NoError(f.t, poll.WaitUntil(f.t.Context(), func() error {
		if f.Log.PendingCount() < count {
			return errors.New("the transaction is not proposed")
		}
		return nil
	}))
}

func startCommit(c *client) <-chan error {
	result := make(chan error, 1)
	go func() { result <- c.commit() }()
	return result
}

func TestLocksAreReleasedOnceTheCommitIsOrdered(t *testing.T) {
	f := newFixture(t, twoRows...)
	f.Log.SetPaused(true)
	var results []<-chan error
	for i := range 3 {
		c := f.begin(txn.Options{Autocommit: true})
		require.NoError(t, c.add(10, 1))
		results = append(results, startCommit(c))
		f.waitForProposals(i + 1)
	}
	require.Equal(t, twoRows, f.listRows())
	f.Log.StepDown(2)
	require.ErrorIs(t, <-results[0], txn.ErrOutcomeUnknown)
	require.ErrorIs(t, <-results[1], txn.ErrOutcomeUnknown)
	require.ErrorIs(t, <-results[2], txn.ErrLeaderChanged)
	require.Equal(t, 102, f.listRows()[0].value)
}

// answers lists statements whose answer depends on row 5 or row 10 and that propose nothing by themselves.
var responses = map[string]func(*client) error{
	"duplicate key":   func(c *client) error { return c.insert(row{id: 5}) },
	"duplicate code":  func(c *client) error { return c.insert(row{id: 6, code: 55}) },
	"zero-row update": func(c *client) error { return c.add(10, 1) },
	"zero-row delete": func(c *client) error { return c.deleteRange(byValue, 100, 101) },
	"row of a locking read": func(c *client) error {
		_, err := c.Get(context.Background(), c.f.table, c.f.getKey(5), txn.ReadOptions{Lock: txn.LockShared})
		return err
	},
	"row of a locking scan": func(c *client) error {
		return c.visitRange(byID, 5, 6, forUpdate, func(context.Context, *txn.Cursor, row) error {
			c.f.t.Error("an unconfirmed row was returned")
			return nil
		})
	},
}

func (f *fixture) prepareResponses() *client {
	writer := f.begin(repeatableRead)
	require.NoError(f.t, writer.insert(row{id: 5, code: 55}))
	require.NoError(f.t, writer.deleteRange(byID, 10, 11))
	return writer
}

func TestAnswerWaitsForThePendingRowsThatItRead(t *testing.T) {
	for name, response := range responses {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, twoRows...)
			f.Log.SetPaused(true)
			committed := startCommit(f.prepareResponses())
			f.waitForProposals(1)
			c, result := f.begin(txn.Options{Autocommit: true}), make(chan error, 1)
			_, err := c.CatalogForWrite()
			require.NoError(t, err)
			go func() { result <- response(c) }()
			require.Never(t, func() bool { return len(result) > 0 }, 100*time.Millisecond, 5*time.Millisecond)
			f.ChangeLeader(t)
			require.ErrorIs(t, <-result, txn.ErrLeaderChanged)
			require.ErrorIs(t, <-committed, txn.ErrLeaderChanged)
		})
	}
}

func TestIsolatedLeaderGivesNoAnswer(t *testing.T) {
	f := newFixture(t, twoRows...)
	require.NoError(t, f.prepareResponses().commit())
	f.Log.SetIsolated(true)
	for name, response := range responses {
		c := f.begin(repeatableRead)
		require.True(t, sqlerror.HasNumber(response(c), sqlerror.OptionPrevents), name)
		c.Rollback()
	}
	_, err := f.begin(repeatableRead).get(20, txn.ReadOptions{})
	require.ErrorIs(t, err, commit.ErrNoQuorum)
	require.Len(t, f.begin(txn.Options{LocalReads: true}).mustScan(byID, 0, 99, txn.ScanOptions{}), 2)
}

func TestLeaderChangeRollsBackLockingTransactionsOnly(t *testing.T) {
	f := newFixture(t, twoRows...)
	writer, idle, waiter, reader := f.begin(repeatableRead), f.begin(repeatableRead), f.begin(repeatableRead), f.begin(repeatableRead)
	reader.mustScan(byID, 0, 99, txn.ScanOptions{})
	require.NoError(t, writer.add(10, 1))
	require.NoError(t, idle.add(20, 1))
	blocked := f.startBlocked(func() error { return waiter.add(10, 1) })
	f.Log.StepDown(0)
	require.ErrorIs(t, <-blocked, txn.ErrLeaderChanged)
	require.ErrorIs(t, f.begin(repeatableRead).add(10, 1), commit.ErrNotLeader)
	f.Log.StartTerm()
	f.WaitForEpoch(t)

	successor := f.begin(repeatableRead)
	require.NoError(t, successor.add(10, 7))
	require.NoError(t, successor.commit())
	require.ErrorIs(t, writer.commit(), txn.ErrLeaderChanged)
	require.ErrorIs(t, idle.BeginStatement(), txn.ErrLeaderChanged)
	require.Equal(t, twoRows, reader.mustScan(byID, 0, 99, txn.ScanOptions{}))
	require.Equal(t, []row{{10, 107, 1}, {20, 200, 2}}, f.listRows())
}

func TestAutoIncrementNeverReusesACommittedValue(t *testing.T) {
	f := newFixture(t, twoRows...)
	allocate := func(c *client) int {
		id, err := c.UpdateAutoIncrement(t.Context(), f.table, func(last uint64) (uint64, error) { return last + 1, nil })
		require.NoError(t, err)
		return int(id)
	}
	rolledBack, c := f.begin(repeatableRead), f.begin(repeatableRead)
	require.Equal(t, 21, allocate(rolledBack))
	require.NoError(t, rolledBack.insert(row{id: 40}))
	rolledBack.Rollback()
	require.Equal(t, 41, allocate(c))
	require.NoError(t, c.insert(row{id: 41}))
	require.NoError(t, c.deleteRange(byID, 0, 99))
	require.NoError(t, c.commit())
	f.ChangeLeader(t)
	require.Equal(t, 42, allocate(f.begin(repeatableRead)))
}

func TestGateStopsClients(t *testing.T) {
	f := newFixture(t, twoRows...)
	setAccessPolicy := func(mode logentry.AccessMode, databases ...string) {
		f.commitInternally(&logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: mode, Databases: databases}})
	}
	isRejected := func(err error) bool { return sqlerror.HasNumber(err, sqlerror.OptionPrevents) }
	open := f.begin(repeatableRead)
	require.NoError(t, open.add(10, 1))
	setAccessPolicy(logentry.AccessReadOnly)
	require.True(t, isRejected(open.commit()), "a transaction that began before the fence committed")

	setAccessPolicy(logentry.AccessLoading, "d")
	require.True(t, isRejected(f.begin(repeatableRead).lock(10, txn.LockNone)))
	require.True(t, isRejected(f.begin(repeatableRead).lock(10, txn.LockShared)))
	setAccessPolicy(logentry.AccessFollowing, "d")
	require.True(t, isRejected(f.begin(repeatableRead).add(10, 1)))
	require.Equal(t, twoRows, f.listRows())
	setAccessPolicy(logentry.AccessFollowing, "other")
	require.NoError(t, f.begin(repeatableRead).add(20, 1))

	setAccessPolicy(logentry.AccessFrozen)
	require.True(t, isRejected(f.begin(txn.Options{LockWaitTimeout: time.Millisecond}).add(10, 1)))
	c, result := f.begin(repeatableRead), make(chan error, 1)
	go func() { result <- c.add(10, 1) }()
	require.Never(t, func() bool { return len(result) > 0 }, 100*time.Millisecond, 5*time.Millisecond)
	setAccessPolicy(logentry.AccessOpen)
	require.NoError(t, <-result)
	require.NoError(t, c.commit())
	require.Equal(t, 101, f.listRows()[0].value)
}

func TestDryRunOnTheCommittedRowDefersTheWait(t *testing.T) {
	f := newFixture(t, twoRows...)
	first, second := f.begin(repeatableRead), f.begin(readCommitted)
	require.NoError(t, first.add(10, 5))
	require.NoError(t, first.add(20, 5))
	f.Log.SetPaused(true)
	committed := startCommit(first)
	f.waitForProposals(1)

	var readValues []int
	require.NoError(t, second.runStatement(func(ctx context.Context) error {
		increment := func() bool {
			encoded, err := second.Get(ctx, f.table, f.getKey(10), forWrite)
			require.NoError(t, err)
			changed := f.decodeRow(encoded)
			readValues = append(readValues, changed.value)
			changed.value++
			return second.Update(ctx, f.table, f.getKey(10), changed.encode()) == nil
		}
		require.True(t, increment())
		second.TryCommittedVersion(ctx, func() bool {
			_, err := second.Scan(ctx, f.table, f.table.Primary, forUpdate)
			require.Error(t, err)
			return increment()
		})
		return nil
	}))
	require.Equal(t, []int{105, 100}, readValues)

	// The snapshot that shows the changed row must also have the rest of the first transaction.
	time.AfterFunc(50*time.Millisecond, func() { f.Log.SetPaused(false) })
	require.Equal(t, []row{{10, 106, 1}, {20, 205, 2}}, second.mustScan(byID, 0, 99, txn.ScanOptions{}))
	require.NoError(t, <-committed)
}

func TestCommitWaitsForItsApplyOnlyIfTheSessionReadsLocally(t *testing.T) {
	f := newFixture(t, twoRows...)
	first, second := f.begin(repeatableRead), f.begin(txn.Options{LocalReads: true})
	require.NoError(t, first.add(10, 1))
	require.NoError(t, second.add(20, 1))
	f.Log.SetPaused(true)
	firstResult := startCommit(first)
	f.waitForProposals(1)
	secondResult := startCommit(second)
	f.waitForProposals(2)
	f.Log.CommitPending()
	require.NoError(t, <-firstResult)
	locked, err := f.begin(repeatableRead).get(10, txn.ReadOptions{Lock: txn.LockShared})
	require.NoError(t, err)
	require.Equal(t, 101, locked.value)
	require.Never(t, func() bool { return len(secondResult) > 0 }, 100*time.Millisecond, 5*time.Millisecond)
	f.Log.SetPaused(false)
	require.NoError(t, <-secondResult)
	require.Equal(t, []row{{10, 101, 1}, {20, 201, 2}}, f.begin(txn.Options{LocalReads: true}).mustScan(byID, 0, 99, txn.ScanOptions{}))
}

func TestDryRunSeesAcknowledgedCommitsThatAreNotApplied(t *testing.T) {
	f := newFixture(t, twoRows...)
	acknowledged, pending, reader := f.begin(repeatableRead), f.begin(repeatableRead), f.begin(repeatableRead)
	require.NoError(t, acknowledged.add(10, 5))
	f.Log.SetPaused(true)
	result := startCommit(acknowledged)
	f.waitForProposals(1)
	f.Log.CommitPending()
	require.NoError(t, <-result)
	require.NoError(t, pending.add(10, 5))
	result = startCommit(pending)
	f.waitForProposals(2)

	require.NoError(t, reader.runStatement(func(ctx context.Context) error {
		_, err := reader.Get(ctx, f.table, f.getKey(10), forWrite)
		require.NoError(t, errors.Join(err, reader.Delete(ctx, f.table, f.getKey(10))))
		time.AfterFunc(50*time.Millisecond, func() { f.Log.SetPaused(false) })
		reader.TryCommittedVersion(ctx, func() bool {
			encoded, err := reader.Get(ctx, f.table, f.getKey(10), forWrite)
			require.NoError(t, err)
			require.GreaterOrEqual(t, f.decodeRow(encoded).value, 105)
			return true
		})
		return nil
	}))
	require.NoError(t, <-result)
}
