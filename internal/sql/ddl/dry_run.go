package ddl

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
)

// DryRun is a statement that the old source checks before the cluster commits it.
type DryRun struct {
	SQL, SQLMode string
	// IsProgram is true for a view or a stored program.
	IsProgram bool
	// Table is the only table that the statement names and changes, if a temporary copy of it behaves alike. Otherwise it is nil.
	Table *catalog.Table
	// TemporarySQL, unless it is empty, creates Table as a temporary table in place of SQL, which is a CREATE TABLE.
	TemporarySQL string
	// DatabaseCollation is the default that TemporarySQL needs. A source that lags may have an earlier one.
	DatabaseCollation catalog.Collation
}

// NewDryRun returns the dry run of a statement with result, which was planned on schema in session.
func NewDryRun(schema *catalog.Catalog, session *Session, statement *Classification, result *Result) DryRun {
	dryRun := DryRun{SQL: result.BinlogSQL, SQLMode: session.SQLMode, IsProgram: statement.Object == catalog.ObjectView || statement.Object.IsStoredProgram()}
	if dryRun.IsProgram {
		return dryRun
	}
	// The logged mode is at most this lenient.
	dryRun.SQLMode = strings.TrimPrefix(RemoveModes(RemoveStrictModes(session.SQLMode), "NO_ZERO_DATE", "NO_ZERO_IN_DATE")+",ALLOW_INVALID_DATES", ",")
	if result.IsBinlogSQLGenerated {
		dryRun.SQLMode = RemoveModes(dryRun.SQLMode, "NO_BACKSLASH_ESCAPES")
	}
	isAlteration := statement.Object == ObjectIndex || statement.Object == ObjectTable && statement.Action == ActionAlter
	isCreation := statement.Object == ObjectTable && statement.Action == ActionCreate
	// The dry run runs in UTC and in utf8mb4.
	if !isAlteration && !isCreation || len(statement.Targets) != 1 || len(statement.References) > 0 || len(result.Change.PutTables) != 1 ||
		session.LegacyTimestampDefaults || result.UsesTimeZone() || !utf8.ValidString(dryRun.SQL) || session.Collation != 0 && !strings.HasPrefix(session.Collation.Name(), "utf8") {
		return dryRun
	}
	table := result.Change.PutTables[0]
	if cursor := lexer.NewCursor(dryRun.SQL, lexer.Mode{}); isCreation && cursor.Accept("CREATE") && canBeTemporary(table) && schema.Database(table.Database) != nil {
		dryRun.Table, dryRun.TemporarySQL = table, dryRun.SQL[:cursor.Token.Offset]+"TEMPORARY "+dryRun.SQL[cursor.Token.Offset:]
		dryRun.DatabaseCollation = schema.Database(table.Database).Collation
	} else if old := schema.TableByID(table.ID); old != nil && GetTableName(old) == statement.Targets[0] && canBeTemporary(old) && canBeTemporary(table) && slices.Equal(old.Options, table.Options) {
		dryRun.Table = old
	}
	return dryRun
}

func canBeTemporary(table *catalog.Table) bool {
	return table.Engine == innoDB && table.Partitioning == nil && len(table.ForeignKeys) == 0 && countIndexes(table, catalog.IndexFullText) == 0 && !isCompressed(table) &&
		!slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool { return index.MayBeAbsentOnSource })
}
