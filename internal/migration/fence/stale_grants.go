package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// An account or role that also serves the source's other data cannot be locked. Finish revokes its SELECT on the migrated data instead.

// listStaleGrants returns the privilege with its object, and the account, of each grant of SELECT that covers only migrated tables.
// It omits the accounts of lockedQuery, unless that is "".
func (s Session) listStaleGrants(ctx context.Context, current state.Record, lockedQuery string) (grants [][2]string, err error) {
	databases, err := s.listCompletelyMigratedDatabases(ctx, current)
	if err != nil {
		return nil, err
	}
	accountCondition := "User NOT IN ('root', " + catalog.QuoteString(current.Source.User) + ")"
	if lockedQuery != "" {
		accountCondition += " AND (User, Host) NOT IN (" + lockedQuery + ")"
	}
	// A REVOKE on a table includes its columns, so another one for those would fail.
	query := fmt.Sprintf("SELECT User, Host, Db, Table_name, '' FROM mysql.tables_priv WHERE FIND_IN_SET('Select', Table_priv) AND %s "+
		"UNION ALL SELECT User, Host, Db, Table_name, Column_name FROM mysql.columns_priv c JOIN mysql.tables_priv USING (User, Host, Db, Table_name) "+
		"WHERE FIND_IN_SET('Select', c.Column_priv) AND NOT FIND_IN_SET('Select', Table_priv) AND %[1]s", accountCondition)
	if len(databases) > 0 {
		query += fmt.Sprintf(" UNION ALL SELECT User, Host, Db, '', '' FROM mysql.db WHERE Select_priv = 'Y' AND %s "+
			"AND CAST(REPLACE(Db, CONCAT(CHAR(92 USING ascii), '_'), '_') AS BINARY) IN (%s) AND NOT EXISTS (SELECT 1 FROM information_schema.SCHEMATA "+
			"WHERE CAST(SCHEMA_NAME AS BINARY) LIKE CAST(Db AS BINARY) ESCAPE x'5C' AND CAST(SCHEMA_NAME AS BINARY) NOT IN (%[2]s))", accountCondition, source.FormatStringList(databases))
	}
	rows, err := s.Query(ctx, query)
	schema := s.store.Machine.State().Catalog
	for _, row := range rows {
		account := catalog.QuoteIdentifier(row[0]) + "@" + catalog.QuoteIdentifier(row[1])
		privilege := "SELECT ON "
		if row[4] != "" {
			privilege = "SELECT (" + catalog.QuoteIdentifier(row[4]) + ") ON "
		}
		if row[3] == "" {
			grants = append(grants, [2]string{privilege + catalog.QuoteIdentifier(row[2]) + ".*", account})
		} else if current.IncludesDatabase(row[2]) && schema.Table(row[2], row[3]) != nil {
			grants = append(grants, [2]string{privilege + catalog.QuoteQualifiedName(row[2], row[3]), account})
		}
	}
	return grants, err
}

// revokeStaleGrants returns a sentence about what it has changed, or "".
func (s Session) revokeStaleGrants(ctx context.Context, current state.Record, lockedQuery string) (note string, err error) {
	grants, err := s.listStaleGrants(ctx, current, lockedQuery)
	if err != nil || len(grants) == 0 {
		return "", err
	}
	var revocations, restorations []string
	for _, grant := range grants {
		revocations = append(revocations, "REVOKE "+grant[0]+" FROM "+grant[1])
		restorations = append(restorations, "GRANT "+grant[0]+" TO "+grant[1])
	}
	undoHint := "To undo that, turn " + s.Profile().FenceVariable + " off, and run this with sql_log_bin = 0: " + strings.Join(restorations, "; ")
	for batch := range slices.Chunk(revocations, MaintenanceBatchSize) {
		if err := s.ExecuteUnderFence(ctx, batch...); err != nil {
			return "Revoking the other accounts' SELECT on the migrated data has failed, perhaps after a part of it. " + undoHint, err
		}
	}
	note = "The source's other accounts lose their SELECT on the migrated data. " + undoHint
	databases, err := s.listCompletelyMigratedDatabases(ctx, current)
	if err != nil || len(databases) == 0 {
		return note, err
	}
	// A session keeps its privileges on its default database.
	return note, s.EndClientSessions(ctx, "a privilege to read stale rows", "SELECT ID FROM information_schema.PROCESSLIST WHERE USER <> 'root' AND CAST(DB AS BINARY) IN ("+source.FormatStringList(databases)+")")
}
