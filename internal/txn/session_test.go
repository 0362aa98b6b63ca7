package txn_test

import (
	"context"
	"io/fs"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/txn"
)

func TestSchemaChangeWaitsForWritersAndOutdatesTheirSuccessors(t *testing.T) {
	f := newFixture(t, twoRows...)
	writer, queued, reader := f.begin(repeatableRead), f.begin(repeatableRead), f.begin(repeatableRead)
	reader.mustScan(byID, 0, 99, txn.ScanOptions{})
	require.NoError(t, writer.add(10, 1))
	var release func()
	change := f.startBlocked(func() (err error) {
		release, err = f.manager.NewSession(1).LockForSchemaChange(t.Context(), []txn.TableLock{{Database: "d", Name: "t", Exclusive: true}}, time.Minute)
		return err
	})
	blocked := f.startBlocked(func() error { return queued.add(20, 1) })
	require.NoError(t, writer.add(20, 1), "a holder does not queue behind the schema change")
	require.NoError(t, writer.commit())
	require.NoError(t, <-change)

	truncated := newTable()
	truncated.Version, truncated.Primary.ID, truncated.Indexes = 1, 9, nil
	f.commitInternally(&logentry.Transaction{Catalog: &catalog.Change{BaseVersion: 1, PutTables: []*catalog.Table{truncated}}})
	release()
	require.ErrorIs(t, <-blocked, txn.ErrSchemaChanged)
	require.ErrorIs(t, f.begin(repeatableRead).lock(10, txn.LockNone), txn.ErrSchemaChanged)
	f.table = truncated
	require.NoError(t, queued.insert(row{id: 10}))
	require.ErrorIs(t, reader.lock(10, txn.LockNone), txn.ErrSnapshotTooOld)
}

func TestGlobalReadLockBlocksWritesAndCommitsButDoesNotWaitForOpenTransactions(t *testing.T) {
	f := newFixture(t, twoRows...)
	session, open := f.manager.NewSession(1), f.begin(repeatableRead)
	require.NoError(t, open.add(10, 1))
	require.NoError(t, session.AcquireGlobalReadLock(t.Context(), time.Minute))
	blocked := []<-chan error{
		f.startBlocked(open.commit),
		f.startBlocked(func() error { return f.begin(repeatableRead).add(20, 1) }),
		f.startBlocked(func() error {
			_, err := f.manager.NewSession(2).LockForSchemaChange(t.Context(), nil, time.Minute)
			return err
		}),
	}
	require.ErrorIs(t, f.begin(txn.Options{Session: session}).add(20, 1), txn.ErrGlobalReadLock)
	require.Equal(t, twoRows, f.listRows())
	session.UnlockTables()
	for _, result := range blocked {
		require.NoError(t, <-result)
	}
}

func TestGlobalReadLockThatWaitsForDDLDoesNotBlockCommits(t *testing.T) {
	f := newFixture(t, twoRows...)
	session, first, second := f.manager.NewSession(1), f.begin(repeatableRead), f.begin(repeatableRead)
	require.NoError(t, first.add(10, 1))
	schemaChange := f.startBlocked(func() error {
		release, err := f.manager.NewSession(2).LockForSchemaChange(t.Context(), []txn.TableLock{{Database: "d", Name: "t", Exclusive: true}}, time.Minute)
		if err == nil {
			release()
		}
		return err
	})
	globalLock := f.startBlocked(func() error { return session.AcquireGlobalReadLock(t.Context(), time.Minute) })
	write := f.startBlocked(func() error { return second.add(20, 1) })
	require.NoError(t, first.commit())
	require.NoError(t, <-schemaChange)
	require.NoError(t, <-globalLock)
	require.Empty(t, write)
	session.UnlockTables()
	require.NoError(t, <-write)
}

func TestGlobalReadLockWaitsForPendingCommits(t *testing.T) {
	f := newFixture(t, twoRows...)
	c := f.begin(repeatableRead)
	require.NoError(t, c.add(10, 1))
	f.Log.SetPaused(true)
	committed := startCommit(c)
	f.waitForProposals(1)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, f.manager.NewSession(1).AcquireGlobalReadLock(ctx, time.Minute), context.DeadlineExceeded)
	f.Log.SetPaused(false)
	require.NoError(t, <-committed)
}

func TestLockTablesBlocksOtherSessionsOnly(t *testing.T) {
	f := newFixture(t, twoRows...)
	session := f.manager.NewSession(1)
	require.NoError(t, session.LockTables(t.Context(), []txn.TableLock{{Database: "d", Name: "t", Exclusive: true}}, time.Minute))
	blocked := f.startBlocked(func() error { return f.begin(repeatableRead).lock(10, txn.LockShared) })
	own := f.begin(txn.Options{Session: session})
	require.NoError(t, own.add(10, 1))
	require.NoError(t, own.commit())
	session.Close()
	require.NoError(t, <-blocked)
}

func TestNamedLocks(t *testing.T) {
	f := newFixture(t)
	a, b := f.manager.NewSession(1), f.manager.NewSession(2)
	acquire := func(session *txn.Session, name string, timeout time.Duration) bool {
		isAcquired, err := session.AcquireNamedLock(t.Context(), name, timeout)
		require.NoError(t, err)
		return isAcquired
	}
	require.True(t, acquire(a, "x", 0))
	require.True(t, acquire(a, "X", 0))
	require.True(t, acquire(b, "y", 0))
	require.False(t, acquire(b, "x", time.Millisecond))
	require.False(t, b.ReleaseNamedLock("x"))
	require.True(t, a.ReleaseNamedLock("x"))
	owner, isHeld, err := f.manager.FindNamedLockOwner(t.Context(), "x")
	require.NoError(t, err)
	require.True(t, isHeld)
	require.EqualValues(t, 1, owner)

	blocked := f.startBlocked(func() error { _, err := b.AcquireNamedLock(t.Context(), "x", -1); return err })
	_, err = a.AcquireNamedLock(t.Context(), "y", -1)
	require.ErrorIs(t, err, txn.ErrNamedLockDeadlock)
	require.Equal(t, 1, a.ReleaseNamedLocks())
	require.NoError(t, <-blocked)

	// A session must learn that its locks are gone before it does anything that relies on them.
	f.ChangeLeader(t)
	require.True(t, acquire(a, "x", 0))
	require.ErrorIs(t, f.begin(txn.Options{Session: b}).insert(row{id: 1}), txn.ErrSessionLocksLost)
	_, err = b.AcquireNamedLock(t.Context(), "y", 0)
	require.ErrorIs(t, err, txn.ErrSessionLocksLost)
	require.True(t, acquire(a, "y", 0))
}

func TestDeviceErrorOnATemporaryFileRollsTheTransactionBack(t *testing.T) {
	transaction := newFixture(t, twoRows...).manager.Begin(txn.Options{})
	require.NoError(t, transaction.BeginStatement())
	err := transaction.EndStatement(t.Context(), &fs.PathError{Op: "write", Path: "run", Err: syscall.EIO})
	require.True(t, sqlerror.HasNumber(err, sqlerror.Deadlock), err)
	require.False(t, transaction.IsActive())
}
