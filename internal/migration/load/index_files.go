package load

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/types/rowcodec"
)

// The indexes of narrow rows are larger than the rows. Followers have the rows and idle processors, so they write
// the same index files as the leader instead of receiving them. See journal/load-indexes.md.

const (
	// One goroutine merges a range of runs into one file. A small group has smaller ranges, so that it occupies all goroutines.
	minimumMergeRangeBytes = 4 << 20
	maximumMergeRangeBytes = 16 << 20
	// A table's entries are sent if they have fewer than minimumDerivedBytes, or less than 1/maximumDerivedRowRatio of the bytes of its rows.
	minimumDerivedBytes    = 64 << 10
	maximumDerivedRowRatio = 8
)

// indexRange is the part of an index that one merge writes. A nil bound is unlimited.
type indexRange struct {
	IndexID uint32 `json:"index_id"`
	Lower   []byte `json:"lower"`
	Upper   []byte `json:"upper"`
	// OmitsFilter is set for a secondary index.
	OmitsFilter bool `json:"omits_filter,omitempty"`
	// RunNumber is that of the staged run that gets the entries, or zero.
	RunNumber uint32 `json:"run_number,omitempty"`
}

// indexDerivation has the parameters of DeriveIndexFiles.
type indexDerivation struct {
	// Step, if set, replaces the other fields.
	Step *mergeStep `json:"step,omitempty"`
	// Tables are by the ID of their primary index.
	Tables   map[uint32]*catalog.Table `json:"tables"`
	Ranges   []indexRange              `json:"ranges"`
	RunBytes int64                     `json:"run_bytes"`
}

// replicateIndexFiles merges the runs of chunks into files that do not overlap. It returns those that exist after an error too.
func replicateIndexFiles(ctx context.Context, epoch *commit.Epoch, chunks []*chunk, staged stagedRecords) ([]logentry.FileReference, error) {
	runs, ranges := planMerges(chunks, staged)
	if slices.ContainsFunc(ranges, func(r indexRange) bool { return r.RunNumber == 0 }) {
		if err := epoch.WaitForRunCapacity(ctx); err != nil {
			return nil, err
		}
	}
	derivation, inputs := planDerivation(chunks, ranges)
	return replicateDerivedFiles(ctx, epoch, inputs, &derivation, func(ctx context.Context) ([]*storage.SplitWriter, error) {
		return mergeRanges(ctx, runs, ranges, epoch.SupportsFeature(logentry.FeatureLargeCellKeys), epoch.NewFilePath)
	})
}

// replicateDerivedFiles replicates the results of write, while the followers compute those of derivation. It returns the files that exist after an error too.
func replicateDerivedFiles(ctx context.Context, epoch *commit.Epoch, inputs []logentry.FileReference, derivation *indexDerivation,
	write func(context.Context) ([]*storage.SplitWriter, error)) ([]logentry.FileReference, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var followers sync.WaitGroup
	if len(inputs) > 0 || derivation.Step != nil {
		parameters, err := json.Marshal(derivation)
		if err != nil {
			return nil, err
		}
		followers.Go(func() { epoch.DeriveFiles(ctx, inputs, parameters) })
	}
	outputs, err := write(ctx)
	if err != nil {
		return nil, err
	}
	followers.Wait()
	files := make([][]logentry.FileReference, len(outputs))
	err = runInParallel(len(outputs), func(i int) (err error) {
		files[i], err = epoch.ReplicateOutput(ctx, outputs[i])
		return err
	})
	return slices.Concat(files...), err
}

// runInParallel calls run with each index below count, even after a failure.
func runInParallel(count int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maximumReplicationCount))
	for i := range count {
		group.Go(func() error { return run(i) })
	}
	return group.Wait()
}

func selectRangeBytes(totalBytes int) int {
	return min(max(totalBytes/(2*maximumReplicationCount), minimumMergeRangeBytes), scale.Divide(maximumMergeRangeBytes))
}

func planMerges(chunks []*chunk, staged stagedRecords) (runs runsByIndex, ranges []indexRange) {
	runs = runsByIndex{}
	isPrimary := map[uint32]bool{}
	totalBytes := 0
	for _, c := range chunks {
		isPrimary[c.table.Primary.ID], totalBytes = true, totalBytes+c.runBytes
		runs.addRuns(c.runs)
	}
	for _, indexID := range slices.Sorted(maps.Keys(runs)) {
		bounds := storage.SplitRuns(runs[indexID], selectRangeBytes(totalBytes))
		for i := range len(bounds) - 1 {
			ranges = append(ranges, indexRange{indexID, bounds[i], bounds[i+1], !isPrimary[indexID], staged[indexID].RunCount})
		}
	}
	return runs, ranges
}

// planDerivation selects the tables whose index files the followers write themselves, and returns their row files.
func planDerivation(chunks []*chunk, ranges []indexRange) (derivation indexDerivation, inputs []logentry.FileReference) {
	chunksByTable := map[*catalog.Table][]*chunk{}
	for _, c := range chunks {
		chunksByTable[c.table] = append(chunksByTable[c.table], c)
	}
	derivation.Tables = map[uint32]*catalog.Table{}
	isDerived := map[uint32]bool{}
	for table, tableChunks := range chunksByTable {
		var runBytes, rowBytes int64
		var files []logentry.FileReference
		for _, c := range tableChunks {
			runBytes, rowBytes, files = runBytes+int64(c.runBytes), rowBytes+c.byteCount, append(files, c.files...)
		}
		if runBytes < max(minimumDerivedBytes, rowBytes/maximumDerivedRowRatio) || slices.ContainsFunc(tableChunks, func(c *chunk) bool { return !c.isSorted || c.hasStaleRows }) {
			continue
		}
		derivation.Tables[table.Primary.ID], derivation.RunBytes, inputs = table, derivation.RunBytes+runBytes, append(inputs, files...)
		for _, index := range table.Indexes {
			isDerived[index.ID] = true
		}
	}
	derivation.Ranges = slices.DeleteFunc(slices.Clone(ranges), func(r indexRange) bool { return !isDerived[r.IndexID] })
	return derivation, inputs
}

// mergeRanges returns a finished writer for each of ranges. The bytes of its files depend only on the entries in that range.
func mergeRanges(ctx context.Context, runs runsByIndex, ranges []indexRange, separatesRows bool, newPath func() string) ([]*storage.SplitWriter, error) {
	outputs := make([]*storage.SplitWriter, len(ranges))
	err := runInParallel(len(ranges), func(i int) (err error) {
		r := ranges[i]
		if outputs[i] = newIndexWriter(newPath, r.OmitsFilter); r.RunNumber == 0 {
			outputs[i].SeparatesRows = separatesRows
			err = storage.MergeRuns(ctx, outputs[i], r.Lower, r.Upper, runs[r.IndexID])
		} else {
			blocks := &storage.RunBlockWriter{Output: outputs[i], Prefix: rowcodec.StagedRunPrefix(r.IndexID, r.RunNumber)}
			if err = storage.MergeRuns(ctx, blocks, r.Lower, r.Upper, runs[r.IndexID]); err == nil {
				err = blocks.Flush()
			}
		}
		if err == nil {
			_, err = outputs[i].Finish()
		}
		return err
	})
	if err != nil {
		abortOutputs(outputs)
		return nil, err
	}
	return outputs, nil
}

func newIndexWriter(newPath func() string, omitsFilters bool) *storage.SplitWriter {
	output := storage.NewSplitWriter(func() (string, error) { return newPath(), nil })
	output.OmitsFilters = omitsFilters
	return output
}

func abortOutputs(outputs []*storage.SplitWriter) {
	for _, output := range outputs {
		output.Abort()
	}
}

// DeriveIndexFiles is the bulk.DeriveFunc, given machine, that writes index files from the row files at inputPaths or from staged runs.
func DeriveIndexFiles(ctx context.Context, machine *statemachine.Machine, parameters []byte, inputPaths []string, newPath func() string) (files []diskfile.WrittenFile, err error) {
	var derivation indexDerivation
	if err := json.Unmarshal(parameters, &derivation); err != nil {
		return nil, err
	}
	var outputs []*storage.SplitWriter
	if derivation.Step != nil {
		outputs, err = derivation.Step.deriveFiles(ctx, machine, newPath)
	} else {
		outputs, err = derivation.mergeRowFiles(ctx, inputPaths, newPath)
	}
	for _, output := range outputs {
		finished, _ := output.Finish() // It has succeeded before.
		files = append(files, finished...)
	}
	return files, err
}

func (d *indexDerivation) mergeRowFiles(ctx context.Context, inputPaths []string, newPath func() string) ([]*storage.SplitWriter, error) {
	if budget := getQueueMemoryBytes(); d.RunBytes > budget {
		return nil, fmt.Errorf("the index entries have %d bytes, and this node's memory allows %d", d.RunBytes, budget)
	}
	sorters := make([]entrySorter, len(inputPaths))
	err := runInParallel(len(inputPaths), func(i int) error {
		sorters[i] = newEntrySorter()
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return sorters[i].addRowFile(d.Tables, inputPaths[i])
	})
	if err != nil {
		return nil, err
	}
	runs := runsByIndex{}
	for _, sorter := range sorters {
		runs.addRuns(sorter.runs)
	}
	return mergeRanges(ctx, runs, d.Ranges, false, newPath)
}

// addRowFile sorts the index entries of the rows in the sstable at path, which belong to one of tables.
func (s *entrySorter) addRowFile(tables map[uint32]*catalog.Table, path string) error {
	defer s.sortEntries()
	var table *catalog.Table
	var row rowcodec.Row
	var encoder rowcodec.EntryEncoder
	return storage.VisitTables(vfs.Default, []string{path}, nil, nil, func(key, encoded []byte) (err error) {
		// An index of a large cell gets other entries than the leader's, which then sends its file.
		if key[0] == storage.LargeCellByte {
			return nil
		} else if rowcodec.IsSeparatedRow(encoded) {
			if encoded, err = rowcodec.GetOutline(encoded); err != nil {
				return err
			}
		}
		if indexID, _ := rowcodec.DecodeIndexID(key); table == nil {
			if table = tables[indexID]; table == nil {
				return fmt.Errorf("%s has rows of the unknown index %d", path, indexID)
			}
		}
		row, err = rowcodec.DecodeRow(row, table, encoded)
		for i := 0; i < len(table.Indexes) && err == nil; i++ {
			for _, entry := range encoder.Encode(table, table.Indexes[i], row, key) {
				err = cmp.Or(err, s.addEntry(entry.Key, entry.Value))
			}
		}
		return err
	})
}
