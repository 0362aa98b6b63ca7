package recordstore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
)

func TestCommittedTransactionIsNoSourceWriteBeforeItsApply(t *testing.T) {
	node := committest.Start(t)
	store := New(t.Context(), node.WaitForEpoch(t), node.Machine, nil)
	committed, foreign := gtid.NewSet(gtid.GTID{Number: 1}), gtid.NewSet(gtid.GTID{Number: 2})
	require.NoError(t, store.Epoch.Commit(t.Context(), &logentry.Transaction{AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessFollowing}}))
	node.Log.SetPaused(true)
	_, err := store.Epoch.Submit(t.Context(), &logentry.Transaction{Origin: logentry.OriginSource, GTIDs: committed})
	require.NoError(t, err)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	actual, err := store.SubtractCommittedGTIDs(cancelled, committed)
	require.Error(t, err)
	require.Empty(t, actual)

	node.Log.SetPaused(false)
	actual, err = store.SubtractCommittedGTIDs(t.Context(), committed.Union(foreign))
	require.NoError(t, err)
	require.Equal(t, foreign.String(), actual)
}
