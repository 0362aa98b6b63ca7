// Package mariadb translates the text that MariaDB prints and logs into the SQL of MySQL 8. It does no I/O.
//
// A translation keeps the meaning, or leaves the text for the cluster's parser to refuse.
package mariadb

import (
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var (
	// storageOptionPattern matches the table options that change only how pages are stored.
	storageOptionPattern = regexp.MustCompile("(?i) (?:`page_compress(?:ed|ion_level)`='?\\w+'?|PAGE_CHECKSUM=\\d)")
	largeTypes           = strings.Fields("tinytext text mediumtext longtext tinyblob blob mediumblob longblob")
	// unsupportedWords have no meaning in MySQL. As the names of columns, they would be quoted.
	unsupportedWords = map[string]string{
		"VERSIONING": "system versioning", "PERIOD": "a period", "SEQUENCE": "a sequence", "NEXTVAL": "a default from a sequence",
		// The cluster would compute other values wherever MySQL's functions differ, and no comparison would show that.
		"VIRTUAL": "a virtual column of MariaDB",
	}
)

// TranslateTable converts the result of SHOW CREATE TABLE. unsupportedFeature names what the cluster cannot hold exactly, or is empty.
func TranslateTable(text string) (translated, unsupportedFeature string) {
	var edits []lexer.Edit
	var columnType string
	var isUniqueKey, hasHashKey bool
	reject := func(feature string) {
		if unsupportedFeature == "" {
			unsupportedFeature = feature
		}
	}
	optionsOffset := 0
	for cursor := lexer.NewCursor(text, lexer.Mode{}); !cursor.IsAtEnd(); {
		token, gap := cursor.Token, text[cursor.Previous.EndOffset():cursor.Token.Offset]
		if strings.Contains(gap, "/*") { // MariaDB marks compressed columns and old temporal formats so.
			reject("the attribute " + strings.TrimSpace(gap))
		}
		if strings.HasSuffix(gap, "\n  ") {
			if columnType, isUniqueKey = "", token.Is("UNIQUE"); token.Kind == lexer.QuotedIdentifier {
				columnType = cursor.Peek().Text
			}
		} else if gap == "\n" && token.Is(")") && optionsOffset == 0 {
			columnType, optionsOffset = "", token.Offset
		}
		if feature := unsupportedWords[strings.ToUpper(token.Text)]; feature != "" {
			reject(feature)
		}
		switch {
		case cursor.Accept("USING", "HASH"):
			hasHashKey = hasHashKey || isUniqueKey
		case cursor.Accept("IGNORED"):
			edits = append(edits, lexer.Edit{Start: token.Offset, End: token.EndOffset(), Text: "INVISIBLE"})
		case columnType != "" && cursor.ParenthesisDepth == 1 && cursor.Accept("DEFAULT"):
			edit, isExact := translateDefault(text, &cursor, columnType)
			if edits = append(edits, edit); !isExact {
				reject("a default on " + strings.ToUpper(columnType) + " with a question mark or a character outside ASCII")
			}
		default:
			cursor.Advance()
		}
	}
	options, _, _ := strings.Cut(text[optionsOffset:], "'")
	if hasHashKey && !strings.Contains(options, "ENGINE=MEMORY") {
		reject("a unique key on a hash of long values")
	}
	// Only a comment of the table can precede these options, and that may contain their text.
	if commentEnd := findCommentEnd(text, optionsOffset); optionsOffset > 0 {
		for _, match := range storageOptionPattern.FindAllStringIndex(text[commentEnd:], -1) {
			edits = append(edits, lexer.Edit{Start: commentEnd + match[0], End: commentEnd + match[1]})
		}
	}
	return lexer.ApplyEdits(text, edits), unsupportedFeature
}

// findCommentEnd returns the end of the table's COMMENT, which follows optionsOffset, or that offset.
func findCommentEnd(text string, optionsOffset int) int {
	for cursor := lexer.NewCursor(text[optionsOffset:], lexer.Mode{}); !cursor.IsAtEnd() && !cursor.IsAt("PARTITION"); cursor.Advance() {
		if cursor.Accept("COMMENT", "=") {
			return optionsOffset + cursor.Token.EndOffset()
		}
	}
	return optionsOffset
}

// translateDefault consumes the value after DEFAULT. MySQL quotes a number, and needs parentheses around an expression and around
// any default of TEXT or BLOB.
func translateDefault(text string, cursor *lexer.Cursor, columnType string) (edit lexer.Edit, isExact bool) {
	start := cursor.Token.Offset
	cursor.Accept("-")
	first := cursor.Advance()
	if first.Kind == lexer.Word && strings.HasPrefix(first.Text, "_") && (cursor.Token.Kind == lexer.String || cursor.Token.Kind == lexer.Hex) {
		first = cursor.Advance() // It follows an introducer.
	}
	isCall := first.IsName() && cursor.IsAt("(")
	if isCall {
		cursor.Advance()
	}
	for cursor.ParenthesisDepth > 1 && !cursor.IsAtEnd() {
		cursor.Advance()
	}
	edit = lexer.Edit{Start: start, End: cursor.Previous.EndOffset()}
	value, isLarge := text[edit.Start:edit.End], slices.Contains(largeTypes, columnType)
	switch {
	case first.Is("NULL") || first.Is("(") || first.Is("current_timestamp") && (columnType == "timestamp" || columnType == "datetime"):
		edit.Text = value
	case isLarge || isCall || first.Kind == lexer.QuotedIdentifier:
		edit.Text = "(" + value + ")"
	case first.Kind == lexer.Integer || first.Kind == lexer.Decimal || first.Kind == lexer.Float:
		edit.Text = "'" + value + "'"
	default:
		edit.Text = value
	}
	// The printed text of such a default has passed through utf8mb3.
	return edit, !isLarge || first.Kind != lexer.String || sqlvalue.IsASCII(value) && !strings.Contains(value, "?")
}
