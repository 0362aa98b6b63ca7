package engine

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/program"
)

func (s *Session) newDDLSession(ctx *expression.Context) ddl.Session {
	serverCollation, _ := catalog.LookupCollation(s.variables.GetText("collation_server"))
	var clockTime time.Time
	if !s.settings.FixedTime.IsZero() {
		clockTime = time.Now()
	}
	return ddl.Session{
		Database: s.database, SQLMode: s.settings.SQLMode, NameCase: s.GetNameCase(),
		StatementSettings: catalog.StatementSettings{
			Collation: s.values.Collation, ServerCollation: serverCollation,
			DisableForeignKeyChecks: !s.settings.Writes.ForeignKeyChecks, LegacyTimestampDefaults: s.variables.GetNumber("explicit_defaults_for_timestamp") == 0,
			AutoIncrementIncrement: uint16(s.settings.Writes.AutoIncrementIncrement), AutoIncrementOffset: uint16(s.settings.Writes.AutoIncrementOffset),
		},
		TimeZone: s.values.TimeZone, TimeZoneName: s.variables.GetText("time_zone"), Time: ctx.Now, ClockTime: clockTime, User: s.account.User, Host: s.account.Host,
		DivisionScaleIncrement: new(s.values.DivisionScaleIncrement), OverridesDivisionScale: s.overridesGlobal(ctx, "div_precision_increment"),
		DefaultWeekFormat: s.values.DefaultWeekFormat, OverridesWeekFormat: s.overridesGlobal(ctx, "default_week_format"),
		BlockEncryptionMode: s.values.BlockEncryptionMode, OverridesEncryptionMode: s.overridesGlobal(ctx, "block_encryption_mode"),
		MaxPacketSize: s.engine.GetGlobalNumber("max_allowed_packet"), RunningSchedule: s.runningSchedule,
	}
}

// overridesGlobal reports whether the session's value of a variable differs from the global one.
func (s *Session) overridesGlobal(ctx *expression.Context, name string) bool {
	global, globalErr := s.ReadVariable(ctx, name, true)
	own, err := s.ReadVariable(ctx, name, false)
	return cmp.Or(globalErr, err) != nil || fmt.Sprint(global) != fmt.Sprint(own)
}

// FindDDLTarget returns the first table that statement changes, if it is DDL on tables.
func (s *Session) FindDDLTarget(statement *Statement) (target ddl.Name, isFound bool) {
	command, isDDL := s.resolveExecute(statement).command.(*ast.DDL)
	if !isDDL {
		return target, false
	}
	classification, err := ddl.Classify(ddl.Session{Database: s.database, SQLMode: s.settings.SQLMode, NameCase: s.GetNameCase()}, command.Text)
	if err != nil || !classification.NamesTables() || len(classification.Targets) == 0 {
		return target, false
	}
	return classification.Targets[0], true
}

// ExcludeGlobalReadLock waits for FLUSH TABLES WITH READ LOCK and excludes it until release, for a commit outside the engine.
func (s *Session) ExcludeGlobalReadLock(ctx context.Context) (release func(), err error) {
	return s.locks.LockForSchemaChange(ctx, nil, s.settings.MetadataLockTimeout)
}

// bindDefinitionQuery binds a query that a DDL statement contains. program may be nil.
func (s *Session) bindDefinitionQuery(ctx *expression.Context, call *program.Invocation, text string) (bound *binder.Statement, sources querySources, err error) {
	query, err := parser.ParseQuery(text, s.getSyntaxMode())
	if err != nil {
		return nil, sources, err
	}
	if query.ParameterCount > 0 {
		return nil, sources, sqlerror.NewUnsupported("placeholders in DDL")
	}
	err = s.runWithoutTransaction(ctx, func() error {
		target := &queryPlan{query: query}
		if bound, err = s.bindQuery(ctx, call, target, query.Tree); err != nil {
			return err
		}
		sources = querySources{references: bound.References, objects: target.objects}
		return s.checkQueryPrivileges(bound)
	})
	return bound, sources, err
}

// querySources are the definitions from which the columns of a bound query derive.
type querySources struct {
	references []*binder.Reference
	objects    []*catalog.Object
}

// areOutdatedIn reports whether schema has another definition for one of the names.
func (q *querySources) areOutdatedIn(schema *catalog.Catalog) bool {
	return slices.ContainsFunc(q.references, func(reference *binder.Reference) bool {
		table := reference.Table
		if table == nil || table.IsTemporary() {
			return false
		}
		current := schema.Table(table.Database, table.Name)
		return current == nil || current.ID != table.ID || current.Version != table.Version
	}) || slices.ContainsFunc(q.objects, func(object *catalog.Object) bool {
		return !reflect.DeepEqual(object, schema.Object(object.Kind, object.Database, object.Name))
	})
}

// validateViews binds each new view with the privileges of the session.
func (s *Session) validateViews(ctx *expression.Context, change *catalog.Change) error {
	for _, view := range change.PutObjects {
		// ALTER VIEW without DEFINER keeps the earlier one.
		if err := s.checkAccess(func(access *accounts.Access) error {
			return s.privileges.set.CheckDefiner(access, accounts.GetDefiner(view))
		}); err != nil {
			return err
		}
		bound, _, err := s.bindDefinitionQuery(ctx, nil, view.Body)
		if err != nil {
			return err
		}
		for _, reference := range bound.References {
			if reference.Table != nil && reference.Table.IsTemporary() {
				return newTemporaryTableInViewError(reference.Name)
			}
		}
		for _, uses := range listRoutineUses(bound.Query) {
			if uses.TemporaryTable != "" {
				return newTemporaryTableInViewError(uses.TemporaryTable)
			}
		}
		if err := binder.CheckViewColumns(view, bound.Columns); err != nil {
			return err
		}
	}
	return nil
}

func newTemporaryTableInViewError(name string) error {
	return sqlerror.New(sqlerror.ViewSelectTemporaryTable, "View's SELECT refers to a temporary table '%s'", name)
}

// defineSelectColumns returns the columns that a table gets from a query, and sets f.selectSources.
func (s *Session) defineSelectColumns(ctx *expression.Context, f *frame, statement *ddl.Classification) ([]catalog.Column, error) {
	bound, sources, err := s.bindDefinitionQuery(ctx, f.program, statement.Select)
	if err != nil {
		return nil, err
	}
	f.selectSources = &sources
	if err := cmp.Or(bound.DeferredError, binder.CheckColumnNames(bound.Columns)); err != nil {
		return nil, err
	}
	if name := findWrittenTable(bound.Query); name != "" && !statement.IsConditional { // IF NOT EXISTS may skip the query.
		return nil, sqlerror.New(sqlerror.CannotUpdateTableInCreateTableSelect, "Can't update table %s while a table is being created.", name)
	}
	return s.defineColumns(bound.Columns)
}

func (s *Session) insertSelectedRows(ctx *expression.Context, f *frame, table *catalog.Table, columns []catalog.Column, query string) (Result, error) {
	names := make([]string, len(columns))
	for i := range columns {
		names[i] = columns[i].Name
	}
	defer func(original int64) { s.counters.FoundRows = original }(s.counters.FoundRows)
	text := fmt.Sprintf("INSERT INTO %s (%s) %s", table.QualifiedName(), catalog.JoinIdentifiers(names, ", "), query)
	return s.executeTextInFrame(ctx, &frame{writer: f.writer, program: f.program, selectSources: f.selectSources}, text)
}

// executeText runs a statement that the engine has composed.
func (s *Session) executeText(ctx *expression.Context, f *frame, text string) (Result, error) {
	return s.executeTextInFrame(ctx, &frame{writer: f.writer}, text)
}

// executeTextInFrame is executeText for a statement that runs in f itself.
func (s *Session) executeTextInFrame(ctx *expression.Context, f *frame, text string) (Result, error) {
	statement, remainder, err := s.parse(text)
	if err == nil && (remainder != "" || statement.ParameterCount > 0) {
		err = sqlerror.NewUnsupported("placeholders in this statement")
	}
	if err != nil {
		return Result{}, err
	}
	return s.executeCommand(ctx, f, statement.command)
}
