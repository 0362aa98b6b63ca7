package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// A source that keeps other data cannot go offline. Finish then locks the accounts that can use nothing but migrated databases,
// whose rows become stale.

// lockStaleReaders returns a sentence about what it has changed, or "".
func (s Session) lockStaleReaders(ctx context.Context, current state.Record) (note string, err error) {
	query, err := s.formatStaleReadersQuery(ctx, current)
	if err != nil {
		return "", err
	}
	// The query no longer returns an account once that is locked.
	revocationNote, revocationError := s.revokeStaleGrants(ctx, current, query)
	if query != "" {
		note, err = s.lockAndDisconnect(ctx, query)
	}
	return strings.TrimSpace(note + "\n" + revocationNote), errors.Join(err, revocationError)
}

// RejectGlobalReaders fails if the source cannot go offline, and has application accounts that neither a lock nor a revocation keeps from
// reading stale rows. A source that cannot be asked passes, because Finish must also end a migration whose source is gone.
func RejectGlobalReaders(ctx context.Context, store *recordstore.Store, current state.Record) error {
	const maxListedCount, timeout = 10, 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	names, cause := listGlobalReaders(ctx, store, current)
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("cannot finish: the old source stays readable because %w, and would serve stale rows to %s, with a global SELECT. Limit that privilege to other "+
		"databases, or pass --accept-stale-reads", cause, strings.Join(names[:min(len(names), maxListedCount)], ", "))
}

// listGlobalReaders returns no names after a failure. With names, cause is the result of validateCompleteMigration.
func listGlobalReaders(ctx context.Context, store *recordstore.Store, current state.Record) (names []string, cause error) {
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	session := Session{Conn: conn, store: store}
	if !conn.Profile().HasServerOptions {
		return nil, nil
	} else if cause = session.validateCompleteMigration(ctx, current); cause == nil {
		return nil, nil
	}
	rows, err := conn.Query(ctx, session.formatApplicationAccountsQuery(current)+" AND Select_priv = 'Y' ORDER BY 1, 2")
	for _, row := range rows {
		names = append(names, catalog.QuoteIdentifier(row[0])+"@"+catalog.QuoteIdentifier(row[1]))
	}
	return names, cmp.Or(err, cause)
}

func (s Session) lockAndDisconnect(ctx context.Context, query string) (note string, err error) {
	// The process list does not show the host of an account, so a user name counts only if all its accounts do.
	rows, err := s.Query(ctx, "SELECT User FROM mysql.user GROUP BY User HAVING MIN((User, Host) IN ("+query+"))")
	if err != nil {
		return "", err
	}
	alteration, err := s.lockAccounts(ctx, query)
	if err != nil || alteration == "" {
		return "", err
	}
	if users := slices.Concat(rows...); len(users) > 0 {
		err = s.EndClientSessions(ctx, "a connection that would read stale rows",
			"SELECT ID FROM information_schema.PROCESSLIST WHERE CAST(USER AS BINARY) IN ("+source.FormatStringList(users)+")")
	}
	return "The source's accounts that can use only migrated databases are locked. " + s.formatUnlockHint(alteration), err
}

func (s Session) listCompletelyMigratedDatabases(ctx context.Context, current state.Record) ([]string, error) {
	spared, err := s.findPartlyMigratedDatabases(ctx, current)
	if err != nil {
		return nil, err
	}
	databases, err := source.ListMigratedDatabases(ctx, s.Conn, current.Selection)
	return slices.DeleteFunc(databases, func(name string) bool { return spared[name] }), err
}

// formatStaleReadersQuery returns a query for the accounts that have privileges on completely migrated databases, and no other
// privilege, role or proxy. It returns "" if there is no such database.
func (s Session) formatStaleReadersQuery(ctx context.Context, current state.Record) (string, error) {
	databases, err := s.listCompletelyMigratedDatabases(ctx, current)
	if err != nil || len(databases) == 0 {
		return "", err
	}
	globalColumns, err := s.Query(ctx, "SELECT COLUMN_NAME FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = 'mysql' AND TABLE_NAME = 'user' AND RIGHT(COLUMN_NAME, 5) = '_priv'")
	if err != nil || len(globalColumns) == 0 {
		return "", err
	}
	// MySQL gives a session the database privileges of each row of its user name whose host matches, so the host is ignored.
	grants := fmt.Sprintf("SELECT User, CAST(Db AS BINARY) IN (%s) AS is_migrated FROM (SELECT User, REPLACE(Db, CONCAT(CHAR(92 USING ascii), '_'), '_') AS Db FROM mysql.db "+
		"UNION SELECT User, Db FROM mysql.tables_priv UNION SELECT User, Db FROM mysql.procs_priv) AS all_grants", source.FormatStringList(databases))
	conditions := []string{
		s.formatApplicationAccountsQuery(current),
		"'Y' NOT IN (" + strings.Join(slices.Concat(globalColumns...), ", ") + ")",
		"User IN (SELECT User FROM (" + grants + ") AS grants GROUP BY User HAVING MIN(is_migrated))",
		// A name in mysql.db is a pattern unless partial_revokes is on. MySQL matches it byte by byte.
		"(/*!80016 @@global.partial_revokes OR */ User NOT IN (SELECT User FROM mysql.db JOIN information_schema.SCHEMATA ON CAST(SCHEMA_NAME AS BINARY) " +
			"LIKE CAST(Db AS BINARY) ESCAPE x'5C' WHERE CAST(SCHEMA_NAME AS BINARY) NOT IN (" + source.FormatStringList(databases) + ")))",
		"NOT EXISTS (SELECT 1 FROM mysql.db WHERE User = '')",
		"NOT EXISTS (SELECT 1 FROM mysql.proxies_priv p WHERE u.User IN (p.User, p.Proxied_user))",
	}
	if s.Profile().HasDynamicPrivileges {
		conditions = append(conditions, "@@global.mandatory_roles = ''", "User NOT IN (SELECT USER FROM mysql.global_grants UNION SELECT TO_USER FROM mysql.role_edges)")
	} else if s.Profile().HasMariaDBSyntax {
		conditions = append(conditions, "User NOT IN (SELECT User FROM mysql.roles_mapping)")
	}
	return strings.Join(conditions, " AND "), nil
}
