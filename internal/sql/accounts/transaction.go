package accounts

import (
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// NewBootstrapSet returns the accounts of a new cluster: Root with all privileges.
func NewBootstrapSet(rootPassword string) (*Set, error) {
	credential, err := hashPassword(CachingSHA2Plugin, rootPassword)
	if err != nil {
		return nil, err
	}
	root := newRootAccount()
	root.Credential = credential
	return (&Set{isInline: true}).applyChanges(map[Name]*Account{Root: root}), nil
}

func newRootAccount() *Account {
	return &Account{
		Name: Root, Plugin: CachingSHA2Plugin, AllDynamic: true,
		Grants: []Grant{{Object: Object{Level: GlobalLevel}, Privileges: globalPrivileges}},
	}
}

// NewTransaction returns the transaction that executes a client's statement on state, after checking the privileges
// of session.Account. The binlog gets the statement with password hashes in place of passwords.
func NewTransaction(state *statemachine.State, session Session, statement *Statement) (*logentry.Transaction, error) {
	return newTransaction(state, session, statement, func(set *Set) *Access { return set.GetAccessWithRoles(session.Account, session.Roles) })
}

func newTransaction(state *statemachine.State, session Session, statement *Statement, getAccess func(*Set) *Access) (*logentry.Transaction, error) {
	set, err := Load(state.Records)
	if err != nil {
		return nil, err
	}
	// A prepared statement was parsed at an earlier time. Its text keeps the meaning that it had then.
	executed := *statement
	session.Database, session.Mode = statement.session.Database, statement.session.Mode
	executed.session = session
	e, err := set.edit(&executed, getAccess(set), state.Catalog)
	if err != nil {
		return nil, err
	}
	for name, account := range e.changes {
		if account != nil && !set.Has(name) {
			account.IsLocal = true
		}
	}
	// The statement has checked its objects and definers in this catalog.
	transaction := &logentry.Transaction{Conditions: logentry.Conditions{CatalogVersion: new(state.Catalog.Version)}}
	if !e.isLocal {
		transaction.Origin = logentry.OriginClient
		transaction.Statement = &logentry.Statement{SQL: e.loggedText, Database: session.Database, SQLMode: session.Mode.String()}
	}
	e.buildSet().AddToTransaction(transaction)
	return transaction, nil
}

// NewReplayedTransaction is NewTransaction without the checks of privileges and objects, for a statement from the cluster's own binlog.
func NewReplayedTransaction(state *statemachine.State, session Session, statement *Statement) (*logentry.Transaction, error) {
	session.isReplay = true
	return newTransaction(state, session, statement, func(*Set) *Access { return NewUnrestrictedAccess() })
}
