package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEventChecks(t *testing.T) {
	schedule := EventSchedule{Start: 100, EventCount: 2}
	onMySQL := func(index, second int64) EventRun { return EventRun{index, second, true, true, 0} }
	onCluster := func(index, second int64) EventRun { return EventRun{EventIndex: index, Time: second} }

	// MySQL skips the time 100, and the cluster runs 103 and 105 late.
	runs := []EventRun{onMySQL(1, 101), onMySQL(0, 102), onCluster(0, 105), onCluster(1, 105), onCluster(1, 105)}
	require.NoError(t, schedule.CheckNoRepeatedRun(runs, 1))
	require.NoError(t, schedule.CheckNoMissingRun(runs, time.Unix(102, 0)))
	require.ErrorContains(t, schedule.CheckNoMissingRun(runs[:4], time.Unix(102, 0)), "event 1 lacks 1 runs")
	require.ErrorContains(t, schedule.CheckNoRepeatedRun(append(runs, onCluster(1, 106)), 1), "event 1 repeated")
	require.ErrorContains(t, schedule.CheckNoRepeatedRun([]EventRun{onMySQL(0, 102), onCluster(0, 103)}, 1), "event 0 repeated")
	require.ErrorContains(t, schedule.CheckNoRepeatedRun(append(runs, onMySQL(1, 107)), 1), "both sides")
	require.NoError(t, schedule.CheckNoRepeatedRun(append(runs, onMySQL(1, 107)), 2))
}

func TestLateRunBesideRegularRunIsNoRepetition(t *testing.T) {
	schedule := EventSchedule{Start: 100, EventCount: 10}
	check := func(lastTime, lateTime int64, runCount int) error {
		runs := slices.Repeat([]EventRun{{Time: 120, IsOnSource: true, SkipsMissedTimes: true, LateTime: lateTime}}, runCount)
		return schedule.CheckNoRepeatedRun(append([]EventRun{{Time: lastTime, IsOnSource: true, SkipsMissedTimes: true}}, runs...), 0)
	}
	require.NoError(t, check(100, 110, 2))
	require.ErrorContains(t, check(100, 110, 3), "repeated", "the late run has run twice")
	require.ErrorContains(t, check(100, 0, 2), "repeated", "no late run exists")
	require.ErrorContains(t, check(100, 120, 2), "repeated", "the late run has the regular run's time")
	require.ErrorContains(t, check(110, 110, 2), "repeated", "the late run's time has run before")
}
