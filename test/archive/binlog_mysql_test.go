//go:build mysql

package archive

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

func runMySQLBinlog(t *testing.T, input string, arguments ...string) string {
	command := exec.CommandContext(clustertest.NewContext(t), filepath.Join(os.Getenv("MYSQL_PREFIX"), "bin", "mysqlbinlog"), append([]string{"--no-defaults"}, arguments...)...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestReplayFromFilesOfMySQLBinlog(t *testing.T) {
	t.Parallel()
	cluster, backupDirectory, binlogDirectory, location := clustertest.Start(t, 1, "--retention=1s"), t.TempDir(), t.TempDir(), t.TempDir()
	pool := clustertest.Connect(t, cluster.Nodes[0].Endpoint, "")
	clustertest.Execute(t, pool, "CREATE DATABASE d", "CREATE TABLE d.t (id SERIAL)")
	cluster.RunCLI("backup", "--output", backupDirectory)
	// The short retention rotates the files often, and an unreachable archive keeps them.
	enableArchive(cluster, location)
	waitUntilArchived(t, cluster)
	require.NoError(t, os.Rename(location+"/cluster", location+"/moved"))
	waitUntilTrue(t, "the archive fails", func() bool { return cluster.Status().Archive.Error != "" })
	var names []string
	waitUntilTrue(t, "four files have rows", func() bool {
		clustertest.Execute(t, pool, "INSERT INTO d.t VALUES ()")
		names = slices.Compact(append(names, queryValues(t, cluster, "SHOW BINARY LOG STATUS")[0]))
		return len(names) == 4
	})
	clustertest.Execute(t, pool, "CREATE TABLE d.copied SELECT * FROM d.t")
	expected, stopFlag := queryValues(t, cluster, "SELECT id FROM d.t"), "--stop-before-gtid="+queryLastGTID(t, cluster)
	host, port, _ := strings.Cut(cluster.Nodes[0].Address, ":")
	runMySQLBinlog(t, "", "-h"+host, "-P"+port, "-uroot", "-p"+clustertest.Password, "-R", "--raw", "--to-last-log", "--result-file="+binlogDirectory+"/", names[0])
	require.NoError(t, os.Rename(location+"/moved", location+"/cluster"))
	waitUntilArchived(t, cluster)
	require.NoError(t, cluster.Kill(t.Context()))
	decoded := runMySQLBinlog(t, clustertest.RunCLI(t, "archive", "binlog", "--input", location), "--verbose", "-")
	require.Equal(t, len(expected), strings.Count(decoded, "### INSERT INTO `d`.`t`"), decoded)

	replayFlag := "--replay-from=" + binlogDirectory
	complete, _ := restoreCluster(t, backupDirectory, replayFlag)
	require.Equal(t, expected, queryValues(t, complete, "SELECT id FROM d.copied"))
	earlier, _ := restoreCluster(t, backupDirectory, replayFlag, stopFlag)
	require.Equal(t, []string{"t"}, queryValues(t, earlier, "SHOW TABLES FROM d"), "the second GTID of a commit omits the whole commit")

	otherDirectory := t.TempDir()
	complete.RunCLI("backup", "--output", otherDirectory)
	require.Contains(t, runFailingRestore(t, otherDirectory, replayFlag), "another cluster")
	names = listObjects(t, binlogDirectory, "")
	lastPath := filepath.Join(binlogDirectory, names[len(names)-1])
	info, err := os.Stat(lastPath)
	require.NoError(t, err)
	matches := regexp.MustCompile(`transaction_length=(\d+)`).FindAllStringSubmatch(runMySQLBinlog(t, "", lastPath), -1)
	lastTransactionSize, err := strconv.ParseInt(matches[len(matches)-1][1], 10, 64)
	require.NoError(t, err)
	// The second size ends the file between the two GTIDs of the last commit.
	for _, removedSize := range []int64{5, lastTransactionSize} {
		require.NoError(t, os.Truncate(lastPath, info.Size()-removedSize))
		require.Contains(t, runFailingRestore(t, backupDirectory, replayFlag), lastPath)
		restoreCluster(t, backupDirectory, replayFlag, stopFlag)
	}
	require.NoError(t, os.Remove(filepath.Join(binlogDirectory, names[2])))
	require.Contains(t, runFailingRestore(t, backupDirectory, replayFlag, stopFlag), "is missing after "+filepath.Join(binlogDirectory, names[1]))
}
