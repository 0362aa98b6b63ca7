package plan

import (
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Write is Insert or Change.
type Write interface{ isWrite() }

func (*Insert) isWrite() {}
func (*Change) isWrite() {}

// Assignment is column = value.
type Assignment struct {
	// ColumnIndex is the index of the column in its table.
	ColumnIndex int
	// Value is nil for DEFAULT.
	Value Expression
	// IsBuffered hides the new value from later assignments. It also makes DEFAULT store NULL in a nullable column without a default.
	IsBuffered bool
}

// RowExpression is an expression over one row of a table.
type RowExpression struct {
	Value Expression
	// Columns is aligned with the table's columns, and has consecutive ids.
	Columns []*Column
}

// CheckOption is the condition that the new rows of a write through a view must satisfy. That of PARTITION (names) has no View.
type CheckOption struct {
	View      *catalog.Object
	Table     *catalog.Table
	Condition RowExpression
}

// DeferredLiteral is a value of a long VALUES list that is bound only when its row is inserted, so that it adds no allocation to the
// plan. Only Operands and Bind are called on it.
type DeferredLiteral interface {
	Expression
	Bind(ctx *expression.Context) (sqlvalue.Value, error)
}

// Insert is INSERT or REPLACE.
type Insert struct {
	Table *catalog.Table
	// ColumnIndexes are the columns that the values of a source row go to.
	ColumnIndexes []int
	// Rows is a VALUES list, in which nil is DEFAULT. It is nil if Query is set.
	Rows [][]Expression
	// NewRow, if not nil, has the columns through which Rows reads the earlier values of a row. It is like RowExpression.Columns.
	NewRow []*Column
	// Query may have more columns than Positions, for Upsert to read.
	Query Node

	Replaces, Ignores, HasColumnList bool
	// BuffersResult is SQL_BUFFER_RESULT.
	BuffersResult bool
	// HidesGeneratedID keeps the statement from setting LAST_INSERT_ID().
	HidesGeneratedID            bool
	Upsert                      *Upsert
	CheckOption, PartitionCheck *CheckOption
	// ReplacedRowCheck, unless nil, is the filter of a view. REPLACE may delete only the rows that pass it.
	ReplacedRowCheck *RowExpression
}

// Upsert is ON DUPLICATE KEY UPDATE. Its values may also read the columns of Insert.Query.
type Upsert struct {
	// Existing has the stored row, and Rejected the row that VALUES() reads. Both are like RowExpression.Columns. Rejected may be nil.
	Existing, Rejected []*Column
	Assignments        []Assignment
}

// Target is a table that UPDATE or DELETE changes.
type Target struct {
	// Scan is in Change.Input, and has StoredRow. A Project above it need not list that column.
	Scan *Scan
	// Assignments is nil for DELETE.
	Assignments []Assignment
}

// Change is UPDATE or DELETE.
type Change struct {
	Input   Node
	Targets []Target
	// IsPlannedAsQuery is true if MySQL runs the statement as one of several tables.
	IsPlannedAsQuery            bool
	Ignores                     bool
	CheckOption, PartitionCheck *CheckOption
}
