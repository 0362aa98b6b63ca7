package mariadb

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
)

// executableCommentPattern matches a quoted text, an ordinary comment, or the start of a comment that MariaDB may execute.
var executableCommentPattern = regexp.MustCompile(`(?s)'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*"|` + "`[^`]*`" + `|/\*(M?)!(\d{5,6})?|/\*.*?\*/|(?:#|--\s)[^\n]*`)

// resolveComments leaves only comments that every version executes or ignores.
func resolveComments(text string, server *profile.Profile) string {
	return executableCommentPattern.ReplaceAllStringFunc(text, func(matched string) string {
		if !strings.HasPrefix(matched, "/*!") && !strings.HasPrefix(matched, "/*M!") {
			return matched
		}
		match := executableCommentPattern.FindStringSubmatch(matched)
		version, _ := strconv.Atoi(match[2]) // A comment without a version is executed.
		if server.ExecutesComment(version, match[1] != "") {
			return "/*! "
		}
		return "/* "
	})
}

var accountStatements = [][]string{
	{"GRANT"}, {"REVOKE"}, {"SET", "PASSWORD"}, {"SET", "DEFAULT", "ROLE"}, {"ALTER", "USER"}, {"RENAME", "USER"}, {"DROP", "USER"}, {"DROP", "ROLE"},
	{"CREATE", "USER"}, {"CREATE", "ROLE"}, {"CREATE", "OR", "REPLACE", "USER"}, {"CREATE", "OR", "REPLACE", "ROLE"},
}

// TranslateStatement returns a statement of MySQL that changes the same objects as text, which server has logged in session.
// It has the same effect only if IsRepeatable. The stream copies the objects of any other from the source again.
func TranslateStatement(text string, session ddl.Session, server *profile.Profile) string {
	mode := lexer.ParseMode(session.SQLMode)
	text = resolveComments(text, server)
	for cursor := lexer.NewCursor(text, mode); cursor.Accept("SET", "STATEMENT"); cursor = lexer.NewCursor(text, mode) {
		for !cursor.IsAtEnd() && (cursor.ParenthesisDepth > 0 || !cursor.IsAt("FOR")) {
			cursor.Advance()
		}
		text = text[cursor.Token.EndOffset():]
	}
	cursor := lexer.NewCursor(text, mode)
	if slices.ContainsFunc(accountStatements, func(words []string) bool { return cursor.Accept(words...) }) {
		return "FLUSH PRIVILEGES" // The accounts are read again.
	}
	if classification, err := ddl.Classify(session, text); err == nil && classification.Action != ddl.ActionNone {
		return text
	}
	return reduceStatement(text, mode)
}

// sequenceDropPrefix replaces DROP SEQUENCE. That is not repeatable, because MariaDB also logs it if it has left a table of that name alone.
const sequenceDropPrefix = "DROP /* SEQUENCE */ TABLE"

// doubtfulRenamePrefix precedes a RENAME TABLE that may have renamed temporary tables, which MariaDB logs like any other.
const doubtfulRenamePrefix = "/* The source still has a renamed table. */ "

// ListVacatedNames returns the names that no table has after text, if that is a RENAME TABLE which has not affected temporary tables.
func ListVacatedNames(text string, session ddl.Session) (names []ddl.Name) {
	classification, err := ddl.Classify(session, text)
	if err != nil || classification.Action != ddl.ActionRename {
		return nil
	}
	for pair := range slices.Chunk(classification.Targets, 2) {
		names = slices.DeleteFunc(append(names, pair[0]), func(name ddl.Name) bool { return name == pair[len(pair)-1] })
	}
	return names
}

// MarkDoubtfulRename returns a statement that is not repeatable.
func MarkDoubtfulRename(text string) string { return doubtfulRenamePrefix + text }

// reduceStatement removes MariaDB's own syntax from the DDL for which statement.FindNamedObjects would find nothing.
func reduceStatement(text string, mode lexer.Mode) string {
	cursor := lexer.NewCursor(text, mode)
	verb := cursor.AcceptAny("CREATE", "ALTER", "DROP", "RENAME", "TRUNCATE")
	for verb != "" && verb != "TRUNCATE" && !cursor.IsAtEnd() && !cursor.IsAt("TABLE", "TABLES", "INDEX", "VIEW", "FUNCTION", "PROCEDURE", "DATABASE", "SCHEMA", "TRIGGER", "EVENT", "SEQUENCE") {
		cursor.Advance()
	}
	object := cursor.Token
	switch {
	case verb == "":
		return text
	case object.Is("SEQUENCE") && verb == "DROP":
		return sequenceDropPrefix + text[object.EndOffset():]
	case object.Is("SEQUENCE"):
		return text[:object.Offset] + "TABLE" + text[object.EndOffset():]
	case object.Is("TABLE") && verb == "ALTER":
		// The names after IF EXISTS are not those of tables. FORCE keeps the rest, which may now parse, from being repeated.
		name := readNameAfter(text, &cursor, "TABLE")
		return "ALTER TABLE " + name + " FORCE, " + removeInertClauses(text, &cursor, true)
	case object.Is("INDEX"):
		return "ALTER TABLE " + readNameAfter(text, &cursor, "ON") + " FORCE"
	case object.Is("TRIGGER") && verb == "CREATE":
		name := readNameAfter(text, &cursor, "TRIGGER")
		return "CREATE TRIGGER " + name + " BEFORE INSERT ON " + readNameAfter(text, &cursor, "ON") + " FOR EACH ROW DO 0"
	case verb == "CREATE" && cursor.IsAt("TABLE", "FUNCTION", "PROCEDURE", "EVENT") && !cursor.Previous.Is("TEMPORARY"):
		return "CREATE " + text[object.Offset:]
	case verb == "RENAME" || verb == "TRUNCATE" || verb == "DROP" || object.Is("DATABASE") || object.Is("SCHEMA"):
		return text[:object.Offset] + removeInertClauses(text, &cursor, verb == "RENAME")
	default:
		return text
	}
}

// readNameAfter returns the text of the possibly qualified name that follows keyword and its condition.
func readNameAfter(text string, cursor *lexer.Cursor, keyword string) string {
	for !cursor.IsAtEnd() && !cursor.Accept(keyword) {
		cursor.Advance()
	}
	acceptCondition(cursor)
	start := cursor.Advance().Offset
	if cursor.Accept(".") {
		cursor.Advance()
	}
	return text[start:max(start, cursor.Previous.EndOffset())]
}

func acceptCondition(cursor *lexer.Cursor) bool {
	return cursor.Accept("IF", "EXISTS") || cursor.Accept("IF", "NOT", "EXISTS")
}

// removeInertClauses returns the text from the cursor on, without lock timeouts, storage clauses and comments. A statement that fails without its
// conditions has its tables copied again.
func removeInertClauses(text string, cursor *lexer.Cursor, removesConditions bool) string {
	edits := []lexer.Edit{{End: cursor.Token.Offset}}
	for !cursor.IsAtEnd() {
		start, followsName := cursor.Token.Offset, cursor.Previous.IsName() && !slices.ContainsFunc([]string{"TABLE", "TABLES", "TO", "EXISTS", "TRUNCATE"}, cursor.Previous.Is)
		switch next := cursor.Peek(); {
		case followsName && cursor.Accept("NOWAIT"), cursor.Accept("REUSE", "STORAGE"), cursor.Accept("DROP", "STORAGE"), removesConditions && acceptCondition(cursor):
		case cursor.IsAt("WAIT") && next.Kind == lexer.Integer, cursor.IsAt("COMMENT") && (next.Kind == lexer.String || next.Is("=")):
			cursor.Advance()
			cursor.Accept("=")
			cursor.Advance()
		default:
			cursor.Advance()
			continue
		}
		edits = append(edits, lexer.Edit{Start: start, End: cursor.Previous.EndOffset()})
	}
	return lexer.ApplyEdits(text, edits)
}

// IsRepeatable reports whether DDL that the cluster has parsed has the effect there that it had on MariaDB. Defaults, conversions and
// the stored text of programs differ, so that holds only for DDL that defines no column and no program.
func IsRepeatable(text string, mode lexer.Mode, classification ddl.Classification) bool {
	if strings.HasPrefix(text, sequenceDropPrefix) || strings.HasPrefix(text, doubtfulRenamePrefix) {
		return false
	}
	if classification.Object == ddl.ObjectDatabase || classification.Object == ddl.ObjectIndex ||
		classification.Action != ddl.ActionCreate && classification.Action != ddl.ActionAlter {
		return true
	}
	cursor := lexer.NewCursor(text, mode)
	if !cursor.Accept("ALTER", "TABLE") {
		return false
	}
	for isName := true; isName; isName = cursor.Accept(".") {
		cursor.Advance()
	}
	for isClause := true; isClause; isClause = cursor.Accept(",") {
		if !slices.ContainsFunc(indexClauses, func(words []string) bool { return cursor.Accept(words...) }) {
			return false
		}
		for !cursor.IsAtEnd() && (cursor.ParenthesisDepth > 0 || !cursor.IsAt(",", "PARTITION", "REMOVE")) {
			cursor.Advance()
		}
	}
	return cursor.IsAtEnd()
}

var indexClauses = [][]string{
	{"ADD", "INDEX"}, {"ADD", "KEY"}, {"DROP", "INDEX"}, {"DROP", "KEY"}, {"RENAME", "INDEX"}, {"RENAME", "KEY"}, {"DISABLE", "KEYS"}, {"ENABLE", "KEYS"}, {"ALGORITHM"}, {"LOCK"},
}
