package unlogged

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/events"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// sourceEvents has the source's events. The binlog lacks their start times, and the change of status when they complete.
type sourceEvents struct {
	states      []source.EventState
	definitions *source.Schema
	// handovers are by EventState.QualifiedName. Only a Transload source has them.
	handovers map[string]events.Handover
}

// addToTransaction replaces the events of the migrated databases in applied. isSchedulerOn is event_scheduler there.
func (h sourceEvents) addToTransaction(transaction *logentry.Transaction, applied *statemachine.State, current *state.Record, isSchedulerOn bool) error {
	followsLostCluster := slices.ContainsFunc(h.states, func(event source.EventState) bool { return isDisabledByLostCluster(applied, current, event) })
	if current.Fence.StopsEventScheduler || followsLostCluster && isSchedulerOn {
		transaction.Records = append(transaction.Records, sessionvar.ImportSettings(map[string]string{"event_scheduler": "ON"}).Records...)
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
		transaction.Catalog.PutObjects = append(transaction.Catalog.PutObjects, event)
		if handover, exists := h.handovers[onSource.QualifiedName()]; exists {
			transaction.Records = append(transaction.Records, handover.Encode(event)...)
			continue
		}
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
			progress.Cursor = max(progress.Cursor, current.LastLateRunTime, current.Fence.DispatchedTime)
		}
		progress.Cursor, progress.LastExecuted = max(progress.Cursor, onSource.LastExecuted), max(progress.LastExecuted, onSource.LastExecuted)
		transaction.Records = append(transaction.Records, progress.Encode(event))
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

// PromoteEvents replaces the handover if the source is lost. That server may have started any time until sourceTime.
func PromoteEvents(transaction *logentry.Transaction, applied *statemachine.State, current *state.Record, sourceTime time.Time) error {
	change := &catalog.Change{BaseVersion: applied.Catalog.Version}
	for _, event := range applied.Catalog.ListEvents() {
		if disabled := applyExclusion(event, current); disabled != event {
			change.PutObjects, transaction.Catalog = append(change.PutObjects, disabled), change
		}
	}
	writes, err := events.SkipUntil(applied, sourceTime.Unix(), current.IncludesDatabase)
	transaction.Records = append(transaction.Records, writes...)
	return err
}
