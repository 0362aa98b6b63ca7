package preflight

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/source"
)

func TestEncryptedTableIsRefusedWithoutConsent(t *testing.T) {
	listFindings := func(options Options, tableOptions string) []Finding {
		c := checker{options: options}
		c.checkUnmigratedDefinition(source.Definition{Kind: source.KindTable, SQL: "CREATE TABLE `t` (`id` int) ENGINE=InnoDB " + tableOptions})
		return c.report.Findings
	}
	const encrypted = "/*!80016 ENCRYPTION='Y' */"
	findings := listFindings(Options{}, encrypted)
	require.Len(t, findings, 1)
	require.Equal(t, SeverityError, findings[0].Severity)
	require.Empty(t, listFindings(Options{StoresUnencrypted: true}, encrypted))
	require.Empty(t, listFindings(Options{}, "COMMENT='ENCRYPTION=''Y'''"))
}
