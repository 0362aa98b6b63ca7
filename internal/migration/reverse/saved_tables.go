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
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
)

// A stale table may have unlogged rows that no comparison has found, so a rebuild saves it on the source before its DROP.
// The resync of a crashed MyISAM table does the same before its TRUNCATE.

const (
	// savedTableDatabase is never migrated, fenced or compared.
	savedTableDatabase = "mysql"
	// partialCopyName has a copy until it is complete.
	partialCopyName = savedTableDatabase + ".transload_partial_copy"
	// maxCopiedBytes keeps a copy within fence.StepTimeout.
	maxCopiedBytes = 256 << 20
	// saveTimeout covers the stop of the applier, a repair and a copy.
	saveTimeout = 3 * fence.StepTimeout
)

// saveTables saves each stale table that has rows on the source, unless a running resend names it.
// The resend of its later name on the cluster may only drop one that cannot be saved.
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
		// No resend can name a table that the cluster has dropped, so any counts for it.
		isResent := len(resentKeys) > 0 && !slices.ContainsFunc(presentKeys, func(present catalog.ObjectKey) bool { return !slices.Contains(resentKeys, present) })
		if slices.Contains(resentKeys, key) || isResent && slices.Contains(r.stream.rebuilds.unsavedKeys, key) {
			continue
		}
		switch err := r.saveTable(ctx, expected, rebuild, key, true); {
		case err == nil:
		case !errors.Is(err, errTableNotSaved):
			return err
		case isResent: // A copy that exceeds its timeout closes the session, so the next attempt must not repeat it.
			r.stream.rebuilds.unsavedKeys = append(r.stream.rebuilds.unsavedKeys, key)
		default:
			return fmt.Errorf("%w; save the rows that only the source has, and then run `transload migrate resend --tables` for %s", err,
				cmp.Or(describeObjects(presentKeys), "any table, since the cluster has dropped this one"))
		}
	}
	return nil
}

var errTableNotSaved = errors.New("a table cannot be saved before its replacement")

// listPresentKeys returns the cluster's tables that a resend must name to overwrite the source's table key.
func listPresentKeys(schema *catalog.Catalog, changes []loggedChange, key catalog.ObjectKey) []catalog.ObjectKey {
	if schema.Table(key.Database, key.Name) != nil {
		return []catalog.ObjectKey{key}
	}
	return slices.DeleteFunc(listKeysTiedByRenames(changes, key), func(tied catalog.ObjectKey) bool { return schema.Table(tied.Database, tied.Name) == nil })
}

// saveCrashedTables copies the source's tables of ReverseStream.CrashedTableIDs, and returns the IDs that the resync may overwrite.
// A table without a copy keeps its rows, so a comparison decides whether it needs a resend. It may stop the applier.
func (r *memoryResync) saveCrashedTables(ctx context.Context, expected, current state.Record) ([]uint32, error) {
	s := r.stream
	ids := slices.DeleteFunc(slices.Clone(current.Reverse.CrashedTableIDs), func(id uint32) bool {
		// Only a restart justifies the resync of a former MEMORY table, which gets no copy.
		table := s.store.Machine.State().Catalog.TableByID(id)
		return slices.Contains(current.Reverse.ResentTableIDs, id) || current.Reverse.AreMemoryTablesIntact && table != nil && table.Engine != myISAMEngine
	})
	if len(ids) == 0 {
		return nil, nil
	}
	listContext, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	onSource, err := listMyISAMTables(listContext, r.session.Conn, current)
	if err != nil {
		return nil, err
	}
	s.isSavingTables.Store(true)
	defer s.isSavingTables.Store(false)
	for _, name := range onSource {
		counterpartIDs := s.listCounterpartIDs(current, name, onSource)
		isCounterpart := func(id uint32) bool { return slices.Contains(counterpartIDs, id) }
		if !slices.ContainsFunc(ids, isCounterpart) {
			continue
		}
		attempt := saveAttempt{name: name, serverStart: current.Reverse.ServerStart}
		if !slices.Contains(s.reverseSource.attemptedSaves, attempt) {
			err := r.runSave(ctx, func(ctx context.Context) error { return r.copyCrashedTable(ctx, expected, current, name) })
			if err != nil && !errors.Is(err, errSaveIsImpossible) {
				return nil, err
			}
			s.reverseSource.attemptedSaves = append(s.reverseSource.attemptedSaves, attempt)
			if err == nil {
				s.reverseSource.completedSaves = append(s.reverseSource.completedSaves, attempt)
			} else {
				s.store.Logger.Error("a MyISAM table of the old source is not refilled, because it cannot be saved", "error", state.DescribeError(err))
			}
		}
		if !slices.Contains(s.reverseSource.completedSaves, attempt) {
			ids = slices.DeleteFunc(ids, isCounterpart)
		}
	}
	return ids, nil
}

var errSaveIsImpossible = errors.New("the copy is not repeated")

// runSave gives save its own timeout. It adds errSaveIsImpossible to the error unless the next session should repeat save.
func (r *memoryResync) runSave(ctx context.Context, save func(context.Context) error) error {
	saveContext, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	startTime := time.Now()
	err := save(saveContext)
	if ctx.Err() != nil || !errors.Is(err, errTableNotSaved) && !source.IsAccessDenied(err) {
		return err
	}
	// A statement that exceeds its timeout closes the session too.
	if time.Since(startTime) < fence.StepTimeout && r.session.Ping(saveContext) != nil {
		return err
	}
	return fmt.Errorf("%w; %w", err, errSaveIsImpossible)
}

// forgetInterruptedSave removes the last of Record.SavedTables if the source lacks it, because an earlier session has ended in its save.
func (r *memoryResync) forgetInterruptedSave(ctx context.Context, expected state.Record) error {
	current, err := r.stream.store.Read()
	if err != nil || len(current.SavedTables) == 0 {
		return err
	}
	saved := current.SavedTables[len(current.SavedTables)-1]
	// information_schema would omit a table on which the account has no privilege. The next step detects the loss of the session.
	if _, err := r.session.Query(ctx, "SELECT 1 FROM "+saved.SavedName+" LIMIT 0"); source.GetErrorNumber(err) != sqlerror.NoSuchTable {
		return nil
	}
	return r.stream.store.CommitEvent(&expected, state.TableSaveFailed(saved))
}

// saveAttempt identifies the copy of a table that a term tries once for a resync.
type saveAttempt struct {
	name ddl.Name
	// serverStart is ReverseStream.ServerStart.
	serverStart string
}

// copyCrashedTable repairs the table name first, because its header may lack its last rows.
func (r *memoryResync) copyCrashedTable(ctx context.Context, expected, current state.Record, name ddl.Name) error {
	s := r.stream
	if err := fence.IgnoreMissingChannel(s.stopApplier(ctx, r.session.GetReverseChannel())); err != nil {
		return err
	}
	repair := tableRepair{statement: "REPAIR TABLE " + catalog.QuoteQualifiedName(name.Database, name.Name), serverStart: current.Reverse.ServerStart}
	if !slices.Contains(s.reverseSource.attemptedRepairs, repair) {
		if err := r.session.ExecuteUnderFence(ctx, repair.statement); err != nil {
			return fmt.Errorf("%w: %s: %w", errTableNotSaved, repair.statement, err)
		}
	}
	return r.copyTable(ctx, expected, current, name)
}

// copyTable saves the source's table name, and leaves it as it is. The applier must be stopped.
func (r *memoryResync) copyTable(ctx context.Context, expected, current state.Record, name ddl.Name) error {
	return r.saveTable(ctx, expected, recreation{session: r.session, current: current, uuid: getRebuildUUID(r.stream.store.Machine.State().ServerUUID)}, newTableKey(name), false)
}

// saveTable records a new name first, so that a repetition neither overwrites nor forgets a saved table.
func (r *memoryResync) saveTable(ctx context.Context, expected state.Record, rebuild recreation, key catalog.ObjectKey, mayRename bool) error {
	name := catalog.QuoteQualifiedName(key.Database, key.Name)
	savedName := newSavedTableName()
	scripts, err := rebuild.planSave(ctx, key, savedName, mayRename)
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
			r.stream.store.Logger.Warn("a table of the old source was saved before its replacement", "table", name, "saved_table", savedName)
			return nil
		} else if source.IsAccessDenied(err) {
			return errors.Join(fmt.Errorf("%w: %s: %w", errTableNotSaved, name, err), r.stream.store.CommitEvent(&expected, state.TableSaveFailed(saved)))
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
func (r recreation) planSave(ctx context.Context, key catalog.ObjectKey, savedName string, mayRename bool) (scripts [][]string, err error) {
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
	if mayRename && len(foreignKeys) == 0 && tables[0][0] != source.MemoryEngine {
		scripts = append(scripts, []string{"RENAME TABLE " + name + " TO " + savedName})
	}
	if isLarge := tables[0][1] == "1"; isLarge && len(scripts) == 0 {
		return nil, fmt.Errorf("%w: %s has more than %d bytes to copy", errTableNotSaved, name, maxCopiedBytes)
	} else if isLarge {
		return scripts, nil
	}
	creation, err := r.formatCopyCreation(ctx, key, partialCopyName)
	return append(scripts, []string{copySettings, "DROP TABLE IF EXISTS " + partialCopyName, creation, "RENAME TABLE " + partialCopyName + " TO " + savedName}), err
}

// copySettings precedes the statement of formatCopyCreation.
const copySettings = "SET /*!80013 sql_require_primary_key = OFF, */ /*!80030 sql_generate_invisible_primary_key = OFF, */ " +
	"explicit_defaults_for_timestamp = ON, sql_mode = 'ALLOW_INVALID_DATES'"

// formatCopyCreation returns a CREATE TABLE of target that ends with a SELECT of all rows of the source's table key.
func (r recreation) formatCopyCreation(ctx context.Context, key catalog.ObjectKey, target string) (string, error) {
	// SELECT * would omit invisible columns.
	rows, err := r.session.Query(ctx, fmt.Sprintf("SELECT COLUMN_NAME FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = %s AND TABLE_NAME = %s ORDER BY ORDINAL_POSITION",
		catalog.QuoteString(key.Database), catalog.QuoteString(key.Name)))
	if err != nil {
		return "", err
	}
	columns := make([]string, len(rows))
	for index, row := range rows {
		columns[index] = catalog.QuoteIdentifier(row[0])
	}
	options := "ENGINE = " + innoDBEngine
	_, isEncrypted, err := r.session.ReadStorageOptions(ctx, ddl.Name{Database: key.Database, Name: key.Name})
	if isEncrypted || slices.ContainsFunc(r.current.Reverse.Stale.StorageOptions, func(recorded state.StorageOptions) bool { return recorded.IsEncrypted }) {
		options += " ENCRYPTION = 'Y'"
	}
	return fmt.Sprintf("CREATE TABLE %s %s SELECT %s FROM %s", target, options, strings.Join(columns, ", "), catalog.QuoteQualifiedName(key.Database, key.Name)), err
}

func newSavedTableName() string {
	return fmt.Sprintf("%s.transload_saved_%d", savedTableDatabase, time.Now().UnixMicro())
}
