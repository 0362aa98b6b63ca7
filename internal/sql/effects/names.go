package effects

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/lexer"
)

// Names are supersets of the objects that SQL text names: keywords, columns and aliases are included.
type Names struct {
	// Targets may be written, and Routines precede a parenthesis or follow CALL.
	All, Targets, Routines []ddl.Name
	// ChangesExistingRows is false if the text can only insert rows.
	ChangesExistingRows bool
	// UsesKeyChecks is false if the text cannot set foreign_key_checks.
	UsesKeyChecks bool
}

// MayBeColumn reports whether the qualifier of name, which is among n.All, may be a table or an alias instead of a database.
func (n Names) MayBeColumn(name ddl.Name) bool {
	return !slices.Contains(n.Routines, name) && slices.ContainsFunc(n.All, func(other ddl.Name) bool { return strings.EqualFold(other.Name, name.Database) })
}

// ParseNames scans a statement, the body of a stored program, or the query of a view.
func ParseNames(sql, defaultDatabase string, mode lexer.Mode, nameCase catalog.NameCase) (names Names) {
	names.UsesKeyChecks = UsesKeyChecks(sql)
	// verb is that of the write whose targets follow, or empty.
	verb, depth := "", 0
	for cursor := lexer.NewCursor(sql, mode); cursor.Token.Kind != lexer.End; {
		names.ChangesExistingRows = names.ChangesExistingRows || cursor.IsAt("UPDATE", "DELETE", "REPLACE")
		hasOneTarget := verb == "INSERT" || verb == "REPLACE"
		switch isCalled := cursor.Previous.Is("CALL"); {
		case cursor.Accept("("):
			depth++
		case cursor.Accept(")"):
			depth--
		case cursor.Accept(";"), depth == 0 && ((verb == "UPDATE" && cursor.Accept("SET")) || (verb == "DELETE" && cursor.Accept("WHERE"))):
			verb = ""
		case verb == "" && startsWrite(&cursor):
			verb, depth = cursor.AcceptAny("INSERT", "REPLACE", "UPDATE", "DELETE", "LOAD"), 0
		case hasOneTarget && cursor.AcceptAny("LOW_PRIORITY", "DELAYED", "HIGH_PRIORITY", "IGNORE", "INTO") != "":
		default:
			isKeyword := cursor.Token.IsReserved()
			name, isName := AdvanceName(&cursor, defaultDatabase, mode)
			if !isName {
				continue
			}
			// MySQL 5.7 reads `JOIN .t` as a table of the default database.
			if isKeyword && name.Database != defaultDatabase && verb != "" {
				names.Targets = append(names.Targets, ddl.Name{Database: defaultDatabase, Name: name.Name}.FoldCase(nameCase))
			}
			name = name.FoldCase(nameCase)
			if names.All = append(names.All, name); verb != "" {
				names.Targets = append(names.Targets, name)
			}
			if isCalled || cursor.IsAt("(") {
				names.Routines = append(names.Routines, name)
			}
			if hasOneTarget {
				verb = ""
			}
		}
	}
	return names
}

// startsWrite excludes the functions INSERT and REPLACE, FOR UPDATE, and ON DUPLICATE KEY UPDATE.
func startsWrite(cursor *lexer.Cursor) bool {
	return cursor.IsAt("DELETE", "LOAD") || (cursor.IsAt("INSERT", "REPLACE") && !cursor.Peek().Is("(")) ||
		(cursor.IsAt("UPDATE") && !cursor.Previous.Is("FOR") && !cursor.Previous.Is("KEY"))
}

// AdvanceName consumes an optionally qualified name, or else one token.
func AdvanceName(cursor *lexer.Cursor, defaultDatabase string, mode lexer.Mode) (name ddl.Name, isName bool) {
	token := cursor.Advance()
	if !token.IsName() {
		return name, false
	}
	name = ddl.Name{Database: defaultDatabase, Name: token.Unquote(mode)}
	if cursor.Peek().IsName() && cursor.Accept(".") {
		name = ddl.Name{Database: name.Name, Name: cursor.Advance().Unquote(mode)}
	}
	return name, true
}

// UsesKeyChecks is false if sql cannot set foreign_key_checks.
func UsesKeyChecks(sql string) bool {
	return strings.Contains(strings.ToLower(sql), "foreign_key_checks")
}
