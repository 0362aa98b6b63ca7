//go:build mysql

package binlog

import (
	"database/sql"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/mysqltest"
)

// unloggedPattern matches the parts of a definition that MySQL's own replication does not preserve either.
var unloggedPattern = regexp.MustCompile(` AUTO_INCREMENT=\d+| CHARACTER SET utf8mb4( COLLATE utf8mb4_0900_ai_ci)?`)

// listDefinitions returns those of the tables in the database shop, and the names of its other objects and of the accounts.
func listDefinitions(t *testing.T, pool *sql.DB) (definitions []string) {
	tables, err := sqlclient.QueryColumn(t.Context(), pool, "SHOW FULL TABLES FROM shop WHERE Table_type = 'BASE TABLE'")
	require.NoError(t, err)
	for _, table := range tables {
		var definition string
		require.NoError(t, pool.QueryRow("SHOW CREATE TABLE shop."+table).Scan(&table, &definition))
		definitions = append(definitions, unloggedPattern.ReplaceAllString(definition, ""))
	}
	for _, query := range []string{
		"SELECT trigger_name FROM information_schema.triggers WHERE trigger_schema = 'shop'",
		"SELECT routine_name FROM information_schema.routines WHERE routine_schema = 'shop'",
		"SELECT event_name FROM information_schema.events WHERE event_schema = 'shop'",
		"SELECT default_collation_name FROM information_schema.schemata WHERE schema_name = 'shop'",
		"SELECT CONCAT(user, account_locked, HEX(authentication_string)) FROM mysql.user WHERE user LIKE 'shop%'",
	} {
		names, err := sqlclient.QueryColumn(t.Context(), pool, query)
		require.NoError(t, err)
		definitions = append(definitions, names...)
	}
	slices.Sort(definitions)
	return definitions
}

// requireEqualCopies runs each script in a new database shop, and compares the cluster with a MySQL replica and a point-in-time recovery.
// A statement that starts with a number must fail with that error.
func requireEqualCopies(t *testing.T, scripts ...[]string) {
	// With this memory budget, a transaction of more than 4 MiB is committed as files.
	cluster := clustertest.Start(t, 1, "--memory", "256MiB")
	replica := mysqltest.Start(t, "--default-time-zone=+00:00", "--sync-binlog=0", "--innodb-flush-log-at-trx-commit=0")
	replica.LoadTimeZone(t, "Europe/Berlin")
	node, replicaPool := cluster.Nodes[0], replica.Connect(t, "")
	clustertest.Execute(t, replicaPool, "RESET BINARY LOGS AND GTIDS")
	followNode(t, replicaPool, node.Endpoint)
	for _, script := range scripts {
		t.Run(strings.TrimPrefix(script[0], "# "), func(t *testing.T) {
			directory, writer, reader := t.TempDir(), clustertest.Connect(t, node.Endpoint, ""), clustertest.Connect(t, node.Endpoint, "")
			cluster.RunCLI("backup", "--output", directory)
			writer.SetMaxOpenConns(1)
			clustertest.Execute(t, writer, "DROP DATABASE IF EXISTS shop", "CREATE DATABASE shop", "USE shop")
			for _, statement := range script[1:] {
				prefix, rest, _ := strings.Cut(statement, " ")
				if expectedNumber, err := strconv.Atoi(prefix); err == nil {
					_, err = writer.Exec(rest)
					require.EqualValues(t, expectedNumber, sqlclient.GetErrorNumber(err), "%s: %v", rest, err)
				} else {
					clustertest.Execute(t, writer, statement)
				}
			}
			requireReplicaEquals(t, replicaPool, reader)
			require.Equal(t, listDefinitions(t, reader), listDefinitions(t, replicaPool))

			restored := clustertest.New(t, 1)
			clustertest.RunCLI(t, clustertest.AppendNodeFlags(t, restored.Nodes[0], "restore", "--input", directory, "--replay-from", node.FormatURL())...)
			restored.StartNodes()
			restoredPool := clustertest.Connect(t, restored.Nodes[0].Endpoint, "")
			require.Equal(t, listRows(t, reader), listRows(t, restoredPool))
			require.Equal(t, listDefinitions(t, reader), listDefinitions(t, restoredPool))
		})
	}
}

func TestReplicaAndReplayRepeatEveryKindOfChange(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile("testdata/changes.txt")
	require.NoError(t, err)
	var scripts [][]string
	for script := range strings.SplitSeq(strings.TrimSpace(string(content)), "\n\n") {
		scripts = append(scripts, strings.Split(script, "\n"))
	}
	requireEqualCopies(t, scripts...)
}

func TestReplicaAndReplayRepeatRandomChangesOfKeylessTables(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var scripts [][]string
	for _, definition := range []string{
		")", ", KEY (a))", ", KEY (b))", ", KEY (s(2)))", ", UNIQUE (u))", ") ENGINE = MyISAM", ", KEY (b)) ENGINE = MyISAM",
		", v INT AS (a + 1), KEY (v))", ", KEY ((a + b)))", ", KEY (b)) PARTITION BY HASH (a) PARTITIONS 3",
	} {
		script := []string{definition, "CREATE TABLE t (a INT, b INT, u INT, f BIT(2), s TEXT, j JSON" + definition, "SET autocommit = 0"}
		for range 400 {
			templates := []string{
				"INSERT IGNORE INTO t (a, b, u, f, s, j) VALUES (?, ?, ?, ?, 's?', '[?]'), (?, ?, NULL, ?, 's?', '[?]')", "DELETE FROM t WHERE a = ? LIMIT 2",
				"UPDATE t SET a = (a + 1) % 4", "UPDATE t SET a = ? WHERE b = ?", "UPDATE t SET s = 's?' WHERE a = ?", "UPDATE t SET j = '[?]' WHERE b = ? LIMIT 3",
				"UPDATE t SET s = CONCAT('s', (RIGHT(s, 1) + 1) % 4)", "UPDATE t SET f = (f + 1) % 4", "UPDATE t SET u = u + 1 ORDER BY u DESC", "COMMIT",
			}
			script = append(script, strings.Map(func(character rune) rune {
				if character == '?' {
					return '0' + random.Int32N(4)
				}
				return character
			}, templates[random.IntN(len(templates))]))
		}
		scripts = append(scripts, append(script, "COMMIT"))
	}
	requireEqualCopies(t, scripts...)
}
