package history

import (
	"fmt"
	"slices"
	"time"
)

// EventSchedule has one time in each second from Start, which is a Unix time. EventCount recurring events take these times in turn.
type EventSchedule struct{ Start, EventCount int64 }

// EventRun is a committed execution of an event.
type EventRun struct {
	EventIndex int64
	// Time is the Unix time of its start.
	Time       int64
	IsOnSource bool
	// SkipsMissedTimes is true on MySQL, where a run belongs to the latest scheduled time. Elsewhere it belongs to the earliest one without a run.
	SkipsMissedTimes bool
	// LateTime is the scheduled time for which the source had a one-time copy of the event during this run, or zero. One run belongs to it.
	LateTime int64
}

// CheckNoRepeatedRun requires a different scheduled time for each of runs, which are ordered by time, and no more than
// handoverCount changes between the source and the cluster.
func (s EventSchedule) CheckNoRepeatedRun(runs []EventRun, handoverCount int) error {
	nextTimes, isOnSource := map[int64]int64{}, true
	for _, run := range runs {
		scheduledTime := max(nextTimes[run.EventIndex], s.Start+run.EventIndex)
		if run.Time < scheduledTime {
			ownRuns := slices.DeleteFunc(slices.Clone(runs), func(other EventRun) bool { return other.EventIndex != run.EventIndex })
			return fmt.Errorf("event %d repeated a run: %+v precedes its next time, %d; its runs since %d are %v", run.EventIndex, run, scheduledTime, s.Start, ownRuns)
		}
		if run.SkipsMissedTimes && scheduledTime <= run.LateTime && run.LateTime <= run.Time {
			scheduledTime = run.LateTime
		} else if run.SkipsMissedTimes {
			scheduledTime = run.Time - (run.Time-scheduledTime)%s.EventCount
		}
		nextTimes[run.EventIndex] = scheduledTime + s.EventCount
		if run.IsOnSource != isOnSource {
			isOnSource = run.IsOnSource
			if handoverCount--; handoverCount < 0 {
				return fmt.Errorf("events ran on both sides: %+v", run)
			}
		}
	}
	return nil
}

// CheckNoMissingRun requires one of runs for each scheduled time between start and the last run, which must exist.
func (s EventSchedule) CheckNoMissingRun(runs []EventRun, start time.Time) error {
	pendingTimes, end := make([][]int64, s.EventCount), runs[len(runs)-1].Time
	for scheduledTime := max(start.Unix()+1, s.Start); scheduledTime <= end; scheduledTime++ {
		index := (scheduledTime - s.Start) % s.EventCount
		pendingTimes[index] = append(pendingTimes[index], scheduledTime)
	}
	for _, run := range runs {
		if pending := pendingTimes[run.EventIndex]; len(pending) > 0 && pending[0] <= run.Time {
			pendingTimes[run.EventIndex] = pending[1:]
		}
	}
	for index, pending := range pendingTimes {
		if len(pending) > 0 {
			return fmt.Errorf("event %d lacks %d runs between %d and %d", index, len(pending), start.Unix(), end)
		}
	}
	return nil
}
