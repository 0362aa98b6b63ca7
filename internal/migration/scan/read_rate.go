package scan

import "time"

// readRateDecay is the weight that earlier range queries keep when another ends.
const readRateDecay = 0.875

// readRate estimates the rows per second of one range query of a table. A busy source serves short queries first, so the
// rate of the last one alone would make queries alternate between short ones and timeouts. See journal/upstream-cost.md.
type readRate struct {
	rowCount, seconds float64
}

// addQuery returns the new estimate, which falls at once and rises slowly. duration includes attempts that timed out.
func (r *readRate) addQuery(rowCount int64, duration time.Duration) (rowsPerSecond float64) {
	r.rowCount, r.seconds = r.rowCount*readRateDecay+float64(rowCount), r.seconds*readRateDecay+duration.Seconds()
	return min(r.rowCount/r.seconds, float64(rowCount)/duration.Seconds())
}
