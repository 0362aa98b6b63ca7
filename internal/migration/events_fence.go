package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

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
	characterSets := map[string]string{}
	enabled = slices.DeleteFunc(enabled, func(onSource source.EventState) bool {
		name, event := catalog.QuoteQualifiedName(onSource.Database, onSource.Name), t.machine.State().Catalog.Object(catalog.ObjectEvent, onSource.Database, onSource.Name)
		if event == nil || !privileges.permitsDefiner(parseDefiner(onSource.Definer)) || !onSource.HasPresentDatabaseCollation || !hasSameBytesIn(onSource.ClientCharacterSet, event.Body) {
			t.logger.Warn("an event stays enabled on the old source, because a rollback could not restore it exactly", "event", name)
			return true
		}
		if onSource.ClientCharacterSet != utf8mb4 {
			characterSets[name] = onSource.ClientCharacterSet
		}
		return false
	})
	err = t.advancePhase(current, func(updated *record, _ *logentry.Transaction) error {
		maps.Copy(characterSets, updated.EventCharacterSets)
		updated.EventCharacterSets = characterSets
		return nil
	})
	if err != nil {
		return err
	}
	for _, onSource := range enabled {
		isConflict := func(err error) bool { return errors.Is(err, catalog.ErrVersionMismatch) }
		if err := retry(ctx, isConflict, func(ctx context.Context) error { return t.logEventStatus(ctx, onSource) }); err != nil {
			return err
		}
	}
	return session.Execute(ctx, fmt.Sprintf("DO WAIT_FOR_EXECUTED_GTID_SET(%s, %.0f)", catalog.QuoteString(t.machine.State().ExecutedGTIDSet().String()), applyTimeout.Seconds()))
}

const utf8mb4 = "utf8mb4"

// hasSameBytesIn reports whether text is known to have the same bytes in characterSet as in utf8mb4.
func hasSameBytesIn(characterSet, text string) bool {
	const lastThreeByteRune = 0xFFFF
	lastRune := cmp.Or(map[string]rune{utf8mb4: unicode.MaxRune, "utf8mb3": lastThreeByteRune, "utf8": lastThreeByteRune}[characterSet], unicode.MaxASCII)
	return !strings.ContainsFunc(text, func(character rune) bool { return character > lastRune })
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
		Statement: &logentry.Statement{SQL: ddl.FormatAlterEventStatus(event, catalog.EventEnabled), Database: event.Database, Collation: event.Collation},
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
