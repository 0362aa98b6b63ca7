package consensus

import (
	"maps"
	"time"
)

const (
	// readinessPeriod is how long a voter must be healthy and caught up before it receives leadership because of its zone.
	readinessPeriod relativeDuration = 10
	// Each recent loss of leadership doubles the voter's readinessPeriod, at most maximumLossCount times.
	maximumLossCount = 7
	// lossExpiry is the time without another loss after which a voter's losses no longer count.
	lossExpiry = 2 * readinessPeriod << maximumLossCount
)

// leaderHistory delays the return of leadership to a member that keeps losing it, whatever the cause. Every member keeps
// one, so that any successor applies the delay.
type leaderHistory struct {
	electionTimeout time.Duration
	leaderID        uint64
	losses          map[uint64]leadershipLosses
	// healthyTimes has the start of each member's current period of health.
	healthyTimes map[uint64]time.Time
}

type leadershipLosses struct {
	count    int
	lastTime time.Time
}

func newLeaderHistory(electionTimeout time.Duration) *leaderHistory {
	return &leaderHistory{electionTimeout: electionTimeout, losses: map[uint64]leadershipLosses{}}
}

// recordLeader counts a loss for the previous leader if leaderID, which may be zero, differs from it.
func (h *leaderHistory) recordLeader(leaderID uint64, now time.Time) {
	maps.DeleteFunc(h.losses, func(_ uint64, losses leadershipLosses) bool {
		return now.Sub(losses.lastTime) > lossExpiry.scale(h.electionTimeout)
	})
	if h.leaderID != leaderID && h.leaderID != 0 {
		h.recordLoss(h.leaderID, now)
	}
	h.leaderID = leaderID
}

func (h *leaderHistory) recordLoss(id uint64, now time.Time) {
	h.losses[id] = leadershipLosses{min(h.losses[id].count+1, maximumLossCount), now}
	delete(h.healthyTimes, id)
}

// recordHealth returns those of healthyIDs that have been healthy for their whole readiness period.
func (h *leaderHistory) recordHealth(healthyIDs []uint64, now time.Time) (readyIDs []uint64) {
	healthyTimes := map[uint64]time.Time{}
	for _, id := range healthyIDs {
		startTime, wasHealthy := h.healthyTimes[id]
		if !wasHealthy {
			startTime = now
		}
		if healthyTimes[id] = startTime; now.Sub(startTime) >= readinessPeriod.scale(h.electionTimeout)<<h.losses[id].count {
			readyIDs = append(readyIDs, id)
		}
	}
	h.healthyTimes = healthyTimes
	return readyIDs
}
