package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/plan"
	"github.com/transload/transload/internal/sql/planner"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// statisticsPlanLifetime is how long a plan that depends on table statistics is reused.
const statisticsPlanLifetime = 2 * time.Second

// The memory of a syntax tree together with its bound and executable plans, from journal/query-memory.md.
const planBytesPerToken, planOverhead = 400, 2048

// queryPlan is the executable form of a ast.Query. It is immutable once it is built, so sessions share it.
type queryPlan struct {
	query    *ast.Query
	settings planSettings
	// schema is nil for a plan without tables or stored functions.
	schema *schemaDependency
	size   int
	// isStored is the result of markStoredParameters.
	isStored []bool
	// The plan's parameters are the query's placeholders, whose types are parameterTypes, followed by variables.
	parameterTypes []*sqlvalue.Type
	variables      []ast.Variable
	// hasPlaceholders is false if the parameters stand for literals or for the operand of a CASE statement.
	hasPlaceholders bool
	properties      expression.Properties
	assumptions     planner.Assumptions
	// expiresAt is zero for a plan that does not depend on statistics.
	expiresAt time.Time
	// isReusable is false for LOAD DATA.
	isReusable      bool
	functionEffects functionEffects
	// tables lists the stored and temporary tables that the query reads or writes.
	tables []*catalog.Table
	// objects lists the views and stored functions that the query uses.
	objects []*catalog.Object
	// lockedTables lists those that a query reads FOR UPDATE.
	lockedTables []*catalog.Table
	// readsNodeState is true if the query reads a system variable or a system table.
	readsNodeState bool
	// mayReadSnapshot is the result of mayReadSnapshot for a write.
	mayReadSnapshot bool
	// listsWrittenTable is the result of listsStoredTableForWrite for a write or EXPLAIN.
	listsWrittenTable bool
	// programUses is what the triggers and stored functions of the query may use.
	programUses programUses

	// A write has write and targets. A read has root and columns.
	write   dml.Statement
	targets []*catalog.Table
	root    *executor.Query
	columns resultColumns
	// detachedItems is the result of detachSelectList for SELECT ... INTO.
	detachedItems []plan.Definition
	// trees is what EXPLAIN shows, unless hidesTrees.
	trees      []executor.Operator
	hidesTrees bool
	// rowEstimates is set only if isExplained.
	isExplained  bool
	rowEstimates map[executor.Operator]float64
}

func (s *Session) setParameters(f *frame, target *queryPlan, parameters []sqlvalue.Value) (err error) {
	values := make([]any, len(parameters)+len(target.variables))
	for i, parameter := range parameters {
		values[i] = parameter.Datum
	}
	for i := 0; i < len(target.variables) && err == nil; i++ {
		variable := f.program.FindVariable(target.variables[i])
		if err = variable.CheckPrivilege(accounts.Select); err == nil {
			values[len(parameters)+i], err = variable.Decode(&s.values)
		}
	}
	s.values.Parameters = values
	s.values.ClearCache()
	return err
}

// getTree charges the syntax tree of query. Bulk inserts take turns instead of failing, because a restore runs many at once.
func (s *Session) getTree(ctx *expression.Context, query *ast.Query) (_ ast.Statement, err error) {
	if query.IsBulkInsert {
		err = s.values.Memory.ReserveOrWait(ctx, query.TokenCount*parser.TreeBytesPerToken)
	} else {
		err = s.values.Memory.Reserve(query.TokenCount * parser.TreeBytesPerToken)
	}
	if err != nil {
		return nil, err
	}
	return query.GetTree(), nil
}

// buildPlan builds the plan of query for the types and values of parameters.
func (s *Session) buildPlan(ctx *expression.Context, f *frame, query *ast.Query, parameters []sqlvalue.Value) (*queryPlan, error) {
	s.engine.planBuildCount.Add(1)
	tree, err := s.getTree(ctx, query)
	if err != nil {
		return nil, err
	}
	built := &queryPlan{query: query, settings: s.getPlanSettings(), hasPlaceholders: !f.hasLiteralParameters && f.program == nil, isExplained: f.isExplained}
	if load, isLoad := tree.(*ast.Load); isLoad {
		if err = s.planLoad(ctx, built, load); err == nil {
			built.programUses = s.findProgramUses(built, tree)
		}
		return built, err
	}
	for _, parameter := range parameters {
		built.parameterTypes = append(built.parameterTypes, parameter.Type)
	}
	bound, err := s.bindAndAuthorize(ctx, f, built, tree)
	if err == nil {
		// The planner reads the parameters to estimate ranges.
		err = cmp.Or(bound.DeferredError, s.setParameters(f, built, parameters))
	}
	if err != nil {
		return nil, err
	}
	for _, reference := range bound.References {
		if reference.Table != nil {
			built.tables = append(built.tables, reference.Table)
		}
	}
	built.isStored, built.size = markStoredParameters(tree, len(parameters)), planOverhead+len(query.Text)+estimatePlanSize(query, bound)
	built.mayReadSnapshot = mayReadSnapshot(tree)
	built.listsWrittenTable = (bound.Write != nil || f.isExplained) && listsStoredTableForWrite(tree, bound, f.isExplained)
	if err = s.optimizePlan(ctx, built, bound); err == nil {
		built.programUses = s.findProgramUses(built, tree)
	}
	return built, err
}

// bindAndAuthorize also records in built what the result depends on.
func (s *Session) bindAndAuthorize(ctx *expression.Context, f *frame, built *queryPlan, tree ast.Statement) (*binder.Statement, error) {
	_, accessErr := s.getAccess()
	checkedAccounts := s.privileges.set
	s.usesCatalog = false
	bound, err := s.bindQuery(ctx, f.program, built, tree)
	if err == nil {
		err = s.checkQueryPrivileges(bound)
	}
	if built.isReusable = true; err != nil || !s.usesCatalog {
		return bound, err
	}
	access, err := s.getAccess()
	// If the accounts have changed meanwhile, the checks saw different versions of them.
	built.schema, built.hidesTrees, built.isReusable = s.getSchemaDependency(), !canExplain(access, bound), accessErr == nil && s.privileges.set == checkedAccounts
	return bound, err
}

// optimizePlan gives built the operators that execute bound.
func (s *Session) optimizePlan(ctx *expression.Context, built *queryPlan, bound *binder.Statement) (err error) {
	builder := planner.NewBuilder(ctx, s.engine.statistics, &bound.Allocator)
	if built.isExplained {
		builder.EnableRowEstimates()
	}
	if bound.Write == nil {
		if !built.query.Locks && !built.query.Writes && !isLockingExpression(built.query) {
			builder.MarkPlainRead(bound.Query)
		}
		if built.root, err = builder.BuildQuery(bound.Query, built.query.Into == nil && !built.query.IsExpression); err != nil {
			return err
		}
		built.columns = s.newResultColumns(bound.Columns)
		built.columns.direct = built.root.Direct
		if built.query.Locks {
			built.lockedTables = listLockedTables(bound.Query)
		}
		if built.query.Into != nil {
			built.detachedItems = detachSelectList(bound.Query, built.root)
		}
	} else {
		write, err := dml.Plan(builder, s.statement.catalog, bound.Write)
		if err != nil {
			return err
		}
		built.write, built.targets = write, write.ListTargets()
	}
	if built.properties, built.assumptions, built.trees = builder.Properties, builder.Assumptions, builder.Roots; builder.UsedStatistics {
		built.expiresAt = time.Now().Add(statisticsPlanLifetime)
	}
	if built.isExplained {
		built.rowEstimates, err = builder.EstimateRowCounts()
	}
	return err
}

func listLockedTables(query plan.Node) (tables []*catalog.Table) {
	plan.VisitAllNodes(query, func(node plan.Node) {
		if scan, isScan := node.(*plan.Scan); isScan && scan.Options.Exclusive {
			tables = append(tables, scan.Table)
		}
	})
	return tables
}

// describeQuery binds a query whose parameters have no values yet. The result has Columns only if the query sends rows to the client.
func (s *Session) describeQuery(ctx *expression.Context, query *ast.Query) (*binder.Statement, error) {
	return s.bindWithParameterType(ctx, query, sqlvalue.TypeNull)
}

func (s *Session) bindWithParameterType(ctx *expression.Context, query *ast.Query, parameterType *sqlvalue.Type) (*binder.Statement, error) {
	return s.bindDescribedPlan(ctx, newDescribedPlan(query, parameterType))
}

func newDescribedPlan(query *ast.Query, parameterType *sqlvalue.Type) *queryPlan {
	return &queryPlan{query: query, parameterTypes: slices.Repeat([]*sqlvalue.Type{parameterType}, query.ParameterCount)}
}

func (s *Session) bindDescribedPlan(ctx *expression.Context, described *queryPlan) (*binder.Statement, error) {
	query := described.query
	tree, err := s.getTree(ctx, query)
	if _, isLoad := tree.(*ast.Load); err != nil || isLoad {
		return &binder.Statement{}, err
	}
	bound, err := s.bindQuery(ctx, nil, described, tree)
	if err != nil {
		return &binder.Statement{}, err
	}
	if query.Into != nil || query.DiscardsRows {
		bound.Columns = nil
	}
	return bound, s.checkQueryPrivileges(bound)
}
