package source

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-mysql-org/go-mysql/mysql"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/mariadb"
	"github.com/transload/transload/internal/sql/accounts"
)

// MariaDBAccount is a user or role as MariaDB shows it.
type MariaDBAccount struct {
	// Name has the host "" for a role.
	Name accounts.Name
	// Creation is the result of SHOW CREATE USER, and Grants are the rows of SHOW GRANTS.
	Creation string
	Grants   []string

	passwordChangeTime time.Time
	lifetimeDays       *int
}

// Quote returns the name for GRANT and REVOKE.
func (a MariaDBAccount) Quote() string {
	if a.Name.Host != "" {
		return a.Name.Quote()
	} else if a.Name.User == "PUBLIC" {
		return a.Name.User
	}
	return catalog.QuoteIdentifier(a.Name.User)
}

// With skip_name_resolve, the server does not load an account whose host is a name. No client can use it, and SHOW GRANTS fails.
const mariaDBAccountsQuery = `SELECT User, Host, JSON_VALUE(Priv, '$.password_last_changed'), JSON_VALUE(Priv, '$.password_lifetime') FROM mysql.global_priv
	WHERE User <> 'mariadb.sys' AND (User, Host) <> ('` + mariadb.FenceRole + `', '') AND (NOT @@skip_name_resolve OR Host IN ('', 'localhost') OR Host REGEXP '[:%_/]|^[0-9.]+$'
		OR BINARY CONCAT('''', User, '''@''', LOWER(Host), '''') IN (SELECT BINARY GRANTEE FROM information_schema.USER_PRIVILEGES))`

// ListMariaDBAccounts omits mariadb.sys, which only owns the server's views, and mariadb.FenceRole.
func (c *Conn) ListMariaDBAccounts(ctx context.Context) (listed []MariaDBAccount, err error) {
	rows, err := c.Query(ctx, mariaDBAccountsQuery)
	if err != nil {
		return nil, err
	}
	var queries []string
	for _, row := range rows {
		account := MariaDBAccount{Name: accounts.Name{User: row[0], Host: strings.ToLower(row[1])}}
		if seconds, _ := strconv.ParseInt(row[2], 10, 64); seconds > 0 {
			account.passwordChangeTime = time.Unix(seconds, 0).UTC()
		}
		if days, err := strconv.Atoi(row[3]); err == nil && days >= 0 {
			account.lifetimeDays = &days
		}
		creationQuery := "SHOW CREATE USER " + account.Quote()
		if account.Name.Host == "" {
			creationQuery = "SELECT ''"
		}
		listed, queries = append(listed, account), append(queries, creationQuery, "SHOW GRANTS FOR "+account.Quote())
	}
	rowSets, err := c.QueryAll(ctx, queries)
	if number := GetErrorNumber(err); number == mysql.ER_PASSWORD_NO_MATCH || number == mysql.ER_NONEXISTING_GRANT {
		return nil, fmt.Errorf("an account was dropped while it was read: %w", ErrRetry)
	} else if err != nil {
		return nil, err
	}
	for index := range listed {
		// A second row alters the lifetime of an expired password.
		listed[index].Creation, listed[index].Grants = rowSets[2*index][0][0], slices.DeleteFunc(slices.Concat(rowSets[2*index+1]...), func(grant string) bool {
			return strings.HasPrefix(grant, "GRANT "+catalog.QuoteIdentifier(mariadb.FenceRole)+" TO ")
		})
	}
	return listed, nil
}

func (c *Conn) readMariaDBAccounts(ctx context.Context) (definitions []accounts.Definition, err error) {
	listed, err := c.ListMariaDBAccounts(ctx)
	for _, account := range listed {
		if account.Quote() == "PUBLIC" && len(account.Grants) == 0 { // It stays after its last REVOKE.
			continue
		}
		definition := accounts.Definition{Name: account.Name, LifetimeDays: account.lifetimeDays}
		if definition.PasswordChangedAt = account.passwordChangeTime; account.Name.Host == "" {
			definition.Name.Host = "%"
		}
		if !definition.Name.IsReserved() {
			definition.Statements = mariadb.TranslateAccount(definition.Name, account.Creation, account.Grants)
		}
		definitions = append(definitions, definition)
	}
	return definitions, err
}

// ListOwnMariaDBGrants returns the privileges of the session, with those of its role and of PUBLIC.
func (c *Conn) ListOwnMariaDBGrants(ctx context.Context) (grants []mariadb.Grant, err error) {
	rows, err := c.Query(ctx, "SHOW GRANTS")
	for _, row := range rows {
		if grant, isGrant := mariadb.ParseGrant(row[0]); isGrant && grant.Object != "" {
			grants = append(grants, grant)
		}
	}
	return grants, err
}

// ActivateFenceRole exempts the session from read_only, if the source is MariaDB and has the migration's fence.
func (c *Conn) ActivateFenceRole(ctx context.Context) error {
	const errorInvalidRole = 1959
	if !c.profile.HasReadOnlyAdminPrivilege {
		return nil
	} else if err := c.Execute(ctx, "SET ROLE "+mariadb.FenceRole); GetErrorNumber(err) != errorInvalidRole {
		return err
	}
	return nil
}
