package preflight

import (
	"context"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/accounts"
)

// CheckSchemaFence returns what keeps a cutover from making databases read-only with ALTER SCHEMA, or nil.
func CheckSchemaFence(ctx context.Context, conn *source.Conn, databases []string) (*Finding, error) {
	newFinding := func(pinReason, hint string) *Finding {
		return &Finding{Severity: SeverityWarning, Subject: "fence", Problem: "the source reads no option file, so a restart may lift super_read_only, " +
			"and the cutover cannot make its databases read-only " + pinReason, Hint: hint + ", or fence it yourself and cut over with --external-fence"}
	}
	if !conn.Profile().HasReadOnlyDatabases {
		return newFinding("before MySQL 8.0.22", "start it with an option file that sets a variable"), nil
	}
	access, err := conn.ReadOwnAccess(ctx)
	if err != nil {
		return nil, err
	}
	var grants []string
	if !access.HasGlobal(accounts.Super, "CONNECTION_ADMIN") {
		grants = append(grants, "GRANT CONNECTION_ADMIN ON *.*")
	}
	for _, database := range databases {
		if access.CheckDatabase(accounts.Alter, database) != nil {
			grants = append(grants, "GRANT ALTER ON "+catalog.QuoteIdentifier(database)+".*")
		}
	}
	if len(grants) > 0 {
		return newFinding("without more privileges", strings.Join(grants, " and ")+" to the source account"), nil
	}
	return nil, nil
}

// checkKillPrivileges names what the account lacks to end the statements and lock holders of applications.
func (c *checker) checkKillPrivileges(ctx context.Context) error {
	const consequence = "the cutover cannot interrupt row lock waits or end lock holders"
	access, err := c.conn.ReadOwnAccess(ctx)
	if err != nil {
		return err
	}
	if !access.HasGlobal(accounts.Super, "CONNECTION_ADMIN") {
		c.addWarning("CONNECTION_ADMIN", "without it "+consequence, c.formatGrant("CONNECTION_ADMIN", "*.*"))
	}
	// SUPER does not imply SYSTEM_USER.
	rows, err := c.conn.Query(ctx, "SELECT USER, HOST FROM mysql.global_grants WHERE PRIV = 'SYSTEM_USER' AND USER <> 'root' AND USER NOT LIKE 'mysql.%' ORDER BY 1, 2 LIMIT 1")
	if len(rows) > 0 && !access.HasGlobal(0, "SYSTEM_USER") {
		c.addWarning("SYSTEM_USER", "without it "+consequence+" of accounts that have it, such as "+accounts.Name{User: rows[0][0], Host: rows[0][1]}.String(),
			c.formatGrant("SYSTEM_USER", "*.*"))
	}
	if source.IsAccessDenied(err) {
		return nil // checkAccounts reports that.
	}
	return err
}

// MayExecuteUnderFence reports whether the account can change a source that has super_read_only.
func MayExecuteUnderFence(access *source.OwnAccess) bool {
	return access.HasGlobal(accounts.Super, "REPLICATION_SLAVE_ADMIN") && access.HasGlobal(accounts.Reload)
}

// checkStoredFencePrivileges names what the account lacks to store the fence in the source's data.
func (c *checker) checkStoredFencePrivileges(ctx context.Context) error {
	access, err := c.conn.ReadOwnAccess(ctx)
	if err == nil && !MayExecuteUnderFence(access) {
		c.addWarning("stored fence", "the cutover cannot store the fence in the source's data, and therefore needs --external-fence",
			c.formatGrant(c.conn.Profile().Privileges.ControlReplication+", RELOAD", "*.*"))
	}
	return err
}

func (c *checker) checkFence(ctx context.Context) error {
	if c.conn.Profile().HasReadOnlyAdminPrivilege {
		return c.checkMariaDBFence(ctx)
	}
	if c.conn.Profile().HasReplication {
		if err := c.checkStoredFencePrivileges(ctx); err != nil {
			return err
		}
	}
	if !c.conn.Profile().HasPersistedVariables {
		return nil // checkDifferences describes its fence.
	}
	if c.conn.Profile().HasDynamicPrivileges {
		if err := c.checkKillPrivileges(ctx); err != nil {
			return err
		}
	}
	if isPersistent, err := c.conn.ReadsOptionFile(ctx); err != nil || isPersistent {
		return err
	}
	finding, err := CheckSchemaFence(ctx, c.conn, c.report.Databases)
	if finding != nil {
		c.report.Findings = append(c.report.Findings, *finding)
	}
	return err
}
