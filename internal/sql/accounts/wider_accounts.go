package accounts

import (
	"net/netip"
	"slices"
)

// While no role is active, MySQL finds the grants on a database, table or routine by user name and client address, not by account.
// A login as app@localhost therefore also has those of app@'%', on each object for which it has none of its own.

// GetClientAccess is GetAccessWithRoles for a connection from clientHost. For a definer, clientHost is name.Host.
func (s *Set) GetClientAccess(name Name, roles *[]Name, clientHost string) *Access {
	access := s.GetAccessWithRoles(name, roles)
	if access.hasActiveRole || len(access.holders) != 1 {
		return access
	}
	for _, widerName := range s.ListWiderAccounts(name, clientHost) {
		wider, merged := s.Lookup(widerName), access.holders[0].clone()
		for _, grant := range wider.Grants {
			isHidden := slices.ContainsFunc(access.holders[0].Grants, func(own Grant) bool { return own.getGrantKey() == grant.getGrantKey() })
			if grant.Level != GlobalLevel && grant.Level != DatabaseLevel && !isHidden {
				merged.Grants = append(merged.Grants, grant)
			}
		}
		access.holders[0], access.widerAccounts = merged, append(access.widerAccounts, wider)
	}
	return access
}

// ListWiderAccounts returns the other accounts of name.User that match clientHost, the most specific first.
func (s *Set) ListWiderAccounts(name Name, clientHost string) (names []Name) {
	address, err := netip.ParseAddr(clientHost)
	for _, account := range s.listByUser(name.User) {
		if account.Name != name &&
			(err == nil && matchesHost(account.Host, address.Unmap()) || err != nil && matchesPattern(account.Host, clientHost)) {
			names = append(names, account.Name)
		}
	}
	return names
}

// getGrantKey returns the table of a column, because MySQL keeps the grants on both in one entry, or else o.
func (o Object) getGrantKey() Object {
	if o.Level == ColumnLevel {
		o.Level, o.Column = TableLevel, ""
	}
	return o
}
