package ddl

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/scalar"
)

var comparisonOperators = []string{"=", "<=>", "<>", "!=", "<", "<=", ">", ">=", "not", "in", "between"}

// checkReplayableComparisons refuses a comparison of a numeric or temporal column with a literal of another type.
// MySQL converts some of those literals when it defines the table, and a failure is error 1292 in every sql_mode.
func (b *tableBuilder) checkReplayableComparisons(expression string) {
	var tokens []lexer.Token
	scanner := lexer.NewLexer(expression, lexer.Mode{})
	for token := scanner.Next(); token.Kind != lexer.End; token = scanner.Next() {
		if isIntroducer := token.Kind == lexer.Word && token.Text[0] == '_'; !isIntroducer {
			tokens = append(tokens, token)
		}
	}
	// The second pass finds the literals that precede their column.
	for range 2 {
		for i, token := range tokens {
			if token.Kind != lexer.QuotedIdentifier || i+1 == len(tokens) || !slices.ContainsFunc(comparisonOperators, tokens[i+1].Is) {
				continue
			}
			if columnIndex := b.table.FindColumn(token.Unquote(lexer.Mode{})); columnIndex >= 0 && !b.isUnchanged(expression, columnIndex) {
				b.checkComparedLiterals(&b.table.Columns[columnIndex], tokens[i+1:])
			}
		}
		slices.Reverse(tokens)
	}
}

// isUnchanged reports whether the old table had both expression and the column at position, so that MySQL has accepted them together.
func (b *tableBuilder) isUnchanged(expression string, columnIndex int) bool {
	source := b.sources[columnIndex]
	return source != NewColumn && b.old.Columns[source].Type.Kind == b.table.Columns[columnIndex].Type.Kind && slices.Contains(listExpressions(b.old), expression)
}

func listExpressions(table *catalog.Table) (expressions []string) {
	for _, check := range table.Checks {
		expressions = append(expressions, check.Expression)
	}
	for i := range table.Columns {
		expressions = append(expressions, getExpression(&table.Columns[i]))
	}
	for _, index := range table.ListUserIndexes() {
		for _, part := range index.Parts {
			expressions = append(expressions, part.Expression)
		}
	}
	return expressions
}

// checkComparedLiterals requires tokens to start at the operator.
func (b *tableBuilder) checkComparedLiterals(column *catalog.Column, tokens []lexer.Token) {
	isList := slices.ContainsFunc([]string{"not", "in"}, tokens[0].Is)
	for _, token := range tokens {
		switch {
		case token.Kind == lexer.String || token.Kind == lexer.Integer:
			if !isLiteralOfKind(token.Unquote(lexer.Mode{}), column.Type.Kind) {
				b.rejectIfReplayed("comparing the %s column %s with %s", column.Type.Kind, column.Name, token.Text)
			}
		case isList && token.Is(","), token.Is("("), token.Is("and"), slices.ContainsFunc(comparisonOperators, token.Is):
		default:
			return
		}
	}
}

func isLiteralOfKind(literal string, kind catalog.Kind) bool {
	var err error
	switch {
	case kind.IsNumeric():
		if strings.Trim(literal, "0123456789+-.eE") != "" {
			return false
		}
		_, err = strconv.ParseFloat(literal, 64)
	case kind == catalog.KindTime:
		_, err = scalar.ParseTime([]byte(literal))
	case kind.IsTemporal():
		if _, err = scalar.ParseDateTime([]byte(literal)); err == nil && !strings.HasPrefix(literal, "0000-00-00") {
			_, err = time.Parse(time.DateOnly, literal[:len(time.DateOnly)])
		}
	}
	return err == nil
}
