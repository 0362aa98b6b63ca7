package ast

import "time"

// Query is a statement that the binder plans, or a single expression in the form SELECT expression.
type Query struct {
	command
	// Tree is nil if IsBulkInsert.
	Tree Statement
	// Text is for messages. It may have only one delimiter of a version comment.
	Text string
	// Offset is that of the query's first token in the text of its statement or stored program.
	Offset int
	// FirstParameter is the index of the query's first placeholder within the enclosing statement.
	FirstParameter, ParameterCount int
	// TokenCount omits commas and parentheses. The sizes of the tree and the plan are proportional to it.
	TokenCount int
	// IsBulkInsert is true for a long INSERT or REPLACE that is a whole statement. Its tree is built only by GetTree, when
	// there is memory for it.
	IsBulkInsert bool
	// Into lists the targets of SELECT ... INTO. DiscardsRows is set for DO.
	Into         []Variable
	DiscardsRows bool
	// Writes is true for DML. Locks is true for a locking read or a call of a named-lock function.
	Writes, Locks bool
	// HasMergeHint is true for NO_MERGE, and for SET_VAR of derived_merge.
	HasMergeHint bool
	// Settings holds the SET_VAR hints.
	Settings []Setting
	// CountsAllRows is set for SQL_CALC_FOUND_ROWS.
	CountsAllRows bool
	// IsExpression is true if the rows go to a variable or condition instead of a client.
	IsExpression, IsCursor bool
	// These are true if the query has a FROM clause, @@warning_count or @@error_count, and LAST_INSERT_ID(expression).
	HasFromClause, ReadsDiagnostics, SetsInsertID bool
	// DeprecatedOperators has each occurrence of the logical operators &&, || and !.
	DeprecatedOperators []string
	// Timeout comes from the hint MAX_EXECUTION_TIME.
	Timeout time.Duration

	// BuildTree is set if IsBulkInsert.
	BuildTree func() Statement
}

// GetTree returns Tree, or builds the tree of a bulk insert.
func (q *Query) GetTree() Statement {
	if q.IsBulkInsert {
		return q.BuildTree()
	}
	return q.Tree
}

// NewExpressionQuery returns the query that evaluates value, which must have no placeholder.
func NewExpressionQuery(value Expression) *Query {
	return &Query{Tree: &Select{Items: []SelectItem{{Value: value}}}, IsExpression: true}
}

// Setting is the value of a session variable for one statement.
type Setting struct{ Name, Value string }
