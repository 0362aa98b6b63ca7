package engine

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// CheckStatement binds and plans the statements of text in schema, and executes none.
func (e *Engine) CheckStatement(ctx context.Context, schema *catalog.Catalog, database, sqlMode, text string) error {
	binder := e.newDefinitionBinder(ctx, schema)
	binder.session.SetCurrentDatabase(database)
	binder.session.setSQLMode(sqlMode)
	checker := commandChecker{definitionBinder: binder, assignedTexts: map[string][]string{}}
	defer binder.session.Close()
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

type commandChecker struct {
	definitionBinder
	frame frame
	// err is the first refusal, or else the first other error.
	err error
	// isInStatement is true in a function or trigger, and in the procedures that it calls.
	isInStatement bool
	// checksOnlySupport ignores errors other than 1235. It is set after DDL, which may have outdated the catalog.
	checksOnlySupport bool
	// initialCatalog lacks the tables that the checked program creates.
	initialCatalog *catalog.Catalog
	// declarations are the cursors and handlers in scope.
	declarations []ast.Command
	// skipsDDL is set while declarations are checked again, so that a handler drops no table.
	skipsDDL bool
	// visitedProcedures is nil unless the called procedures are checked too.
	visitedProcedures map[*catalog.Object]bool
	// assignedTexts has the string literals that were assigned to each variable, which PREPARE may read. A user variable has the prefix @.
	assignedTexts map[string][]string
}

func (c *commandChecker) runCheck(check func() error) {
	// As a nested statement, an evaluation keeps the catalog and begins no transaction.
	c.session.statement.isRunning = true
	err := c.run(check)
	c.session.statement.isRunning = false
	c.session.values.Memory.Reset()
	switch {
	case c.frame.program != nil && sqlerror.HasNumber(err, sqlerror.NoSuchTable): // It may be a temporary table.
	case c.checksOnlySupport && !sqlerror.HasNumber(err, sqlerror.NotSupportedYet):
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
				planned, err := c.session.getPlan(c.ctx, &c.frame, query)
				if err != nil {
					return cmp.Or(findUnsupportedExpression(query), err)
				}
				if err := planned.properties.CheckConstants(c.ctx); sqlerror.HasNumber(err, sqlerror.NotSupportedYet) {
					return err
				}
				if c.ctx.DerivesParameterTypes() {
					err = planned.properties.Contexts.ValidateQuotients()
				}
				for index, target := range query.Into {
					if target.Scope != ast.ScopeUser && c.frame.program.FindVariable(target) != nil {
						err = cmp.Or(err, validateIntoTarget(query, index))
					}
				}
				return err
			})
		}
	}
}

// findUnsupportedExpression needs no table, so it also serves a query that does not bind.
func findUnsupportedExpression(query *ast.Query) (err error) {
	ast.Walk(query.Tree, func(node ast.Node) bool {
		if unsupported, isUnsupported := node.(*ast.Unsupported); isUnsupported {
			err = sqlerror.NewUnsupported("%s", unsupported.Feature)
		}
		return err == nil
	})
	return err
}

// checkSupport is runCheck for a check whose other errors than 1235 depend on the state at the time of execution.
func (c *commandChecker) checkSupport(check func() error) {
	c.runCheck(func() error {
		if err := check(); sqlerror.HasNumber(err, sqlerror.NotSupportedYet) {
			return err
		}
		return nil
	})
}

func (c *commandChecker) checkCommands(commands ...ast.Command) {
	for _, command := range commands {
		switch command := command.(type) {
		case *ast.Query:
			c.checkQueries(command)
			if len(command.Into) == 1 {
				c.recordAssignedText(command.Into[0], command)
			}
		case *ast.Block:
			c.frame.program.EnterScope()
			outerDeclarations := c.declarations
			c.checkCommands(command.Statements...)
			c.declarations = outerDeclarations
			c.frame.program.LeaveScope()
		case *ast.DeclareVariables:
			c.checkQueries(command.Default)
			c.declareVariables(command.Type, command.Names...)
			for _, name := range command.Names {
				c.recordAssignedText(ast.Variable{Scope: ast.ScopeBare, Name: name}, command.Default)
			}
		case *ast.DeclareCursor:
			c.checkQueries(command.Query)
			c.declarations = append(c.declarations, command)
		case *ast.DeclareHandler:
			c.checkCommands(command.Body)
			c.declarations = append(c.declarations, command)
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
			c.checkPreparedTexts(command.Text)
		case *ast.DDL:
			if !c.skipsDDL {
				c.checkDDL(command)
			}
		case *ast.GetDiagnostics:
			c.checkQueries(command.ConditionNumber)
			c.checkSupport(func() error { return validateDiagnosticsItems(command) })
		case *ast.Signal:
			for _, item := range command.Items {
				c.checkQueries(item.Value)
			}
		case *ast.Savepoint:
			if c.isInStatement {
				c.checkSupport(func() error { return errSavepointInStatement })
			}
		case *ast.Explain:
			c.checkSupport(func() error { return validateExplain(command) })
			c.checkQueries(command.Query)
		case *ast.Show:
			c.checkSupport(func() error { return c.planShow(command) })
		case *ast.ShowCreate:
			c.checkSupport(func() error { return c.session.executeShowCreate(c.ctx, &frame{writer: discardedResults{}}, command) })
		case *ast.ProcedureCall:
			for _, argument := range command.Arguments {
				c.checkQueries(argument.Value)
			}
			c.checkCalledProcedure(command)
		case *ast.Set:
			for _, assignment := range command.Assignments {
				c.checkAssignment(assignment)
			}
		}
	}
}

func (c *commandChecker) planShow(show *ast.Show) error {
	if effects.ReadsDiagnostics(show) {
		return c.session.showConditions(&frame{writer: discardedResults{}}, show)
	}
	query, _ := systemtable.FindShowQuery(show.Kind)
	listing, err := query.Build(show, cmp.Or(show.Object.Database, c.session.database))
	if err == nil {
		_, err = c.session.getPlan(c.ctx, &c.frame, listing)
	}
	return err
}

// checkAssignment also validates a value that is one literal or word, whose evaluation can have no effect. For any other, it validates the variable.
func (c *commandChecker) checkAssignment(assignment ast.Assignment) {
	c.recordAssignedText(assignment.Variable, assignment.Value)
	if assignment.Word == "" && assignment.Value != nil && (assignment.Value.TokenCount > 1 || strings.Contains(assignment.Value.Text, "(")) {
		c.checkQueries(assignment.Value)
		assignment.Word, assignment.Value = "DEFAULT", nil
	}
	c.checkSupport(func() error {
		_, err := c.session.prepareAssignment(c.ctx, &c.frame, assignment)
		return err
	})
	if definition := sysvar.Lookup(assignment.Name); definition != nil && assignment.Scope == ast.ScopeGlobal {
		c.checkSupport(func() error { return sessionvar.ValidateGlobal(definition) })
	}
}
