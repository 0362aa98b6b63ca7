package preflight

import (
	"context"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
)

// CheckRecopiedTable returns what keeps table, which has the source's definition, from being copied exactly, or "".
func (o Options) CheckRecopiedTable(ctx context.Context, conn *source.Conn, table *catalog.Table, summary source.TableSummary) (string, error) {
	c := &checker{options: o, conn: conn}
	if conn.Profile().HasStorageEngines {
		_, isEncrypted, err := conn.ReadStorageOptions(ctx, ddl.GetTableName(table))
		if err != nil {
			return "", err
		}
		c.checkEncryption("TABLE "+table.QualifiedName(), isEncrypted)
	}
	c.checkKeys(table)
	c.checkTable(table, summary)
	err := c.checkIndexedValues(ctx, table)
	return c.formatRecopyProblems(), err
}

// CheckRecopyPrivileges returns what keeps the account from seeing every object of database, or "".
func (o Options) CheckRecopyPrivileges(ctx context.Context, conn *source.Conn, database string) (string, error) {
	c := &checker{options: o, conn: conn, report: Report{Databases: []string{database}}}
	err := c.checkAccount(ctx)
	return c.formatRecopyProblems(), err
}

func (c *checker) formatRecopyProblems() string {
	var problems []string
	for _, finding := range c.report.Findings {
		// The cutover refuses an omission.
		if finding.Severity == SeverityError && finding.Exclusion == "" {
			problems = append(problems, finding.Subject+": "+finding.Problem+"; "+finding.Hint)
		}
	}
	return strings.Join(problems, "; ")
}
