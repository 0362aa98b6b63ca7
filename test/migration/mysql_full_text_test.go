//go:build mysql

package migration_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The searches have MediaWiki's form. The source's minimum length of 2 must reach the loaded, streamed and new indexes.
func TestFullTextSearchThroughCutoverAndRollback(t *testing.T) {
	k := newMySQLTakeover(t, 1, "--innodb-ft-min-token-size=2")
	const columns = " (id INT PRIMARY KEY, body TEXT, FULLTEXT (body))"
	const rows = " VALUES (1, 'copper kettle'), (2, 'steel kettle, tv kettle'), (3, 'tv lid'), (4, 'iron'), (5, 'brass'), (6, 'glass'), (7, 'stone')"
	tables := []string{"loaded", "myisam", "streamed", "indexed"}
	k.execute("CREATE TABLE loaded"+columns, "INSERT INTO loaded"+rows, "CREATE TABLE myisam"+columns+" ENGINE=MyISAM", "INSERT INTO myisam"+rows,
		"CREATE TABLE indexed (id INT PRIMARY KEY, body TEXT)", "INSERT INTO indexed"+rows)
	k.follow()
	k.execute("CREATE TABLE streamed"+columns, "INSERT INTO streamed"+rows, "ALTER TABLE indexed ADD FULLTEXT (body)")
	for _, table := range tables {
		k.execute("UPDATE " + table + " SET body = 'kettle tv' WHERE id = 4")
	}
	k.requireCaughtUp()
	cluster := k.connect(k.Nodes[0])
	requireMatches := func(expected, expectedInMyISAM string) {
		for _, table := range tables {
			query := fmt.Sprintf("SELECT GROUP_CONCAT(id ORDER BY id) FROM %s WHERE MATCH (body) AGAINST ('+kettle +tv' IN BOOLEAN MODE)", table)
			actual := queryValue(t, cluster, query)
			require.Equal(t, map[bool]string{false: expected, true: expectedInMyISAM}[table == "myisam"], actual, table)
			require.Equal(t, queryValue(t, k.source, query), actual, table)
		}
	}
	requireMatches("2,4", "1,2,4")
	k.RunCLI("migrate", "verify")
	k.RunCLI("migrate", "cutover")
	for _, table := range tables {
		_, err := cluster.ExecContext(t.Context(), "REPLACE INTO "+table+" VALUES (2, 'steel'), (8, 'tv and kettle')")
		require.NoError(t, err)
	}
	require.Equal(t, "2", queryValue(t, cluster, "SELECT @@innodb_ft_min_token_size"))
	k.RunCLI("migrate", "rollback")
	requireMatches("4,8", "1,4,8")
	k.RunCLI("migrate", "verify")
}
