package catalog

import "strings"

var stringEscaper = strings.NewReplacer("'", "''", `\`, `\\`, "\x00", `\0`, "\n", `\n`, "\r", `\r`)

// QuoteString returns text as a string literal, escaped as SHOW CREATE TABLE does. The literal is
// valid unless sql_mode has NO_BACKSLASH_ESCAPES.
func QuoteString(text string) string { return "'" + stringEscaper.Replace(text) + "'" }

// QuoteIdentifier returns name in backticks.
func QuoteIdentifier(name string) string { return "`" + strings.ReplaceAll(name, "`", "``") + "`" }

// QuoteQualifiedName returns `database`.`name`.
func QuoteQualifiedName(database, name string) string {
	return QuoteIdentifier(database) + "." + QuoteIdentifier(name)
}

// JoinIdentifiers returns names in backticks, with separator between them.
func JoinIdentifiers(names []string, separator string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = QuoteIdentifier(name)
	}
	return strings.Join(quoted, separator)
}
