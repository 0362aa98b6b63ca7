package ddl

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
)

// IsExactExpression reports whether the generated column only adds and multiplies integers, or only joins and extracts text.
// Such an expression converts no type, and rounds nothing.
func IsExactExpression(table *catalog.Table, generated *catalog.Column) bool {
	isInteger := generated.Type.Kind.IsInteger()
	hasExactType := func(column *catalog.Column) bool {
		if isInteger {
			return column.Type.Kind.IsInteger()
		}
		return column.Type.Kind.IsText() || column.Type.Kind == catalog.KindJSON
	}
	allowedWords, literalKind := []string{"(", ")", ",", "concat", "concat_ws", "json_extract", "json_unquote", "_utf8mb4", "_utf8mb3"}, lexer.String
	if isInteger {
		allowedWords, literalKind = []string{"(", ")", "+", "-", "*"}, lexer.Integer
	}
	for c := lexer.NewCursor(generated.Generated.Expression, lexer.Mode{}); c.Token.Kind != lexer.End; c.Advance() {
		if c.Token.Kind == lexer.QuotedIdentifier {
			index := table.FindColumn(c.Token.Unquote(lexer.Mode{}))
			if index < 0 || table.Columns[index].IsVirtual() || !hasExactType(&table.Columns[index]) {
				return false
			}
		} else if c.Token.Kind != literalKind && !slices.Contains(allowedWords, strings.ToLower(c.Token.Text)) {
			return false
		}
	}
	return hasExactType(generated)
}
