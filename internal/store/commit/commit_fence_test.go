package commit_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
)

func TestFencesOutlastAnyNumberOfReservedIDs(t *testing.T) {
	const fencedCount = 1<<18 + 10
	epoch := committest.Start(t).WaitForEpoch(t)
	newID := func(series, sequence uint64) logentry.CommitID {
		return logentry.CommitID{Term: epoch.Term(), StartIndex: epoch.Machine().State().AppliedIndex, Series: series, Sequence: sequence}
	}
	commitWithID := func(id logentry.CommitID) error {
		return epoch.Commit(&commit.IdentifiedContext{Context: t.Context(), ID: id}, newSet(1))
	}
	first, internal, invented := newID(0, 1), newID(0, 2), newID(0, 1)
	invented.StartIndex += 1000
	require.Error(t, epoch.FenceCommitID(t.Context(), invented))
	for series := range uint64(fencedCount) {
		require.NoError(t, epoch.FenceCommitID(t.Context(), newID(series, 1)))
	}
	require.ErrorIs(t, commitWithID(first), commit.ErrNotCommitted)
	require.NoError(t, commitWithID(newID(fencedCount, 1)))
	require.NoError(t, commitWithID(internal))
}
