package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/testenv/proxy"
)

func TestLatencyLevels(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		own          pingLatency
		isBusy       bool
		otherLatency time.Duration
		expected     healthLevel
	}{
		"fast":                      {pingLatency{median: 10 * ms, minimumRoundTrip: 5 * ms}, false, ms / 10, healthNormal},
		"throttled processor":       {pingLatency{median: 50 * ms, wakeDelay: 50 * ms}, false, ms, healthSlow},
		"throttled host":            {pingLatency{median: 200 * ms, wakeDelay: 90 * ms}, false, 30 * ms, healthNormal},
		"own work":                  {pingLatency{median: 300 * ms, wakeDelay: 90 * ms}, true, ms, healthNormal},
		"packet loss":               {pingLatency{median: 210 * ms}, false, ms, healthSlow},
		"delay while busy":          {pingLatency{median: 200 * ms, minimumRoundTrip: 200 * ms}, true, ms, healthSlow},
		"distant site":              {pingLatency{median: 31 * ms, minimumRoundTrip: 30 * ms}, false, 3 * ms, healthDistant},
		"all sites distant":         {pingLatency{median: 81 * ms, minimumRoundTrip: 80 * ms}, false, 30 * ms, healthNormal},
		"stall":                     {pingLatency{median: time.Second, pendingDuration: time.Second}, true, ms, healthStalled},
		"stall of all":              {pingLatency{median: time.Second, pendingDuration: time.Second}, false, 700 * ms, healthNormal},
		"other member without data": {pingLatency{median: time.Second, pendingDuration: time.Second}, false, 0, healthNormal},
	} {
		require.Equal(t, test.expected, classifyLatency(test.own, test.isBusy, test.otherLatency, defaultElectionTimeout), name)
	}
}

func TestPingMedianIsWeightedByTime(t *testing.T) {
	const fast, interval = time.Millisecond, 50 * time.Millisecond
	computeMedian := func(slow time.Duration, slowPeriod int) time.Duration {
		var history pingHistory
		now := time.Now()
		for count := 1; count <= 100; count++ {
			sample := pingSample{now, now.Add(interval), now.Add(interval), now.Add(interval + fast)}
			if count%slowPeriod == 0 {
				sample.endTime = sample.sendTime.Add(slow)
			}
			history.recordResponse(sample, 2*time.Second)
			now = sample.endTime
		}
		return history.summarize(0, 0).median
	}
	require.Equal(t, 200*time.Millisecond, computeMedian(200*time.Millisecond, 4), "a retransmission of each fourth ping")
	require.Equal(t, fast, computeMedian(800*time.Millisecond, 100), "one pause")
}

func TestHandoversBecomeRareIfEveryLeaderIsUnhealthy(t *testing.T) {
	backoff, now, leaderID := handoverBackoff{timeout: defaultElectionTimeout}, time.Now(), uint64(1)
	countHandovers := func(level healthLevel, duration time.Duration) (count int) {
		for endTime := now.Add(duration); now.Before(endTime); now = now.Add(time.Second) {
			if backoff.recordLeader(leaderID, level, now); level != healthNormal && backoff.allowsHandover(now) {
				count, leaderID = count+1, leaderID%3+1
			}
		}
		return count
	}
	require.Equal(t, 5, countHandovers(healthSlow, time.Hour))
	for range 3 {
		countHandovers(healthNormal, 10*time.Second)
		require.Equal(t, 1, countHandovers(healthSlow, time.Second), "a new fault after a healthy period")
	}
}

func TestReportCarriesTheHealth(t *testing.T) {
	const encoded = "\x02\x03\x09\x08\x01\x07\x08\x01\x02\x01\x06\x01\x02\x05"
	decoded, err := decodeFrame([]byte(encoded), 1, 2)
	require.NoError(t, err)
	require.Equal(t, health{healthSlow, 5}, decoded.control.report.health)
	require.Equal(t, encoded, string(encodeControlMessage(nil, decoded.control)))
}

// setPathCondition applies condition to the streams between first and second, in both directions.
func (c *testCluster) setPathCondition(first, second *testNode, condition proxy.Condition) {
	for _, link := range []*proxy.Proxy{first.proxies[slices.Index(c.nodes, second)], second.proxies[slices.Index(c.nodes, first)]} {
		link.SetCondition(proxy.ToTarget, condition)
		link.SetCondition(proxy.FromTarget, condition)
	}
}

func TestLeaderWithBadLinksHandsOver(t *testing.T) {
	t.Parallel()
	for name, condition := range map[string]proxy.Condition{"delay": {Delay: 100 * time.Millisecond}, "large packets": {MaxReadSize: 1200}} {
		t.Run(name, func(t *testing.T) {
			cluster := startTestCluster(t, 3, withDefaultElectionTimeout)
			leader, _ := cluster.waitForLeader(cluster.nodes...)
			cluster.waitUntil("the leader has a latency", func() bool { return leader.node().getHealth().quorumLatency > 0 })
			for _, follower := range cluster.listOthers(leader) {
				cluster.setPathCondition(leader, follower, condition)
			}
			cluster.waitForLeader(cluster.listOthers(leader)...)
			cluster.requireConverged(cluster.listOthers(leader)...)
		})
	}
}

func TestFollowerIgnoresReplicationAfterAStepDown(t *testing.T) {
	cluster := startTestCluster(t, 3, withDefaultElectionTimeout)
	cluster.writeValues(1, 100)
	cluster.requireConverged(cluster.nodes...)
	leader, term := cluster.waitForLeader(cluster.nodes...)
	follower := cluster.listOthers(leader)[0].node()
	hasForgottenLeader := func() bool {
		current := follower.views.load()
		return current.leaderID == 0 || current.term > term
	}
	// The leader continues, so its later messages arrive like those that a slow link has queued.
	leader.node().sendControlMessage(follower.Self().ID, controlMessage{kind: frameStepDown, term: term})
	cluster.waitUntil("the follower has received the step-down", hasForgottenLeader)
	cluster.writeValues(1, 100)
	cluster.requireStable("the follower does not return to the leader", hasForgottenLeader)
	require.NoError(t, leader.node().replica.Load().endLeadership(term))
	cluster.requireConverged(cluster.nodes...)
}

func TestLeaderStaysIfAllLinksAreSlow(t *testing.T) {
	cluster := startTestCluster(t, 3, func(node *testNode) { node.config.ElectionTimeout = 2 * defaultElectionTimeout })
	for index, node := range cluster.nodes {
		cluster.setPathCondition(node, cluster.nodes[(index+1)%3], proxy.Condition{Delay: 50 * time.Millisecond})
	}
	cluster.waitUntil("every node has measured the delay", func() bool {
		return !slices.ContainsFunc(cluster.nodes, func(node *testNode) bool { return node.node().getHealth().quorumLatency < 100*time.Millisecond })
	})
	cluster.requireLeaderAfterComparisons()
}
