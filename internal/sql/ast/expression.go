// Package ast defines the syntax tree of SQL statements. A tree is immutable once it is parsed, so sessions may share it.
//
// The parser gives each construct one form: it drops the parentheses around expressions, unary plus and the modifiers that
// never change a result, and replaces synonyms.
package ast

import "github.com/transload/transload/internal/catalog"

// Expression is a node that has a value. Its implementations are the pointers to the types that embed expression.
type Expression interface {
	Node
	isExpression()
}

type expression struct{ node }

func (expression) isExpression() {}

// LiteralKind says how to read Literal.Value.
type LiteralKind uint8

// The kinds of literals.
const (
	LiteralNull LiteralKind = iota
	// LiteralBoolean has the Value "1" or "0".
	LiteralBoolean
	// LiteralInteger, LiteralDecimal and LiteralFloat have the text of the number. It may start with "-".
	LiteralInteger
	LiteralDecimal
	LiteralFloat
	// LiteralString has the unquoted content of one or more adjacent strings.
	LiteralString
	// LiteralBinary has the bytes of a hexadecimal or bit literal without an introducer.
	LiteralBinary
	// LiteralDate, LiteralTime and LiteralTimestamp have the string after that keyword.
	LiteralDate
	LiteralTime
	LiteralTimestamp
	// LiteralName has the lowercase name of a unit, type, character set or collation, as the operand of an Operation.
	LiteralName
	// LiteralOmittedElse is the NULL of a CASE without ELSE, which leaves the other branches convertible to any character set.
	LiteralOmittedElse
)

// Literal is a constant.
type Literal struct {
	expression
	Kind LiteralKind
	// Collation comes from the introducer of a string, whose bytes must not be converted. It is zero without one.
	Collation catalog.Collation
	// Offset is the position of the literal in the parsed text, or zero for one that the parser added.
	Offset int32
	Value  string
}

// Parameter is a placeholder. Index counts from 0 within the query.
type Parameter struct {
	expression
	Index int
}

// Name is an object name with an optional database.
type Name struct{ Database, Name string }

// ColumnName names a column, a select item, or a variable of a stored program. Table may be empty.
type ColumnName struct {
	expression
	Table Name
	Name  string
	// Offset is that of the first identifier in the statement's text.
	Offset int
}

// Scope says which kind of variable a name denotes.
type Scope uint8

// The scopes of variables.
const (
	// ScopeBare is a name without @: a stored program's variable if one exists, else a session variable.
	ScopeBare Scope = iota
	ScopeUser
	// ScopeUnspecified is @@name.
	ScopeUnspecified
	ScopeSession
	ScopeGlobal
)

// Variable names a variable. As an Expression it never has ScopeBare, because such a name is a ColumnName.
type Variable struct {
	expression
	Scope Scope
	// Qualifier is "new" or "old" in a trigger. Qualifier and Name are lowercase.
	Qualifier, Name string
	// OriginalName is the name of a user variable as it is written, if that differs from Name.
	OriginalName string
}

// VariableAssignment is @name := value. Name is lowercase.
type VariableAssignment struct {
	expression
	Name, OriginalName string
	Value              Expression
}

// Operation is an operator, or a function with its own syntax, such as CAST. Name and Operands are the name and the arguments of
// its definition in package builtin. A negated form, such as NOT LIKE or IS NOT NULL, is "not" of the plain one.
type Operation struct {
	expression
	Name     string
	Operands []Expression
}

// The names of the operations that the binder or planner treats specially.
const (
	OperatorAnd = "and"
	// The operands of MATCH ... AGAINST are the query and then the columns.
	OperatorNaturalMatch   = "match"
	OperatorBooleanMatch   = "boolean match"
	OperatorOr             = "or"
	OperatorNot            = "not"
	OperatorIsNull         = "isnull"
	OperatorBetween        = "between"
	OperatorLike           = "like"
	OperatorEqual          = "="
	OperatorNotEqual       = "<>"
	OperatorLess           = "<"
	OperatorLessOrEqual    = "<="
	OperatorGreater        = ">"
	OperatorGreaterOrEqual = ">="
	OperatorNullSafeEqual  = "<=>"
	// OperatorIn has the tested value, followed by the elements of the list.
	OperatorIn = "in"
)

// Call is a call by name of a built-in, aggregate, window or stored function.
type Call struct {
	expression
	// Database is empty unless the name is qualified. Name is lowercase.
	Database, Name string
	// Arguments is empty for COUNT(*).
	Arguments []Expression
	Distinct  bool
	// OrderBy and Separator belong to GROUP_CONCAT, which always has a Separator.
	OrderBy   []Order
	Separator *Literal
	// Over is nil unless this is a call of a window function.
	Over *Window
}

// Window is the definition of a window. Name is set in a WINDOW clause, and Base names the window that it extends.
type Window struct {
	Name, Base string
	// IsReference is true for OVER name, and false for OVER (name).
	IsReference bool
	PartitionBy []Expression
	OrderBy     []Order
	// Frame may be nil.
	Frame *Frame
}

// Frame is a ROWS or RANGE clause. End is CurrentRow if the clause has one bound.
type Frame struct {
	IsRange    bool
	Start, End FrameBound
}

// BoundKind is the form of a FrameBound. The constants are in the order of the rows.
type BoundKind uint8

// The kinds of bounds.
const (
	UnboundedPreceding BoundKind = iota
	Preceding
	CurrentRow
	Following
	UnboundedFollowing
)

// FrameBound is one end of a Frame.
type FrameBound struct {
	Kind BoundKind
	// Offset is set for Preceding and Following. Unit is the lowercase unit if it is an INTERVAL.
	Offset Expression
	Unit   string
}

// Row is (a, b, ...) or ROW(a, b, ...). It has at least two elements.
type Row struct {
	expression
	Elements []Expression
}

// Subquery is a scalar or row subquery.
type Subquery struct {
	expression
	Query QueryExpression
}

// Exists is EXISTS (query).
type Exists struct {
	expression
	Query QueryExpression
}

// Quantified is a comparison with ANY or ALL rows of a query. IN (query) is = ANY. NOT IN and <> ALL are "not" of that.
type Quantified struct {
	expression
	Operator string
	All      bool
	Left     Expression
	Query    QueryExpression
}

// Default is DEFAULT(column). Column is nil for the bare keyword, which is always the whole value of an assignment or of VALUES.
type Default struct {
	expression
	Column *ColumnName
}

// InsertedValue is VALUES(column).
type InsertedValue struct {
	expression
	Column *ColumnName
}

// Unsupported is a valid expression that the binder refuses. A stored program that contains one can still be defined.
type Unsupported struct {
	expression
	Feature string
}
