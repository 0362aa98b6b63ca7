package archive

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func queryLastGTID(t *testing.T, cluster *clustertest.Cluster) string {
	return strings.Replace(queryValues(t, cluster, "SELECT @@gtid_executed")[0], ":1-", ":", 1)
}

func TestDroppedTableIsRecoveredWithoutTheOthers(t *testing.T) {
	t.Parallel()
	cluster, location := clustertest.Start(t, 1), t.TempDir()
	pool := clustertest.Connect(t, cluster.Nodes[0].Endpoint, "")
	clustertest.Execute(t, pool, "CREATE DATABASE d", "CREATE TABLE d.parents (id INT PRIMARY KEY)", "INSERT INTO d.parents VALUES (1), (2), (3)",
		"CREATE TABLE d.drafts (id INT AUTO_INCREMENT PRIMARY KEY, parent INT, name VARCHAR(9) CHARSET latin1, doubled INT AS (parent * 2), KEY (doubled), "+
			"FOREIGN KEY (parent) REFERENCES d.parents (id) ON DELETE CASCADE)",
		"CREATE TABLE d.keyless (n INT) PARTITION BY HASH (n) PARTITIONS 2", "INSERT INTO d.keyless VALUES (1), (1), (2)",
		"INSERT INTO d.drafts (parent, name) VALUES (1, 'é'), (2, 'b')", "CREATE TABLE d.large (id SERIAL, payload BLOB)", "INSERT INTO d.large VALUES (1, '')")
	for range 16 {
		clustertest.Execute(t, pool, "INSERT INTO d.large (payload) SELECT RANDOM_BYTES(1000) FROM d.large")
	}
	enableArchive(cluster, location)
	waitUntilArchived(t, cluster)
	clustertest.Execute(t, pool, "DELETE FROM d.parents WHERE id = 2", "UPDATE d.large SET payload = 'x' LIMIT 40000", "RENAME TABLE d.drafts TO d.orders",
		"CREATE TRIGGER d.audit AFTER INSERT ON d.orders FOR EACH ROW INSERT INTO d.keyless VALUES (NEW.id)", "DELETE FROM d.keyless WHERE n = 1 LIMIT 1",
		"ALTER TABLE d.orders ADD third DECIMAL(9,6) AS (parent / 3), ADD created TIMESTAMP DEFAULT CURRENT_TIMESTAMP, ADD reviewer INT DEFAULT 1",
		"ALTER TABLE d.orders ADD FOREIGN KEY (reviewer) REFERENCES d.parents (id)",
		"INSERT INTO d.orders (parent, name) VALUES (3, 'c')", "CREATE TABLE d.copied SELECT id FROM d.large LIMIT 3", "ALTER TABLE d.large ADD KEY (payload(3))")
	readTables := func(cluster *clustertest.Cluster) []string {
		return queryValues(t, cluster, "SELECT CONCAT_WS(',', id, name, third, created) FROM d.orders FORCE INDEX (doubled) WHERE doubled > 0 "+
			"UNION ALL SELECT n FROM d.keyless UNION ALL SELECT -id FROM d.copied ORDER BY 1")
	}
	expected, dropTime := readTables(cluster), time.Now()
	clustertest.Execute(t, pool, "DROP TABLE d.orders")
	stopFlag := "--stop-before-gtid=" + queryLastGTID(t, cluster)
	clustertest.Execute(t, pool, "DELETE FROM d.keyless")
	waitUntilArchived(t, cluster)
	require.NoError(t, cluster.Kill(t.Context()))

	whole, _ := restoreCluster(t, location, "--stop-before-time", archive.FormatTime(dropTime))
	require.Equal(t, expected, readTables(whole))
	partial, _ := restoreCluster(t, location, stopFlag, "--tables=d.orders,d.drafts,d.keyless,d.copied")
	require.Equal(t, expected, readTables(partial))
	require.Equal(t, []string{"copied", "keyless", "orders"}, queryValues(t, partial, "SHOW TABLES FROM d"))
	partial.RunCLI("member", "check")
	require.Less(t, partial.Status().Reporter.DataBytes, whole.Status().Reporter.DataBytes/2)

	require.Contains(t, runFailingRestore(t, location, stopFlag, "--tables=d.orders"), "must name both")
	require.Contains(t, runFailingRestore(t, location, "--tables=d.orders,d.drafts"), "stop before its DROP")
	require.Contains(t, runFailingRestore(t, location, stopFlag+"00"), "has no transaction")
	require.Contains(t, runFailingRestore(t, location, "--stop-before-time", archive.FormatTime(time.Now())), "the archive ends")
	require.Contains(t, runFailingRestore(t, location, "--stop-before-time=2020-01-01T00:00:00Z"), "no backup that precedes")
}

func TestMissingOrCorruptObjectIsNamed(t *testing.T) {
	t.Parallel()
	cluster, location := clustertest.Start(t, 1), t.TempDir()
	enableArchive(cluster, location)
	waitUntilArchived(t, cluster)
	for _, name := range []string{"first", "second", "third"} {
		clustertest.Execute(t, clustertest.Connect(t, cluster.Nodes[0].Endpoint, ""), "CREATE DATABASE "+name)
		waitUntilArchived(t, cluster)
	}
	require.NoError(t, cluster.Nodes[0].Stop(t.Context()))
	require.Len(t, listObjects(t, location, "binlog"), 3)
	for _, name := range listObjects(t, location, "") {
		if strings.HasPrefix(name, "fences/") || strings.HasPrefix(name, "markers/") { // No restore needs it.
			continue
		}
		path := filepath.Join(location, name)
		requireFailure := func(expectedPattern string) {
			require.Regexp(t, expectedPattern, runFailingRestore(t, location), name)
			require.Regexp(t, expectedPattern, runFailingCLI(t, "archive", "verify", "--input", location), name)
		}
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		if middle := len(original) / 2; middle > 0 {
			for _, damaged := range [][]byte{original[:middle], slices.Concat(original[:middle], bytes.Repeat([]byte("7"), len(original)-middle))} {
				require.NoError(t, os.WriteFile(path, damaged, 0o600))
				requireFailure(name)
			}
		}
		require.NoError(t, os.Remove(path))
		directory, _, _ := strings.Cut(name, "/")
		requireFailure(cmp.Or(map[string]string{"binlog": `the file with \S+:[123] is missing`, "heads": `heads/\d+-TERM.json is missing`, "cluster": "lacks cluster/"}[directory], name))
		require.NoError(t, os.WriteFile(path, original, 0o600))
	}
	clustertest.RunCLI(t, "archive", "verify", "--input", location)
}
