package storage

import (
	"sync/atomic"
	"time"
)

// maximumIngestionGap ends a bulk load that pauses.
const maximumIngestionGap = time.Minute

// bulkLoad tells the pacer and indexBoundaries whether a load is ingesting files.
type bulkLoad struct {
	// endTime is the time, in Unix nanoseconds, at which the load counts as ended unless it ingests again.
	endTime atomic.Int64
}

func (l *bulkLoad) isRunning() bool { return time.Now().UnixNano() < l.endTime.Load() }

// ContinueBulkLoad precedes each ingestion of a bulk load.
func (d *DB) ContinueBulkLoad() {
	d.bulkLoad.endTime.Store(time.Now().Add(maximumIngestionGap).UnixNano())
}

// EndBulkLoad ends the effect of ContinueBulkLoad.
func (d *DB) EndBulkLoad() { d.bulkLoad.endTime.Store(0) }
