package preflight

import (
	"context"
	"slices"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/sql/ddl"
)

// CheckRecopiedTable returns what keeps table, which the source has defined in place of previous, from being copied exactly, or "".
func (o Options) CheckRecopiedTable(ctx context.Context, conn *source.Conn, previous, table *catalog.Table, summary source.TableSummary) (string, error) {
	c := &checker{options: o, conn: conn}
	if conn.Capabilities().HasStorageEngines {
		_, isEncrypted, err := conn.ReadStorageOptions(ctx, ddl.GetTableName(table))
		if err != nil {
			return "", err
		}
		c.checkEncryption("TABLE "+table.QualifiedName(), isEncrypted)
	}
	c.checkKeys(table)
	c.checkTable(table, summary)
	if err := c.checkLabels(ctx, table); err != nil {
		return "", err
	}
	// The stream has the true text of a label that no row uses.
	for _, column := range previous.Columns {
		for _, label := range column.Type.Labels {
			shown := source.MaskSupplementaryCharacters(label)
			if shown != label && slices.ContainsFunc(table.Columns, func(other catalog.Column) bool { return slices.Contains(other.Type.Labels, shown) }) {
				c.addError("TABLE "+table.QualifiedName(), "a label of column "+catalog.QuoteIdentifier(column.Name)+" "+hiddenCharacterProblem, labelRemedy)
			}
		}
	}
	return c.formatRecopyProblems(), nil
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
			problems = append(problems, finding.Subject+": "+finding.Problem+"; "+finding.Remedy)
		}
	}
	return strings.Join(problems, "; ")
}
