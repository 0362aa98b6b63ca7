package engine

import (
	"fmt"
	"strconv"
	"time"

	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/sql/sysvar"
)

// GetGlobalNumber returns a numeric or Boolean global variable from the state that this node has applied.
func (e *Engine) GetGlobalNumber(name string) int {
	number, err := strconv.ParseUint(string(e.config.Pipeline.Machine().State().Record(sessionvar.RecordPrefix+name)), 10, 64)
	if err != nil {
		number, _ = expression.ToUnsigned(sysvar.Lookup(name).Default)
	}
	return int(number)
}

// GetGlobalText returns the global value of a text variable in this node's state.
func (e *Engine) GetGlobalText(name string) string {
	if stored := e.config.Pipeline.Machine().State().Record(sessionvar.RecordPrefix + name); stored != nil {
		return string(stored)
	}
	return fmt.Sprint(sysvar.Lookup(name).Default)
}

// GetPasswordDefaults returns the global password policy.
func (e *Engine) GetPasswordDefaults() accounts.PasswordDefaults {
	return accounts.PasswordDefaults{
		LifetimeDays: e.GetGlobalNumber("default_password_lifetime"), HistoryLength: e.GetGlobalNumber("password_history"),
		ReuseIntervalDays: e.GetGlobalNumber("password_reuse_interval"), RequiresCurrent: e.GetGlobalNumber("password_require_current") != 0,
	}
}

// getDefault returns the value of a variable that was never set.
func (e *Engine) getDefault(definition *sysvar.Definition) any {
	if definition.Name == "long_query_time" && e.config.SlowQueryThreshold > 0 {
		return e.config.SlowQueryThreshold.Seconds()
	}
	if hasSource := e.config.HasMySQL57Source; definition.Name == mysqlVersionVariable && hasSource != nil && hasSource(e.config.Pipeline.Machine().State()) {
		return int64(50700)
	}
	return definition.Default
}

// GetSlowQueryThreshold returns long_query_time, or zero if it was never set.
func (s *Session) GetSlowQueryThreshold() time.Duration { return s.settings.slowQueryThreshold }

// listInitialRoles returns the roles that are active for a new session or for a definer. Nil stands for the default roles.
func (e *Engine) listInitialRoles(name accounts.Name) *[]accounts.Name {
	if e.config.Accounts == nil || e.GetGlobalNumber("activate_all_roles_on_login") == 0 {
		return nil
	}
	set, err := e.config.Accounts.Current()
	if err != nil || set.Lookup(name) == nil {
		return nil // Every privilege check fails in these cases.
	}
	roles := []accounts.Name{}
	for _, grant := range set.Lookup(name).Roles {
		roles = append(roles, grant.Role)
	}
	return &roles
}
