package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var errExecutionTimeout = sqlerror.New(sqlerror.QueryTimeout, "Query execution was interrupted, maximum statement execution time exceeded")

// Statement is one parsed statement. It belongs to the session that parsed it.
type Statement struct {
	ParameterCount int
	// ParameterTypes is nil unless Describe has derived them for a handle.
	ParameterTypes []wire.Type
	command        ast.Command
	// literals is not nil if command comes from the node's cache. It has the values of that tree's parameters, whose types do not
	// derive from their context. columnNames is plancache.Instance.ColumnNames.
	literals    []sqlvalue.Value
	columnNames map[int]string
	digestText  string

	text       string
	tokenCount int
	// sqlMode is the sql_mode under which text was parsed.
	sqlMode string
	// history is nil unless the statement comes from newHandle.
	history *expression.ParameterHistory
	// database is the default database at the time of newHandle.
	database string
	// collation is collation_connection at the time of PREPARE. It is 0 for other statements.
	collation catalog.Collation
	// Effects are those of the text. Session.ResolveEffects also covers the statement that an EXECUTE names.
	Effects effects.Set
	// isExecuting is true during EXECUTE.
	isExecuting bool
	// viewNames are the views that the text named at the time of PREPARE.
	viewNames []ddl.Name
	// preparedTypes may be nil.
	preparedTypes *preparedTypes
}

// IsAutocommitRead reports whether the statement reads tables from a linearizable snapshot of its own, without locks.
func (s *Session) IsAutocommitRead(statement *Statement) bool {
	return statement.Effects.ReadsWithoutLocks() && s.transaction == nil && s.settings.Autocommit && !s.settings.ReadsLocally
}

// resolveExecute returns the prepared statement that an EXECUTE names, or else statement.
func (s *Session) resolveExecute(statement *Statement) *Statement {
	if execute, isExecute := statement.command.(*ast.Execute); isExecute && s.prepared[execute.Name] != nil {
		return s.prepared[execute.Name]
	}
	return statement
}

// ResolveEffects returns the effects of the prepared statement that an EXECUTE names, or else those of statement.
func (s *Session) ResolveEffects(statement *Statement) *effects.Set {
	return &s.resolveExecute(statement).Effects
}

// frame is the context in which a command runs: a client's statement or a stored program.
type frame struct {
	parameters           []sqlvalue.Value
	hasLiteralParameters bool
	history              *expression.ParameterHistory
	columnNames          map[int]string
	// text is that of the statement if hasLiteralParameters.
	text string
	// reusesPlans is false for a tree that is executed only once.
	reusesPlans bool
	// isStrict is set by evaluateStrictly. isCondition is set for the expressions of IF, CASE and loops.
	isStrict, isCondition bool
	// isExplained requests row estimates in the plan.
	isExplained bool
	writer      ResultWriter
	// parameterSources are the variables of EXECUTE ... USING.
	parameterSources []ast.Variable
	// selectSources is nil except in CREATE TABLE ... SELECT.
	selectSources *querySources
	// program is nil outside stored programs.
	program *program.Invocation
}

// Execute runs a statement to its end, including the commit under autocommit. An error is the writer's own or has a
// *sqlerror.Error in its chain. It matches commit.ErrNotLeader only if the statement had no effect.
func (s *Session) Execute(ctx context.Context, statement *Statement, parameters []wire.Value, writer ResultWriter) (result Result, err error) {
	if timeout := s.getExecutionTimeout(statement); timeout > 0 {
		var cancel context.CancelCauseFunc
		ctx, cancel = context.WithCancelCause(ctx)
		defer cancel(nil)
		s.executionTimer = time.AfterFunc(timeout, func() { cancel(errExecutionTimeout) })
		defer s.stopExecutionTimer()
		if isOnlySelectList(s.resolveExecute(statement).command.(*ast.Query)) {
			s.sleepDeadline = time.Now().Add(timeout)
			defer func() { s.sleepDeadline = time.Time{} }()
		}
	}
	if !statement.Effects.ReadsDiagnostics {
		s.ClearWarnings()
	}
	s.variableTypes.triggerTypes = nil
	sqlContext := s.NewContext(ctx)
	execute := func() (err error) {
		if err := s.checkSessionLocks(ctx, statement); err != nil {
			return err
		}
		if len(parameters) != statement.ParameterCount {
			return sqlerror.New(sqlerror.ParseError, "You have an error in your SQL syntax: the statement has %d placeholders and %d values",
				statement.ParameterCount, len(parameters))
		}
		top := frame{parameters: make([]sqlvalue.Value, len(parameters)), history: statement.history, columnNames: statement.columnNames,
			reusesPlans: statement.history != nil || statement.literals != nil, writer: writer}
		if top.hasLiteralParameters = statement.literals != nil; top.hasLiteralParameters {
			top.parameters, top.text = statement.literals, statement.text
		}
		for i, parameter := range parameters {
			if top.parameters[i].Datum, top.parameters[i].Type, err = expression.ConvertParameter(sqlContext, parameter); err != nil {
				return err
			}
		}
		result, err = s.executeStatement(sqlContext, &top, statement)
		return err
	}
	if err := s.RunClientStatement(func() error { return s.runRecovering(execute) }); err != nil {
		return Result{}, s.reportError(ctx, err)
	}
	return result, nil
}

// getExecutionTimeout returns the limit of max_execution_time, which applies only to SELECT, or 0.
func (s *Session) getExecutionTimeout(statement *Statement) time.Duration {
	if query, isQuery := s.resolveExecute(statement).command.(*ast.Query); isQuery && !query.Writes && !query.DiscardsRows {
		return cmp.Or(query.Timeout, s.settings.ExecutionTimeout)
	}
	return 0
}

// isOnlySelectList reports whether MySQL finishes query without a check for its timeout.
func isOnlySelectList(query *ast.Query) bool {
	block, isBlock := query.Tree.(*ast.Select)
	return isBlock && !query.HasFromClause && block.Where == nil && !effects.CallsStoredFunction(query)
}

func (s *Session) stopExecutionTimer() {
	if s.executionTimer != nil {
		s.executionTimer.Stop()
		s.executionTimer = nil
	}
}

// Describe returns the result columns of a statement for COM_STMT_PREPARE, or nil if they are known only at execution.
func (s *Session) Describe(ctx context.Context, statement *Statement) (fields []*wire.Field, err error) {
	query, ok := statement.command.(*ast.Query)
	if show, isShow := statement.command.(*ast.Show); isShow {
		showQuery, isFound := systemtable.FindShowQuery(show.Kind)
		if !isFound {
			return nil, nil
		}
		query, err = showQuery.Build(show, cmp.Or(show.Object.Database, s.database))
	} else if explain, isExplain := statement.command.(*ast.Explain); isExplain {
		if _, err := s.prepareQuery(s.NewContext(ctx), statement, explain.Query); err != nil {
			return nil, s.reportError(ctx, err)
		}
		return nil, nil
	} else if !ok {
		return nil, nil
	}
	var columns []binder.Column
	if err == nil {
		columns, err = s.prepareQuery(s.NewContext(ctx), statement, query)
	}
	if err != nil {
		return nil, s.reportError(ctx, err)
	}
	return s.encodeFields(s.newResultColumns(columns).fields), nil
}

// SelectDatabase is COM_INIT_DB.
func (s *Session) SelectDatabase(ctx context.Context, name string) error {
	if err := s.executeUse(s.NewContext(ctx), s.GetNameCase().FoldName(name)); err != nil {
		return s.reportError(ctx, err)
	}
	return nil
}

func (s *Session) executeCommand(ctx *expression.Context, f *frame, command ast.Command) (result Result, err error) {
	switch command := command.(type) {
	case *ast.Set, *ast.Savepoint:
	case *ast.Query:
		if !command.DiscardsRows && !command.IsExpression {
			s.PreventTransactionRestart()
		}
	default:
		s.PreventTransactionRestart()
	}
	switch command := command.(type) {
	case *ast.Query:
		return s.executeQuery(ctx, f, command)
	case *ast.Execute:
		return s.executePrepared(ctx, f, command)
	case *ast.ProcedureCall:
		if len(s.running) == 0 {
			restoreVariables := s.saveVariables()
			defer func() {
				if bypassesHandlers(err) {
					restoreVariables()
				}
			}()
		}
		callerTransaction := s.transaction
		s.hasResultSetFailed = false
		if result, err = s.executeCall(ctx, f, command); err != nil && !s.hasResultSetFailed && len(s.running) == 0 {
			err = cmp.Or(f.endResultSet(), err)
		}
		// No handler runs for this error, so the caller could otherwise commit a part of the procedure's own transaction.
		if sqlerror.HasNumber(err, sqlerror.NotSupportedYet) && s.transaction != callerTransaction && !s.statement.isRunning {
			s.rollback()
		}
	case *ast.DDL:
		s.stateVersion++
		if s.variableTypes = (variableTypes{ddlCount: s.variableTypes.ddlCount + 1}); command.PartitionMaintenance != nil {
			return Result{}, s.maintainPartitions(ctx, f, command)
		}
		result, err = s.executeDDL(ctx, f, command)
	case *ast.Begin:
		err = s.executeBegin(ctx, command)
	case *ast.EndTransaction:
		err = s.executeEndTransaction(ctx, command)
	case *ast.Savepoint:
		err = s.executeSavepoint(command)
	case *ast.Set:
		err = s.executeSet(ctx, f, command)
	case *ast.Use:
		err = s.executeUse(ctx, command.Database)
	case *ast.Show:
		return Result{}, s.executeShow(ctx, f, command)
	case *ast.ShowCreate:
		return Result{}, s.executeShowCreate(ctx, f, command)
	case *ast.Explain:
		return Result{}, s.executeExplain(ctx, f, command)
	case *ast.Maintenance:
		return Result{}, s.executeMaintenance(ctx, f, command)
	case *ast.LockTables:
		err = s.executeLockTables(ctx, command)
	case *ast.UnlockTables:
		err = s.executeUnlockTables(ctx)
	case *ast.Flush:
		err = s.executeFlush(ctx, command)
	case *ast.Prepare:
		err = s.executePrepare(ctx, f, command)
	case *ast.Deallocate:
		err = s.executeDeallocate(command)
	case *ast.GetDiagnostics:
		return Result{}, s.executeGetDiagnostics(ctx, f, command) // It leaves ROW_COUNT() unchanged.
	case *ast.Signal:
		err = f.program.ExecuteSignal(ctx, &programHost{session: s, frame: *f}, command)
	case *ast.Empty:
	default:
		err = fmt.Errorf("unexpected command %T", command)
	}
	if err == nil && (f.program == nil || !f.keepsRowCount(command)) {
		s.counters.RowCount = int64(result.AffectedRows)
	}
	return result, err
}

// keepsRowCount reports whether a command of a stored program leaves ROW_COUNT() unchanged.
func (f *frame) keepsRowCount(command ast.Command) bool {
	set, isSet := command.(*ast.Set)
	signal, isSignal := command.(*ast.Signal)
	return isSignal && signal.IsResignal || isSet && !slices.ContainsFunc(set.Assignments, func(a ast.Assignment) bool {
		return a.Scope != ast.ScopeBare || f.program.FindVariable(a.Variable) == nil
	})
}

// runRecovering turns a panic into an error. The caller undoes the statement like any failed one.
func (s *Session) runRecovering(body func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			s.engine.config.Logger.Error("statement panicked", "type", fmt.Sprintf("%T", cause), "stack", string(debug.Stack()))
			err = sqlerror.NewUnsupported("this statement (internal error: %.200v)", cause)
		}
	}()
	return body()
}

// writerError marks an error of the ResultWriter, which reaches the caller unchanged.
type writerError struct{ error }

func (e writerError) Unwrap() error { return e.error }

// reportError gives err its MySQL number and records it for SHOW WARNINGS.
func (s *Session) reportError(ctx context.Context, err error) error {
	if failed, ok := errors.AsType[writerError](err); ok {
		return failed.error
	}
	converted := convertError(ctx, err)
	s.addCondition(program.NewCondition("Error", converted))
	if errors.Is(err, commit.ErrNotLeader) { // The statement may read ROW_COUNT() when it runs on the leader.
		return txn.ConvertError(err)
	}
	s.counters.RowCount = -1
	if converted.Number == sqlerror.OptionPrevents && errors.Is(err, commit.ErrNoQuorum) { // The server may close the connection instead.
		return txn.ConvertError(err)
	}
	if _, isSignal := errors.AsType[program.SignalError](err); isSignal && converted.Number == sqlerror.Deadlock || errors.Is(err, commit.ErrDiskFull) {
		return fmt.Errorf("%w: %w", converted, err) // PromisesRollback needs the cause.
	}
	return converted
}

var errQueryInterrupted = sqlerror.New(sqlerror.QueryInterrupted, "Query execution was interrupted")

func convertError(ctx context.Context, err error) *sqlerror.Error {
	converted, hasNumber := sqlerror.As(err)
	if !hasNumber {
		converted = toSQLError(txn.ConvertError(err))
	}
	if ctx.Err() != nil && (converted.Number == sqlerror.QueryInterrupted || converted.Number == sqlerror.UnknownError) {
		if errors.Is(context.Cause(ctx), errExecutionTimeout) {
			return errExecutionTimeout
		}
		return errQueryInterrupted
	}
	return converted
}

// toSQLError gives an error without a MySQL number that of an unknown error.
func toSQLError(err error) *sqlerror.Error {
	if converted, hasNumber := sqlerror.As(err); hasNumber {
		return converted
	}
	return sqlerror.New(sqlerror.UnknownError, "%v", err)
}

// GetDigestText returns plancache.FormatDigestText of a statement from the plan cache, and "" for any other.
func (s *Statement) GetDigestText() string { return s.digestText }
