package scan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The source answers up to 1,000 rows at once, and times out from 4,000 on. A query that times out is repeated with an eighth of its rows.
func TestQueriesRarelyTimeOutOnASourceThatFavorsShortOnes(t *testing.T) {
	const maximumRowCount, timeout = 8000, 1500 * time.Millisecond
	var rate readRate
	rowCount, timeoutCount := int64(1000), 0
	for range 100 {
		var duration time.Duration
		if rowCount >= 4000 {
			rowCount, duration, timeoutCount = rowCount/digestShrinkDivisor, timeout, timeoutCount+1
		}
		duration += 10*time.Millisecond + time.Duration(max(rowCount-1000, 0))*timeout/3000
		rowCount = min(int64(rate.addQuery(rowCount, duration)*maximumRangeQueryDuration.Seconds()), maximumRowCount)
	}
	require.LessOrEqual(t, timeoutCount, 2)
}
