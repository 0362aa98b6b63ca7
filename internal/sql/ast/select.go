package ast

// Statement is a statement that the binder plans: a QueryExpression, *Insert, *Update, *Delete or *Load.
type Statement interface {
	Node
	isStatement()
}

type statement struct{ node }

func (statement) isStatement() {}

// QueryExpression is *Select, *SetOperation, *Values or *Parenthesized.
type QueryExpression interface {
	Statement
	GetClauses() *Clauses
}

// Clauses are the optional clauses that any QueryExpression may have.
type Clauses struct {
	statement
	With    *With
	OrderBy []Order
	Limit   *Limit
}

// GetClauses implements QueryExpression.
func (c *Clauses) GetClauses() *Clauses { return c }

// With is a WITH clause.
type With struct {
	Recursive bool
	Tables    []*CommonTable
}

// CommonTable is a common table expression. Columns may be empty.
type CommonTable struct {
	Name    string
	Columns []string
	Query   QueryExpression
}

// Order is one key of ORDER BY.
type Order struct {
	Key        Expression
	Descending bool
}

// Limit is a LIMIT clause. Each value is an integer *Literal, a *Parameter, or the *ColumnName of a stored program's variable.
// Offset may be nil.
type Limit struct {
	node
	Count, Offset Expression
}

// JoinHintKind is the name of an optimizer hint about the join order.
type JoinHintKind string

// The kinds of JoinHint.
const (
	JoinFixedOrder JoinHintKind = "JOIN_FIXED_ORDER"
	JoinOrder      JoinHintKind = "JOIN_ORDER"
	JoinPrefix     JoinHintKind = "JOIN_PREFIX"
	JoinSuffix     JoinHintKind = "JOIN_SUFFIX"
)

// JoinHint orders the tables of a query block, which it names by their aliases.
type JoinHint struct {
	Kind   JoinHintKind
	Tables []string
}

// Select is one query block. TABLE t is SELECT * FROM t.
type Select struct {
	Clauses
	Distinct, StraightJoin, BigResult, BuffersResult bool
	// CountsAllRows is set for SQL_CALC_FOUND_ROWS.
	CountsAllRows bool
	JoinHints     []JoinHint
	Items         []SelectItem
	// From has the operands of the commas. It is empty for FROM DUAL.
	From []TableExpression
	// Where and Having may be nil.
	Where   Expression
	GroupBy []Expression
	Rollup  bool
	Having  Expression
	Windows []*Window
	// Locks includes the clauses after an enclosing set operation or parenthesis, if this is its last block.
	Locks []Lock
}

// SelectItem is one element of a select list.
type SelectItem struct {
	// Value is nil for a wildcard, whose qualifier, if any, is Table.
	Value Expression
	Table Name
	// Name is the name of the result column: the alias if HasAlias, or else the name that MySQL derives from the item's text.
	Name     string
	HasAlias bool
	// Start and End are the item's offsets in the parsed text, without its alias.
	Start, End int
}

// Lock is FOR UPDATE or FOR SHARE. Tables has the names after OF.
type Lock struct {
	Shared, NoWait, SkipLocked bool
	Tables                     []Name
}

// SetOperator is the operator of a SetOperation.
type SetOperator uint8

// The set operators.
const (
	Union SetOperator = iota
	Intersect
	Except
)

// SetOperation combines the rows of two queries. A chain of them nests in Left.
type SetOperation struct {
	Clauses
	Operator    SetOperator
	All         bool
	Left, Right QueryExpression
}

// Values is VALUES ROW(...), ... as a query. Its columns are named column_0, column_1 and so on. Rows may differ in length.
type Values struct {
	Clauses
	Rows [][]Expression
}

// Parenthesized is a query in parentheses whose outer clauses cannot be merged with its own, as in (... LIMIT 5) ORDER BY a.
// The parser drops all other parentheses around queries.
type Parenthesized struct {
	Clauses
	Query QueryExpression
}

// TableExpression is *Table, *DerivedTable, *JSONTable or *Join.
type TableExpression interface {
	Node
	isTableExpression()
}

type tableExpression struct{ node }

func (tableExpression) isTableExpression() {}

// Table names a table, view or common table expression. Alias may be empty.
type Table struct {
	tableExpression
	Name  Name
	Alias string
	// Label is the alias, or else the name, before case folding. Result metadata shows it.
	Label      string
	Partitions []string
	IndexHints []IndexHint
}

// IndexHint is USE INDEX or FORCE INDEX, or IGNORE INDEX if Ignores.
type IndexHint struct {
	Ignores bool
	// Purpose is "join", "order", "group", or empty without FOR.
	Purpose string
	Indexes []string
}

// DerivedTable is a query in FROM. Columns may be empty.
type DerivedTable struct {
	tableExpression
	Query QueryExpression
	// Label is Alias before case folding.
	Alias, Label string
	Columns      []string
	Lateral      bool
}

// JoinKind says which operand of a Join, if any, keeps its unmatched rows.
type JoinKind uint8

// The kinds of joins.
const (
	InnerJoin JoinKind = iota
	LeftJoin
	RightJoin
)

// Join has at most one of Natural, On and Using. A list of tables in parentheses is a chain of inner joins without them.
type Join struct {
	tableExpression
	Kind              JoinKind
	Natural, Straight bool
	Left, Right       TableExpression
	On                Expression
	Using             []string
	// Start and End are the offsets of the keyword NATURAL and of the end of Right, or those of the USING clause. Other joins have neither.
	Start, End int
}

// JSONTable is JSON_TABLE(document, path COLUMNS (...)) AS alias.
type JSONTable struct {
	tableExpression
	Document Expression
	Path     string
	Columns  []JSONColumn
	// Label is Alias before case folding.
	Alias, Label string
}

// JSONColumn is a column of a JSONTable, or NESTED PATH if Nested is not empty.
type JSONColumn struct {
	Name string
	// Type is the text of the data type, with its character set and collation. It is empty if IsOrdinal.
	Type, Path                string
	IsOrdinal, TestsExistence bool
	OnEmpty, OnError          JSONFallback
	Nested                    []JSONColumn
}

// JSONFallback is an ON EMPTY or ON ERROR clause. The zero value stands for NULL.
type JSONFallback struct {
	Fails   bool
	Default *Literal
}
