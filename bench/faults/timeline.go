package main

import (
	"slices"
	"time"

	"github.com/transload/transload/internal/testenv/workload"
)

const (
	sampleInterval = 100 * time.Millisecond
	// rateWindow is the period over which a rate is measured after a fault.
	rateWindow       = 2 * time.Second
	recoveryFraction = 0.9
)

// progress is an amount of completed work.
type progress struct {
	endTime time.Time
	amount  int64
}

// timeline is sorted by endTime.
type timeline []progress

func listCommits(history workload.History) (commits timeline) {
	for _, record := range history {
		if record.Outcome == workload.Acknowledged {
			commits = append(commits, progress{record.End, 1})
		}
	}
	return commits.sortByTime()
}

func (t timeline) sortByTime() timeline {
	slices.SortFunc(t, func(a, b progress) int { return a.endTime.Compare(b.endTime) })
	return t
}

func (t timeline) selectPeriod(startTime, endTime time.Time) timeline {
	findIndex := func(target time.Time) int {
		index, _ := slices.BinarySearchFunc(t, target, func(p progress, target time.Time) int { return p.endTime.Compare(target) })
		return index
	}
	return t[findIndex(startTime):findIndex(endTime)]
}

func (t timeline) computeRate(startTime, endTime time.Time) float64 {
	var amount int64
	for _, p := range t.selectPeriod(startTime, endTime) {
		amount += p.amount
	}
	return float64(amount) / endTime.Sub(startTime).Seconds()
}

func (t timeline) findLongestGap(startTime, endTime time.Time) (gap time.Duration) {
	previousTime := startTime
	for _, p := range t.selectPeriod(startTime, endTime) {
		gap, previousTime = max(gap, p.endTime.Sub(previousTime)), p.endTime
	}
	return max(gap, endTime.Sub(previousTime))
}

// findRecoveryTime returns the first time after startTime from which both the next rateWindow and the rest of the period have
// recoveryFraction of baseRate. The window must have no long gap, which the clients' backlog could hide.
func (t timeline) findRecoveryTime(startTime, endTime time.Time, baseRate float64) (duration time.Duration, hasRecovered bool) {
	for from := startTime; endTime.Sub(from) >= rateWindow; from = from.Add(sampleInterval) {
		to := from.Add(rateWindow)
		if min(t.computeRate(from, to), t.computeRate(from, endTime)) >= recoveryFraction*baseRate && t.findLongestGap(from, to) < rateWindow/4 {
			return t.selectPeriod(from, to)[0].endTime.Sub(startTime), true
		}
	}
	return 0, false
}
