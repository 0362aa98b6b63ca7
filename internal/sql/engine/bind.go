package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/txn"
)

// planBytesPerExpandedNode estimates the memory of a plan for each node that wildcards, views, common table expressions and aliases add.
const planBytesPerExpandedNode = 400

// environment implements binder.Environment.
type environment struct {
	session *Session
	ctx     *expression.Context
	// program is nil outside stored programs.
	program *program.Invocation
	// target supplies the types of the placeholders, and receives the variables of program that the statement uses.
	target *queryPlan
	// recopyError is set once a name has resolved to a table whose definition may be older than the source's.
	recopyError error
}

// bindQuery binds the query of target, and charges the memory of its plan.
func (s *Session) bindQuery(ctx *expression.Context, call *program.Invocation, target *queryPlan, tree ast.Statement) (*binder.Statement, error) {
	names := &environment{session: s, ctx: ctx, program: call, target: target}
	bound, err := binder.Bind(ctx, names, s.database, tree)
	if sqlerror.HasNumber(err, sqlerror.UnknownColumn) {
		return nil, cmp.Or(names.recopyError, err)
	} else if err != nil {
		return nil, err
	}
	return bound, s.values.Memory.Reserve(estimatePlanSize(target.query, bound) - target.query.TokenCount*parser.TreeBytesPerToken)
}

// estimatePlanSize includes the syntax tree.
func estimatePlanSize(query *ast.Query, bound *binder.Statement) int {
	return (query.TokenCount-bound.DeferredLiteralCount)*planBytesPerToken + bound.DeferredLiteralCount*parser.TreeBytesPerToken +
		bound.ExpandedNodeCount*planBytesPerExpandedNode
}

func (e *environment) AllowsMerging() bool {
	return !e.session.settings.MayDisableMerging && (e.target == nil || !e.target.query.HasMergeHint)
}

func (e *environment) BindParameter(index int) expression.Expression {
	parameter := &expression.Parameter{Index: index, ValueType: e.target.parameterTypes[index], IsPlaceholder: e.target.hasPlaceholders}
	if parameter.IsPlaceholder && expression.IsInvalidParameterType(parameter.ValueType) {
		return &expression.InvalidParameter{Parameter: *parameter}
	}
	return parameter
}

func (e *environment) BindProgramVariable(name ast.Variable) expression.Expression {
	found, target := e.program.FindVariable(name), e.target
	if found == nil {
		return nil
	}
	if !slices.Contains(target.variables, name) {
		target.variables = append(target.variables, name)
	}
	return &expression.Parameter{Index: len(target.parameterTypes) + slices.Index(target.variables, name), ValueType: found.Type()}
}

func (e *environment) BindSystemVariable(variable *ast.Variable) (expression.Expression, error) {
	e.markNodeStateRead()
	return e.session.bindSystemVariable(variable)
}

func (e *environment) BindFunction(name ast.Name, arguments []expression.Expression, views []*catalog.Object) (expression.Expression, error) {
	switch definition := sessionFunctions[name.Name]; {
	case name.Database != "":
	case name.Name == "current_user":
		return expression.NewFunction(newCurrentUser(views), arguments...)
	case name.Name == "last_insert_id" && len(arguments) == 0 && e.target != nil && !e.target.query.SetsInsertID:
		stable := *definition
		stable.IsStable = true
		return expression.NewFunction(&stable)
	case definition != nil:
		return expression.NewFunction(definition, arguments...)
	case isNativeFunction(name.Name):
		return nil, sqlerror.NewUnsupported("the function %s", name.Name)
	case len(views) > 0:
		name.Database = binder.GetViewDatabase(views[len(views)-1])
	}
	call, err := e.session.bindStoredFunction(e.ctx, name, arguments, views)
	if err == nil && e.target != nil {
		e.addObject(e.session.statement.catalog.Object(catalog.ObjectFunction, cmp.Or(name.Database, e.session.database), name.Name))
		e.session.addFunctionEffects(&e.target.functionEffects, name)
	}
	return call, err
}

func (e *environment) markNodeStateRead() {
	if e.target != nil {
		e.target.readsNodeState = true
	}
}

// addObject accepts nil.
func (e *environment) addObject(object *catalog.Object) {
	if object != nil && e.target != nil && !slices.Contains(e.target.objects, object) {
		e.target.objects = append(e.target.objects, object)
	}
}

func (e *environment) FindRelation(name ast.Name, isInView bool) (found binder.Relation, err error) {
	s := e.session
	// Reading the catalog makes the plan depend on the account's privileges.
	var schema *catalog.Catalog
	if requiresPrivileges(name.Database) {
		if schema, err = s.getCatalog(e.ctx); err != nil {
			return found, err
		}
		if !isInView {
			if found.Table = s.locks.FindTemporaryDefinition(name.Database, name.Name); found.Table != nil {
				return found, nil
			}
			if err := s.checkTableVisibility(name.Database, name.Name); err != nil {
				return found, err
			}
		}
	}
	if lowercase := strings.ToLower(name.Database); systemtable.IsSystemDatabase(lowercase) {
		e.markNodeStateRead()
		found.System, err = systemtable.Find(lowercase, name.Name, s.GetNameCase())
		return found, err
	}
	found = binder.Relation{Table: schema.Table(name.Database, name.Name), View: schema.Object(catalog.ObjectView, name.Database, name.Name)}
	if found.Table != nil || found.View != nil {
		if found.NameCase = schema.NameCase; found.Table != nil && e.recopyError == nil {
			e.recopyError = txn.RejectRecopiedTable(found.Table, nil)
		}
		e.addObject(found.View)
		e.avoidStaleKeys(&found)
		found.ReadFullTextSettings = s.engine.readFullTextSettings
		return found, nil
	}
	if name.Database == "sys" && name.Name == systemtable.LockWaitsViewName {
		return binder.Relation{System: systemtable.BindLockWaitsView()}, nil
	}
	_, err = s.findDatabase(e.ctx, name.Database)
	return found, cmp.Or(err, sqlerror.NewNoSuchTable(name.Database, name.Name))
}
