package consensus

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/transport"
)

// Each member pings every other one on a stream of its own, so that no entry or file queues ahead of a ping.
const (
	pingService = "ping"
	// Every largePingPeriod-th ping fills an Ethernet frame, because a path may lose only such packets.
	largePingSize, largePingPeriod = 1500, 4
	// Pings follow each other at random times below these bounds, so that they do not synchronize with a periodic pause.
	maxLeaderPingInterval, maxFollowerPingInterval = 100 * time.Millisecond, 300 * time.Millisecond
	// These are relative to Node.getHealthTimeout.
	pingWindow      relativeDuration = 4
	pingStallPeriod relativeDuration = 2
	pingTimeout     relativeDuration = 6
)

// getHealthTimeout has a lower bound, because a shorter election timeout does not make a busy host's scheduler faster.
func (n *Node) getHealthTimeout() time.Duration {
	return max(n.config.ElectionTimeout, defaultElectionTimeout)
}

type pingSample struct {
	// The sample stands for the period from startTime to endTime. The ping was due at dueTime, and written at sendTime.
	startTime, dueTime, sendTime, endTime time.Time
}

// pingLatency summarizes the pings of one pingWindow. Its medians are weighted by time.
type pingLatency struct {
	// median is from the due time to the response, and wakeDelay to the write.
	median, wakeDelay time.Duration
	minimumRoundTrip  time.Duration
	// pendingDuration is how long the current ping has had no response while this process ran.
	pendingDuration time.Duration
}

// pingHistory has the recent pings of one peer. It is safe for concurrent use.
type pingHistory struct {
	mutex   sync.Mutex
	samples []pingSample
	// pendingTick is the tick count at the oldest ping without a response, or zero.
	pendingTick uint64
}

func (h *pingHistory) recordRequest(tickCount uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pendingTick = cmp.Or(h.pendingTick, tickCount)
}

func (h *pingHistory) recordResponse(sample pingSample, window time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples = append(slices.DeleteFunc(h.samples, func(old pingSample) bool { return sample.endTime.Sub(old.endTime) > window }), sample)
	if oldest, cutoff := &h.samples[0], sample.endTime.Add(-window); oldest.startTime.Before(cutoff) {
		oldest.startTime = cutoff
	}
	h.pendingTick = 0
}

func (h *pingHistory) reset() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples, h.pendingTick = nil, 0
}

// summarize returns a zero median if the peer has not responded.
func (h *pingHistory) summarize(tickCount uint64, tickInterval time.Duration) (summary pingLatency) {
	h.mutex.Lock()
	samples, pendingTick := slices.Clone(h.samples), h.pendingTick
	h.mutex.Unlock()
	if len(samples) == 0 {
		return summary
	}
	if pendingTick != 0 && tickCount > pendingTick {
		summary.pendingDuration = time.Duration(tickCount-pendingTick) * tickInterval
	}
	summary.median = max(summary.pendingDuration, computeQuantile(samples, 0.5, func(s pingSample) time.Duration { return s.endTime.Sub(s.dueTime) }))
	summary.wakeDelay = computeQuantile(samples, 0.5, func(s pingSample) time.Duration { return s.sendTime.Sub(s.dueTime) })
	summary.minimumRoundTrip = computeQuantile(samples, 0, func(s pingSample) time.Duration { return s.endTime.Sub(s.sendTime) })
	return summary
}

// computeQuantile weights each of samples, which it reorders, by its period. A lossy path delays few pings, but for most of the time.
func computeQuantile(samples []pingSample, quantile float64, getValue func(pingSample) time.Duration) time.Duration {
	slices.SortFunc(samples, func(a, b pingSample) int { return cmp.Compare(getValue(a), getValue(b)) })
	var remaining float64
	for _, sample := range samples {
		remaining += quantile * float64(sample.endTime.Sub(sample.startTime))
	}
	for _, sample := range samples {
		if remaining -= float64(sample.endTime.Sub(sample.startTime)); remaining <= 0 {
			return getValue(sample)
		}
	}
	return 0
}

func (n *Node) summarizePings(recipient *peer) pingLatency {
	return recipient.pings.summarize(n.reports.tickCount.Load(), n.config.ElectionTimeout/electionTickCount)
}

// IsStalled reports whether another member is unreachable, or has stopped responding to pings or to the large ones.
func (n *Node) IsStalled(memberID uint64) bool {
	running := n.replica.Load()
	if running == nil {
		return false
	}
	recipient := (*running.peers.Load())[memberID]
	return recipient != nil && (!n.IsReachable(memberID) || n.summarizePings(recipient).pendingDuration >= pingStallPeriod.scale(n.getHealthTimeout()))
}

// pingMember runs until ctx ends. A member that is down, or whose release lacks pingService, has no samples.
func (n *Node) pingMember(ctx context.Context, member Member, history *pingHistory) {
	for {
		if stream, err := n.transport.Dial(ctx, member.PeerAddress, n.buildHello(pingService, member.ID)); err == nil {
			n.sendPings(ctx, stream, history)
		} else {
			history.reset()
		}
		if poll.Sleep(ctx, n.getHealthTimeout()/2) != nil {
			return
		}
	}
}

func (n *Node) sendPings(ctx context.Context, stream net.Conn, history *pingHistory) {
	defer transport.CloseWhenDone(ctx, stream)()
	limited, buffer := transport.IdleLimitedStream{Stream: stream, Timeout: pingTimeout.scale(n.getHealthTimeout())}, make([]byte, largePingSize)
	for count := 0; ; count++ {
		payload, maxInterval := buffer[:1], maxFollowerPingInterval
		if count%largePingPeriod == 0 {
			payload = buffer
		}
		if n.views.load().role == RoleLeader {
			maxInterval = maxLeaderPingInterval
		}
		sample := pingSample{startTime: time.Now()}
		if sample.dueTime = sample.startTime.Add(rand.N(maxInterval)); poll.Sleep(ctx, time.Until(sample.dueTime)) != nil {
			return
		}
		sample.sendTime = time.Now()
		history.recordRequest(n.reports.tickCount.Load())
		if _, err := limited.Write(payload); err != nil {
			return
		}
		if _, err := io.ReadFull(limited, payload); err != nil {
			return
		}
		sample.endTime = time.Now()
		history.recordResponse(sample, pingWindow.scale(n.getHealthTimeout()))
	}
}

func servePings(ctx context.Context, _ transport.Hello, stream net.Conn) {
	defer transport.CloseWhenDone(ctx, stream)()
	_, _ = io.Copy(stream, stream) // The peer dials again.
}
