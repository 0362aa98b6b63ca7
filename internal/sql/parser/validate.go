package parser

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/lexer"
)

// declaredName is a name in one of a program's namespaces.
type declaredName struct{ namespace, name string }

// Environment makes the checks of a program that depend on the server. Each method returns MySQL's error.
type Environment interface {
	CheckType(text string) error
	CheckSystemVariable(name string) error
	// CheckQuery checks what MySQL checks without opening a table.
	CheckQuery(query *ast.Query) error
	// CheckDDL checks the syntax of statement.
	CheckDDL(statement *ast.DDL) error
}

// validator makes the checks that MySQL makes when a program is created. A MySQL replica stops at a program that fails them.
type validator struct {
	environment                          Environment
	isFunction, allowsResults, hasReturn bool
	// visible holds the declarations in scope. Those from blockStart on belong to the innermost block.
	visible    []declaredName
	blockStart int
	// values holds the value of each condition and the type of each variable in scope.
	values map[declaredName]string
	err    error
}

// ValidateProgram checks the names and the placement of statements in a program.
func ValidateProgram(p *ast.Program, environment Environment) error {
	v := validator{environment: environment, values: map[declaredName]string{}, isFunction: p.ReturnType != "", allowsResults: p.AllowsResults}
	v.record(p.ReservedNameError)
	for _, parameter := range p.Parameters {
		v.declare("variable", parameter.Name, sqlerror.RoutineDuplicateParameter)
		v.values[declaredName{"variable", parameter.Name}] = parameter.Type
		v.record(environment.CheckType(parameter.Type))
	}
	v.check(p.Body)
	v.failIf(v.isFunction && !v.hasReturn, sqlerror.RoutineNoReturn, "No RETURN found in FUNCTION%s", "")
	return v.err
}

func (v *validator) record(err error) { v.err = cmp.Or(v.err, err) }

// checkQueries ignores nil.
func (v *validator) checkQueries(queries ...*ast.Query) {
	for _, query := range queries {
		if query != nil {
			v.record(v.environment.CheckQuery(query))
			v.checkTargets(query.Into)
			v.checkLimits(query)
			v.checkDefaults(query)
		}
	}
}

func (v *validator) checkTargets(targets []ast.Variable) {
	for _, target := range targets {
		v.failIf(target.Scope == ast.ScopeBare && (target.Qualifier != "" || !v.isVisible("variable", target.Name)), sqlerror.RoutineUndeclaredVariable, "Undeclared variable: %s", target.Name)
	}
}

var limitTypes = strings.Fields("tinyint smallint mediumint middleint int integer bigint int1 int2 int3 int4 int8 bool boolean")

// checkLimits checks the variables in the LIMIT clauses of query.
func (v *validator) checkLimits(query *ast.Query) {
	ast.Walk(query.Tree, func(node ast.Node) bool {
		if limit, isLimit := node.(*ast.Limit); isLimit {
			for _, value := range []ast.Expression{limit.Count, limit.Offset} {
				if name, isName := value.(*ast.ColumnName); isName {
					v.checkTargets([]ast.Variable{{Name: strings.ToLower(name.Name)}})
					typeName := lexer.NewCursor(v.values[declaredName{"variable", strings.ToLower(name.Name)}], lexer.Mode{})
					v.failIf(!typeName.IsAt(limitTypes...), sqlerror.ParseError, "The variable %s in the LIMIT clause is not an integer", name.Name)
				}
			}
		}
		return true
	})
}

func (v *validator) checkDefaults(query *ast.Query) {
	ast.Walk(query.Tree, func(node ast.Node) bool {
		if call, isDefault := node.(*ast.Default); isDefault && call.Column != nil && call.Column.Table.Name == "" {
			v.failIf(v.isVisible("variable", strings.ToLower(call.Column.Name)), sqlerror.WrongColumnName, "Incorrect column name '%s'", call.Column.Name)
		}
		return true
	})
}

func (v *validator) checkAssignment(assignment ast.Assignment) {
	v.checkQueries(assignment.Value)
	switch isLocal := assignment.Scope == ast.ScopeBare && v.isVisible("variable", assignment.Name); {
	case isLocal:
		v.failIf(strings.EqualFold(assignment.Word, "default"), sqlerror.ParseError, "You have an error in your SQL syntax near '%s'", assignment.Word)
	case assignment.Scope != ast.ScopeUser && assignment.Qualifier != "new" && assignment.Qualifier != "old":
		v.record(v.environment.CheckSystemVariable(assignment.Name))
		v.failIf(assignment.Name == "autocommit" && !v.allowsResults, sqlerror.RoutineCannotSetAutocommit, "Not allowed to set %s from a stored function or trigger", assignment.Name)
	}
}

func (v *validator) checkDDL(statement *ast.DDL) {
	v.checkCommit(!statement.IsTemporary)
	c := lexer.NewCursor(statement.Text, lexer.Mode{})
	v.failIf(statement.Program != nil && statement.Program.IsEvent, sqlerror.EventRecursionForbidden, "Recursion of %s DDL statements is forbidden when body is present", "EVENT")
	v.failIf(statement.Program != nil, sqlerror.RoutineNoRecursiveCreate, "Can't create a %s from within another stored routine", "stored program")
	v.failIf(c.Peek().Is("procedure") || c.Peek().Is("function"), sqlerror.RoutineNoDropRoutine, "Can't drop or alter a %s from within another stored routine", "routine")
	v.failIf(c.Accept("alter", "view"), sqlerror.RoutineBadStatement, "%s is not allowed in stored procedures", "ALTER VIEW")
	v.record(v.environment.CheckDDL(statement))
}

func (v *validator) failIf(condition bool, number uint16, format, name string) {
	if condition && v.err == nil {
		v.err = sqlerror.New(number, format, name)
	}
}

func (v *validator) declare(namespace, name string, duplicateNumber uint16) {
	v.failIf(slices.Contains(v.visible[v.blockStart:], declaredName{namespace, name}), duplicateNumber, "Duplicate "+namespace+": %s", name)
	v.visible = append(v.visible, declaredName{namespace, name})
}

func (v *validator) isVisible(namespace, name string) bool {
	return slices.Contains(v.visible, declaredName{namespace, name})
}

// checkScope checks statements in a new scope, in which labels are visible.
func (v *validator) checkScope(statements []ast.Command, labels ...declaredName) {
	visible, blockStart, values := v.visible, v.blockStart, maps.Clone(v.values)
	if len(labels) > 0 && labels[0].name != "" {
		v.failIf(slices.Contains(visible, labels[0]), sqlerror.RoutineLabelRedefine, "Redefining label %s", labels[0].name)
	}
	v.visible = append(slices.Clip(visible), labels...)
	v.blockStart = len(v.visible)
	// Variables and conditions come first, then cursors, handlers, and other statements.
	previousRank := 0
	for _, statement := range statements {
		rank := 3
		switch statement.(type) {
		case *ast.DeclareVariables, *ast.DeclareCondition:
			rank = 0
		case *ast.DeclareCursor:
			rank = 1
		case *ast.DeclareHandler:
			rank = 2
		}
		v.failIf(rank < previousRank, []uint16{0, sqlerror.RoutineVariableOrConditionAfterCursorOrHandler, sqlerror.RoutineCursorAfterHandler - uint16(1-min(rank, 1)), sqlerror.ParseError}[previousRank], "Declaration out of order%s", "")
		previousRank = rank
		v.check(statement)
	}
	v.visible, v.blockStart, v.values = visible, blockStart, values
}

func (v *validator) checkCondition(condition ast.Condition) {
	v.failIf(condition.Name != "" && !v.isVisible("condition", condition.Name), sqlerror.RoutineConditionMismatch, "Undefined CONDITION: %s", condition.Name)
}

func (v *validator) checkResultSet(returnsRows bool) {
	v.failIf(returnsRows && !v.allowsResults, sqlerror.RoutineNoResultSet, "Not allowed to return a result set from a %s", "function or trigger")
}

func (v *validator) checkCommit(commits bool) {
	v.failIf(commits && !v.allowsResults, sqlerror.CommitNotAllowedInStoredFunctionOrTrigger, "Explicit or implicit commit is not allowed in %s.", "stored function or trigger")
}

func (v *validator) check(statement ast.Command) {
	switch statement := statement.(type) {
	case *ast.Block:
		v.checkScope(statement.Statements, declaredName{"label", statement.Label})
	case *ast.Loop:
		v.checkQueries(statement.While, statement.Until)
		v.checkScope(statement.Statements, declaredName{"label", statement.Label}, declaredName{"loop", statement.Label})
	case *ast.Conditional:
		v.checkQueries(statement.Operand)
		for _, branch := range statement.Branches {
			v.checkQueries(branch.Condition)
			v.checkScope(branch.Statements)
		}
	case *ast.DeclareVariables:
		v.record(v.environment.CheckType(statement.Type))
		v.checkQueries(statement.Default)
		for _, name := range statement.Names {
			v.declare("variable", name, sqlerror.RoutineDuplicateVariable)
			v.values[declaredName{"variable", name}] = statement.Type
		}
	case *ast.DeclareCondition:
		v.values[declaredName{"condition", statement.Name}] = fmt.Sprint(statement.Condition)
		if v.declare("condition", statement.Name, sqlerror.RoutineDuplicateCondition); statement.Condition.SQLState != "" {
			v.visible = append(v.visible, declaredName{"sqlstate", statement.Name})
		}
	case *ast.DeclareCursor:
		v.declare("cursor", statement.Name, sqlerror.RoutineDuplicateCursor)
		v.failIf(statement.Query.Into != nil, sqlerror.RoutineBadCursorSelect, "Cursor SELECT must not have %s", "INTO")
		v.failIf(statement.Query.Writes, sqlerror.ParseError, "You have an error in your SQL syntax near '%.40s'", statement.Query.Text)
		v.checkQueries(statement.Query)
	case *ast.DeclareHandler:
		for _, condition := range statement.Conditions {
			v.checkCondition(condition)
			v.declare("handler", cmp.Or(v.values[declaredName{"condition", condition.Name}], fmt.Sprint(condition)), sqlerror.RoutineDuplicateHandler)
		}
		// A handler sees no label outside its body.
		visible := v.visible
		v.visible = slices.DeleteFunc(slices.Clone(visible), func(d declaredName) bool { return d.namespace == "label" || d.namespace == "loop" })
		v.checkScope([]ast.Command{statement.Body})
		v.visible = visible
	case *ast.CursorOperation:
		v.failIf(!v.isVisible("cursor", statement.Name), sqlerror.RoutineCursorMismatch, "Undefined CURSOR: %s", statement.Name)
		v.checkTargets(statement.Into)
	case *ast.GetDiagnostics:
		v.checkTargets(statement.Targets)
	case *ast.Set:
		for _, assignment := range statement.Assignments {
			v.checkAssignment(assignment)
		}
	case *ast.ProcedureCall:
		for _, argument := range statement.Arguments {
			v.checkQueries(argument.Value)
		}
	case *ast.Flush:
		v.failIf(!v.allowsResults, sqlerror.StatementNotAllowedInStoredFunctionOrTrigger, "%s is not allowed in stored function or trigger", "FLUSH")
	case *ast.Jump:
		v.failIf(!v.isVisible("label", statement.Label) || statement.Iterates && !v.isVisible("loop", statement.Label),
			sqlerror.RoutineLabelMismatch, "LEAVE or ITERATE with no matching label: %s", statement.Label)
	case *ast.Signal:
		v.checkCondition(statement.Condition)
		v.failIf(statement.Condition.Name != "" && !v.isVisible("sqlstate", statement.Condition.Name),
			sqlerror.SignalBadConditionType, "SIGNAL/RESIGNAL can only use a CONDITION defined with SQLSTATE%s", "")
	case *ast.Return:
		v.hasReturn = true
		v.checkQueries(statement.Value)
		v.failIf(!v.isFunction, sqlerror.RoutineBadReturn, "RETURN is only allowed in a FUNCTION%s", "")
	case *ast.Query:
		v.checkQueries(statement)
		_, isLoad := statement.Tree.(*ast.Load)
		v.failIf(isLoad, sqlerror.RoutineBadStatement, "%s is not allowed in stored procedures", "LOAD DATA")
		v.checkResultSet(!statement.Writes && statement.Into == nil && !statement.DiscardsRows)
	case *ast.Maintenance:
		v.failIf(statement.Operation == "check", sqlerror.RoutineBadStatement, "%s is not allowed in stored procedures", "CHECK")
		v.checkResultSet(true)
	case *ast.Show, *ast.ShowCreate, *ast.Explain:
		v.checkResultSet(true)
	case *ast.Begin, *ast.EndTransaction:
		v.checkCommit(true)
	case *ast.DDL:
		v.checkDDL(statement)
	case *ast.Prepare, *ast.Execute, *ast.Deallocate:
		v.failIf(!v.allowsResults, sqlerror.StatementNotAllowedInStoredFunctionOrTrigger, "%s is not allowed in stored function or trigger", "Dynamic SQL")
	case *ast.Use:
		v.failIf(true, sqlerror.RoutineBadStatement, "%s is not allowed in stored procedures", "USE")
	case *ast.LockTables, *ast.UnlockTables:
		v.failIf(true, sqlerror.RoutineBadStatement, "%s is not allowed in stored procedures", "LOCK")
	}
}
