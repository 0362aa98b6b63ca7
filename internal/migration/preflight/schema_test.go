package preflight

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/sqlerror"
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

func TestUnusableDefinitionBlocksUnlessItIsInvalidOnTheSource(t *testing.T) {
	for _, test := range []struct {
		kind     string
		number   uint16
		expected Severity
	}{
		{"VIEW", sqlerror.StackOverrunNeedMore, SeverityError}, {"VIEW", sqlerror.ViewRecursion, SeverityError},
		{"TABLE", sqlerror.WrongArguments, SeverityError}, {"VIEW", sqlerror.NoSuchTable, SeverityWarning},
	} {
		c := checker{}
		c.report.Databases = []string{"shop"}
		c.reportUnsupportedDefinition(test.kind, "shop", "t", sqlerror.New(test.number, "cause"))
		require.Len(t, c.report.Findings, 1)
		require.Equal(t, test.expected, c.report.Findings[0].Severity, "%+v", test)
	}
}
