package stream

// The policy judges intervals of policyInterval. See journal/catch-up.md.
const (
	// automaticConnectionCount compressed connections carry more than a leader with 8 cores applies.
	automaticConnectionCount = 4
	// maxSingleRate, in bytes per second, is where more connections could gain too little for the source's processor time.
	maxSingleRate = 400e6
	// minWaitShare is the share of its time that the reader waits for the source, if the source or the link is the bottleneck.
	minWaitShare = 0.8
	// minBacklogSeconds covers the start of the connections, each of which searches a binlog file.
	minBacklogSeconds = 4
	// minGain is the rate, relative to one connection, that more must reach in the mean of gainIntervalCount intervals.
	minGain           = 1.15
	gainIntervalCount = 5
	// maxUnhealthyCount consecutive intervals halve the connections. One slow interval is as common without them.
	maxUnhealthyCount = 2
	// A probe of several connections that was withdrawn is repeated after a number of intervals that doubles between these.
	minProbeDelay = 5
	maxProbeDelay = 300
)

// readSample describes one interval of the read stage.
type readSample struct {
	connectionCount           int
	bytesPerSecond, waitShare float64
	// backlogSeconds is the time that the unread transactions would take at this interval's rate.
	backlogSeconds float64
}

// connectionPolicy decides when a stream on one connection tries several.
type connectionPolicy struct {
	probeDelay, remainingDelay int
}

// shouldStartProbe takes a sample of one connection.
func (p *connectionPolicy) shouldStartProbe(sample readSample) bool {
	p.remainingDelay--
	return p.remainingDelay < 0 && sample.waitShare >= minWaitShare && sample.backlogSeconds >= minBacklogSeconds && sample.bytesPerSecond < maxSingleRate
}

// finishProbe delays the next probe, unless this one lasted long enough to have been useful.
func (p *connectionPolicy) finishProbe(finished *probe) {
	if finished.intervalCount > 4*gainIntervalCount {
		p.probeDelay = 0
	} else {
		p.probeDelay = min(max(2*p.probeDelay, minProbeDelay), maxProbeDelay)
	}
	p.remainingDelay = p.probeDelay
}

// probe is one period on several connections. It lasts while they are faster than one, and the source's application is healthy.
type probe struct {
	singleRate                    float64
	recentRates                   [gainIntervalCount]float64
	intervalCount, unhealthyCount int
}

// selectConnectionCount returns the count after sample, and the reason if that is lower than before.
func (t *probe) selectConnectionCount(sample readSample, isHealthy bool) (count int, reason string) {
	t.recentRates[t.intervalCount%gainIntervalCount] = sample.bytesPerSecond
	t.intervalCount++
	if t.unhealthyCount++; isHealthy {
		t.unhealthyCount = 0
	}
	var meanRate float64
	for _, rate := range t.recentRates {
		meanRate += rate / gainIntervalCount
	}
	switch {
	case t.unhealthyCount == maxUnhealthyCount:
		t.unhealthyCount, t.intervalCount = 0, 0
		return max(sample.connectionCount/2, 1), "the source's application is slower"
	case t.intervalCount > gainIntervalCount && meanRate < minGain*t.singleRate: // The first interval has the start of the connections.
		return 1, "more are not faster"
	default:
		return sample.connectionCount, ""
	}
}
