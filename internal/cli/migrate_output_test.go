package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/reverse"
)

func TestReverseStreamShowsOnlyAMeasuredLag(t *testing.T) {
	for expected, status := range map[string]reverse.Status{
		"running: true, 0 transactions behind.":             {Running: true},
		"running: false, 7 transactions behind. error 1062": {LagTransactions: 7, Error: "error 1062"},
		"running: false. connection refused":                {Error: "connection refused"},
	} {
		require.Equal(t, expected, describeReverseStream(status))
	}
}
