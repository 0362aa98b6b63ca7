package binlog

import (
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
)

// convertTransactionalCreate reports whether statement, the first of a transaction, is a CREATE TABLE, and removes its option START TRANSACTION.
// MySQL logs CREATE TABLE ... SELECT as such a definition, followed by the rows. A client can also send the option itself.
func convertTransactionalCreate(statement *Statement, sessionMode lexer.Mode) bool {
	// The server generates its text in UTF-8 and with backslash escapes, whatever the session's settings are.
	generatedMode := sessionMode
	generatedMode.NoBackslashEscapes = false
	before, after, isFound := cutTransactionOption(statement.SQL, generatedMode)
	isGenerated := isFound && strings.HasPrefix(before, "CREATE TABLE ") && strings.HasSuffix(before, "\n) ")
	// In the mode ANSI, MySQL 8.0.21 omits that option together with all others.
	if !isFound && statement.HasANSIMode() && strings.HasPrefix(statement.SQL, "CREATE TABLE ") {
		before, isGenerated = statement.SQL, true
	}
	if isGenerated {
		const noBackslashEscapes = 1 << 20
		statement.ClientCollation, statement.IsGenerated = uint16(catalog.CollationDefault), true
		statement.SQLMode &^= noBackslashEscapes
	} else if before, after, isFound = cutTransactionOption(statement.SQL, sessionMode); !isFound {
		return false
	}
	statement.SQL = strings.TrimRight(before+after, " ")
	return true
}

// cutTransactionOption returns the text around the option START TRANSACTION of a CREATE TABLE, without the optional commas beside it.
func cutTransactionOption(text string, mode lexer.Mode) (before, after string, isFound bool) {
	tokens := lexer.NewCursor(text, mode)
	for isCreate := tokens.Accept("CREATE", "TABLE"); isCreate && !tokens.IsAtEnd(); tokens.Advance() {
		start := tokens.Token.Offset
		if tokens.ParenthesisDepth == 0 && (tokens.Accept("START", "TRANSACTION") || tokens.Accept(",", "START", "TRANSACTION")) {
			tokens.Accept(",")
			return text[:start], text[tokens.Previous.EndOffset():], true
		}
	}
	return "", "", false
}
