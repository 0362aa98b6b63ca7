package consensus

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/transload/transload/internal/base/diskspace"
	"github.com/transload/transload/internal/base/poll"
)

// Each member measures how long a quorum takes to respond to its pings, which includes its own wait for a processor. It compares that
// with the best latency that another voter reports, so slowness that all share changes nothing. See journal/health-by-comparison.md.

// healthLevel says how much worse than another voter a member would lead.
type healthLevel uint64

const (
	healthNormal healthLevel = iota
	// healthDistant yields to a zone preference, and to work that a handover would disturb.
	healthDistant
	healthSlow
	// healthStalled cannot even transfer the leadership.
	healthStalled
)

const (
	// The latencies below which a member is normal, as divisors of Node.getHealthTimeout: 16, 31 and 166 ms by default.
	distantRoundTripDivisor, slowWakeDivisor, slowLatencyDivisor = 32, 16, 3
	// The least ratios of a member's latency to the best one.
	distantFactor, slowFactor = 4, 8
	// A process that uses busyProcessorShare of its processors may be slow through its own work, which a successor would inherit.
	busyProcessorShare = 0.25
	// confirmationPeriod is how long a level other than healthStalled must last before it counts.
	confirmationPeriod relativeDuration = 2
	// A level that a leader has had is forgotten after recoveryPeriod.
	recoveryPeriod relativeDuration = 10
	// The successor of an unhealthy leader keeps leading for firstLeadershipDuration if it is unhealthy too. Each further one in a row
	// multiplies that by four, up to maxLeadershipDuration.
	firstLeadershipDuration, maxLeadershipDuration relativeDuration = 60, 3840
)

// health is part of a report.
type health struct {
	level healthLevel
	// quorumLatency is zero if it is unknown.
	quorumLatency time.Duration
}

// classifyLatency returns the level of a member with the latency own, beside a voter that reports otherLatency.
func classifyLatency(own pingLatency, isBusy bool, otherLatency, timeout time.Duration) healthLevel {
	slowLatency := max(timeout/slowLatencyDivisor, slowFactor*otherLatency)
	switch {
	case otherLatency == 0:
		return healthNormal
	case own.pendingDuration >= max(pingStallPeriod.scale(timeout), slowLatency):
		return healthStalled
	case own.minimumRoundTrip >= slowLatency, !isBusy && (own.median >= slowLatency || own.wakeDelay >= max(timeout/slowWakeDivisor, slowFactor*otherLatency)):
		return healthSlow
	case own.minimumRoundTrip >= max(timeout/distantRoundTripDivisor, distantFactor*otherLatency):
		return healthDistant
	}
	return healthNormal
}

// measureQuorumLatency returns the latency of the slowest voter of the fastest quorum, or zero.
func (r *replica) measureQuorumLatency(current *view) pingLatency {
	var latencies []pingLatency
	for id, recipient := range *r.peers.Load() {
		if latency := r.node.summarizePings(recipient); latency.median > 0 && current.configuration.IsVoter(id) {
			latencies = append(latencies, latency)
		}
	}
	slices.SortFunc(latencies, func(a, b pingLatency) int { return cmp.Compare(a.median, b.median) })
	if index := current.configuration.Quorum() - 2; index >= 0 && index < len(latencies) {
		return latencies[index]
	}
	return pingLatency{}
}

// processorMeter has the processor time of this process at recent moments.
type processorMeter struct {
	processorCount int
	readings       []processorReading
}

type processorReading struct {
	readTime time.Time
	usage    time.Duration
}

// measureShare returns the share of the processors that the process has used in about the last window.
func (m *processorMeter) measureShare(window time.Duration) float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	last := processorReading{time.Now(), time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	m.readings = append(m.readings, last)
	first := m.readings[0]
	m.readings = slices.DeleteFunc(m.readings, func(old processorReading) bool { return last.readTime.Sub(old.readTime) > window })
	return float64(last.usage-first.usage) / float64(max(1, last.readTime.Sub(first.readTime))) / float64(m.processorCount)
}

// handoverBackoff limits the handovers if every leader becomes unhealthy. Each member keeps one.
type handoverBackoff struct {
	timeout                   time.Duration
	leaderID                  uint64
	changeTime, unhealthyTime time.Time
	leadershipDuration        relativeDuration
}

func (b *handoverBackoff) recordLeader(leaderID uint64, level healthLevel, now time.Time) {
	hasChanged := leaderID != raft.None && leaderID != b.leaderID
	if now.Sub(b.unhealthyTime) > recoveryPeriod.scale(b.timeout) {
		b.leadershipDuration = 0
	} else if hasChanged {
		b.leadershipDuration = min(max(firstLeadershipDuration, 4*b.leadershipDuration), maxLeadershipDuration)
	}
	if hasChanged {
		b.leaderID, b.changeTime = leaderID, now
	}
	if level != healthNormal {
		b.unhealthyTime = now
	}
}

func (b *handoverBackoff) allowsHandover(now time.Time) bool {
	return now.Sub(b.changeTime) >= b.leadershipDuration.scale(b.timeout)
}

// healthAssessment is the result of one check of monitorHealth.
type healthAssessment struct {
	health
	term uint64
	// schedulingDelay is the part of quorumLatency that distance does not explain.
	schedulingDelay time.Duration
	// successorIDs are the voters beside which this node has its level. It is empty while a handover is not allowed.
	successorIDs []uint64
}

func (n *Node) getHealth() healthAssessment {
	if assessment := n.health.Load(); assessment != nil {
		return *assessment
	}
	return healthAssessment{}
}

func (r *replica) monitorHealth() error {
	node, timeout := r.node, r.node.getHealthTimeout()
	defer node.health.Store(nil)
	meter, backoff, normalTime := processorMeter{processorCount: runtime.GOMAXPROCS(0)}, handoverBackoff{timeout: timeout}, time.Now()
	for poll.Sleep(r.ctx, timeout/5) == nil {
		current, now := node.views.load(), time.Now()
		next := r.assessHealth(current, meter.measureShare(confirmationPeriod.scale(timeout)) >= busyProcessorShare)
		if next.level == healthNormal {
			normalTime = now
		}
		if next.level != healthStalled && now.Sub(normalTime) < confirmationPeriod.scale(timeout) {
			next.level = healthNormal
		}
		// A leader hands over before it reports its level, so the previous leader's report counts as well.
		for _, leaderID := range []uint64{backoff.leaderID, current.leaderID} {
			leader, _ := node.loadReport(leaderID)
			if leaderID == r.id {
				leader.health = next.health
			}
			backoff.recordLeader(leaderID, leader.health.level, now)
		}
		if next.level == healthNormal || next.level != healthStalled && !backoff.allowsHandover(now) {
			next.successorIDs = nil
		}
		if node.health.Store(&next); len(next.successorIDs) > 0 {
			notify(r.wakeHandover)
		}
	}
	return nil
}

func (r *replica) assessHealth(current *view, isBusy bool) healthAssessment {
	latency, timeout := r.measureQuorumLatency(current), r.node.getHealthTimeout()
	assessment := healthAssessment{health: health{quorumLatency: latency.median}, term: current.term, schedulingDelay: latency.median - latency.minimumRoundTrip}
	for _, other := range r.node.listReachablePeers() {
		if other.Learner || other.health.level >= healthSlow || time.Since(other.receiveTime) > timeout {
			continue
		}
		if level := classifyLatency(latency, isBusy, other.health.quorumLatency, timeout); level > assessment.level {
			assessment.level, assessment.successorIDs = level, []uint64{other.ID}
		} else if level == assessment.level {
			assessment.successorIDs = append(assessment.successorIDs, other.ID)
		}
	}
	return assessment
}

// handOverWhileUnhealthy acts on the assessments of monitorHealth, which must continue meanwhile.
func (r *replica) handOverWhileUnhealthy() error {
	for retryTime := time.Now(); ; {
		select {
		case <-r.wakeHandover:
		case <-r.ctx.Done():
			return nil
		}
		current, assessment := r.node.views.load(), r.node.getHealth()
		if current.role != RoleLeader || current.term != assessment.term || assessment.level == healthDistant && time.Now().Before(retryTime) {
			continue
		}
		if err := r.handOver(current, assessment); err != nil && current.leadership.Err() == nil {
			r.node.logger.Info("postponing the handover to a closer member", "cause", err)
			retryTime = time.Now().Add(firstLeadershipDuration.scale(r.node.getHealthTimeout()))
		}
	}
}

// handOver ends the leadership of a slow or stalled node even if no transfer succeeds.
func (r *replica) handOver(current *view, assessment healthAssessment) error {
	node, isOptional := r.node, assessment.level == healthDistant
	var successor uint64
	err := r.runInLoop(current.leadership, func() {
		successor = r.selectSuccessor(func(voter Member) bool {
			last, _ := node.loadReport(voter.ID)
			isNoWorse := !last.isServingDelta && last.diskLevel == diskspace.LevelUnconstrained && r.configuration.GetZoneRank(voter.Zone) <= r.configuration.GetZoneRank(node.config.Zone)
			return slices.Contains(assessment.successorIDs, voter.ID) && (isNoWorse || !isOptional)
		})
	})
	if err != nil || len(assessment.successorIDs) == 0 || successor == raft.None && assessment.level != healthStalled || isOptional && node.hasRecentBulkFile() {
		return err
	}
	ctx, endAttempt := context.WithCancel(r.ctx)
	defer endAttempt()
	if isOptional {
		member, _ := current.configuration.FindByID(successor)
		if err := node.prepareOptionalTransfer(ctx, current, member); err != nil {
			return err
		}
		node.logger.Info("handing leadership over to a member that is closer to a quorum", "quorum_latency", assessment.quorumLatency)
		return node.transferLeadership(ctx, successor)
	}
	node.logger.Warn("handing leadership over, because this node's processor or links are much slower than a quorum's", "quorum_latency", assessment.quorumLatency)
	if assessment.level == healthSlow {
		// The transactions are as slow as the node, so a wait for them would only prolong the outage.
		_ = node.transferLeadershipNow(ctx, successor)
	}
	return r.endLeadership(current.term)
}

// endLeadership steps down in term. Unlike after a transfer, the followers then wait for no response of this node.
func (r *replica) endLeadership(term uint64) error {
	return r.runInLoop(r.ctx, func() {
		if r.status.RaftState == raft.StateLeader && r.status.GetTerm() == term {
			r.stepDown()
		}
	})
}
