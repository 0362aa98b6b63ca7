package parser

import (
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

// rewriter collects the edits of a query while it is parsed. The names of the query's columns stay the same.
type rewriter struct {
	// edits has no duplicates, although the parser may visit a part of the text twice.
	edits []lexer.Edit
	// convertsPipes requests CONCAT in place of the operator ||.
	convertsPipes bool
	// convertsTableStatements requests SELECT * FROM in place of TABLE.
	convertsTableStatements bool
	// tableOffsets has the offset of each table's name, and lastTableOffset that of the last one.
	tableOffsets    map[*ast.Table]int
	lastTableOffset int
}

func parseForRewrite(text string, mode Mode, r *rewriter) (ast.Node, error) {
	c := newCursor(text, mode)
	c.rewriter, r.tableOffsets = r, map[*ast.Table]int{}
	query := c.parseQuery()
	return query.Tree, c.Err()
}

// AddWeekModes returns the query in text with weekMode in each WEEK(date). It returns an invalid query as it is.
func AddWeekModes(text string, mode Mode, weekMode int) string {
	var r rewriter
	for _, offset := range lexer.FindWeekModeOffsets(lexer.NewCursor(text, mode.Mode), len(text)) {
		r.edits = append(r.edits, lexer.NewInsertion(offset, fmt.Sprintf(", %d", weekMode)))
	}
	if len(r.edits) == 0 {
		return text
	}
	tree, err := parseForRewrite(text, mode, &r)
	if err != nil {
		return text
	}
	return r.applyEdits(text, tree)
}

// ConvertTableStatements returns the query in text with SELECT * FROM in place of each TABLE. It returns an invalid query as it is.
func ConvertTableStatements(text string, mode Mode) string {
	r := rewriter{convertsTableStatements: true}
	tree, err := parseForRewrite(text, mode, &r)
	if err != nil {
		return text
	}
	return r.applyEdits(text, tree)
}

// RemoveDatabase returns the query in text without the qualifier database before its tables and columns. It returns the query as it is
// if that is invalid, reads another database, or has a common table expression that would then hide a table.
func RemoveDatabase(text string, mode Mode, database string) string {
	var r rewriter
	tree, err := parseForRewrite(text, mode, &r)
	if err != nil {
		return text
	}
	var tableNames, commonNames []string
	isQualifier, readsOtherDatabase := map[int]bool{}, false
	ast.Walk(tree, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.Table:
			if node.Name.Database != "" {
				tableNames, isQualifier[r.tableOffsets[node]] = append(tableNames, node.Name.Name), true
				readsOtherDatabase = readsOtherDatabase || node.Name.Database != database
			}
		case *ast.ColumnName:
			isQualifier[node.Offset] = isQualifier[node.Offset] || node.Table.Database != ""
		case ast.QueryExpression:
			for index := 0; node.GetClauses().With != nil && index < len(node.GetClauses().With.Tables); index++ {
				commonNames = append(commonNames, node.GetClauses().With.Tables[index].Name)
			}
		}
		return true
	})
	if readsOtherDatabase || slices.ContainsFunc(commonNames, func(name string) bool { return slices.Contains(tableNames, name) }) {
		return text
	}
	for c := lexer.NewCursor(text, mode.Mode); c.Token.Kind != lexer.End; c.Advance() {
		if isQualifier[c.Token.Offset] && c.Peek().Is(".") {
			start := c.Advance().Offset
			name := c.Peek() // A reserved word needs no quotes after a period.
			r.edits = append(r.edits, lexer.Edit{Start: start, End: name.EndOffset(), Text: catalog.QuoteIdentifier(name.Unquote(mode.Mode))})
		}
	}
	return r.applyEdits(text, tree)
}

// FormatPortableQuery returns the query in text in a form that needs neither mode nor, unless it is empty, the default database.
// It returns an invalid query as it is.
func FormatPortableQuery(text string, mode Mode, database string, isStoredFunction func(name string) bool) string {
	r := rewriter{convertsPipes: mode.PipesAsConcat}
	tree, err := parseForRewrite(text, mode, &r)
	if err != nil {
		return text
	}
	qualifier := catalog.QuoteIdentifier(database) + "."
	for c := lexer.NewCursor(text, mode.Mode); c.Token.Kind != lexer.End; c.Advance() {
		switch token := c.Token; {
		case token.Kind == lexer.QuotedIdentifier && token.Text[0] == '"':
			r.edits = append(r.edits, replaceToken(token, catalog.QuoteIdentifier(token.Unquote(mode.Mode))))
		case token.Kind == lexer.String && mode.NoBackslashEscapes && strings.Contains(token.Text, `\`):
			r.edits = append(r.edits, replaceToken(token, strings.ReplaceAll(token.Text, `\`, `\\`)))
		}
		isName := c.Token.Kind == lexer.QuotedIdentifier || c.Token.Kind == lexer.Word && !c.Token.IsReserved()
		if database == "" || !isName || !isStoredFunction(c.Token.Unquote(mode.Mode)) {
			continue
		}
		if _, _, isCall := lexer.InspectCall(c); isCall {
			r.edits = append(r.edits, lexer.NewInsertion(c.Token.Offset, qualifier))
		}
	}
	if database != "" {
		r.qualifyTables(tree, qualifier, nil)
	}
	return r.applyEdits(text, tree)
}

func replaceToken(token lexer.Token, text string) lexer.Edit {
	return lexer.Edit{Start: token.Offset, End: token.EndOffset(), Text: text}
}

// qualifyTables inserts qualifier before each unqualified table in root other than commonTables.
func (r *rewriter) qualifyTables(root ast.Node, qualifier string, commonTables []string) {
	isDefinition := map[ast.Node]bool{}
	if query, isQuery := root.(ast.QueryExpression); isQuery && query.GetClauses().With != nil {
		with := query.GetClauses().With
		for _, table := range with.Tables {
			visible := commonTables
			if commonTables = append(slices.Clip(commonTables), table.Name); with.Recursive {
				visible = commonTables
			}
			r.qualifyTables(table.Query, qualifier, visible)
			isDefinition[table.Query] = true
		}
	}
	ast.Walk(root, func(node ast.Node) bool {
		if table, isTable := node.(*ast.Table); isTable && table.Name.Database == "" && !slices.Contains(commonTables, table.Name.Name) {
			r.edits = append(r.edits, lexer.NewInsertion(r.tableOffsets[table], qualifier))
		}
		_, isQuery := node.(ast.QueryExpression)
		if isQuery && node != root && !isDefinition[node] {
			r.qualifyTables(node, qualifier, commonTables)
		}
		return !isQuery || node == root
	})
}

// applyEdits also gives an alias to each edited select item whose name is its text.
func (r *rewriter) applyEdits(text string, tree ast.Node) string {
	var aliases []lexer.Edit
	ast.Walk(tree, func(node ast.Node) bool {
		block, isBlock := node.(*ast.Select)
		for i := 0; isBlock && i < len(block.Items); i++ {
			item := block.Items[i]
			if slices.ContainsFunc(r.edits, func(edit lexer.Edit) bool { return edit.Start >= item.Start && edit.End <= item.End }) {
				aliases = appendAlias(aliases, item, block.Items[:i])
			}
		}
		return true
	})
	return lexer.ApplyEdits(text, append(r.edits, aliases...))
}

// appendAlias appends the edit that makes the derived name of item its alias, unless a view would replace that name as invalid.
func appendAlias(edits []lexer.Edit, item ast.SelectItem, earlierItems []ast.SelectItem) []lexer.Edit {
	_, isColumn := item.Value.(*ast.ColumnName)
	name := getViewColumnName(item.Name, earlierItems)
	if item.HasAlias || isColumn || item.Name == "" || !isValidAlias(name) {
		return edits
	}
	return append(edits, lexer.NewInsertion(item.End, " AS "+catalog.QuoteIdentifier(name)))
}

// getViewColumnName returns the name that a view gives to an item without an alias, whose text is name.
func getViewColumnName(name string, earlierItems []ast.SelectItem) string {
	switch count := len(slices.DeleteFunc(slices.Clone(earlierItems), func(other ast.SelectItem) bool { return !strings.EqualFold(other.Name, name) })); count {
	case 0:
		return name
	case 1:
		return "Name_exp_" + name
	default:
		return fmt.Sprintf("Name_exp_%d_%s", count-1, name)
	}
}

// rewriteConcatenation parses the || operators after first, which begins at the offset start, and turns them into CONCAT.
func (c *cursor) rewriteConcatenation(first ast.Expression, start int) ast.Expression {
	var isNew bool
	for c.Token.Is("||") {
		edit := replaceToken(c.Advance(), ",")
		if isNew = !slices.Contains(c.rewriter.edits, edit); isNew {
			c.rewriter.edits = append(c.rewriter.edits, edit)
		}
		first = newOperation("concat", first, c.parseUnary())
	}
	if isNew {
		c.rewriter.edits = append(c.rewriter.edits, lexer.NewInsertion(start, " concat("), lexer.NewInsertion(c.Previous.EndOffset(), ")"))
	}
	return first
}
