package ddlexec

import (
	"cmp"
	"context"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

func (e *Executor) changeSchema(ctx *expression.Context, statement schemachange.Request, classification *ddl.Classification) (*ddl.Result, error) {
	epoch, err := e.Pipeline.Epoch()
	if err != nil {
		return nil, err
	}
	if err := e.waitUntilWritable(ctx, epoch, classification.Targets); err != nil {
		return nil, err
	}
	records, err := e.Locks.RunCommitHook(epoch)
	if err != nil {
		return nil, err
	}
	limits, err := e.Host.GetSourceLimits()
	if err != nil {
		return nil, err
	} else if limits != nil {
		statement.Session.CheckTimeZone = limits.CheckTimeZone
	}
	checkSourceSyntax := e.newSourceSyntaxCheck(ctx, epoch, statement.Session, classification)
	locks := SchemaLocks{e.Locks, e.MetadataLockTimeout}
	request := schemachange.Request{
		Session: statement.Session, SQL: statement.SQL, InsertRows: statement.InsertRows, Evaluator: e.Evaluator, Locks: locks, Readers: locks,
		Base: logentry.Transaction{Origin: logentry.OriginClient, Records: records}, IsResumable: true, ConnectionID: e.ConnectionID,
		Extend: func(transaction *logentry.Transaction, state *statemachine.State) error {
			access, err := e.Host.GetAccess()
			return cmp.Or(err, e.checkChangedObjects(classification, state.Catalog), checkRoutineGrants(transaction, state, limits, e.Account, access),
				AddRoutineGrants(transaction, state, e.Account, access))
		},
		Validate: func(result *ddl.Result) error {
			if err := checkSourceSyntax(result); err != nil {
				return err
			}
			if classification.Object == catalog.ObjectView && classification.Select != "" {
				return e.Host.ValidateViews(ctx, epoch.State().Catalog, result.Change)
			}
			return cmp.Or(e.checkPrimaryKeys(classification, epoch.State().Catalog, result), e.Host.ValidateTables(ctx, epoch.State().Catalog, result))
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
	e.Host.RecordCommit()
	if classification.Action != ddl.ActionCreate || classification.Object == ddl.ObjectIndex || result.SetsAutoIncrement {
		for _, target := range classification.Targets {
			e.Host.RecordOpenedTable(target.Database, target.Name)
		}
	}
	for _, warning := range result.Warnings {
		expression.Note(ctx, warning)
	}
	return result, nil
}

func (e *Executor) waitUntilWritable(ctx context.Context, epoch *commit.Epoch, targets []ddl.Name) error {
	for _, target := range targets {
		if err := e.rejectSystemDatabase(target.Database); err != nil {
			return err
		}
		mode, err := txn.WaitWhileFrozen(ctx, epoch, target.Database, e.RowLockTimeout)
		if err != nil {
			return err
		}
		if mode != logentry.AccessOpen {
			return txn.ConvertError(statemachine.AccessPolicyError{Mode: logentry.AccessReadOnly})
		}
	}
	return nil
}

func (e *Executor) createTableFromQuery(ctx *expression.Context, session ddl.Session, text string, classification *ddl.Classification) (affectedRows uint64, err error) {
	if e.isTemporaryTable(classification.Targets[0]) {
		return 0, sqlerror.NewUnsupported("CREATE TABLE ... SELECT with the name of a temporary table")
	}
	if session.SelectColumns, err = e.Host.DefineSelectColumns(ctx, classification); err != nil {
		return 0, err
	}
	insertRows := func(parent context.Context, table *catalog.Table, submit commit.SubmitFunc) (err error) {
		affectedRows, err = e.Host.InsertSelectedRows(&expression.Context{Context: parent, State: ctx.State}, table, session.SelectColumns, classification.Select, submit)
		return err
	}
	_, err = e.changeSchema(ctx, schemachange.Request{Session: session, SQL: text, InsertRows: insertRows}, classification)
	return affectedRows, err
}
