package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/ddlexec"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/sqlvalue"
)

func (r *resolver) getNameCase() catalog.NameCase { return r.epoch.State().Catalog.NameCase }

// convertStatement sets transaction.classified. It replaces the statement with a form that the cluster can parse, or removes it
// if that has another meaning. It makes a statement write of CREATE TABLE with a query, which only a session in statement format logs.
func (r *resolver) convertStatement(ctx context.Context, transaction *decodedTransaction) error {
	if transaction.Statement == nil {
		return nil
	}
	r.programs = nil
	original := transaction.Statement
	logged, err := r.convertCharacterSets(ctx, original)
	if logged == nil {
		return err
	}
	transaction.Transaction = new(*transaction.Transaction)
	transaction.Statement = nil
	classified := &statement.Classified{Statement: logged, Session: source.NewDDLSession(logged, r.serverVersion, r.getNameCase()), CommitTime: transaction.CommitTime}
	if classified.Session.IsFromCluster = r.server.isCluster; classified.Session.IsFromCluster {
		logged = new(*logged)
		classified.Statement, logged.SQL = logged, classified.Session.CutSettingsComment(logged.SQL)
		logged.TimeZone = cmp.Or(classified.Session.GetLoggedTimeZone(), logged.TimeZone)
	}
	if classified.Mode = r.getLexerMode(logged); isEarlyWrite(logged, classified.Mode) {
		transaction.StatementWrites, r.earlyWrite = []*binlog.Statement{original}, original
		return nil
	}
	classified.Classification, classified.ParseError = ddl.Classify(classified.Session, logged.SQL)
	if classification := classified.Classification; classification.Object == ddl.ObjectTable && classification.Select != "" {
		if classified.Session.IsFromCluster {
			// A cluster has logged this form only for IF NOT EXISTS of an existing table.
			return nil
		}
		transaction.StatementWrites, err = []*binlog.Statement{logged}, nil
		if !classification.IsTemporary {
			err = fmt.Errorf("%w: it was logged without its rows", binlog.ErrUnsupported)
		}
	} else if err == nil {
		transaction.Statement, transaction.classified = logged, classified
	}
	return r.skipRejectedDDL(ctx, transaction.GTID, classified, err)
}

// skipRejectedDDL returns nil if cause is nil, or once it has invalidated what statement changes.
func (r *resolver) skipRejectedDDL(ctx context.Context, id gtid.GTID, classified *statement.Classified, cause error) error {
	if cause == nil {
		return nil
	}
	decision, isDecided := errors.AsType[statement.Decision](cause)
	if !isDecided {
		if _, isRejected := sqlerror.As(cause); IsTransient(cause) || (!isRejected && !errors.Is(cause, binlog.ErrUnsupported)) {
			return r.handleInvalidation(ctx, id, classified.WrapError(cause))
		}
		latest := r.newPolicy()
		latest.Schema = r.epoch.State().Catalog
		decision = latest.DecideAfterRejection(classified, cause)
	}
	return r.handleInvalidation(ctx, id, decision.Cause)
}

func (r *resolver) newPolicy() statement.Policy {
	return statement.Policy{
		Schema: r.rows.catalog, Selection: r.options.Selection, ServerVersion: r.serverVersion, ZoneChangeTime: r.server.zoneChangeTime,
		IsReplay: r.server.isCluster, IsRestore: r.options.replay != nil,
	}
}

// resolveStatement commits a statement atomically with its GTID.
func (r *resolver) resolveStatement(ctx context.Context, transaction *binlog.Transaction, statement *statement.Classified) error {
	for _, invalid := range r.newPolicy().ListSideEffects(statement) {
		if err := r.requireInvalidation(invalid); err != nil {
			return err
		}
	}
	if err := r.invalidateEncryptedTablespace(ctx, statement); err != nil {
		return err
	}
	if err := r.recordDDLBesidePrepared(ctx, statement); err != nil {
		return err
	}
	if err := r.recordAlteredTable(ctx, statement); err != nil {
		return err
	}
	cause := r.dispatchStatement(ctx, transaction, statement)
	if cause == nil {
		return nil
	}
	// A dump is loaded into the source's current databases, so earlier DDL may find one too many or too few. The load corrects them afterward.
	if _, isRejected := sqlerror.As(cause); isRejected && !IsTransient(cause) && statement.Classification.Object == ddl.ObjectDatabase &&
		r.options.Filter != nil && r.options.Filter.IsFollowingDump() {
		cause = nil
	}
	if err := r.skipRejectedDDL(ctx, transaction.GTID, statement, cause); err != nil {
		return err
	}
	r.pending.open.addTransaction(transaction, nil)
	return nil
}

func (r *resolver) dispatchStatement(ctx context.Context, transaction *binlog.Transaction, classified *statement.Classified) error {
	mode := r.getLexerMode(classified.Statement)
	if r.options.replay == nil && !r.server.isCluster && reloadsGrantTables(classified.SQL, mode) {
		return r.resolvePrivilegeFlush(ctx, transaction)
	}
	if statement.IsInert(classified.Statement, mode) {
		r.pending.open.addTransaction(transaction, nil)
		return nil
	}
	text, err := r.decodeText(ctx, classified.Statement)
	if err != nil {
		return err
	}
	if cursor := lexer.NewCursor(text, mode); cursor.Accept("OPTIMIZE") && cursor.AcceptAny("TABLE", "TABLES") != "" {
		return r.resolveOptimize(ctx, transaction, classified, &cursor)
	}
	accountSession := accounts.Session{
		Account: accounts.Name{User: classified.InvokerUser, Host: classified.InvokerHost}, Database: classified.Database, Mode: mode,
		Time: classified.Time.UTC(), NameCase: r.getNameCase(), IsMySQL57: r.getProfile().RevokesAllOnlyGlobally,
	}
	if parsed, _, err := accounts.Parse(accountSession, text); parsed != nil || err != nil {
		return r.resolveAccountStatement(ctx, transaction, accountSession, text)
	}
	if isSkipped, err := r.skipIndexDrop(ctx, transaction); isSkipped || err != nil {
		return err
	}
	isMigrated, err := r.checkDDL(ctx, transaction.GTID, classified)
	if err != nil {
		return err
	}
	if !isMigrated {
		r.trackUnmigratedProgram(classified, text)
		// The next connection cannot read a program that the source has dropped, so its record precedes the GTID.
		if err := r.recordKeyCheckPrograms(ctx, false); err != nil {
			return err
		}
		r.pending.open.addTransaction(transaction, nil)
		return nil
	}
	return r.executeDDL(ctx, transaction, classified)
}

// resolveOptimize repeats the only effect of OPTIMIZE TABLE on definitions, whose names follow the cursor.
func (r *resolver) resolveOptimize(ctx context.Context, transaction *binlog.Transaction, classified *statement.Classified, cursor *lexer.Cursor) error {
	if err := r.drain(ctx); err != nil {
		return err
	}
	var names []ddl.Name
	for isMore := true; isMore; isMore = cursor.Accept(",") {
		name := ddl.Name{Database: transaction.Statement.Database, Name: cursor.ExpectKind(lexer.Word, lexer.QuotedIdentifier)}
		if cursor.Accept(".") {
			name = ddl.Name{Database: name.Name, Name: cursor.ExpectKind(lexer.Word, lexer.QuotedIdentifier)}
		}
		names = append(names, name.FoldCase(r.getNameCase()))
	}
	if err := cursor.Err(); err != nil {
		return err
	}
	for _, name := range names {
		if err := r.recordOptimizedTable(ctx, classified, name); err != nil {
			if err := r.handleInvalidation(ctx, transaction.GTID, err); err != nil {
				return err
			}
		}
	}
	schema := r.epoch.State().Catalog
	change := &catalog.Change{BaseVersion: schema.Version}
	for _, name := range names {
		if table := schema.Table(name.Database, name.Name); table != nil && r.options.IncludesDatabase(name.Database) {
			if rounded := ddl.RoundFloatDefaults(table); rounded != nil {
				change.PutTables = append(change.PutTables, rounded)
			}
		}
	}
	return r.commitAlone(ctx, transaction, nil, func(committed *logentry.Transaction) error {
		committed.Catalog = change
		return r.commitUnderLock(ctx, committed)
	})
}

// resolveAccountStatement skips a statement with a clause that is not supported. That loses nothing,
// because the cutover replaces the accounts with the source's.
func (r *resolver) resolveAccountStatement(ctx context.Context, transaction *binlog.Transaction, session accounts.Session, text string) error {
	if err := r.drain(ctx); err != nil {
		return err
	}
	return r.commitAlone(ctx, transaction, nil, func(committed *logentry.Transaction) error {
		if r.options.replay != nil {
			return r.replayAccountStatement(ctx, committed, session, text)
		}
		if errorNumber := transaction.Statement.ErrorNumber; errorNumber != 0 {
			r.options.Logger.Warn("account statement is left to a new copy of the accounts", "gtid", transaction.GTID.String(), "source_error", errorNumber)
			markAccountsStale(committed, transaction.GTID)
			return r.commitUnderLock(ctx, committed)
		}
		if r.getProfile().PrintsBareGrantedColumns && hasAmbiguousColumnList(r.epoch.State().Catalog, text) {
			markAccountsStale(committed, transaction.GTID)
			return r.commitUnderLock(ctx, committed)
		}
		text, err := r.escapeGrantedDatabase(ctx, session, text)
		if err != nil {
			return err
		}
		set, err := accounts.Load(r.epoch.State().Records)
		if err != nil {
			return err
		}
		changed, err := set.ApplyReplicated(session, text)
		if err != nil {
			r.options.Logger.Warn("account statement is left to a new copy of the accounts", "gtid", transaction.GTID.String(), "error", err)
		} else {
			changed.AddToTransaction(committed)
			InvalidateAccountDigests(committed, r.epoch.State(), changed.ListChangedNames(set))
		}
		if err != nil || r.epoch.State().Record(OmittedAccountsRecordName) != nil {
			markAccountsStale(committed, transaction.GTID)
		}
		return r.commitUnderLock(ctx, committed)
	})
}

// checkDDL refuses a statement that the cluster cannot plan, and reports whether it changes a migrated object.
func (r *resolver) checkDDL(ctx context.Context, id gtid.GTID, classified *statement.Classified) (isMigrated bool, err error) {
	if classified.IsDDL() {
		if err := r.requestComparisonAfterDDL(ctx, classified.Classification); err != nil {
			return false, err
		}
	}
	decision := r.newPolicy().Decide(classified)
	if decision.Cause != nil {
		return false, decision
	}
	return decision.Action == statement.Execute, nil
}

// planCreateTable returns the change of a CREATE TABLE ... SELECT, or nil if the stream skips the table.
func (r *resolver) planCreateTable(ctx context.Context, id gtid.GTID, statement *statement.Classified) (*catalog.Change, error) {
	isMigrated, err := r.checkDDL(ctx, id, statement)
	if isMigrated {
		var result *ddl.Result
		if _, result, err = r.planDDL(ctx, id, statement); err == nil {
			r.removeImplicitDefaults(statement, result.Change)
			schemachange.SetCreateTime(r.epoch, result.Change, statement.Time)
			return result.Change, nil
		}
	}
	return nil, r.skipRejectedDDL(ctx, id, statement, err)
}

// removeImplicitDefaults corrects change if it is the plan of CREATE TABLE ... SELECT. MySQL logs that as a definition,
// in which a nullable column without DEFAULT has none.
func (r *resolver) removeImplicitDefaults(statement *statement.Classified, change *catalog.Change) {
	if !statement.IsGenerated || r.server.isCluster || change == nil || len(change.PutTables) != 1 {
		return
	}
	session := statement.Session
	session.Origin = ddl.OriginDefinition
	defined, err := ddl.Plan(r.rows.catalog, session, statement.SQL)
	if err != nil || len(defined.Change.PutTables) != 1 {
		return
	}
	for columnIndex, column := range defined.Change.PutTables[0].Columns {
		if column.Default == nil {
			change.PutTables[0].Columns[columnIndex].Default = nil
		}
	}
}

func (r *resolver) planDDL(ctx context.Context, id gtid.GTID, classified *statement.Classified) (session ddl.Session, result *ddl.Result, err error) {
	session = classified.Session
	session.FullText = schemachange.GetStoredFullTextSettings(r.epoch)
	// Only a statement on tables or views can name both migrated objects and others.
	if classified.Classification.NamesTables() {
		session.Includes = r.options.IncludesTable
	}
	if session.TimeZoneName = classified.TimeZone; r.options.Evaluator != nil {
		session.Evaluate = func(text string) (sqlvalue.Value, error) {
			return r.options.Evaluator.EvaluateSchedule(ctx, session, text)
		}
	}
	if session.TimeZone, err = r.getTimeZone(ctx, classified.TimeZone); err == nil {
		result, err = ddl.Plan(r.epoch.State().Catalog, session, classified.SQL)
	}
	if err == nil && !session.LegacyTimestampDefaults {
		if session.LegacyTimestampDefaults, err = r.hasSourcePromotedTimestamp(ctx, result); err == nil && session.LegacyTimestampDefaults {
			result, err = ddl.Plan(r.epoch.State().Catalog, session, classified.SQL)
		}
	}
	if err == nil && result.UsesUnloggedSettings && session.DivisionScaleIncrement == nil {
		if err = r.readExpressionSettings(ctx, &session); err == nil {
			err = r.rejectChangedSettings(session, result)
		}
		if err == nil {
			result, err = ddl.Plan(r.epoch.State().Catalog, session, classified.SQL)
		}
	}
	if err == nil {
		err = cmp.Or(r.newPolicy().ValidatePlan(classified, result), r.rejectOmittedRows(classified, result), r.rejectUnloggedSettings(result),
			rejectPaddedValues(r.epoch.State().Catalog, session, result), r.rejectAmbiguousNumbering(result))
	}
	if err == nil {
		err = r.rejectUnloggedOptions(ctx, classified, result)
	}
	if err != nil || r.server.isCluster || result.Change == nil {
		return session, result, err
	}
	views := slices.DeleteFunc(statement.FindReboundViews(r.epoch.State().Catalog, result.Change), func(name ddl.Name) bool {
		return !r.options.IncludesTable(name) || slices.Contains(classified.Classification.Targets, name)
	})
	if len(views) == 0 {
		return session, result, nil
	}
	if err := r.commitInvalidation(ctx, id, statement.Invalidation{Tables: views, Cause: "a new column may have a name that the view uses"}); err != nil {
		return session, nil, err
	}
	return r.planDDL(ctx, id, classified)
}

func (r *resolver) executeDDL(ctx context.Context, transaction *binlog.Transaction, statement *statement.Classified) error {
	if err := r.drain(ctx); err != nil {
		return err
	}
	if err := r.inferImplicitIndexes(ctx, transaction.GTID, statement); err != nil {
		return err
	}
	session, plan, err := r.planDDL(ctx, transaction.GTID, statement)
	if err != nil {
		return err
	}
	if err := r.rows.spool.rejectChange(plan.Change); err != nil {
		return err
	}
	if err := r.mergeReadIndexes(ctx, plan.Work); err != nil {
		return err
	}
	encryptedNames, err := r.listEncryptedRenameTargets(ctx, statement.Classification)
	if err != nil {
		return err
	}
	request := schemachange.Request{Session: session, SQL: statement.SQL, Evaluator: r.options.Evaluator}
	request.IsResumable = plan.Work != nil && !r.isLoading(plan.Work.Old)
	id, releaseLock := transaction.GTID, func() {}
	var stopDropSearch func() *logentry.RecordWrite
	request.Extend = func(transaction *logentry.Transaction, state *statemachine.State) error {
		// From here on, the build may commit.
		if stopDropSearch() != nil {
			return errIndexDropped
		}
		r.removeImplicitDefaults(statement, transaction.Catalog)
		markEncryptedTables(transaction.Catalog, id, encryptedNames)
		if statement.Classification.IsExchange && plan.Work != nil {
			transaction.Records = append(transaction.Records, confirm.CarryMarks(state, plan.Work.ListOldTables())...)
		}
		// Clients may lock the tables during the build, which changes nothing that they see.
		releaseLock()
		release, err := r.lockTables(ctx, transaction.CommitTime, nil, transaction.Catalog)
		if err != nil {
			return err
		}
		releaseLock = release
		var access *accounts.Access
		if r.options.replay != nil {
			access = &accounts.Access{}
		}
		return ddlexec.AddRoutineGrants(transaction, state, accounts.Name{User: statement.InvokerUser, Host: statement.InvokerHost}, access)
	}
	build := func(ctx context.Context) error {
		buildContext, cancelBuild := context.WithCancel(ctx)
		defer cancelBuild()
		stopDropSearch = r.startDropSearch(ctx, id, plan, cancelBuild)
		_, err := schemachange.Execute(buildContext, r.epoch, request)
		releaseLock()
		if record := stopDropSearch(); record != nil {
			return r.commitSkippedBuild(ctx, request.Base, plan.Work, *record)
		}
		return err
	}
	execute := func(base *logentry.Transaction) error {
		if request.Base = *base; plan.Work == nil || r.options.replay != nil {
			return build(ctx)
		}
		return r.runBuild(ctx, transaction, build)
	}
	filter := r.options.Filter
	if statement.Classification.IsExchange && plan.Work != nil && slices.ContainsFunc(plan.Work.ListOldTables(), func(table *catalog.Table) bool {
		return r.isLoading(table) && filter.Coverage(table) != CoverageComplete
	}) {
		return sqlerror.NewUnsupported("EXCHANGE PARTITION of a table whose copy is incomplete")
	}
	// The schema change would copy or index the stale rows too.
	if plan.Work != nil && r.isLoading(plan.Work.Old) && filter.HasStaleRows(plan.Work.Old) {
		if err := filter.Invalidate(ctx, plan.Work.Old); err != nil {
			return err
		}
	}
	if plan.Work == nil || !plan.Work.RewritesRows() || !r.isLoading(plan.Work.Old) {
		return r.commitAlone(ctx, transaction, nil, execute)
	}
	if filter.CanTransferRanges(plan.Work) {
		request.ListRecords = func(result *ddl.Result) []logentry.RecordWrite { return filter.TransferRanges(result.Work) }
		// A conversion that is refused has changed nothing, and the load can read its result from the source.
		err := r.commitAlone(ctx, transaction, nil, execute)
		if _, isRejected := sqlerror.As(err); !isRejected || IsTransient(err) {
			return err
		}
		request.ListRecords = nil
	}
	if err := filter.Invalidate(ctx, plan.Work.Old); err != nil {
		return err
	}
	return r.commitAlone(ctx, transaction, nil, execute)
}
