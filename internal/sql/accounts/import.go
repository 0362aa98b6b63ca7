package accounts

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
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
	e := &editor{base: &Set{}, changes: byName}
	for _, definition := range definitions {
		if account := byName[definition.Name]; account != nil {
			account.PasswordState, account.Policy.LifetimeDays = definition.PasswordState, definition.LifetimeDays
			account.NeedsExecuteGrant = !definition.HasImplicitExecute
		}
	}
	e.drop(slices.Collect(maps.Keys(failures))...)
	return e.buildSet(), failures
}

// Merge returns s with the accounts of imported, which replace those of the same name, and without the accounts
// in dropped, except for those that a client of this cluster created.
func (s *Set) Merge(imported *Set, dropped []Name) *Set {
	e := &editor{base: s, changes: map[Name]*Account{}}
	e.drop(slices.DeleteFunc(slices.Clone(dropped), func(name Name) bool { return !s.Has(name) || s.Lookup(name).IsLocal })...)
	var writes []logentry.RecordWrite
	for recordName, value := range imported.records.ScanRecords(accountPrefix) {
		writes = append(writes, logentry.RecordWrite{Name: recordName, Value: value})
	}
	return e.buildSet().applyWrites(writes)
}

// Omit returns s without accounts. It keeps the grants of them as roles.
func (s *Set) Omit(accounts iter.Seq[*Account]) *Set {
	changes := map[Name]*Account{}
	for account := range accounts {
		changes[account.Name] = nil
	}
	return s.applyChanges(changes)
}

// importStatement is ApplyReplicated in place, for a statement that changes only the account name.
func importStatement(byName map[Name]*Account, name Name, text string) error {
	statement, err := parseReplicated(Session{}, text)
	if err != nil {
		return err
	}
	previous := byName[name]
	if _, err = new(Set).editWithChanges(byName, statement, NewUnrestrictedAccess(), nil); err != nil {
		if delete(byName, name); previous != nil {
			byName[name] = previous
		}
	}
	return err
}
