package fence

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// At its start, MySQL runs the scheduler before it applies super_read_only. A cutover therefore also gives the source's
// enabled events the status REPLICA_SIDE_DISABLED, without a binlog event, and before the fence would refuse that.
// If an event cannot get that status, a SchemaFence refuses its writes instead.

const (
	disableBinlog  = "SET " + source.LogBinVariable + " = 0"
	enableBinlog   = "SET " + source.LogBinVariable + " = 1"
	EventFenceNote = "The source has an event that the cutover could not disable and that a restart may run, so " + schemaFenceEffect
)

// PlanEventFence returns nil if DisableSourceEvents can keep a restart from running each event.
func PlanEventFence(ctx context.Context, conn *source.Conn, current state.Record, method state.Fence) (*state.SchemaFence, error) {
	if method.IsExternal || conn.Profile().IsCluster {
		return nil, nil
	}
	enabled, err := listRunnableEvents(ctx, conn)
	if err != nil {
		return nil, err
	}
	for _, event := range enabled {
		isMigrated := current.IncludesDatabase(event.Database)
		if mayAlter, err := mayAlterEvent(ctx, conn, event); err != nil {
			return nil, err
		} else if isMigrated && mayAlter && event.HasPresentDatabaseCollation {
			continue
		}
		schemas, err := prepareSchemaFence(ctx, conn, current)
		if errors.Is(err, errNoSchemaFence) {
			if !isMigrated || !method.StopsEventScheduler {
				continue // It may never run, or never write to a migrated database.
			}
			if method.WasSuperReadOnly {
				return nil, fmt.Errorf("super_read_only keeps the cutover from disabling event %s, which a restart of the source could then run; "+
					"run SET GLOBAL super_read_only = OFF there, which keeps read_only, or use --external-fence if its option file has super_read_only", event.QualifiedName())
			}
			err = fmt.Errorf("a restart of the source could run event %s after the cutover, because that cannot disable it, and %w. Grant the source account ALTER, "+
				"on MySQL 8.0.22 or later; or grant it SET_ANY_DEFINER (SET_USER_ID in 8.0) and SYSTEM_USER, and create the event again if the collation "+
				"of its database has changed; or disable the event, and enable it on the cluster afterward", event.QualifiedName(), errNoSchemaFence)
		}
		return schemas, err
	}
	return nil, nil
}

// listRunnableEvents returns the events of all databases that a restart of the source may run.
func listRunnableEvents(ctx context.Context, conn *source.Conn) ([]source.EventState, error) {
	if value, err := conn.ReadVariable(ctx, "event_scheduler"); err != nil || value == "DISABLED" {
		return nil, err
	}
	databases, err := conn.ListDatabases(ctx, nil)
	if err != nil {
		return nil, err
	}
	return listEnabledEvents(ctx, conn, databases)
}

// mayAlterEvent changes nothing: it alters a missing event with the same definer, and MySQL checks the privileges first.
func mayAlterEvent(ctx context.Context, conn *source.Conn, event source.EventState) (bool, error) {
	event.Name = "transload_" + rand.Text()
	err := conn.Execute(ctx, formatStatusAlteration(event, catalog.EventDisabled))
	if source.IsRejection(err) {
		return source.GetErrorNumber(err) == sqlerror.EventDoesNotExist, nil
	}
	return false, err
}

func listMigratedEvents(ctx context.Context, conn *source.Conn, current state.Record) ([]source.EventState, error) {
	databases, err := source.ListMigratedDatabases(ctx, conn, current.Selection)
	if err != nil {
		return nil, err
	}
	return conn.ListEvents(ctx, databases)
}

// DisableSourceEvents is idempotent. It fails for an event that stays enabled and that PlanEventFence has not seen.
func (s Session) DisableSourceEvents(ctx context.Context, current state.Record) error {
	if current.Fence.IsExternal || s.Profile().IsCluster {
		return nil
	}
	states, err := listMigratedEvents(ctx, s.Conn, current)
	enabled := slices.DeleteFunc(slices.Clone(states), func(event source.EventState) bool { return event.Status != catalog.EventEnabled })
	if err != nil || len(enabled) == 0 {
		return err
	}
	planned := state.EventFencePlanned{Events: enabled}
	for _, event := range enabled {
		if !slices.ContainsFunc(states, func(other source.EventState) bool {
			return other.CreatedAt == event.CreatedAt && state.IsDisabledOnReplica(other)
		}) {
			planned.CreationTimes = append(planned.CreationTimes, event.CreatedAt)
		}
	}
	if err := s.store.CommitEvent(&current, planned); err != nil {
		return err
	}
	// Clients of the cluster wait during this step, so the session's settings are saved and restored once for all events.
	return s.runWithSettings(ctx, true, func() error { return s.disableEvents(ctx, current, enabled) })
}

func (s Session) disableEvents(ctx context.Context, current state.Record, enabled []source.EventState) error {
	for _, event := range enabled {
		cause := errors.New("the collation of its database has changed")
		if event.HasPresentDatabaseCollation {
			if cause = s.Execute(ctx, s.listUnloggedStatusStatements(event, catalog.EventDisabledOnReplica)...); cause != nil && !source.IsRejection(cause) {
				return cause
			}
		}
		if cause != nil && source.GetErrorNumber(cause) != sqlerror.EventDoesNotExist && current.Fence.StopsEventScheduler && current.Fence.Schemas == nil {
			return fmt.Errorf("event %s could not be disabled (%s); repeat the command", event.QualifiedName(), state.DescribeError(cause))
		}
	}
	return nil
}

// EnableSourceEvents undoes DisableSourceEvents after an abort, and returns a sentence for each refusal.
func (s Session) EnableSourceEvents(ctx context.Context, current state.Record) (warnings []string, err error) {
	if len(current.Fence.DisabledEvents) == 0 {
		return nil, nil
	}
	states, err := listMigratedEvents(ctx, s.Conn, current)
	if err != nil {
		return nil, err
	}
	var statements [][]string
	for _, event := range states {
		if current.Fence.HasDisabled(event) {
			statements = append(statements, s.listUnloggedStatusStatements(event, catalog.EventEnabled))
		}
	}
	return s.runEventRestorations(ctx, statements)
}

func (s Session) listUnloggedStatusStatements(event source.EventState, status catalog.EventStatus) []string {
	return append([]string{disableBinlog}, listStatusStatements(s.Conn, event, status)...)
}

func formatStatusAlteration(event source.EventState, status catalog.EventStatus) string {
	index := strings.LastIndex(event.Definer, "@")
	target := catalog.Object{Database: event.Database, Name: event.Name, DefinerUser: event.Definer[:max(index, 0)], DefinerHost: event.Definer[index+1:]}
	return ddl.FormatAlterEventStatus(&target, status)
}

// listStatusStatements returns the statements that change only the status of event.
func listStatusStatements(conn *source.Conn, event source.EventState, status catalog.EventStatus) []string {
	alteration := formatStatusAlteration(event, status)
	if prefix, hasClause := strings.CutSuffix(alteration, " ON REPLICA"); hasClause {
		alteration = prefix + " ON " + conn.Profile().EventReplicaKeyword
	}
	// The source reads the statement in the event's character set, which it would otherwise replace.
	if !sqlvalue.IsASCII(alteration) {
		encoded, isExact := "", false
		if collation, isSupported := catalog.LookupDefaultCollation(event.ClientCharacterSet); isSupported {
			encoded, isExact = sqlvalue.Transcode(alteration, collation, catalog.CollationDefault)
		}
		if isExact {
			alteration = encoded
		} else {
			event.ClientCharacterSet = catalog.CollationDefault.CharsetName()
		}
	}
	settings := fmt.Sprintf("SET character_set_client = %s, collation_connection = %s", catalog.QuoteString(event.ClientCharacterSet), catalog.QuoteString(event.Collation))
	return []string{settings, alteration}
}
