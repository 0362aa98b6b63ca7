package preflight

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/scan"
)

func TestStrataFollowTheBytes(t *testing.T) {
	for _, test := range []struct {
		sizes    []int64
		expected []stratum
	}{
		{[]int64{100}, []stratum{{0, 3}}},
		{[]int64{95, 5, 0}, []stratum{{0, 3}}},
		{[]int64{60, 30, 10}, []stratum{{0, 2}, {1, 1}}},
		{[]int64{10, 10, 10, 10, 10, 10, 10, 10, 10}, []stratum{{1, 1}, {4, 1}, {7, 1}}},
	} {
		var targets []*scan.Target
		for _, size := range test.sizes {
			targets = append(targets, &scan.Target{EstimatedBytes: size})
		}
		require.Equal(t, test.expected, listStrata(targets), "sizes %v", test.sizes)
	}
}
