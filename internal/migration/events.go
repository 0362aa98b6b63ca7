package migration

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
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/sql/events"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Events run only on the side that accepts writes. A cutover stops the source's scheduler and waits for the running events before it
// fences the source, and the cluster continues after each event's last start. A rollback starts that scheduler again.

// planEventSchedulerStop reports whether the cutover must stop the source's scheduler. That does not depend on the present
// events, because one can be created until the fence. It waits for those that are running now, which would otherwise prolong the attempt.
func planEventSchedulerStop(ctx context.Context, conn *source.Conn, current state.Record, method state.Fence) (bool, error) {
	if !conn.Capabilities().HasServerOptions { // The fence of a Transload server stops its events.
		return false, nil
	}
	isOn, err := isEventSchedulerOn(ctx, conn)
	if err != nil {
		return false, err
	}
	if !method.IsExternal {
		return isOn || method.StopsEventScheduler, waitForRunningEvents(ctx, conn)
	}
	databases, err := listMigratedDatabases(ctx, conn, current)
	if err != nil || !isOn {
		return false, err
	}
	if enabled, err := listEnabledEvents(ctx, conn, databases); err != nil || len(enabled) == 0 {
		return false, err
	}
	if !method.WasSuperReadOnly {
		return false, errors.New("the source's events could write after the cutover, and would run on both sides; " +
			"set super_read_only on the source, or set event_scheduler to OFF there and to ON on the cluster after the cutover")
	}
	return false, waitForRunningEvents(ctx, conn)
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
	query := "SELECT PROCESSLIST_ID FROM performance_schema.threads WHERE NAME = 'thread/sql/event_worker'"
	if isInstrumented, err := conn.ReadVariable(ctx, "performance_schema"); err != nil {
		return nil, err
	} else if isInstrumented != "1" {
		// An event has the host of its definer. A client has a port too, unless it uses the Unix socket.
		query = "SELECT ID FROM information_schema.PROCESSLIST WHERE DB IS NOT NULL AND (INFO IS NOT NULL OR COMMAND <> 'Sleep') " +
			"AND CAST(CONCAT(USER, '@', HOST) AS BINARY) IN (SELECT CAST(DEFINER AS BINARY) FROM information_schema.EVENTS)"
	}
	rows, err := conn.Query(ctx, query)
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

// stopEventScheduler is idempotent.
func (s controlSession) stopEventScheduler(ctx context.Context, current state.Record) error {
	return s.setEventScheduler(ctx, current, "OFF")
}

func (s controlSession) setEventScheduler(ctx context.Context, current state.Record, value string) error {
	if !current.Fence.StopsEventScheduler {
		return nil
	}
	err := s.Execute(ctx, "SET GLOBAL event_scheduler = "+value)
	if source.IsAccessDenied(err) { // The fence needs the same privilege, and reports that.
		return nil
	}
	return err
}

// drainEvents precedes the fence, which would fail the writes of an event that counts as started.
func (s controlSession) drainEvents(ctx context.Context, current state.Record) error {
	// A thread that the scheduler has just created registers itself within this time.
	const threadStartTime = 50 * time.Millisecond
	if err := s.stopEventScheduler(ctx, current); err != nil || current.Fence.IsExternal || !s.Capabilities().HasServerOptions {
		return err
	}
	rows, err := s.Query(ctx, "SELECT 1 FROM information_schema.EVENTS LIMIT 1")
	if err == nil && len(rows) > 0 {
		err = poll.Sleep(ctx, threadStartTime)
	}
	return cmp.Or(err, waitForRunningEvents(ctx, s.Conn))
}

// unloggedEventState has the source's events. The binlog lacks their start times, and the change of status when they complete.
type unloggedEventState struct {
	states      []source.EventState
	definitions *source.Schema
}

func readUnloggedEventState(ctx context.Context, conn *source.Conn, databases []string) (taken unloggedEventState, err error) {
	if taken.states, err = conn.ListEvents(ctx, databases); err == nil {
		taken.definitions, err = conn.ReadEventDefinitions(ctx, taken.states)
	}
	return taken, err
}

// addToTransaction replaces the events of the migrated databases in applied. isSchedulerOn is event_scheduler there.
func (h unloggedEventState) addToTransaction(transaction *logentry.Transaction, applied *statemachine.State, current *state.Record, isSchedulerOn bool) error {
	followsLostCluster := slices.ContainsFunc(h.states, func(event source.EventState) bool { return isDisabledByLostCluster(applied, current, event) })
	if current.Fence.StopsEventScheduler || followsLostCluster && isSchedulerOn {
		transaction.Records = append(transaction.Records, engine.ImportSettings(map[string]string{"event_scheduler": "ON"}).Records...)
	}
	removal := &catalog.Change{BaseVersion: applied.Catalog.Version}
	for _, event := range applied.Catalog.ListEvents() {
		if current.IncludesDatabase(event.Database) {
			removal.DropObjects = append(removal.DropObjects, event.Key())
		}
	}
	if len(removal.DropObjects)+len(h.states) == 0 {
		return nil
	}
	base, err := applied.Catalog.Apply(removal)
	if err != nil {
		return err
	}
	plan := load.PlanSchema(base, h.definitions)
	if len(plan.Failures) > 0 {
		return fmt.Errorf("create %s: %w", plan.Failures[0].Definition.Describe(), plan.Failures[0].Err)
	}
	removal.LastID, transaction.Catalog = plan.Catalog.LastID, removal
	for _, onSource := range h.states {
		event := plan.Catalog.Object(catalog.ObjectEvent, onSource.Database, onSource.Name)
		if event == nil {
			return fmt.Errorf("the definition of event %s has another name; create the event again from a utf8mb4 client", onSource.QualifiedName())
		}
		if current.Fence.HasDisabled(onSource) {
			event, onSource.AlteredAt = ddl.ChangeEventStatus(event, catalog.EventEnabled), cmp.Or(current.Fence.DisabledEvents[onSource.QualifiedName()], onSource.AlteredAt)
		}
		if isDisabledByLostCluster(applied, current, onSource) {
			event = ddl.ChangeEventStatus(event, catalog.EventEnabled)
			onSource.AlteredAt = time.Now().Unix() // That cluster may have run any earlier time.
		}
		event = applyExclusion(event, current)
		event.Schedule.CreatedAt, event.Schedule.AlteredAt, event.Schedule.ActiveSince = onSource.CreatedAt, onSource.AlteredAt, onSource.AlteredAt
		var progress events.Progress
		// The source knows nothing of the runs between an earlier cutover and its rollback.
		if previous := applied.Catalog.Object(event.Kind, event.Database, event.Name); previous != nil {
			if progress, err = events.ReadProgress(applied, previous); err != nil {
				return err
			}
			if !previous.Schedule.IsRecurring() && events.HasRemainingRuns(applied, previous, progress) {
				progress = events.Progress{} // A run that the rollback interrupted has committed nothing.
			}
		}
		if event.Schedule.IsRecurring() {
			progress.Cursor = max(progress.Cursor, current.LastLateRunTime)
		}
		progress.Cursor, progress.LastExecuted = max(progress.Cursor, onSource.LastExecuted), max(progress.LastExecuted, onSource.LastExecuted)
		transaction.Catalog.PutObjects, transaction.Records = append(transaction.Catalog.PutObjects, event), append(transaction.Records, progress.Encode(event))
	}
	return nil
}

// isDisabledByLostCluster reports whether the original of this cluster's backup has disabled event in a cutover. Then the source was
// fenced already, and the status has changed without a binlog event or a failover.
func isDisabledByLostCluster(applied *statemachine.State, current *state.Record, event source.EventState) bool {
	copied := applied.Catalog.Object(catalog.ObjectEvent, event.Database, event.Name)
	return current.Fence.WasSuperReadOnly && !current.Fence.HasDisabled(event) && state.IsDisabledOnReplica(event) &&
		cmp.Or(current.ComparedServerUUID, current.SourceUUID) == current.SourceUUID && copied != nil && copied.Schedule.Status == catalog.EventEnabled
}

// applyExclusion returns event itself unless it is enabled and excluded.
func applyExclusion(event *catalog.Object, current *state.Record) *catalog.Object {
	if event.Schedule.Status == catalog.EventEnabled && preflight.IsEventExcluded(current.Exclusions, event.Database, event.Name) {
		return ddl.ChangeEventStatus(event, catalog.EventDisabledOnReplica)
	}
	return event
}

// promoteEvents replaces the handover if the source is lost. That server may have started any time until now.
func promoteEvents(transaction *logentry.Transaction, applied *statemachine.State, current *state.Record) error {
	change := &catalog.Change{BaseVersion: applied.Catalog.Version}
	for _, event := range applied.Catalog.ListEvents() {
		if disabled := applyExclusion(event, current); disabled != event {
			change.PutObjects, transaction.Catalog = append(change.PutObjects, disabled), change
		}
	}
	writes, err := events.SkipUntil(applied, time.Now().Unix(), current.IncludesDatabase)
	transaction.Records = append(transaction.Records, writes...)
	return err
}

// listEventRestorations returns, by event, the statements that give the source's events the status that they have in applied, and the latest time
// that the cluster has dispatched. A replica disables every event that it creates or alters.
func listEventRestorations(ctx context.Context, conn *source.Conn, applied *statemachine.State, current state.Record) (statements [][]string, lastTime int64, err error) {
	var databases []string
	for _, event := range applied.Catalog.ListEvents() {
		if current.IncludesDatabase(event.Database) {
			databases = append(databases, event.Database)
		}
	}
	if len(current.Fence.DisabledEvents) > 0 { // An earlier release may not have copied them.
		if databases, err = listMigratedDatabases(ctx, conn, current); err != nil {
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
		if status != onSource.Status {
			statements = append(statements, listStatusStatements(conn, onSource, status))
		}
	}
	return statements, lastTime, err
}

// waitForClock keeps a source whose clock is behind from reaching a time that the cluster has run. Its error appears in the
// status while the leader retries.
func (s controlSession) waitForClock(ctx context.Context, lastTime int64) error {
	waitContext, cancel := context.WithTimeoutCause(ctx, 2*time.Second, source.ErrRetry)
	defer cancel()
	return poll.WaitUntil(waitContext, func() error {
		row, err := s.QueryRow(ctx, fmt.Sprint("SELECT UNIX_TIMESTAMP() > ", lastTime), 1)
		if err == nil && row[0] != "1" {
			return fmt.Errorf("the source accepts writes, but its events start only when its clock has passed %s", time.Unix(lastTime, 0).UTC())
		}
		return err
	})
}

// restoreEvents gives the source's events their status after a rollback, and returns the lastTime of listEventRestorations. It is idempotent.
func (s controlSession) restoreEvents(ctx context.Context, applied *statemachine.State, current state.Record) (warnings []string, lastTime int64, err error) {
	statements, lastTime, err := listEventRestorations(ctx, s.Conn, applied, current)
	if err != nil {
		return nil, 0, err
	}
	warnings, err = s.runEventRestorations(ctx, statements)
	return warnings, lastTime, err
}

// runEventRestorations runs the statements of each event, and returns a sentence for each refusal.
func (s controlSession) runEventRestorations(ctx context.Context, statements [][]string) (warnings []string, err error) {
	for _, eventStatements := range statements {
		// A refusal, for a missing privilege or an external fence, must not keep the attempt from ending.
		if err := s.executeWithSettings(ctx, eventStatements...); isRejection(err) {
			warnings = append(warnings, fmt.Sprintf("The source refused to restore an event (%s). Run this there: %s", describeError(err), strings.Join(eventStatements, "; ")))
		} else if err != nil {
			return nil, err
		}
	}
	return warnings, nil
}

// executeWithSettings runs statements, and then undoes their changes of sql_log_bin and of the session settings that an event stores.
func (s controlSession) executeWithSettings(ctx context.Context, statements ...string) error {
	return s.RunInSQLMode(ctx, "", func() error {
		if err := s.Execute(ctx, "SET @time_zone = @@time_zone, @client = @@character_set_client, @collation = @@collation_connection"); err != nil {
			return err
		}
		err := s.Execute(ctx, statements...)
		if slices.Contains(statements, disableBinlog) {
			err = cmp.Or(s.Execute(ctx, "SET sql_log_bin = 1"), err)
		}
		return cmp.Or(s.Execute(ctx, "SET time_zone = @time_zone, character_set_client = @client, collation_connection = @collation"), err)
	})
}

// isRejection reports whether the source has answered a statement with an error that a retry would get too.
func isRejection(err error) bool {
	number := source.GetErrorNumber(err)
	return number == sqlerror.OptionPrevents || number != 0 && !source.IsTransient(err)
}

// skipUnrecordedEventRuns returns the writes that keep a later cutover from running a time before the end of an abort or rollback.
// Under super_read_only, MySQL 5.7 starts events without setting LAST_EXECUTED, and they can commit once the fence is lifted.
func (s controlSession) skipUnrecordedEventRuns(ctx context.Context, applied *statemachine.State, current state.Record) ([]logentry.RecordWrite, error) {
	if s.Dialect() != source.MySQL57 {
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
