package fence

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/events"
)

// MySQL never runs the times of a recurring event that pass while its scheduler is off. When writes stay on the source or return to
// it, the last such time therefore becomes a one-time event with the same body, which drops itself. Each step can be repeated:
//
//  1. The leader creates those events disabled, under names that depend only on the attempt, the event and the time.
//  2. It commits state.LateRunsCreated, after which none of them is created again.
//  3. It enables those that have not run.

const lateRunPrefix = "transload_late_"

// interruptedRunSeconds is the age up to which a run that a rollback has interrupted before its first commit is repeated.
const interruptedRunSeconds = 300

// recurringEvent is an enabled event of the source.
type recurringEvent struct {
	*catalog.Object
	onSource source.EventState
	// cursor is a time after which neither side has run the event, and the attempt has kept the source from doing so.
	cursor int64
	// hasLateRun means that a late run of the event waits for the scheduler.
	hasLateRun bool
}

// ResumeSourceEvents starts the source's scheduler, and returns a sentence for each missed time that cannot run.
func (s Session) ResumeSourceEvents(ctx context.Context, current state.Record) (warnings []string, err error) {
	mayHaveMissedTimes, err := s.mayHaveMissedTimes(ctx, current)
	var recurring []recurringEvent
	if mayHaveMissedTimes {
		recurring, warnings, err = s.listRecurringEvents(ctx, current)
	}
	// The source is writable, so the list ages. A steady creation of events must not keep the scheduler off.
	const maxListAge, maxListCount = 350 * time.Millisecond, 4
	listTime, listCount := time.Now(), 1
	// More times may pass during the creation of a late run.
	for hasCreated := current.Fence.StopsEventScheduler; err == nil && hasCreated; {
		var now int64
		if len(recurring) > 0 {
			now, err = s.readStableTime(ctx, recurring)
		}
		if err == nil && mayHaveMissedTimes && time.Since(listTime) > maxListAge && listCount < maxListCount {
			var added []recurringEvent
			added, err = s.listNewRecurringEvents(ctx, current, recurring)
			recurring, listTime, listCount = append(recurring, added...), time.Now(), listCount+1
			continue
		}
		hasCreated = false
		for index := 0; index < len(recurring) && err == nil; index++ {
			event := &recurring[index]
			missedTime, exists := events.FindMissedTime(event.Schedule, event.cursor, now)
			if !exists || event.isReplacedByNextRun() && events.HasLaterTime(event.Schedule, missedTime) {
				continue
			}
			event.cursor, event.hasLateRun, hasCreated = missedTime, true, true
			if err = s.replaceMissedRun(ctx, current, *event, missedTime); source.IsRejection(err) {
				warnings, err = append(warnings, event.describeSkippedRun(missedTime, err)), nil
			}
		}
		if err == nil {
			var rejections []string
			rejections, err = s.enableLateRuns(ctx, current)
			warnings = append(warnings, rejections...)
		}
	}
	if err != nil {
		return nil, err
	}
	if !mayHaveMissedTimes {
		return warnings, s.setEventScheduler(ctx, current, "ON")
	}
	failpoint.Trigger("after-last-event-listing")
	rejections, err := s.startSchedulerWithNewEvents(ctx, current, recurring)
	return append(warnings, rejections...), err
}

// startSchedulerWithNewEvents starts the scheduler, and then creates the late runs of the events that clients have created since known was listed.
func (s Session) startSchedulerWithNewEvents(ctx context.Context, current state.Record, known []recurringEvent) (warnings []string, err error) {
	row, err := s.QueryRow(ctx, "SELECT UNIX_TIMESTAMP()", 1)
	if err != nil {
		return nil, err
	}
	startTime, err := strconv.ParseInt(row[0], 10, 64)
	if err = cmp.Or(err, s.setEventScheduler(ctx, current, "ON")); err != nil {
		return nil, err
	}
	added, err := s.listNewRecurringEvents(ctx, current, known)
	if err != nil {
		return nil, err
	}
	hasCreated := false
	for _, event := range added {
		// MySQL itself may run a time in the second of its start, and the last time of an event.
		missedTime, exists := events.FindMissedTime(event.Schedule, max(event.cursor, event.onSource.AlteredAt-1), startTime-1)
		if !exists || event.isReplacedByNextRun() || !events.HasLaterTime(event.Schedule, missedTime) {
			continue
		}
		hasCreated = true
		if err := s.createLateRun(ctx, current, event, missedTime); source.IsRejection(err) {
			warnings = append(warnings, event.describeSkippedRun(missedTime, err))
		} else if err != nil {
			return nil, err
		}
	}
	if !hasCreated {
		return nil, nil
	}
	rejections, err := s.enableLateRuns(ctx, current)
	return append(warnings, rejections...), err
}

func (e recurringEvent) describeSkippedRun(missedTime int64, cause error) string {
	return fmt.Sprintf("Event %s has skipped its run of %s (%s)", catalog.QuoteQualifiedName(e.Database, e.Name), time.Unix(missedTime, 0).UTC(), state.DescribeError(cause))
}

// listNewRecurringEvents returns those of listRecurringEvents that known lacks.
func (s Session) listNewRecurringEvents(ctx context.Context, current state.Record, known []recurringEvent) ([]recurringEvent, error) {
	isKnown := map[string]bool{}
	for _, event := range known {
		isKnown[event.onSource.QualifiedName()] = true
	}
	latest, _, err := s.listRecurringEvents(ctx, current)
	return slices.DeleteFunc(latest, func(event recurringEvent) bool { return isKnown[event.onSource.QualifiedName()] }), err
}

// isReplacedByNextRun reports whether a run that is still to come stands for a missed time. With an interval of one second, the next regular
// run starts as soon as a late run would. A second late run would start together with the first, and its creation lets further times pass.
func (e recurringEvent) isReplacedByNextRun() bool {
	months, seconds := e.Schedule.Interval.GetLength()
	return months == 0 && seconds == 1 || e.hasLateRun
}

// hasSchedulerStayedOff reports whether the source has started no event since the attempt stopped its scheduler. A restart starts that.
func (s Session) hasSchedulerStayedOff(ctx context.Context, current state.Record) (bool, error) {
	if isOn, err := isEventSchedulerOn(ctx, s.Conn); err != nil || isOn {
		return false, err
	}
	start, err := s.ReadServerStart(ctx)
	return start == current.Attempt.SourceStart || !s.Profile().RunsEventsUnrecorded, err
}

// mayHaveMissedTimes reports whether the attempt alone has kept the source from running its events. It is false after an error.
func (s Session) mayHaveMissedTimes(ctx context.Context, current state.Record) (bool, error) {
	if !current.Fence.StopsEventScheduler || current.Fence.WasSuperReadOnly {
		return false, nil
	}
	hasStayedOff, err := s.hasSchedulerStayedOff(ctx, current)
	return hasStayedOff && err == nil, err
}

// listRecurringEvents returns the events that can get a late run, in any database.
func (s Session) listRecurringEvents(ctx context.Context, current state.Record) (recurring []recurringEvent, warnings []string, err error) {
	latest, err := s.store.Read()
	if err != nil {
		return nil, nil, err
	}
	states, schema, err := readEnabledEvents(ctx, s.Conn)
	if err != nil {
		return nil, nil, err
	}
	// An interrupted call may have left late runs. One that is not enabled yet may have been refused.
	lateRuns := slices.DeleteFunc(slices.Clone(states), func(event source.EventState) bool {
		return !strings.HasPrefix(event.Name, formatLateRunPrefix(current)) || event.LastExecuted != 0
	})
	isSystemZoneUTC, err := s.IsSystemTimeZoneUTC(ctx)
	applied, earliestTime := s.store.Machine.State(), current.Attempt.GetStartTime().Unix()
	if current.Phase == state.PhaseRolledBack {
		earliestTime -= interruptedRunSeconds
	}
	for _, onSource := range states {
		event := schema.Object(catalog.ObjectEvent, onSource.Database, onSource.Name)
		if event == nil || (onSource.TimeZone == "SYSTEM" && !isSystemZoneUTC) {
			warnings = append(warnings, "Event "+catalog.QuoteQualifiedName(onSource.Database, onSource.Name)+" has skipped any run that was due during the attempt")
			continue
		}
		if !event.Schedule.IsRecurring() {
			continue // MySQL runs it late.
		}
		cursor := onSource.AlteredAt - 1
		// A rollback alters the source's event, so the cluster's says since when it is active.
		if inCluster := applied.Catalog.Object(event.Kind, event.Database, event.Name); inCluster != nil {
			committedCursor, err := events.FindCommittedCursor(applied, inCluster)
			if err != nil {
				return nil, nil, err
			}
			cursor = max(committedCursor, inCluster.Schedule.ActiveSince-1)
		}
		listed := recurringEvent{Object: event, onSource: onSource, cursor: max(cursor, onSource.LastExecuted, earliestTime-1, latest.LastLateRunTime)}
		listed.hasLateRun = slices.ContainsFunc(lateRuns, func(lateRun source.EventState) bool {
			return lateRun.Database == event.Database && strings.HasSuffix(lateRun.Name, formatLateRunSuffix(event.Name))
		})
		if !listed.isReplacedByNextRun() || event.Schedule.End != 0 {
			recurring = append(recurring, listed)
		}
	}
	return recurring, warnings, err
}

// readEnabledEvents returns the enabled events of all databases, and a catalog with those that the cluster can parse.
func readEnabledEvents(ctx context.Context, conn *source.Conn) ([]source.EventState, *catalog.Catalog, error) {
	databases, err := conn.ListDatabases(ctx, nil)
	if err != nil {
		return nil, nil, err
	}
	states, err := listEnabledEvents(ctx, conn, databases)
	if err != nil {
		return nil, nil, err
	}
	definitions, err := conn.ReadEventDefinitions(ctx, states)
	if err != nil {
		return nil, nil, err
	}
	change := &catalog.Change{}
	for _, name := range databases {
		change.PutDatabases = append(change.PutDatabases, &catalog.Database{Name: name, Collation: catalog.CollationDefault})
	}
	base, err := catalog.New().Apply(change)
	if err != nil {
		return nil, nil, err
	}
	return states, load.PlanSchema(base, definitions).Catalog, nil
}

// readStableTime returns the source's time, in Unix seconds, early enough in a second for the scheduler to start within it.
// It avoids the first time of an event, which MySQL itself still runs in that second.
func (s Session) readStableTime(ctx context.Context, recurring []recurringEvent) (int64, error) {
	const latestMicrosecond, pollInterval = 700_000, 50 * time.Millisecond
	for {
		row, err := s.QueryRow(ctx, fmt.Sprint("SELECT UNIX_TIMESTAMP(), MICROSECOND(NOW(6)) < ", latestMicrosecond), 2)
		if err != nil {
			return 0, err
		}
		now, err := strconv.ParseInt(row[0], 10, 64)
		if err != nil || row[1] == "1" && !slices.ContainsFunc(recurring, func(event recurringEvent) bool { return event.Schedule.Start == now }) {
			return now, err
		}
		if err := poll.Sleep(ctx, pollInterval); err != nil {
			return 0, err
		}
	}
}

// formatLateRunPrefix returns the start of the names of the attempt's late runs. Their missed time and an underscore follow it.
func formatLateRunPrefix(current state.Record) string {
	return fmt.Sprint(lateRunPrefix, current.AttemptNumber, "_")
}

// formatLateRunSuffix returns the end of the names of an event's late runs.
func formatLateRunSuffix(eventName string) string {
	return fmt.Sprintf("_%x", xxhash.Sum64String(eventName))
}

// enableLateRuns returns a sentence for each refusal.
func (s Session) enableLateRuns(ctx context.Context, current state.Record) (warnings []string, err error) {
	databases, err := s.ListDatabases(ctx, nil)
	if err != nil {
		return nil, err
	}
	states, err := s.ListEvents(ctx, databases)
	var statements [][]string
	var lastTime int64
	for _, event := range states {
		suffix, isLateRun := strings.CutPrefix(event.Name, formatLateRunPrefix(current))
		digits, _, _ := strings.Cut(suffix, "_")
		if missedTime, err := strconv.ParseInt(digits, 10, 64); isLateRun && err == nil && event.Status == catalog.EventDisabled && event.LastExecuted == 0 {
			statements, lastTime = append(statements, listStatusStatements(s.Conn, event, catalog.EventEnabled)), max(lastTime, missedTime)
		}
	}
	if err != nil || len(statements) == 0 {
		return nil, err
	}
	err = s.store.CommitEvent(&current, state.LateRunsCreated{LastTime: lastTime})
	if err != nil {
		return nil, err
	}
	failpoint.Trigger("after-late-run-commit")
	return s.runEventRestorations(ctx, statements)
}

// replaceMissedRun completes an event only after the creation of its late run, because a repeated step finds only enabled events.
func (s Session) replaceMissedRun(ctx context.Context, current state.Record, event recurringEvent, missedTime int64) error {
	err := s.createLateRun(ctx, current, event, missedTime)
	if events.HasLaterTime(event.Schedule, missedTime) || err != nil && !source.IsRejection(err) {
		return err
	}
	failpoint.Trigger("during-last-late-run")
	return cmp.Or(s.completeEvent(ctx, event), err)
}

func (s Session) createLateRun(ctx context.Context, current state.Record, event recurringEvent, missedTime int64) error {
	name := catalog.QuoteQualifiedName(event.Database, fmt.Sprint(formatLateRunPrefix(current), missedTime, formatLateRunSuffix(event.Name)))
	return s.executeWithSettings(ctx,
		fmt.Sprintf("SET sql_mode = %s, time_zone = %s, collation_connection = %d", catalog.QuoteString(event.SQLMode), catalog.QuoteString(event.Schedule.TimeZone), event.Collation),
		"CREATE DEFINER = "+accounts.Name{User: event.DefinerUser, Host: event.DefinerHost}.Quote()+" EVENT IF NOT EXISTS "+name+" ON SCHEDULE AT CURRENT_TIMESTAMP DISABLE DO "+event.Body)
}

// completeEvent drops or disables an event that has passed its last time. Otherwise MySQL may run that time when its scheduler starts,
// depending on the event's position in its queue.
func (s Session) completeEvent(ctx context.Context, event recurringEvent) error {
	if event.Schedule.IsPreserved {
		return s.executeWithSettings(ctx, listStatusStatements(s.Conn, event.onSource, catalog.EventDisabled)...)
	}
	return s.Execute(ctx, "DROP EVENT IF EXISTS "+event.onSource.QualifiedName())
}
