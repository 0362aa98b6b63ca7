package reverse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/ddl"
)

// A stale table may have unlogged rows that no comparison has found, so a rebuild saves it on the source before its DROP.

const (
	// savedTableDatabase is never migrated, fenced or compared.
	savedTableDatabase = "mysql"
	// partialCopyName has a copy until it is complete.
	partialCopyName = savedTableDatabase + ".transload_partial_copy"
	// maxCopiedBytes keeps a copy within fence.StepTimeout.
	maxCopiedBytes = 256 << 20
)

// saveTables saves each stale table that has rows on the source, unless a running resend names it.
func (r *rebuilder) saveTables(ctx context.Context, expected state.Record, rebuild recreation, schema *catalog.Catalog) error {
	var resentKeys []catalog.ObjectKey
	if keys := r.stream.rebuilds.resentKeys.Load(); keys != nil {
		resentKeys = *keys
	}
	for _, key := range rebuild.current.Reverse.Stale.Keys {
		if key.Kind != ddl.ObjectTable || schema.Database(key.Database) == nil {
			continue
		}
		presentKeys := listPresentKeys(schema, r.stream.rebuilds.log.changes, key)
		if len(presentKeys) > 0 && !slices.ContainsFunc(presentKeys, func(present catalog.ObjectKey) bool { return !slices.Contains(resentKeys, present) }) {
			continue
		}
		switch err := r.saveTable(ctx, expected, rebuild, key); {
		case err == nil:
		case !errors.Is(err, errTableNotSaved):
			return err
		case len(presentKeys) > 0 || len(resentKeys) == 0: // No resend can name a table that the cluster has dropped.
			return fmt.Errorf("%w; save the rows that only the source has, and then run `transload migrate resend --tables` for %s", err,
				cmp.Or(describeObjects(presentKeys), "any table, since the cluster has dropped this one"))
		}
	}
	return nil
}

var errTableNotSaved = errors.New("a table cannot be saved before its rebuild")

// listPresentKeys returns the cluster's tables that a resend must name to overwrite the source's table key.
func listPresentKeys(schema *catalog.Catalog, changes []loggedChange, key catalog.ObjectKey) []catalog.ObjectKey {
	if schema.Table(key.Database, key.Name) != nil {
		return []catalog.ObjectKey{key}
	}
	return slices.DeleteFunc(listKeysTiedByRenames(changes, key), func(tied catalog.ObjectKey) bool { return schema.Table(tied.Database, tied.Name) == nil })
}

// saveTable records a new name first, so that a repetition neither overwrites nor forgets a saved table.
func (r *rebuilder) saveTable(ctx context.Context, expected state.Record, rebuild recreation, key catalog.ObjectKey) error {
	name := catalog.QuoteQualifiedName(key.Database, key.Name)
	savedName := fmt.Sprintf("%s.transload_saved_%d", savedTableDatabase, time.Now().UnixMicro())
	scripts, err := rebuild.planSave(ctx, key, savedName)
	if err != nil || len(scripts) == 0 {
		return err
	}
	saved := state.SavedTable{OriginalName: name, SavedName: savedName}
	if err := r.stream.store.CommitEvent(&expected, state.TableSavePlanned(saved)); err != nil {
		return err
	}
	for _, script := range scripts {
		// The source runs and logs text only if the unlogged script succeeds.
		err := rebuild.execute(ctx, definitionStatement{text: "DROP TABLE IF EXISTS " + partialCopyName, unloggedStatements: script})
		if err == nil {
			r.stream.store.Logger.Warn("a table of the old source was saved before its rebuild", "table", name, "saved_table", savedName)
			return nil
		} else if !errors.Is(err, errStatementRejected) {
			return fmt.Errorf("%w: %s: %w", errTableNotSaved, name, err)
		}
	}
	if err := r.stream.store.CommitEvent(&expected, state.TableSaveFailed(saved)); err != nil {
		return err
	}
	return fmt.Errorf("%w: the source's error log has the cause for %s", errTableNotSaved, name)
}

// planSave returns alternative scripts that save the rows of the table key as savedName, or none if it has no rows.
func (r recreation) planSave(ctx context.Context, key catalog.ObjectKey, savedName string) (scripts [][]string, err error) {
	name, database, table := catalog.QuoteQualifiedName(key.Database, key.Name), catalog.QuoteString(key.Database), catalog.QuoteString(key.Name)
	condition := fmt.Sprintf(" WHERE TABLE_SCHEMA = %s AND TABLE_NAME = %s", database, table)
	tables, err := r.session.Query(ctx, fmt.Sprintf("SELECT IFNULL(ENGINE, ''), IFNULL(DATA_LENGTH, 0) > %d FROM information_schema.TABLES%s AND TABLE_TYPE <> 'VIEW'", maxCopiedBytes, condition))
	if err != nil || len(tables) == 0 {
		return nil, err
	}
	// A crashed table rejects the query.
	if rows, err := r.session.Query(ctx, "SELECT 1 FROM "+name+" LIMIT 1"); !source.IsRejection(err) && len(rows) == 0 {
		return nil, err
	}
	foreignKeys, err := r.session.Query(ctx, fmt.Sprintf("SELECT 1 FROM information_schema.KEY_COLUMN_USAGE%s AND REFERENCED_TABLE_NAME IS NOT NULL "+
		"OR REFERENCED_TABLE_SCHEMA = %s AND REFERENCED_TABLE_NAME = %s LIMIT 1", condition, database, table))
	if err != nil {
		return nil, err
	}
	// Foreign keys would follow a rename, and MySQL rejects it for a table with triggers.
	if len(foreignKeys) == 0 && tables[0][0] != source.MemoryEngine {
		scripts = append(scripts, []string{"RENAME TABLE " + name + " TO " + savedName})
	}
	if isLarge := tables[0][1] == "1"; isLarge && len(scripts) == 0 {
		return nil, fmt.Errorf("%w: %s has more than %d bytes to copy", errTableNotSaved, name, maxCopiedBytes)
	} else if isLarge {
		return scripts, nil
	}
	// SELECT * would omit invisible columns.
	rows, err := r.session.Query(ctx, "SELECT COLUMN_NAME FROM information_schema.COLUMNS"+condition+" ORDER BY ORDINAL_POSITION")
	columns := make([]string, len(rows))
	for index, row := range rows {
		columns[index] = catalog.QuoteIdentifier(row[0])
	}
	options := "ENGINE = " + innoDBEngine
	if slices.ContainsFunc(r.current.Reverse.Stale.StorageOptions, func(recorded state.StorageOptions) bool { return recorded.IsEncrypted }) {
		options += " ENCRYPTION = 'Y'"
	}
	return append(scripts, []string{
		"SET /*!80013 sql_require_primary_key = OFF, */ /*!80030 sql_generate_invisible_primary_key = OFF, */ explicit_defaults_for_timestamp = ON, sql_mode = 'ALLOW_INVALID_DATES'",
		"DROP TABLE IF EXISTS " + partialCopyName,
		fmt.Sprintf("CREATE TABLE %s %s SELECT %s FROM %s", partialCopyName, options, strings.Join(columns, ", "), name),
		"RENAME TABLE " + partialCopyName + " TO " + savedName,
	}), err
}
