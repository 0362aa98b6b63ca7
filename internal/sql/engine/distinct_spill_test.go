package engine_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/engine/enginetest"
)

func TestDistinctAggregatesOfManyGroupsShareOneSpill(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	spilling := enginetest.Start(t, func(config *engine.Config) {
		config.MemoryLimit, config.SpillDirectory = smallMemoryLimit, directory
	}).Connect(t)
	inMemory := enginetest.Start(t).Connect(t)
	for _, client := range []*enginetest.Client{spilling, inMemory} {
		createSequence(client)
		client.MustExecute("CREATE TABLE t (id INT PRIMARY KEY, g INT, h INT, v INT, KEY (h))")
		client.MustExecute("INSERT INTO t SELECT a.i * 100 + b.i, b.i % 30, b.i % 3, (a.i * 100 + b.i) % 30011 FROM n a, n b WHERE b.i <= 60")
	}
	const aggregates = "COUNT(DISTINCT v), SUM(DISTINCT v + 1), AVG(DISTINCT id), COUNT(DISTINCT g), COUNT(DISTINCT v, g), COUNT(*)"
	for _, query := range []string{
		"SELECT " + aggregates + " FROM t",
		"SELECT g, " + aggregates + " FROM t GROUP BY g ORDER BY g",
		"SELECT h, " + aggregates + " FROM t FORCE INDEX (h) GROUP BY h ORDER BY h",
		"SELECT h, g, " + aggregates + " FROM t GROUP BY h, g WITH ROLLUP",
	} {
		require.Equal(t, inMemory.MustExecute(query).String(), spilling.MustExecute(query).String(), query)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
