package systemtable

import (
	"maps"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// privilegeColumns are the columns of mysql.user for the privileges from accounts.Select to accounts.CreateTablespace.
const privilegeColumns = `Select_priv,Insert_priv,Update_priv,Delete_priv,Create_priv,Drop_priv,Reload_priv,Shutdown_priv,Process_priv,File_priv,
	Grant_priv,References_priv,Index_priv,Alter_priv,Show_db_priv,Super_priv,Create_tmp_table_priv,Lock_tables_priv,Execute_priv,Repl_slave_priv,
	Repl_client_priv,Create_view_priv,Show_view_priv,Create_routine_priv,Alter_routine_priv,Create_user_priv,Event_priv,Trigger_priv,Create_tablespace_priv`

const accountColumns = "Host,User=," + privilegeColumns + `,ssl_type,ssl_cipher,x509_issuer,x509_subject,max_questions#,max_updates#,max_connections#,
	max_user_connections#,plugin,authentication_string=,password_expired,password_last_changed@,password_lifetime#,account_locked,Create_role_priv,
	Drop_role_priv,Password_reuse_history#,Password_reuse_time#,Password_require_current,User_attributes`

// listAccounts describes all accounts if isChecked, which says that reading the table requires a privilege, or if the session has
// SELECT on mysql.user. Otherwise it describes the session's own account.
func listAccounts(isChecked bool, describe func(*listing, *accounts.Account)) func(*expression.Context, *source) ([]expression.Row, error) {
	return func(ctx *expression.Context, s *source) ([]expression.Row, error) {
		l, err := s.newListing(ctx)
		if err != nil || l.access == nil {
			return nil, err
		}
		seesAll := isChecked || l.access.CheckTable(accounts.Select, "mysql", "user") == nil
		for _, account := range s.ListAccounts() {
			if seesAll || account.Name == l.access.Name() {
				describe(l, account)
			}
		}
		return l.rows, nil
	}
}

func describeAccount(l *listing, account *accounts.Account) {
	var global accounts.Privilege
	for _, grant := range account.Grants {
		global |= generic.IfElse(grant.Level == accounts.GlobalLevel, grant.Privileges, 0)
	}
	formatFlag := func(isSet bool) string { return generic.IfElse(isSet, "Y", "N") }
	row := []any{account.Host, account.User}
	for privilege := accounts.Select; privilege <= accounts.CreateTablespace; privilege <<= 1 {
		row = append(row, formatFlag(global&privilege != 0))
	}
	limits, policy := account.HourlyLimits, account.Policy
	var changedAt, requiresCurrent any
	if !account.PasswordChangedAt.IsZero() {
		changedAt = convertTime(account.PasswordChangedAt)
	}
	if policy.RequiresCurrent != nil {
		requiresCurrent = formatFlag(*policy.RequiresCurrent)
	}
	l.add(append(row, generic.IfElse(account.RequiresTLS, "ANY", ""), "", "", "", limits.Queries, limits.Updates, limits.Connections, account.MaxConnections,
		account.Plugin, string(account.Credential), formatFlag(account.PasswordExpired), changedAt, getOptionalNumber(policy.LifetimeDays),
		formatFlag(account.Locked), formatFlag(global&accounts.CreateRole != 0), formatFlag(global&accounts.DropRole != 0),
		getOptionalNumber(policy.HistoryLength), getOptionalNumber(policy.ReuseIntervalDays), requiresCurrent, getOptionalText(account.FormatUserAttributes()))...)
}

func describePasswordHistory(l *listing, account *accounts.Account) {
	for _, entry := range account.PasswordHistory {
		l.add(account.Host, account.User, convertTime(entry.CreatedAt), string(entry.Credential))
	}
}

func convertTime(t time.Time) any {
	return sqlvalue.NewDateTime(sqlvalue.Fields{Year: t.Year(), Month: int(t.Month()), Day: t.Day(), Hour: t.Hour(), Minute: t.Minute(), Second: t.Second()})
}

func getOptionalNumber(number *int) any {
	if number == nil {
		return nil
	}
	return *number
}

func getOptionalText(text string) any { return generic.IfElse[any](text == "", nil, text) }

func describeAccountMetadata(l *listing, account *accounts.Account) {
	l.add(account.User, account.Host, getOptionalText(account.Metadata))
}

// describeImplicitExecute lists the accounts for which CREATE ROUTINE stands for EXECUTE, so that a standby can copy that.
func describeImplicitExecute(l *listing, account *accounts.Account) {
	if !account.NeedsExecuteGrant {
		l.add(account.User, account.Host)
	}
}

// listPrivileges returns the rows of USER_PRIVILEGES, or of its counterpart for another level.
func listPrivileges(level accounts.Level) func(*expression.Context, *source) ([]expression.Row, error) {
	return listAccounts(false, func(l *listing, account *accounts.Account) {
		firstRow := len(l.rows)
		for _, grant := range account.Grants {
			if grant.Level != level {
				continue
			}
			prefix := []any{account.String(), "def"}
			for _, name := range []string{grant.Database, grant.Name, grant.Column} {
				if name != "" {
					prefix = append(prefix, name)
				}
			}
			for _, name := range (grant.Privileges &^ accounts.GrantOption).Names() {
				l.add(append(slices.Clip(prefix), name, generic.IfElse(grant.Privileges&accounts.GrantOption != 0, "YES", "NO"))...)
			}
		}
		if level != accounts.GlobalLevel {
			return
		}
		if len(l.rows) == firstRow {
			l.add(account.String(), "def", "USAGE", "NO")
		}
		for _, name := range slices.Sorted(maps.Keys(account.Dynamic)) {
			l.add(account.String(), "def", name, generic.IfElse(account.Dynamic[name], "YES", "NO"))
		}
	})
}
