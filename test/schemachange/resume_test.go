package schemachange

import (
	"database/sql"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// newClusterWithFailpoint returns the path of the failpoint between the ingestion of a round and its checkpoint.
func newClusterWithFailpoint(t *testing.T) (cluster *clustertest.Cluster, failpointPath string) {
	cluster, directory := clustertest.New(t, 3), t.TempDir()
	for _, node := range cluster.Nodes {
		node.Environment = append(node.Environment, failpoint.DirectoryVariable+"="+directory)
	}
	return cluster, filepath.Join(directory, "schema-change-before-checkpoint")
}

func createFilledDatabase(t *testing.T, endpoint sqlclient.Endpoint) *sql.DB {
	clustertest.Execute(t, clustertest.Connect(t, endpoint, ""), "CREATE DATABASE d")
	pool := clustertest.Connect(t, endpoint, "d")
	fillTable(t, pool)
	return pool
}

// startUntilFailpoint returns once the work of statement waits at failpointPath. finish ends that wait, and returns the statement's result.
func startUntilFailpoint(t *testing.T, pool *sql.DB, failpointPath, statement string) (finish func() error) {
	require.NoError(t, os.WriteFile(failpointPath, []byte(failpoint.WaitAction), 0o600))
	result := make(chan error, 1)
	go func() { result <- sqlclient.Execute(t.Context(), pool, statement) }()
	clustertest.WaitUntil(t, func() error {
		_, err := os.Stat(failpointPath + failpoint.WaitingSuffix)
		return err
	})
	return func() error {
		require.NoError(t, os.Remove(failpointPath+failpoint.WaitingSuffix))
		return <-result
	}
}

func requireCompleteIndex(t *testing.T, pool *sql.DB, index string) {
	const digest = "SELECT CONCAT(COUNT(*), '/', SUM(id * k)) FROM t "
	require.Equal(t, queryValue(t, pool, digest+"FORCE INDEX (PRIMARY)"), queryValue(t, pool, digest+"FORCE INDEX ("+index+") WHERE k >= 0"), index)
}

func TestClientStatementContinuesOnTheNextLeader(t *testing.T) {
	t.Parallel()
	cluster, failpointPath := newClusterWithFailpoint(t)
	cluster.StartNodes()
	clientNode := cluster.Followers()[0]
	pool := createFilledDatabase(t, clientNode.Endpoint)
	w := startWriters(t, []*sql.DB{pool})
	for i, changeLeader := range []func(){
		func() { cluster.KillLeader() },
		func() { cluster.RunCLI("member", "transfer-leader", clientNode.Address) },
		func() { cluster.RunCLI("member", "transfer-leader") },
	} {
		index := fmt.Sprint("k", i)
		finish := startUntilFailpoint(t, pool, failpointPath, fmt.Sprintf("ALTER TABLE t MODIFY id %s, ADD UNIQUE %s (k, c)", []string{"bigint", "int"}[i%2], index))
		w.waitForCommits(t, 50)
		changeLeader()
		w.waitForCommits(t, 50)
		require.NoError(t, finish(), "leader change %d", i)
		cluster.StartNodes()
	}
	w.stop()
	w.requireUpdates(t, pool)
	requireCompleteIndex(t, pool, "k2")
	require.Empty(t, cluster.Status().SchemaChanges)
	cluster.RunCLI("member", "check")
}

func TestRunningStatementIsListedBackedUpAndKilled(t *testing.T) {
	t.Parallel()
	const statement = "CREATE INDEX k ON t (k)"
	cluster, failpointPath := newClusterWithFailpoint(t)
	cluster.StartNodes()
	pool := createFilledDatabase(t, cluster.Leader().Endpoint)
	finish := startUntilFailpoint(t, pool, failpointPath, statement)
	require.Contains(t, cluster.RunCLI("status"), "Schema change of `d`.`t`: scanning (0%, 0 rows)")
	clustertest.Execute(t, pool, "UPDATE t SET k = k + 1 WHERE id < 100")
	backupDirectory := t.TempDir()
	cluster.RunCLI("backup", "--output", backupDirectory)
	clustertest.Execute(t, pool, "KILL QUERY "+queryValue(t, pool, "SELECT id FROM information_schema.processlist WHERE state LIKE 'scanning%'"))
	require.EqualValues(t, sqlerror.QueryInterrupted, sqlclient.GetErrorNumber(finish()))
	require.Empty(t, cluster.Status().SchemaChanges)

	restored := clustertest.New(t, 1)
	clustertest.RunCLI(t, clustertest.AppendNodeFlags(t, restored.Nodes[0], "restore", "--input", backupDirectory)...)
	restored.StartNodes()
	pool = clustertest.Connect(t, restored.Leader().Endpoint, "d")
	clustertest.Execute(t, pool, "UPDATE t SET k = k + 1 WHERE id < 200", statement)
	requireCompleteIndex(t, pool, "k")
	require.Empty(t, restored.Status().SchemaChanges)
}

func TestStreamedStatementContinuesOnTheNextLeader(t *testing.T) {
	t.Parallel()
	upstream := clustertest.StartUpstream(t)
	cluster, failpointPath := newClusterWithFailpoint(t)
	cluster.StartNodes()
	source := createFilledDatabase(t, upstream.Endpoint)
	cluster.RunCLI("migrate", "start", "--source", fmt.Sprintf("mysql://root:%s@%s", upstream.Password, upstream.Address))
	cluster.RunCLI("migrate", "wait")
	// The lock delays the commit until the leader is killed.
	holder, err := clustertest.Connect(t, cluster.Leader().Endpoint, "d").Conn(t.Context())
	require.NoError(t, err)
	defer holder.Close()
	clustertest.Execute(t, holder, "LOCK TABLES t READ")
	clustertest.Execute(t, source, "ALTER TABLE t MODIFY n bigint NOT NULL, ADD KEY k (k)", "UPDATE t SET n = 1 << 40, k = k + 1 WHERE id < 10")
	clustertest.WaitUntil(t, func() error {
		if output := cluster.RunCLI("status"); !strings.Contains(output, fmt.Sprintf("(100%%, %d rows)", *rowCount)) {
			return fmt.Errorf("status has no complete scan: %s", output)
		}
		return nil
	})
	pool := clustertest.Connect(t, cluster.Followers()[0].Endpoint, "d")
	require.Equal(t, "0", queryValue(t, pool, "SELECT SUM(n) FROM t"))
	require.NoError(t, os.WriteFile(failpointPath, nil, 0o600))
	cluster.KillLeader()
	cluster.RunCLI("migrate", "wait")
	require.FileExists(t, failpointPath, "the new leader has scanned the table again")
	cluster.RunCLI("migrate", "verify")
	requireCompleteIndex(t, pool, "k")
}

func TestStatementContinuesAcrossALeaderOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	const statement = "CREATE INDEX k ON t (k)"
	cluster, failpointPath := newClusterWithFailpoint(t)
	previous, current := cluster.Nodes[0], cluster.Nodes[1]
	previous.Executable = clustertest.GetPreviousBinaryPath(t)
	cluster.StartNodes()
	cluster.RunCLI("member", "transfer-leader", current.Address)
	pool := createFilledDatabase(t, current.Endpoint)
	w := startWriters(t, []*sql.DB{pool})
	finish := startUntilFailpoint(t, pool, failpointPath, statement)
	for _, address := range []string{previous.Address, current.Address} {
		cluster.RunCLI("member", "transfer-leader", address)
		w.waitForCommits(t, 50)
	}
	require.NoError(t, finish())
	w.stop()
	w.requireUpdates(t, pool)
	requireCompleteIndex(t, clustertest.Connect(t, previous.Endpoint, "d"), "k")
	require.Empty(t, cluster.Status().SchemaChanges)
	cluster.RunCLI("member", "check")
}
