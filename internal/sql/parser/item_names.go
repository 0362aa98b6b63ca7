package parser

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// RestoreItemNames returns rewritten with an alias for each select item that has another name in original. Both are the same
// definition of a view or stored program, except that strings with an introducer may have become hexadecimal literals.
func RestoreItemNames(original, rewritten string, mode Mode) string {
	originalLists, lists := listSelectItems(original, mode), listSelectItems(rewritten, mode)
	var aliases []lexer.Edit
	for i := 0; i < len(lists) && len(lists) == len(originalLists); i++ {
		for j := 0; j < len(lists[i]) && len(lists[i]) == len(originalLists[i]); j++ {
			item, originalItem := &lists[i][j], originalLists[i][j]
			if item.Name == originalItem.Name {
				continue
			}
			item.Name = originalItem.Name
			// A single string is named in the character set of its introducer, and only rewritten has its bytes.
			originalLiteral, _ := originalItem.Value.(*ast.Literal)
			if literal, isLiteral := item.Value.(*ast.Literal); isLiteral && originalLiteral != nil && TrimItemName(originalLiteral.Value) == item.Name {
				item.Name = TrimItemName(decodeLiteralName(literal.Value, literal))
			}
			// An alias or a column keeps its name even if an earlier expression has the same one.
			laterNamedItems := slices.DeleteFunc(slices.Clone(lists[i][j+1:]), func(later ast.SelectItem) bool {
				_, isColumn := later.Value.(*ast.ColumnName)
				return !later.HasAlias && !isColumn
			})
			aliases = appendAlias(aliases, *item, append(laterNamedItems, lists[i][:j]...))
		}
	}
	return lexer.ApplyEdits(rewritten, aliases)
}

// ShortenItemNames returns the query of a view with a generated name for each expression whose text is referred to, but is not
// a valid alias. That text can then change. resultNames are the names of the query's columns, which keep their names in the view.
func ShortenItemNames(query string, resultNames []string, mode Mode) string {
	references := map[string][]lexer.Token{}
	for tokens := lexer.NewCursor(query, mode.Mode); tokens.Token.Kind != lexer.End; tokens.Advance() {
		if name := strings.ToLower(tokens.Token.Unquote(mode.Mode)); tokens.Token.Kind == lexer.QuotedIdentifier && !isValidAlias(name) {
			references[name] = append(references[name], tokens.Token)
		}
	}
	names, edits := slices.Clone(resultNames), map[lexer.Edit]bool{}
	generateName := func(index int) string { return catalog.QuoteIdentifier("Name_exp_" + strconv.Itoa(index+1)) }
	for _, items := range listSelectItems(query, mode) {
		isEarlierName := map[string]bool{}
		for itemIndex, item := range items {
			name := strings.ToLower(item.Name)
			if item.HasAlias || references[name] == nil {
				continue
			}
			if _, isColumn := item.Value.(*ast.ColumnName); !isColumn {
				names = append(names, name)
				generated := generateName(slices.IndexFunc(names, func(other string) bool { return strings.EqualFold(other, name) }))
				edits[lexer.NewInsertion(item.End, " AS "+generated)] = true
				for _, reference := range references[name] {
					edits[lexer.Edit{Start: reference.Offset, End: reference.EndOffset(), Text: generated}] = true
				}
			} else if isEarlierName[name] {
				edits[lexer.NewInsertion(item.End, " AS "+generateName(itemIndex))] = true
			}
			isEarlierName[name] = true
		}
	}
	return lexer.ApplyEdits(query, slices.Collect(maps.Keys(edits)))
}

// isValidAlias reports whether MySQL accepts name as an alias in a view.
func isValidAlias(name string) bool {
	const maxNameLength = 64
	return name != "" && utf8.RuneCountInString(name) <= maxNameLength && !strings.HasSuffix(name, " ")
}

// listSelectItems returns the items of each SELECT in text, in the order of the text. An invalid list is empty.
func listSelectItems(text string, mode Mode) (lists [][]ast.SelectItem) {
	for tokens := lexer.NewCursor(text, mode.Mode); tokens.Token.Kind != lexer.End; tokens.Advance() {
		c := cursor{Cursor: tokens, text: text, mode: mode, query: &ast.Query{}}
		if !c.Accept("select") {
			continue
		}
		c.parseSelectOptions(&ast.Select{})
		if lists = append(lists, c.parseSelectItems()); c.Err() != nil {
			lists[len(lists)-1] = nil
		}
	}
	return lists
}

// decodeLiteralName converts name from the character set of the introducer of literal to UTF-8.
func decodeLiteralName(name string, literal *ast.Literal) string {
	if literal.Collation != 0 {
		name, _ = sqlvalue.Transcode(name, catalog.CollationDefault, literal.Collation)
	}
	return name
}
