package commit_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

func commitNumberedTables(t *testing.T, node *committest.Node, count uint32) *catalog.Table {
	epoch := node.WaitForEpoch(t)
	change := &catalog.Change{BaseVersion: epoch.State().Catalog.Version, PutDatabases: []*catalog.Database{{Name: "d"}}}
	for number := range count {
		change.PutTables = append(change.PutTables, &catalog.Table{
			ID: 2*number + 1, Database: "d", Name: fmt.Sprint(number), Primary: &catalog.Index{ID: 2*number + 2, Kind: catalog.IndexRowID},
		})
	}
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Catalog: change}))
	return change.PutTables[0]
}

func TestLargeCatalogIsStoredIncrementally(t *testing.T) {
	node := committest.Start(t)
	commitNumberedTables(t, node, 200)
	commitNumberedTables(t, node, 1)
	view := node.Machine.View()
	_, isIncremental, err := view.Get(nil, []byte("\x01catalog/\x00\x00\x00\x00"))
	view.Close()
	require.NoError(t, err)
	require.True(t, isIncremental)
}

func TestTransactionsCommitWhileAWatcherReceivesTheKeysOfALargeOne(t *testing.T) {
	node := committest.Start(t)
	table, epoch := commitNumberedTables(t, node, 1), node.WaitForEpoch(t)
	isWaitDone, keyCount := make(chan error, 1), 0
	var waitForKeys func() error
	watcher := epoch.WatchTable(table.ID, func([]byte) {
		go func() { isWaitDone <- waitForKeys() }()
		require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{}))
		require.Empty(t, isWaitDone)
		keyCount++
	})
	defer watcher.Close()
	waitForKeys = watcher.WaitForKeys
	visitRows := func(visit func([]logentry.RowChange) error) error {
		return visit([]logentry.RowChange{{TableID: table.ID, Key: rowcodec.AppendRowIDKey(nil, table, 1), After: rowcodec.AppendRow(nil, table, nil)}})
	}
	_, err := epoch.SubmitLarge(t.Context(), commit.LargeTransaction{VisitRows: visitRows, Submit: epoch.Submit})
	require.NoError(t, err)
	require.NoError(t, <-isWaitDone)
	require.Equal(t, 1, keyCount)
}
