package clients

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestPluginWithoutAPasswordExpiresTheAccount(t *testing.T) {
	t.Parallel()
	endpoint := clustertest.Start(t, 1).Leader().Endpoint
	root := connect(t, endpoint, "")
	endpoint.User, endpoint.Password = "u", ""
	root.execute("CREATE USER u IDENTIFIED WITH caching_sha2_password")
	connect(t, endpoint, "").execute("SELECT 1")
	root.execute("ALTER USER u IDENTIFIED WITH caching_sha2_password PASSWORD EXPIRE NEVER")
	requireErrorNumber(t, 1862, openPool(t, endpoint, "").PingContext(t.Context()), "a login without a password")
	root.execute("ALTER USER u IDENTIFIED WITH caching_sha2_password AS ''")
	connect(t, endpoint, "").execute("SELECT 1")
}

func TestGrantsListDynamicPrivilegesAfterAPartialRevoke(t *testing.T) {
	t.Parallel()
	root := connect(t, clustertest.Start(t, 1).Leader().Endpoint, "")
	root.execute("CREATE USER u", "GRANT ALL ON *.* TO u", "REVOKE FILE ON *.* FROM u")
	require.Contains(t, root.query("SHOW GRANTS FOR u"), "SYSTEM_USER,SYSTEM_VARIABLES_ADMIN")
}

// startWithFollowerToStall returns a new cluster, one of its followers, and a function that stops its apply at an entry that write commits.
func startWithFollowerToStall(t *testing.T) (cluster *clustertest.Cluster, follower *localcluster.Process, stall func(write func()) (resume func())) {
	cluster = clustertest.New(t, 3)
	var directories []string
	for _, node := range cluster.Nodes {
		directories = append(directories, t.TempDir())
		node.Environment = append(node.Environment, failpoint.DirectoryVariable+"="+directories[len(directories)-1])
	}
	cluster.StartNodes()
	follower = cluster.Followers()[0]
	failpointPath := filepath.Join(directories[slices.Index(cluster.Nodes, follower)], "before-apply")
	return cluster, follower, func(write func()) func() {
		require.NoError(t, os.WriteFile(failpointPath+".new", []byte(failpoint.WaitAction), 0o600))
		require.NoError(t, os.Rename(failpointPath+".new", failpointPath))
		write()
		clustertest.WaitUntil(t, func() error {
			_, err := os.Stat(failpointPath + failpoint.WaitingSuffix)
			return err
		})
		return func() { require.NoError(t, os.Remove(failpointPath+failpoint.WaitingSuffix)) }
	}
}

func TestLocalReadOnALaggingFollowerWaitsForAnAcknowledgedRevoke(t *testing.T) {
	t.Parallel()
	cluster, follower, stall := startWithFollowerToStall(t)
	leader := cluster.Leader()
	user, database := createUser(t, follower.Endpoint, "caching_sha2_password"), createDatabase(t, leader.Endpoint, "CREATE TABLE t (a INT)")
	root := connect(t, leader.Endpoint, database)
	root.execute("GRANT SELECT ON t TO " + user.User)
	reader := connect(t, user, database)
	reader.execute("SET transload_read_consistency = 'local'", "SELECT * FROM t")

	resume := stall(func() { root.execute("INSERT INTO t VALUES (1)") })
	reader.requireRows("0", "SELECT COUNT(*) FROM t")
	root.execute("REVOKE SELECT ON t FROM " + user.User)
	result := reader.start("SELECT a FROM t")
	// This login waits a second for the follower's accounts, in which a read that does not wait has ended.
	connect(t, follower.Endpoint, "")
	resume()
	requireErrorNumber(t, 1142, <-result, "a local read after the REVOKE")
}

func TestReadsOfATransactionOnALaggingFollower(t *testing.T) {
	t.Parallel()
	cluster, follower, stall := startWithFollowerToStall(t)
	leader := cluster.Leader()
	user, database := createUser(t, follower.Endpoint, "caching_sha2_password"), createDatabase(t, leader.Endpoint, "CREATE TABLE t (a INT)", "CREATE TABLE unread (a INT)")
	writer := connect(t, leader.Endpoint, database)
	writer.execute("GRANT SELECT ON t TO " + user.User)
	root, reader := connect(t, follower.Endpoint, database), connect(t, user, database)
	for _, session := range []client{root, reader} {
		session.execute("BEGIN", "SELECT * FROM t")
		connect(t, follower.Endpoint, database).execute("SELECT * FROM t") // The follower then has the snapshot's index.
		session.execute("SELECT * FROM t")
	}
	defer stall(func() { writer.execute("INSERT INTO t VALUES (1)") })()

	// A read that asked for a read index would time out, and then be forwarded.
	const forwardedMetric = "transload_sql_forwarded_statements_total"
	forwardedCount := cluster.ReadMetric(follower, forwardedMetric)
	root.requireRows("0", "SELECT COUNT(*) FROM t")
	require.Equal(t, forwardedCount, cluster.ReadMetric(follower, forwardedMetric))
	reader.requireRows("0", "SELECT COUNT(*) FROM t")
	require.Equal(t, forwardedCount+1, cluster.ReadMetric(follower, forwardedMetric), "only root may read without a quorum")

	root.requireRows("0", "SELECT COUNT(*) FROM unread")
	require.Equal(t, forwardedCount+2, cluster.ReadMetric(follower, forwardedMetric), "the first read of a table needs the current catalog")

	writer.execute("CREATE TABLE u (a INT)")
	root.requireError(1412, "SELECT * FROM u")
	root.requireRows("3", "SELECT COUNT(*) FROM information_schema.tables WHERE table_schema = DATABASE()")
	writer.execute("REVOKE SELECT ON t FROM " + user.User)
	reader.requireError(1142, "SELECT * FROM t")
}

func TestTransactionOnALaggingFollowerSeesAcknowledgedDDL(t *testing.T) {
	t.Parallel()
	cluster, follower, stall := startWithFollowerToStall(t)
	leader := cluster.Leader()
	database := createDatabase(t, leader.Endpoint, "CREATE TABLE t (a INT)", "CREATE TABLE dropped (a INT)", "CREATE TABLE truncated (a INT)")
	writer := connect(t, leader.Endpoint, database)
	readers := []client{connect(t, follower.Endpoint, database), connect(t, follower.Endpoint, database)}
	for _, reader := range readers {
		reader.execute("BEGIN", "SELECT * FROM t")
		connect(t, follower.Endpoint, database).execute("SELECT * FROM t") // The follower then has the snapshot's index.
		reader.execute("SELECT * FROM t")
	}
	resume := stall(func() { writer.execute("INSERT INTO t VALUES (1)") })
	writer.execute("DROP TABLE dropped", "TRUNCATE truncated")

	droppedResult, truncatedResult := readers[0].start("SELECT * FROM dropped"), readers[1].start("SELECT * FROM truncated")
	// This login waits a second for the follower's accounts, in which both reads are planned with its outdated catalog.
	connect(t, follower.Endpoint, "")
	resume()
	requireErrorNumber(t, 1146, <-droppedResult, "a read after the DROP")
	requireErrorNumber(t, 1412, <-truncatedResult, "a read after the TRUNCATE")
}
