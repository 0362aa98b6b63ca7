package accounts

import (
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// SetsRoles reports whether the statement is SET ROLE.
func (s *Statement) SetsRoles() bool { return s.selectRoles != nil }

// SelectRoles returns the roles that a SET ROLE statement activates for the account name.
func (s *Set) SelectRoles(statement *Statement, name Name) ([]Name, error) {
	account := s.Lookup(name)
	if account == nil {
		account = &Account{Name: name}
	}
	return statement.selectRoles(account)
}

func (p *parser) parseSetRole() {
	var named []Name
	keyword := p.AcceptAny("DEFAULT", "NONE", "ALL")
	if keyword == "" || keyword == "ALL" && p.Accept("EXCEPT") {
		named = p.parseNames()
	}
	p.statement.selectRoles = func(account *Account) (roles []Name, _ error) {
		if keyword == "DEFAULT" {
			return account.ListGrantedDefaultRoles(), nil
		}
		for _, grant := range account.Roles {
			if slices.Contains(named, grant.Role) != (keyword == "ALL") {
				roles = append(roles, grant.Role)
			}
		}
		for _, role := range named {
			if keyword == "" && account.findRole(role) < 0 {
				return nil, sqlerror.New(sqlerror.RoleNotGranted, "%s is not granted to %s", role.Quote(), account.Quote())
			}
		}
		return roles, nil
	}
}

// FormatRoles returns the value of CURRENT_ROLE().
func (a *Access) FormatRoles() string {
	if len(a.roles) == 0 {
		return "NONE"
	}
	var names []string
	for _, role := range a.roles {
		names = append(names, role.Quote())
	}
	slices.Sort(names)
	return strings.Join(names, ",")
}
