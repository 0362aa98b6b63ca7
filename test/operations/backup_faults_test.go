package operations

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/node/backup"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/proxy"
)

func TestCorruptTableReachesNoBackup(t *testing.T) {
	t.Parallel()
	cluster, expected := startCompactedCluster(t)
	victim, directory := cluster.Followers()[0], t.TempDir()
	require.NoError(t, flipByte(victim, tablePattern, 100_000))
	output := clustertest.RunCLI(t, "backup", "--cluster", victim.Address+","+cluster.Leader().Address, "--output", directory)
	require.Contains(t, output, "is corrupt")
	restored := clustertest.New(t, 1)
	clustertest.RunCLI(t, clustertest.AppendNodeFlags(t, restored.Nodes[0], "restore", "--input", directory)...)
	restored.StartNodes()
	require.Equal(t, expected, readPayloadDigest(t, restored.Nodes[0]))
	waitForLogMessage(t, victim, "repair complete")

	corruptBeforeChecksums(t, directory)
	requireCLIFailure(t, "is corrupt", "restore", "--input", directory, "--data-dir", t.TempDir())
}

// corruptBeforeChecksums gives the backup in directory a corrupt block and a matching manifest.
func corruptBeforeChecksums(t *testing.T, directory string) {
	manifestPath := filepath.Join(directory, "manifest.json")
	encoded, err := os.ReadFile(manifestPath)
	require.NoError(t, err)
	var manifest backup.Manifest
	require.NoError(t, json.Unmarshal(encoded, &manifest))
	for index, file := range manifest.Files {
		if path := filepath.Join(directory, file.GetObjectName()); file.Size > 100_000 {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[len(content)/2] ^= 1
			manifest.Files[index].SHA256 = fmt.Sprintf("%x", sha256.Sum256(content))
			require.NoError(t, os.WriteFile(filepath.Join(directory, manifest.Files[index].GetObjectName()), content, 0o600))
		}
	}
	manifest.SHA256 = ""
	encoded, err = json.Marshal(manifest)
	require.NoError(t, err)
	manifest.SHA256 = fmt.Sprintf("%x", sha256.Sum256(encoded))
	encoded, err = json.Marshal(manifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(manifestPath, encoded, 0o600))
}

func TestPausedNodeBlocksNeitherBackupNorMemberCheck(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 3)
	leader, paused := cluster.Leader(), cluster.Followers()[0]
	require.NoError(t, paused.Signal(syscall.SIGSTOP))
	checkOutput := make(chan string, 1)
	go func() {
		output, _ := cluster.TryCLI("member", "check")
		checkOutput <- output
	}()
	output := clustertest.RunCLI(t, "backup", "--cluster", paused.Address+","+leader.Address, "--output", t.TempDir())
	require.Contains(t, output, "from "+leader.Address+", at log index")
	require.Contains(t, <-checkOutput, "member "+paused.Address+" was not checked")
}

func TestBackupSurvivesDroppedConnections(t *testing.T) {
	t.Parallel()
	node, directory := clustertest.StartUpstream(t), t.TempDir()
	createPayloadTable(t, node)
	link, err := proxy.Start(node.Address)
	require.NoError(t, err)
	defer link.Close()
	link.SetCondition(proxy.FromTarget, proxy.Condition{Delay: 50 * time.Millisecond})
	ctx, cancel := context.WithCancel(t.Context())
	dropResult := make(chan error, 1)
	go func() {
		err := poll.WaitUntil(ctx, func() error {
			_, err := os.Stat(filepath.Join(directory, "data"))
			return err
		})
		// The drops hit both handshakes and responses.
		for delay := 50 * time.Millisecond; delay < time.Second && err == nil; delay *= 3 {
			err = poll.Sleep(ctx, delay)
			link.DropConnections()
		}
		dropResult <- err
	}()
	clustertest.RunCLI(t, "backup", "--cluster", link.Address(), "--output", directory)
	cancel()
	require.NoError(t, <-dropResult)
	clustertest.RunCLI(t, "restore", "--input", directory, "--data-dir", t.TempDir())
}
