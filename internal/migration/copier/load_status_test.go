package copier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/load"
)

func TestLoadEstimate(t *testing.T) {
	var estimator loadEstimator
	describeAt := func(second int, wideRowCount, narrowRowCount int64) *LoadStatus {
		return estimator.describeLoad([]load.TableProgress{
			{ReadRows: wideRowCount, ReadBytes: 100 * keyCostBytes * wideRowCount, EstimatedRows: 100, EstimatedBytes: 10_000 * keyCostBytes, IsComplete: wideRowCount == 100},
			{ReadRows: narrowRowCount, CopiedRows: narrowRowCount, EstimatedRows: max(narrowRowCount, 2500), IndexCount: 4},
		}, time.Unix(int64(second), 0))
	}
	require.Nil(t, describeAt(0, 0, 0).ETASeconds)
	require.Nil(t, describeAt(60, 1, 0).ETASeconds, "the time before the first rows is no measure of the rate")
	require.InDelta(t, 14.9, *describeAt(65, 51, 0).ETASeconds, 0.1)
	require.InDelta(t, 0.5, describeAt(70, 100, 0).Fraction, 0.01, "keys count even if they have few bytes")

	beyondEstimate := describeAt(90, 100, 3000)
	require.Less(t, beyondEstimate.Fraction, 0.995)
	require.Nil(t, beyondEstimate.ETASeconds)
}
