package clients

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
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

func TestLocalReadOnALaggingFollowerWaitsForAnAcknowledgedRevoke(t *testing.T) {
	t.Parallel()
	cluster := clustertest.New(t, 3)
	var directories []string
	for _, node := range cluster.Nodes {
		directories = append(directories, t.TempDir())
		node.Environment = append(node.Environment, failpoint.DirectoryVariable+"="+directories[len(directories)-1])
	}
	cluster.StartNodes()
	leader, follower := cluster.Leader(), cluster.Followers()[0]
	user, database := createUser(t, follower.Endpoint, "caching_sha2_password"), createDatabase(t, leader.Endpoint, "CREATE TABLE t (a INT)")
	root := connect(t, leader.Endpoint, database)
	root.execute("GRANT SELECT ON t TO " + user.User)
	reader := connect(t, user, database)
	reader.execute("SET transload_read_consistency = 'local'", "SELECT * FROM t")

	failpointPath := filepath.Join(directories[slices.Index(cluster.Nodes, follower)], "before-apply")
	require.NoError(t, os.WriteFile(failpointPath+".new", []byte(failpoint.WaitAction), 0o600))
	require.NoError(t, os.Rename(failpointPath+".new", failpointPath))
	root.execute("INSERT INTO t VALUES (1)")
	clustertest.WaitUntil(t, func() error {
		_, err := os.Stat(failpointPath + failpoint.WaitingSuffix)
		return err
	})
	reader.requireRows("0", "SELECT COUNT(*) FROM t")
	root.execute("REVOKE SELECT ON t FROM " + user.User)
	result := reader.start("SELECT a FROM t")
	// This login waits a second for the follower's accounts, in which a read that does not wait has ended.
	connect(t, follower.Endpoint, "")
	require.NoError(t, os.Remove(failpointPath+failpoint.WaitingSuffix))
	requireErrorNumber(t, 1142, <-result, "a local read after the REVOKE")
}
