package accounts

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
)

// privilegeClause is "privileges ON object" of GRANT and REVOKE.
type privilegeClause struct {
	object Object
	// all marks ALL PRIVILEGES, which at the global level includes the dynamic ones.
	all     bool
	static  Privilege
	columns map[string]Privilege
	// references are the columns as the statement has them.
	references []columnReference
	dynamic    []string
	// isRevoke admits a dynamic privilege that only a source knows, such as SET_USER_ID, if an account holds it.
	isRevoke bool
}

// isPrivilegeClause reports whether ON comes before terminator, which distinguishes privileges from roles.
func (p *parser) isPrivilegeClause(terminator string) bool {
	lookahead := p.Cursor
	for token := lookahead.Advance(); token.Kind != lexer.End && !token.Is(terminator) && !token.Is(";"); token = lookahead.Advance() {
		if token.Is("ON") {
			return true
		}
	}
	return false
}

func (p *parser) parsePrivilegeClause() privilegeClause {
	clause := privilegeClause{columns: map[string]Privilege{}}
	for p.parsePrivilege(&clause); p.Accept(","); {
		p.parsePrivilege(&clause)
	}
	p.Expect("ON")
	clause.object = p.parseObject()
	level := clause.object.Level
	if clause.all {
		clause.static |= level.getValidPrivileges() &^ GrantOption
	}
	switch {
	case len(clause.dynamic) > 0 && level != GlobalLevel:
		p.Fail(sqlerror.New(sqlerror.IllegalPrivilegeLevel, "Illegal privilege level specified for %s", clause.dynamic[0]))
	case clause.static&^level.getValidPrivileges() != 0 && level == DatabaseLevel:
		p.Fail(sqlerror.New(sqlerror.WrongUsage, "Incorrect usage of DB GRANT and GLOBAL PRIVILEGES"))
	case clause.static&^level.getValidPrivileges() != 0, len(clause.columns) > 0 && level != TableLevel:
		p.Fail(sqlerror.New(sqlerror.IllegalGrantForTable, "Illegal GRANT/REVOKE command; please consult the manual to see which privileges can be used"))
	}
	return clause
}

func (p *parser) parsePrivilege(clause *privilegeClause) {
	var words []string
	for next := p.Token; next.Kind == lexer.Word && !next.Is("ON"); next = p.Token {
		words = append(words, strings.ToUpper(p.Advance().Text))
	}
	name := strings.Join(words, " ")
	index := slices.Index(privilegeNames, name)
	switch {
	case name == "USAGE":
	case name == "ALL", name == "ALL PRIVILEGES":
		clause.all = true
	case name == "PROXY":
		p.reject("proxy users")
	case index < 0 && len(words) == 1 && strings.Contains(name, "_"):
		clause.dynamic = append(clause.dynamic, name)
	case index < 0:
		p.FailSyntax()
	case Privilege(1<<index)&columnPrivileges != 0 && p.Accept("("):
		for _, column := range lexer.ParseList(&p.Cursor, p.parseColumnReference) {
			clause.columns[strings.ToLower(column.name)] |= 1 << index
			clause.references = append(clause.references, column)
		}
		p.Expect(")")
	default:
		clause.static |= 1 << index
	}
}

func (p *parser) parseObject() Object {
	object := Object{Level: TableLevel, Database: p.session.Database}
	switch {
	case p.Accept("PROCEDURE"):
		object.Level = ProcedureLevel
	case p.Accept("FUNCTION"):
		object.Level = FunctionLevel
	default:
		p.Accept("TABLE")
	}
	wildcard := p.Accept("*")
	if wildcard && p.Accept(".") {
		p.Expect("*")
		return Object{Level: GlobalLevel}
	}
	if !wildcard {
		if object.Name = p.parseIdentifier(); p.Accept(".") {
			object.Database = object.Name
			if wildcard = p.Accept("*"); !wildcard {
				object.Name = p.parseIdentifier()
			}
		}
	}
	object.Database, object.Name = p.session.NameCase.FoldName(object.Database), p.session.NameCase.FoldName(object.Name)
	switch {
	case object.Database == "":
		p.Fail(sqlerror.New(sqlerror.NoDatabaseSelected, "No database selected"))
	case wildcard:
		return Object{Level: DatabaseLevel, Database: object.Database}
	case object.Level != TableLevel:
		object.Name = strings.ToLower(object.Name)
	}
	return object
}

// listGrants returns the static privileges of the clause by object.
func (c privilegeClause) listGrants() []Grant {
	grants := []Grant{{Object: c.object, Privileges: c.static}}
	for column, privileges := range c.columns {
		grants = append(grants, Grant{Object: c.object.getColumnObject(column), Privileges: privileges})
	}
	return grants
}

// checkGrantor requires the actor to hold every privilege of the clause, with the grant option.
func (e *editor) checkGrantor(clause privilegeClause) error {
	denied := sqlerror.New(sqlerror.SpecificAccessDenied, "Access denied; you need (at least one of) the GRANT OPTION privilege(s) for this operation")
	for _, name := range clause.dynamic {
		if !e.replicated && !slices.Contains(dynamicPrivilegeNames, name) && (!clause.isRevoke || !e.isDynamicHeld(name)) {
			return sqlerror.New(sqlerror.SyntaxError, "You have an error in your SQL syntax; %s is not a privilege", name)
		}
		if !slices.ContainsFunc(e.actor.holders, func(holder *Account) bool { return holder.canGrantDynamic(name) }) {
			return denied
		}
	}
	if len(clause.dynamic) > 0 && clause.static == 0 {
		return nil
	}
	for _, grant := range clause.listGrants() {
		required := grant.Privileges | GrantOption
		switch grant.Level {
		case GlobalLevel:
			hasAllDynamic := slices.ContainsFunc(e.actor.holders, func(holder *Account) bool { return holder.AllDynamic })
			if required&^e.actor.global != 0 || clause.all && !hasAllDynamic && !e.actor.HasGlobal(0, "SYSTEM_USER") {
				return sqlerror.New(sqlerror.AccessDenied, "Access denied for user %s (using password: YES)", e.actor.name)
			}
		case DatabaseLevel:
			if required&^e.actor.getPatternPrivileges(grant.Database) != 0 {
				return e.actor.newDatabaseError(grant.Database)
			}
		default:
			if err := e.actor.newTableError(required&^e.actor.getObjectPrivileges(grant.Object), grant.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *editor) isDynamicHeld(name string) bool {
	for account := range e.base.scanContaining(encodeJSON(name)) {
		if _, isHeld := account.Dynamic[name]; isHeld {
			return true
		}
	}
	return false
}

// deniedInPerformanceSchema are the privileges that MySQL grants to nobody in that database.
const deniedInPerformanceSchema = Create | References | Index | Alter | CreateTemporaryTables | Execute | CreateView | ShowView | CreateRoutine | AlterRoutine | Event | Trigger

// checkDatabaseName refuses the databases on which MySQL neither grants nor revokes the privileges of clause.
func (e *editor) checkDatabaseName(clause privilegeClause) error {
	switch object := clause.object; {
	case e.replicated, e.session.isReplay:
	case strings.HasSuffix(object.Database, " "):
		return sqlerror.New(sqlerror.WrongDatabaseName, "Incorrect database name '%s'", object.Database)
	case strings.EqualFold(object.Database, "information_schema"),
		strings.EqualFold(object.Database, "performance_schema") && slices.ContainsFunc(clause.listGrants(), func(grant Grant) bool { return grant.Privileges&deniedInPerformanceSchema != 0 }):
		return e.actor.newDatabaseError(object.Database)
	}
	return nil
}

// checkObjectExists refuses a grant on a table, column or routine that does not exist, unless it includes CREATE.
func (e *editor) checkObjectExists(clause privilegeClause) error {
	object := clause.object
	switch {
	case e.replicated, e.session.isReplay:
	case object.Level == ProcedureLevel && e.schema.Object(catalog.ObjectProcedure, object.Database, object.Name) == nil,
		object.Level == FunctionLevel && e.schema.Object(catalog.ObjectFunction, object.Database, object.Name) == nil:
		return sqlerror.New(sqlerror.RoutineDoesNotExist, "%s %s does not exist", strings.ToUpper(string(object.Level)), object.Name)
	case object.Level != TableLevel, object.Database == "mysql" && object.Name == "user" && len(clause.columns) == 0:
	case e.schema.Table(object.Database, object.Name) != nil:
		for column := range clause.columns {
			if e.schema.Table(object.Database, object.Name).FindColumn(column) < 0 {
				return sqlerror.New(sqlerror.UnknownColumn, "Unknown column '%s' in '%s'", column, object.Name)
			}
		}
	case e.schema.Object(catalog.ObjectView, object.Database, object.Name) != nil:
		if len(clause.columns) > 0 {
			return sqlerror.NewUnsupported("column privileges on a view")
		}
	case clause.static&Create == 0 || len(clause.columns) > 0:
		return sqlerror.New(sqlerror.NoSuchTable, "Table '%s.%s' doesn't exist", object.Database, object.Name)
	}
	return nil
}

// getPatternPrivileges returns the privileges that hold on every database that pattern matches.
func (a *Access) getPatternPrivileges(pattern string) Privilege {
	if rankPattern(pattern) == literalRank {
		return a.global | a.getDatabasePrivileges(strings.NewReplacer(`\_`, "_", `\%`, "%", `\\`, `\`).Replace(pattern))
	}
	return a.global | a.collectPrivileges(func(object Object) bool {
		prefix, isPrefix := strings.CutSuffix(object.Database, "%")
		return object.Level == DatabaseLevel &&
			(object.Database == pattern || isPrefix && !strings.HasSuffix(prefix, `\`) && strings.HasPrefix(pattern, prefix))
	})
}

func (a *Account) canGrantDynamic(name string) bool {
	return a.Dynamic[name] || a.AllDynamic && a.getPrivileges(Object{Level: GlobalLevel})&GrantOption != 0
}

func (p *parser) parseGrant() {
	if !p.isPrivilegeClause("TO") {
		roles := p.parseNames()
		p.Expect("TO")
		names := p.parseNames()
		adminOption := p.Accept("WITH", "ADMIN", "OPTION")
		p.statement.apply = func(e *editor) error { return e.grantRoles(roles, names, adminOption) }
		return
	}
	clause := p.parsePrivilegeClause()
	p.Expect("TO")
	names := p.parseNames()
	grantOption := p.Accept("WITH", "GRANT", "OPTION")
	if grantOption && (len(clause.dynamic) == 0 || clause.static != 0) {
		clause.static |= GrantOption
	}
	if p.Accept("AS") {
		p.reject("GRANT ... AS")
	}
	p.statement.apply = func(e *editor) error {
		clause, err := e.respellColumns(clause, names)
		err = cmp.Or(e.checkGrantor(clause), e.checkDatabaseName(clause), e.checkObjectExists(clause), err)
		for _, name := range names {
			err = cmp.Or(err, e.checkSystemUser(name))
		}
		for index := 0; index < len(names) && err == nil; index++ {
			err = e.update(names[index], sqlerror.New(sqlerror.CannotCreateUserWithGrant, "You are not allowed to create a user with GRANT"), func(account *Account) error {
				account.grant(clause, grantOption)
				return nil
			})
		}
		return err
	}
}

func (a *Account) grant(clause privilegeClause, grantOption bool) {
	a.recordSpellings(clause)
	for _, grant := range clause.listGrants() {
		a.setPrivileges(grant.Object, a.getPrivileges(grant.Object)|grant.Privileges)
	}
	a.AllDynamic = a.AllDynamic || clause.all && clause.object.Level == GlobalLevel
	for _, name := range clause.dynamic {
		if a.Dynamic == nil {
			a.Dynamic = map[string]bool{}
		}
		a.Dynamic[name] = a.Dynamic[name] || grantOption
	}
}

func (e *editor) checkRoleAdministration(roles []Name) error {
	for _, role := range roles {
		e.includes(role)
		if err := e.checkSystemUser(role); err != nil {
			return err
		}
		hasAdminOption := slices.ContainsFunc(e.actor.holders, func(holder *Account) bool {
			return slices.Contains(holder.Roles, RoleGrant{Role: role, AdminOption: true})
		})
		if err := e.actor.CheckGlobal(Super, "ROLE_ADMIN"); err != nil && !hasAdminOption {
			return err
		}
	}
	return nil
}

func (e *editor) grantRoles(roles, names []Name, adminOption bool) error {
	if err := e.checkRoleAdministration(roles); err != nil {
		return err
	}
	for _, role := range roles {
		// A source's accounts are imported in any order, so a replicated grant may precede its role.
		if e.lookup(role) == nil && !e.replicated {
			return newUnknownRoleError(role)
		}
		for _, name := range names {
			if err := e.checkSystemUser(name); err != nil {
				return err
			}
			if name.User == "" && !e.replicated {
				return sqlerror.New(sqlerror.CannotGrantRolesToAnonymousUser, "Cannot grant roles to an anonymous user.")
			}
			if slices.ContainsFunc(accountFinder(e.lookup).appendRoles(nil, []Name{role}), func(held *Account) bool { return held.Name == name }) {
				return sqlerror.New(sqlerror.RoleGrantedToItself, "User account %s is directly or indirectly granted to the role %s. The GRANT would create a loop", name.Quote(), role.Quote())
			}
			if err := e.update(name, newUnknownRoleError(name), func(account *Account) error {
				if index := account.findRole(role); index >= 0 {
					account.Roles[index].AdminOption = account.Roles[index].AdminOption || adminOption
				} else {
					account.Roles = append(account.Roles, RoleGrant{Role: role, AdminOption: adminOption})
				}
				return nil
			}); err != nil {
				return err
			}
		}
	}
	return nil
}
