package engine

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sysvar"
)

// GetGlobalNumber returns a numeric or Boolean global variable from the state that this node has applied.
func (e *Engine) GetGlobalNumber(name string) int {
	number, err := strconv.ParseUint(string(e.config.Pipeline.Machine().State().Record(SettingRecordPrefix+name)), 10, 64)
	if err != nil {
		number, _ = expression.ToUnsigned(sysvar.Lookup(name).Default)
	}
	return int(number)
}

// GetGlobalText returns the global value of a text variable in this node's state.
func (e *Engine) GetGlobalText(name string) string {
	if stored := e.config.Pipeline.Machine().State().Record(SettingRecordPrefix + name); stored != nil {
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

// checkPrimaryKeys enforces sql_require_primary_key on the table that statement creates or alters. As in MySQL, a table without
// a primary key can still be renamed, truncated and dropped.
func (s *Session) checkPrimaryKeys(statement *ddl.Classification, current *catalog.Catalog, result *ddl.Result) error {
	isDefinition := statement.Object == ddl.ObjectIndex ||
		statement.Object == ddl.ObjectTable && (statement.Action == ddl.ActionCreate || statement.Action == ddl.ActionAlter)
	if !isDefinition || s.getNumber("sql_require_primary_key") == 0 {
		return nil
	}
	for _, table := range result.Change.PutTables {
		targetIndex := slices.Index(statement.Targets, ddl.Name{Database: table.Database, Name: table.Name})
		previous := current.TableByID(table.ID)
		isRenamed := targetIndex > 0 && previous != nil && previous.Primary.Name != catalog.PrimaryKeyName
		if targetIndex >= 0 && !isRenamed && table.Primary.Name != catalog.PrimaryKeyName {
			return sqlerror.New(sqlerror.TableWithoutPrimaryKey, "Unable to create or change a table without a primary key, when the system variable "+
				"'sql_require_primary_key' is set. Add a primary key to the table or unset this variable to avoid this message.")
		}
	}
	return nil
}
