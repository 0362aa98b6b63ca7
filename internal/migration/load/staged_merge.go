package load

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// rangesPerMergeStep keeps the files of one step within minimumEntryFileBytes.
	rangesPerMergeStep = 32
	// A range reads one block of each run twice, so it grows by rangeBytesPerRun for each.
	rangeBytesPerRun = 8 << 10
	// The merged part of the runs is deleted about runDeletionCount times, each with a tombstone for every run.
	runDeletionCount = 8
)

// mergeStep turns the next key ranges of a staged index into files of entries. Its files depend only on the state at AppliedIndex.
type mergeStep struct {
	AppliedIndex uint64            `json:"applied_index"`
	IndexID      uint32            `json:"index_id"`
	Record       stagedIndexRecord `json:"record"`
	RangeBytes   int               `json:"range_bytes"`
}

// mergeNextRanges commits one mergeStep, and reports whether the index is no longer staged.
func mergeNextRanges(ctx context.Context, epoch *commit.Epoch, indexID uint32) (isMerged bool, err error) {
	record, err := readStagedIndexRecord(epoch.State(), indexID)
	if err != nil {
		return false, err
	}
	rangeBytes := selectRangeBytes(int(record.RunBytes)) + int(record.RunCount)*scale.Divide(rangeBytesPerRun)
	return commitMergeStep(ctx, epoch, &mergeStep{IndexID: indexID, Record: record, RangeBytes: rangeBytes})
}

func commitMergeStep(ctx context.Context, epoch *commit.Epoch, step *mergeStep) (isMerged bool, err error) {
	failpoint.Trigger("load-before-index-merge")
	if err := epoch.Barrier(ctx); err != nil {
		return false, err
	}
	view := epoch.Machine().View()
	defer view.Close()
	step.AppliedIndex = view.AppliedIndex
	var upper []byte
	files, err := replicateDerivedFiles(ctx, epoch, nil, &indexDerivation{Step: step}, func(ctx context.Context) (outputs []*storage.SplitWriter, err error) {
		outputs, upper, err = step.writeFiles(ctx, view, epoch.NewFilePath)
		return outputs, err
	})
	defer epoch.DiscardFiles(files...)
	if err != nil {
		return false, err
	}
	var deleted logentry.Span
	record := logentry.RecordWrite{Name: commit.FormatStagedIndexRecordName(step.IndexID)}
	if deleted.Start, deleted.End = rowcodec.StagedBounds(step.IndexID); upper != nil {
		deleted = step.getChangeSpan(step.getLower(), upper)
		next := step.Record
		next.MergedUpper, next.StepCount = upper, next.StepCount+1
		record = next.encode(step.IndexID)
	}
	err = epoch.Commit(ctx, &logentry.Transaction{
		Conditions: logentry.Conditions{SourceGTIDs: new(view.SourceGTIDSet())},
		Files:      files, DeleteSpans: []logentry.Span{deleted}, Records: []logentry.RecordWrite{record},
	})
	failpoint.Trigger("load-after-index-merge")
	stepsPerDeletion := 1 + step.Record.RunBytes/int64(step.RangeBytes*rangesPerMergeStep*runDeletionCount)
	if err != nil || upper == nil || (step.Record.StepCount+1)%stepsPerDeletion != 0 {
		return upper == nil, err
	}
	return false, step.deleteMergedBlocks(ctx, epoch, view, upper)
}

// deleteMergedBlocks frees the blocks that have only entries below upper, so that the index does not need twice its space.
// It is a transaction of its own, because one with files would ingest an sstable for each span.
func (s *mergeStep) deleteMergedBlocks(ctx context.Context, epoch *commit.Epoch, reader storage.Reader, upper []byte) error {
	var transaction logentry.Transaction
	for _, prefix := range s.listRunPrefixes() {
		firstKept, err := storage.FindRunBlock(reader, prefix, upper)
		if err != nil {
			return err
		} else if len(firstKept) > len(prefix) {
			transaction.DeleteSpans = append(transaction.DeleteSpans, logentry.Span{Start: prefix, End: firstKept})
		}
	}
	return epoch.Commit(ctx, &transaction)
}

func (s *mergeStep) listRunPrefixes() (prefixes [][]byte) {
	for number := range s.Record.RunCount {
		prefixes = append(prefixes, rowcodec.StagedRunPrefix(s.IndexID, number+1))
	}
	return prefixes
}

// deriveFiles is writeFiles on a follower.
func (s *mergeStep) deriveFiles(ctx context.Context, machine *statemachine.Machine, newPath func() string) ([]*storage.SplitWriter, error) {
	for state := machine.State(); state.AppliedIndex < s.AppliedIndex; {
		var err error
		if state, err = machine.WaitForChange(ctx, state.AppliedIndex); err != nil {
			return nil, err
		}
	}
	view := machine.View()
	defer view.Close()
	outputs, _, err := s.writeFiles(ctx, view, newPath)
	return outputs, err
}

func (s *mergeStep) getLower() []byte {
	if s.Record.MergedUpper != nil {
		return s.Record.MergedUpper
	}
	return rowcodec.IndexPrefix(s.IndexID)
}

// getChangeSpan returns the staged changes of the entries of [lower, upper). A nil upper is unlimited.
func (s *mergeStep) getChangeSpan(lower, upper []byte) logentry.Span {
	prefix := rowcodec.StagedChangePrefix(s.IndexID)
	span := logentry.Span{Start: slices.Concat(prefix, lower[rowcodec.IndexPrefixSize:]), End: rowcodec.AppendPrefixEnd(nil, prefix)}
	if upper != nil {
		span.End = slices.Concat(prefix, upper[rowcodec.IndexPrefixSize:])
	}
	return span
}

// writeFiles returns finished writers, and the key at which the next step starts, or nil. The last step also has the changes that
// the stream has staged for the ranges of earlier ones.
func (s *mergeStep) writeFiles(ctx context.Context, reader storage.Reader, newPath func() string) (outputs []*storage.SplitWriter, upper []byte, err error) {
	hasEntries, err := s.hasUnstagedEntries(reader)
	if err != nil {
		return nil, nil, err
	}
	stored, err := storage.OpenStoredRuns(reader, s.listRunPrefixes(), s.getLower())
	if err != nil {
		return nil, nil, err
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(min(runtime.GOMAXPROCS(0), maximumReplicationCount))
	startRange := func(lower, upper []byte, runs []*storage.Run, keepsDeletions bool) {
		output := newIndexWriter(newPath, true)
		outputs = append(outputs, output)
		workers.Go(func() error { return s.writeRange(ctx, reader, output, lower, upper, runs, keepsDeletions) })
	}
	for lower := s.getLower(); lower != nil && len(outputs) < rangesPerMergeStep && err == nil; lower = upper {
		var runs []*storage.Run
		// The first blocks start before lower, and may be larger than a range.
		for runs, upper, err = stored.ReadRange(s.RangeBytes); err == nil && upper != nil && bytes.Compare(upper, lower) <= 0; {
			runs, upper, err = stored.ReadRange(s.RangeBytes)
		}
		if err == nil {
			startRange(lower, upper, runs, hasEntries)
		}
	}
	if err == nil && upper == nil && s.Record.MergedUpper != nil {
		startRange(rowcodec.IndexPrefix(s.IndexID), s.Record.MergedUpper, nil, true)
	}
	if err = errors.Join(err, workers.Wait(), stored.Close()); err != nil {
		abortOutputs(outputs)
		return nil, nil, err
	}
	return outputs, upper, nil
}

// hasUnstagedEntries reports whether a deletion in the ranges of s may have an entry to delete.
func (s *mergeStep) hasUnstagedEntries(reader storage.Reader) (bool, error) {
	stagedLower, stagedUpper := rowcodec.StagedBounds(s.IndexID)
	_, end := rowcodec.IndexBounds(s.IndexID)
	entries, err := reader.NewIterator(s.getLower(), end)
	if err != nil {
		return false, err
	}
	isFound := entries.Next()
	if isFound && bytes.Compare(entries.Key(), stagedLower) >= 0 && bytes.Compare(entries.Key(), stagedUpper) < 0 {
		isFound = entries.Seek(stagedUpper)
	}
	return isFound, entries.Close()
}

func (s *mergeStep) writeRange(ctx context.Context, reader storage.Reader, output *storage.SplitWriter, lower, upper []byte, runs []*storage.Run, keepsDeletions bool) error {
	span := s.getChangeSpan(lower, upper)
	changes, err := reader.NewIterator(span.Start, span.End)
	if err != nil {
		return err
	}
	merger := &changeMerger{Writer: output, changes: changes, key: rowcodec.IndexPrefix(s.IndexID), keepsDeletions: keepsDeletions}
	merger.advance()
	if err = storage.MergeRuns(ctx, merger, lower, upper, runs); err == nil {
		err = merger.writeChangesBefore(nil)
	}
	if err = cmp.Or(changes.Close(), err); err == nil {
		_, err = output.Finish()
	}
	return err
}

// changeMerger is a storage.Writer of ascending entries that applies staged changes to them.
type changeMerger struct {
	storage.Writer
	changes        storage.Iterator
	keepsDeletions bool
	// key is the entry of the current change, if hasChange is set.
	key       []byte
	hasChange bool
}

func (m *changeMerger) advance() {
	if m.hasChange = m.changes.Next(); m.hasChange {
		m.key = append(m.key[:rowcodec.IndexPrefixSize], m.changes.Key()[rowcodec.IndexPrefixSize+1:]...)
	}
}

// writeChangesBefore writes all remaining changes if key is nil.
func (m *changeMerger) writeChangesBefore(key []byte) (err error) {
	for ; err == nil && m.hasChange && (key == nil || bytes.Compare(m.key, key) < 0); m.advance() {
		if value := m.changes.Value(); string(value) != rowcodec.StagedDeletion {
			err = m.Writer.Set(m.key, value)
		} else if m.keepsDeletions {
			err = m.Delete(m.key)
		}
	}
	return err
}

func (m *changeMerger) Set(key, value []byte) error {
	if err := m.writeChangesBefore(key); err != nil || (m.hasChange && bytes.Equal(m.key, key)) {
		return err
	}
	return m.Writer.Set(key, value)
}
