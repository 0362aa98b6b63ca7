package fence

import (
	"context"
	"errors"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/accounts"
)

// CompleteEventFence does what DisableSourceEvents and PlanEventFence do, after a cutover that had a member of an earlier release.
// It is idempotent, and must be repeated until it reports true.
func (s Session) CompleteEventFence(ctx context.Context, expected state.Record) (isComplete bool, err error) {
	if expected.Fence.IsExternal || s.Profile().IsCluster {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, StepTimeout)
	defer cancel()
	current, err := s.store.Read()
	if err != nil {
		return false, err
	} else if current.Fence.RequiresSchemaFence() {
		err = s.ExtendSchemaFence(ctx) // An earlier call may have ended after it recorded that fence.
		return err == nil, err
	}
	enabled, err := listRunnableEvents(ctx, s.Conn)
	if err != nil || len(enabled) == 0 {
		return err == nil, err
	}
	access, err := s.ReadOwnAccess(ctx)
	if err != nil {
		return false, err
	}
	if !preflight.MayExecuteUnderFence(access) {
		s.warnAboutEnabledEvent(enabled[0], errors.New("the source account lacks REPLICATION_SLAVE_ADMIN or RELOAD"))
		return true, nil
	}
	restorable, err := listRestorableEvents(ctx, s.Conn, access, slices.DeleteFunc(enabled, func(event source.EventState) bool {
		return !current.IncludesDatabase(event.Database) || !event.HasPresentDatabaseCollation
	}))
	if err == nil {
		err = s.disableEventsUnderFence(ctx, expected, restorable)
	}
	if err != nil {
		return false, err
	}
	err = s.fenceRemainingEvents(ctx, expected)
	return err == nil, err
}

func (s Session) warnAboutEnabledEvent(event source.EventState, cause error) {
	s.store.Logger.Warn("a restart of the old source may run an event; set event_scheduler = OFF in its option file", "event", event.QualifiedName(), "error", cause)
}

// listRestorableEvents returns those of states whose definer the account may name at a rollback. The fence refuses the statement of mayAlterEvent.
func listRestorableEvents(ctx context.Context, conn *source.Conn, access *source.OwnAccess, states []source.EventState) ([]source.EventState, error) {
	ownName, err := conn.QueryRow(ctx, "SELECT CURRENT_USER()", 1)
	if err != nil {
		return nil, err
	}
	maySetDefiner := access.HasGlobal(accounts.Super, "SET_USER_ID", "SET_ANY_DEFINER")
	var rows [][]string
	if conn.Profile().HasDynamicPrivileges && !access.HasGlobal(0, "SYSTEM_USER") {
		if rows, err = conn.Query(ctx, "SELECT CONCAT(USER, '@', HOST) FROM mysql.global_grants WHERE PRIV = 'SYSTEM_USER'"); source.IsAccessDenied(err) {
			maySetDefiner = false
		} else if err != nil {
			return nil, err
		}
	}
	systemUsers := slices.Concat(rows...)
	return slices.DeleteFunc(states, func(event source.EventState) bool {
		return event.Definer != ownName[0] && (!maySetDefiner || slices.Contains(systemUsers, event.Definer))
	}), nil
}

// disableEventsUnderFence leaves enabled each of states that the source refuses to alter.
func (s Session) disableEventsUnderFence(ctx context.Context, current state.Record, states []source.EventState) error {
	// A scheduler that is on would run events as soon as a rollback lifts the fence.
	isSchedulerOn, err := isEventSchedulerOn(ctx, s.Conn)
	if err != nil || (len(states) == 0 && !isSchedulerOn) {
		return err
	}
	err = s.store.CommitEvent(&current, state.EventFencePlanned{Events: states, StopsScheduler: isSchedulerOn})
	if err == nil {
		current, err = s.store.Read()
	}
	if err == nil {
		err = s.StopEventScheduler(ctx, current)
	}
	if err != nil || len(states) == 0 {
		return err
	}
	var statements []string
	for _, event := range states {
		statements = append(statements, listStatusStatements(s.Conn, event, catalog.EventDisabledOnReplica)...)
	}
	return s.ExecuteUnderFence(ctx, statements...)
}

// fenceRemainingEvents adds a SchemaFence if an event is still enabled.
func (s Session) fenceRemainingEvents(ctx context.Context, current state.Record) error {
	enabled, err := listRunnableEvents(ctx, s.Conn)
	if err != nil || len(enabled) == 0 {
		return err
	}
	if current.Fence.Schemas, err = prepareSchemaFence(ctx, s.Conn, current); errors.Is(err, errNoSchemaFence) {
		s.warnAboutEnabledEvent(enabled[0], err)
		return nil
	} else if err != nil {
		return err
	}
	err = s.store.CommitEvent(&current, state.SchemaFencePlanned{Schemas: current.Fence.Schemas})
	if err != nil {
		return err
	}
	return s.ExtendSchemaFence(ctx)
}
