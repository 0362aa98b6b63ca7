package stream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

func TestBatchHasOnlyTheCountersOfItsOwnRows(t *testing.T) {
	schema, err := catalog.New().Apply(&catalog.Change{PutDatabases: []*catalog.Database{{Name: "d", Collation: catalog.CollationDefault}}})
	require.NoError(t, err)
	for _, name := range []string{"a", "b"} {
		result, err := ddl.Plan(schema, ddl.Session{Origin: ddl.OriginDefinition}, "CREATE TABLE d."+name+" (id INT AUTO_INCREMENT PRIMARY KEY)")
		require.NoError(t, err)
		schema, err = schema.Apply(result.Change)
		require.NoError(t, err)
	}
	rows := &rowResolver{server: profile.ForBinlog(0), autoIncrementValues: map[uint32]uint64{}}
	for _, table := range schema.AllTables() {
		for _, id := range []uint64{7, 3} {
			encoded := rowcodec.AppendRow(nil, table, rowcodec.Row{rowcodec.AppendUint(nil, &table.Columns[0].Type, id)})
			require.NoError(t, rows.recordAutoIncrement(table, image{encoded: encoded}))
		}
		require.Equal(t, []logentry.CounterAdvance{{ID: table.AutoIncrementCounterID, Value: 7}}, rows.takeCounters())
	}
	require.Empty(t, rows.takeCounters())
}
