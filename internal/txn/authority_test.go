package txn_test

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/rowcodec"
)

func (f *fixture) setAccessModes(modes ...logentry.AccessMode) {
	for _, mode := range modes {
		f.commitInternally(&logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: mode}})
	}
}

func TestNamedLockEndsWhenTheWritesReturnAfterARollback(t *testing.T) {
	f := newFixture(t)
	session := f.manager.NewSession(1)
	defer session.Close()
	isAcquired, err := session.AcquireNamedLock(t.Context(), "job", 0)
	require.NoError(t, err)
	require.True(t, isAcquired)
	f.setAccessModes(logentry.AccessLoading, logentry.AccessFollowing, logentry.AccessFrozen, logentry.AccessFollowing, logentry.AccessFrozen, logentry.AccessOpen)
	f.setAccessModes(logentry.AccessReadOnly, logentry.AccessOpen)
	require.NoError(t, session.Err(), "after a takeover and an aborted rollback")
	f.setAccessModes(logentry.AccessReadOnly, logentry.AccessFollowing, logentry.AccessFrozen, logentry.AccessOpen)
	require.ErrorIs(t, session.Err(), txn.ErrSessionLocksLost)
}

func TestSnapshotAfterASwitchEndsATransactionWithRowLocks(t *testing.T) {
	f := newFixture(t, twoRows...)
	for _, mode := range []logentry.AccessMode{logentry.AccessFollowing, logentry.AccessOpen} {
		withoutSnapshot, withSnapshot := f.begin(repeatableRead), f.begin(repeatableRead)
		require.NoError(t, withoutSnapshot.lock(10, txn.LockShared))
		require.NoError(t, withSnapshot.lock(10, txn.LockShared))
		require.NoError(t, withSnapshot.lock(20, txn.LockNone))
		f.setAccessModes(mode)
		require.ErrorIs(t, withoutSnapshot.lock(20, txn.LockNone), commit.ErrAuthorityChanged)
		require.NoError(t, withSnapshot.lock(20, txn.LockNone))
		require.NoError(t, withSnapshot.commit())
	}
}

func TestRollbackDuringARowLockWaitEndsTheTransaction(t *testing.T) {
	for name, read := range map[string]func(*client) error{
		"shared point read":    func(c *client) error { return c.lock(20, txn.LockShared) },
		"exclusive point read": func(c *client) error { return c.lock(20, txn.LockExclusive) },
		"update":               func(c *client) error { return c.add(20, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, twoRows...)
			holder, reader := f.begin(repeatableRead), f.begin(repeatableRead)
			require.NoError(t, cmp.Or(holder.lock(20, txn.LockExclusive), reader.lock(10, txn.LockShared)))
			result := f.startBlocked(func() error { return read(reader) })
			f.setAccessModes(logentry.AccessReadOnly, logentry.AccessFollowing)
			holder.Rollback()
			require.ErrorIs(t, <-result, commit.ErrAuthorityChanged)
			require.False(t, reader.IsActive())
		})
	}
}

func TestSwitchDuringATableLockWaitEndsTheTransaction(t *testing.T) {
	for name, test := range map[string]struct {
		before, after  logentry.AccessMode
		mode           txn.LockMode
		hasEarlierLock bool
	}{
		"first exclusive lock at a rollback": {logentry.AccessOpen, logentry.AccessFollowing, txn.LockExclusive, false},
		"second shared lock at a rollback":   {logentry.AccessOpen, logentry.AccessFollowing, txn.LockShared, true},
		"second shared lock at a cutover":    {logentry.AccessFollowing, logentry.AccessOpen, txn.LockShared, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, other := newFixture(t, twoRows...), newTable()
			other.ID, other.Name, other.AutoIncrementCounterID, other.Primary.ID, other.Indexes = 11, "other", 12, 13, nil
			f.commitInternally(&logentry.Transaction{Catalog: &catalog.Change{BaseVersion: 1, PutTables: []*catalog.Table{other}}})
			f.setAccessModes(test.before)
			release, err := f.manager.NewSession(1).LockForSchemaChange(t.Context(), []txn.TableLock{{Database: "d", Name: "t", Exclusive: true}}, time.Minute)
			require.NoError(t, err)
			reader := f.begin(repeatableRead)
			if test.hasEarlierLock {
				require.NoError(t, reader.runStatement(func(ctx context.Context) error {
					_, err := reader.Get(ctx, other, rowcodec.AppendPrimaryKey(nil, other, row{id: 1}.encode()), txn.ReadOptions{Lock: test.mode})
					return err
				}))
			}
			result := f.startBlocked(func() error { return reader.lock(10, test.mode) })
			f.setAccessModes(test.after)
			release()
			require.ErrorIs(t, <-result, commit.ErrAuthorityChanged)
		})
	}
}
