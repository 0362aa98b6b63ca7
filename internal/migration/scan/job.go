package scan

import (
	"slices"

	"github.com/transload/transload/internal/catalog"
)

// Target is the part of one table that is to be read.
type Target struct {
	Table *catalog.Table
	// Ranges is the one zero Range for a table that is not ordered.
	Ranges []Range
	// EstimatedRows and EstimatedBytes size the first range queries. They may be zero or wrong.
	EstimatedRows, EstimatedBytes int64
	// RowBytes is the measured size of a row, or zero. Run updates it after each range query.
	RowBytes float64

	rowsPerSecond float64
	readRate      readRate
	readBytes     int64
	// requestedRowCount is the number of rows that are read or being read.
	requestedRowCount int64
	// paths is nil until a range query has sampled the table's documents.
	paths pathsByColumn
	// underestimateShift doubles the source's row estimates each time that one was too low, as with stale statistics.
	underestimateShift int
	// hasDeferredRows is that of the last range query.
	hasDeferredRows bool
}

// SumEstimatedBytes returns the estimated size of targets.
func SumEstimatedBytes(targets []*Target) (totalBytes int64) {
	for _, target := range targets {
		totalBytes += target.EstimatedBytes
	}
	return totalBytes
}

// Job is a group of targets that become ready together. Run consumes it.
type Job struct {
	Targets []*Target
	// After are the jobs that must be processed entirely before this one starts.
	After []*Job
	// IsAtomic makes a job that has started run to its end regardless of Options.MaximumAge.
	IsAtomic bool

	isStarted   bool
	activeCount int
	// hasFinishedQuery is set once a range query has succeeded.
	hasFinishedQuery bool
}

// HasLostAllReads reports whether a failed Run has interrupted j before any of its reads was of lasting use.
func (j *Job) HasLostAllReads() bool {
	return j.isStarted && !j.isDone() && (j.IsAtomic || !j.hasFinishedQuery)
}

func (j *Job) isDone() bool {
	return j.activeCount == 0 && !slices.ContainsFunc(j.Targets, func(target *Target) bool { return len(target.Ranges) > 0 })
}

// needsSample reports whether the table has documents whose paths are not yet known.
func (t *Target) needsSample() bool {
	return t.paths == nil && slices.ContainsFunc(t.Table.Columns, isJSON)
}

func (t *Target) estimateRowBytes() float64 {
	switch {
	case t.RowBytes > 0:
		return t.RowBytes
	case t.EstimatedRows > 0 && t.EstimatedBytes > 0:
		return float64(t.EstimatedBytes) / float64(t.EstimatedRows)
	default:
		return defaultRowBytes
	}
}

// estimateValueBytes returns the mean size of the columns and of the values in their documents.
func (t *Target) estimateValueBytes() float64 {
	valueCount, rowBytes := float64(len(t.Table.Columns))+t.paths.countValues(), t.estimateRowBytes()
	// The last range query may have had none of the table's large values.
	if t.EstimatedRows > 0 {
		rowBytes = max(rowBytes, float64(t.EstimatedBytes/t.EstimatedRows))
	}
	return rowBytes / valueCount
}
