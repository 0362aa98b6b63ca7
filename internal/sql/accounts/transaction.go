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
	return newSet(map[Name]*Account{Root: root}), nil
}

func newRootAccount() *Account {
	return &Account{
		Name: Root, Plugin: CachingSHA2Plugin, AllDynamic: true,
		Grants: []Grant{{Object: Object{Level: GlobalLevel}, Privileges: globalPrivileges}},
	}
}

// AddToTransaction makes transaction store s, on the condition that the record is still previous.
func (s *Set) AddToTransaction(transaction *logentry.Transaction, previous []byte) error {
	record, err := s.Encode()
	if err != nil {
		return err
	}
	transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: RecordName, Value: record})
	transaction.Conditions.Records = append(transaction.Conditions.Records, logentry.RecordWrite{Name: RecordName, Value: previous})
	return nil
}

// NewTransaction returns the transaction that executes a client's statement on state, after checking the privileges
// of session.Account. The binlog gets the statement with password hashes in place of passwords.
func NewTransaction(state *statemachine.State, session Session, statement *Statement) (*logentry.Transaction, error) {
	return newTransaction(state, session, statement, func(set *Set) *Access { return set.GetAccessWithRoles(session.Account, session.Roles) })
}

func newTransaction(state *statemachine.State, session Session, statement *Statement, getAccess func(*Set) *Access) (*logentry.Transaction, error) {
	record := state.Record(RecordName)
	set, err := Decode(record)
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
	for name, account := range e.accounts {
		if set.byName[name] == nil {
			account.IsLocal = true
		}
	}
	// The statement has checked its objects and definers in this catalog.
	transaction := &logentry.Transaction{Conditions: logentry.Conditions{CatalogVersion: new(state.Catalog.Version)}}
	if !e.isLocal {
		transaction.Origin = logentry.OriginClient
		transaction.Statement = &logentry.Statement{SQL: e.loggedText, Database: session.Database, SQLMode: session.Mode.String()}
	}
	return transaction, newSet(e.accounts).AddToTransaction(transaction, record)
}

// NewReplayedTransaction is NewTransaction without the checks of privileges and objects, for a statement from the cluster's own binlog.
func NewReplayedTransaction(state *statemachine.State, session Session, statement *Statement) (*logentry.Transaction, error) {
	session.isReplay = true
	return newTransaction(state, session, statement, func(*Set) *Access { return NewUnrestrictedAccess() })
}
