package archive

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestBackupsContinueWhilePruningIsBlocked(t *testing.T) {
	t.Parallel()
	cluster, directory, location := clustertest.New(t, 1), t.TempDir(), t.TempDir()
	cluster.Nodes[0].Environment = append(cluster.Nodes[0].Environment, failpoint.DirectoryVariable+"="+directory)
	cluster.StartNodes()
	path := filepath.Join(directory, "archive-pruned-backups")
	require.NoError(t, os.WriteFile(path, []byte(failpoint.WaitAction), 0o600))
	enableArchive(cluster, location, "--backup-interval=1s", "--archive-retention=1s")
	waitUntilTrue(t, "pruning is blocked", func() bool {
		_, err := os.Stat(path + failpoint.WaitingSuffix)
		return err == nil
	})
	generation := cluster.Status().Archive.LastBackup.Generation
	waitForStatus(t, cluster, func(status *archive.Status) bool { return status.LastBackup.Generation > generation+1 })
	require.NoError(t, os.Remove(path+failpoint.WaitingSuffix))
	waitUntilTrue(t, "the first backups are pruned", func() bool { return len(listObjects(t, location, "backups")) <= 2 })
	require.NoError(t, cluster.Kill(t.Context()))
	clustertest.RunCLI(t, "archive", "verify", "--input", location)
}
