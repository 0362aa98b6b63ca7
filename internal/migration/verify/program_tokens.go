package verify

import (
	"regexp"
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
		cursor.Accept("DISTINCT")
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
	var tokens []textToken
	for index, block := range blocks {
		tokens = append(tokens, removeExpressionAliases(listTokens(block, "ANSI_QUOTES"), index < len(blocks)-1)...)
	}
	namesCharacterSet := slices.ContainsFunc(listTokens(view.Body, view.SQLMode), func(token textToken) bool { return token.is("charset") || token.is("set") })
	for index := 0; index < len(tokens); index++ {
		token, next := tokens[index], tokens[min(index+1, len(tokens)-1)]
		switch {
		// A CAST has the character set of the creating session on the source, and utf8mb4 in ExpandQuery.
		case token.is("charset") && !namesCharacterSet && strings.TrimSuffix(next.text, "mb3") == strings.TrimSuffix(view.Collation.CharsetName(), "mb3"):
			kept = append(kept, token, textToken{lexer.Word, "utf8mb4"})
			index++
		case token.is("sql_calc_found_rows"): // MySQL does not store it.
		case next.is(".") && (strings.EqualFold(token.text, view.Database) || strings.EqualFold(token.text, view.DefaultDatabase)),
			token.is("as") && next.kind == lexer.QuotedIdentifier && len(view.ColumnNames) > 0:
			index++
		case token.kind != lexer.Word || !strings.HasPrefix(token.text, "_"):
			kept = append(kept, token)
		}
	}
	return kept
}

// inlineFinalBlocks returns blocks with each parenthesized block replaced by its own final text. MySQL may trace a block
// for the last time before it simplifies the joins of its subqueries.
func inlineFinalBlocks(blocks []string) []string {
	inlined := make([]string, len(blocks))
	for index, block := range blocks {
		var edits []lexer.Edit
		for cursor := lexer.NewCursor(block, lexer.Mode{ANSIQuotes: true}); cursor.Token.Kind != lexer.End; cursor.Advance() {
			if !cursor.Previous.Is("(") || !cursor.Token.Is("select") {
				continue
			}
			start := cursor.Previous.EndOffset()
			label := block[start:cursor.Token.Offset]
			// A subquery is traced before the block that contains it.
			nestedIndex := slices.IndexFunc(inlined[:index], func(nested string) bool { return label != "" && strings.HasPrefix(nested, label) })
			if end, isSingle := findBlockEnd(cursor); isSingle && nestedIndex >= 0 {
				edits, cursor = append(edits, lexer.Edit{Start: start, End: end.Token.Offset, Text: inlined[nestedIndex]}), end
			}
		}
		inlined[index] = lexer.ApplyEdits(block, edits)
	}
	return inlined
}

// findBlockEnd returns the parenthesis that closes the query block at cursor. isSingle is false if a set operator comes first.
func findBlockEnd(cursor lexer.Cursor) (end lexer.Cursor, isSingle bool) {
	for depth := 0; cursor.Token.Kind != lexer.End && (depth > 0 || !cursor.IsAt(")", "union", "except", "intersect")); cursor.Advance() {
		if cursor.IsAt("(") {
			depth++
		} else if cursor.IsAt(")") {
			depth--
		}
	}
	return cursor, cursor.IsAt(")")
}

var expressionAliasPattern = regexp.MustCompile(`[^\pL\w$]|^name_exp_`)

// removeExpressionAliases omits the aliases of subqueries that look like expressions, which the cluster adds when it qualifies names,
// and those that MySQL generates for a view.
func removeExpressionAliases(tokens []textToken, isSubquery bool) (kept []textToken) {
	depth := 0
	for index, token := range tokens {
		switch {
		case token.is("("):
			depth++
		case token.is(")"):
			depth--
		case (isSubquery || depth > 0) && index > 0 && tokens[index-1].is("as") && token.kind == lexer.QuotedIdentifier && expressionAliasPattern.MatchString(token.text):
			kept = kept[:len(kept)-1]
			continue
		}
		kept = append(kept, token)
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

// areQueriesEqual takes results of listQueryTokens.
func areQueriesEqual(onSource, inCluster []textToken) bool {
	// MySQL generates such a name for a view's column only when it stores the view.
	// The cluster also generates one for an expression whose text is not a valid alias.
	isGenerated := func(token textToken) bool { return strings.HasPrefix(token.text, "name_exp_") }
	return slices.EqualFunc(onSource, inCluster, func(a, b textToken) bool {
		return a == b || isGenerated(a) || isGenerated(b) && a.kind == lexer.QuotedIdentifier && expressionAliasPattern.MatchString(a.text)
	})
}

// haveSameJoins reports whether two queries are equal from their first FROM on.
func haveSameJoins(first, second []textToken) bool {
	from := textToken{lexer.Word, "from"}
	return slices.Equal(first[slices.Index(first, from)+1:], second[slices.Index(second, from)+1:])
}

// isRearranged reports whether two queries have the same tokens in another order. MySQL's rewriting can move parentheses, so they do not count.
func isRearranged(first, second []textToken) bool {
	listTexts := func(tokens []textToken) (texts []string) {
		for index, token := range tokens {
			isAlias := index > 0 && tokens[index-1].is("as") && token.kind == lexer.QuotedIdentifier
			if !token.is("(") && !token.is(")") && !isAlias {
				texts = append(texts, token.text)
			}
		}
		return texts
	}
	a, b := listTexts(first), listTexts(second)
	return !slices.Equal(a, b) && slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// compareResultTypes compares two RETURNS clauses, to which only MySQL adds databaseCollation. A mismatch of collations is inconclusive.
func compareResultTypes(first, second []textToken, sqlMode string, databaseCollation catalog.Collation) (isEqual, isConclusive bool) {
	var types []catalog.Type
	for _, tokens := range [][]textToken{first, second} {
		var words []string
		for _, token := range tokens {
			if token.kind == lexer.String {
				words = append(words, catalog.QuoteString(token.text))
			} else if token.is("real") && slices.Contains(listSQLModes(sqlMode), "REAL_AS_FLOAT") {
				words = append(words, "float")
			} else if !token.is("returns") {
				words = append(words, token.text)
			}
		}
		table, err := parseDefinition("d", "CREATE TABLE t (c "+strings.Join(words, " ")+") COLLATE "+databaseCollation.Name(), 0)
		if err != nil || slices.Contains(words, "text") && slices.Contains(words, "(") {
			return false, false // The latter depends on the character set.
		}
		types = append(types, table.Columns[0].Type)
	}
	a, b := types[0], types[1]
	if a.Collation != 0 && b.Collation != 0 && (a.Collation == catalog.CollationBinary) != (b.Collation == catalog.CollationBinary) {
		return false, false
	}
	isConclusive = a.Kind != b.Kind || a.Unsigned != b.Unsigned || a.Precision != b.Precision || a.Scale != b.Scale || len(a.Labels) != len(b.Labels) ||
		a.Collation != 0 && a.Length != b.Length
	return !isConclusive && a.Collation == b.Collation && slices.Equal(a.Labels, b.Labels) && (a.Length == b.Length || a.Kind.IsInteger()), isConclusive
}

// listBasicModes omits the modes that stand for others, and those that only some versions have.
func listBasicModes(modes []string) []string {
	return slices.DeleteFunc(slices.Clone(modes), func(mode string) bool { return !basicModes[strings.ToLower(mode)] })
}

var basicModes = lexer.NewWordSet(`allow_invalid_dates ansi_quotes error_for_division_by_zero high_not_precedence no_auto_value_on_zero no_backslash_escapes
	no_unsigned_subtraction no_zero_date no_zero_in_date only_full_group_by pad_char_to_full_length pipes_as_concat real_as_float strict_all_tables
	strict_trans_tables time_truncate_fractional`)

// isOtherInterval takes results of listScheduleTokens. It ignores times and compound intervals, which the servers may print differently.
func isOtherInterval(first, second []textToken) bool {
	const length = 3 // EVERY, the quantity and the unit
	if min(len(first), len(second)) < length {
		return false
	}
	isSimple := first[0].is("every") && first[1].kind != lexer.String && second[1].kind != lexer.String
	return first[0] != second[0] || isSimple && !slices.Equal(first[:length], second[:length])
}
