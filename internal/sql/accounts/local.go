package accounts

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"maps"
	"reflect"
)

// MarkLocal returns s with IsLocal set to isLocal in accounts, which are of s.
func (s *Set) MarkLocal(isLocal bool, accounts []*Account) *Set {
	changes := map[Name]*Account{}
	for _, account := range accounts {
		if account.IsLocal != isLocal {
			changes[account.Name] = account.clone()
			changes[account.Name].IsLocal = isLocal
		}
	}
	return s.applyChanges(changes)
}

// ListNames returns the accounts, existing or not, that text names. It is the logged text of an account statement that s accepts.
func (s *Set) ListNames(session Session, text string) ([]Name, error) {
	session.includesLocal = true
	statement, _, err := Parse(session, text)
	if err != nil || statement == nil {
		return nil, err
	}
	e, err := s.edit(statement, NewUnrestrictedAccess(), nil)
	if err != nil {
		return nil, err
	}
	for name, account := range e.changes {
		if (account != nil) != s.Has(name) {
			e.names = append(e.names, name)
		}
	}
	return e.names, nil
}

// ListChangedNames returns the accounts that only one of before and s, which derives from it, has, or whose HashAccess differs.
func (s *Set) ListChangedNames(before *Set) (names []Name) {
	for earlier, later := range s.ScanChanges(before) {
		if earlier == nil || later == nil || !bytes.Equal(earlier.HashAccess(), later.HashAccess()) {
			names = append(names, cmp.Or(earlier, later).Name)
		}
	}
	return names
}

// HashAccess returns a digest of what HasSameAccess and HasSameLoginRules compare. It is equal for two reads of an unchanged account from one server.
func (a *Account) HashAccess() []byte {
	digest := sha256.Sum256(encodeJSON([]any{a.Credential, a.Locked, a.RequiresTLS, a.Grants, a.Roles, a.Dynamic, a.AllDynamic, a.DefaultRoles, a.listLoginRules()}))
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
