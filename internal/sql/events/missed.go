package events

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/statemachine"
)

// FindMissedTime returns the last time of a recurring schedule that is later than after, and not later than now.
func FindMissedTime(schedule *catalog.Schedule, after, now int64) (last int64, exists bool) {
	for next, hasNext := findNextTime(schedule, after); hasNext && next <= now; next, hasNext = findNextTime(schedule, next) {
		last, exists = next, true
	}
	return last, exists
}

// HasLaterTime reports whether a recurring schedule has a time that is later than after.
func HasLaterTime(schedule *catalog.Schedule, after int64) bool {
	_, exists := findNextTime(schedule, after)
	return exists
}

// FindCommittedCursor returns a time after which no run of event has committed anything.
func FindCommittedCursor(state *statemachine.State, event *catalog.Object) (int64, error) {
	progress, err := ReadProgress(state, event)
	if err != nil {
		return 0, err
	}
	runs, err := readRuns(state, event)
	if len(runs) > 0 {
		pendingTime := runs[len(runs)-1].Time
		if _, hasLaterRun := FindMissedTime(event.Schedule, pendingTime, progress.Cursor); !hasLaterRun {
			return pendingTime - 1, nil
		}
	}
	return progress.Cursor, err
}
