package operations

import (
	"encoding/json"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestHealthChecksAndMetricsFollowTheCluster(t *testing.T) {
	t.Parallel()
	archiveDirectory := t.TempDir()
	upstream, cluster := clustertest.StartUpstream(t), clustertest.Start(t, 3)
	startTraffic(t, upstream.Endpoint).Stop()
	cluster.RunCLI("migrate", "start", "--source", upstream.FormatURL())
	cluster.RunCLI("migrate", "wait")
	cluster.RunCLI("archive", "enable", "--to", archiveDirectory)
	leaderIndex := slices.Index(cluster.Nodes, cluster.Leader())
	followerIndex := (leaderIndex + 1) % 3
	requireResponse := func(nodeIndex int, path string, expectedCode int) string {
		t.Helper()
		code, body := fetchURL(t, "http://"+cluster.GetHTTPAddress(nodeIndex)+path)
		require.Equal(t, expectedCode, code, "%s: %s", path, body)
		require.NotContains(t, body, clustertest.Password)
		return body
	}
	requireResponse(leaderIndex, "/health/leader", http.StatusOK)
	requireResponse(followerIndex, "/health/leader", http.StatusServiceUnavailable)
	requireResponse(followerIndex, "/health/ready", http.StatusOK)
	requireResponse(followerIndex, "/health/cutover", http.StatusServiceUnavailable)
	require.Contains(t, requireResponse(followerIndex, "/status.json", http.StatusOK), "lag_seconds", "a follower shows the leader's measurements")

	metrics := requireResponse(leaderIndex, "/metrics", http.StatusOK)
	require.Contains(t, metrics, `transload_migration_phase{phase="following"} 1`)
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`transload_\w+`).FindAllString(string(rules), -1) {
		if name != "transload_reverse_stream_running" { // It needs real MySQL as the source.
			require.Regexp(t, "\n"+name+"[ {]", metrics)
		}
	}
	dashboard, err := os.ReadFile("../../deploy/grafana-dashboard.json")
	require.NoError(t, err)
	require.True(t, json.Valid(dashboard))
	for _, name := range regexp.MustCompile(`transload_\w+`).FindAllString(string(dashboard), -1) {
		require.Regexp(t, "\n"+name+"[ {]", metrics)
	}
	for _, name := range []string{"raft_log_sync_duration_seconds_count", "storage_memtable_bytes"} {
		require.Regexp(t, "\ntransload_"+name+" [1-9]", metrics)
	}

	cluster.RunCLI("migrate", "cutover")
	requireResponse(followerIndex, "/health/cutover", http.StatusOK)
	for index, node := range cluster.Nodes {
		if index != followerIndex {
			require.NoError(t, node.Kill(t.Context()))
		}
		log, err := os.ReadFile(node.LogPath())
		require.NoError(t, err)
		require.NotContains(t, string(log), clustertest.Password)
	}
	requireResponse(followerIndex, "/health/ready", http.StatusServiceUnavailable)
	requireResponse(followerIndex, "/health/live", http.StatusOK)
}
