//go:build mysql

package migration_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckAcceptsStatementsOfASessionWithAnotherSQLMode(t *testing.T) {
	k := newMySQLTakeover(t, 1)
	k.execute("CREATE TABLE t (id INT PRIMARY KEY, name TEXT, day DATE, FULLTEXT (name))", "SET sql_mode = ''",
		"SELECT DISTINCT a.id FROM t AS a JOIN t AS b ON b.id > a.id ORDER BY b.name", "SELECT name FROM t GROUP BY day", "SELECT id FROM t WHERE day = '0000-00-00'",
		"SELECT id FROM t WHERE MATCH (name) AGAINST ('a' WITH QUERY EXPANSION)")
	output := k.RunCLI("migrate", "check", "--source", k.sourceEndpoint.FormatURL())
	require.Equal(t, 1, strings.Count(output, "the cluster refuses it with"), output)
	require.Contains(t, output, "AGAINST (? WITH QUERY EXPANSION)")
}
