package archive

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/s3test"
)

func crashCLI(t *testing.T, failpointName string, arguments ...string) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, failpointName), nil, 0o600))
	command := exec.CommandContext(clustertest.NewContext(t), clustertest.GetBinaryPath(t), arguments...)
	command.Env = append(os.Environ(), secret.PasswordVariable+"="+clustertest.Password, failpoint.DirectoryVariable+"="+directory)
	output, err := command.CombinedOutput()
	require.ErrorContains(t, err, "killed", "%s", output)
}

func TestEncryptedBackupAndRestoreContinueAfterCrashes(t *testing.T) {
	runWithEachStore(t, func(t *testing.T, location string) {
		cluster, keyFlag := clustertest.Start(t, 1), newKeyFlag(t, "a")
		traffic := startApplication(t, cluster.Endpoints()...)
		traffic.waitForCommits(t)
		backupArguments := []string{"backup", "--cluster", cluster.FormatAddresses(), "--output", location, keyFlag}
		crashCLI(t, "backup-file-saved", backupArguments...)
		require.Contains(t, runFailingRestore(t, location, keyFlag), "not a complete backup")
		require.Contains(t, runFailingCLI(t, append(backupArguments, newKeyFlag(t, "b"))...), "another key")
		traffic.waitForCommits(t)
		startTime := time.Now()
		clustertest.RunCLI(t, backupArguments...)
		require.Contains(t, runFailingCLI(t, backupArguments...), "is not empty")
		for _, name := range listObjects(t, location, "") {
			require.NotRegexp(t, `incomplete|\.[A-Z2-7]{26}\.tmp$`, name)
		}

		require.Contains(t, clustertest.RunCLI(t, "archive", "verify", "--input", location, keyFlag), "intact")
		require.Contains(t, runFailingRestore(t, location), "no key is given")
		require.Contains(t, runFailingRestore(t, location, newKeyFlag(t, "b")), "another key")
		restored := clustertest.New(t, 1)
		restoreArguments := clustertest.AppendNodeFlags(t, restored.Nodes[0], "restore", "--input", location, keyFlag)
		crashCLI(t, "restore-file-extracted", restoreArguments...)
		clustertest.RunCLI(t, restoreArguments...)
		restored.StartNodes()
		traffic.requirePrefix(t, restored.Nodes[0], startTime)
	})
}

func TestBackupAndRestoreSurviveStoreErrors(t *testing.T) {
	t.Parallel()
	location, fault := startFaultyStore(t)
	fault.Store(newIntermittentFault())
	cluster := clustertest.Start(t, 1)
	traffic := startApplication(t, cluster.Endpoints()...)
	traffic.waitForCommits(t)
	startTime := time.Now()
	require.Contains(t, runFailingCLI(t, "backup", "--cluster", cluster.FormatAddresses(), "--output", location), "--no-encryption")
	cluster.RunCLI("backup", "--output", location, "--no-encryption")
	restored, _ := restoreCluster(t, location)
	traffic.requirePrefix(t, restored.Nodes[0], startTime)
}

func TestOnlyANewArchiveInABucketNeedsAKey(t *testing.T) {
	t.Parallel()
	location, cluster := s3test.NewLocation(getS3Address(t)), clustertest.Start(t, 1)
	enable := []string{"archive", "enable", "--cluster", cluster.FormatAddresses(), "--to"}
	require.Contains(t, runFailingCLI(t, append(enable, location)...), "--no-encryption")
	require.Contains(t, cluster.RunCLI("archive", "status"), "disabled")
	enableArchive(cluster, location)
	require.Contains(t, clustertest.RunCLI(t, append(enable, location, "--ship-interval=300ms")...), "binlog every 300ms")
	waitUntilArchived(t, cluster)
	require.Contains(t, runFailingCLI(t, append(enable, s3test.NewLocation(getS3Address(t)))...), "--no-encryption")
}
