package migration

import (
	"context"
	"errors"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/logentry"
)

// completeEventFence does what disableSourceEvents and planEventFence do, after a cutover that had a member of an earlier release.
// It is idempotent, and must be repeated until it reports true.
func (t *term) completeEventFence(ctx context.Context, session controlSession, expected record) (isComplete bool, err error) {
	if expected.Fence.IsExternal || session.Dialect() != source.MySQL8 {
		return true, nil
	}
	// A rollback by such a member would not restore each event exactly.
	if !t.epoch.SupportsEntryFormat(logentry.BinlogFormatVersion) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, reverseStepTimeout)
	defer cancel()
	current, err := readRecord(t.machine.State())
	if err != nil || current.Fence.Schemas != nil {
		return err == nil, err
	}
	enabled, err := listRunnableEvents(ctx, session.Conn)
	if err != nil || len(enabled) == 0 {
		return err == nil, err
	}
	if hasWriter, err := hasRecentRefusal(ctx, session.Conn); err != nil || hasWriter {
		return false, err
	}
	if err := t.disableEventsUnderFence(ctx, session, expected, slices.DeleteFunc(enabled, func(event source.EventState) bool {
		_, wasTried := current.Fence.DisabledEvents[event.QualifiedName()]
		return wasTried || !current.IncludesDatabase(event.Database) || !event.HasPresentDatabaseCollation
	})); err != nil {
		return false, err
	}
	err = t.fenceRemainingEvents(ctx, session, expected)
	return err == nil, err
}

// disableEventsUnderFence leaves enabled each of states that the source refuses to alter.
func (t *term) disableEventsUnderFence(ctx context.Context, session controlSession, current record, states []source.EventState) error {
	// Without super_read_only, a scheduler that is on would run events.
	isSchedulerOn, err := isEventSchedulerOn(ctx, session.Conn)
	if err != nil || (len(states) == 0 && !isSchedulerOn) {
		return err
	}
	err = t.advancePhase(current, func(updated *record, _ *logentry.Transaction) error {
		updated.Fence.addDisabledEvents(states)
		updated.Fence.StopsEventScheduler = updated.Fence.StopsEventScheduler || isSchedulerOn
		current.Fence = updated.Fence
		return nil
	})
	if err == nil {
		err = session.stopEventScheduler(ctx, current)
	}
	if err != nil || len(states) == 0 {
		return err
	}
	err = t.runWithoutSuperReadOnly(ctx, session, current, func(ctx context.Context) error {
		for _, event := range states {
			if err := session.executeWithSettings(ctx, session.listUnloggedStatusStatements(event, catalog.EventDisabledOnReplica)...); err != nil && !isRefusal(err) {
				return err
			}
		}
		return nil
	})
	if err != nil || current.Reverse == nil {
		return err
	}
	return channel{session.Conn, reverseChannel}.execute(ctx, "START REPLICA SQL_THREAD")
}

// fenceRemainingEvents adds a schemaFence if an event is still enabled.
func (t *term) fenceRemainingEvents(ctx context.Context, session controlSession, current record) error {
	enabled, err := listRunnableEvents(ctx, session.Conn)
	if err != nil || len(enabled) == 0 {
		return err
	}
	if current.Fence.Schemas, err = prepareSchemaFence(ctx, session.Conn, current); errors.Is(err, errNoSchemaFence) {
		t.logger.Warn("a restart of the old source may run an event; set event_scheduler = OFF in its option file", "event", enabled[0].QualifiedName(), "error", err)
		return nil
	} else if err != nil {
		return err
	}
	err = t.advancePhase(current, func(updated *record, _ *logentry.Transaction) error {
		updated.Fence.Schemas = current.Fence.Schemas
		return nil
	})
	if err != nil {
		return err
	}
	return t.extendSchemaFence(ctx, session)
}
