package engine

import (
	"cmp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/ddlexec"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// checkProgram plans every statement and expression of a stored program, in all of its branches. With includesCalls, it also finds what
// the called procedures cannot execute for this caller.
func (b definitionBinder) checkProgram(schema *catalog.Catalog, object *catalog.Object, includesCalls bool) error {
	// The program's temporary tables end with this session.
	b = b.session.engine.bindInNewSession(b.ctx.Context, schema)
	defer b.session.Close()
	checker := commandChecker{
		definitionBinder: b, initialCatalog: schema, assignedTexts: map[string][]string{},
		isInStatement: object.Kind == catalog.ObjectFunction || object.Kind == catalog.ObjectTrigger,
	}
	if includesCalls {
		checker.visitedProcedures = map[*catalog.Object]bool{object: true}
	}
	return checker.checkProgramBody(object)
}

func (c *commandChecker) checkProgramBody(object *catalog.Object) error {
	schema := c.session.statement.catalog
	compiled, err := c.session.getProgram(schema, object)
	if err != nil {
		return err
	}
	defer c.session.SetCurrentDatabase(c.session.database)
	defer c.session.setSQLMode(c.session.settings.SQLMode)
	c.session.SetCurrentDatabase(object.Database)
	c.session.setSQLMode(object.SQLMode)
	call := &program.Invocation{Program: compiled}
	if table := schema.Table(object.Database, object.Table); table != nil {
		columnCount := len(table.Columns)
		call.TriggerRow = program.TriggerRow{Table: table, Before: make(rowcodec.Row, columnCount), After: make(rowcodec.Row, columnCount), IsAssigned: make([]bool, columnCount)}
	}
	call.EnterScope()
	c.frame = frame{program: call}
	for _, parameter := range compiled.Parameters {
		c.declareVariables(parameter.Type, parameter.Name)
	}
	c.checkCommands(compiled.Body)
	return c.err
}

// checkCalledProcedure checks a procedure with the temporary tables and the restrictions of its caller. What the procedure cannot
// execute for any caller is reported only for the procedure itself.
func (c *commandChecker) checkCalledProcedure(call *ast.ProcedureCall) {
	object := c.session.statement.catalog.Object(catalog.ObjectProcedure, cmp.Or(call.Procedure.Database, c.session.database), call.Procedure.Name)
	if object == nil || c.visitedProcedures == nil || c.visitedProcedures[object] {
		return
	}
	c.visitedProcedures[object] = true
	callee := *c
	callee.err, callee.declarations = nil, nil
	err := callee.checkProgramBody(object)
	c.checksOnlySupport = callee.checksOnlySupport
	if sqlerror.HasNumber(err, sqlerror.NotSupportedYet) && !sqlerror.HasNumber(c.checkProgram(c.initialCatalog, object, false), sqlerror.NotSupportedYet) {
		c.checkSupport(func() error { return err })
	}
}

// checkDDL plans statement. It executes one on a temporary table, without rows, so that the later statements bind.
func (c *commandChecker) checkDDL(statement *ast.DDL) {
	s := c.session
	session := s.newDDLSession(c.ctx)
	classification, err := ddlexec.Classify(session, statement.Text)
	if c.runCheck(func() error { return err }); err != nil {
		return
	}
	if classification.Select != "" {
		c.checkText(classification.Select)
	}
	c.checksOnlySupport = true
	createsTable := classification.Action == ddl.ActionCreate && classification.Object == ddl.ObjectTable
	c.checkSupport(func() (err error) {
		if classification.Select != "" && classification.Object == ddl.ObjectTable {
			if session.SelectColumns, err = s.defineSelectColumns(c.ctx, &c.frame, &classification); err != nil {
				return err
			}
		}
		executor := s.newDDLExecutor(&c.frame)
		if session.IsTemporary = executor.ChangesTemporaryTables(&classification); session.IsTemporary {
			_, err = executor.ChangeTemporaryTable(c.ctx, session, statement.Text, &classification)
		} else if createsTable {
			err = c.defineTable(session, statement.Text)
		} else if classification.NamesTables() || classification.Object == ddl.ObjectDatabase {
			_, err = ddl.Plan(s.statement.catalog, session, statement.Text)
		}
		return err
	})
	if createsTable {
		c.recheckDeclarations()
	}
}

// defineTable adds the table of a CREATE TABLE statement to the catalog of the check's session.
func (c *commandChecker) defineTable(session ddl.Session, text string) error {
	planned, err := ddl.Plan(c.session.statement.catalog, session, text)
	if err != nil {
		return err
	}
	schema, err := c.session.statement.catalog.Apply(planned.Change)
	if err == nil {
		c.session.statement.catalog = schema
	}
	return err
}

// recheckDeclarations checks the cursors and handlers in scope, which may use a table that was created after their declaration.
func (c *commandChecker) recheckDeclarations() {
	checker := *c
	checker.err, checker.declarations, checker.skipsDDL, checker.assignedTexts = nil, nil, true, map[string][]string{}
	checker.checkCommands(c.declarations...)
	c.checkSupport(func() error { return checker.err })
}

// checkText checks a statement that a program holds as text. Its placeholders are NULL.
func (c *commandChecker) checkText(text string) {
	statement, _, err := c.session.parse(text)
	if c.checkSupport(func() error { return err }); err == nil {
		defer func(parameters []sqlvalue.Value) { c.frame.parameters = parameters }(c.frame.parameters)
		c.frame.parameters = slices.Repeat([]sqlvalue.Value{nullValue}, statement.ParameterCount)
		c.checksOnlySupport = c.checksOnlySupport || statement.ParameterCount > 0
		c.checkCommands(statement.command)
	}
}
