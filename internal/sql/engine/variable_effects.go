package engine

import (
	"time"

	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/sessionvar"
)

func (e *Engine) getGlobals() sessionvar.Globals {
	return sessionvar.Globals{Machine: e.config.Pipeline.Machine(), SlowQueryThreshold: e.config.SlowQueryThreshold, HasMySQL57Source: e.config.HasMySQL57Source}
}

// GetGlobalNumber is sessionvar.Globals.GetNumber.
func (e *Engine) GetGlobalNumber(name string) int { return e.getGlobals().GetNumber(name) }

// GetGlobalText is sessionvar.Globals.GetText.
func (e *Engine) GetGlobalText(name string) string { return e.getGlobals().GetText(name) }

// GetPasswordDefaults returns the global password policy.
func (e *Engine) GetPasswordDefaults() accounts.PasswordDefaults {
	return accounts.PasswordDefaults{
		LifetimeDays: e.GetGlobalNumber("default_password_lifetime"), HistoryLength: e.GetGlobalNumber("password_history"),
		ReuseIntervalDays: e.GetGlobalNumber("password_reuse_interval"), RequiresCurrent: e.GetGlobalNumber("password_require_current") != 0,
	}
}

// GetSlowQueryThreshold returns long_query_time, or zero if it was never set.
func (s *Session) GetSlowQueryThreshold() time.Duration { return s.settings.SlowQueryThreshold }

// listInitialRoles returns the roles that are active for a new session. It is nil for an unknown account.
func (e *Engine) listInitialRoles(name accounts.Name) *[]accounts.Name {
	if e.config.Accounts == nil {
		return nil
	}
	set, err := e.config.Accounts.Current()
	if err != nil || set.Lookup(name) == nil {
		return nil // Every privilege check fails in these cases.
	}
	roles := []accounts.Name{}
	if e.GetGlobalNumber("activate_all_roles_on_login") == 0 {
		return new(append(roles, set.Lookup(name).ListGrantedDefaultRoles()...))
	}
	for _, grant := range set.Lookup(name).Roles {
		roles = append(roles, grant.Role)
	}
	return &roles
}
