package accounts

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

func (p *parser) parseRevoke() {
	clauseOffset := p.Token.Offset
	ifExists := p.Accept("IF", "EXISTS")
	var names []Name
	var authorize func(*editor) error
	var revoke func(*editor, *Account) error
	switch {
	case p.isPrivilegeClause("FROM"):
		clause := p.parsePrivilegeClause()
		clause.isRevoke = true
		authorize = func(e *editor) error {
			// A replica gives the automatic grant on a routine to its definer instead of its creator, so it may lack this one.
			if level := clause.object.Level; !ifExists && (level == ProcedureLevel || level == FunctionLevel) && !strings.Contains(e.loggedText, "/*") {
				e.rewriteLoggedText(clauseOffset, clauseOffset, "/*!80030 IF EXISTS */ ")
			}
			if clause.all && clause.object.Level == GlobalLevel && e.actor.CheckGlobal(CreateUser) == nil {
				return nil
			}
			_, err := e.respellColumns(clause, names)
			return cmp.Or(e.checkGrantor(clause), e.checkDatabaseName(clause), err)
		}
		revoke = func(e *editor, account *Account) error { return account.revoke(clause, ifExists || e.replicated) }
		if clause.all && clause.object.Level == GlobalLevel && !p.session.IsMySQL57 {
			revoke = revokeAllPrivileges
		}
	case p.Accept("ALL"):
		p.Accept("PRIVILEGES")
		p.Expect(",")
		p.Expect("GRANT", "OPTION")
		authorize = func(e *editor) error { return e.actor.CheckGlobal(CreateUser) }
		revoke = revokeAllPrivileges
	default:
		roles := p.parseNames()
		authorize = func(e *editor) error {
			for _, role := range roles {
				if e.lookup(role) == nil && !e.replicated && !ifExists {
					return newUnknownRoleError(role)
				}
			}
			return e.checkRoleAdministration(roles)
		}
		revoke = func(_ *editor, account *Account) error {
			account.revokeRoles(roles...)
			return nil
		}
	}
	p.Expect("FROM")
	names = p.parseNames()
	ignoreUnknown := p.Accept("IGNORE", "UNKNOWN", "USER")
	p.statement.apply = func(e *editor) error {
		err := authorize(e)
		for index := 0; index < len(names) && err == nil; index++ {
			var whenAbsent error
			if !ignoreUnknown {
				whenAbsent = newNoGrantError(names[index])
			}
			if err = e.checkSystemUser(names[index]); err == nil {
				err = e.update(names[index], whenAbsent, func(account *Account) error { return revoke(e, account) })
			}
		}
		return err
	}
}

// revokeAllPrivileges covers every level and the grant option, but no role.
func revokeAllPrivileges(_ *editor, account *Account) error {
	account.Grants, account.SpelledColumns, account.Dynamic, account.AllDynamic = nil, nil, nil, false
	return nil
}

func (a *Account) revokeRoles(roles ...Name) {
	a.Roles = slices.DeleteFunc(a.Roles, func(grant RoleGrant) bool { return slices.Contains(roles, grant.Role) })
	a.DefaultRoles = a.filterGrantedRoles(a.DefaultRoles)
}

func newNoGrantError(name Name) error {
	return sqlerror.New(sqlerror.NonexistingGrant, "There is no such grant defined for user '%s' on host '%s'", name.User, name.Host)
}

func (a *Account) revoke(clause privilegeClause, ifExists bool) error {
	global := clause.object.Level == GlobalLevel
	if global && a.AllDynamic && len(clause.dynamic) > 0 {
		return sqlerror.NewUnsupported("revoking one dynamic privilege from an account that was granted ALL")
	}
	for column, privileges := range clause.columns {
		if a.getPrivileges(clause.object.getColumnObject(column))&privileges != privileges && !ifExists {
			return a.newNoTableGrantError(clause.object.Name)
		}
	}
	a.NeedsExecuteGrant = a.NeedsExecuteGrant || clause.static&Execute != 0
	var held Privilege
	revokesGrantOption := clause.static&GrantOption != 0
	if clause.static == GrantOption && len(clause.dynamic) > 0 { // Beside only dynamic privileges, it leaves the static ones their option.
		clause.static = 0
	}
	for _, grant := range slices.Clone(a.Grants) {
		var revoked Privilege
		if grant.Object == clause.object {
			revoked, held = clause.static, held|grant.Privileges
		} else if grant.Level == ColumnLevel && clause.object == (Object{Level: TableLevel, Database: grant.Database, Name: grant.Name}) {
			revoked, held = clause.static|clause.columns[grant.Column], held|grant.Privileges
		}
		a.setPrivileges(grant.Object, grant.Privileges&^revoked)
	}
	if global && clause.all {
		a.Dynamic, a.AllDynamic = nil, false
	}
	for _, name := range clause.dynamic {
		delete(a.Dynamic, name)
	}
	if global && revokesGrantOption { // MySQL enforces this, although its SHOW GRANTS still lists the option.
		for name := range a.Dynamic {
			a.Dynamic[name] = false
		}
	}
	switch {
	case global, ifExists, held != 0 && (clause.all || clause.static&^held == 0):
		return nil
	case clause.object.Level == DatabaseLevel:
		return newNoGrantError(a.Name)
	case clause.object.Level != TableLevel:
		return sqlerror.New(sqlerror.NonexistingRoutineGrant, "There is no such grant defined for user '%s' on host '%s' on routine '%s'", a.User, a.Host, clause.object.Name)
	}
	return a.newNoTableGrantError(clause.object.Name)
}

func (a *Account) newNoTableGrantError(table string) error {
	return sqlerror.New(sqlerror.NonexistingTableGrant, "There is no such grant defined for user '%s' on host '%s' on table '%s'", a.User, a.Host, table)
}
