package commit

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/consensus"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
)

// admitFunc returns nil once a file may be replicated, as far as disk space is concerned.
type admitFunc func(context.Context) error

// NewFilePath returns an unused path for a file to pass to ReplicateFile. Its directory is also the
// one for temporary files.
func (e *Epoch) NewFilePath() string { return e.pipeline.log.NewFilePath() }

// NewSorter returns a Sorter whose temporary files are removed at the next start at the latest.
func (e *Epoch) NewSorter(memoryBudget int) *storage.Sorter {
	return storage.NewSorter(filepath.Dir(e.NewFilePath()), memoryBudget)
}

// NewSplitWriter returns a writer of sstables to pass to ReplicateOutput. Its rows must replace no others.
func (e *Epoch) NewSplitWriter() *storage.SplitWriter {
	output := storage.NewSplitWriter(func() (string, error) { return e.NewFilePath(), nil })
	output.SeparatesRows = e.SupportsFeature(logentry.FeatureLargeCellKeys)
	return output
}

// WriteFiles replicates, as sstables, the ascending keys that write produces.
func (e *Epoch) WriteFiles(ctx context.Context, write func(output storage.Writer) error) ([]logentry.FileReference, error) {
	return e.writeFiles(ctx, e.waitForSpace, write)
}

// WriteClientFiles is WriteFiles that returns ErrDiskFull instead of waiting for disk space.
func (e *Epoch) WriteClientFiles(ctx context.Context, write func(output storage.Writer) error) ([]logentry.FileReference, error) {
	return e.writeFiles(ctx, func(context.Context) error { return e.CheckSpace(true, 0) }, write)
}

// WriteDeletionFiles is WriteClientFiles for byteCount bytes of tombstones, which a nearly full disk may still take.
func (e *Epoch) WriteDeletionFiles(ctx context.Context, byteCount int64, write func(output storage.Writer) error) ([]logentry.FileReference, error) {
	return e.writeFiles(ctx, func(context.Context) error { return e.CheckSpace(false, byteCount) }, write)
}

func (e *Epoch) writeFiles(ctx context.Context, admit admitFunc, write func(output storage.Writer) error) ([]logentry.FileReference, error) {
	if err := admit(ctx); err != nil {
		return nil, err
	}
	output := e.NewSplitWriter()
	rows, release, err := e.pipeline.machine.NewRowWriter(output)
	if err != nil {
		return nil, err
	}
	defer release()
	if err := write(rows); err != nil {
		output.Abort()
		return nil, err
	}
	return e.replicateOutput(ctx, admit, output)
}

// ReplicateFile takes over the closed sstable written, even on failure, and returns once a quorum
// has synced it. One transaction of this epoch may then list the result in its Files. It blocks
// while compaction is far behind or disk space is low.
func (e *Epoch) ReplicateFile(ctx context.Context, written diskfile.WrittenFile) (logentry.FileReference, error) {
	return e.replicateFile(ctx, e.waitForSpace, written)
}

func (e *Epoch) replicateFile(ctx context.Context, admit admitFunc, written diskfile.WrittenFile) (logentry.FileReference, error) {
	start, end, err := storage.ReadTableBounds(written.Path)
	if err == nil && start != nil && !isDataKey(start) {
		err = fmt.Errorf("%w: sstable has metadata key %x", ErrInvalid, start)
	}
	if err == nil {
		err = e.waitForCompaction(ctx, admit, storage.MaxReadAmplification)
	}
	if err != nil {
		_ = os.Remove(written.Path)
		return logentry.FileReference{}, err
	}
	file, err := e.pipeline.log.ReplicateFile(ctx, e.term, written)
	if err != nil {
		return file, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.fileBounds[file.ID] = logentry.Span{Start: start, End: end}
	return file, nil
}

// waitForCompaction is the backpressure of ingestion, which Pebble never stalls. It applies here and
// not in apply, where it would delay every later entry too. A compaction needs disk space, so an error of admit ends the wait.
func (e *Epoch) waitForCompaction(ctx context.Context, admit admitFunc, maximumRunCount int) error {
	var rejection error
	err := e.waitUntil(ctx, func() bool {
		if rejection = admit(ctx); rejection != nil || e.pipeline.machine.GetShape().ReadAmplification <= maximumRunCount {
			return true
		}
		e.pipeline.compactionWaitCount.Add(1)
		return false
	})
	return cmp.Or(err, rejection)
}

// GetCompactionWaitTime returns the summed time for which files have waited for fewer sorted runs.
func (p *Pipeline) GetCompactionWaitTime() time.Duration {
	return time.Duration(p.compactionWaitCount.Load()) * backpressurePollInterval
}

// WaitForRunCapacity precedes the sorted runs of a load. It blocks earlier than ReplicateFile, so that other files need not wait.
func (e *Epoch) WaitForRunCapacity(ctx context.Context) error {
	return e.waitForCompaction(ctx, e.waitForSpace, storage.MaxReadAmplification*3/4)
}

// ReplicateOutput completes the sstables of output and passes each to ReplicateFile. After an error none of them remains.
func (e *Epoch) ReplicateOutput(ctx context.Context, output *storage.SplitWriter) ([]logentry.FileReference, error) {
	return e.replicateOutput(ctx, e.waitForSpace, output)
}

func (e *Epoch) replicateOutput(ctx context.Context, admit admitFunc, output *storage.SplitWriter) ([]logentry.FileReference, error) {
	// replicateFile moves the files away, so this removes only what a failure leaves.
	defer output.Abort()
	tables, err := output.Finish()
	if err != nil {
		return nil, err
	}
	failpoint.Trigger("files-before-replication")
	files := make([]logentry.FileReference, len(tables))
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(4)
	for i, written := range tables {
		workers.Go(func() (err error) {
			files[i], err = e.replicateFile(ctx, admit, written)
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		e.DiscardFiles(files...)
		return nil, err
	}
	return files, nil
}

// DeriveFiles has the other members compute files from the replicated files inputs, so that ReplicateFile need not send them.
func (e *Epoch) DeriveFiles(ctx context.Context, inputs []logentry.FileReference, parameters []byte) {
	e.pipeline.log.DeriveFiles(ctx, inputs, parameters)
}

// DiscardFiles deletes replicated files. It ignores those that were submitted.
func (e *Epoch) DiscardFiles(files ...logentry.FileReference) {
	for _, file := range files {
		e.mutex.Lock()
		_, isUnused := e.fileBounds[file.ID]
		delete(e.fileBounds, file.ID)
		e.mutex.Unlock()
		if isUnused {
			e.pipeline.log.DiscardFile(file)
		}
	}
}

// checkFiles refuses files that ingestion would refuse. Once committed, such an entry would stop
// every member. The caller holds e.mutex.
func (e *Epoch) checkFiles(t *logentry.Transaction, before *statemachine.State) error {
	if len(t.Files) == 0 {
		return nil
	}
	if len(t.Files) > consensus.MaximumFileCount {
		return fmt.Errorf("%w: it has %d files, and the limit is %d", ErrInvalid, len(t.Files), consensus.MaximumFileCount)
	}
	var retiredIDs []uint32
	if t.Catalog != nil {
		retiredIDs = before.Catalog.ListRetiredIDs(t.Catalog)
	}
	spans := statemachine.ListDeletedSpans(t, retiredIDs)
	for _, file := range t.Files {
		bounds, isUnused := e.fileBounds[file.ID]
		if !isUnused {
			return fmt.Errorf("%w: file %s was not replicated in this epoch, or is already used", ErrInvalid, file.ID)
		}
		if bounds.Start != nil {
			spans = append(spans, bounds)
		}
	}
	slices.SortFunc(spans, func(a, b logentry.Span) int { return bytes.Compare(a.Start, b.Start) })
	for i := 1; i < len(spans); i++ {
		if bytes.Compare(spans[i].Start, spans[i-1].End) < 0 {
			return fmt.Errorf("%w: its files and deleted spans overlap at key %x", ErrInvalid, spans[i].Start)
		}
	}
	return nil
}
