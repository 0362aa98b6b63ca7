package txn_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/txn"
)

func (f *fixture) setGateModes(modes ...logentry.GateMode) {
	for _, mode := range modes {
		f.commitInternally(&logentry.Transaction{Gate: &logentry.Gate{Mode: mode}})
	}
}

func TestNamedLockEndsWhenTheWritesReturnAfterARollback(t *testing.T) {
	f := newFixture(t)
	session := f.manager.NewSession(1)
	defer session.Close()
	isAcquired, err := session.AcquireNamedLock(t.Context(), "job", 0)
	require.NoError(t, err)
	require.True(t, isAcquired)
	f.setGateModes(logentry.GateLoading, logentry.GateFollowing, logentry.GateFrozen, logentry.GateFollowing, logentry.GateFrozen, logentry.GateOpen)
	f.setGateModes(logentry.GateReadOnly, logentry.GateOpen)
	require.NoError(t, session.Err(), "after a takeover and an aborted rollback")
	f.setGateModes(logentry.GateReadOnly, logentry.GateFollowing, logentry.GateFrozen, logentry.GateOpen)
	require.ErrorIs(t, session.Err(), txn.ErrSessionLocksLost)
}

func TestSnapshotAfterASwitchEndsATransactionWithRowLocks(t *testing.T) {
	f := newFixture(t, twoRows...)
	for _, mode := range []logentry.GateMode{logentry.GateFollowing, logentry.GateOpen} {
		withoutSnapshot, withSnapshot := f.begin(repeatableRead), f.begin(repeatableRead)
		require.NoError(t, withoutSnapshot.lock(10, txn.LockShared))
		require.NoError(t, withSnapshot.lock(10, txn.LockShared))
		require.NoError(t, withSnapshot.lock(20, txn.LockNone))
		f.setGateModes(mode)
		require.ErrorIs(t, withoutSnapshot.lock(20, txn.LockNone), commit.ErrAuthorityChanged)
		require.NoError(t, withSnapshot.lock(20, txn.LockNone))
		require.NoError(t, withSnapshot.commit())
	}
}
