package migration

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// At its start, MySQL 8 runs the scheduler before it applies the persisted super_read_only. A cutover therefore also gives the source's
// enabled events the status REPLICA_SIDE_DISABLED, without a binlog event, and before the fence would refuse that.

const disableBinlog = "SET sql_log_bin = 0"

// disableSourceEvents is idempotent. An event that the account may not alter stays enabled.
func (t *term) disableSourceEvents(ctx context.Context, session controlSession, current record) error {
	// A leader of an earlier release would take the events over as disabled.
	if current.Fence.IsExternal || session.Dialect() != source.MySQL8 || !t.epoch.SupportsEntryFormat(logentry.BinlogFormatVersion) {
		return nil
	}
	databases, err := listMigratedDatabases(ctx, session.Conn, current)
	if err != nil {
		return err
	}
	enabled, err := listEnabledEvents(ctx, session.Conn, databases)
	enabled = slices.DeleteFunc(enabled, func(event source.EventState) bool {
		return !event.HasPresentDatabaseCollation || preflight.IsEventExcluded(current.Exclusions, event.Database, event.Name)
	})
	if err != nil || len(enabled) == 0 {
		return err
	}
	err = t.advancePhase(current, func(updated *record, _ *logentry.Transaction) error {
		disabled := map[string]int64{}
		for _, event := range enabled {
			disabled[event.QualifiedName()] = event.AlteredAt
		}
		maps.Copy(disabled, updated.Fence.DisabledEvents)
		updated.Fence.DisabledEvents = disabled
		return nil
	})
	for index := 0; index < len(enabled) && err == nil; index++ {
		if err = session.executeWithSettings(ctx, session.listUnloggedStatusStatements(enabled[index], catalog.EventDisabledOnReplica)...); isRefusal(err) {
			t.logger.Warn("an event stays enabled on the source", "event", enabled[index].QualifiedName(), "error", err)
			err = nil
		}
	}
	return err
}

// hasDisabled reports whether event has its status from disableSourceEvents.
func (f fence) hasDisabled(event source.EventState) bool {
	_, isListed := f.DisabledEvents[event.QualifiedName()]
	return isListed && event.Status != catalog.EventEnabled && event.Status != catalog.EventDisabled
}

// enableSourceEvents undoes disableSourceEvents after an abort, and returns a sentence for each refusal.
func (s controlSession) enableSourceEvents(ctx context.Context, current record) (warnings []string, err error) {
	if len(current.Fence.DisabledEvents) == 0 {
		return nil, nil
	}
	databases, err := listMigratedDatabases(ctx, s.Conn, current)
	if err != nil {
		return nil, err
	}
	states, err := s.ListEvents(ctx, databases)
	if err != nil {
		return nil, err
	}
	var statements [][]string
	for _, event := range states {
		if current.Fence.hasDisabled(event) {
			statements = append(statements, s.listUnloggedStatusStatements(event, catalog.EventEnabled))
		}
	}
	return s.runEventRestorations(ctx, statements)
}

func (s controlSession) listUnloggedStatusStatements(event source.EventState, status catalog.EventStatus) []string {
	return append([]string{disableBinlog}, listStatusStatements(s.Conn, event, status)...)
}

// listStatusStatements returns the statements that change only the status of event.
func listStatusStatements(conn *source.Conn, event source.EventState, status catalog.EventStatus) []string {
	const firstVersionWithReplicaClause = 80200
	index := strings.LastIndex(event.Definer, "@")
	target := catalog.Object{Database: event.Database, Name: event.Name, DefinerUser: event.Definer[:max(index, 0)], DefinerHost: event.Definer[index+1:]}
	alteration := ddl.FormatAlterEventStatus(&target, status)
	if prefix, hasClause := strings.CutSuffix(alteration, " ON REPLICA"); hasClause && conn.VersionNumber() < firstVersionWithReplicaClause {
		alteration = prefix + " ON SLAVE"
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
