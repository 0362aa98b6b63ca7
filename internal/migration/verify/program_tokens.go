package verify

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// textToken has the value of a string, and otherwise a text in lower case and without quotes.
type textToken struct {
	kind lexer.Kind
	text string
}

func (t textToken) is(text string) bool {
	return t.text == text && t.kind != lexer.String && t.kind != lexer.QuotedIdentifier
}

// listTokens omits a final semicolon.
func listTokens(text, sqlMode string) (tokens []textToken) {
	mode := lexer.ParseMode(sqlMode)
	for cursor := lexer.NewCursor(text, mode); cursor.Token.Kind != lexer.End; cursor.Advance() {
		token := textToken{cursor.Token.Kind, cursor.Token.Unquote(mode)}
		if token.kind != lexer.String {
			token.text = strings.ToLower(token.text)
		}
		tokens = append(tokens, token)
	}
	for len(tokens) > 0 && tokens[len(tokens)-1].is(";") {
		tokens = tokens[:len(tokens)-1]
	}
	return tokens
}

// isPortable reports whether every conversion between character sets keeps t.
func (t textToken) isPortable() bool {
	return t.kind != lexer.Hex && sqlvalue.IsASCII(t.text) && !strings.Contains(t.text, "?")
}

func listPortableTokens(tokens []textToken) []textToken {
	return slices.DeleteFunc(slices.Clone(tokens), func(token textToken) bool { return !token.isPortable() })
}

func splitSignature(tokens []textToken) (parameters, result []textToken) {
	for index := 1; index < len(tokens); index++ {
		if tokens[index-1].is(")") && tokens[index].is("returns") {
			return tokens[:index], tokens[index:]
		}
	}
	return tokens, nil
}

// listScheduleTokens takes a CREATE EVENT statement that a server has printed.
func listScheduleTokens(sql, sqlMode string) []textToken {
	tokens := listTokens(sql, sqlMode)
	tokens = tokens[slices.Index(tokens, textToken{lexer.Word, "schedule"})+1:]
	return tokens[:slices.Index(tokens, textToken{lexer.Word, "completion"})+1]
}

// listSQLModes omits the mode that only MySQL 5.7 has by default.
func listSQLModes(sqlMode string) []string {
	return slices.DeleteFunc(slices.Sorted(strings.SplitSeq(sqlMode, ",")), func(mode string) bool { return mode == "" || mode == "NO_AUTO_CREATE_USER" })
}

// replaceExistsColumns returns query with 1 in place of each list of columns after EXISTS (SELECT. MySQL stores a wildcard
// there as 1, and the cluster as its columns.
func replaceExistsColumns(query, sqlMode string) string {
	var edits []lexer.Edit
	for cursor := lexer.NewCursor(query, lexer.ParseMode(sqlMode)); cursor.Token.Kind != lexer.End; cursor.Advance() {
		if !cursor.Accept("EXISTS", "(", "SELECT") {
			continue
		}
		start := cursor.Token.Offset
		for cursor.IsAt(".", ",", "*") || cursor.Token.Kind == lexer.QuotedIdentifier || cursor.Token.Kind == lexer.Word && !cursor.Token.IsReserved() {
			cursor.Advance()
		}
		if cursor.IsAt("FROM") {
			edits = append(edits, lexer.Edit{Start: start, End: cursor.Token.Offset, Text: " 1 "})
		}
	}
	return lexer.ApplyEdits(query, edits)
}

// listQueryTokens takes the result of source.Conn.ExpandQuery. It omits introducers, and the qualifiers that depend on the default database.
func listQueryTokens(blocks []string, view *catalog.Object) (kept []textToken) {
	tokens := listTokens(strings.Join(blocks, "\n"), "ANSI_QUOTES")
	for index := 0; index < len(tokens); index++ {
		token, next := tokens[index], tokens[min(index+1, len(tokens)-1)]
		switch {
		case next.is(".") && (strings.EqualFold(token.text, view.Database) || strings.EqualFold(token.text, view.DefaultDatabase)),
			token.is("as") && next.kind == lexer.QuotedIdentifier && len(view.ColumnNames) > 0:
			index++
		case token.kind != lexer.Word || !strings.HasPrefix(token.text, "_"):
			kept = append(kept, token)
		}
	}
	return kept
}

// listInvariantTokens returns the set of a query's columns, functions, operators, numbers and strings, which survives printing and parsing.
func listInvariantTokens(tokens []textToken, hasExists bool) (texts []string) {
	for index := 1; index < len(tokens); index++ {
		previous, token, next := tokens[index-1], tokens[index], tokens[min(index+1, len(tokens)-1)]
		var isInvariant bool
		switch token.kind {
		case lexer.QuotedIdentifier:
			isInvariant = previous.is(".") || next.is(".") || next.is("(")
		case lexer.Word:
			isInvariant = invariantKeywords[token.text] || next.is("(") && !token.is("cast") && !lexer.Token{Kind: lexer.Word, Text: token.text}.IsReserved()
		default:
			isInvariant = !token.is("(") && !token.is(")") && !token.is(",") && !token.is(".")
		}
		mayReplaceWildcard := hasExists && (token.kind == lexer.QuotedIdentifier || token.is("1"))
		if isInvariant && token.isPortable() && !mayReplaceWildcard {
			texts = append(texts, token.text)
		}
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}

var invariantKeywords = lexer.NewWordSet("between desc distinct like limit or")
