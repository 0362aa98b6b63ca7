package load

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/types/rowcodec"
)

func TestDerivedIndexFilesEqualTheLeaders(t *testing.T) {
	const columns = ", id INT NOT NULL, name VARCHAR(999), KEY (name(20))"
	epoch, tables := startWithTables(t, "PRIMARY KEY (id)"+columns, "KEY (id)"+columns, "PRIMARY KEY (id)"+columns)
	random := rand.New(rand.NewPCG(1, 2))
	var chunks []*chunk
	for i := range 9 {
		table, nameWidth := tables[i%3], []int{0, 0, 999}[i%3]
		c := newChunk(epoch, table, true)
		for id := i * 5000; id < (i+1)*5000; id++ {
			row := rowcodec.Row{rowcodec.AppendInt(nil, &table.Columns[0].Type, int64(id)), fmt.Appendf(nil, "%-*x", nameWidth, random.Uint32())}
			var key []byte
			if !table.HasRowID() {
				key = rowcodec.AppendPrimaryKey(nil, table, row)
			}
			require.NoError(t, c.addRow(key, row))
			if id%3000 == 0 {
				c.sortEntries()
			}
		}
		require.NoError(t, c.finish())
		c.files, c.replicationError = epoch.ReplicateOutput(t.Context(), c.sortedRows)
		require.NoError(t, c.replicationError)
		chunks = append(chunks, c)
	}
	staged := stagedRecords{tables[0].Indexes[0].ID: {RunCount: 1}}
	_, ranges := planMerges(chunks, staged)
	derivation, inputs := planDerivation(chunks, ranges)
	require.Len(t, derivation.Tables, 2, "the index of the wide table is sent")
	parameters, err := json.Marshal(derivation)
	require.NoError(t, err)
	var paths []string
	for _, input := range inputs {
		paths = append(paths, input.ID)
	}
	derived, err := DeriveIndexFiles(t.Context(), nil, parameters, paths, epoch.NewFilePath)
	require.NoError(t, err)
	require.Len(t, derived, 4)

	replicated, err := replicateIndexFiles(t.Context(), epoch, chunks, staged)
	require.NoError(t, err)
	require.Len(t, replicated, 5, "one file for each index")
	for i, file := range derived {
		expected, err := os.ReadFile(replicated[i].ID)
		require.NoError(t, err)
		actual, err := os.ReadFile(file.Path)
		require.NoError(t, err)
		require.True(t, string(expected) == string(actual), "file %d differs", i) //nolint:testifylint // A diff of the bytes would be unreadable.
	}
}
