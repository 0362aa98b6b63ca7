package verify

import (
	"context"
	"encoding/json"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/scan"
)

const (
	// progressVersion 1 could have ranges that were never read again after their copy.
	progressVersion = 2
	// The interval between saves grows with their size, so that they add at most savedBytesPerSecond to the log.
	minimumSaveInterval = time.Second
	savedBytesPerSecond = 50_000
)

// savedProgress is the content of Options.Progress.
type savedProgress struct {
	Version       int     `json:"version"`
	SnapshotCount int     `json:"snapshot_count"`
	Seconds       float64 `json:"seconds"`
	// Tables has a tableProgress by the ID of the primary index, which changes when a table's rows are replaced.
	Tables map[uint32]json.RawMessage `json:"tables"`
}

// tableProgress is what remains valid of a table's comparison at a later snapshot.
type tableProgress struct {
	findings
	// Revision is the table's value in Options.Revisions.
	Revision string `json:"revision,omitempty"`
	// Segments together are the compared keys.
	Segments   []scan.RangeSet `json:"segments,omitempty"`
	Prefix     equalPrefix     `json:"prefix,omitzero"`
	Partitions equalPartitions `json:"partitions,omitzero"`
	// MovedRowsMark is the table's record of NewMovedRowsRecord at the last snapshot, and NeedsSingleSnapshot is set once that has changed.
	MovedRowsMark       string `json:"moved_rows_mark,omitempty"`
	NeedsSingleSnapshot bool   `json:"needs_single_snapshot,omitempty"`
	indexProgress
}

func (p *tableProgress) hasProgress() bool {
	return len(p.Segments) > 0 || p.Prefix.LastKey != nil || len(p.Partitions.RowCounts) > 0
}

func (p *tableProgress) countComparedRows() int64 {
	rowCount := p.Result.SourceRows + p.Prefix.RowCount
	for _, partitionRowCount := range p.Partitions.RowCounts {
		rowCount += partitionRowCount
	}
	return rowCount
}

// indexProgress is the state of the check of a table's secondary indexes.
type indexProgress struct {
	// CheckedVersion is the catalog.Table.Version at which the indexes were checked, or zero. That check found DifferingIndexes.
	CheckedVersion   uint32          `json:"checked_version,omitempty"`
	DifferingIndexes []string        `json:"differing_indexes,omitempty"`
	Assignment       indexAssignment `json:"assignment,omitzero"`
}

// restoreProgress ignores a progress that it cannot decode, since comparing again is always correct.
func (v *verifier) restoreProgress() {
	var saved savedProgress
	if json.Unmarshal(v.options.Progress, &saved) != nil || saved.Version != progressVersion {
		return
	}
	v.report.SnapshotCount, v.startTime = saved.SnapshotCount, v.startTime.Add(-time.Duration(saved.Seconds*float64(time.Second)))
	for indexID, encoded := range saved.Tables {
		if comparison := (&tableComparison{indexID: indexID}); json.Unmarshal(encoded, &comparison.tableProgress) == nil {
			v.comparisons = append(v.comparisons, comparison)
		}
	}
}

// CountComparedRows returns the number of the source's rows that progress, a value of Options.Progress, covers.
func CountComparedRows(progress []byte) (rowCount int64) {
	v := &verifier{options: Options{Progress: progress}}
	v.restoreProgress()
	for _, comparison := range v.comparisons {
		rowCount += comparison.countComparedRows()
	}
	return rowCount
}

func (v *verifier) encodeProgress() (_ []byte, err error) {
	saved := savedProgress{progressVersion, v.report.SnapshotCount, time.Since(v.startTime).Seconds(), map[uint32]json.RawMessage{}}
	for _, comparison := range v.comparisons {
		comparison.mutex.Lock()
		if comparison.hasProgress() {
			saved.Tables[comparison.indexID], err = json.Marshal(&comparison.tableProgress)
		}
		comparison.mutex.Unlock()
		if err != nil {
			return nil, err
		}
	}
	return json.Marshal(saved)
}

// startSavingProgress returns a function that ends the saves. v.comparisons must not change before its call.
func (v *verifier) startSavingProgress(ctx context.Context) (stop func()) {
	return poll.StartGoroutine(ctx, v.saveProgressPeriodically)
}

func (v *verifier) saveProgressPeriodically(ctx context.Context) {
	for interval := minimumSaveInterval; v.options.SaveProgress != nil && poll.Sleep(ctx, interval) == nil; {
		if encoded, err := v.encodeProgress(); err == nil {
			v.options.SaveProgress(encoded)
			interval = max(minimumSaveInterval, time.Duration(len(encoded))*time.Second/savedBytesPerSecond)
		}
	}
}
