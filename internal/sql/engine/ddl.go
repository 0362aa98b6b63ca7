package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/sql/replicarules"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

func (s *Session) newDDLSession(ctx *expression.Context) ddl.Session {
	serverCollation, _ := catalog.LookupCollation(s.getText("collation_server"))
	return ddl.Session{
		Database: s.database, SQLMode: s.settings.sqlMode, Collation: s.values.Collation, ServerCollation: serverCollation, NameCase: s.GetNameCase(),
		DisableForeignKeyChecks: !s.settings.writes.ForeignKeyChecks, LegacyTimestampDefaults: s.getNumber("explicit_defaults_for_timestamp") == 0,
		TimeZone: s.values.TimeZone, TimeZoneName: s.getText("time_zone"), Time: ctx.Now, User: s.account.User, Host: s.account.Host,
		AutoIncrementIncrement: s.settings.writes.AutoIncrementIncrement, AutoIncrementOffset: s.settings.writes.AutoIncrementOffset,
		DivisionScaleIncrement: new(s.values.DivisionScaleIncrement), OverridesDivisionScale: s.overridesGlobal(ctx, "div_precision_increment"),
		DefaultWeekFormat: s.values.DefaultWeekFormat, OverridesWeekFormat: s.overridesGlobal(ctx, "default_week_format"),
		BlockEncryptionMode: s.values.BlockEncryptionMode, OverridesEncryptionMode: s.overridesGlobal(ctx, "block_encryption_mode"),
	}
}

// overridesGlobal reports whether the session's value of a variable differs from the global one.
func (s *Session) overridesGlobal(ctx *expression.Context, name string) bool {
	global, globalErr := s.ReadVariable(ctx, name, true)
	own, err := s.ReadVariable(ctx, name, false)
	return cmp.Or(globalErr, err) != nil || fmt.Sprint(global) != fmt.Sprint(own)
}

// classifyDDL is ddl.Classify with an error for a statement of an unsupported kind.
func classifyDDL(session ddl.Session, text string) (ddl.Classification, error) {
	classification, err := ddl.Classify(session, text)
	if err == nil && classification.Action == ddl.ActionNone {
		err = sqlerror.NewUnsupported("%.24s", text)
	}
	return classification, err
}

// FindDDLTarget returns the first table that statement changes, if it is DDL on tables.
func (s *Session) FindDDLTarget(statement *Statement) (target ddl.Name, isFound bool) {
	command, isDDL := s.resolveExecute(statement).command.(*ast.DDL)
	if !isDDL {
		return target, false
	}
	classification, err := ddl.Classify(ddl.Session{Database: s.database, SQLMode: s.settings.sqlMode, NameCase: s.GetNameCase()}, command.Text)
	if err != nil || !classification.NamesTables() || len(classification.Targets) == 0 {
		return target, false
	}
	return classification.Targets[0], true
}

func (s *Session) executeDDL(ctx *expression.Context, f *frame, statement *ast.DDL) (Result, error) {
	session := s.newDDLSession(ctx)
	classification, err := classifyDDL(session, statement.Text)
	switch {
	case err != nil:
		return Result{}, err
	case classification.Object == catalog.ObjectTrigger && slices.ContainsFunc(classification.References, s.isTemporaryTable):
		return Result{}, sqlerror.New(sqlerror.TriggerOnViewOrTemporaryTable, "Trigger's '%s' is view or temporary table", classification.References[0].Name)
	case classification.IsExchange && s.isTemporaryTable(classification.Targets[1]):
		return Result{}, sqlerror.New(sqlerror.PartitionExchangeTemporaryTable, "Table to exchange with partition is temporary: '%s'", classification.Targets[1].Name)
	case classification.Object == catalog.ObjectEvent:
		session.Evaluate = s.newScheduleEvaluator(ctx, f.program)
	case classification.IsLike && s.isTemporaryTable(classification.References[0]):
		session.Template = s.findTemporaryTable(classification.References[0].Database, classification.References[0].Name)
		classification.References = nil
	}
	if s.changesTemporaryTables(&classification) {
		return s.executeTemporaryDDL(ctx, f, session, statement.Text, &classification)
	}
	if s.InTransaction() {
		if err := s.checkColumnDefinitions(session, statement.Text); err != nil {
			return Result{}, err
		}
	}
	if err := s.ImplicitCommit(ctx); err != nil {
		return Result{}, err
	}
	if s.isNextTransactionReadOnly() {
		return Result{}, txn.ErrReadOnly
	}
	if err := s.checkAccess(func(access *accounts.Access) error { return s.checkDDLPrivileges(access, &classification) }); err != nil {
		return Result{}, err
	}
	if classification.Object == ddl.ObjectDatabase && classification.Action == ddl.ActionCreate && classification.IsConditional &&
		classification.Targets[0].Database == "mysql" { // A dump of all databases has this statement.
		expression.Note(ctx, sqlerror.New(sqlerror.DatabaseExists, "Can't create database 'mysql'; database exists"))
		return Result{AffectedRows: 1}, nil
	}
	if statement.Program != nil {
		if err := parser.ValidateProgram(statement.Program, programEnvironment{s, ctx}); err != nil {
			return Result{}, err
		}
	}
	if err := s.checkDDLTableLocks(&classification); err != nil {
		return Result{}, err
	}
	if classification.Object == ddl.ObjectTable && classification.Select != "" {
		return s.createTableFromQuery(ctx, f, session, statement.Text, &classification)
	}
	var changed *ddl.Result
	err = s.runUnderTableLocks(ctx, &classification, func() (err error) {
		changed, err = s.changeSchema(ctx, schemachange.Request{Session: session, SQL: statement.Text}, &classification)
		return err
	})
	if err != nil {
		return Result{}, err
	}
	if s.releaseRenamedTableLocks(&classification); classification.Object != ddl.ObjectDatabase {
		return Result{AffectedRows: changed.CopiedRowCount}, nil
	}
	if classification.Action == ddl.ActionDrop {
		if classification.Targets[0].Database == s.database {
			s.SetCurrentDatabase("")
		}
		return Result{AffectedRows: uint64(len(changed.Change.DropTables))}, nil
	}
	return Result{AffectedRows: 1}, nil
}

func (s *Session) changeSchema(ctx *expression.Context, statement schemachange.Request, classification *ddl.Classification) (*ddl.Result, error) {
	epoch, err := s.engine.config.Pipeline.Epoch()
	if err != nil {
		return nil, err
	}
	if err := s.waitUntilWritable(ctx, epoch, classification.Targets); err != nil {
		return nil, err
	}
	records, err := s.locks.RunCommitHook(epoch)
	if err != nil {
		return nil, err
	}
	if limits, err := replicarules.New(replicaHost{s}, &s.values.Settings).GetSourceLimits(); err != nil {
		return nil, err
	} else if limits != nil {
		statement.Session.CheckTimeZone = limits.CheckTimeZone
	}
	checkSourceSyntax := s.newSourceSyntaxCheck(ctx, epoch, classification.Object)
	request := schemachange.Request{
		Session: statement.Session, SQL: statement.SQL, InsertRows: statement.InsertRows, Evaluator: s.engine.NewEvaluator(), Locks: schemaLocks{s},
		Base: logentry.Transaction{Origin: logentry.OriginClient, Records: records}, IsResumable: true, ConnectionID: s.options.ConnectionID,
		Extend: func(transaction *logentry.Transaction, state *statemachine.State) error {
			access, err := s.getAccess()
			return cmp.Or(err, s.checkChangedObjects(classification, state.Catalog), AddRoutineGrants(transaction, state, s.account, access))
		},
		WaitForReaders: func(ctx context.Context, tables []ddl.Name) error {
			return s.locks.WaitForReaders(ctx, newExclusiveLocks(tables), s.settings.metadataLockTimeout)
		},
		Validate: func(result *ddl.Result) error {
			if err := checkSourceSyntax(result); err != nil {
				return err
			}
			if classification.Object == catalog.ObjectView && classification.Select != "" {
				return cmp.Or(s.validateViews(ctx, result.Change), s.engine.rejectRecursiveViews(ctx, epoch.State().Catalog, result.Change))
			}
			return cmp.Or(s.checkPrimaryKeys(classification, epoch.State().Catalog, result), s.engine.validateTables(ctx, epoch.State().Catalog, ctx.Mode, result))
		},
	}
	var databases []string
	for _, name := range slices.Concat(classification.Targets, classification.References) {
		databases = append(databases, name.Database)
	}
	var result *ddl.Result
	err = epoch.RunWithAuthority(ctx, databases, func(ctx context.Context) (err error) {
		result, err = schemachange.Execute(ctx, epoch, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	s.hasCommitted = true
	if classification.Action != ddl.ActionCreate || classification.Object == ddl.ObjectIndex || result.SetsAutoIncrement {
		for _, target := range classification.Targets {
			s.engine.recordOpenedTable(target.Database, target.Name)
		}
	}
	for _, warning := range result.Warnings {
		expression.Note(ctx, warning)
	}
	return result, nil
}

func (s *Session) waitUntilWritable(ctx context.Context, epoch *commit.Epoch, targets []ddl.Name) error {
	for _, target := range targets {
		if err := s.rejectSystemDatabase(target.Database); err != nil {
			return err
		}
		mode, err := txn.WaitWhileFrozen(ctx, epoch, target.Database, s.settings.rowLockTimeout)
		if err != nil {
			return err
		}
		if mode != logentry.AccessOpen {
			return txn.ConvertError(statemachine.AccessPolicyError{Mode: logentry.AccessReadOnly})
		}
	}
	return nil
}

func (s *Session) rejectSystemDatabase(name string) error {
	if systemtable.IsSystemDatabase(strings.ToLower(name)) {
		return sqlerror.New(sqlerror.DatabaseAccessDenied, "Access denied for user '%s'@'%s' to database '%s'", s.account.User, s.account.Host, name)
	}
	return nil
}

// schemaLocks implements schemachange.Locks.
type schemaLocks struct{ session *Session }

func (l schemaLocks) LockTables(ctx context.Context, tables []ddl.Name) (release func(), err error) {
	return l.session.locks.LockForSchemaChange(ctx, newExclusiveLocks(tables), l.session.settings.metadataLockTimeout)
}

func newExclusiveLocks(tables []ddl.Name) []txn.TableLock {
	locks := make([]txn.TableLock, len(tables))
	for i, table := range tables {
		locks[i] = txn.TableLock{Database: table.Database, Name: table.Name, Exclusive: true}
	}
	return locks
}

// ExcludeGlobalReadLock waits for FLUSH TABLES WITH READ LOCK and excludes it until release, for a commit outside the engine.
func (s *Session) ExcludeGlobalReadLock(ctx context.Context) (release func(), err error) {
	return s.locks.LockForSchemaChange(ctx, nil, s.settings.metadataLockTimeout)
}

// bindDefinitionQuery binds a query that a DDL statement contains. program may be nil.
func (s *Session) bindDefinitionQuery(ctx *expression.Context, call *program.Invocation, text string) (bound *binder.Statement, err error) {
	query, err := parser.ParseQuery(text, s.getSyntaxMode())
	if err != nil {
		return nil, err
	}
	if query.ParameterCount > 0 {
		return nil, sqlerror.NewUnsupported("placeholders in DDL")
	}
	err = s.runWithoutTransaction(ctx, func() error {
		if bound, err = s.bindQuery(ctx, call, &queryPlan{query: query}, query.Tree); err != nil {
			return err
		}
		return s.checkQueryPrivileges(bound)
	})
	return bound, err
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
		bound, err := s.bindDefinitionQuery(ctx, nil, view.Body)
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

func (s *Session) createTableFromQuery(ctx *expression.Context, f *frame, session ddl.Session, text string, classification *ddl.Classification) (result Result, err error) {
	if s.isTemporaryTable(classification.Targets[0]) {
		return Result{}, sqlerror.NewUnsupported("CREATE TABLE ... SELECT with the name of a temporary table")
	}
	if session.SelectColumns, err = s.defineSelectColumns(ctx, f, classification); err != nil {
		return Result{}, err
	}
	insertRows := func(parent context.Context, table *catalog.Table, submit commit.SubmitFunc) (err error) {
		ctx := &expression.Context{Context: parent, State: ctx.State}
		s.begin(false)
		defer s.rollback()
		s.transaction.AddCreatedTable(table, submit)
		if result, err = s.insertSelectedRows(ctx, f, table, session.SelectColumns, classification.Select); err != nil {
			return err
		}
		return s.ImplicitCommit(ctx)
	}
	_, err = s.changeSchema(ctx, schemachange.Request{Session: session, SQL: text, InsertRows: insertRows}, classification)
	return result, err
}

// defineSelectColumns returns the columns that a table gets from a query.
func (s *Session) defineSelectColumns(ctx *expression.Context, f *frame, statement *ddl.Classification) ([]catalog.Column, error) {
	bound, err := s.bindDefinitionQuery(ctx, f.program, statement.Select)
	if err != nil {
		return nil, err
	}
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
	return s.executeTextInProgram(ctx, f.program, f.writer, text)
}

// executeText runs a statement that the engine has composed.
func (s *Session) executeText(ctx *expression.Context, f *frame, text string) (Result, error) {
	return s.executeTextInProgram(ctx, nil, f.writer, text)
}

// executeTextInProgram is executeText for a statement that sees the variables of program, which may be nil.
func (s *Session) executeTextInProgram(ctx *expression.Context, call *program.Invocation, writer ResultWriter, text string) (Result, error) {
	statement, remainder, err := s.parse(text)
	if err == nil && (remainder != "" || statement.ParameterCount > 0) {
		err = sqlerror.NewUnsupported("placeholders in this statement")
	}
	if err != nil {
		return Result{}, err
	}
	return s.executeCommand(ctx, &frame{writer: writer, program: call}, statement.command)
}
