package source

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/mariadb"
	"github.com/transload/transload/internal/sql/accounts"
)

// grantPattern matches a row of SHOW GRANTS up to the name of the account.
var grantPattern = regexp.MustCompile("^GRANT .*? ON (?:\\*|`(?:[^`]|``)*`)\\.\\* TO ")

// OwnAccess has the global and database privileges of the migration's account, with those of its active roles.
type OwnAccess struct {
	*accounts.Access
	// revocations are the rows of SHOW GRANTS that restrict Access.
	revocations []string
}

// HasOnDatabase reports whether the account has required on database, and no partial revocation there.
func (a *OwnAccess) HasOnDatabase(required accounts.Privilege, database string) bool {
	return a.CheckDatabase(required, database) == nil && !slices.ContainsFunc(a.revocations, func(revocation string) bool {
		return strings.Contains(revocation, " ON "+catalog.QuoteIdentifier(database)+".* ")
	})
}

// ReadOwnAccess returns the privileges of the session's account.
func (c *Conn) ReadOwnAccess(ctx context.Context) (*OwnAccess, error) {
	var revocations []string
	rows, err := c.Query(ctx, "SHOW GRANTS")
	if err != nil {
		return nil, err
	}
	// The grants are given to another name, because the account's own may be reserved.
	name := accounts.Name{User: "checked", Host: "%"}
	statements := []string{"CREATE USER " + name.Quote()}
	for _, row := range rows {
		if grant, isGrant := mariadb.ParseGrant(row[0]); isGrant && c.profile.HasMariaDBSyntax {
			row[0] = grant.Format(name)
		}
		if prefix := grantPattern.FindString(row[0]); prefix != "" {
			statements = append(statements, prefix+name.Quote())
		} else if strings.HasPrefix(row[0], "REVOKE ") {
			revocations = append(revocations, row[0])
		}
	}
	set := &accounts.Set{}
	for _, statement := range statements {
		if err == nil {
			set, err = set.ApplyReplicated(accounts.Session{}, statement)
		}
	}
	if err != nil {
		return nil, err
	}
	return &OwnAccess{set.GetAccess(name), revocations}, nil
}

// readDatabaseWithGlobalSelect returns the rows of SHOW CREATE DATABASE, which in MySQL 8.0.21 ignores global privileges while a role
// is active. It returns denial, the error of that statement, unless the account has a global SELECT that covers database.
func (c *Conn) readDatabaseWithGlobalSelect(ctx context.Context, database string, denial error) ([][]string, error) {
	access, err := c.ReadOwnAccess(ctx)
	if err != nil || !access.HasGlobal(accounts.Select) || !access.HasOnDatabase(accounts.Select, database) {
		return nil, cmp.Or(err, denial)
	}
	rows, err := c.Query(ctx, "SELECT DEFAULT_CHARACTER_SET_NAME, DEFAULT_COLLATION_NAME /*!80016 , LEFT(DEFAULT_ENCRYPTION, 1) */ "+
		"FROM information_schema.SCHEMATA WHERE SCHEMA_NAME = "+catalog.QuoteString(database))
	if err != nil || len(rows) != 1 {
		return nil, cmp.Or(err, denial)
	}
	statement := fmt.Sprintf("CREATE DATABASE %s /*!40100 DEFAULT CHARACTER SET %s COLLATE %s */", catalog.QuoteIdentifier(database), rows[0][0], rows[0][1])
	if len(rows[0]) > 2 {
		statement += fmt.Sprintf(" /*!80016 DEFAULT ENCRYPTION='%s' */", rows[0][2])
	}
	return [][]string{{database, statement}}, nil
}
