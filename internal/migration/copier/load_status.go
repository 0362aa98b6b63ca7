package copier

import (
	"sync"
	"time"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// keyCostBytes is the number of row bytes that take as long to copy as one more key; see journal/load-progress.md.
	keyCostBytes = 32
	// maximumLoadFraction is shown while the load runs beyond the source's estimates.
	maximumLoadFraction = 0.99
	// minimumRateDuration is how long the rate is measured before it gives an ETA.
	minimumRateDuration = 2 * time.Second
)

// GetLoadStatus returns the progress of the load or the recopy.
func (c *Copier) GetLoadStatus(applied *statemachine.State) *LoadStatus {
	tables, err := load.ReadProgress(applied, &c.readCounts)
	if err != nil {
		return nil // The load fails on the same record and reports it.
	}
	return c.loadEstimator.describeLoad(tables, time.Now())
}

// loadEstimator derives the rate and the remaining time from successive samples of a load's progress.
type loadEstimator struct {
	byteRate, costRate rateEstimator
}

func (e *loadEstimator) describeLoad(tables []load.TableProgress, now time.Time) *LoadStatus {
	status := &LoadStatus{Tables: make([]TableStatus, len(tables))}
	var readCost, estimatedCost int64
	for index, table := range tables {
		status.Tables[index] = TableStatus{
			Database: table.Database, Name: table.Name, CopiedRows: table.CopiedRows, CopiedBytes: table.CopiedBytes,
			EstimatedRows: table.EstimatedRows, EstimatedBytes: table.EstimatedBytes, Complete: table.IsComplete,
		}
		status.CopiedRows += table.CopiedRows
		status.CopiedBytes += table.CopiedBytes
		status.EstimatedRows += table.EstimatedRows
		status.EstimatedBytes += table.EstimatedBytes
		status.ReadRows += table.ReadRows
		status.ReadBytes += table.ReadBytes
		// Half of the work on a key is the merge before its commit.
		readCost += table.ReadBytes + (table.ReadRows+table.CopiedRows)*int64(table.IndexCount)*keyCostBytes/2
		estimatedCost += table.EstimatedBytes + table.EstimatedRows*int64(table.IndexCount)*keyCostBytes
	}
	status.Fraction = min(float64(readCost)/float64(max(estimatedCost, 1)), maximumLoadFraction)
	status.BytesPerSecond = e.byteRate.update(status.ReadBytes, now)
	// Opening the first snapshot says nothing about the rate.
	if readCost > 0 {
		costRate := e.costRate.update(readCost, now)
		if costRate > 0 && readCost < estimatedCost && e.costRate.getDuration(now) >= minimumRateDuration {
			status.ETASeconds = new(float64(estimatedCost-readCost) / costRate)
		}
	}
	return status
}

// rateEstimator derives a rate from samples of a total that arrive at any intervals.
type rateEstimator struct {
	mutex sync.Mutex
	// The rate is measured from older, which is one to two windows old while samples are frequent.
	older, newer rateSample
}

type rateSample struct {
	total int64
	time  time.Time
}

func (e *rateEstimator) update(total int64, now time.Time) float64 {
	const window = 10 * time.Second
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch latest := (rateSample{total, now}); {
	// A new leader's total stands still until its snapshot is open.
	case e.older.time.IsZero() || total < e.newer.total || total == e.older.total:
		e.older, e.newer = latest, latest
		return 0
	case now.Sub(e.newer.time) > window:
		e.older, e.newer = e.newer, latest
	}
	return float64(total-e.older.total) / max(now.Sub(e.older.time).Seconds(), 0.001)
}

// getDuration returns the time over which update has measured the rate.
func (e *rateEstimator) getDuration(now time.Time) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return now.Sub(e.older.time)
}

// LoadStatus is the progress of the snapshot copy.
type LoadStatus struct {
	Tables         []TableStatus `json:"tables"`
	CopiedRows     int64         `json:"copied_rows"`
	CopiedBytes    int64         `json:"copied_bytes"`
	EstimatedRows  int64         `json:"estimated_rows"`
	EstimatedBytes int64         `json:"estimated_bytes"`
	BytesPerSecond float64       `json:"bytes_per_second"`
	// ReadRows and ReadBytes also count what is not committed yet, and so fall when the leader changes.
	ReadRows  int64 `json:"read_rows"`
	ReadBytes int64 `json:"read_bytes"`
	// Fraction is the estimated share of the load's work that is done. It stays below 1.
	Fraction float64 `json:"fraction"`
	// ETASeconds is nil while there is no estimate.
	ETASeconds *float64 `json:"eta_seconds,omitempty"`
}

// TableStatus is the progress of one table's copy.
type TableStatus struct {
	Database       string `json:"database"`
	Name           string `json:"name"`
	CopiedRows     int64  `json:"copied_rows"`
	CopiedBytes    int64  `json:"copied_bytes"`
	EstimatedRows  int64  `json:"estimated_rows"`
	EstimatedBytes int64  `json:"estimated_bytes"`
	Complete       bool   `json:"complete"`
}
