package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

// disableSourceEvents keeps the old source from running an event at its next start, when MySQL 8 starts the scheduler before it
// applies the persisted super_read_only. The fence refuses ALTER EVENT, so the statements take the reverse stream: they
// change nothing on the cluster, and a replica disables each event that it alters.
func (t *term) disableSourceEvents(ctx context.Context, session controlSession, current record) error {
	// applyTimeout is short because a source that lags applies the statements in any case.
	const applyTimeout = time.Second
	if current.Fence.IsExternal || session.Dialect() != source.MySQL8 || len(t.machine.State().Catalog.ListEvents()) == 0 {
		return nil
	}
	databases, err := listMigratedDatabases(ctx, session.Conn, current)
	if err != nil {
		return err
	}
	enabled, err := listEnabledEvents(ctx, session.Conn, databases)
	if err != nil || len(enabled) == 0 {
		return err
	}
	privileges, err := readGlobalPrivileges(ctx, session.Conn)
	if err != nil {
		return err
	}
	for _, onSource := range enabled {
		if !privileges.permitsDefiner(parseDefiner(onSource.Definer)) {
			t.logger.Warn("an event stays enabled on the old source, because the migration's account could not enable it again",
				"event", catalog.QuoteQualifiedName(onSource.Database, onSource.Name))
			continue
		}
		isConflict := func(err error) bool { return errors.Is(err, catalog.ErrVersionMismatch) }
		if err := retry(ctx, isConflict, func(ctx context.Context) error { return t.logEventStatus(ctx, onSource) }); err != nil {
			return err
		}
	}
	return session.Execute(ctx, fmt.Sprintf("DO WAIT_FOR_EXECUTED_GTID_SET(%s, %.0f)", catalog.QuoteString(t.machine.State().ExecutedGTIDSet().String()), applyTimeout.Seconds()))
}

// logEventStatus writes ALTER EVENT to the binlog if the event is enabled and its database accepts writes.
func (t *term) logEventStatus(ctx context.Context, onSource source.EventState) error {
	state := t.epoch.State()
	event := state.Catalog.Object(catalog.ObjectEvent, onSource.Database, onSource.Name)
	if event == nil || event.Schedule.Status != catalog.EventEnabled || state.Gate.GetMode(event.Database) != logentry.GateOpen {
		return nil
	}
	return t.epoch.Commit(ctx, &logentry.Transaction{
		Origin: logentry.OriginClient, Conditions: logentry.Conditions{CatalogVersion: &state.Catalog.Version},
		Statement: &logentry.Statement{SQL: ddl.FormatAlterEventStatus(event, catalog.EventEnabled), Database: event.Database},
	})
}

// globalPrivileges are those of the source's accounts, without the ones that come from roles.
type globalPrivileges struct {
	ownAccount accounts.Name
	// byAccount has the result of accounts.Name.String as its key.
	byAccount map[string][]string
}

func readGlobalPrivileges(ctx context.Context, conn *source.Conn) (globalPrivileges, error) {
	rows, err := conn.Query(ctx, "SELECT CURRENT_USER(), GRANTEE, PRIVILEGE_TYPE FROM information_schema.USER_PRIVILEGES")
	privileges := globalPrivileges{byAccount: map[string][]string{}}
	for _, row := range rows {
		privileges.ownAccount, privileges.byAccount[row[1]] = parseDefiner(row[0]), append(privileges.byAccount[row[1]], row[2])
	}
	return privileges, err
}

// permitsDefiner reports whether the migration's account may name definer in a DEFINER clause.
func (p globalPrivileges) permitsDefiner(definer accounts.Name) bool {
	const systemUser = "SYSTEM_USER"
	own, other := p.byAccount[p.ownAccount.String()], p.byAccount[definer.String()]
	setsDefiners := slices.ContainsFunc(own, func(name string) bool { return name == "SET_ANY_DEFINER" || name == "SET_USER_ID" || name == "SUPER" })
	return definer == p.ownAccount || setsDefiners && len(other) > 0 && (slices.Contains(own, systemUser) || !slices.Contains(other, systemUser))
}
