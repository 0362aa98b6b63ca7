package engine

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/builtin"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// This file has the checks of DDL that need the binder or the built-in functions.

// validateTables binds the expressions of the tables that result changes in current.
func (e *Engine) validateTables(ctx context.Context, current *catalog.Catalog, mode sqlvalue.Mode, result *ddl.Result) error {
	if len(result.Change.PutTables) == 0 {
		return nil
	}
	binder := e.newDefinitionBinder(ctx, catalog.New())
	for _, table := range result.Change.PutTables {
		binder.session.SetCurrentDatabase(table.Database)
		err := binder.checkExpressions(table, mode)
		if old := current.TableByID(table.ID); err == nil || old != nil && binder.checkExpressions(old, mode) != nil {
			// A table of the source stays changeable even if its expressions cannot run here.
			continue
		}
		switch {
		case sqlerror.HasNumber(err, sqlerror.RoutineDoesNotExist):
			return sqlerror.New(sqlerror.GeneratedColumnNamedFunctionIsNotAllowed, "An expression of table '%s' contains a disallowed function: %v", table.Name, err)
		case !sqlerror.HasNumber(err, sqlerror.NotSupportedYet) || result.IsReplayed:
			return err
		}
	}
	return nil
}

func (b definitionBinder) checkExpressions(table *catalog.Table, mode sqlvalue.Mode) error {
	err := b.run(func() error {
		b.ctx.Mode, b.ctx.IsStrict = mode, mode.Strict
		_, err := dml.NewRules(table, func(text string) (*dml.RowExpression, error) {
			compiled, err := b.session.compileRowExpression(b.ctx, table, text)
			if err = cmp.Or(b.rejectCollationConflict(table, text), err); err != nil {
				return nil, err
			}
			return compiled, compiled.CheckConstants(b.ctx)
		})
		return err
	})
	if err != nil {
		return err
	}
	// MySQL derives the type of a functional key in the session's collation.
	inDefaultCollation := *table
	inDefaultCollation.Collation = catalog.CollationDefault
	resolveType := func(text string) (catalog.Type, error) {
		b.ctx.ValidatesIndexLength = true
		defer func() { b.ctx.ValidatesIndexLength = false }()
		compiled, err := b.session.compileRowExpression(b.ctx, &inDefaultCollation, text)
		if err = cmp.Or(b.rejectCollationConflict(table, text), err); err != nil {
			return catalog.Type{}, err
		}
		if err := compiled.CheckConstants(b.ctx); err != nil && !sqlerror.HasNumber(err, sqlerror.NotSupportedYet) {
			return catalog.Type{}, err
		}
		return ddl.ParseType(formatColumnType(compiled.Type()), table.Collation)
	}
	for _, index := range table.ListUserIndexes() {
		if index.Kind != catalog.IndexFunctional {
			continue
		}
		if err := b.run(func() error { return ddl.ValidateFunctionalIndex(table, index, resolveType) }); err != nil {
			return err
		}
	}
	return nil
}

// rejectCollationConflict returns the error that binder.BindStoredDefinition suppresses.
func (b definitionBinder) rejectCollationConflict(table *catalog.Table, text string) error {
	_, err := binder.BindDefinition(b.ctx, &environment{session: b.session, ctx: b.ctx}, table, text, table.GetExpressionCollation())
	if binder.IsCollationConflict(err) {
		return err
	}
	return nil
}

// rejectRecursiveViews binds each view of change in the catalog that has it.
func (e *Engine) rejectRecursiveViews(ctx context.Context, current *catalog.Catalog, change *catalog.Change) error {
	next, err := current.Apply(change)
	if err != nil {
		// The catalog has changed, so the statement is planned and validated again.
		return nil
	}
	for _, view := range change.PutObjects {
		if _, err := e.newDefinitionBinder(ctx, next).listFields(view, view.Body); sqlerror.HasNumber(err, sqlerror.ViewRecursion) {
			return sqlerror.NewNoSuchTable(view.Database, view.Name)
		}
	}
	return nil
}

// programEnvironment implements parser.Environment.
type programEnvironment struct {
	session *Session
	ctx     *expression.Context
}

func (e programEnvironment) CheckType(text string) error {
	_, err := ddl.ParseType(text, catalog.CollationDefault)
	if words := strings.Fields(strings.ToLower(text)); err == nil && slices.Contains(words, "collate") && !slices.Contains(words, "set") && !slices.Contains(words, "charset") {
		return sqlerror.NewUnsupported("COLLATE with no CHARACTER SET in SP parameters, RETURNS, DECLARE")
	}
	return err
}

func (programEnvironment) CheckSystemVariable(name string) error {
	_, err := sysvar.Find(name)
	return err
}

func (e programEnvironment) CheckDDL(statement *ast.DDL) error {
	session := e.session.newDDLSession(e.ctx)
	session.Database = "any"
	_, err := ddl.Classify(session, statement.Text)
	return err
}

func (e programEnvironment) CheckQuery(query *ast.Query) (err error) {
	ast.Walk(query.Tree, func(node ast.Node) bool {
		err = cmp.Or(err, e.checkNode(node))
		return err == nil
	})
	return err
}

func (e programEnvironment) checkNode(node ast.Node) (err error) {
	switch node := node.(type) {
	case *ast.Variable:
		if node.Scope != ast.ScopeUser {
			_, err = findSystemVariable(node)
		}
		return err
	case *ast.Select:
		return binder.ValidateAliases(node.From)
	case *ast.Operation:
		return binder.ValidateTargetType(e.ctx, node)
	case *ast.Table:
		if strings.EqualFold(node.Name.Database, binder.InformationSchema) {
			_, err = systemtable.Find(binder.InformationSchema, node.Name.Name, catalog.NameCaseSensitive)
		}
	case *ast.Call:
		arguments := slices.Repeat([]expression.Expression{expression.Null}, len(node.Arguments))
		if definition := sessionFunctions[node.Name]; node.Database == "" && definition != nil {
			_, err = expression.NewFunction(definition, arguments...)
		} else if node.Database == "" && builtin.IsFunction(node.Name) {
			_, err = expression.NewCall(e.ctx, node.Name, arguments...)
		}
	}
	if sqlerror.HasNumber(err, sqlerror.UnknownTable) || sqlerror.HasNumber(err, sqlerror.WrongArgumentCount) {
		return err
	}
	return nil
}
