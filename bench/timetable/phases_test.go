package timetable

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/bench/sampler"
)

func TestReportNamesTheLastNodeAndTheWaitsOfEachNode(t *testing.T) {
	directory, start := t.TempDir(), time.Unix(1000, 0)
	for name, delaySeconds := range map[string]int{"fast": 0, "slow": 3} {
		file, err := os.Create(filepath.Join(directory, name+sampler.FileSuffix))
		require.NoError(t, err)
		compressor := gzip.NewWriter(file)
		for second := range 20 {
			require.NoError(t, json.NewEncoder(compressor).Encode(sampler.Sample{
				Time:            start.Add(time.Duration(second) * time.Second),
				Values:          map[string]float64{appliedIndexMetric: float64(second - delaySeconds), sampler.CPUSeconds: 2 * float64(second)},
				GoroutineCounts: map[string]int{"read < " + name: 1 + delaySeconds},
			}))
		}
		require.NoError(t, compressor.Close())
		require.NoError(t, file.Close())
	}
	load := Phase{Interval: Interval{"load", start, start.Add(10 * time.Second)}, LimitSeconds: 4, LimitMethod: "The link"}
	require.NoError(t, SavePhases(directory, []Phase{load}))

	tables, err := WriteReport(directory)
	require.NoError(t, err)
	require.Contains(t, tables, "| load | 10.0 | 10; 13; 13 (slow) | 2.5 times 4.0 s. The link |")
	require.Contains(t, tables, "| load | fast | 0% | 2.0; 0.0 |")
	require.Contains(t, tables, "| load | fast | 1.0 | `read < fast` |\n| load | slow | 4.0 | `read < slow` |")
}
