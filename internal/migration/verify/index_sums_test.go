package verify

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/rowcodec"
)

func TestSplitScansSumEachEntryOnce(t *testing.T) {
	node := committest.Start(t)
	epoch := node.WaitForEpoch(t)
	for _, statement := range []string{"CREATE DATABASE d", "CREATE TABLE d.t (id VARBINARY(40) PRIMARY KEY, body VARBINARY(2000), KEY whole (body), KEY prefix (body(1)))"} {
		result, err := ddl.Plan(epoch.State().Catalog, ddl.Session{}, statement)
		require.NoError(t, err)
		require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Catalog: result.Change}))
	}
	table, random := epoch.State().Catalog.Table("d", "t"), rand.New(rand.NewPCG(1, 1))
	var writes []logentry.Write
	for range 4000 {
		// Many keys are prefixes of others, or differ only in their last bytes.
		row := rowcodec.Row{make([]byte, random.IntN(40)), make([]byte, 1500)}
		for index := range row[0] {
			row[0][index] = []byte{0, 0, 0, 1, 255}[random.IntN(5)]
		}
		key := rowcodec.AppendPrimaryKey(nil, table, row)
		writes = append(writes, logentry.Write{Key: key, Value: rowcodec.AppendRow(nil, table, row)})
		for _, index := range table.Indexes {
			entryKey, value := rowcodec.AppendIndexEntry(nil, table, index, row, key)
			writes = append(writes, logentry.Write{Key: entryKey, Value: append([]byte{}, value...)})
		}
	}
	commitAndCheck := func(writes ...logentry.Write) []string {
		require.NoError(t, epoch.Commit(t.Context(), &logentry.Transaction{Writes: writes}))
		view := node.Machine.View()
		defer view.Close()
		names, err := listDifferingIndexes(t.Context(), view, table, semaphore.NewWeighted(16), new(atomic.Int64))
		require.NoError(t, err)
		return names
	}
	require.Empty(t, commitAndCheck(writes...))
	require.Equal(t, []string{"prefix"}, commitAndCheck(logentry.Write{Key: writes[len(writes)-1].Key, Value: []byte{1}}))
}
