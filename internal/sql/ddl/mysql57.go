package ddl

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl/syntax"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/parser"
)

// IsMySQL57 reports whether serverVersion, a value of Session.ServerVersion, is older than MySQL 8.
func IsMySQL57(serverVersion int) bool { return serverVersion != 0 && serverVersion < 80000 }

// getUTF8MB4Collation returns the collation of utf8mb4 without a COLLATE clause.
func (s *Session) getUTF8MB4Collation() catalog.Collation {
	if IsMySQL57(s.ServerVersion) {
		return catalog.CollationMySQL57UTF8MB4
	}
	return cmp.Or(s.UTF8MB4Collation, catalog.CollationDefault)
}

// removeClausesIgnoredByMySQL57 removes what that version parses and does not store: CHECK, DESC in an index, and RESTRICT.
func removeClausesIgnoredByMySQL57(statement *syntax.Statement) {
	statement.Table.Checks = nil
	for _, index := range statement.Table.Indexes {
		for i := range index.KeyParts {
			index.KeyParts[i].HasOrder, index.KeyParts[i].Descending = false, false
		}
	}
	for _, foreignKey := range statement.Table.ForeignKeys {
		for _, action := range []*catalog.ReferentialAction{&foreignKey.OnDelete, &foreignKey.OnUpdate} {
			if *action == catalog.ActionRestrict {
				*action = catalog.ActionNoAction
			}
		}
	}
}

// checkMySQL57RenameWithCopy is for an ALTER TABLE that renames old and may copy it. If MySQL 5.7 does copy it, the foreign
// keys from and to the table keep its old name, and so stop cascading.
func (p *planner) checkMySQL57RenameWithCopy(old *catalog.Table) {
	foreignKeyCount := len(old.ForeignKeys) + len(p.statement.Table.ForeignKeys) + len(p.catalog.ReferencingForeignKeys(old))
	if IsMySQL57(p.session.ServerVersion) && foreignKeyCount > 0 {
		p.reject("ALTER TABLE of MySQL 5.7 that renames and may copy a table with foreign keys")
	}
}

// rejectMySQL57CharUsing makes the stream copy a view or table with CHAR(... USING ...) again. MySQL 5.7.20 stores it without that clause.
func (p *planner) rejectMySQL57CharUsing(sql string) {
	if !IsMySQL57(p.session.ServerVersion) || p.session.Origin != OriginStream || p.statement.Object.IsStoredProgram() {
		return
	}
	var previous lexer.Token
	isInChar := []bool{false}
	for cursor := lexer.NewCursor(sql, lexer.ParseMode(p.session.SQLMode)); cursor.Token.Kind != lexer.End; previous = cursor.Advance() {
		switch last := len(isInChar) - 1; {
		case cursor.IsAt("("):
			isInChar = append(isInChar, previous.Is("char"))
		case cursor.IsAt(")") && last > 0:
			isInChar = isInChar[:last]
		case cursor.IsAt("using") && isInChar[last]:
			p.reject("CHAR(... USING ...) in a view or table of MySQL 5.7")
		}
	}
}

// addDefaultCollations makes the default collation of utf8mb4 in MySQL 5.7 explicit. Expressions get catalog.MySQL57CollationMark.
// If isProgram, declarations get COLLATE: parameters, the result, variables and the columns of tables that the program creates.
func addDefaultCollations(sql string, mode lexer.Mode, isProgram bool) string {
	var edits []lexer.Edit
	appendText := func(token lexer.Token, text string) {
		edits = append(edits, lexer.Edit{Start: token.EndOffset(), End: token.EndOffset(), Text: text})
	}
	isUTF8MB4 := func(token lexer.Token) bool { return strings.EqualFold(token.Unquote(mode), "utf8mb4") }
	var previous lexer.Token
	isInCast := []bool{false}
	for cursor := lexer.NewCursor(sql, mode); cursor.Token.Kind != lexer.End; previous = cursor.Advance() {
		switch {
		case cursor.Accept("charset") || cursor.Accept("character", "set") || cursor.Accept("char", "set"):
			hasCollation := previous.Is("binary") || cursor.Peek().Is("binary") || cursor.Peek().Is("collate")
			if needsCollation := isUTF8MB4(cursor.Token) && !hasCollation; needsCollation && isInCast[len(isInCast)-1] {
				appendText(cursor.Token, catalog.MySQL57CollationMark)
			} else if needsCollation && isProgram {
				appendText(cursor.Token, " COLLATE "+catalog.CollationMySQL57UTF8MB4.Name())
			}
		case cursor.IsAt("_utf8mb4"), previous.Is("using") && isUTF8MB4(cursor.Token):
			appendText(cursor.Token, catalog.MySQL57CollationMark)
		}
		if cursor.IsAt("(") {
			isInCast = append(isInCast, previous.Is("cast") || previous.Is("convert"))
		} else if cursor.IsAt(")") && len(isInCast) > 1 {
			isInCast = isInCast[:len(isInCast)-1]
		}
	}
	if len(edits) == 0 {
		return sql
	}
	return parser.RestoreItemNames(sql, lexer.ApplyEdits(sql, edits), parser.Mode{Mode: mode})
}

// MarkMySQL57Object returns a copy of object whose expressions have catalog.MySQL57CollationMark. object must have no mark.
func MarkMySQL57Object(object *catalog.Object) *catalog.Object {
	marked, mode := *object, lexer.ParseMode(object.SQLMode)
	marked.SQL, marked.Body = addDefaultCollations(object.SQL, mode, false), addDefaultCollations(object.Body, mode, false)
	return &marked
}

// MarkMySQL57Columns is MarkMySQL57Object for the generated columns of table whose expression isSelected.
func MarkMySQL57Columns(table *catalog.Table, isSelected func(expression string) bool) (marked *catalog.Table, isChanged bool) {
	marked = copyTable(table)
	marked.Columns = slices.Clone(table.Columns)
	for columnIndex, column := range table.Columns {
		if old := column.Generated; old != nil && isSelected(old.Expression) {
			generated := &catalog.Generated{Expression: addDefaultCollations(old.Expression, lexer.Mode{}, false), Stored: old.Stored}
			marked.Columns[columnIndex].Generated, isChanged = generated, isChanged || *generated != *old
		}
	}
	return marked, isChanged
}

// MySQL57Statements describes, for an error message, the statements that IsPortableToMySQL57.
const MySQL57Statements = "CREATE INDEX on columns, DROP INDEX, CREATE TABLE ... LIKE, RENAME TABLE, TRUNCATE and DROP TABLE of one table"

var portableStatementPattern = func() *regexp.Regexp {
	const (
		identifier = "(?:[\\w$]+|`(?:[^`]|``)+`)"
		table      = identifier + `(?:\.` + identifier + `)?`
		keyPart    = `\s*` + identifier + `(?:\s*\(\d+\))?\s*`
		rename     = table + " TO " + table
	)
	forms := strings.Join([]string{
		"CREATE (?:UNIQUE )?INDEX " + identifier + " ON " + table + `\s*\(` + keyPart + "(?:," + keyPart + `)*\)`,
		"DROP INDEX " + identifier + " ON " + table,
		"CREATE TABLE " + table + " LIKE " + table,
		"RENAME TABLE " + rename + `(?:\s*,\s*` + rename + ")*",
		"TRUNCATE (?:TABLE )?" + table,
		"DROP TABLE (?:IF EXISTS )?" + table,
	}, "|")
	return regexp.MustCompile(`(?i)^\s*(?:` + strings.ReplaceAll(forms, " ", `\s+`) + `)[\s;]*$`)
}()

// IsPortableToMySQL57 reports whether sql has one of the few forms that MySQL 5.7 is known to execute as MySQL 8 does.
// None of them has a type, a collation, an expression or an option.
func IsPortableToMySQL57(sql string) bool { return portableStatementPattern.MatchString(sql) }
