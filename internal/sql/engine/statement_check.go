package engine

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// CheckStatement binds and plans the statements of text in schema, and executes none.
func (e *Engine) CheckStatement(ctx context.Context, schema *catalog.Catalog, database, sqlMode, text string) error {
	binder := e.newDefinitionBinder(ctx, schema)
	binder.session.SetCurrentDatabase(database)
	binder.session.setSQLMode(sqlMode)
	checker := commandChecker{definitionBinder: binder}
	for text != "" {
		statement, remainder, err := binder.session.parse(text)
		if err != nil {
			return err
		}
		checker.frame = frame{parameters: slices.Repeat([]sqlvalue.Value{nullValue}, statement.ParameterCount)}
		checker.checkCommands(statement.command)
		text = remainder
	}
	return checker.err
}

// checkProgram plans every statement and expression of a stored program, in all of its branches.
func (b definitionBinder) checkProgram(object *catalog.Object) error {
	schema := b.session.statement.catalog
	compiled, err := b.session.getProgram(schema, object)
	if err != nil {
		return err
	}
	b.session.SetCurrentDatabase(object.Database)
	b.session.setSQLMode(object.SQLMode)
	call := &program.Invocation{Program: compiled}
	if table := schema.Table(object.Database, object.Table); table != nil {
		columnCount := len(table.Columns)
		call.TriggerRow = program.TriggerRow{Table: table, Before: make(rowcodec.Row, columnCount), After: make(rowcodec.Row, columnCount), IsAssigned: make([]bool, columnCount)}
	}
	call.EnterScope()
	checker := commandChecker{definitionBinder: b, frame: frame{program: call}}
	for _, parameter := range compiled.Parameters {
		checker.declareVariables(parameter.Type, parameter.Name)
	}
	checker.checkCommands(compiled.Body)
	return checker.err
}

type commandChecker struct {
	definitionBinder
	frame frame
	// err is the first refusal, or else the first other error.
	err error
}

func (c *commandChecker) runCheck(check func() error) {
	// As a nested statement, an evaluation keeps the catalog and begins no transaction.
	c.session.statement.isRunning = true
	err := c.run(check)
	c.session.statement.isRunning = false
	c.session.values.Memory.Reset()
	switch {
	case c.frame.program != nil && sqlerror.HasNumber(err, sqlerror.NoSuchTable): // It may be a temporary table.
	case c.err == nil, sqlerror.HasNumber(err, sqlerror.NotSupportedYet) && !sqlerror.HasNumber(c.err, sqlerror.NotSupportedYet):
		c.err = err
	}
}

func (c *commandChecker) declareVariables(typeText string, names ...string) {
	for _, name := range names {
		c.runCheck(func() (err error) {
			_, err = c.frame.program.DeclareVariable(name, typeText)
			return err
		})
	}
}

func (c *commandChecker) checkQueries(queries ...*ast.Query) {
	for _, query := range queries {
		if query != nil {
			c.runCheck(func() error {
				_, err := c.session.getPlan(c.ctx, &c.frame, query)
				return err
			})
		}
	}
}

func (c *commandChecker) checkCommands(commands ...ast.Command) {
	for _, command := range commands {
		switch command := command.(type) {
		case *ast.Query:
			c.checkQueries(command)
		case *ast.Block:
			c.frame.program.EnterScope()
			c.checkCommands(command.Statements...)
			c.frame.program.LeaveScope()
		case *ast.DeclareVariables:
			c.checkQueries(command.Default)
			c.declareVariables(command.Type, command.Names...)
		case *ast.DeclareCursor:
			c.checkQueries(command.Query)
		case *ast.DeclareHandler:
			c.checkCommands(command.Body)
		case *ast.Conditional:
			c.checkQueries(command.Operand)
			c.frame.parameters = []sqlvalue.Value{nullValue} // The operand is the only parameter in a stored program.
			for _, branch := range command.Branches {
				c.checkQueries(branch.Condition)
				c.checkCommands(branch.Statements...)
			}
		case *ast.Loop:
			c.checkQueries(command.While, command.Until)
			c.checkCommands(command.Statements...)
		case *ast.Return:
			c.checkQueries(command.Value)
		case *ast.Prepare:
			c.checkQueries(command.Text)
		case *ast.ProcedureCall:
			for _, argument := range command.Arguments {
				c.checkQueries(argument.Value)
			}
		case *ast.Set:
			for _, assignment := range command.Assignments {
				c.checkAssignment(assignment)
			}
		}
	}
}

// checkAssignment also validates a value that is one literal or word, whose evaluation can have no effect.
func (c *commandChecker) checkAssignment(assignment ast.Assignment) {
	if assignment.Word == "" && assignment.Value != nil && (assignment.Value.TokenCount > 1 || strings.Contains(assignment.Value.Text, "(")) {
		c.checkQueries(assignment.Value)
		return
	}
	c.runCheck(func() error {
		// The value of a program's variable or a parameter is unknown here, so other errors mean nothing.
		if _, err := c.session.prepareAssignment(c.ctx, &c.frame, assignment); sqlerror.HasNumber(err, sqlerror.NotSupportedYet) {
			return err
		}
		return nil
	})
}
