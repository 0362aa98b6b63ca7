package accounts

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
)

// Listing is the one-column result of a SHOW statement.
type Listing struct {
	Title string
	Rows  []string
}

// Show runs a statement for which IsQuery is true and SetsRoles is false, with the privileges of actor.
func (s *Set) Show(statement *Statement, actor *Access) (Listing, error) {
	return statement.show(s, actor)
}

// lookupVisible returns an account that is the actor's own, or any with SELECT on the mysql database.
func (s *Set) lookupVisible(name Name, actor *Access, whenAbsent error) (*Account, error) {
	if name != actor.name {
		if err := actor.CheckDatabase(Select, "mysql"); err != nil {
			return nil, err
		}
	}
	if account := s.Lookup(name); account != nil {
		return account, nil
	}
	return nil, whenAbsent
}

func (p *parser) parseShowGrants() {
	name, includeRoles := p.session.Account, true
	if p.Accept("FOR") {
		name = p.parseName()
		includeRoles = name == p.session.Account
	}
	if p.Accept("USING") {
		p.reject("SHOW GRANTS ... USING")
	}
	p.statement.show = func(set *Set, actor *Access) (Listing, error) {
		account, err := set.lookupVisible(name, actor, newNoGrantError(name))
		if err != nil {
			return Listing{}, err
		}
		if includeRoles {
			account = mergeGrants(actor.holders)
		}
		return Listing{Title: "Grants for " + name.User + "@" + name.Host, Rows: account.formatGrants()}, nil
	}
}

// mergeGrants returns the first holder with the privileges of the others added.
func mergeGrants(holders []*Account) *Account {
	merged := holders[0].clone()
	for _, role := range holders[1:] {
		for _, grant := range role.Grants {
			merged.setPrivileges(grant.Object, merged.getPrivileges(grant.Object)|grant.Privileges)
		}
		for name, grantOption := range role.Dynamic {
			merged.grant(privilegeClause{dynamic: []string{name}}, grantOption)
		}
		merged.AllDynamic = merged.AllDynamic || role.AllDynamic
	}
	return merged
}

func (p *parser) parseShowCreateUser() {
	name := p.parseName()
	p.statement.show = func(set *Set, actor *Access) (Listing, error) {
		account, err := set.lookupVisible(name, actor, newOperationError("SHOW CREATE USER", name))
		if err != nil {
			return Listing{}, err
		}
		identified := formatIdentifiedClause(account)
		if actor.CheckTable(Select, "mysql", "user") != nil && len(account.Credential) > 0 {
			identified = "IDENTIFIED WITH '" + account.Plugin + "' AS '<secret>'"
		}
		return Listing{Title: "CREATE USER for " + name.User + "@" + name.Host, Rows: []string{account.formatCreateUser(identified)}}, nil
	}
}

func (a *Account) formatCreateUser(identified string) string {
	text := "CREATE USER " + a.Quote() + " " + identified
	if len(a.DefaultRoles) > 0 {
		text += " DEFAULT ROLE " + quoteNames(a.DefaultRoles)
	}
	if a.RequiresTLS {
		text += " REQUIRE SSL"
	} else {
		text += " REQUIRE NONE"
	}
	separator := " WITH "
	for _, limit := range a.listResourceLimits() {
		if *limit.value > 0 {
			text, separator = fmt.Sprintf("%s%s%s %d", text, separator, limit.keyword, *limit.value), " "
		}
	}
	text += a.formatExpiry()
	if a.Locked {
		text += " ACCOUNT LOCK"
	} else {
		text += " ACCOUNT UNLOCK"
	}
	if text += a.Policy.formatReuseClauses() + a.Lockout.formatClauses(); a.Metadata != "" {
		text += " ATTRIBUTE '" + strings.NewReplacer(`\`, `\\`, "'", `\'`).Replace(a.Metadata) + "'"
	}
	return text
}

func (a *Account) formatExpiry() string {
	switch days := a.Policy.LifetimeDays; {
	case a.PasswordExpired:
		return " PASSWORD EXPIRE"
	case days == nil:
		return " PASSWORD EXPIRE DEFAULT"
	case *days == 0:
		return " PASSWORD EXPIRE NEVER"
	default:
		return fmt.Sprintf(" PASSWORD EXPIRE INTERVAL %d DAY", *days)
	}
}

func (p PasswordPolicy) formatReuseClauses() string {
	history, interval, current := "DEFAULT", "DEFAULT", " DEFAULT"
	if p.HistoryLength != nil {
		history = fmt.Sprint(*p.HistoryLength)
	}
	if p.ReuseIntervalDays != nil {
		interval = fmt.Sprint(*p.ReuseIntervalDays, " DAY")
	}
	if p.RequiresCurrent != nil {
		if current = " OPTIONAL"; *p.RequiresCurrent {
			current = ""
		}
	}
	return " PASSWORD HISTORY " + history + " PASSWORD REUSE INTERVAL " + interval + " PASSWORD REQUIRE CURRENT" + current
}

func (l Lockout) formatClauses() (text string) {
	if l.AttemptCount != 0 {
		text = fmt.Sprint(" FAILED_LOGIN_ATTEMPTS ", l.AttemptCount)
	}
	if l.Days == unboundedLockDays {
		text += " PASSWORD_LOCK_TIME UNBOUNDED"
	} else if l.Days != 0 {
		text += fmt.Sprint(" PASSWORD_LOCK_TIME ", l.Days)
	}
	return text
}

var levelOrder = []Level{GlobalLevel, DatabaseLevel, TableLevel, ProcedureLevel, FunctionLevel}

// formatGrants returns the GRANT statements that give the account its privileges and roles.
func (a *Account) formatGrants() []string {
	objects := []Object{{Level: GlobalLevel}}
	for _, grant := range a.Grants {
		if grant.Level == ColumnLevel {
			grant.Object = Object{Level: TableLevel, Database: grant.Database, Name: grant.Name}
		}
		objects = append(objects, grant.Object)
	}
	slices.SortFunc(objects, func(left, right Object) int {
		return cmp.Or(cmp.Compare(slices.Index(levelOrder, left.Level), slices.Index(levelOrder, right.Level)),
			cmp.Compare(left.Database, right.Database), cmp.Compare(left.Name, right.Name))
	})
	var statements []string
	add := func(granted, option string, hasOption bool) {
		if !hasOption {
			option = ""
		}
		statements = append(statements, "GRANT "+granted+" TO "+a.Quote()+option)
	}
	dynamic := a.listShownDynamicPrivileges()
	for _, object := range slices.Compact(objects) {
		add(a.formatPrivileges(object)+" ON "+formatObject(object), " WITH GRANT OPTION", a.getPrivileges(object)&GrantOption != 0)
		for _, grantOption := range []bool{false, true} {
			names := slices.DeleteFunc(slices.Sorted(maps.Keys(dynamic)), func(name string) bool { return dynamic[name] != grantOption })
			if object.Level == GlobalLevel && len(names) > 0 {
				add(strings.Join(names, ",")+" ON *.*", " WITH GRANT OPTION", grantOption)
			}
		}
	}
	for _, adminOption := range []bool{false, true} {
		var roles []Name
		for _, grant := range a.Roles {
			if grant.AdminOption == adminOption {
				roles = append(roles, grant.Role)
			}
		}
		if len(roles) > 0 {
			add(quoteNames(roles), " WITH ADMIN OPTION", adminOption)
		}
	}
	return statements
}

// listShownDynamicPrivileges is Dynamic, together with those of AllDynamic unless ALL PRIVILEGES shows them.
func (a *Account) listShownDynamicPrivileges() map[string]bool {
	global := a.getPrivileges(Object{Level: GlobalLevel})
	if !a.AllDynamic || global|GrantOption == GlobalLevel.getValidPrivileges()|GrantOption {
		return a.Dynamic
	}
	shown := maps.Collect(maps.All(a.Dynamic))
	for _, name := range dynamicPrivilegeNames {
		shown[name] = shown[name] || global&GrantOption != 0
	}
	return shown
}

func (a *Account) formatPrivileges(object Object) string {
	privileges := a.getPrivileges(object) &^ GrantOption
	isComplete := privileges == object.Level.getValidPrivileges()&^GrantOption
	if isComplete && (object.Level == DatabaseLevel || object.Level == TableLevel || object.Level == GlobalLevel && a.AllDynamic) {
		return "ALL PRIVILEGES"
	}
	var parts []string
	for index, name := range privilegeNames {
		if privileges&(1<<index) != 0 {
			parts = append(parts, name)
		}
		var columns []string
		for _, grant := range a.Grants {
			if object.Level == TableLevel && grant.Level == ColumnLevel && grant.Database == object.Database &&
				grant.Name == object.Name && grant.Privileges&(1<<index) != 0 {
				columns = append(columns, catalog.QuoteIdentifier(grant.Column))
			}
		}
		if slices.Sort(columns); len(columns) > 0 {
			parts = append(parts, name+" ("+strings.Join(columns, ", ")+")")
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "USAGE")
}

func formatObject(object Object) string {
	switch object.Level {
	case GlobalLevel:
		return "*.*"
	case DatabaseLevel:
		return catalog.QuoteIdentifier(object.Database) + ".*"
	case TableLevel:
		return catalog.QuoteQualifiedName(object.Database, object.Name)
	}
	return strings.ToUpper(string(object.Level)) + " " + catalog.QuoteQualifiedName(object.Database, object.Name)
}
