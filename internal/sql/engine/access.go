package engine

import (
	"context"
	"fmt"
	"slices"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/program"
)

// privileges caches the privileges of the accounts under which the session has run, while the set of accounts is unchanged.
type privileges struct {
	set *accounts.Set
	// roles identifies what selects the active roles of the session and of definers, and the accounts that its address matches.
	roles     string
	byAccount map[accessKey]*accounts.Access
	// isInDefinerView excludes the session's roles and address, even if the view's definer is the session's account.
	isInDefinerView bool
}

type accessKey struct {
	account accounts.Name
	isLogin bool
}

func (s *Session) getAccessKey() accessKey {
	return accessKey{s.account, s.account == s.options.Account && !s.privileges.isInDefinerView}
}

// getAccess returns the privileges of the current account, or nil if the engine has no accounts.
func (s *Session) getAccess() (*accounts.Access, error) {
	if s.engine.config.Accounts == nil {
		return nil, nil
	}
	set, err := s.engine.config.Accounts.Current()
	if err != nil {
		return nil, err
	}
	if set != s.privileges.set {
		s.privileges.set, s.privileges.roles, s.privileges.byAccount = set, s.describeRoles(set), map[accessKey]*accounts.Access{}
	}
	key := s.getAccessKey()
	access := s.privileges.byAccount[key]
	if access == nil {
		if key.isLogin {
			access = set.GetClientAccess(s.account, s.roles, s.options.Client.Address)
		} else {
			access = set.GetClientAccess(s.account, nil, s.account.Host) // A definer has only its default roles.
		}
		access = access.WithCombinedPatterns(s.values.CombinesGrantPatterns())
		s.privileges.byAccount[key] = access
	}
	return access, nil
}

// refreshAccounts lets the running statement see every acknowledged account statement, unless the session accepts stale reads.
func (s *Session) refreshAccounts(ctx context.Context) error {
	if s.options.RefreshAccounts == nil || s.settings.ReadsLocally || s.statement.hasCurrentAccounts || s.hasRefreshedAccounts && len(s.running) > 0 {
		return nil
	}
	err := s.options.RefreshAccounts(ctx)
	s.statement.hasCurrentAccounts, s.hasRefreshedAccounts = err == nil, err == nil
	return err
}

func (s *Session) describeRoles(set *accounts.Set) string {
	return fmt.Sprintf("%#v %t %#v", s.roles, s.values.CombinesGrantPatterns(), set.ListWiderAccounts(s.options.Account, s.options.Client.Address))
}

// Roles returns the roles of the login or of SET ROLE. Nil stands for the default roles.
func (s *Session) Roles() *[]accounts.Name { return s.roles }

// SetRoles is SET ROLE.
func (s *Session) SetRoles(roles []accounts.Name) {
	s.roles, s.privileges = new(append([]accounts.Name{}, roles...)), privileges{}
	s.stateVersion++
}

// checkAccess runs check unless the engine has no accounts.
func (s *Session) checkAccess(check func(access *accounts.Access) error) error {
	access, err := s.getAccess()
	if access == nil {
		return err
	}
	return check(access)
}

func (s *Session) checkTableAccess(required accounts.Privilege, databaseName, table string) error {
	if required == 0 {
		return nil
	}
	return s.checkAccess(func(access *accounts.Access) error { return access.CheckTable(required, databaseName, table) })
}

// runInViews calls body as the innermost definer among views, or else as the current account.
func (s *Session) runInViews(views []*catalog.Object, body func() error) error {
	defer func(account accounts.Name, isInView bool) {
		s.account, s.privileges.isInDefinerView = account, isInView
	}(s.account, s.privileges.isInDefinerView)
	for _, view := range views {
		if !view.SecurityInvoker {
			s.privileges.isInDefinerView = true
			if err := s.switchToDefiner(view); err != nil {
				return err
			}
		}
	}
	return body()
}

// switchToDefiner makes the definer of a view or stored program the current account.
func (s *Session) switchToDefiner(object *catalog.Object) error {
	s.account = accounts.GetDefiner(object)
	return s.checkAccess(func(*accounts.Access) (err error) {
		s.account, err = s.privileges.set.ResolveDefiner(s.account)
		return err
	})
}

// checkProgramAccess requires that the definer, which is the current account, may still run the program of call.
func (s *Session) checkProgramAccess(call *program.Invocation) error {
	return s.checkAccess(func(access *accounts.Access) error {
		switch object := call.Program.Object; object.Kind {
		case catalog.ObjectTrigger:
			call.RowAccess = access
			return access.CheckTable(accounts.Trigger, object.Database, object.Table)
		case catalog.ObjectProcedure, catalog.ObjectFunction:
			return access.CheckRoutineDefiner(object)
		}
		return nil
	})
}

// restrictedVariables are those that change results and whose session value MySQL lets only an administrator set.
var restrictedVariables = []string{"sql_require_primary_key", "sql_generate_invisible_primary_key", "pseudo_thread_id", "sql_log_bin", "sql_log_off"}

func (s *Session) checkSessionVariableAccess(name string) error {
	switch {
	case name == "max_allowed_packet" || name == "max_user_connections" || name == "net_buffer_length":
		return sqlerror.New(sqlerror.VariableIsReadOnly, "SESSION variable '%s' is read-only. Use SET GLOBAL to assign the value", name)
	case slices.Contains(restrictedVariables, name):
		return s.checkAccess(func(access *accounts.Access) error {
			return access.CheckGlobal(accounts.Super, "SYSTEM_VARIABLES_ADMIN", "SESSION_VARIABLES_ADMIN")
		})
	}
	return nil
}

// ReadsLocally reports whether transload_read_consistency is local.
func (s *Session) ReadsLocally() bool { return s.settings.ReadsLocally }
