package load

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
)

func TestSchemaBatchesAreDiscardedUnlessTheLastOneCommits(t *testing.T) {
	epoch := committest.Start(t).WaitForEpoch(t)
	require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{
		AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessLoading}, Catalog: &catalog.Change{PutDatabases: []*catalog.Database{{Name: "existing"}}},
	}))
	schema := &source.Schema{Definitions: []source.Definition{{Kind: source.KindDatabase, Database: "d", Name: "d", SQL: "CREATE DATABASE d"}}}
	for index := range 40 {
		name := fmt.Sprint("t", index)
		schema.Definitions = append(schema.Definitions, source.Definition{
			Kind: source.KindTable, Database: "d", Name: name, SQL: "CREATE TABLE " + name + " (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES t39 (id))",
		})
	}
	schema.Definitions = append(schema.Definitions, source.Definition{
		Kind: string(catalog.ObjectTrigger), Database: "d", Name: "g", SQL: "CREATE TRIGGER g BEFORE INSERT ON t0 FOR EACH ROW SET NEW.id = 1",
	})
	l := &loader{epoch: epoch}
	commitBatches := func() *catalog.Change {
		before := epoch.State().Catalog
		plan := PlanSchema(before, schema)
		require.Empty(t, plan.Failures)
		change := catalog.Diff(before, plan.Catalog)
		require.NoError(t, l.commitSchemaBatches(t.Context(), change, 2000))
		require.Greater(t, epoch.State().Catalog.Version, before.Version+3)
		require.Less(t, len(change.PutTables), 10)
		return change
	}

	commitBatches()
	currentStage, err := readStage(epoch.State())
	require.NoError(t, err)
	require.Equal(t, stageSchema, currentStage)
	require.NoError(t, l.discardSchemaBatches(t.Context()))
	require.Equal(t, 1, epoch.State().Catalog.CountDefinitions())
	require.NotNil(t, epoch.State().Catalog.Database("existing"))
	require.Empty(t, DeleteRecords(epoch.State()))

	require.NoError(t, l.commitSchema(t.Context(), &logentry.Transaction{Catalog: commitBatches()}))
	created := epoch.State().Catalog
	require.Equal(t, 40, created.TableCount())
	require.Len(t, created.Triggers(created.Table("d", "t0")), 1)
}
