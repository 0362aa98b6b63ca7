package reverse

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

func TestComputeCommitLimit(t *testing.T) {
	for name, test := range map[string]struct {
		appliedCount, firstLag, lastLag float64
		isThrottled                     bool
		expected                        rate.Limit
	}{
		"low lag":                          {5000, 200, 900, false, rate.Inf},
		"growing lag":                      {5000, 2000, 3000, false, 1000},
		"lag that ends by itself":          {5000, 9000, 8000, false, rate.Inf},
		"lag that shrinks too slowly":      {5000, 9000, 8900, false, 1000},
		"lag that the limit reduces":       {5000, 9000, 5000, true, 1000},
		"low lag of a slow source":         {25, 500, 600, false, 5},
		"lag of many timeouts":             {3, 1400, 1400, true, rate.Inf},
		"minimum rate":                     {3, 50, 50, true, minCommitRate},
		"end of the limit":                 {5000, 4400, 400, true, rate.Inf},
		"applier that is blocked or stops": {0, 9000, 9000, true, rate.Inf},
	} {
		first := reverseSample{time: time.Unix(0, 0), lagCount: test.firstLag}
		last := reverseSample{time.Unix(1, 0), test.appliedCount, test.lastLag}
		require.Equal(t, test.expected, computeCommitLimit(first, last, 30*time.Second, test.isThrottled), name)
	}
}
