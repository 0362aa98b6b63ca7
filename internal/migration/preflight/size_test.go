package preflight

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFreeSpaceIsCheckedOnEachNode(t *testing.T) {
	c := &checker{options: Options{ListFreeBytes: func(context.Context) map[string]int64 {
		return map[string]int64{"leader": 200e9, "small": 60e9, "tight": 100e9}
	}}}
	c.checkFreeSpace(t.Context(), 50e9, 50e9)
	actual := map[string]Severity{}
	for _, finding := range c.report.Findings {
		actual[finding.Subject] = finding.Severity
	}
	require.Equal(t, map[string]Severity{"disk of small": SeverityError, "disk of tight": SeverityWarning}, actual)
}
