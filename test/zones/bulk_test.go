package zones

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/clustertest"
	"github.com/transload/transload/internal/testenv/proxy"
)

// interposeZoneLinks returns a function that counts the bytes that have entered each zone.
func interposeZoneLinks(t *testing.T, cluster *clustertest.Cluster, zones []string) (countIncomingBytes func() map[string]int64) {
	type zoneLink struct {
		*proxy.Proxy
		fromZone, toZone string
	}
	var links []zoneLink
	for from, node := range cluster.Nodes {
		for to := range cluster.Nodes {
			if address := cluster.GetPeerAddress(to); zones[from] != zones[to] {
				links = append(links, zoneLink{proxy.Interpose(t, &address), zones[from], zones[to]})
				node.Arguments = append(node.Arguments, "--peer-route", cluster.GetPeerAddress(to)+"="+address)
			}
		}
	}
	return func() map[string]int64 {
		byteCounts := map[string]int64{}
		for _, link := range links {
			byteCounts[link.toZone] += link.GetByteCount(proxy.ToTarget)
			byteCounts[link.fromZone] += link.GetByteCount(proxy.FromTarget)
		}
		return byteCounts
	}
}

func TestLoadCrossesToEachZoneOnce(t *testing.T) {
	t.Parallel()
	const rowCount, rowSize = 128, 256 << 10
	upstream := clustertest.StartUpstream(t)
	createTable(t, upstream)
	pool, random, content := clustertest.Connect(t, upstream.Endpoint, ""), rand.NewChaCha8([32]byte{}), make([]byte, rowSize)
	for id := range rowCount {
		_, _ = random.Read(content)
		_, err := pool.ExecContext(t.Context(), "INSERT INTO d.t VALUES (?, ?)", id, content)
		require.NoError(t, err)
	}

	zones := []string{"a", "b", "b", "c", "c"}
	cluster := newCluster(t, zones, "--election-timeout=2s")
	countIncomingBytes := interposeZoneLinks(t, cluster, zones)
	cluster.StartNodes()
	cluster.RunCLI("member", "transfer-leader", cluster.Nodes[0].Address)
	// Zone b relays the files during the load, and zone c has a member that catches up later.
	require.NoError(t, cluster.Nodes[4].Kill(t.Context()))
	cluster.RunCLI("migrate", "start", "--source", upstream.FormatURL())
	cluster.RunCLI("migrate", "wait")
	requireRowCount(t, cluster.Nodes[3], rowCount)
	cluster.StartNodes()
	for _, node := range cluster.Nodes {
		requireRowCount(t, node, rowCount)
	}
	cluster.RunCLI("member", "check")

	byteCounts := countIncomingBytes()
	for zone, expected := range map[string]float64{"a": 0, "b": 1, "c": 1} {
		actual := float64(byteCounts[zone]) / (rowCount * rowSize)
		t.Logf("copies into zone %s: %.2f", zone, actual)
		assert.InDelta(t, expected, actual, 0.3, "copies into zone %s", zone)
	}
}
