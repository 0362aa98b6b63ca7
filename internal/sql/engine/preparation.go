package engine

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Preparation holds the session settings that a prepared statement keeps from the time of its PREPARE.
type Preparation struct{ SQLMode, Database string }

// GetPreparation returns the settings that a statement would keep if it were prepared now.
func (s *Session) GetPreparation() Preparation {
	return Preparation{SQLMode: s.settings.SQLMode, Database: s.database}
}

// EnterPreparation makes Parse and newHandle use the settings of preparation. The session must not execute a statement
// until restore is called.
func (s *Session) EnterPreparation(preparation Preparation) (restore func()) {
	settings, database := s.settings, s.database
	s.settings.SQLMode, s.settings.SyntaxMode, s.database = preparation.SQLMode, parser.ParseMode(preparation.SQLMode, s.GetNameCase()), preparation.Database
	return func() { s.settings, s.database = settings, database }
}

// newHandle returns the statement for one PREPARE. Handles share their plans, but not the types of earlier parameters.
func (s *Session) newHandle(statement *Statement) *Statement {
	handle := *statement
	handle.history, handle.database, handle.collation = &expression.ParameterHistory{}, s.database, s.values.Collation
	return &handle
}

// Binding is what a handle keeps from the binding of its text: the collation of its literals, and the views that it named.
type Binding struct {
	Collation catalog.Collation
	ViewNames []ddl.Name
}

// GetBinding returns the binding of a handle.
func (s *Statement) GetBinding() Binding { return Binding{s.collation, s.viewNames} }

// SetBinding gives a handle the binding that its text had on another node.
func (s *Statement) SetBinding(binding Binding) {
	s.collation, s.viewNames = binding.Collation, binding.ViewNames
}

// ExportHistory encodes the types that the parameters of a handle have had or, if it has none, those of its user variables at PREPARE.
func (s *Statement) ExportHistory() []byte {
	if s.preparedTypes != nil {
		return s.preparedTypes.encode()
	}
	return s.history.Encode()
}

// ImportHistory gives a handle the result of ExportHistory on another node.
func (s *Statement) ImportHistory(encoded []byte) (err error) {
	if s.ParameterCount == 0 {
		s.preparedTypes, err = decodePreparedTypes(encoded)
		return err
	}
	return s.history.Decode(encoded, s.ParameterCount)
}

// prepareQuery reports the errors that MySQL finds when it prepares query, the command of statement. It returns the result columns.
func (s *Session) prepareQuery(ctx *expression.Context, statement *Statement, query *ast.Query) (columns []binder.Column, err error) {
	isReadOnly := s.isReadOnly()
	err = s.runWithoutTransaction(ctx, func() error {
		described := newDescribedPlan(query, sqlvalue.TypeNull)
		bound, err := s.bindDescribedPlan(ctx, described)
		if columns = bound.Columns; statement.history != nil {
			statement.viewNames = listViewNames(bound.References)
			if !s.isInternalStatement { // The proxy repeats a PREPARE after a move, when the variables may have other types.
				s.recordPreparedTypes(query, statement)
			}
			if err == nil && query.ParameterCount > 0 && statement.command == query {
				statement.ParameterTypes = s.deriveParameterTypes(ctx, query, bound)
			}
		}
		if _, isExplain := statement.command.(*ast.Explain); isReadOnly && (listsStoredTableForWrite(query.GetTree(), bound, isExplain) ||
			len(described.objects) > 0 && s.writesStoredTable(s.findProgramUses(described, query.GetTree()))) {
			return cmp.Or(err, error(txn.ErrReadOnly))
		}
		return cmp.Or(err, bound.DeferredError)
	})
	return columns, err
}

// listsStoredTableForWrite follows MySQL, which opens each table and view that a joined UPDATE lists for writing. EXPLAIN ignores FOR UPDATE.
func listsStoredTableForWrite(tree ast.Statement, bound *binder.Statement, isExplain bool) bool {
	update, isUpdate := tree.(*ast.Update)
	isJoinedUpdate := isUpdate && !mayReadSnapshot(update)
	return slices.ContainsFunc(bound.References, func(reference *binder.Reference) bool {
		isListed := isJoinedUpdate && reference.IsListedInChange
		return reference.View != nil && isListed || reference.Table != nil && !reference.Table.IsTemporary() &&
			(reference.IsTarget || reference.IsDestination || reference.IsLockedForUpdate && !isExplain || isListed)
	})
}

func (s *Session) writesStoredTable(uses programUses) bool {
	return slices.ContainsFunc(uses.writtenTables, func(table *catalog.Table) bool {
		return s.locks.FindTemporaryDefinition(table.Database, table.Name) == nil
	})
}

// prepareSet is prepareQuery for the values of the user variables in set.
func (s *Session) prepareSet(ctx *expression.Context, statement *Statement, set *ast.Set) error {
	for _, assignment := range set.Assignments {
		if assignment.Scope == ast.ScopeUser && assignment.Value != nil {
			if _, err := s.prepareQuery(ctx, statement, assignment.Value); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepareDDL reports the errors in the syntax of statement, and those in the query of a new view or table.
func (s *Session) prepareDDL(ctx *expression.Context, statement *ast.DDL) error {
	classification, err := ddl.Classify(s.newDDLSession(ctx), statement.Text)
	if err == nil && classification.Object == ddl.ObjectTable {
		err = s.newDDLExecutor(&frame{}).FindParserError(ctx, s.newDDLSession(ctx), statement.Text)
	}
	if err != nil || classification.Select == "" {
		return err
	}
	bound, _, err := s.bindDefinitionQuery(ctx, nil, classification.Select)
	if err != nil {
		return err
	}
	return bound.DeferredError
}

// executeStatement runs a handle with the default database and the collation that were in effect when it was prepared.
func (s *Session) executeStatement(ctx *expression.Context, f *frame, statement *Statement) (Result, error) {
	if _, isUse := statement.command.(*ast.Use); statement.history != nil && statement.database != s.database && !isUse {
		defer func(database string) { s.database = database }(s.database)
		s.database = statement.database
	}
	if slices.ContainsFunc(statement.viewNames, s.isTemporaryTable) { // MySQL still reads the view.
		return Result{}, sqlerror.NewUnsupported("a prepared statement after a temporary table has hidden one of its views; prepare it again")
	}
	if _, isQuery := statement.command.(*ast.Query); isQuery && statement.collation != 0 && statement.collation != s.values.Collation {
		if s.values.DerivesParameterTypes() {
			replaceParameterCollation(f.parameters, s.values.Collation, statement.collation)
		}
		s.values.Collation = statement.collation
		defer s.refreshSettings()
	}
	if statement.preparedTypes != nil {
		defer func(outer *preparedTypes) { s.variableTypes.prepared = outer }(s.variableTypes.prepared)
		s.variableTypes.prepared = statement.preparedTypes
	}
	if err := s.checkSubqueryPlacement(ctx, statement); err != nil {
		return Result{}, err
	}
	return s.executeCommand(ctx, f, statement.command)
}

// replaceParameterCollation gives text parameters the collation of their PREPARE, which the statement's literals have too.
// It converts no character set, because the prepared one may lack characters that the parameter's column has.
func replaceParameterCollation(parameters []sqlvalue.Value, current, prepared catalog.Collation) {
	if current.CharsetName() != prepared.CharsetName() {
		return
	}
	for i, parameter := range parameters {
		if parameter.Type.Kind.IsText() && parameter.Type.Collation == current {
			parameters[i].Type = expression.GetTextType(prepared, parameter.Type.Coercibility)
		}
	}
}

var unpreparableDDLPattern = regexp.MustCompile(`(?i)^(ALTER\s+(VIEW|ALGORITHM|DEFINER|SQL)|(ALTER|DROP)\s+(FUNCTION|PROCEDURE|TRIGGER|EVENT))\b`)

// isPreparable reports whether MySQL's PREPARE accepts command.
func isPreparable(command ast.Command) bool {
	switch command := command.(type) {
	case *ast.Prepare, *ast.Execute, *ast.Deallocate, *ast.Use, *ast.LockTables, *ast.UnlockTables, *ast.Savepoint,
		*ast.Signal, *ast.GetDiagnostics, *ast.Begin:
		return false
	case *ast.DDL:
		return command.Program == nil && !unpreparableDDLPattern.MatchString(command.Text)
	case *ast.Maintenance:
		return command.Operation != "check"
	}
	return true
}

// listViewNames omits the views that only other views refer to.
func listViewNames(references []*binder.Reference) (names []ddl.Name) {
	for _, reference := range references {
		if reference.View != nil && len(reference.EnclosingViews) == 0 {
			names = append(names, ddl.Name{Database: reference.Database, Name: reference.Name})
		}
	}
	return names
}
