//go:build mysql

package migration_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
)

func TestLaggingStreamKeepsTheSourcesIndexes(t *testing.T) {
	const (
		explicit = "CREATE TABLE # (a INT, b INT, c INT PRIMARY KEY, KEY by_a (a))"
		// The load does not probe a table without a foreign key.
		implicit = "CREATE TABLE # (a INT, b INT, c INT PRIMARY KEY, CONSTRAINT #_fk FOREIGN KEY (a) REFERENCES parent (id)); ALTER TABLE # DROP FOREIGN KEY #_fk"
		addWider = "ALTER TABLE # ADD KEY wider (a, b); "
		rotate   = "RENAME TABLE # TO #_old; CREATE TABLE # (a INT, b INT, c INT PRIMARY KEY, KEY wider (a, b))"
	)
	type history struct{ table, loaded, streamed string }
	inferred := []history{
		{"redundant", "CREATE TABLE # (a INT, b INT, PRIMARY KEY (a, b), KEY by_a (a))", "ALTER TABLE # ADD d INT; ALTER TABLE # RENAME COLUMN a TO x"},
		{"explicit_renamed", explicit, addWider + "ALTER TABLE # RENAME COLUMN a TO x, RENAME KEY by_a TO by_x"},
		{"explicit_rotated", explicit, addWider + rotate},
		{"explicit_dropped", explicit, addWider + "ALTER TABLE # DROP KEY by_a"},
		{"implicit_renamed", implicit, addWider + "ALTER TABLE # RENAME COLUMN a TO x"},
		{"implicit_rotated", implicit, addWider + rotate},
		{"implicit_recreated", implicit, addWider + "ALTER TABLE # ADD KEY (a)"},
	}
	copied := history{"swapped", implicit, addWider + "CREATE TABLE #_new LIKE #; RENAME TABLE # TO #_old, #_new TO #"}
	cloned := history{"cloned", implicit, addWider + "CREATE TABLE #_new LIKE #; DROP TABLE #"}
	k := newMySQLTakeover(t, 1)
	executeScript := func(table, script string) { k.execute(strings.Split(strings.ReplaceAll(script, "#", table), "; ")...) }
	requireSameIndexesAfter := func(histories ...history) {
		k.RunCLI("migrate", "pause")
		for _, history := range histories {
			executeScript(history.table, history.streamed)
		}
		k.RunCLI("migrate", "resume")
		k.requireRecopied()
		const query = "SELECT CONCAT_WS(' ', TABLE_NAME, INDEX_NAME, COLUMN_NAME) FROM information_schema.STATISTICS WHERE TABLE_SCHEMA = 'shop'"
		expected, err := sqlclient.QueryColumn(t.Context(), k.source, query)
		require.NoError(t, err)
		actual, err := sqlclient.QueryColumn(t.Context(), k.connect(k.Leader()), query)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, actual)
	}
	k.execute("CREATE TABLE parent (id INT PRIMARY KEY)")
	for _, history := range append(inferred, copied, cloned) {
		executeScript(history.table, history.loaded)
	}
	k.follow()
	requireSameIndexesAfter(inferred...)
	require.Zero(t, k.Status().Migration.RecopyCount)
	requireSameIndexesAfter(copied, cloned)
}
