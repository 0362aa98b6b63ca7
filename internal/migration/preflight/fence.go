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
	const firstVersion = 80022
	newFinding := func(pinReason, hint string) *Finding {
		return &Finding{Severity: SeverityWarning, Subject: "fence", Problem: "the source reads no option file, so a restart may lift super_read_only, " +
			"and the cutover cannot make its databases read-only " + pinReason, Hint: hint + ", or fence it yourself and cut over with --external-fence"}
	}
	if conn.VersionNumber() < firstVersion {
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

func (c *checker) checkFence(ctx context.Context) error {
	if c.conn.Dialect() == source.MySQL57 {
		return nil // checkMySQL57 describes its fence.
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
