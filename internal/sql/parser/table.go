package parser

import (
	"cmp"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
)

const (
	maxJoinTableCount = 61
)

func (c *cursor) parseTables() []ast.TableExpression { return parseList(c, c.parseJoinedTable) }

func (c *cursor) parseJoinedTable() ast.TableExpression {
	defer c.leaveSubtree(c.enterSubtree())
	if c.Accept("{", "oj") {
		defer c.Expect("}")
	}
	return c.continueJoins(c.parseTableFactor(), 1)
}

func (c *cursor) isAtJoin() bool {
	return c.IsAt("join", "inner", "cross", "straight_join", "left", "right", "natural")
}

// continueJoins parses the joins after left, before which the FROM clause has at least tableCount tables, left included.
func (c *cursor) continueJoins(left ast.TableExpression, tableCount int) ast.TableExpression {
	for ; c.isAtJoin(); c.addTreeLevel() {
		if tableCount++; tableCount > maxJoinTableCount {
			c.Fail(sqlerror.New(sqlerror.TooManyTables, "Too many tables; MySQL can only use %d tables in a join", maxJoinTableCount))
		}
		start := c.Token.Offset
		join := c.parseJoinOperator()
		join.Left, join.Right = left, c.parseTableFactor()
		if left = join; join.Natural {
			join.Start, join.End = start, c.Previous.EndOffset()
			continue
		}
		// In a JOIN b JOIN c ON x ON y, the right operand extends to the second ON.
		extended := c.continueJoins(join.Right, tableCount)
		switch {
		case c.Accept("on"):
			join.Right, join.On = extended, c.parseExpression()
		case c.Accept("using"):
			join.Start = c.Previous.Offset
			join.Right, join.Using = extended, c.parseIdentifiers()
			join.End = c.Previous.EndOffset()
		case join.Kind != ast.InnerJoin:
			c.FailSyntax()
		default:
			// Without a condition, the join binds only its nearest operand, and the following joins apply to its result.
			leftmost := &extended
			for *leftmost != join.Right {
				leftmost = &(*leftmost).(*ast.Join).Left
			}
			*leftmost = join
			left = extended
		}
	}
	return left
}

func (c *cursor) parseJoinOperator() *ast.Join {
	if c.Accept("straight_join") {
		return &ast.Join{Straight: true}
	}
	join := &ast.Join{Natural: c.Accept("natural")}
	switch c.AcceptAny("left", "right", "inner", "cross") {
	case "left":
		join.Kind = ast.LeftJoin
	case "right":
		join.Kind = ast.RightJoin
	}
	if join.Kind != ast.InnerJoin {
		c.Accept("outer")
	}
	c.Expect("join")
	return join
}

func (c *cursor) parseTableFactor() ast.TableExpression {
	switch {
	case c.Token.Is("("):
		return c.completeTableFactor(c.parseQueryOrTables())
	case c.Accept("lateral"):
		derived := c.parseDerivedTableAlias(c.parseSubquery())
		derived.Lateral = true
		return derived
	case c.Accept("json_table", "("):
		return c.parseJSONTable()
	}
	table := c.newTable(c.parseTableName(), c.parsePartitions(), c.parseTableAlias())
	for c.IsAt("use", "force", "ignore") {
		table.IndexHints = append(table.IndexHints, c.parseIndexHint())
	}
	return table
}

// parseQueryOrTables parses a parenthesis in a FROM clause, and returns its content: a query or else tables.
func (c *cursor) parseQueryOrTables() (query ast.QueryExpression, tables ast.TableExpression) {
	c.Expect("(")
	defer c.Expect(")")
	defer c.leaveSubtree(c.enterSubtree())
	switch {
	case c.isAtQuery():
		return c.parseNestedQuery(nil), nil
	case c.Token.Is("("):
		if query, tables = c.parseQueryOrTables(); query != nil && (c.Token.Is(")") || c.isAtQueryContinuation()) {
			return c.parseNestedQuery(query), nil
		}
		tables = c.continueJoins(c.completeTableFactor(query, tables), 1)
	default:
		tables = c.parseJoinedTable()
	}
	for ; c.Accept(","); c.addTreeLevel() {
		tables = &ast.Join{Left: tables, Right: c.parseJoinedTable()}
	}
	return nil, tables
}

// completeTableFactor takes the results of parseQueryOrTables.
func (c *cursor) completeTableFactor(query ast.QueryExpression, tables ast.TableExpression) ast.TableExpression {
	if query == nil {
		return tables
	}
	return c.parseDerivedTableAlias(query)
}

func (c *cursor) parseDerivedTableAlias(query ast.QueryExpression) *ast.DerivedTable {
	derived := &ast.DerivedTable{Query: query, Label: c.parseTableAlias(), Columns: c.parseOptionalIdentifiers()}
	if derived.Alias = c.foldName(derived.Label); derived.Alias == "" {
		c.Fail(sqlerror.New(sqlerror.DerivedMustHaveAlias, "Every derived table must have its own alias"))
	}
	return derived
}

// newTable takes name and alias as they are written.
func (c *cursor) newTable(name ast.Name, partitions []string, alias string) *ast.Table {
	table := &ast.Table{Name: c.foldTableName(name), Partitions: partitions, Alias: c.foldName(alias), Label: cmp.Or(alias, name.Name)}
	if c.rewriter != nil {
		c.rewriter.tableOffsets[table] = c.rewriter.lastTableOffset
	}
	return table
}

func (c *cursor) parseTableName() ast.Name {
	if !c.isAtIdentifier() {
		c.FailSyntax()
	}
	if c.rewriter != nil {
		c.rewriter.lastTableOffset = c.Token.Offset
	}
	return c.parseName()
}

// parseTargetTable parses a table of DELETE or of a locking clause, which may end with ".*".
func (c *cursor) parseTargetTable() ast.Name {
	var name ast.Name
	if c.acceptTableWildcard(&name) {
		return name
	}
	return c.foldTableName(c.parseTableName())
}

// parseTableAlias returns "" if no alias is next.
func (c *cursor) parseTableAlias() string {
	if c.Accept("as") || c.isAtIdentifier() {
		return c.parseUnreservedIdentifier()
	}
	return ""
}

func (c *cursor) parsePartitions() []string {
	if !c.Accept("partition") {
		return nil
	}
	return c.parseIdentifiers()
}

func (c *cursor) parseIndexHint() ast.IndexHint {
	c.checkLimits()
	keyword := c.Advance()
	hint := ast.IndexHint{Ignores: keyword.Is("ignore")}
	if c.ExpectAny("index", "key"); c.Accept("for") {
		if hint.Purpose = c.ExpectAny("join", "order", "group"); hint.Purpose != "join" {
			c.Expect("by")
		}
	}
	if keyword.Is("use") && c.Accept("(", ")") {
		return hint
	}
	hint.Indexes = parseListInParentheses(c, func() string {
		if c.Accept("primary") {
			return "PRIMARY"
		}
		return c.parseUnreservedIdentifier()
	})
	return hint
}
