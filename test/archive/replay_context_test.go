package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestReplayHasTheContextOfDDL(t *testing.T) {
	t.Parallel()
	cluster, location := clustertest.Start(t, 1), t.TempDir()
	executeOnLeader(t, cluster, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, at TIMESTAMP NULL, `n*/` INT)",
		"INSERT INTO d.t VALUES (5000, '2020-10-25 01:30:00', 1)", "SET GLOBAL max_allowed_packet = 4096")
	enableArchive(cluster, location)
	waitUntilArchived(t, cluster)
	executeOnLeader(t, cluster, "SET GLOBAL max_allowed_packet = 1048576", "SET GLOBAL time_zone = 'Europe/Berlin'")
	executeOnLeader(t, cluster,
		"ALTER TABLE d.t MODIFY id BIGINT",
		"ALTER TABLE d.t ADD padding TEXT AS (REPEAT('x', id)) STORED",
		"ALTER TABLE d.t ALTER `n*/` DROP DEFAULT",
		"CREATE TABLE d.copied SELECT id, at, `n*/` FROM d.t",
		"CREATE TABLE d.summer (at DATETIME DEFAULT '2026-07-15 12:00:00+00:00', other DATETIME DEFAULT '2026-01-15 12:00:00+00:00')",
		`/* replay={"defaults":{"n":{"default":null}}} */ CREATE TABLE d.commented (n INT DEFAULT 1)`,
		"CREATE FUNCTION d.f() RETURNS INT READS SQL DATA RETURN 1", "ALTER FUNCTION d.f CONTAINS SQL")
	endTime := time.Now()
	clustertest.WaitUntil(t, func() error {
		_, err := clustertest.TryCLI(t, "restore", "--data-dir", t.TempDir(), "--input", location, "--backup=1", "--stop-before-time", archive.FormatTime(endTime))
		return err
	})
	restored, _ := restoreCluster(t, location, "--backup=1")
	for _, query := range []string{
		"SELECT CONCAT_WS(' ', UNIX_TIMESTAMP(at), LENGTH(padding)) FROM d.t",
		"SELECT CONCAT_WS(' ', TABLE_NAME, COLUMN_NAME, COLUMN_DEFAULT) FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = 'd' ORDER BY 1",
		"SELECT SQL_DATA_ACCESS FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA = 'd'",
	} {
		require.Equal(t, queryValues(t, cluster, query), queryValues(t, restored, query), query)
	}
	showCopy := func(cluster *clustertest.Cluster) (definition string) {
		pool := clustertest.Connect(t, cluster.Leader().Endpoint, "")
		require.NoError(t, pool.QueryRowContext(t.Context(), "SHOW CREATE TABLE d.copied").Scan(new(string), &definition))
		return definition
	}
	require.Equal(t, showCopy(cluster), showCopy(restored))
}
