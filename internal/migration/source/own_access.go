package source

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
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
		if prefix := grantPattern.FindString(row[0]); prefix != "" {
			statements = append(statements, prefix+name.Quote())
		} else if strings.HasPrefix(row[0], "REVOKE ") {
			revocations = append(revocations, row[0])
		}
	}
	set, err := accounts.Decode(nil)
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
