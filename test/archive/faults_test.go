package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/objectstore"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/node/archive"
	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/s3test"
)

func TestArchiveAloneRestoresADestroyedCluster(t *testing.T) {
	runWithEachStore(t, func(t *testing.T, location string) {
		keyFlag := newKeyFlag(t, "c")
		cluster, crashAt := startWithFailpoints(t, 3, keyFlag)
		traffic := startApplication(t, cluster.Endpoints()...)
		enableArchive(cluster, location, "--backup-interval=1s", "--archive-retention=1s")
		waitUntilArchived(t, cluster)
		for _, name := range []string{
			"archive-segments-saved", "archive-head-saved", "backup-file-saved", "archive-manifest-saved",
			"archive-pruned-backups", "archive-pruned-files", "archive-pruned-binlog",
		} {
			crashAt(name)
		}
		// The rest must come from the binlog, of two leaders.
		enableArchive(cluster, location, "--archive-retention=1s")
		traffic.waitForCommits(t)
		paused := cluster.Leader()
		require.NoError(t, paused.Signal(syscall.SIGSTOP))
		waitUntilArchived(t, cluster)
		require.NoError(t, paused.Signal(syscall.SIGCONT))
		traffic.waitForCommits(t)
		waitUntilTrue(t, "one head, the last backup and at most an uncommitted one remain", func() bool {
			return len(listObjects(t, location, "backups")) <= 2 && len(listObjects(t, location, "heads")) == 1
		})
		status := waitUntilArchived(t, cluster)
		require.Less(t, status.LagSeconds, 60.0)
		require.Nil(t, status.LastGap)
		require.NotContains(t, cluster.RunCLI("status", "--json"), s3test.SecretKey)
		require.NoError(t, cluster.Kill(t.Context()))
		for _, node := range cluster.Nodes {
			require.NoError(t, os.RemoveAll(node.DataDirectory))
		}

		clustertest.RunCLI(t, "archive", "verify", "--input", location, keyFlag)
		restored, output := restoreCluster(t, location, keyFlag)
		require.Contains(t, output, "Replayed")
		traffic.requirePrefix(t, restored.Nodes[0], status.RecoveryTime)
		require.Contains(t, restored.RunCLI("archive", "status"), "does not write to the original cluster's archive")
	})
}

func rejectWrites(statusCode int) *storeFault {
	return new(storeFault(func(response http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodPut {
			_, _ = io.Copy(io.Discard, request.Body)
			response.WriteHeader(statusCode)
		} else {
			server.ServeHTTP(response, request)
		}
	}))
}

func TestFaultyStoreBlocksNoWriteAndLosesNone(t *testing.T) {
	t.Parallel()
	location, fault := startFaultyStore(t)
	cluster := clustertest.Start(t, 3, "--retention=1s", "--log-retention=1")
	traffic := startApplication(t, cluster.Endpoints()...)
	enableArchive(cluster, location, "--backup-interval=2s")
	waitUntilArchived(t, cluster)
	isSlow := storeFault(func(response http.ResponseWriter, request *http.Request, server http.Handler) {
		time.Sleep(500 * time.Millisecond)
		server.ServeHTTP(response, request)
	})
	isDown := storeFault(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
	losesResponses := storeFault(func(_ http.ResponseWriter, request *http.Request, server http.Handler) {
		server.ServeHTTP(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	})
	for _, next := range []*storeFault{&isSlow, &losesResponses, &isDown, rejectWrites(http.StatusInsufficientStorage)} {
		fault.Store(next)
		traffic.waitForCommits(t)
		traffic.waitForCommits(t)
		fault.Store(nil)
		waitUntilArchived(t, cluster)
	}
	// This outage exceeds --retention, so the next leader must have kept its binlog too.
	fault.Store(rejectWrites(http.StatusForbidden))
	status := waitForStatus(t, cluster, func(status *archive.Status) bool { return status.Error != "" && status.LagSeconds > 3 })
	during, _ := restoreCluster(t, location)
	replaced := cluster.KillLeader()
	traffic.waitForCommits(t)
	traffic.requirePrefix(t, during.Nodes[0], status.RecoveryTime)
	// A node that has lost its disk must obtain the unshipped binlog too.
	require.NoError(t, os.RemoveAll(replaced.DataDirectory))
	cluster.StartNodes()
	retryCLI(t, cluster, "member", "transfer-leader", replaced.Address)

	fault.Store(newIntermittentFault())
	// A new backup can advance the recovery time before the binlog is shipped.
	lastGTID, err := gtid.Parse(queryLastGTID(t, cluster))
	require.NoError(t, err)
	waitUntilTrue(t, "the binlog after the first backup has the last transaction", func() bool {
		var ranges []archive.Range
		require.NoError(t, json.Unmarshal([]byte(clustertest.RunCLI(t, "archive", "list", "--json", "--input", location)), &ranges))
		return ranges[0].GTIDs.ContainsSet(lastGTID)
	})
	require.Nil(t, waitUntilArchived(t, cluster).LastGap)
	after, _ := restoreCluster(t, location, "--backup=1")
	traffic.requirePrefix(t, after.Nodes[0], time.Now())
}

func TestFilesOfFailedBackupsArePruned(t *testing.T) {
	t.Parallel()
	location, fault := startFaultyStore(t)
	store, err := objectstore.Open(location, nil)
	require.NoError(t, err)
	// The store is full until the file of an earlier attempt is deleted.
	const outdatedName = "files/0000000001-outdated"
	fault.Store(new(storeFault(func(response http.ResponseWriter, request *http.Request, server http.Handler) {
		isOutdated := strings.HasSuffix(request.URL.Path, outdatedName)
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, "/files/") && !isOutdated {
			response.WriteHeader(http.StatusForbidden)
		} else if server.ServeHTTP(response, request); request.Method == http.MethodDelete && isOutdated {
			fault.Store(nil)
		}
	})))
	cluster := clustertest.Start(t, 1)
	enableArchive(cluster, location)
	require.NoError(t, objectstore.PutBytes(t.Context(), store, outdatedName, nil))
	waitUntilArchived(t, cluster)
	require.NotContains(t, listObjects(t, location, "files"), outdatedName)
	clustertest.RunCLI(t, "archive", "verify", "--input", location)
}

func TestBinlogLimitCausesAReportedGap(t *testing.T) {
	t.Parallel()
	location, fault := startFaultyStore(t)
	cluster := clustertest.Start(t, 1, "--retention=1s", "--binlog-max-size=1MB")
	pool := clustertest.Connect(t, cluster.Nodes[0].Endpoint, "")
	clustertest.Execute(t, pool, "CREATE DATABASE d", "CREATE TABLE d.t (id SERIAL, payload LONGTEXT)")
	enableArchive(cluster, location)
	waitUntilArchived(t, cluster)
	fault.Store(rejectWrites(http.StatusForbidden))
	waitForStatus(t, cluster, func(status *archive.Status) bool { return status.Error != "" })
	incompressible := make([]byte, 400000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
	waitUntilTrue(t, "unshipped transactions are purged", func() bool {
		clustertest.Execute(t, pool, fmt.Sprintf("INSERT INTO d.t (payload) VALUES ('%x')", incompressible))
		return queryValues(t, cluster, "SELECT GTID_SUBSET(CONCAT(@@server_uuid, ':20'), @@gtid_purged)")[0] == "1"
	})
	gapTime := time.Now()
	// No upload that has read the purged files may outlast the fault.
	clustertest.Restart(t, cluster.Nodes[0])
	fault.Store(nil)
	gap := waitUntilArchived(t, cluster).LastGap
	require.Contains(t, gap.Cause, "--binlog-max-size")
	require.WithinRange(t, gapTime, gap.Start, gap.End)
	require.Contains(t, runFailingRestore(t, location, "--stop-before-time", archive.FormatTime(gapTime)), "has a gap")
	restored, _ := restoreCluster(t, location)
	require.Equal(t, queryValues(t, cluster, "SELECT id FROM d.t"), queryValues(t, restored, "SELECT id FROM d.t"))
}

func TestUnusableLocationIsRejected(t *testing.T) {
	t.Parallel()
	owner, other, location := clustertest.Start(t, 1), clustertest.New(t, 2), t.TempDir()
	other.Nodes[1].Arguments = append(other.Nodes[1].Arguments, newKeyFlag(t, "d"))
	other.StartNodes()
	retryCLI(t, other, "member", "transfer-leader", other.Nodes[0].Address)
	enableArchive(owner, location)
	waitUntilArchived(t, owner)
	for to, expected := range map[string]string{
		location: "archive of another cluster", location + "/files": "neither empty", t.TempDir(): "is not encrypted", "relative": "absolute path",
		"s3://key:hidden@bucket/x?endpoint=http://" + owner.Nodes[0].Address: "without keys",
	} {
		output := runFailingCLI(t, "archive", "enable", "--cluster", other.FormatAddresses(), "--to", to)
		require.Contains(t, output, expected)
		require.NotContains(t, output, "hidden")
	}
	require.Nil(t, other.Status().Archive)

	require.Contains(t, owner.RunCLI("archive", "disable"), "disabled")
	clustertest.Execute(t, clustertest.Connect(t, owner.Nodes[0].Endpoint, ""), "CREATE DATABASE later")
	enableArchive(owner, location)
	require.EqualValues(t, 2, waitUntilArchived(t, owner).LastBackup.Generation)
	restored, _ := restoreCluster(t, location)
	require.Contains(t, queryValues(t, restored, "SHOW DATABASES"), "later")
}

func TestArchiveCoversLoadRecopyAndCutover(t *testing.T) {
	t.Parallel()
	source, cluster, location := clustertest.StartUpstream(t), clustertest.Start(t, 1), t.TempDir()
	traffic := startApplication(t, source.Endpoint, cluster.Nodes[0].Endpoint)
	enableArchive(cluster, location)
	waitUntilArchived(t, cluster)
	cluster.RunCLI("migrate", "start", "--source", source.FormatURL())
	cluster.RunCLI("migrate", "wait")
	cluster.RunCLI("migrate", "recopy", "--tables", "freight.shipments")
	followedTime := time.Now()
	cluster.RunCLI("migrate", "wait")
	cluster.RunCLI("migrate", "verify")
	require.True(t, waitUntilArchived(t, cluster).FollowsSource)
	following, _ := restoreCluster(t, location)
	cluster.RunCLI("migrate", "cutover")
	waitUntilArchived(t, cluster)
	traffic.waitForCommits(t)
	traffic.requirePrefix(t, following.Nodes[0], followedTime)
	waitUntilArchived(t, cluster)
	clustertest.RunCLI(t, "archive", "verify", "--input", location)
	restored, output := restoreCluster(t, location)
	require.Contains(t, output, "Replayed")
	traffic.requirePrefix(t, restored.Nodes[0], time.Now())
}

func TestArchiveCoversSettingsThatTheBinlogLacks(t *testing.T) {
	t.Parallel()
	cluster, location := clustertest.Start(t, 1), t.TempDir()
	enableArchive(cluster, location)
	for _, statement := range []string{"SET GLOBAL wait_timeout = 777", "ALTER USER root WITH MAX_USER_CONNECTIONS 888"} {
		generation := waitUntilArchived(t, cluster).LastBackup.Generation
		executeOnLeader(t, cluster, statement)
		waitForStatus(t, cluster, func(status *archive.Status) bool { return status.LastBackup.Generation > generation })
	}
	restored, _ := restoreCluster(t, location)
	require.Equal(t, []string{"777"}, queryValues(t, restored, "SELECT @@global.wait_timeout"))
	require.Contains(t, queryValues(t, restored, "SHOW CREATE USER root")[0], "888")
}

func TestArchiveContinuesThroughARollingUpgrade(t *testing.T) {
	t.Parallel()
	cluster, location := clustertest.New(t, 3), t.TempDir()
	for _, node := range cluster.Nodes {
		node.Executable = clustertest.GetPreviousBinaryPath(t)
	}
	cluster.StartNodes()
	traffic := startApplication(t, cluster.Endpoints()...)
	enableArchive(cluster, location)
	status := waitUntilArchived(t, cluster)
	for _, node := range cluster.Nodes {
		node.Executable = clustertest.GetBinaryPath(t)
		clustertest.Restart(t, node)
		for _, leaderAddress := range []string{node.Address, cluster.Nodes[len(cluster.Nodes)-1].Address} {
			retryCLI(t, cluster, "member", "transfer-leader", leaderAddress)
			traffic.waitForCommits(t)
			status = waitUntilArchived(t, cluster)
		}
	}
	require.Nil(t, status.LastGap)
	require.NoError(t, cluster.Kill(t.Context()))
	clustertest.RunCLI(t, "archive", "verify", "--input", location)
	restored, output := restoreCluster(t, location)
	require.Contains(t, output, "Replayed")
	traffic.requirePrefix(t, restored.Nodes[0], status.RecoveryTime)
}

func TestNewLocationOmitsTheErrorsOfThePreviousOne(t *testing.T) {
	t.Parallel()
	cluster, location := clustertest.Start(t, 1), filepath.Join(t.TempDir(), "archive")
	enableArchive(cluster, location)
	waitUntilArchived(t, cluster)
	clustertest.WaitUntil(t, func() error { return errors.Join(os.RemoveAll(location), os.WriteFile(location, nil, 0o600)) })
	waitForStatus(t, cluster, func(status *archive.Status) bool { return status.Error != "" })
	require.NotContains(t, cluster.RunCLI("archive", "enable", "--to", t.TempDir()), "Error:")
}
