package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/secret"
	"github.com/transload/transload/internal/cli/localcluster"
	"github.com/transload/transload/internal/testenv/clustertest"
)

// startWithoutInit starts nodes and returns once each reports its status.
func startWithoutInit(t *testing.T, nodes ...*localcluster.Process) {
	for _, node := range nodes {
		_, err := secret.ReadOrGenerate(node.Arguments[slices.Index(node.Arguments, "--peer-secret-file")+1])
		require.NoError(t, err)
		require.NoError(t, node.Start(t.Context()))
		clustertest.WaitUntil(t, func() error {
			_, err := clustertest.TryCLI(t, "status", "--cluster", node.Address)
			return err
		})
	}
}

func TestInitFoundsOneClusterOnce(t *testing.T) {
	t.Parallel()
	cluster := clustertest.New(t, 3)
	requireCLIFailure(t, "waiting for a node to start", "init", "--timeout=200ms", "--cluster", cluster.FormatAddresses())
	startWithoutInit(t, cluster.Nodes[:2]...)
	requireCLIFailure(t, cluster.GetPeerAddress(2), "init", "--timeout=5s", "--cluster", cluster.FormatAddresses())
	require.Contains(t, cluster.RunCLI("status"), "transload init")
	require.Contains(t, cluster.Nodes[0].ReadLogTail(), "transload init")
	passwordPath := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(passwordPath, []byte("incorrect"), 0o600))
	requireCLIFailure(t, "Access denied", "init", "--password-file", passwordPath, "--cluster", cluster.FormatAddresses())

	require.NoError(t, cluster.Nodes[2].Start(t.Context()))
	founded := regexp.MustCompile(`Founded cluster (\w+)`).FindStringSubmatch(clustertest.RunCLI(t, "init", "--cluster", cluster.Nodes[2].Address))
	require.NotNil(t, founded)
	for _, node := range cluster.Nodes {
		require.NoError(t, node.WaitUntilServing(clustertest.NewContext(t)))
		require.Contains(t, clustertest.RunCLI(t, "init", "--cluster", node.Address), "Cluster "+founded[1]+" already exists, and nothing was changed")
	}
}

func TestInitRejectsNodesThatWouldFoundDifferentClusters(t *testing.T) {
	t.Parallel()
	first, second := clustertest.New(t, 1), clustertest.New(t, 1)
	startWithoutInit(t, first.Nodes[0], second.Nodes[0])
	requireCLIFailure(t, "different clusters", "init", "--cluster", first.FormatAddresses()+","+second.FormatAddresses())
	first.RunCLI("init")
	second.RunCLI("init")
	requireCLIFailure(t, "belong to different clusters", "init", "--cluster", first.FormatAddresses()+","+second.FormatAddresses())
}
