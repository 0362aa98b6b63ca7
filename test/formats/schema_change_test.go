package formats

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// indexBuildStatement is unfinished in the fixtures from entry version 10 on.
const indexBuildStatement = "CREATE INDEX by_points ON shop.scores (points)"

// interruptIndexBuild blocks indexBuildStatement after its scan until server is killed, and then executes write.
func interruptIndexBuild(t *testing.T, server *localcluster.Process, write string) {
	failpointPath := filepath.Join(t.TempDir(), "schema-change-before-checkpoint")
	require.NoError(t, os.WriteFile(failpointPath, []byte(failpoint.WaitAction), 0o600))
	server.Environment = append(server.Environment, failpoint.DirectoryVariable+"="+filepath.Dir(failpointPath))
	clustertest.Restart(t, server)
	pool := clustertest.Connect(t, server.Endpoint, "")
	go func() { _ = sqlclient.Execute(t.Context(), pool, indexBuildStatement) }()
	clustertest.WaitUntil(t, func() error {
		_, err := os.Stat(failpointPath + failpoint.WaitingSuffix)
		return err
	})
	clustertest.Execute(t, pool, write)
}

func continueIndexBuild(t *testing.T, server *localcluster.Process) {
	pool := clustertest.Connect(t, server.Endpoint, "")
	clustertest.Execute(t, pool, indexBuildStatement)
	actual, err := sqlclient.QueryColumn(t.Context(), pool, "SELECT CONCAT(points, ':', id) FROM shop.scores FORCE INDEX (by_points) WHERE points > 0")
	require.NoError(t, err)
	require.Equal(t, []string{"20:2", "30:1"}, actual)
}
