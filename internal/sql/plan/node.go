// Package plan defines what a statement computes: the tree of relational operators that the binder emits and the planner rewrites.
//
// A column has an id that is unique in its statement, and one node defines it. An expression may read any column that the input of
// its node has, and any column of an enclosing query or of the left operand of an enclosing join. Nodes are immutable.
package plan

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/expression"
)

type (
	// Column is a value that a node defines for each of its rows.
	Column = expression.Column
	// Expression computes a value from columns.
	Expression = expression.Expression
)

// Node is a relational operator. The types of this package are its only implementations.
type Node interface {
	// Columns returns the columns of the node's rows, in order. One id may occur several times.
	Columns() []*Column
}

// Definition gives Column the value of an expression. If Value is a column with the same id, it only passes through.
type Definition struct {
	Column *Column
	Value  Expression
}

// IsPassThrough reports whether the definition computes nothing.
func (d Definition) IsPassThrough() bool {
	source, isColumn := d.Value.(*Column)
	return isColumn && source.ID == d.Column.ID
}

// TableOptions are the clauses about one table reference.
type TableOptions struct {
	Shared, Exclusive  bool
	NoWait, SkipLocked bool
	// IsUpdated is true for the targets of UPDATE, whose scans are semi-consistent in READ COMMITTED.
	IsUpdated bool
	// ReadOrder, unless 0, is the position of the table among the nested loops of its join. The outermost loop has 1.
	ReadOrder int
	// Predecessors has the columns of the tables that STRAIGHT_JOIN or a join hint puts before this one.
	Predecessors expression.ColumnSet
	// IsChanging is true if cascades may change the table while its join runs, so that no copy of its rows may be reused.
	IsChanging bool
	// SelectsPartitions is true if a filter on the scan depends on the current bounds of the table's partitions.
	SelectsPartitions bool
	// OnlyIndexes comes from USE INDEX and FORCE INDEX, and IgnoredIndexes from IGNORE INDEX.
	OnlyIndexes, IgnoredIndexes []string
	// RecomputedColumns has the indexes of virtual columns whose stored values must not be used.
	RecomputedColumns []int
}

// TakesLocks reports whether the reference has a locking clause.
func (o *TableOptions) TakesLocks() bool { return o.Shared || o.Exclusive }

// Scan reads a stored or temporary table.
type Scan struct {
	Table *catalog.Table
	// Name is the alias, or else the table's name.
	Name    string
	Options TableOptions
	// Output is aligned with Table.Columns, and has consecutive ids.
	Output []*Column
	// StoredRow is set only for a target of UPDATE or DELETE. It identifies the row, and its type is irrelevant.
	StoredRow *Column
}

// FindColumnIndex returns the index in Table.Columns of the column id, or -1.
func (s *Scan) FindColumnIndex(id expression.ColumnID) int {
	if index := int(id - s.Output[0].ID); index >= 0 && index < len(s.Output) {
		return index
	}
	return -1
}

// IsComputedOnRead reports whether the scan evaluates a column instead of using its cell.
func (s *Scan) IsComputedOnRead(columnIndex int) bool {
	return s.Table.IsComputedOnRead(columnIndex) || slices.Contains(s.Options.RecomputedColumns, columnIndex)
}

// CanUseIndex reports whether index is visible, and the index hints permit it.
func (s *Scan) CanUseIndex(index *catalog.Index) bool {
	isNamed := func(name string) bool { return catalog.EqualNames(name, index.Name) }
	return !index.Invisible && !slices.ContainsFunc(s.Options.IgnoredIndexes, isNamed) &&
		(s.Options.OnlyIndexes == nil || slices.ContainsFunc(s.Options.OnlyIndexes, isNamed))
}

// SystemScan reads a table whose rows are computed, such as one of information_schema.
type SystemScan struct {
	Name   string
	Output []*Column
	// DatabaseColumns and TableColumns have the indexes of the columns that name the database and the table which a row describes.
	DatabaseColumns, TableColumns []int
	// List returns rows that are aligned with Output. It must reach the session through ctx, because sessions share plans.
	List func(ctx *expression.Context, request SystemRequest) ([]expression.Row, error)
}

// SystemRequest lets a system table omit work. It may return rows that the request excludes.
type SystemRequest struct {
	// IsUsed is aligned with the columns, and false for one whose values are ignored.
	IsUsed []bool
	// Database and Table, unless empty, are the required values of the DatabaseColumns and the TableColumns.
	Database, Table string
	// AcceptsName reports whether a row with these values in those columns may satisfy the query.
	AcceptsName func(database, table string) bool
}

// Values returns rows of expressions, converted to the types of Output.
type Values struct {
	Rows   [][]Expression
	Output []*Column
}

// NewSingleRow returns the input of a query without FROM.
func NewSingleRow() *Values { return &Values{Rows: [][]Expression{nil}} }

// JSONTable is JSON_TABLE. Output is aligned with Table.Columns.
type JSONTable struct {
	Document Expression
	Table    *expression.JSONTable
	Output   []*Column
}

// Filter keeps the rows for which all of Conditions are true. It is both WHERE and HAVING. A condition may have any type.
type Filter struct {
	Input      Node
	Conditions []Expression
	// IncludesHaving is true if one of Conditions comes from HAVING. The planner reads TableOptions.Predecessors instead, and may drop it.
	IncludesHaving bool
}

// Project evaluates Items from left to right. See NewProject.
type Project struct {
	Input Node
	Items []Definition
}

// JoinKind says which rows a Join returns.
type JoinKind uint8

// The kinds of join. Only the planner creates the last two, which return left rows. After AntiJoin the right columns are NULL.
const (
	InnerJoin JoinKind = iota
	LeftJoin
	SemiJoin
	AntiJoin
)

// IsPartial reports whether the join only tests for a right row.
func (k JoinKind) IsPartial() bool { return k >= SemiJoin }

// Join combines rows for which all of Conditions are true. It is lateral if Right reads columns of Left.
type Join struct {
	Kind        JoinKind
	Left, Right Node
	Conditions  []Expression
	// IsStraight is true if MySQL must read Left first. The planner reads TableOptions.Predecessors instead, and may drop it.
	IsStraight bool
}

// Aggregation gives Column the result of an aggregate for each group.
type Aggregation struct {
	Column   *Column
	Function *expression.Aggregate
}

// Group is GROUP BY, or one group of all rows if it has no Keys. The columns of Input keep the values of a group's first row, and are
// NULL if it has none.
type Group struct {
	Input Node
	// MayHaveUngroupedColumns is true without ONLY_FULL_GROUP_BY. The result then depends on the first row of each group.
	MayHaveUngroupedColumns bool
	// Keys may pass through.
	Keys       []Definition
	Aggregates []Aggregation
	// RollupLevel is set only for WITH ROLLUP. It counts the leading keys that are not rolled up; the columns of the others are NULL.
	RollupLevel *Column
	// IsStored is set by the planner if MySQL keeps the groups in a temporary table for a window.
	IsStored bool
	// IsBigResult is SQL_BIG_RESULT.
	IsBigResult bool
}

// WindowCall gives Column the result of a window function for each row.
type WindowCall struct {
	Column      *Column
	Function    *expression.Aggregate
	PartitionBy []Expression
	OrderBy     []expression.SortKey
	Frame       expression.Frame
}

// Window adds the columns of Calls to those of Input. As in MySQL, its rows come in the order of the last window.
type Window struct {
	Input Node
	Calls []WindowCall
}

// RecordWindowFunctions records the functions of node in facts if it is a Window.
func RecordWindowFunctions(properties *expression.Properties, node Node) {
	if window, isWindow := node.(*Window); isWindow {
		for _, call := range window.Calls {
			properties.RecordWindowFunction(call.Function)
		}
	}
}

// Distinct keeps the first of the rows that are equal in Keys. The other columns of Input pass through.
type Distinct struct {
	Input Node
	Keys  []*Column
}

// Sort is a stable ORDER BY.
type Sort struct {
	Input Node
	Keys  []expression.SortKey
}

// Limit is LIMIT. Offset may be nil.
type Limit struct {
	Input         Node
	Count, Offset Expression
	// CountsAllRows is SQL_CALC_FOUND_ROWS.
	CountsAllRows bool
	// IsBuffered means that MySQL stores the select list in a temporary table, and so computes it for the skipped rows too.
	IsBuffered bool
}

// SetOperator is the operator of a SetOperation.
type SetOperator uint8

// The set operators.
const (
	Union SetOperator = iota
	Intersect
	Except
)

// SetOperation converts the columns of both operands to the types of Output, which has new ids, and combines the rows.
type SetOperation struct {
	Operator    SetOperator
	IsDistinct  bool
	Left, Right Node
	Output      []*Column
}

// Recursion is a recursive common table expression. It evaluates Step as long as the previous evaluation added rows. It is lazy, so a
// Limit above it ends it.
type Recursion struct {
	Seed, Step Node
	IsDistinct bool
	// Working holds the rows of the previous evaluation, for the WorkingScan in Step. Its type is irrelevant.
	Working *Column
	// Output has new ids. Seed and Step are converted to its types.
	Output []*Column
}

// WorkingScan reads Recursion.Working. Output has new ids, and the types of Recursion.Output.
type WorkingScan struct {
	Working *Column
	Output  []*Column
}

// Derived marks the root of a derived table, view or common table expression. It has the columns of Input. Where MySQL would store
// the rows, the planner rounds them as a temporary table does.
type Derived struct {
	Input Node
	Name  string
	// Shared may be nil. Each reference to a common table expression has its own Input and ids, and the same Shared.
	Shared *CommonTable
}

// CommonTable identifies a common table expression, view reference or derived table through all rewrites of its node.
type CommonTable struct {
	// Name and ReferenceCount are set only for a common table expression.
	Name           string
	ReferenceCount int
	// IsTemporary is ALGORITHM = TEMPTABLE.
	IsTemporary bool
	// IsMerged is true if MySQL merges the query into its reader. IsEvaluatedOnce requires one stored result for the statement.
	IsMerged, IsEvaluatedOnce bool
}

// IsStoredOnce reports whether all readers must get one stored result, because another evaluation could select other rows.
func (d *Derived) IsStoredOnce() bool {
	if d.Shared == nil {
		return false
	}
	hasLimit, hasOtherChoice := false, false
	VisitNodes(d.Input, func(node Node) {
		_, isLimit := node.(*Limit)
		_, isWindow := node.(*Window)
		group, isGroup := node.(*Group)
		hasOtherChoice = hasOtherChoice || isGroup && group.MayHaveUngroupedColumns
		hasLimit, hasOtherChoice = hasLimit || isLimit, hasOtherChoice || isWindow || d.Shared.ReferenceCount > 1 && slices.ContainsFunc(ListExpressions(node), callsAnyValue)
	})
	return d.Shared.IsEvaluatedOnce ||
		d.Shared.ReferenceCount > 1 && (hasLimit || hasOtherChoice) || (d.Shared.ReferenceCount > 1 || hasLimit) && IsVolatile(d.Input) ||
		d.Shared.ReferenceCount == 1 && isVolatileWithoutMergedCalls(d.Input)
}

func isVolatileWithoutMergedCalls(node Node) bool {
	if project, isProject := node.(*Project); isProject {
		node = &Project{project.Input, slices.DeleteFunc(slices.Clone(project.Items), func(item Definition) bool { return item.Column.IsMergedCall })}
	}
	return IsVolatile(node)
}

func callsAnyValue(root Expression) bool {
	return expression.Contains(root, func(e Expression) bool {
		call, isCall := e.(*expression.Call)
		return isCall && call.Name == "any_value"
	})
}

// AddFilter returns the rows of input that satisfy conditions, which are evaluated after those that input has.
func AddFilter(input Node, conditions []Expression) Node {
	if len(conditions) == 0 {
		return input
	}
	if filter, isFilter := input.(*Filter); isFilter {
		return &Filter{Input: filter.Input, Conditions: slices.Concat(filter.Conditions, conditions)}
	}
	return &Filter{Input: input, Conditions: conditions}
}

// AddColumns returns the columns of input followed by definitions, or input itself if there are none.
func AddColumns(input Node, definitions []Definition) Node {
	if len(definitions) == 0 {
		return input
	}
	project := &Project{Input: input}
	for _, passed := range input.Columns() {
		project.Items = append(project.Items, Definition{Column: passed, Value: passed})
	}
	project.Items = append(project.Items, definitions...)
	return project
}
