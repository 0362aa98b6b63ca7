// Package binder turns the syntax tree of a statement into a plan. It resolves each name by MySQL's rules, gives each expression its
// type, expands views and common table expressions, and rejects what MySQL rejects before it reads a row.
package binder

import (
	"sync"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/fulltext"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// InformationSchema is the name of the system database whose tables are views in MySQL.
const InformationSchema = "information_schema"

const (
	// maxViewExpansions bounds the views that one statement refers to, directly or through other views.
	maxViewExpansions = 500
	// maxBlockDepth bounds nested query blocks, including those of views and common table expressions.
	maxBlockDepth = 128
	// maxExpandedNodes bounds the growth of a statement by wildcards and by references to views, common table expressions and aliases.
	maxExpandedNodes = 500_000
)

// SystemTable is a table whose rows are computed.
type SystemTable struct {
	Columns []Column
	// The other fields are those of plan.SystemScan.
	DatabaseColumns, TableColumns []int
	List                          func(ctx *expression.Context, request plan.SystemRequest) ([]expression.Row, error)
}

// Relation is what a table name stands for. Exactly one pointer is set.
type Relation struct {
	Table  *catalog.Table
	View   *catalog.Object
	System *SystemTable
	// NameCase applies to the definition of View.
	NameCase catalog.NameCase
	// IgnoredIndexes and RecomputedColumns go into the plan.TableOptions of Table.
	IgnoredIndexes    []string
	RecomputedColumns []int
	// ReadFullTextSettings is set with a Table that is not temporary.
	ReadFullTextSettings func() fulltext.Settings
}

// Environment resolves the names that a statement does not define itself.
type Environment interface {
	// FindRelation returns an error for a name that does not exist. isInView is true for a name in the definition of a view.
	FindRelation(name ast.Name, isInView bool) (Relation, error)
	// AllowsMerging is false if a hint or optimizer_switch may keep MySQL from merging a view or derived table.
	AllowsMerging() bool
	// BindParameter returns the placeholder with the given index.
	BindParameter(index int) plan.Expression
	// BindProgramVariable returns nil unless the running stored program has the variable.
	BindProgramVariable(variable ast.Variable) plan.Expression
	// BindSystemVariable returns a read of @@name.
	BindSystemVariable(variable *ast.Variable) (plan.Expression, error)
	// BindFunction returns a call of a function that package builtin lacks. views are those whose definitions hold the call,
	// outermost first.
	BindFunction(name ast.Name, arguments []plan.Expression, views []*catalog.Object) (plan.Expression, error)
}

// Reference is one use of a table or view.
type Reference struct {
	Relation
	Database, Name string
	// EnclosingViews are the views whose definitions hold the reference, outermost first.
	EnclosingViews []*catalog.Object
	// Read, Updated and Inserted are the names of the columns that the statement uses in that way.
	Read, Updated, Inserted []string
	// IsTarget is true if UPDATE or DELETE changes the table, and IsDestination if INSERT or REPLACE does.
	IsTarget, IsDestination bool
	// DeletesRows is true for the target of DELETE and the destination of REPLACE.
	DeletesRows bool
	// IsListedTarget is true for a target of the multiple-table form of DELETE, which also needs SELECT.
	IsListedTarget bool
	// IsLockedForUpdate is true under FOR UPDATE.
	IsLockedForUpdate bool
	// IsListedInChange is true if a write names the table or view itself, outside its queries.
	IsListedInChange bool

	// scan is nil unless Table is set.
	scan *plan.Scan
	// isInSubquery is true in a subquery, unless MySQL stores the rows of an enclosing derived table or view first.
	isInSubquery bool
	// isInDerivedSubquery is true within a subquery of exactly one derived table, and in the tables that this subquery merges.
	// isMergedIntoChange adds that MySQL merges
	// this table into the outermost block of UPDATE or DELETE.
	isInDerivedSubquery, isMergedIntoChange bool
}

// Origin is the stored column that a result column shows unchanged.
type Origin struct {
	// Table is nil for a computed column.
	Table *catalog.Table
	Index int
}

// Column describes a result column.
type Column struct {
	// Table is the name or alias of the table whose column is shown unchanged, or empty.
	Name, Table string
	Type        *sqlvalue.Type
	// IsNullable is false only if the column is known to have no NULL.
	IsNullable bool
	// IsDeclaredNotNull marks a computed column that MySQL defines as NOT NULL in a new table. Plans do not rely on it.
	IsDeclaredNotNull bool
	Origin            Origin

	// TableLabel, unless empty, is Table before case folding.
	TableLabel string
	// SourceName is the name of the column in Table, and SourceView is Table if that is a view.
	SourceName string
	SourceView *catalog.Object
	// IsReadFromTable says that MySQL sends the value straight from a stored or temporary table.
	IsReadFromTable bool
	// SentType, unless nil, replaces Type in a result set: it is the integer type that the value has in a temporary table of MySQL.
	SentType *sqlvalue.Type

	// hasOwnName is true if Name is an alias or the name of a column, and false if it is the text of an expression.
	hasOwnName bool
	merge      mergeKind
	// mergedName is set for a mergedColumn. MySQL shares one item among all references to that, and renames it with each alias.
	mergedName *string
	// isNotNullDate is true if the column is, or shows, a DATE or DATETIME column that is declared NOT NULL.
	isNotNullDate bool
}

// Statement is a bound statement. It has either Query and Columns, or Write.
type Statement struct {
	Query   plan.Node
	Columns []Column
	Write   plan.Write
	// Allocator has handed out the column ids of the plan.
	Allocator  plan.Allocator
	References []*Reference
	// DeferredError, unless nil, rejects the statement. MySQL reports it after missing privileges, and not in CREATE VIEW.
	DeferredError error
	// ExpandedNodeCount measures how much larger than its text the statement has become.
	ExpandedNodeCount int
	// DeferredLiteralCount counts the literals of a long VALUES list, which take no memory in the plan.
	DeferredLiteralCount int
}

// binder is the state of one call of Bind.
type binder struct {
	Statement
	ctx         *expression.Context
	environment Environment
	// assignedVariables has the user variables that the statement assigns.
	assignedVariables map[string]bool
	// assignedTypes has the type of the first assignment of each variable that has been bound so far.
	assignedTypes map[string]*sqlvalue.Type
	// operandTableNames lists the common table expressions that operands of set operations have defined.
	operandTableNames []string
	// blockDepth counts the open query blocks, and expansionDepth the open views and common table expressions.
	blockDepth, expansionDepth int
	viewCount, nodeCount       int
	height                     planHeight
	// columnReadCount counts the names that were resolved to a column of a table.
	columnReadCount int
	// changesRows is true for UPDATE and DELETE.
	changesRows bool
	// writes also includes INSERT. buffersResult is SQL_BUFFER_RESULT.
	writes, buffersResult bool
	// isTableDefinition says that the values may be stored in an index, so the version of MySQL must not change them.
	isTableDefinition bool
	// storedColumn is the STORED generated column whose expression is bound, or nil.
	storedColumn *catalog.Column
	// callsStoredFunction is mayCallStoredFunction for the statement. It is nil for a single expression.
	callsStoredFunction func() bool
	// selectedTruncations are the truncated results of date arithmetic in the queries of a write, unless it stores their hidden fields.
	selectedTruncations []plan.Expression
	// literalCollation, unless zero, replaces collation_connection for literals.
	literalCollation catalog.Collation
}

// Bind binds a query, INSERT, UPDATE or DELETE. database is the default database, or empty.
func Bind(ctx *expression.Context, environment Environment, database string, tree ast.Statement) (*Statement, error) {
	_, isQuery := tree.(ast.QueryExpression)
	b := &binder{ctx: ctx, environment: environment, assignedVariables: listAssignedVariables(tree), writes: !isQuery}
	b.callsStoredFunction = sync.OnceValue(func() bool { return mayCallStoredFunction(tree) })
	root := scope{binder: b, database: database}
	return &b.Statement, catchFailure(func() {
		switch tree := tree.(type) {
		case ast.QueryExpression:
			result := root.bindQuery(tree, queryUse{isResult: true, isOutermost: true, isEvaluatedOnce: true})
			b.Query, b.Columns = result.node, result.columns
		case *ast.Insert:
			insert := root.bindInsert(tree)
			b.Write, insert.BuffersResult = insert, b.buffersResult
		case *ast.Update:
			b.Write = root.bindUpdate(tree)
		case *ast.Delete:
			b.Write = root.bindDelete(tree)
		default:
			reject("this kind of statement")
		}
		checkPlanHeight(b.height.expression + b.height.nestedQuery)
	})
}

// countNode accounts for one node of the syntax tree.
func (b *binder) countNode() {
	if b.expansionDepth > 0 {
		b.countExpandedNodes(1)
	} else {
		b.nodeCount++
	}
}

// countExpandedNodes accounts for nodes of the plan that the text of the statement lacks.
func (b *binder) countExpandedNodes(count int) {
	b.nodeCount += count
	b.ExpandedNodeCount += count
	rejectIf(b.ExpandedNodeCount > maxExpandedNodes, "so many columns, nested IN lists of rows, or nested references to views, common table expressions or aliases")
}
