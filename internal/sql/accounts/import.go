package accounts

import (
	"maps"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// Definition is a user or role as a source describes it.
type Definition struct {
	Name Name
	// Statements are its CREATE USER, with the password hash, and its GRANT statements. They are
	// empty for a reserved account.
	Statements []string
	PasswordState
	// LifetimeDays is absent from CREATE USER while the password is expired.
	LifetimeDays *int
	// HasImplicitExecute is the inverse of Account.NeedsExecuteGrant. Only a cluster has such accounts.
	HasImplicitExecute bool
}

// Import returns the accounts of a source, and the cause for each one that it leaves out. An account with a
// clause that is not supported is left out entirely, since the clause may restrict it.
func Import(definitions []Definition) (imported *Set, failures map[Name]error) {
	byName := map[Name]*Account{}
	failures = map[Name]error{}
	apply := func(name Name, statements []string) {
		for _, statement := range statements {
			if failures[name] != nil {
				return
			}
			if strings.HasPrefix(statement, "REVOKE ") {
				failures[name] = sqlerror.NewUnsupported("partial revokes")
			} else if err := importStatement(byName, name, statement); err != nil {
				failures[name] = err
			}
		}
	}
	// All accounts are created before any grant, which may name a role.
	for _, definition := range definitions {
		apply(definition.Name, definition.Statements[:min(1, len(definition.Statements))])
	}
	for _, definition := range definitions {
		apply(definition.Name, definition.Statements[min(1, len(definition.Statements)):])
	}
	e := &editor{accounts: byName}
	for _, definition := range definitions {
		if account := e.accounts[definition.Name]; failures[definition.Name] != nil {
			e.drop(definition.Name)
		} else if account != nil {
			account.PasswordState, account.Policy.LifetimeDays = definition.PasswordState, definition.LifetimeDays
			account.NeedsExecuteGrant = !definition.HasImplicitExecute
		}
	}
	return newSet(e.accounts), failures
}

// Merge returns s with the accounts of imported, which replace those of the same name, and without the accounts
// in dropped, except for those that a client of this cluster created.
func (s *Set) Merge(imported *Set, dropped []Name) *Set {
	e := &editor{accounts: maps.Clone(s.byName)}
	for _, name := range dropped {
		if account := e.accounts[name]; account != nil && !account.IsLocal {
			e.drop(name)
		}
	}
	maps.Copy(e.accounts, imported.byName)
	return newSet(e.accounts)
}

// Filter returns the accounts of s whose names isKept accepts.
func (s *Set) Filter(isKept func(Name) bool) *Set {
	byName := maps.Clone(s.byName)
	maps.DeleteFunc(byName, func(name Name, _ *Account) bool { return !isKept(name) })
	return newSet(byName)
}

// importStatement is ApplyReplicated in place, for a statement that changes only the account name.
func importStatement(byName map[Name]*Account, name Name, text string) error {
	statement, err := parseReplicated(Session{}, text)
	if err != nil {
		return err
	}
	previous := byName[name]
	if _, err = editAccounts(byName, statement, NewUnrestrictedAccess(), nil); err != nil {
		if delete(byName, name); previous != nil {
			byName[name] = previous
		}
	}
	return err
}
