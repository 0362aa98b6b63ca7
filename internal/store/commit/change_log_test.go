package commit_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

const logID = 100

func startChangeLog(t *testing.T, epoch *commit.Epoch, table *catalog.Table) {
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{
		Catalog: &catalog.Change{BaseVersion: epoch.State().Catalog.Version, LastID: logID, ReserveIDs: []uint32{logID}},
		Records: []logentry.RecordWrite{commit.NewChangeLogRecord(logID, table.Primary.ID)},
	}))
}

func newInsert(table *catalog.Table, rowID uint64) []logentry.RowChange {
	return []logentry.RowChange{{TableID: table.ID, Key: rowcodec.AppendRowIDKey(nil, table, rowID), After: rowcodec.AppendRow(nil, table, nil)}}
}

func listLoggedKeys(t *testing.T, epoch *commit.Epoch) (keys [][]byte) {
	require.NoError(t, epoch.Barrier(t.Context()))
	view := epoch.Machine().View()
	defer view.Close()
	iterator, err := view.NewIterator(rowcodec.IndexPrefix(logID), epoch.GetChangeLogBound(logID))
	require.NoError(t, err)
	for iterator.Next() {
		key, before := commit.DecodeChange(iterator.Key(), iterator.Value())
		require.Nil(t, before)
		keys = append(keys, append([]byte{}, key...))
	}
	require.NoError(t, iterator.Close())
	return keys
}

func TestChangeLogContinuesUnderEachLeaderUntilItsIDIsReleased(t *testing.T) {
	node := committest.Start(t)
	table := commitNumberedTables(t, node, 1)
	startChangeLog(t, node.WaitForEpoch(t), table)
	var expected [][]byte
	for rowID := range uint64(3) {
		rows := newInsert(table, 9-rowID)
		require.NoError(t, node.ChangeLeader(t).Commit(t.Context(), &logentry.Transaction{Origin: logentry.OriginClient, Rows: rows}))
		expected = append(expected, rows[0].Key)
	}
	epoch := node.WaitForEpoch(t)
	require.Equal(t, expected, listLoggedKeys(t, epoch))

	// A leader of an earlier release keeps the record.
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Catalog: &catalog.Change{BaseVersion: epoch.State().Catalog.Version, ReleaseIDs: []uint32{logID}}}))
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Rows: newInsert(table, 1)}))
	require.Empty(t, listLoggedKeys(t, epoch))
}

func TestLargeTransactionEntersAChangeLogThatStartsDuringItsCommit(t *testing.T) {
	node := committest.Start(t)
	table, epoch := commitNumberedTables(t, node, 1), node.WaitForEpoch(t)
	large, small, attemptCount := newInsert(table, 1), newInsert(table, 2), 0
	_, err := epoch.SubmitLarge(t.Context(), commit.LargeTransaction{
		VisitRows: func(visit func([]logentry.RowChange) error) error { return visit(large) },
		Submit: func(ctx context.Context, transaction *logentry.Transaction) (*commit.Future, error) {
			if attemptCount++; attemptCount == 1 {
				startChangeLog(t, epoch, table)
			} else {
				require.NoError(t, epoch.Commit(ctx, &logentry.Transaction{Rows: small}))
				require.Empty(t, listLoggedKeys(t, epoch), "the bound has passed the entries of an open submission")
			}
			return epoch.Submit(ctx, transaction)
		},
	})
	require.NoError(t, err)
	require.Equal(t, [][]byte{large[0].Key, small[0].Key}, listLoggedKeys(t, epoch))
}
