package source

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/accounts"
)

// Account is a user or role of the source.
type Account struct {
	Name accounts.Name
	// Statements are its CREATE USER, with the password hash, and its GRANT statements. They are
	// empty for a reserved account.
	Statements []string
}

// ReadAccounts returns all accounts. The error IsAccessDenied without SELECT on the mysql database.
func (c *Conn) ReadAccounts(ctx context.Context) ([]Account, error) {
	if err := c.Execute(ctx, "SET SESSION print_identified_with_as_hex = 1"); err != nil {
		return nil, err
	}
	names, err := c.Query(ctx, "SELECT User, Host FROM mysql.user")
	if err != nil {
		return nil, err
	}
	partialRevokes, err := c.ReadVariable(ctx, "partial_revokes")
	if err != nil && GetErrorNumber(err) != mysql.ER_UNKNOWN_SYSTEM_VARIABLE {
		return nil, err
	}
	var result []Account
	for _, name := range names {
		account := Account{Name: accounts.Name{User: name[0], Host: strings.ToLower(name[1])}}
		if !account.Name.IsReserved() {
			for _, query := range []string{"SHOW CREATE USER ", "SHOW GRANTS FOR "} {
				rows, err := c.Query(ctx, query+account.Name.Quote())
				if number := GetErrorNumber(err); number == mysql.ER_CANNOT_USER || number == mysql.ER_NONEXISTING_GRANT {
					err = fmt.Errorf("account %s was dropped while it was read: %w", account.Name, ErrRetry)
				}
				if err != nil {
					return nil, err
				}
				for _, row := range rows {
					if partialRevokes == "1" {
						row[0] = escapeWildcards(row[0])
					}
					account.Statements = append(account.Statements, row[0])
				}
			}
		}
		result = append(result, account)
	}
	return result, nil
}

var (
	databaseGrantPattern = regexp.MustCompile("^GRANT [^`]* ON `((?:[^`]|``)*)`\\.\\* TO ")
	wildcardEscaper      = strings.NewReplacer(`\`, `\\`, "_", `\_`, "%", `\%`)
)

// escapeWildcards makes the database name of a grant literal, as partial_revokes does on the source.
// As a pattern it would open more databases.
func escapeWildcards(grant string) string {
	match := databaseGrantPattern.FindStringSubmatchIndex(grant)
	if match == nil {
		return grant
	}
	return grant[:match[2]] + wildcardEscaper.Replace(grant[match[2]:match[3]]) + grant[match[3]:]
}

// settingNames are the global variables that change the results of an application's statements.
var settingNames = strings.Fields(`sql_mode time_zone collation_server transaction_isolation autocommit foreign_key_checks
	auto_increment_increment auto_increment_offset explicit_defaults_for_timestamp group_concat_max_len div_precision_increment
	default_week_format sql_select_limit max_execution_time innodb_lock_wait_timeout lock_wait_timeout wait_timeout
	sql_safe_updates max_sp_recursion_depth cte_max_recursion_depth`)

// SystemTimeZone is the value of time_zone that stands for the zone of the operating system.
const SystemTimeZone = "SYSTEM"

// ReadSettings returns the global variables that the cluster takes over. time_zone is
// SystemTimeZone only if that is not UTC, in which case MySQL does not tell which zone it is.
func (c *Conn) ReadSettings(ctx context.Context) (map[string]string, error) {
	row, err := c.QueryRow(ctx, "SELECT @@global."+strings.Join(settingNames, ", @@global.")+", @@global.system_time_zone", len(settingNames)+1)
	if err != nil {
		return nil, err
	}
	settings := map[string]string{}
	for i, name := range settingNames {
		settings[name] = row[i]
	}
	// GMT is absent because it is also the winter time of Europe/London.
	if settings["time_zone"] == SystemTimeZone && slices.Contains([]string{"UTC", "Coordinated Universal Time"}, row[len(settingNames)]) {
		settings["time_zone"] = "+00:00"
	}
	return settings, nil
}
