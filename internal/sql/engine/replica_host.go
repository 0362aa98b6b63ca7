package engine

import (
	"context"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/sql/replicarules"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// replicaHost implements replicarules.Host.
type replicaHost struct{ *Session }

func (h replicaHost) GetGlobalSQLMode() string { return h.engine.GetGlobalText("sql_mode") }

func (h replicaHost) GetGlobalTimeZone() *time.Location { return h.engine.getGlobals().GetTimeZone() }

func (h replicaHost) GetState() *statemachine.State {
	return h.engine.config.Pipeline.Machine().State()
}

func (h replicaHost) GetRowDependencies(table *catalog.Table) *ddl.RowDependencies {
	compiled := h.getCompiledTable(table)
	if compiled.rowDependencies == nil {
		compiled.rowDependencies = ddl.FindRowDependencies(table)
	}
	return compiled.rowDependencies
}

func (h replicaHost) NewEvaluator() replicarules.Evaluator {
	return replicaEvaluator{Session: h.engine.NewSession(SessionOptions{}), writer: h.Session}
}

// NewReplicaRules returns the rules of a session with the global settings, for the tables of schema.
func (e *Engine) NewReplicaRules(schema *catalog.Catalog) *replicarules.Rules {
	s := e.NewSession(SessionOptions{}) // It takes no lock, and so needs no closing.
	s.statement.catalog = schema
	return replicarules.New(replicaHost{s}, &s.values.Settings)
}

// replicaEvaluator implements replicarules.Evaluator with a session that takes no lock, and so needs no closing.
type replicaEvaluator struct {
	*Session
	writer *Session
}

func (e replicaEvaluator) NewContext(settings sqlvalue.Settings) *expression.Context {
	e.statement.catalog, e.values.Settings, e.diagnostics = e.writer.statement.catalog, settings, program.Diagnostics{}
	e.values.ClearCache()
	return e.Session.NewContext(context.Background())
}

func (e replicaEvaluator) CompileExpression(ctx *expression.Context, table *catalog.Table, text string) (_ *dml.RowExpression, err error) {
	compiled := e.getCompiledTable(table)
	if compiled.expressionsByText == nil {
		compiled.expressionsByText = map[string]*dml.RowExpression{}
	}
	if compiled.expressionsByText[text] == nil {
		compiled.expressionsByText[text], err = e.compileRowExpression(ctx, table, text)
	}
	return compiled.expressionsByText[text], err
}
