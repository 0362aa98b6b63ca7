package commit_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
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
