package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/events"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Events run only on the side that accepts writes. A cutover stops the source's scheduler and waits for the running events before it
// fences the source, and the cluster continues after each event's last start. A rollback starts that scheduler again.

// PlanEventSchedulerStop reports whether the cutover must stop the source's scheduler. That does not depend on the present
// events, because one can be created until the fence. It waits for those that are running now, which would otherwise prolong the attempt.
func PlanEventSchedulerStop(ctx context.Context, conn *source.Conn, current state.Record, method state.Fence) (bool, error) {
	if !conn.Profile().HasServerOptions { // The fence of a Transload server waits for its events, and stops them.
		return false, nil
	}
	isOn, err := isEventSchedulerOn(ctx, conn)
	if err != nil {
		return false, err
	}
	if !method.IsExternal {
		return isOn || method.StopsEventScheduler, waitForRunningEvents(ctx, conn)
	}
	databases, err := source.ListMigratedDatabases(ctx, conn, current.Selection)
	if err != nil {
		return false, err
	}
	enabled, err := listEnabledEvents(ctx, conn, databases)
	mayStartRuns := isOn && len(enabled) > 0
	// A body outlasts its scheduler and its definition, and an external fence need not stop its writes.
	if err != nil || !mayStartRuns && method.WasSuperReadOnly {
		return false, err
	}
	if mayStartRuns && !method.WasSuperReadOnly {
		return false, errors.New("the source's events could write after the cutover, and would run on both sides; " +
			"set super_read_only on the source, or set event_scheduler to OFF there and to ON on the cluster after the cutover")
	}
	return false, waitForRunningEvents(ctx, conn)
}

// ReadDispatchedTime returns state.Fence.DispatchedTime. A scheduler that waits has started or skipped every earlier time,
// whereas a blocked one may still owe them.
func ReadDispatchedTime(ctx context.Context, conn *source.Conn, method state.Fence) (int64, error) {
	// The times that an operator's fence has suppressed belong to the cluster.
	if !method.StopsEventScheduler || method.WasSuperReadOnly {
		return 0, nil
	}
	// The scheduler's thread gets a second to wake up.
	rows, err := conn.Query(ctx, "SELECT UNIX_TIMESTAMP() - 1 FROM information_schema.PROCESSLIST "+
		"WHERE USER = 'event_scheduler' AND STATE IN ('Waiting for next activation', 'Waiting on empty queue')")
	if err != nil || len(rows) == 0 {
		return 0, err
	}
	return strconv.ParseInt(rows[0][0], 10, 64)
}

func isEventSchedulerOn(ctx context.Context, conn *source.Conn) (bool, error) {
	value, err := conn.ReadVariable(ctx, "event_scheduler")
	return value == "ON", err
}

func listEnabledEvents(ctx context.Context, conn *source.Conn, databases []string) ([]source.EventState, error) {
	states, err := conn.ListEvents(ctx, databases)
	return slices.DeleteFunc(states, func(event source.EventState) bool { return event.Status != catalog.EventEnabled }), err
}

// listEventSessions returns the connection IDs of the running events.
func listEventSessions(ctx context.Context, conn *source.Conn) ([]string, error) {
	if isInstrumented, err := conn.ReadVariable(ctx, "performance_schema"); err != nil {
		return nil, err
	} else if isInstrumented == "1" {
		if rows, err := conn.Query(ctx, "SELECT PROCESSLIST_ID FROM performance_schema.threads WHERE NAME = 'thread/sql/event_worker'"); !source.IsAccessDenied(err) {
			return slices.Concat(rows...), err
		}
	}
	// An event has the host of its definer. A client has a port too, unless it uses the Unix socket.
	rows, err := conn.Query(ctx, "SELECT ID FROM information_schema.PROCESSLIST WHERE DB IS NOT NULL AND (INFO IS NOT NULL OR COMMAND <> 'Sleep') "+
		"AND CAST(CONCAT(USER, '@', HOST) AS BINARY) IN (SELECT CAST(DEFINER AS BINARY) FROM information_schema.EVENTS)")
	return slices.Concat(rows...), err
}

// waitForRunningEvents does not wait for the runs that start later.
func waitForRunningEvents(ctx context.Context, conn *source.Conn) error {
	const pollInterval = 5 * time.Millisecond
	running, err := listEventSessions(ctx, conn)
	for err == nil && len(running) > 0 {
		var latest []string
		if err = poll.Sleep(ctx, pollInterval); err == nil {
			latest, err = listEventSessions(ctx, conn)
		}
		if err == nil && slices.Contains(running, "") { // A thread that had just started had no ID yet.
			running = latest
		} else if err == nil {
			running = slices.DeleteFunc(running, func(id string) bool { return !slices.Contains(latest, id) })
		}
	}
	if ctx.Err() != nil && len(running) > 0 {
		return fmt.Errorf("%w: session %s of the source is running an event; wait for it, or end it with KILL", context.Cause(ctx), running[0])
	}
	return err
}

// StopEventScheduler is idempotent.
func (s Session) StopEventScheduler(ctx context.Context, current state.Record) error {
	return s.setEventScheduler(ctx, current, "OFF")
}

func (s Session) setEventScheduler(ctx context.Context, current state.Record, value string) error {
	if !current.Fence.StopsEventScheduler {
		return nil
	}
	err := s.Execute(ctx, "SET GLOBAL event_scheduler = "+value)
	if source.IsAccessDenied(err) { // The fence needs the same privilege, and reports that.
		return nil
	}
	return err
}

// DrainEvents precedes the fence, which would fail the writes of an event that counts as started.
func (s Session) DrainEvents(ctx context.Context, current state.Record) error {
	// A thread that the scheduler has just created registers itself within this time.
	const threadStartTime = 50 * time.Millisecond
	if err := s.StopEventScheduler(ctx, current); err != nil || current.Fence.IsExternal || !s.Profile().HasServerOptions {
		return err
	}
	rows, err := s.Query(ctx, "SELECT 1 FROM information_schema.EVENTS LIMIT 1")
	if err == nil && len(rows) > 0 {
		err = poll.Sleep(ctx, threadStartTime)
	}
	return cmp.Or(err, waitForRunningEvents(ctx, s.Conn))
}

// ListEventRestorations returns, by event, the statements that give the source's events the status that they have in applied, and the latest time
// that the cluster has dispatched. A replica disables every event that it creates or alters.
func ListEventRestorations(ctx context.Context, conn *source.Conn, applied *statemachine.State, current state.Record) (statements [][]string, lastTime int64, err error) {
	var databases []string
	for _, event := range applied.Catalog.ListEvents() {
		if current.IncludesDatabase(event.Database) {
			databases = append(databases, event.Database)
		}
	}
	if len(current.Fence.DisabledEvents) > 0 { // An earlier release may not have copied them.
		if databases, err = source.ListMigratedDatabases(ctx, conn, current.Selection); err != nil {
			return nil, 0, err
		}
	}
	states, err := conn.ListEvents(ctx, slices.Compact(databases))
	for _, onSource := range states {
		event := applied.Catalog.Object(catalog.ObjectEvent, onSource.Database, onSource.Name)
		if event == nil && current.HasEvents {
			continue
		}
		if event == nil || event.Schedule.Status == catalog.EventDisabledOnReplica {
			if current.Fence.HasDisabled(onSource) && (event == nil || preflight.IsEventExcluded(current.Exclusions, event.Database, event.Name)) {
				statements = append(statements, listStatusStatements(conn, onSource, catalog.EventEnabled))
			}
			continue
		}
		progress, err := events.ReadProgress(applied, event)
		if err != nil {
			return nil, 0, err
		}
		status := event.Schedule.Status
		// A restart of the source may have run the event since an interrupted call enabled it.
		hasEndedOnSource := onSource.LastExecuted != 0 && !events.HasLaterTime(event.Schedule, onSource.LastExecuted)
		if lastTime = max(lastTime, progress.Cursor); hasEndedOnSource || !events.HasRemainingRuns(applied, event, progress) {
			status = catalog.EventDisabled
		}
		// The cluster has run the last time, and was still to drop the event.
		isCompleted := progress.LastExecuted != 0 && !events.HasLaterTime(event.Schedule, progress.LastExecuted) && !events.HasRemainingRuns(applied, event, progress)
		if isCompleted && event.Schedule.Status == catalog.EventEnabled && !event.Schedule.IsPreserved {
			statements = append(statements, []string{"DROP EVENT IF EXISTS " + onSource.QualifiedName()})
		} else if status != onSource.Status {
			statements = append(statements, listStatusStatements(conn, onSource, status))
		}
	}
	return statements, lastTime, err
}

// WaitForClock keeps a source whose clock is behind from reaching a time that the cluster has run. Its error appears in the
// status while the leader retries.
func (s Session) WaitForClock(ctx context.Context, lastTime int64) error {
	waitContext, cancel := context.WithTimeoutCause(ctx, 2*time.Second, source.ErrRetry)
	defer cancel()
	return poll.WaitUntil(waitContext, func() error {
		row, err := s.QueryRow(ctx, fmt.Sprint("SELECT UNIX_TIMESTAMP() > ", lastTime), 1)
		if err == nil && row[0] != "1" {
			return fmt.Errorf("the source's clock is behind, and its events start only when that has passed %s", time.Unix(lastTime, 0).UTC())
		}
		return err
	})
}

// RestoreEvents gives the source's events their status after a rollback, and returns the lastTime of ListEventRestorations. It is idempotent.
func (s Session) RestoreEvents(ctx context.Context, applied *statemachine.State, current state.Record) (warnings []string, lastTime int64, err error) {
	statements, lastTime, err := ListEventRestorations(ctx, s.Conn, applied, current)
	if err != nil {
		return nil, 0, err
	}
	warnings, err = s.runEventRestorations(ctx, statements)
	return warnings, lastTime, err
}

// DisableEndedEvents runs those of ListEventRestorations that disable or drop an event. RestoreEvents reports a refusal.
func (s Session) DisableEndedEvents(ctx context.Context, applied *statemachine.State, current state.Record) error {
	statements, _, err := ListEventRestorations(ctx, s.Conn, applied, current)
	if err == nil {
		_, err = s.runEventRestorations(ctx, slices.DeleteFunc(statements, func(ofEvent []string) bool { return strings.HasSuffix(ofEvent[len(ofEvent)-1], " ENABLE") }))
	}
	return err
}

// runEventRestorations runs the statements of each event, and returns a sentence for each refusal.
func (s Session) runEventRestorations(ctx context.Context, statements [][]string) (warnings []string, err error) {
	for _, eventStatements := range statements {
		// A refusal, for a missing privilege or an external fence, must not keep the attempt from ending.
		if err := s.executeWithSettings(ctx, eventStatements...); source.IsRejection(err) {
			warnings = append(warnings, fmt.Sprintf("The source refused to restore an event (%s). Run this there: %s", state.DescribeError(err), strings.Join(eventStatements, "; ")))
		} else if err != nil {
			return nil, err
		}
	}
	return warnings, nil
}

// executeWithSettings runs statements, and then undoes their changes of sql_log_bin and of the session settings that an event stores.
func (s Session) executeWithSettings(ctx context.Context, statements ...string) error {
	return s.runWithSettings(ctx, slices.Contains(statements, disableBinlog), func() error { return s.Execute(ctx, statements...) })
}

// runWithSettings is executeWithSettings for the statements that run executes. It restores sql_log_bin only if disablesBinlog.
func (s Session) runWithSettings(ctx context.Context, disablesBinlog bool, run func() error) error {
	return s.RunInSQLMode(ctx, "", func() error {
		if err := s.Execute(ctx, "SET @time_zone = @@time_zone, @client = @@character_set_client, @collation = @@collation_connection"); err != nil {
			return err
		}
		err := run()
		if disablesBinlog {
			err = cmp.Or(s.Execute(ctx, enableBinlog), err)
		}
		return cmp.Or(s.Execute(ctx, "SET time_zone = @time_zone, character_set_client = @client, collation_connection = @collation"), err)
	})
}

// SkipUnrecordedEventRuns returns the writes that keep a later cutover from running a time before the end of an abort or rollback.
// Under super_read_only, MySQL 5.7 starts events without setting LAST_EXECUTED, and they can commit once the fence is lifted.
func (s Session) SkipUnrecordedEventRuns(ctx context.Context, applied *statemachine.State, current state.Record) ([]logentry.RecordWrite, error) {
	if !s.Profile().RunsEventsUnrecorded {
		return nil, nil
	}
	row, err := s.QueryRow(ctx, "SELECT UNIX_TIMESTAMP(), @@global.event_scheduler", 2)
	if err != nil || row[1] != "ON" {
		return nil, err
	}
	sourceTime, err := strconv.ParseInt(row[0], 10, 64)
	if err != nil {
		return nil, err
	}
	return events.SkipUntil(applied, sourceTime, current.IncludesDatabase)
}
