package accounts

import (
	"cmp"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// GetDefiner returns the DEFINER of a view or stored program.
func GetDefiner(object *catalog.Object) Name {
	return Name{User: object.DefinerUser, Host: strings.ToLower(object.DefinerHost)}
}

// GetRoutineLevel returns the level of grants on an object of kind, or "" if it is not a routine.
func GetRoutineLevel(kind catalog.ObjectKind) Level {
	switch kind {
	case catalog.ObjectFunction:
		return FunctionLevel
	case catalog.ObjectProcedure:
		return ProcedureLevel
	}
	return ""
}

// CheckSystemUser allows only an actor with SYSTEM_USER to act on another such account, or on one named root, and on its objects.
func (s *Set) CheckSystemUser(actor *Access, name Name) error {
	return accountFinder(s.Lookup).checkSystemUser(actor, name)
}

func (find accountFinder) checkSystemUser(actor *Access, name Name) error {
	if name.User == Root.User || find.getAccess(name, &[]Name{}).HasGlobal(0, "SYSTEM_USER") {
		return actor.CheckGlobal(0, "SYSTEM_USER")
	}
	return nil
}

// CheckDefiner requires the privileges to write a definition that runs as definer.
func (s *Set) CheckDefiner(actor *Access, definer Name) error {
	if definer.Host = strings.ToLower(definer.Host); actor.name == definer {
		return nil
	}
	if err := actor.CheckGlobal(Super, "SET_ANY_DEFINER", "SET_USER_ID"); err != nil {
		return err
	}
	if err := s.CheckSystemUser(actor, definer); err != nil || s.Lookup(definer) != nil {
		return err
	}
	return actor.CheckGlobal(Super, "ALLOW_NONEXISTENT_DEFINER", "SET_USER_ID")
}

// CheckRoutineDefiner requires that the account may execute a routine that it defines. Releases up to 443ddc7 stored no grant for a
// creator, so for an account from before an upgrade CREATE ROUTINE stands for it until EXECUTE is revoked.
func (a *Access) CheckRoutineDefiner(routine *catalog.Object) error {
	if len(a.holders) > 0 && !a.holders[0].NeedsExecuteGrant && a.CheckDatabase(CreateRoutine, routine.Database) == nil {
		return nil
	}
	return a.CheckRoutine(Execute, GetRoutineLevel(routine.Kind), routine.Database, routine.Name)
}

// checkOrphans restricts an operation that adds or removes the account name, which would adopt or orphan the objects that it defines.
func (e *editor) checkOrphans(operation string, name Name) error {
	if e.replicated || e.actor.HasGlobal(0, "ALLOW_NONEXISTENT_DEFINER", "SET_USER_ID") {
		return nil
	}
	for _, object := range e.schema.AllObjects() {
		if GetDefiner(object) == name {
			return sqlerror.New(sqlerror.CannotUserReferencedAsDefiner, "Operation %s failed for %s as it is referenced as a definer account in a stored %s.", operation, name, strings.ToLower(string(object.Kind)))
		}
	}
	return nil
}

// AddRoutineGrants extends a transaction that changes the catalog of state, as MySQL's automatic_sp_privileges does: a dropped
// routine loses all its grants, and creator may execute and alter a new one. access has the privileges of its session, and is nil if unknown.
func AddRoutineGrants(transaction *logentry.Transaction, state *statemachine.State, creator Name, access *Access) error {
	listRoutine := func(key catalog.ObjectKey) []Object {
		if level := GetRoutineLevel(key.Kind); level != "" {
			return []Object{{Level: level, Database: key.Database, Name: strings.ToLower(key.Name)}}
		}
		return nil
	}
	var dropped, created []Object
	// DROP DATABASE keeps the grants.
	if len(transaction.Catalog.DropDatabases) == 0 {
		for _, key := range transaction.Catalog.DropObjects {
			dropped = append(dropped, listRoutine(key)...)
		}
	}
	for _, object := range transaction.Catalog.PutObjects {
		if state.Catalog.Object(object.Kind, object.Database, object.Name) == nil {
			created = append(created, listRoutine(object.Key())...)
		}
	}
	if dropped == nil && created == nil {
		return nil
	}
	set, err := Load(state.Records)
	if err != nil {
		return err
	}
	e := &editor{base: set, changes: map[Name]*Account{}}
	for _, routine := range dropped {
		for _, account := range e.listMatching(set.scanContaining(encodeJSON(routine.Name)), func(account *Account) bool { return account.getPrivileges(routine) != 0 }) {
			e.cloneAccount(account).setPrivileges(routine, 0)
		}
	}
	for _, routine := range created {
		const automatic = Execute | AlterRoutine
		account := e.lookup(creator)
		if account != nil && automatic&^account.getPrivileges(routine) != 0 &&
			automatic&^cmp.Or(access, set.GetClientAccess(creator, nil, creator.Host)).getObjectPrivileges(routine) != 0 {
			e.cloneAccount(account).setPrivileges(routine, account.getPrivileges(routine)|automatic)
		}
	}
	if len(e.changes) > 0 {
		e.buildSet().AddToTransaction(transaction)
	}
	return nil
}
