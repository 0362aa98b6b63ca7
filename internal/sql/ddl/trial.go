package ddl

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
)

// Trial is a statement that the old source checks before the cluster commits it.
type Trial struct {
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

// NewTrial returns the trial of a statement with result, which was planned on schema in session.
func NewTrial(schema *catalog.Catalog, session *Session, statement *Classification, result *Result) Trial {
	trial := Trial{SQL: result.BinlogSQL, SQLMode: session.SQLMode, IsProgram: statement.Object == catalog.ObjectView || statement.Object.IsStoredProgram()}
	if trial.IsProgram {
		return trial
	}
	// The logged mode is at most this lenient.
	trial.SQLMode = strings.TrimPrefix(RemoveModes(RemoveStrictModes(session.SQLMode), "NO_ZERO_DATE", "NO_ZERO_IN_DATE")+",ALLOW_INVALID_DATES", ",")
	if result.IsBinlogSQLGenerated {
		trial.SQLMode = RemoveModes(trial.SQLMode, "NO_BACKSLASH_ESCAPES")
	}
	isAlteration := statement.Object == ObjectIndex || statement.Object == ObjectTable && statement.Action == ActionAlter
	isCreation := statement.Object == ObjectTable && statement.Action == ActionCreate
	// The trial runs in UTC and in utf8mb4.
	if !isAlteration && !isCreation || len(statement.Targets) != 1 || len(statement.References) > 0 || len(result.Change.PutTables) != 1 ||
		session.LegacyTimestampDefaults || result.UsesTimeZone() || !utf8.ValidString(trial.SQL) || session.Collation != 0 && !strings.HasPrefix(session.Collation.Name(), "utf8") {
		return trial
	}
	table := result.Change.PutTables[0]
	if cursor := lexer.NewCursor(trial.SQL, lexer.Mode{}); isCreation && cursor.Accept("CREATE") && canBeTemporary(table) && schema.Database(table.Database) != nil {
		trial.Table, trial.TemporarySQL = table, trial.SQL[:cursor.Token.Offset]+"TEMPORARY "+trial.SQL[cursor.Token.Offset:]
		trial.DatabaseCollation = schema.Database(table.Database).Collation
	} else if old := schema.TableByID(table.ID); old != nil && GetTableName(old) == statement.Targets[0] && canBeTemporary(old) && canBeTemporary(table) && slices.Equal(old.Options, table.Options) {
		trial.Table = old
	}
	return trial
}

func canBeTemporary(table *catalog.Table) bool {
	return table.Engine == innoDB && table.Partitioning == nil && len(table.ForeignKeys) == 0 && countIndexes(table, catalog.IndexFullText) == 0 && !isCompressed(table) &&
		!slices.ContainsFunc(table.Indexes, func(index *catalog.Index) bool { return index.MayBeAbsentOnSource })
}
