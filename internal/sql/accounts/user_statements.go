package accounts

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
)

// hasPaddedDuplicate reports whether an account differs from name only in trailing spaces, which the key of mysql.user ignores.
func (e *editor) hasPaddedDuplicate(name Name) bool {
	user := strings.TrimRight(name.User, " ")
	padded := e.base.scan(strings.TrimSuffix(formatUserPrefix(user+" "), "@"), nil)
	candidates := slices.Values(slices.AppendSeq(e.base.listByUser(user), padded))
	return len(e.listMatching(candidates, func(other *Account) bool {
		return other.Host == name.Host && strings.TrimRight(other.User, " ") == user
	})) > 0
}

// create adds account unless its name is taken, and reports whether it did.
func (e *editor) create(operation string, account *Account, ifNotExists bool) (bool, error) {
	if err := e.checkOrphans(operation, account.Name); err != nil {
		return false, err
	}
	exists := e.lookup(account.Name) != nil || !e.replicated && !e.session.isReplay && e.hasPaddedDuplicate(account.Name)
	switch {
	case !e.includes(account.Name), exists && ifNotExists:
		return false, nil
	case exists && !e.replicated:
		return false, newOperationError(operation, account.Name)
	case account.User == Root.User && !e.replicated:
		// The views and stored programs of such an account run as Root once it is dropped.
		if err := e.actor.CheckGlobal(0, "SYSTEM_USER"); err != nil {
			return false, err
		}
	}
	e.changes[account.Name] = account
	return true, nil
}

func (p *parser) parseCreateUser() {
	ifNotExists := p.Accept("IF", "NOT", "EXISTS")
	specifications := lexer.ParseList(&p.Cursor, p.parseUserSpecification)
	var defaultRoles []Name
	if p.Accept("DEFAULT", "ROLE") {
		defaultRoles = p.parseNames()
	}
	options := p.parseAccountOptions()
	p.statement.apply = func(e *editor) error {
		if err := e.actor.CheckGlobal(CreateUser); err != nil {
			return err
		}
		for _, specification := range specifications {
			account := &Account{Name: specification.name, Plugin: CachingSHA2Plugin, DefaultRoles: defaultRoles, NeedsExecuteGrant: true}
			account.PasswordChangedAt = e.session.Time
			if err := e.configureAccount(account, specification, options); err != nil {
				return err
			}
			created, err := e.create("CREATE USER", account, ifNotExists)
			if err == nil && created && len(defaultRoles) > 0 {
				err = e.grantRoles(defaultRoles, []Name{account.Name}, false)
			}
			if err != nil {
				return err
			}
			e.logSpecification(specification)
		}
		return nil
	}
}

func (p *parser) parseCreateRole() {
	ifNotExists := p.Accept("IF", "NOT", "EXISTS")
	names := p.parseNames()
	p.statement.apply = func(e *editor) error {
		if err := e.actor.CheckGlobal(CreateUser | CreateRole); err != nil {
			return err
		}
		for _, name := range names {
			role := &Account{Name: name, Plugin: CachingSHA2Plugin, Locked: true, PasswordExpired: true, NeedsExecuteGrant: true}
			if _, err := e.create("CREATE ROLE", role, ifNotExists); err != nil {
				return err
			}
		}
		return nil
	}
}

// checkAdministration requires one of the privileges anyOf to modify name.
func (e *editor) checkAdministration(anyOf Privilege, name Name) error {
	if err := e.actor.CheckGlobal(anyOf); err != nil {
		return err
	}
	return e.checkSystemUser(name)
}

func (e *editor) checkSystemUser(name Name) error {
	return accountFinder(e.lookup).checkSystemUser(e.actor, name)
}

func (p *parser) parseAlterUser() {
	ifExists := p.Accept("IF", "EXISTS")
	specifications := lexer.ParseList(&p.Cursor, p.parseAlteredUser)
	if len(specifications) == 1 && !specifications[0].identified && p.Accept("DEFAULT", "ROLE") {
		selection := p.parseRoleSelection()
		p.statement.apply = func(e *editor) error { return e.setDefaultRoles(specifications[0].name, selection) }
		return
	}
	options := p.parseAccountOptions()
	first := specifications[0]
	ownPassword := len(specifications) == 1 && len(options) == 0 && first.name == p.session.Account &&
		(first.identified && first.plugin == "" || first.discardsOldPassword)
	p.statement.changesOwnPassword = ownPassword && first.identified
	p.statement.apply = func(e *editor) error {
		for _, specification := range specifications {
			if err := e.alterUser(specification, options, ownPassword, ifExists); err != nil {
				return err
			}
			e.logSpecification(specification)
		}
		return nil
	}
}

func (e *editor) alterUser(specification userSpecification, options []accountOption, ownPassword, ifExists bool) error {
	if !ownPassword || specification.name.User == "" {
		if err := e.checkAdministration(CreateUser, specification.name); err != nil {
			return err
		}
	} else if specification.retainsPassword || specification.discardsOldPassword {
		if err := e.actor.CheckGlobal(CreateUser, "APPLICATION_PASSWORD_ADMIN"); err != nil {
			return err
		}
	}
	var whenAbsent error
	if !ifExists {
		whenAbsent = newOperationError("ALTER USER", specification.name)
	}
	return e.update(specification.name, whenAbsent, func(account *Account) error { return e.configureAccount(account, specification, options) })
}

func (p *parser) parseSetPassword() {
	specification := userSpecification{name: p.session.Account, identified: true, isAlteration: true}
	if p.Accept("FOR") {
		specification.name = p.parseName()
	}
	if p.Accept("TO", "RANDOM") {
		p.reject("RANDOM PASSWORD")
	}
	p.Expect("=")
	specification.password = p.ExpectKind(lexer.String)
	p.parsePasswordChange(&specification)
	ownPassword := specification.name == p.session.Account
	p.statement.changesOwnPassword = ownPassword
	p.statement.apply = func(e *editor) error {
		if err := e.alterUser(specification, nil, ownPassword, false); err != nil {
			return err
		}
		e.loggedText = "ALTER USER "
		specification.start, specification.end = len(e.loggedText), len(e.loggedText)
		e.logSpecification(specification)
		return nil
	}
}

func (p *parser) parseDrop(operation string, anyOf Privilege) {
	ifExists := p.Accept("IF", "EXISTS")
	names := p.parseNames()
	p.statement.apply = func(e *editor) error {
		for _, name := range names {
			var whenAbsent error
			if !ifExists {
				whenAbsent = newOperationError(operation, name)
			}
			required := anyOf
			if account := e.lookup(name); account != nil && !account.Locked {
				required = CreateUser // DROP ROLE alone covers only accounts that cannot log in.
			}
			if err := cmp.Or(e.checkAdministration(required, name), e.checkOrphans(operation, name)); err != nil {
				return err
			}
			if err := e.update(name, whenAbsent, func(*Account) error {
				e.drop(name)
				return nil
			}); err != nil {
				return err
			}
		}
		return nil
	}
}

func (p *parser) parseRenameUser() {
	pairs := lexer.ParseList(&p.Cursor, func() [2]Name {
		from := p.parseName()
		p.Expect("TO")
		return [2]Name{from, p.parseName()}
	})
	p.statement.apply = func(e *editor) error {
		for _, pair := range pairs {
			from, to := pair[0], pair[1]
			if err := cmp.Or(e.checkAdministration(CreateUser, from), e.checkOrphans("RENAME USER", from)); err != nil {
				return err
			}
			if err := e.update(from, newOperationError("RENAME USER", from), func(account *Account) error {
				if e.isGrantedAsRole(from) {
					return sqlerror.New(sqlerror.RenameRole, "Renaming of a role identifier is forbidden")
				}
				if from == to && !e.replicated && !e.session.isReplay {
					return newOperationError("RENAME USER", from)
				}
				e.changes[from] = nil
				account.Name = to
				_, err := e.create("RENAME USER", account, false)
				return err
			}); err != nil {
				return err
			}
		}
		return nil
	}
}

// roleSelection is NONE, ALL or a list of roles.
type roleSelection struct {
	all   bool
	roles []Name
}

func (p *parser) parseRoleSelection() roleSelection {
	if all := p.Accept("ALL"); all || p.Accept("NONE") {
		return roleSelection{all: all}
	}
	return roleSelection{roles: p.parseNames()}
}

func (p *parser) parseSetDefaultRole() {
	selection := p.parseRoleSelection()
	p.Expect("TO")
	names := p.parseNames()
	p.statement.apply = func(e *editor) error {
		for _, name := range names {
			if err := e.setDefaultRoles(name, selection); err != nil {
				return err
			}
		}
		return nil
	}
}

func (e *editor) setDefaultRoles(name Name, selection roleSelection) error {
	if name != e.actor.name {
		if err := e.checkAdministration(CreateUser, name); err != nil {
			return err
		}
	}
	return e.update(name, newUnknownRoleError(name), func(account *Account) error {
		account.DefaultRoles = slices.Clone(selection.roles)
		for _, role := range selection.roles {
			if account.findRole(role) < 0 && !e.replicated {
				return sqlerror.New(sqlerror.RoleNotGranted, "%s is not granted to %s", role.Quote(), name.Quote())
			}
		}
		if selection.all {
			for _, grant := range account.Roles {
				account.DefaultRoles = append(account.DefaultRoles, grant.Role)
			}
		}
		return nil
	})
}

// parseFlush parses a statement that only resets counts: every node always uses the committed accounts.
func (p *parser) parseFlush(dynamicPrivilege string, resets ...accountOption) {
	p.statement.apply = func(e *editor) error {
		e.isLocal = true
		// The resets change only accounts that have one of these limits.
		hasLimits := func(_ string, value []byte) bool {
			return bytes.Contains(value, []byte(`"lockout":`)) || bytes.Contains(value, []byte(`"hourly_limits":`))
		}
		for account := range e.base.scan(accountPrefix, hasLimits) {
			cloned := e.cloneAccount(account)
			for _, reset := range resets {
				reset(cloned)
			}
		}
		return e.actor.CheckGlobal(Reload, dynamicPrivilege)
	}
}
