package engine

import (
	"slices"
	"time"
	"weak"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// planKey selects the plans of a query that a session may use.
type planKey struct {
	query    *ast.Query
	database string
	// account differs from login in a stored program.
	account   accessKey
	login     accounts.Name
	temporary *catalog.Catalog
}

// planSettings are the session variables that binding may build into a plan.
type planSettings struct {
	// values has no TimeZone, because each session has its own pointer.
	values            sqlvalue.Settings
	timeZone          string
	results           catalog.Collation
	mayDisableMerging bool
}

func (s *Session) getPlanSettings() planSettings {
	settings := planSettings{s.values.Settings, s.values.TimeZone.String(), s.values.ResultCollation, s.settings.MayDisableMerging}
	settings.values.TimeZone = nil
	return settings
}

// schemaDependency identifies the definitions and privileges with which a plan was bound. It does not keep them in memory.
type schemaDependency struct {
	catalog        weak.Pointer[catalog.Catalog]
	catalogVersion uint64
	accounts       weak.Pointer[accounts.Set]
	roles          string
}

// getSchemaDependency requires that the statement has read the catalog and the privileges.
func (s *Session) getSchemaDependency() *schemaDependency {
	return &schemaDependency{weak.Make(s.statement.catalog), s.statement.catalog.Version, weak.Make(s.privileges.set), s.privileges.roles}
}

// getPlan returns the plan of query and sets the parameters for its execution.
func (s *Session) getPlan(ctx *expression.Context, f *frame, query *ast.Query) (*queryPlan, error) {
	parameters := f.parameters[query.FirstParameter:][:query.ParameterCount]
	if f.history == nil || len(parameters) != len(f.parameters) || !s.values.DerivesParameterTypes() {
		return s.getPlanForParameters(ctx, f, query, parameters)
	}
	f.history.AssignNullTypes(parameters)
	planned, err := s.getPlanForParameters(ctx, f, query, parameters)
	if err == nil && f.history.LosesJSONTypes(&planned.properties, parameters) {
		s.values.KeepsPlaceholdersAsText = true
		defer func() { s.values.KeepsPlaceholdersAsText = false }()
		planned, err = s.getPlanForParameters(ctx, f, query, parameters)
	}
	if err != nil {
		return nil, err
	}
	repreparation := f.history.Resolve(&s.values, &planned.properties, parameters)
	if f.history.IsUnchanged(parameters, repreparation) {
		return planned, nil
	}
	if parameters, err = f.history.Convert(&s.values, &planned.properties, parameters, repreparation); err != nil {
		return nil, err
	}
	return s.getPlanForParameters(ctx, f, query, parameters)
}

func (s *Session) getPlanForParameters(ctx *expression.Context, f *frame, query *ast.Query, parameters []sqlvalue.Value) (*queryPlan, error) {
	key := planKey{query, s.database, s.getAccessKey(), s.options.Account, s.locks.TemporaryCatalog()}
	if f.reusesPlans {
		for _, cached := range s.engine.plans.List(key) {
			if isUsable, err := s.tryPlan(ctx, f, cached, parameters); isUsable || err != nil {
				return cached, err
			}
		}
	}
	built, err := s.buildPlan(ctx, f, query, parameters)
	if err != nil && f.hasLiteralParameters && len(parameters) > 0 && slices.Contains(valueDependentErrors, toSQLError(err).Number) {
		return s.getLiteralPlan(ctx, f)
	} else if err != nil {
		return nil, err
	}
	// Only binding shows which parameters stand for numbers, dates and times. One conversion can change the context of another, as in id + ? = ?.
	const maxConversionCount = 4
	for current, count := parameters, 0; err == nil && count < maxConversionCount; count++ {
		converted, _ := built.properties.Contexts.Convert(&s.values, parameters)
		if slices.EqualFunc(converted, current, func(a, b sqlvalue.Value) bool { return a.Type == b.Type }) {
			if len(built.properties.Contexts) > 0 {
				err = s.setParameters(f, built, converted)
			}
			break
		}
		current = converted
		built, err = s.buildPlan(ctx, f, query, converted)
	}
	if err == nil && f.reusesPlans && built.isReusable && !slices.ContainsFunc(built.parameterTypes, expression.IsInvalidParameterType) {
		s.engine.plans.Add(key, built, built.supersedes)
	}
	return built, err
}

// valueDependentErrors are those that the binder may report for a parameter, but not for the literal that it stands for.
var valueDependentErrors = []uint16{sqlerror.NotSupportedYet, sqlerror.CannotAggregateTwoCollations, sqlerror.CannotAggregateThreeCollations, sqlerror.CannotAggregateCollations}

// getLiteralPlan returns the plan for the text of f as it was sent.
func (s *Session) getLiteralPlan(ctx *expression.Context, f *frame) (*queryPlan, error) {
	if shared := s.engine.statements.FindPrepared(f.text, s.getSyntaxMode()); shared != nil {
		return s.getPlanForParameters(ctx, f, shared.Command.(*ast.Query), nil)
	}
	statement, _, err := s.parse(f.text)
	if err != nil {
		return nil, err
	}
	return s.buildPlan(ctx, f, statement.command.(*ast.Query), nil)
}

// tryPlan reports whether cached suits the session and parameters, and if so sets the parameters.
func (s *Session) tryPlan(ctx *expression.Context, f *frame, cached *queryPlan, parameters []sqlvalue.Value) (bool, error) {
	if cached.settings != s.getPlanSettings() || cached.isExpired() || !cached.properties.HasSameVariableTypes(ctx) {
		return false, nil
	}
	parameters, _ = cached.properties.Contexts.Convert(&s.values, parameters)
	for i, parameter := range parameters {
		// Any type suits a NULL that is only stored, so a wide INSERT needs no plan for each combination of NULLs.
		if parameter.Type != cached.parameterTypes[i] && (!parameter.IsNull() || !cached.isStored[i]) {
			return false, nil
		}
	}
	if dependency := cached.schema; dependency != nil {
		schema, err := s.getCatalog(ctx)
		if err == nil {
			_, err = s.getAccess()
		}
		if err != nil || dependency.catalog.Value() != schema || dependency.accounts.Value() != s.privileges.set || dependency.roles != s.privileges.roles {
			return false, err
		}
	}
	err := s.setParameters(f, cached, parameters)
	return err == nil && cached.assumptions.Hold(ctx), err
}

// GetSize implements plancache.Sized.
func (p *queryPlan) GetSize() int { return p.size }

func (p *queryPlan) isExpired() bool { return !p.expiresAt.IsZero() && time.Until(p.expiresAt) < 0 }

// supersedes reports whether no new transaction can use earlier, a plan with the key of p.
func (p *queryPlan) supersedes(earlier *queryPlan) bool {
	return earlier.isExpired() || p.schema != nil && earlier.schema != nil &&
		(earlier.schema.catalogVersion < p.schema.catalogVersion || earlier.schema.accounts != p.schema.accounts)
}

// markStoredParameters returns whether each parameter of tree is the whole value of a column.
func markStoredParameters(tree ast.Statement, parameterCount int) []bool {
	isStored := make([]bool, parameterCount)
	mark := func(value ast.Expression) {
		if parameter, isParameter := value.(*ast.Parameter); isParameter {
			isStored[parameter.Index] = true
		}
	}
	switch tree := tree.(type) {
	case *ast.Insert:
		for _, row := range tree.Rows {
			for _, value := range row {
				mark(value)
			}
		}
	case *ast.Update:
		for _, assignment := range tree.Assignments {
			mark(assignment.Value)
		}
	}
	return isStored
}

// PlanCacheStatus describes the node's cache of syntax trees and plans.
type PlanCacheStatus struct {
	// BuildCount counts the plans that were built, whether or not they were then cached.
	BuildCount int64
	ByteCount  int
}

// GetPlanCacheStatus returns the current status.
func (e *Engine) GetPlanCacheStatus() PlanCacheStatus {
	return PlanCacheStatus{e.planBuildCount.Load(), e.statements.GetSize() + e.plans.GetSize()}
}
