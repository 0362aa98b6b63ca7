package operations

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
)

func TestFollowersReadTheLeadersWorkingSetWithoutAClient(t *testing.T) {
	t.Parallel()
	const rowCount = 300
	cluster := clustertest.Start(t, 3)
	leader := clustertest.Connect(t, cluster.Leader().Endpoint, "")
	follower := cluster.Followers()[0]
	metricsURL := "http://" + cluster.GetHTTPAddress(slices.Index(cluster.Nodes, follower)) + "/metrics"
	countReadBlocks := func() float64 {
		_, metrics := fetchURL(t, metricsURL)
		count, err := strconv.ParseFloat(regexp.MustCompile(`\ntransload_storage_block_cache_misses_total (.*)`).FindStringSubmatch(metrics)[1], 64)
		require.NoError(t, err)
		return count
	}
	// The follower may already repeat the lookups of the INSERT, after which it needs no further block.
	expectedCount := countReadBlocks() + rowCount/8
	clustertest.Execute(t, leader, "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, payload BLOB)", fmt.Sprintf(
		"INSERT INTO d.t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) "+
			"SELECT i, CONCAT(RANDOM_BYTES(1000), RANDOM_BYTES(1000), RANDOM_BYTES(1000), RANDOM_BYTES(1000)) FROM n", rowCount))
	// The checkpoint of a backup moves the rows to an sstable.
	clustertest.RunCLI(t, "backup", "--cluster", follower.Address, "--output", t.TempDir())
	clustertest.WaitUntil(t, func() error {
		for id := range rowCount {
			clustertest.Execute(t, leader, fmt.Sprint("SELECT LENGTH(payload) FROM d.t WHERE id = ", id))
		}
		if actualCount := countReadBlocks(); actualCount < expectedCount {
			return fmt.Errorf("blocks read by the follower: expected %.0f, actual %.0f", expectedCount, actualCount)
		}
		return nil
	})
}
