//go:build mysql

package migration_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/preflight"
)

func TestCheckEstimatesFromASampleOfTheRows(t *testing.T) {
	k := newOnePassTakeover(t, 1)
	check := func(arguments ...string) (report preflight.Report) {
		output := k.RunCLI(append([]string{"migrate", "check", "--json", "--source", k.sourceEndpoint.FormatURL()}, arguments...)...)
		require.NoError(t, json.Unmarshal([]byte(output), &report), output)
		return report
	}
	require.True(t, check().IsRateMeasured)
	// The load and the comparison each read 3 MB of values, which take over 3.2 MB of pages.
	report := check("--max-rate", "10000")
	require.True(t, report.IsRateMeasured)
	require.InEpsilon(t, 600, report.EstimatedSeconds, 0.3)
}
