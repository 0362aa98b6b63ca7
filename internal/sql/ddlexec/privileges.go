package ddlexec

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/sql/systemtable"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func (e *Executor) checkAccess(check func(*accounts.Access) error) error {
	access, err := e.Host.GetAccess()
	if access != nil {
		err = check(access)
	}
	return err
}

func (e *Executor) checkTableAccess(required accounts.Privilege, table ddl.Name) error {
	return e.checkAccess(func(access *accounts.Access) error { return access.CheckTable(required, table.Database, table.Name) })
}

// checkDDLPrivileges requires the privileges that MySQL requires for a schema change.
func (e *Executor) checkDDLPrivileges(access *accounts.Access, statement *ddl.Classification) error {
	if statement.HasDefiner {
		if err := e.Host.GetAccounts().CheckDefiner(access, accounts.Name{User: statement.DefinerUser, Host: statement.DefinerHost}); err != nil {
			return err
		}
	}
	for i, target := range statement.Targets {
		if err := checkDDLTarget(access, statement, target, i%2 == 1); err != nil {
			return err
		}
	}
	for _, reference := range statement.References {
		required := accounts.References
		switch {
		case statement.Object == catalog.ObjectTrigger:
			required = accounts.Trigger
		case statement.IsLike:
			return access.CheckColumns(accounts.Select, reference.Database, reference.Name)
		}
		if err := access.CheckTable(required, reference.Database, reference.Name); err != nil {
			return err
		}
	}
	return nil
}

// checkChangedObjects requires the privileges that depend on the definitions in schema which a planned statement alters or drops.
func (e *Executor) checkChangedObjects(statement *ddl.Classification, schema *catalog.Catalog) error {
	if statement.Action != ddl.ActionDrop && (statement.Action != ddl.ActionAlter || statement.Object == catalog.ObjectView) {
		return nil
	}
	return e.checkAccess(func(access *accounts.Access) (err error) {
		for _, target := range statement.Targets {
			switch object := schema.Object(statement.Object, target.Database, target.Name); {
			case object == nil:
			case object.Kind == catalog.ObjectTrigger:
				err = cmp.Or(err, access.CheckTable(accounts.Trigger, object.Database, object.Table))
			case accounts.GetDefiner(object) != access.Name():
				err = cmp.Or(err, e.Host.GetAccounts().CheckSystemUser(access, accounts.GetDefiner(object)))
			}
		}
		return err
	})
}

// checkDDLTarget checks one object. isSecond marks the new name of a rename.
func checkDDLTarget(access *accounts.Access, statement *ddl.Classification, target ddl.Name, isSecond bool) error {
	required := map[ddl.Action]accounts.Privilege{
		ddl.ActionCreate: accounts.Create, ddl.ActionAlter: accounts.Alter, ddl.ActionDrop: accounts.Drop,
		ddl.ActionTruncate: accounts.Drop, ddl.ActionRename: accounts.Alter | accounts.Drop,
	}[statement.Action]
	isRename := statement.Action == ddl.ActionRename || statement.Action == ddl.ActionAlter && len(statement.Targets) > 1
	switch object := statement.Object; {
	case object == ddl.ObjectDatabase:
		return access.CheckDatabase(required, target.Database)
	case object == catalog.ObjectEvent:
		return access.CheckDatabase(accounts.Event, target.Database)
	case object == catalog.ObjectTrigger: // Its table decides.
		return nil
	case (object == catalog.ObjectProcedure || object == catalog.ObjectFunction) && statement.Action == ddl.ActionCreate:
		return access.CheckDatabase(accounts.CreateRoutine, target.Database)
	case object == catalog.ObjectProcedure || object == catalog.ObjectFunction:
		return access.CheckRoutine(accounts.AlterRoutine, accounts.GetRoutineLevel(object), target.Database, target.Name)
	case object == ddl.ObjectIndex:
		required = accounts.Index
	case object == catalog.ObjectView && statement.Action != ddl.ActionDrop:
		if required = accounts.CreateView; statement.OrReplace || statement.Action == ddl.ActionAlter {
			required |= accounts.Drop
		}
	case statement.IsExchange:
		required |= accounts.Create | accounts.Insert | accounts.Drop
	case isRename && isSecond:
		required = accounts.Create | accounts.Insert
	case statement.TruncatesPartitions:
		required = accounts.Drop
	case isRename || statement.RemovesRows:
		required |= accounts.Drop
	}
	return access.CheckTable(required, target.Database, target.Name)
}

func grantsRoutinePrivileges(state *statemachine.State) bool {
	return string(state.Record(sessionvar.RecordPrefix+"automatic_sp_privileges")) != "0"
}

// checkRoutineGrants refuses a transaction for which only one of the cluster and the old source would change grants. limits may be nil.
func checkRoutineGrants(transaction *logentry.Transaction, state *statemachine.State, limits *ddl.SourceLimits, creator accounts.Name, access *accounts.Access) error {
	if limits == nil || limits.GrantsRoutinePrivileges == nil || *limits.GrantsRoutinePrivileges == grantsRoutinePrivileges(state) {
		return nil
	}
	dryRun := logentry.Transaction{Catalog: transaction.Catalog}
	if err := accounts.AddRoutineGrants(&dryRun, state, creator, access); err != nil || len(dryRun.Records) == 0 {
		return err
	}
	return ddl.NewReplayError("creating or dropping this routine with another automatic_sp_privileges than the source's")
}

// AddRoutineGrants is accounts.AddRoutineGrants unless automatic_sp_privileges is off.
func AddRoutineGrants(transaction *logentry.Transaction, state *statemachine.State, creator accounts.Name, access *accounts.Access) (err error) {
	recordCount := len(transaction.Records)
	if grantsRoutinePrivileges(state) {
		err = accounts.AddRoutineGrants(transaction, state, creator, access)
	}
	// A replay knows neither that variable nor the session's roles, so it grants exactly if the binlog names the creator.
	isRoutine := func(object *catalog.Object) bool { return accounts.GetRoutineLevel(object.Kind) != "" }
	if len(transaction.Records) == recordCount && transaction.Binlog != nil && slices.ContainsFunc(transaction.Catalog.PutObjects, isRoutine) {
		transaction.Binlog.InvokerUser, transaction.Binlog.InvokerHost = "", ""
	}
	return err
}

func (e *Executor) rejectSystemDatabase(name string) error {
	if systemtable.IsSystemDatabase(strings.ToLower(name)) {
		return sqlerror.New(sqlerror.DatabaseAccessDenied, "Access denied for user '%s'@'%s' to database '%s'", e.Account.User, e.Account.Host, name)
	}
	return nil
}
