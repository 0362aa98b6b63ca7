package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
)

// A write in statement format has no rows in the binlog. The stream invalidates every migrated table that it may have
// changed, directly or through triggers, views, routines and cascades, and then skips it.
//
// The catalog has the migrated programs as they were at the statement. The others come from the source's current dictionary,
// which omits dropped objects and those that the account may not see. If the statement may have used any program of another database,
// the databases that it accessed are compared before a cutover. If it names one that is missing, all their tables are invalidated.

// excludedWriteRecordName exists after a write in statement format that named an excluded table or view.
// The comparison is then due only if DDL removes or replaces such an object, or its trigger.
const excludedWriteRecordName = "migration/excluded_write"

// skipStatementWrites returns the records to commit with the last part of transaction, or an Invalidation.
func (r *resolver) skipStatementWrites(ctx context.Context, transaction *binlog.Transaction) ([]logentry.RecordWrite, error) {
	if !transaction.IsContinuation {
		r.statementRecords, r.hasStatementWrite = nil, false
	}
	for _, statement := range transaction.StatementWrites {
		if accessed := statement.AccessedDatabases; accessed != nil && !slices.ContainsFunc(accessed, r.options.IncludesDatabase) {
			continue
		}
		records, err := r.skipStatementWrite(ctx, statement, statement == r.earlyWrite)
		if err != nil {
			return nil, err
		}
		for _, record := range records {
			if !slices.ContainsFunc(r.statementRecords, func(other logentry.RecordWrite) bool { return other.Name == record.Name }) {
				r.statementRecords = append(r.statementRecords, record)
			}
		}
		r.hasStatementWrite = true
	}
	return slices.Clip(r.statementRecords), nil
}

func (r *resolver) skipStatementWrite(ctx context.Context, logged *binlog.Statement, isEarly bool) (records []logentry.RecordWrite, err error) {
	schema := r.rows.catalog
	if r.programs == nil {
		if r.programs, err = readPrograms(ctx, r.options.Source, schema); err != nil {
			return nil, err
		}
	}
	text, err := r.decodeText(ctx, logged)
	isDecoded := err == nil
	if errors.Is(err, binlog.ErrUnsupported) {
		text = logged.SQL // A binary literal is not valid in the character set.
	} else if err != nil {
		return nil, err
	}
	mode := r.getLexerMode(logged)
	ownNames := effects.ParseNames(text, logged.Database, mode, schema.NameCase)
	names, isComplete := r.programs.expandNames(ownNames, schema.NameCase)
	if r.usesHiddenObject(logged, ownNames) {
		// It may have written any table of those databases.
		for _, table := range schema.AllTables() {
			if slices.Contains(logged.AccessedDatabases, table.Database) {
				names.Targets = append(names.Targets, ddl.GetTableName(table))
			}
		}
		names.ChangesExistingRows = true
	}
	invalid := &statement.Invalidation{
		Tables: r.newPolicy().SelectExistingTables(names.Targets), MayCascade: names.ChangesExistingRows,
		Cause: fmt.Sprintf("statement %q was logged without its rows, by a session without binlog_format=ROW", lexer.Redact(text, mode, statement.MaxTextLength)),
	}
	hasKnownTarget := len(invalid.Tables) > 0 || slices.ContainsFunc(names.Targets, r.options.ExcludedTables.Contains)
	if !hasKnownTarget || !isDecoded || !isComplete || r.mayUseUnknownProgram(logged, names) {
		for _, database := range schema.Databases() {
			if r.options.IncludesDatabase(database.Name) && source.IsSelected(logged.AccessedDatabases, database.Name) {
				records = append(records, comparisonstate.RequestDatabaseComparison(database.Name, "a write in statement format"))
			}
		}
	}
	if slices.ContainsFunc(names.All, r.options.ExcludedTables.Contains) {
		records = append(records, logentry.RecordWrite{Name: excludedWriteRecordName, Value: []byte("true")})
	}
	if isEarly {
		for _, name := range invalid.Tables {
			records = append(records, newEarlyWriteRecord(name))
		}
	}
	return records, r.requireInvalidation(invalid)
}

// mayUseUnknownProgram reports whether statement may have run a program of another database, or one that the catalog lacks for now.
func (r *resolver) mayUseUnknownProgram(logged *binlog.Statement, names effects.Names) bool {
	return r.rows.view.Record(statement.MissingProgramsRecordName) != nil || slices.ContainsFunc(logged.AccessedDatabases, r.isUnmigratedDatabase) ||
		slices.ContainsFunc(names.All, func(name ddl.Name) bool {
			if table := r.rows.catalog.Table(name.Database, name.Name); table != nil {
				return statement.IsPlaceholder(table)
			}
			// AccessedDatabases has only those of base tables.
			return r.isUnmigratedDatabase(name.Database) && (!names.MayBeColumn(name) || !r.hasColumn(names, name.Name))
		})
}

func (r *resolver) isUnmigratedDatabase(database string) bool {
	isTriggerRow := strings.EqualFold(database, "NEW") || strings.EqualFold(database, "OLD")
	return database != "" && !isTriggerRow && !r.options.IncludesDatabase(database)
}

// hasColumn reports whether a table among names has a column with columnName.
func (r *resolver) hasColumn(names effects.Names, columnName string) bool {
	return slices.ContainsFunc(names.All, func(name ddl.Name) bool {
		table := r.rows.catalog.Table(name.Database, name.Name)
		if table == nil {
			return false
		}
		_, isFound := table.FindColumns([]string{columnName})
		return isFound
	})
}

// usesHiddenObject reports whether the statement with names has certainly used a view or function whose text is not known,
// because it has been dropped or the account cannot see it.
func (r *resolver) usesHiddenObject(logged *binlog.Statement, names effects.Names) bool {
	return logged.AccessedDatabases != nil && slices.ContainsFunc(names.All, func(name ddl.Name) bool {
		if !r.isUnmigratedDatabase(name.Database) || name.Database == logged.Database || catalog.IsSystemDatabase(name.Database) ||
			slices.Contains(logged.AccessedDatabases, name.Database) || names.MayBeColumn(name) {
			return false
		}
		return !slices.ContainsFunc([]catalog.ObjectKind{catalog.ObjectView, catalog.ObjectFunction}, func(kind catalog.ObjectKind) bool {
			texts := r.programs[statement.NewProgramKey(kind, name.Database, name.Name)]
			return len(texts) > 0 && texts[0].Sql != ""
		})
	})
}

// requestComparisonAfterDDL commits the records that DDL needs if it may remove an excluded program that an earlier statement has used.
func (r *resolver) requestComparisonAfterDDL(ctx context.Context, classification ddl.Classification) error {
	isExcluded := slices.ContainsFunc(classification.Targets, r.options.ExcludedTables.Contains) || statement.DropsUnknownTrigger(classification, r.rows.catalog)
	keepsPrograms := classification.Action == ddl.ActionTruncate || (classification.Action == ddl.ActionCreate && !classification.OrReplace)
	if keepsPrograms || !isExcluded {
		return nil
	}
	if err := r.drain(ctx); err != nil || r.epoch.State().Record(excludedWriteRecordName) == nil {
		return err
	}
	request := comparisonstate.RequestFullComparison("DDL on an excluded object that a write in statement format has used")
	return r.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{request, {Name: excludedWriteRecordName}}})
}

func (r *resolver) getLexerMode(statement *binlog.Statement) lexer.Mode {
	return statement.GetLexerMode(r.serverVersion)
}
