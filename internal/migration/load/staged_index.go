package load

import (
	"context"
	"strconv"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/types/rowcodec"
)

// Each commit of a load has a sorted run for each index. Storage would probe all of them and rewrite them at every level. So the
// first load stages the indexes of large tables, and merges each once. See rowcodec.StagedBounds and journal/single-index-merge.md.
//
// Invariant: a staged index consists of its entries and those of its runs from MergedUpper on, overridden by its staged changes.
// The stream changes only copied rows, and no row is copied twice without discardTable, so no run is newer than a change of its entry.
// The stream does not run while an index becomes staged or is merged.

const (
	// minimumStagedRowCount is the size of a table from which compacting its runs costs more than staging them.
	minimumStagedRowCount = 1 << 21
	// maximumStagedRunCount bounds the memory of a merge. An index with that many runs is merged, and then staged again.
	maximumStagedRunCount = 2048
	// searchedIndexRecordPrefix marks an index that the stream's cascades read, and that is therefore never staged again.
	searchedIndexRecordPrefix = recordPrefix + "searched-index/"
)

// stagedIndexRecord exists while an index is staged.
type stagedIndexRecord struct {
	Version int `json:"version"`
	// The runs are numbered from 1 to RunCount.
	RunCount uint32 `json:"run_count"`
	RunBytes int64  `json:"run_bytes"`
	// MergedUpper is the key below which the runs are merged, or nil. Once it is set, new entries are not staged.
	MergedUpper []byte `json:"merged_upper,omitempty"`
	StepCount   int64  `json:"step_count,omitempty"`
}

// stagedRecords are by index ID.
type stagedRecords map[uint32]stagedIndexRecord

func readStagedIndexRecord(state *statemachine.State, indexID uint32) (record stagedIndexRecord, err error) {
	err = decodeRecord(state, commit.FormatStagedIndexRecordName(indexID), &record, &record.Version)
	return record, err
}

func (r stagedIndexRecord) encode(indexID uint32) logentry.RecordWrite {
	r.Version = recordVersion
	return encodeRecord(commit.FormatStagedIndexRecordName(indexID), r)
}

func formatSearchedIndexRecordName(indexID uint32) string {
	return searchedIndexRecordPrefix + strconv.FormatUint(uint64(indexID), 10)
}

// isStagedTable reports whether new entries of the secondary indexes of table are to be staged.
func isStagedTable(epoch *commit.Epoch, table *catalog.Table) bool {
	state := epoch.State()
	if len(table.Indexes) == 0 || state.AccessPolicy.Mode != logentry.AccessLoading || !epoch.SupportsFeature(logentry.FeatureStagedIndexes) {
		return false
	}
	record, err := readTableRecord(state, table) // The commit of the rows reports an error.
	return err == nil && (max(record.EstimatedRows, record.CopiedRows) >= scale.Divide[int64](minimumStagedRowCount) || failpoint.IsArmed("load-stage-all-indexes"))
}

// planStagedRuns returns the records that count the runs of chunks, for the indexes that stage them.
func (l *loader) planStagedRuns(chunks []*chunk) (stagedRecords, error) {
	records, state := stagedRecords{}, l.epoch.State()
	for _, c := range chunks {
		for _, index := range c.table.Indexes {
			// The stream runs beside the commits of a spooled table.
			if !c.stagesIndexes || l.spool != nil || len(c.runs[index.ID]) == 0 || !rowcodec.CanStage(index) || state.Record(formatSearchedIndexRecordName(index.ID)) != nil {
				continue
			}
			record, isPlanned := records[index.ID]
			if !isPlanned {
				var err error
				if record, err = readStagedIndexRecord(state, index.ID); err != nil {
					return nil, err
				} else if record.MergedUpper != nil {
					continue
				}
				record.RunCount++
			}
			for _, run := range c.runs[index.ID] {
				record.RunBytes += int64(run.Size())
			}
			records[index.ID] = record
		}
	}
	return records, nil
}

// mergeStagedIndexes merges, for about duration, the staged indexes that isDue selects. It reports whether it has finished all of those.
func (l *loader) mergeStagedIndexes(ctx context.Context, duration time.Duration, isDue func(*catalog.Table, stagedIndexRecord) bool) (isFinished bool, err error) {
	state, deadline := l.epoch.State(), time.Now().Add(duration)
	if state.AccessPolicy.Mode != logentry.AccessLoading {
		return true, nil
	}
	for _, table := range state.Catalog.AllTables() {
		for _, index := range table.Indexes {
			record, err := readStagedIndexRecord(state, index.ID)
			if err != nil {
				return false, err
			} else if record.RunCount == 0 || !isDue(table, record) {
				continue
			}
			for isMerged := false; !isMerged; {
				if isMerged, err = mergeNextRanges(ctx, l.epoch, index.ID); err != nil {
					return false, err
				} else if isMerged {
					l.options.Logger.Info("index merged", "table", table.QualifiedName(), "index", index.Name, "run_count", record.RunCount, "run_bytes", record.RunBytes)
				}
				if time.Now().After(deadline) {
					return false, nil
				}
			}
		}
	}
	return true, nil
}

// mergeDueIndexes uses the time in which the next round reads.
func (l *loader) mergeDueIndexes(ctx context.Context, duration time.Duration) error {
	_, err := l.mergeStagedIndexes(ctx, duration, func(table *catalog.Table, staged stagedIndexRecord) bool {
		record, err := readTableRecord(l.epoch.State(), table)
		return (err == nil && record.isComplete()) || staged.MergedUpper != nil || staged.RunCount >= maximumStagedRunCount
	})
	return err
}

// mergeAllIndexes lets the stream catch up after each interval, so that the source need not keep more of its binlog than in a round.
// It returns early, with false, if the stream then invalidates a table. conn is to the snapshots' server.
func (l *loader) mergeAllIndexes(ctx context.Context, conn *source.Conn, interval time.Duration) (isPublishable bool, err error) {
	for {
		state := l.epoch.State()
		if jobs, err := planJobs(state); err != nil || len(jobs) > 0 || needsDefinitions(state) || state.AccessPolicy.Mode != logentry.AccessLoading {
			return false, err
		}
		if isFinished, err := l.mergeStagedIndexes(ctx, interval, func(*catalog.Table, stagedIndexRecord) bool { return true }); isFinished || err != nil {
			return isFinished, err
		}
		if err := l.catchUpWith(ctx, conn); err != nil {
			return false, err
		}
	}
}

// MergeIndex implements stream.Filter.
func (f *filter) MergeIndex(ctx context.Context, index *catalog.Index, isSearched bool) error {
	if isSearched {
		mark := logentry.RecordWrite{Name: formatSearchedIndexRecordName(index.ID), Value: []byte{recordVersion}}
		if err := f.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{mark}}); err != nil {
			return err
		}
	}
	for commit.IsStagedIndex(f.epoch.State(), index.ID) {
		if _, err := mergeNextRanges(ctx, f.epoch, index.ID); err != nil {
			return err
		}
	}
	return nil
}
