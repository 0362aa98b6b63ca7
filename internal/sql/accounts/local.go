package accounts

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
)

// MarkLocal returns s with IsLocal set to isLocal in the accounts that isSelected accepts.
func (s *Set) MarkLocal(isLocal bool, isSelected func(*Account) bool) *Set {
	byName := maps.Clone(s.byName)
	for name, account := range s.byName {
		if account.IsLocal != isLocal && isSelected(account) {
			byName[name] = account.clone()
			byName[name].IsLocal = isLocal
		}
	}
	return newSet(byName)
}

// ListNames returns the accounts, existing or not, that text names. It is the logged text of an account statement that s accepts.
func (s *Set) ListNames(session Session, text string) ([]Name, error) {
	statement, _, err := Parse(session, text)
	if err != nil || statement == nil {
		return nil, err
	}
	e, err := s.MarkLocal(false, func(*Account) bool { return true }).edit(statement, NewUnrestrictedAccess(), nil)
	if err != nil {
		return nil, err
	}
	for _, account := range s.accounts {
		if e.accounts[account.Name] == nil {
			e.names = append(e.names, account.Name)
		}
	}
	for name := range e.accounts {
		if s.byName[name] == nil {
			e.names = append(e.names, name)
		}
	}
	return e.names, nil
}

// ListChangedNames returns the accounts that only one of s and other has, or whose HashAccess differs.
func (s *Set) ListChangedNames(other *Set) (names []Name) {
	for _, account := range slices.Concat(s.List(), other.List()) {
		before, after := s.Lookup(account.Name), other.Lookup(account.Name)
		if before != after && (before == nil || after == nil || account == before && !bytes.Equal(before.HashAccess(), after.HashAccess())) {
			names = append(names, account.Name)
		}
	}
	return names
}

// HashAccess returns a digest of what HasSameAccess and HasSameLoginRules compare. It is equal for two reads of an unchanged account from one server.
func (a *Account) HashAccess() []byte {
	encoded, err := json.Marshal([]any{a.Credential, a.Locked, a.RequiresTLS, a.Grants, a.Roles, a.Dynamic, a.AllDynamic, a.DefaultRoles, a.listLoginRules()})
	if err != nil {
		panic(err) // The fields consist of numbers, strings and byte slices.
	}
	digest := sha256.Sum256(encoded)
	return digest[:]
}

// listLoginRules omits the generations, which depend on the statements that a server has executed.
func (a *Account) listLoginRules() []any {
	return []any{
		hex.EncodeToString(a.SecondaryCredential), a.PasswordExpired, a.Policy, a.Lockout.AttemptCount, a.Lockout.Days,
		a.MaxConnections, a.HourlyLimits.Queries, a.HourlyLimits.Updates, a.HourlyLimits.Connections,
	}
}

// HasSameLoginRules reports whether a and other have the same secondary password, expiry, policies, limits and default roles.
func (a *Account) HasSameLoginRules(other *Account) bool {
	return reflect.DeepEqual(a.listLoginRules(), other.listLoginRules()) && haveSameElements(a.DefaultRoles, other.DefaultRoles)
}

// HasSameAccess reports whether a and other have the same password, lock and grants.
func (a *Account) HasSameAccess(other *Account) bool {
	// ALL stands for another list of dynamic privileges on each server.
	hasAll := a.getPrivileges(Object{Level: GlobalLevel})|GrantOption == globalPrivileges
	// MySQL's SHOW GRANTS still lists the grant option of a dynamic privilege after its REVOKE.
	hasSameDynamic := maps.EqualFunc(a.Dynamic, other.Dynamic, func(_, _ bool) bool { return true })
	return bytes.Equal(a.Credential, other.Credential) && a.Locked == other.Locked && a.RequiresTLS == other.RequiresTLS &&
		haveSameElements(a.Grants, other.Grants) && haveSameElements(a.Roles, other.Roles) &&
		(hasAll || a.AllDynamic || other.AllDynamic || hasSameDynamic)
}
