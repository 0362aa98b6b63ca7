package fence

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// After Finish, no leader restores a super_read_only that a restart with other options has lifted. So Finish completes a fence
// in the source's data, without a binlog event.

// storeFence returns a sentence about what it has changed, or "".
func (s Session) storeFence(ctx context.Context, current state.Record) (note string, err error) {
	switch {
	case current.Fence.IsExternal || current.Fence.RequiresSchemaFence() || !s.Profile().HasReplication:
		return "", nil
	case s.Profile().HasReadOnlyDatabases:
		return s.storeSchemaFence(ctx, current)
	}
	if current.Cleanup.SetsOfflineMode && s.validateCompleteMigration(ctx, current) == nil {
		if note, err = s.lockApplicationAccounts(ctx, current); err != nil {
			return "", err
		}
	}
	databases, err := source.ListMigratedDatabases(ctx, s.Conn, current.Selection)
	if err == nil {
		err = s.storeTriggerFence(ctx, current, databases)
	}
	if err != nil {
		return note, err
	}
	return strings.TrimSpace(note + "\nThe source's migrated tables keep " + formatTriggerFenceEffect(s.Profile())), nil
}

func isUnfinished(err error) bool { return errors.Is(err, source.ErrRetry) }

// findPartlyMigratedDatabases returns the selected databases that have tables which the cluster lacks.
func (s Session) findPartlyMigratedDatabases(ctx context.Context, current state.Record) (map[string]bool, error) {
	databases, err := s.findDatabasesWithOwnTables(ctx, current)
	for _, table := range current.ExcludedTables {
		databases[table.Database] = true
	}
	return databases, err
}

// storeSchemaFence gives the partly migrated databases a trigger fence instead.
func (s Session) storeSchemaFence(ctx context.Context, current state.Record) (note string, err error) {
	spared, err := s.findPartlyMigratedDatabases(ctx, current)
	if err != nil {
		return "", err
	}
	// The triggers come first, so that a restart finds one of the two fences.
	triggerError := s.storeTriggerFence(ctx, current, slices.Sorted(maps.Keys(spared)))
	if current.Fence.HasSupplementarySchemaFence() {
		if err := poll.Retry(ctx, isUnfinished, func(ctx context.Context) error {
			readOnly, err := s.listDatabasesToAlter(ctx, current, false)
			return cmp.Or(err, s.alterSchemasInBatches(ctx, current, slices.DeleteFunc(readOnly, func(name string) bool { return !spared[name] }), false, true))
		}); err != nil {
			return "", err
		}
	}
	current.Fence.Schemas = &state.SchemaFence{AlreadyReadOnly: slices.Collect(maps.Keys(spared))}
	if err := poll.Retry(ctx, isUnfinished, func(ctx context.Context) error { return s.alterSchemasUnderFence(ctx, current) }); err != nil {
		return "", err
	}
	note = "The source's completely migrated databases stay read-only after any restart. To undo that, turn super_read_only off, " +
		"and run ALTER SCHEMA name READ ONLY = 0 with sql_log_bin = 0."
	if len(spared) > 0 && triggerError == nil {
		note += "\nThe migrated tables of its other databases keep " + formatTriggerFenceEffect(s.Profile())
	}
	return note, triggerError
}

// formatApplicationAccountsQuery returns a query of mysql.user AS u for the unlocked accounts that offline_mode keeps out.
func (s Session) formatApplicationAccountsQuery(current state.Record) string {
	isUnlocked := "account_locked = 'N'"
	if s.Profile().HasMariaDBSyntax {
		isUnlocked = "is_role = 'N' AND (User, Host) NOT IN (SELECT User, Host FROM mysql.global_priv WHERE JSON_EXTRACT(Priv, '$.account_locked') = 'true')"
	}
	query := "SELECT User, Host FROM mysql.user u WHERE " + isUnlocked + " AND Super_priv = 'N' AND User NOT IN ('root', " + catalog.QuoteString(current.Source.User) + ")"
	if s.Profile().HasDynamicPrivileges {
		query += " AND (User, Host) NOT IN (SELECT USER, HOST FROM mysql.global_grants WHERE PRIV = 'CONNECTION_ADMIN')"
	}
	return query
}

// lockApplicationAccounts locks the accounts that offline_mode keeps out until a restart.
func (s Session) lockApplicationAccounts(ctx context.Context, current state.Record) (note string, err error) {
	alteration, err := s.lockAccounts(ctx, s.formatApplicationAccountsQuery(current))
	if alteration == "" {
		return "", err
	}
	return "The source's application accounts stay locked after any restart. " + s.formatUnlockHint(alteration), err
}

func (s Session) formatUnlockHint(alteration string) string {
	return "To undo that, turn " + s.Profile().FenceVariable + " off, and run " + alteration + " ACCOUNT UNLOCK with sql_log_bin = 0."
}

// lockAccounts locks the accounts that query returns while they are unlocked. alteration is ALTER USER with their names, or "".
func (s Session) lockAccounts(ctx context.Context, query string) (alteration string, err error) {
	rows, err := s.Query(ctx, query)
	if err != nil || len(rows) == 0 {
		return "", err
	}
	var names []string
	for _, row := range rows {
		names = append(names, catalog.QuoteIdentifier(row[0])+"@"+catalog.QuoteIdentifier(row[1]))
	}
	alteration = "ALTER USER " + strings.Join(names, ", ")
	if err := s.ExecuteUnderFence(ctx, alteration+" ACCOUNT LOCK"); err != nil {
		return "", err
	}
	if rows, err = s.Query(ctx, query); err == nil && len(rows) > 0 {
		err = fmt.Errorf("account %s@%s could not be locked", catalog.QuoteIdentifier(rows[0][0]), catalog.QuoteIdentifier(rows[0][1]))
	}
	return alteration, err
}
