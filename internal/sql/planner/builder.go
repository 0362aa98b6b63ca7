// Package planner turns a bound plan into operators. It normalizes the tree, moves conditions toward the tables, and then chooses
// join orders and index ranges by cost, from statistics that it samples from the node's own data.
package planner

import (
	"cmp"

	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Builder plans the parts of one statement.
type Builder struct {
	Properties  expression.Properties
	Assumptions Assumptions
	// Roots lists the operators that EXPLAIN shows.
	Roots []executor.Operator
	// UsedStatistics is set if the plan should expire soon, because the data may change.
	UsedStatistics bool

	ctx        *expression.Context
	statistics *Statistics
	columns    *plan.Allocator
	// err is the first error. Planning continues after it with arbitrary estimates.
	err error
	// referenceCounts counts the reads of each column by the expressions that the bound statement needs.
	referenceCounts map[expression.ColumnID]int
	// hasUnknownLockGuard is true if MySQL may skip a call of a named lock that Properties.EvaluateLockConditions would make.
	hasUnknownLockGuard bool
	// subqueries maps an expression with a subquery to its planned form, so that all copies of a condition share its cached result.
	subqueries   map[plan.Expression]plan.Expression
	commonTables map[*plan.CommonTable]sharedRows
	// sharedUses has, for each stored result, the columns that each analyzed reference reads, by the id of its first column.
	sharedUses map[*plan.CommonTable]map[expression.ColumnID][]int
	// reusableTables has the tables for which isReusable held. repetitionDepth counts the correlated subqueries and recursive steps
	// that are being analyzed, and restrictedTableCount the estimates of such tables with the conditions of a reference.
	reusableTables                        map[*plan.CommonTable]bool
	repetitionDepth, restrictedTableCount int
	estimates                             map[plan.Node]estimate
	ranges                                map[rangeKey]*measuredRange
	// uncommittedCounts has the results of estimateUncommittedRows by table ID.
	uncommittedCounts map[uint32]int
	// generatedColumns is nil, or has the results of findGeneratedColumn.
	generatedColumns map[generatedColumnKey]*plan.Column
	// rewrittenQueries holds the results of rewriteSubquery.
	rewrittenQueries map[plan.Node]plan.Node
	// explainedNodes maps table accesses and joins to what they compute. It is nil except for EXPLAIN.
	explainedNodes map[executor.Operator]plan.Node
	// lookupDepth counts the nested derived tables that are being estimated with the keys of a join, and lookupCount all so far.
	lookupDepth, lookupCount int
	// limits has the assumptions about LIMIT, which matter only to a plan that used statistics.
	limits Assumptions
	// plainRead is nil, or the argument of MarkPlainRead.
	plainRead          plan.Node
	isPlainReadChecked bool
	// subqueryDepth counts the nested subqueries that are being built.
	subqueryDepth int
	// samples is nil until the order of a join is searched.
	samples *tableSamples
}

// NewBuilder returns the builder of a statement whose columns come from columns. The parameters in ctx must be set.
func NewBuilder(ctx *expression.Context, statistics *Statistics, columns *plan.Allocator) *Builder {
	return &Builder{ctx: ctx, statistics: statistics, columns: columns, referenceCounts: map[expression.ColumnID]int{},
		subqueries: map[plan.Expression]plan.Expression{}, commonTables: map[*plan.CommonTable]sharedRows{}, estimates: map[plan.Node]estimate{},
		ranges: map[rangeKey]*measuredRange{}, sharedUses: map[*plan.CommonTable]map[expression.ColumnID][]int{}, rewrittenQueries: map[plan.Node]plan.Node{},
		uncommittedCounts: map[uint32]int{}, reusableTables: map[*plan.CommonTable]bool{}}
}

func (b *Builder) fail(err error) { b.err = cmp.Or(b.err, err) }

func (b *Builder) finish() error {
	if b.Properties.RegisterCount = b.columns.Count(); b.UsedStatistics {
		b.Assumptions, b.limits = append(b.Assumptions, b.limits...), nil
	}
	return b.err
}

// NewColumn adds a column to the statement.
func (b *Builder) NewColumn(t *sqlvalue.Type) *plan.Column { return b.columns.NewColumn("", t) }

// CountRegisters returns the number of registers that the parts planned so far need.
func (b *Builder) CountRegisters() int { return b.columns.Count() }

// BuildQuery plans a statement that returns rows. allowsDirectOutput says that the caller handles executor.Query.Direct.
func (b *Builder) BuildQuery(root plan.Node, allowsDirectOutput bool) (*executor.Query, error) {
	columns := root.Columns()
	plan.VisitAllNodes(root, func(node plan.Node) {
		if project, isProject := node.(*plan.Project); isProject {
			b.Properties.RecordSelectList(plan.ListValues(project.Items))
		}
	})
	operator, err := b.BuildRows(root, expression.NewColumnSet(columns...))
	query := &executor.Query{Root: operator, Columns: listIDs(columns), RegisterCount: b.columns.Count()}
	if _, query.HasLimit = root.(*plan.Limit); allowsDirectOutput {
		query.Direct = planDirectOutput(operator, query.Columns)
	}
	return query, err
}

// BuildRows returns an operator that sets the registers of required for each row of root.
func (b *Builder) BuildRows(root plan.Node, required expression.ColumnSet) (executor.Operator, error) {
	b.analyze(root, required)
	if b.hasUnknownLockGuard {
		b.Properties.DiscardLockConditions()
	}
	operator := b.buildAll(b.rewrite(root), required)
	b.Roots = append(b.Roots, operator)
	return operator, b.finish()
}

// BuildExpression plans the subqueries of an expression that no node of the statement holds.
func (b *Builder) BuildExpression(e plan.Expression) (plan.Expression, error) {
	b.Properties.Record(e)
	b.countReferences(e)
	e = b.compile(e)
	return e, b.finish()
}

func listIDs(columns []*plan.Column) []expression.ColumnID {
	ids := make([]expression.ColumnID, len(columns))
	for i, column := range columns {
		ids[i] = column.ID
	}
	return ids
}

// planDirectOutput arranges, for a query that streams the rows of one table, that the columns which it only returns are never decoded.
func planDirectOutput(root executor.Operator, columns []expression.ColumnID) []executor.Origin {
	var evaluated []plan.Expression
	for {
		switch operator := root.(type) {
		case *executor.Limit:
			root = operator.Input
		case *executor.Filter:
			root, evaluated = operator.Input, append(evaluated, operator.Conditions...)
		case *executor.Project:
			root, evaluated = operator.Input, append(evaluated, plan.ListValues(operator.Items)...)
		case *executor.Scan:
			return skipDecoding(operator, columns, expression.ListColumns(evaluated...))
		default:
			return nil
		}
	}
}

func skipDecoding(scan *executor.Scan, columns []expression.ColumnID, evaluated expression.ColumnSet) []executor.Origin {
	if scan.Computed != nil || len(scan.Decoded) == 0 {
		return nil
	}
	remaining := expression.ColumnSet(scan.Decoded[scan.FilterColumnCount:]).Intersection(evaluated)
	scan.IsDirect, scan.Decoded = true, append(scan.Decoded[:scan.FilterColumnCount], remaining...)
	origins := make([]executor.Origin, len(columns))
	for i, id := range columns {
		if index := scan.Source.FindColumnIndex(id); index >= 0 {
			origins[i] = executor.Origin{Table: scan.Source.Table, Index: index}
			scan.DirectColumns = append(scan.DirectColumns, id)
		}
	}
	return origins
}
