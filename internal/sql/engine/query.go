package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ast"
	"github.com/transload/transload/internal/sql/binder"
	"github.com/transload/transload/internal/sql/ddlexec"
	"github.com/transload/transload/internal/sql/dml"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/executor"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// errStopVisiting ends a visit of rows early without failing the statement.
var errStopVisiting = errors.New("stop visiting rows")

var errResultSetNotAllowed = sqlerror.New(sqlerror.RoutineNoResultSet, "Not allowed to return a result set from a function or trigger")

// runPlan plans query and passes the plan to run, as one atomic statement.
func (s *Session) runPlan(ctx *expression.Context, f *frame, query *ast.Query, run func(*queryPlan) error) error {
	if query.Settings != nil {
		defer s.applyVariableHints(ctx, query.Settings)()
	}
	// The statements of a trigger or stored function run in the middle of another one, whose state must survive them.
	parameters, lock, writes, directRow := s.values.Parameters, s.scans.DefaultLock, s.scans.Writes, s.scans.DirectRow
	strict, exclusiveTables := s.strict, s.scans.ExclusiveTables
	defer func() {
		s.scans.ExclusiveTables = exclusiveTables
		s.values.Parameters, s.scans.DefaultLock, s.scans.Writes, s.scans.DirectRow = parameters, lock, writes, directRow
		s.setStrictState(strict)
	}()
	defer s.scans.RestoreBudget(s.scans.SuspendBudget())
	locksSubqueries, isNested := s.locksSubqueries(query), s.statement.isRunning
	return s.runAtomically(ctx, query.Writes || query.Locks || locksSubqueries && !s.isReadOnlyOnFollower(), func() error {
		s.scans.DefaultLock, s.scans.ExclusiveTables, s.scans.Writes, s.values.IsStrict = txn.LockNone, nil, writes || query.Writes, false
		defer s.values.EndExecution(s.values.BeginExecution())
		s.variableTypes.plannedQuery, s.variableTypes.program = query, f.program
		stateBeforePlan := s.engine.config.Pipeline.Machine().State()
		planned, err := s.getPlan(ctx, f, query)
		s.variableTypes.plannedQuery, s.variableTypes.program = nil, nil
		if err != nil || !planned.readsOnlyStoredTables() {
			if err := s.locks.RefreshSharedRead(ctx); err != nil {
				return err
			}
		}
		if f.selectSources != nil && s.statement.catalog != nil && f.selectSources.areOutdatedIn(s.statement.catalog) {
			return ddlexec.ErrSelectChanged
		}
		if isMissingDefinition(err) && !isNested && s.statement.hasBegun && !s.statement.needsLocks && !s.statement.usesSnapshotCatalog && s.transaction.MayBePassedByDDL() {
			return s.requestSnapshotCatalog(ctx, &queryPlan{})
		}
		if query.Writes && errors.Is(err, commit.ErrNotLeader) && s.isReadOnlyHere() {
			return txn.ErrReadOnly
		}
		if err == nil && !f.isExplained {
			err = s.checkPlacement(ctx, planned)
		}
		if f.program == nil && f.history == nil { // MySQL warns only while it parses.
			expression.WarnDeprecatedOperators(ctx, query.DeprecatedOperators)
		}
		s.strict = strict.enterStatement(getRequiredStrictScope(f, query))
		s.widenStrictScope(generic.IfElse(f.isStrict, strictInQueries, strictNowhere))
		if err == nil && !query.Writes { // A write checks them once it is known to be strict.
			err = planned.properties.CheckConstants(ctx)
		}
		if err != nil {
			return err
		}
		if planned.functionEffects.hasWrite || query.Writes { // As in MySQL, max_execution_time applies only to a SELECT that changes nothing.
			s.stopExecutionTimer()
		}
		// As in InnoDB, the reads of a write are current reads, except for some in READ COMMITTED. A SELECT of its triggers and functions reads the snapshot.
		if locksSubqueries || query.Writes && (s.current.Isolation != txn.ReadCommitted || !planned.mayReadSnapshot) {
			s.scans.DefaultLock = txn.LockShared
		}
		if s.current.ReadOnly && !f.isExplained && s.needsReadWrite(planned) {
			return txn.ErrReadOnly
		}
		outerTables := s.usedTables
		if err := cmp.Or(checkNestedTables(planned, outerTables), s.checkTableLocks(planned)); err != nil {
			return err
		}
		if err := s.locks.RejectDifferingObjects(s.engine.config.Pipeline.Machine().State(), planned.objects...); err != nil {
			return err
		}
		if err := s.waitForComputedKeys(ctx, planned, stateBeforePlan); err != nil {
			return err
		}
		if s.isInvokedByStatement() {
			s.scans.ExclusiveTables = s.listExclusiveTables(f, query)
		} else if s.statement.locksSubqueries = locksSubqueries; !f.isExplained {
			if err := s.lockDefinitions(ctx, planned); err != nil {
				return err
			}
		}
		if err := s.lockForRead(ctx, planned); err != nil {
			return err
		}
		s.engine.recordQueriedTables(planned.tables)
		s.recordTableAccess(planned)
		s.usedTables = append(outerTables, planned.tables...)
		defer func() { s.usedTables = s.usedTables[:len(outerTables)] }()
		if err = s.lockObjects(ctx, planned); err == nil && !f.isExplained {
			err = planned.properties.EvaluateLockConditions(ctx)
		}
		if err == nil {
			err = run(planned)
		}
		if !isNested && errors.Is(err, txn.ErrSnapshotTooOld) {
			return s.requestSnapshotCatalog(ctx, planned)
		}
		return err
	})
}

// needsReadWrite reports whether MySQL rejects planned in a READ ONLY transaction, even if it would write no stored row.
func (s *Session) needsReadWrite(planned *queryPlan) bool {
	// programUses also counts the stored tables that a write of a temporary one joins. A shared snapshot does not tell the access mode.
	return planned.listsWrittenTable || planned.programUses.hasWrite && !s.HasTemporaryTables() && !s.locks.IsUsingSnapshot() ||
		slices.ContainsFunc(planned.targets, func(table *catalog.Table) bool { return !table.IsTemporary() })
}

// locksSubqueries reports whether query is an expression of SET, DO, CALL or a stored program whose reads take shared locks, as they
// do in InnoDB at every isolation level. Outside a write or a transaction, nothing could depend on these locks.
func (s *Session) locksSubqueries(query *ast.Query) bool {
	switch {
	case !isLockingExpression(query):
		return false
	case s.statement.isRunning:
		return s.scans.Writes || s.scans.DefaultLock == txn.LockShared || s.statement.locksSubqueries && s.isInvokedByStatement()
	case s.transaction == nil:
		return !s.settings.Autocommit && (!s.isNextTransactionReadOnly() || !s.settings.ReadsLocally)
	}
	return s.InTransaction() && (!s.current.ReadOnly || !s.settings.ReadsLocally)
}

func isLockingExpression(query *ast.Query) bool {
	return !query.IsCursor && (query.IsExpression || query.DiscardsRows)
}

// runAssignment runs body, which evaluates and assigns values, as one statement if one of them calls a stored function. A failed
// assignment then undoes the writes of all.
func (s *Session) runAssignment(ctx *expression.Context, values []*ast.Query, body func() error) error {
	if s.statement.isRunning {
		return body()
	}
	index := slices.IndexFunc(values, effects.CallsStoredFunction)
	if index < 0 {
		return body()
	}
	defer func(lock txn.LockMode) { s.scans.DefaultLock = lock }(s.scans.DefaultLock)
	s.scans.DefaultLock = generic.IfElse(s.locksSubqueries(values[index]), txn.LockShared, txn.LockNone)
	hasLockingRead := slices.ContainsFunc(values, func(value *ast.Query) bool { return value != nil && value.Locks })
	return s.runAtomically(ctx, hasLockingRead || s.scans.DefaultLock == txn.LockShared && !s.isReadOnlyOnFollower(), body)
}

// checkNestedTables checks a statement of a stored function or trigger against the tables of the statements that invoke it.
func checkNestedTables(planned *queryPlan, outerTables []*catalog.Table) error {
	for _, table := range outerTables {
		switch {
		case table.IsTemporary() && slices.Contains(planned.tables, table):
			return binder.NewReopenError(table.Name)
		case slices.Contains(planned.targets, table), slices.Contains(planned.lockedTables, table):
			return sqlerror.New(sqlerror.CannotUpdateUsedTableInStoredFunctionOrTrigger, "Can't update table '%s' in stored function/trigger because it is already used by "+
				"statement which invoked this stored function/trigger.", table.Name)
		}
	}
	return nil
}

func (s *Session) executeQuery(ctx *expression.Context, f *frame, query *ast.Query) (result Result, err error) {
	switch {
	case query.Writes:
		s.hasEndedTransaction = s.hasEndedTransaction || s.settings.Autocommit && !s.InTransaction()
		startVersion := s.stateVersion
		err = s.runPlan(ctx, f, query, func(planned *queryPlan) (err error) {
			if result, err = s.runWrite(ctx, planned); err != nil {
				return err
			}
			return s.reportCompletion(query, result, startVersion)
		})
	case query.Into != nil:
		result, err = s.selectInto(ctx, f, query)
	case query.DiscardsRows:
		_, err = s.evaluate(ctx, f, query)
	default:
		return Result{}, s.sendRows(ctx, f, query)
	}
	if err == nil {
		s.counters.RowCount = int64(result.AffectedRows)
	}
	return result, err
}

func (s *Session) runWrite(ctx *expression.Context, planned *queryPlan) (Result, error) {
	if s.settings.RequiresKeys && slices.ContainsFunc(planned.trees, func(tree executor.Operator) bool { return executor.ScansWholeTarget(ctx, tree) }) {
		return Result{}, sqlerror.New(sqlerror.UpdateWithoutKeyInSafeMode, "You are using safe update mode and you tried to update a table without a WHERE that uses a KEY column.")
	}

	writer := dml.Writer{Settings: s.settings.Writes, Host: writeHost{s}, Transaction: s.transaction, Catalog: s.statement.catalog}
	writer.CountsFoundRows = s.options.Client.Capabilities&mysql.CLIENT_FOUND_ROWS != 0
	writer.CountsAllRows = planned.query.CountsAllRows
	if s.strict.ignoresErrors = planned.write.IgnoresErrors(); s.strict.ignoresErrors && s.strict.scope == strictNowhere {
		s.strict.outermostIgnoresErrors = true
	}
	s.widenStrictScope(strictInConditions)
	writer.IsStrict, writer.RejectsNull = s.values.IsStrict, s.values.IsStrict && (!s.strict.ignoresErrors || !s.strict.outermostIgnoresErrors)
	if err := planned.properties.CheckConstants(ctx); err != nil {
		return Result{}, err
	}
	s.undo.hasWrites = true
	s.statement.hasAssignedInsertID = false
	outcome, err := planned.write.Execute(ctx, &writer)
	if planned.write.IgnoresErrors() && errors.Is(err, expression.ErrSeveralRows) {
		err = sqlerror.NewUnsupported("IGNORE of a subquery that returns more than one row")
	}
	if outcome.GeneratedID != 0 { // As in MySQL, even if a later row fails.
		s.counters.LastInsertID = int64(outcome.GeneratedID)
	}
	if err != nil {
		return Result{}, err
	}
	// A statement that can match no row has not opened its table, but MySQL keeps its metadata lock.
	if outcome.AffectedRows == 0 && s.InTransaction() && !s.isInvokedByStatement() && len(planned.targets) == 1 {
		if err := s.transaction.OpenUnusedTable(ctx, planned.targets[0]); err != nil {
			return Result{}, err
		}
	}
	if outcome.HasQuery {
		s.counters.FoundRows = outcome.FoundRowCount
	}
	result := Result{AffectedRows: outcome.AffectedRows, LastInsertID: outcome.LastID}
	// LAST_INSERT_ID(expression) also sets the value in the OK packet.
	if id := s.counters.LastInsertID; outcome.GeneratedID != 0 || s.statement.hasAssignedInsertID {
		result.LastInsertID = uint64(id)
	}
	if outcome.Info != "" {
		result.Info = fmt.Sprintf("%s  Warnings: %d", outcome.Info, s.diagnostics.Count)
	}
	return result, nil
}

// evaluate returns the first value of a query of the form SELECT expression. After an error, the result has a Type only if query was planned.
func (s *Session) evaluate(ctx *expression.Context, f *frame, query *ast.Query) (result sqlvalue.Value, err error) {
	err = s.runPlan(ctx, f, query, func(planned *queryPlan) error {
		result.Type = planned.columns.schema[0].Type
		_, err := planned.root.Run(ctx, false, func(row expression.Row) error {
			result.Datum = row[0]
			return nil
		})
		return err
	})
	return result, err
}

// evaluateStrictly is evaluate for the value of a stored program's variable. In strict mode, its warnings are errors.
func (s *Session) evaluateStrictly(ctx *expression.Context, f *frame, query *ast.Query) (sqlvalue.Value, error) {
	strict := *f
	strict.isStrict = s.values.Mode.Strict
	return s.evaluate(ctx, &strict, query)
}

func toTypedValues(row expression.Row, schema []binder.Column) []sqlvalue.Value {
	values := make([]sqlvalue.Value, len(schema))
	for i, column := range schema {
		values[i] = sqlvalue.Value{Datum: row[i], Type: column.Type}
	}
	return values
}

// visitSelectedRows calls visit for the rows within sql_select_limit, which applies to no query with a LIMIT. It evaluates and locks
// no further row unless countsAllRows. It returns FOUND_ROWS().
func (s *Session) visitSelectedRows(ctx *expression.Context, planned *queryPlan, countsAllRows bool, visit func(expression.Row) error) (int64, error) {
	limit := s.settings.SelectLimit
	if planned.root.HasLimit || limit == math.MaxUint64 {
		return planned.root.Run(ctx, countsAllRows, visit)
	} else if limit == 0 && !countsAllRows {
		return 0, nil
	}
	var rowCount uint64
	foundRowCount, err := planned.root.Run(ctx, countsAllRows, func(row expression.Row) (err error) {
		if rowCount++; rowCount <= limit {
			err = visit(row)
		}
		if err == nil && rowCount == limit && !countsAllRows {
			return errStopVisiting
		}
		return err
	})
	if errors.Is(err, errStopVisiting) {
		return int64(rowCount), nil
	}
	return foundRowCount, err
}

// sendRows streams the result of a query. The columns are sent with the first row, so that an early error replaces them.
func (s *Session) sendRows(ctx *expression.Context, f *frame, query *ast.Query) error {
	if f.writer == nil {
		return errResultSetNotAllowed
	}
	var columns *resultColumns
	var rowCount uint64
	var foundRowCount int64
	err := s.runPlan(ctx, f, query, func(planned *queryPlan) (err error) {
		columns = planned.columns.withNames(f.columnNames)
		foundRowCount, err = s.visitSelectedRows(ctx, planned, query.CountsAllRows, func(row expression.Row) error {
			rowCount++
			s.statement.hasOutput = true
			return s.writeRow(f.writer, columns, row, rowCount == 1)
		})
		return err
	})
	if s.hasResultSetFailed = err != nil && columns != nil; s.hasResultSetFailed && rowCount == 0 && len(s.running) > 0 { // If a handler catches err, the result set is empty.
		return cmp.Or(wrapWriterError(f.writer.WriteFields(s.encodeFields(columns.fields))), err)
	} else if err != nil {
		return err
	}
	s.counters.RowCount = -1
	s.counters.FoundRows = foundRowCount
	if rowCount == 0 {
		return wrapWriterError(f.writer.WriteFields(s.encodeFields(columns.fields)))
	}
	return nil
}

var errPreparedRecursion = sqlerror.New(sqlerror.PreparedStatementNoRecursion, "The prepared statement contains a stored routine call that refers to that same statement")

func (s *Session) executePrepare(ctx *expression.Context, f *frame, command *ast.Prepare) error {
	if replaced := s.prepared[command.Name]; replaced != nil && replaced.isExecuting {
		return errPreparedRecursion
	}
	value, err := s.evaluate(ctx, f, command.Text)
	text := "NULL"
	if err == nil && value.Datum != nil {
		text, err = expression.ToText(ctx, value.Datum, value.Type)
	}
	if err != nil {
		return err
	}
	s.removePrepared(command.Name)
	s.stateVersion++
	s.recordEvents(eventStateChange)
	statement, remainder, err := s.parse(text)
	if err != nil {
		return err
	}
	if !isPreparable(statement.command) {
		return sqlerror.New(sqlerror.UnsupportedPreparedStatement, "This command is not supported in the prepared statement protocol yet")
	}
	switch {
	case remainder != "":
		return sqlerror.New(sqlerror.ParseError, "You have an error in your SQL syntax near '%.80s'", remainder)
	case len(s.prepared) == maxPreparedStatements:
		return sqlerror.New(sqlerror.MaxPreparedStatementCountReached, "Can't create more than %d prepared statements in one session", maxPreparedStatements)
	}
	statement = s.newHandle(statement)
	switch prepared := statement.command.(type) {
	case *ast.Query:
		_, err = s.prepareQuery(ctx, statement, prepared)
	case *ast.Explain:
		_, err = s.prepareQuery(ctx, statement, prepared.Query)
	case *ast.ProcedureCall:
		_, err = s.findProcedure(ctx, prepared)
	case *ast.Set:
		err = s.prepareSet(ctx, statement, prepared)
	case *ast.DDL:
		err = s.prepareDDL(ctx, prepared)
	}
	if err == nil {
		err = s.engine.RetainHandle(statement)
	}
	if err == nil {
		s.prepared[command.Name] = statement
	}
	return err
}

func (s *Session) executePrepared(ctx *expression.Context, f *frame, command *ast.Execute) (Result, error) {
	statement := s.prepared[command.Name]
	switch {
	case s.statement.isRunning:
		return Result{}, sqlerror.New(sqlerror.StatementNotAllowedInStoredFunctionOrTrigger, "Dynamic SQL is not allowed in stored function or trigger")
	case statement == nil:
		return Result{}, sqlerror.New(sqlerror.UnknownStatementHandler, "Unknown prepared statement handler (%s) given to EXECUTE", command.Name)
	case statement.isExecuting:
		return Result{}, errPreparedRecursion
	case statement.ParameterCount != len(command.Arguments):
		return Result{}, sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to EXECUTE")
	}
	inner := frame{parameterSources: command.Arguments, reusesPlans: true, history: statement.history, writer: f.writer}
	for _, argument := range command.Arguments {
		value, err := expression.ConvertUserVariable(ctx, s.userVariables.Get(argument.Name))
		if err != nil {
			return Result{}, err
		}
		inner.parameters = append(inner.parameters, value)
	}
	defer func(history []byte) {
		if !bytes.Equal(history, statement.ExportHistory()) {
			s.stateVersion++
		}
	}(statement.ExportHistory())
	statement.isExecuting = true
	defer func() { statement.isExecuting = false }()
	return s.executeStatement(ctx, &inner, statement)
}

func (s *Session) executeDeallocate(command *ast.Deallocate) error {
	if s.prepared[command.Name] == nil {
		return sqlerror.New(sqlerror.UnknownStatementHandler, "Unknown prepared statement handler (%s) given to DEALLOCATE PREPARE", command.Name)
	} else if s.prepared[command.Name].isExecuting {
		return errPreparedRecursion
	}
	s.removePrepared(command.Name)
	s.stateVersion++
	s.recordEvents(eventStateChange)
	return nil
}
