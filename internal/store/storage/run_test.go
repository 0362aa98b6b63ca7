package storage

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// changeRecorder is a Writer that lists its changes as text.
type changeRecorder []string

func (r *changeRecorder) Set(key, value []byte) error {
	*r = append(*r, string(key)+"="+string(value))
	return nil
}

func (r *changeRecorder) Delete(key []byte) error { return r.Set(key, []byte("deleted")) }

func TestRangesOfMergedRunsHaveTheLastChangeOfEachKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sorter := NewSorter(t.TempDir(), math.MaxInt)
	for _, changeCounts := range [][]int{{}, {0}, {1}, {20_000}, {9000, 0, 3, 14_000, 500, 7000, 7000}} {
		var runs []*Run
		values := map[string]string{}
		for _, changeCount := range changeCounts {
			for range changeCount {
				// Many keys are equal in their first 8 and 16 bytes, and some differ only in trailing zero bytes.
				key := fmt.Sprintf("%d-shared-prefix-%x%s", random.IntN(3), random.IntN(4000), make([]byte, random.IntN(3)))
				if values[key] = fmt.Sprint(random.Int()); random.IntN(10) > 0 {
					require.NoError(t, sorter.Set([]byte(key), []byte(values[key])))
				} else {
					values[key] = "deleted"
					require.NoError(t, sorter.Delete([]byte(key)))
				}
			}
			runs = append(runs, sorter.TakeRun())
		}
		var expected, actual changeRecorder
		for _, key := range slices.Sorted(maps.Keys(values)) {
			expected = append(expected, key+"="+values[key])
		}
		bounds := SplitRuns(runs, 50_000)
		require.Equal(t, len(values) > 1, len(bounds) > 2)
		for i := range len(bounds) - 1 {
			require.NoError(t, MergeRuns(t.Context(), &actual, bounds[i], bounds[i+1], runs))
		}
		require.Equal(t, expected, actual)
	}
}
