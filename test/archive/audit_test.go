package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestLostObjectStartsABackup(t *testing.T) {
	t.Parallel()
	cluster, location := clustertest.Start(t, 1), t.TempDir()
	executeOnLeader(t, cluster, "CREATE DATABASE d", "CREATE TABLE d.t (id SERIAL)")
	enableArchive(cluster, location)
	for _, pattern := range []string{"backups/*", "files/*", "binlog/*/*"} {
		waitUntilArchived(t, cluster)
		executeOnLeader(t, cluster, "INSERT INTO d.t VALUES ()")
		generation := waitUntilArchived(t, cluster).LastBackup.Generation
		paths, err := filepath.Glob(filepath.Join(location, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		clustertest.Restart(t, cluster.Nodes[0]) // A new leader audits at once, however slow the last audit was.
		waitForStatus(t, cluster, func(status *archive.Status) bool {
			return status.LastBackup.Generation > generation && !status.RecoveryTime.IsZero()
		})
		restored, _ := restoreCluster(t, location)
		require.Equal(t, queryValues(t, cluster, "TABLE d.t"), queryValues(t, restored, "TABLE d.t"))
	}
}

func TestRestoreHasTheSettingsOfItsTarget(t *testing.T) {
	t.Parallel()
	const query = "SELECT CONCAT_WS(' ', @@global.wait_timeout, @@super_read_only, COUNT(*)) FROM d.t"
	cluster, location := clustertest.Start(t, 1), t.TempDir()
	executeOnLeader(t, cluster, "CREATE DATABASE d", "CREATE TABLE d.t (id SERIAL)")
	enableArchive(cluster, location)
	waitUntilArchived(t, cluster)
	executeOnLeader(t, cluster, "SET GLOBAL wait_timeout = 111", "INSERT INTO d.t VALUES ()")
	stopTime := time.Now()
	executeOnLeader(t, cluster, "SET GLOBAL wait_timeout = 222", "INSERT INTO d.t VALUES ()")
	stopGTID := queryLastGTID(t, cluster)
	executeOnLeader(t, cluster, "SET GLOBAL wait_timeout = 333", "SET GLOBAL super_read_only = ON")
	// A backup may advance the recovery time before the binlog is shipped.
	endTime := time.Now()
	clustertest.WaitUntil(t, func() error {
		_, err := clustertest.TryCLI(t, "restore", "--data-dir", t.TempDir(), "--input", location, "--backup=1", "--stop-before-time", archive.FormatTime(endTime))
		return err
	})
	require.NoError(t, cluster.Kill(t.Context()))
	for flag, expected := range map[string]string{
		"--stop-before-time=" + archive.FormatTime(stopTime): "111 0 1", "--stop-before-gtid=" + stopGTID: "222 0 1", "--backup=1": "333 1 2",
	} {
		restored, _ := restoreCluster(t, location, "--backup=1", flag)
		require.Equal(t, []string{expected}, queryValues(t, restored, query), flag)
	}

	paths, err := filepath.Glob(filepath.Join(location, "changes/*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[len(paths)-1]))
	require.Contains(t, runFailingRestore(t, location, "--backup=1"), filepath.Base(paths[len(paths)-1]))
	require.Contains(t, runFailingCLI(t, "archive", "verify", "--input", location), filepath.Base(paths[len(paths)-1]))
}

func TestCutoverWaitsUntilBackupsAreShort(t *testing.T) {
	t.Parallel()
	source, cluster, location := clustertest.StartUpstream(t), clustertest.Start(t, 1), t.TempDir()
	traffic := startApplication(t, source.Endpoint, cluster.Nodes[0].Endpoint)
	enableArchive(cluster, location, "--backup-rate=1KiB")
	waitUntilArchived(t, cluster)
	cluster.RunCLI("migrate", "start", "--source", source.FormatURL())
	cluster.RunCLI("migrate", "wait")
	cluster.RunCLI("migrate", "verify")
	waitUntilTrue(t, "the archive is the cause of the refusal", func() bool {
		output, err := cluster.TryCLI("migrate", "cutover", "--timeout=3s")
		require.Error(t, err, output)
		return strings.Contains(output, "the archive is behind")
	})
	enableArchive(cluster, location, "--ship-interval=2s")
	cluster.RunCLI("migrate", "cutover")
	traffic.waitForCommits(t)
	traffic.Stop()
	status := waitUntilArchived(t, cluster)
	restored, _ := restoreCluster(t, location)
	traffic.requirePrefix(t, restored.Nodes[0], status.RecoveryTime)
}

func TestPromotionWaitsForABackup(t *testing.T) {
	t.Parallel()
	source, cluster := clustertest.StartUpstream(t), clustertest.Start(t, 1)
	_, err := clustertest.Connect(t, source.Endpoint, "").ExecContext(t.Context(), "CREATE DATABASE d")
	require.NoError(t, err)
	cluster.RunCLI("migrate", "start", "--source", source.FormatURL())
	cluster.RunCLI("migrate", "wait")
	// No further backup is due within 90 s.
	enableArchive(cluster, t.TempDir(), "--ship-interval=30s")
	generation := waitForStatus(t, cluster, func(status *archive.Status) bool { return status.LastBackup != nil }).LastBackup.Generation
	require.NoError(t, source.Kill(t.Context()))
	cluster.RunCLI("migrate", "promote", "--external-fence", "--accept-data-loss", "--accept-differences")
	require.Greater(t, cluster.Status().Archive.LastBackup.Generation, generation)
}
