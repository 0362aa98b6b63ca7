package accounts

import (
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// Access holds the effective privileges of one account in one Set: its own and those of its active roles.
// It is immutable. Every Check method returns nil or a *sqlerror.Error with MySQL's number and message.
// A result may be cached for as long as the Set is current.
type Access struct {
	name    Name
	global  Privilege
	roles   []Name
	holders []*Account
	// hasActiveRole stays true after a session's roles are revoked, as in MySQL, so that a revocation exposes no other grant.
	hasActiveRole bool
	// widerAccounts, in the order of matching, supply the privileges on a database for which the account has no grant.
	widerAccounts []*Account
	// combinesPatterns is the argument of WithCombinedPatterns.
	combinesPatterns bool
}

// WithCombinedPatterns returns a copy in which, under an active role, all patterns that match a database count, as in MySQL 8.0.21.
func (a *Access) WithCombinedPatterns(combinesPatterns bool) *Access {
	copied := *a
	copied.combinesPatterns = combinesPatterns
	return &copied
}

// GetAccess returns the privileges of name. An account that does not exist has none.
func (s *Set) GetAccess(name Name) *Access { return s.GetAccessWithRoles(name, nil) }

// GetAccessWithRoles is GetAccess with roles, unless nil, in the place of the default roles. A role counts only while it is granted.
func (s *Set) GetAccessWithRoles(name Name, roles *[]Name) *Access {
	return accountFinder(s.Lookup).getAccess(name, roles)
}

// accountFinder returns the account name, or nil. It returns the same pointer for an unchanged account.
type accountFinder func(name Name) *Account

func (find accountFinder) getAccess(name Name, roles *[]Name) *Access {
	access := &Access{name: name}
	if account := find(name); account != nil {
		access.roles = account.filterGrantedRoles(*cmp.Or(roles, &account.DefaultRoles))
		access.holders = find.appendRoles([]*Account{account}, access.roles)
		access.hasActiveRole = len(*cmp.Or(roles, &access.roles)) > 0
	}
	for _, holder := range access.holders {
		access.global |= holder.getPrivileges(Object{Level: GlobalLevel})
	}
	return access
}

// ResolveDefiner returns the account under which a view or stored program runs (error 1449 if there is none).
// A source's root accounts are not copied, so Root takes their objects.
func (s *Set) ResolveDefiner(definer Name) (Name, error) {
	switch definer.Host = strings.ToLower(definer.Host); {
	case s.Lookup(definer) != nil:
		return definer, nil
	case definer.User == Root.User:
		return Root, nil
	}
	return definer, sqlerror.New(sqlerror.NoSuchDefiner, "The user specified as a definer (%s) does not exist", definer)
}

// ListGrantedDefaultRoles returns the roles that a login or SET ROLE DEFAULT activates.
func (a *Account) ListGrantedDefaultRoles() []Name { return a.filterGrantedRoles(a.DefaultRoles) }

func (a *Account) filterGrantedRoles(roles []Name) []Name {
	return slices.DeleteFunc(slices.Clone(roles), func(role Name) bool { return a.findRole(role) < 0 })
}

// appendRoles appends the accounts of roles, and of the roles granted to them, that holders lacks.
func (find accountFinder) appendRoles(holders []*Account, roles []Name) []*Account {
	for _, name := range roles {
		role := find(name)
		if role == nil || slices.Contains(holders, role) {
			continue
		}
		holders = append(holders, role)
		for _, grant := range role.Roles {
			holders = find.appendRoles(holders, []Name{grant.Role})
		}
	}
	return holders
}

// NewUnrestrictedAccess returns all privileges, for work that the node does on its own behalf.
func NewUnrestrictedAccess() *Access {
	return &Access{name: Root, global: globalPrivileges, holders: []*Account{newRootAccount()}}
}

// Name returns the account.
func (a *Access) Name() Name { return a.name }

// HasGlobal reports whether the account has any one of the static privileges anyOf or of the dynamic privileges.
func (a *Access) HasGlobal(anyOf Privilege, dynamic ...string) bool {
	if a.global&anyOf != 0 {
		return true
	}
	for _, holder := range a.holders {
		for _, name := range dynamic {
			if _, granted := holder.Dynamic[name]; granted || holder.AllDynamic {
				return true
			}
		}
	}
	return false
}

// CheckGlobal is HasGlobal with error 1227.
func (a *Access) CheckGlobal(anyOf Privilege, dynamic ...string) error {
	if a.HasGlobal(anyOf, dynamic...) {
		return nil
	}
	return sqlerror.New(sqlerror.SpecificAccessDenied,
		"Access denied; you need (at least one of) the %s privilege(s) for this operation",
		strings.Join(append(anyOf.Names(), dynamic...), " or "))
}

// getDatabasePrivileges includes the global ones.
func (a *Access) getDatabasePrivileges(database string) Privilege {
	if strings.EqualFold(database, "information_schema") {
		return Select
	}
	return a.global | a.getDatabaseGrants(database)
}

// getDatabaseGrants returns the privileges at the level of the database. Of an account's matching patterns only the most specific counts.
func (a *Access) getDatabaseGrants(database string) (granted Privilege) {
	if a.hasActiveRole {
		return a.getMergedDatabaseGrant(database)
	}
	if len(a.holders) > 0 {
		granted = a.holders[0].getDatabaseGrant(database)
	}
	for _, wider := range a.widerAccounts {
		granted = cmp.Or(granted, wider.getDatabaseGrant(database))
	}
	return granted
}

// getMergedDatabaseGrant follows MySQL under an active role. It merges the grants of all holders by their pattern, and uses
// the name without wildcards, or else the first matching pattern in byte order.
func (a *Access) getMergedDatabaseGrant(database string) (granted Privilege) {
	var best string
	for _, holder := range a.holders {
		for _, grant := range holder.Grants {
			if grant.Level != DatabaseLevel || grant.Database != database && !matchesPattern(grant.Database, database) {
				continue
			}
			key := grant.Database
			if !strings.ContainsAny(key, "%_") {
				key = ""
			} else if a.combinesPatterns {
				key = "%"
			}
			if granted == 0 || key < best {
				best, granted = key, grant.Privileges
			} else if key == best {
				granted |= grant.Privileges
			}
		}
	}
	return granted
}

func (a *Account) getDatabaseGrant(database string) (best Privilege) {
	bestRank := -1
	for _, grant := range a.Grants {
		if grant.Level != DatabaseLevel || grant.Database != database && !matchesPattern(grant.Database, database) {
			continue
		}
		if rank := rankPattern(grant.Database); rank > bestRank {
			bestRank, best = rank, grant.Privileges
		}
	}
	return best
}

// getObjectPrivileges returns the privileges on a table, column or routine, with those of the levels above it.
func (a *Access) getObjectPrivileges(object Object) Privilege {
	privileges := a.getDatabasePrivileges(object.Database)
	for _, holder := range a.holders {
		privileges |= holder.getPrivileges(object)
		if object.Level == ColumnLevel {
			privileges |= holder.getPrivileges(Object{Level: TableLevel, Database: object.Database, Name: object.Name})
		}
	}
	return privileges
}

func (a *Access) collectPrivileges(matches func(Object) bool) (privileges Privilege) {
	for _, holder := range a.holders {
		for _, grant := range holder.Grants {
			if matches(grant.Object) {
				privileges |= grant.Privileges
			}
		}
	}
	return privileges
}

// getAnyColumnPrivileges returns the privileges that hold for at least one column of the table.
func (a *Access) getAnyColumnPrivileges(database, table string) Privilege {
	return a.getDatabasePrivileges(database) | a.collectPrivileges(func(object Object) bool {
		return (object.Level == TableLevel || object.Level == ColumnLevel) && object.Database == database && object.Name == table
	})
}

// CheckDatabase requires all of required on the database as a whole (error 1044).
func (a *Access) CheckDatabase(required Privilege, database string) error {
	if required&^a.getDatabasePrivileges(database) != 0 {
		return a.newDatabaseError(database)
	}
	return nil
}

// collectObjectPrivileges returns the privileges of the grants on objects of the database at one of levels.
func (a *Access) collectObjectPrivileges(database string, levels ...Level) Privilege {
	return a.collectPrivileges(func(object Object) bool { return object.Database == database && slices.Contains(levels, object.Level) })
}

// CheckUse requires some privilege on the database or on an object in it (error 1044), as USE does. GRANT OPTION counts only on a routine.
func (a *Access) CheckUse(database string) error {
	privileges := a.getDatabasePrivileges(database) | a.collectObjectPrivileges(database, TableLevel, ColumnLevel)
	if privileges&databasePrivileges&^GrantOption|a.collectObjectPrivileges(database, ProcedureLevel, FunctionLevel) == 0 {
		return a.newDatabaseError(database)
	}
	return nil
}

// CheckShowTables is CheckUse for SHOW TABLES, where GRANT OPTION also counts on a table.
func (a *Access) CheckShowTables(database string) error {
	if a.collectObjectPrivileges(database, TableLevel) != 0 {
		return nil
	}
	return a.CheckUse(database)
}

// CanSeeDatabase reports whether SHOW DATABASES and information_schema list the database.
func (a *Access) CanSeeDatabase(database string) bool {
	return a.HasGlobal(ShowDatabases) || a.getDatabaseGrants(database) != 0 || a.CheckShowTables(database) == nil
}

// CanSeeTable reports whether SHOW TABLES and information_schema list the table or view.
func (a *Access) CanSeeTable(database, table string) bool {
	own := Object{Level: TableLevel, Database: database, Name: table}
	return a.getAnyColumnPrivileges(database, table)&tablePrivileges&^GrantOption != 0 || a.collectPrivileges(func(object Object) bool { return object == own }) != 0
}

// CheckShowTable requires some privilege on the whole table (error 1142), as SHOW CREATE TABLE does.
func (a *Access) CheckShowTable(database, table string) error {
	if a.getObjectPrivileges(Object{Level: TableLevel, Database: database, Name: table})&tablePrivileges&^GrantOption == 0 {
		return sqlerror.New(sqlerror.TableAccessDenied, "SHOW command denied to user %s for table '%s'", a.name, table)
	}
	return nil
}

// GetColumnPrivileges returns those of SELECT, INSERT, UPDATE and REFERENCES that hold for the column.
func (a *Access) GetColumnPrivileges(database, table, column string) Privilege {
	return a.getObjectPrivileges(Object{Level: ColumnLevel, Database: database, Name: table, Column: strings.ToLower(column)}) & columnPrivileges
}

// HasRoutinePrivilege reports whether the account may execute or alter the routine, or create routines in its database.
func (a *Access) HasRoutinePrivilege(level Level, database, routine string) bool {
	return a.getObjectPrivileges(Object{Level: level, Database: database, Name: strings.ToLower(routine)})&(Execute|AlterRoutine|CreateRoutine) != 0
}

// CheckTable requires all of required on the whole table or view (error 1142).
func (a *Access) CheckTable(required Privilege, database, table string) error {
	return a.newTableError(required&^a.getObjectPrivileges(Object{Level: TableLevel, Database: database, Name: table}), table)
}

// CheckColumns requires the one privilege required on each of the columns (errors 1142 and 1143). Without columns,
// as for COUNT(*), it requires the privilege on at least one column.
func (a *Access) CheckColumns(required Privilege, database, table string, columns ...string) error {
	if a.global&required == required && !strings.EqualFold(database, "information_schema") {
		return nil
	}
	if err := a.newTableError(required&^a.getAnyColumnPrivileges(database, table), table); err != nil {
		return err
	}
	for _, column := range columns {
		if err := a.CheckColumn(required, database, table, column); err != nil {
			return err
		}
	}
	return nil
}

// CheckColumn requires the one privilege required on a column (error 1143).
func (a *Access) CheckColumn(required Privilege, database, table, column string) error {
	if required&^a.GetColumnPrivileges(database, table, column) != 0 {
		return sqlerror.New(sqlerror.ColumnAccessDenied, "%s command denied to user %s for column '%s' in table '%s'", required, a.name, column, table)
	}
	return nil
}

// CheckRoutine requires all of required on a routine (error 1370). level is ProcedureLevel or FunctionLevel.
func (a *Access) CheckRoutine(required Privilege, level Level, database, routine string) error {
	missing := required &^ a.getObjectPrivileges(Object{Level: level, Database: database, Name: strings.ToLower(routine)})
	if missing == 0 {
		return nil
	}
	return sqlerror.New(sqlerror.RoutineAccessDenied, "%s command denied to user %s for routine '%s.%s'", strings.ToLower(missing.String()), a.name, database, routine)
}

func (a *Access) newDatabaseError(database string) error {
	return sqlerror.New(sqlerror.DatabaseAccessDenied, "Access denied for user %s to database '%s'", a.name, database)
}

func (a *Access) newTableError(missing Privilege, table string) error {
	if missing == 0 {
		return nil
	}
	return sqlerror.New(sqlerror.TableAccessDenied, "%s command denied to user %s for table '%s'", missing, a.name, table)
}
