package syntax

import (
	"slices"

	"github.com/transload/transload/internal/sqlerror"
	"github.com/transload/transload/internal/sqllexer"
)

// declaredName is a name in one of a program's namespaces.
type declaredName struct{ namespace, name string }

// validator makes the checks that MySQL makes when a program is created. A MySQL replica stops at a program that fails them.
type validator struct {
	isFunction, allowsResults, hasReturn bool
	// visible holds the declarations in scope. Those from blockStart on belong to the innermost block.
	visible    []declaredName
	blockStart int
	err        error
}

// Validate checks the names and the placement of statements in a program.
func (p *Program) Validate() error {
	v := validator{isFunction: p.ReturnType != "", allowsResults: p.allowsResults}
	for _, parameter := range p.Parameters {
		v.declare("variable", parameter.Name, 1330)
	}
	v.check(p.Body)
	v.failIf(v.isFunction && !v.hasReturn, 1320, "No RETURN found in FUNCTION%s", "")
	return v.err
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
func (v *validator) checkScope(statements []Command, labels ...declaredName) {
	visible, blockStart := v.visible, v.blockStart
	v.visible = append(slices.Clip(visible), labels...)
	v.blockStart = len(v.visible)
	// Variables and conditions come first, then cursors, handlers, and other statements.
	previousRank := 0
	for _, statement := range statements {
		rank := 3
		switch statement.(type) {
		case *DeclareVariables, *DeclareCondition:
			rank = 0
		case *DeclareCursor:
			rank = 1
		case *DeclareHandler:
			rank = 2
		}
		v.failIf(rank < previousRank, []uint16{0, 1337, 1338 - uint16(1-min(rank, 1)), sqlerror.ParseError}[previousRank], "Declaration out of order%s", "")
		previousRank = rank
		v.check(statement)
	}
	v.visible, v.blockStart = visible, blockStart
}

func (v *validator) checkCondition(condition Condition) {
	v.failIf(condition.Name != "" && !v.isVisible("condition", condition.Name), 1319, "Undefined CONDITION: %s", condition.Name)
}

func (v *validator) checkResultSet(returnsRows bool) {
	v.failIf(returnsRows && !v.allowsResults, 1415, "Not allowed to return a result set from a %s", "function or trigger")
}

func (v *validator) checkCommit(commits bool) {
	v.failIf(commits && !v.allowsResults, 1422, "Explicit or implicit commit is not allowed in %s.", "stored function or trigger")
}

func (v *validator) check(statement Command) {
	switch statement := statement.(type) {
	case *Block:
		v.checkScope(statement.Statements, declaredName{"label", statement.Label})
	case *Loop:
		v.checkScope(statement.Statements, declaredName{"label", statement.Label}, declaredName{"loop", statement.Label})
	case *Conditional:
		for _, branch := range statement.Branches {
			v.checkScope(branch.Statements)
		}
	case *DeclareVariables:
		for _, name := range statement.Names {
			v.declare("variable", name, 1331)
		}
	case *DeclareCondition:
		if v.declare("condition", statement.Name, 1332); statement.Condition.SQLState != "" {
			v.visible = append(v.visible, declaredName{"sqlstate", statement.Name})
		}
	case *DeclareCursor:
		v.declare("cursor", statement.Name, 1333)
	case *DeclareHandler:
		for _, condition := range statement.Conditions {
			v.checkCondition(condition)
		}
		v.check(statement.Body)
	case *CursorOperation:
		v.failIf(!v.isVisible("cursor", statement.Name), 1324, "Undefined CURSOR: %s", statement.Name)
	case *Jump:
		v.failIf(!v.isVisible("label", statement.Label) || statement.Iterates && !v.isVisible("loop", statement.Label),
			1308, "LEAVE or ITERATE with no matching label: %s", statement.Label)
	case *Signal:
		v.checkCondition(statement.Condition)
		v.failIf(statement.Condition.Name != "" && !v.isVisible("sqlstate", statement.Condition.Name),
			1646, "SIGNAL/RESIGNAL can only use a CONDITION defined with SQLSTATE%s", "")
	case *Return:
		v.hasReturn = true
		v.failIf(!v.isFunction, 1313, "RETURN is only allowed in a FUNCTION%s", "")
	case *Query:
		v.checkResultSet(!statement.Writes && statement.Into == nil && !statement.DiscardsRows)
	case *Show, *ShowCreate, *Explain, *Maintenance:
		v.checkResultSet(true)
	case *Begin, *EndTransaction:
		v.checkCommit(true)
	case *DDL:
		c := sqllexer.NewCursor(statement.Text, sqllexer.Mode{})
		v.checkCommit(!c.Peek().Is("temporary"))
	case *Prepare, *Execute, *Deallocate:
		v.failIf(!v.allowsResults, 1336, "%s is not allowed in stored function or trigger", "Dynamic SQL")
	case *Use:
		v.failIf(true, 1314, "%s is not allowed in stored procedures", "USE")
	case *LockTables, *UnlockTables:
		v.failIf(true, 1314, "%s is not allowed in stored procedures", "LOCK")
	}
}
