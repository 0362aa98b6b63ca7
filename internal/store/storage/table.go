package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
)

var getFormatOptions = sync.OnceValue(func() *pebble.Options {
	options := newFormatOptions()
	options.EnsureDefaults()
	return options
})

// TableWriter writes one compressed, checksummed sstable. Keys must be strictly ascending. A file
// that holds the keys of a single index ingests best, because it overlaps the least.
type TableWriter struct {
	fs   vfs.FS
	path string
	// writer is nil after Close or Abort.
	writer      *sstable.Writer
	keyCount    int64
	inlineLimit inlineLimitCollector
	// scratch is nil after NewTableWriterOn.
	scratch *scratchWritable
	// err is the first refused change. Pebble would complete the file without it.
	err error
}

// NewTableWriter creates a scratch sstable at path, which Close does not sync. Replicating a file syncs
// it while the other members receive it.
func NewTableWriter(path string) (*TableWriter, error) {
	return newScratchTableWriter(path, newWriterOptions())
}

func newWriterOptions() sstable.WriterOptions {
	return getFormatOptions().MakeWriterOptions(0, formatVersion.MaxTableFormat())
}

func newScratchTableWriter(path string, options sstable.WriterOptions) (*TableWriter, error) {
	file, err := diskfile.CreateLarge(vfs.Default, path)
	if err != nil {
		return nil, fmt.Errorf("create sstable: %w", err)
	}
	scratch := newScratchWritable(file)
	writer := newTableWriter(vfs.Default, path, scratch, options)
	writer.scratch = scratch
	return writer, nil
}

// DescribeFile returns the file of a closed writer from NewTableWriter.
func (w *TableWriter) DescribeFile() diskfile.WrittenFile {
	return diskfile.WrittenFile{Path: w.path, Size: w.scratch.size, Checksum: w.scratch.digest.Sum64()}
}

// NewTableWriterOn creates an sstable on the given file system, which Close syncs.
func NewTableWriterOn(fs vfs.FS, path string) (*TableWriter, error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, fmt.Errorf("create sstable: %w", err)
	}
	return newTableWriter(fs, path, objstorageprovider.NewFileWritable(file), newWriterOptions()), nil
}

func newTableWriter(fs vfs.FS, path string, output objstorage.Writable, options sstable.WriterOptions) *TableWriter {
	w := &TableWriter{fs: fs, path: path}
	options.BlockPropertyCollectors = []func() sstable.BlockPropertyCollector{func() sstable.BlockPropertyCollector { return &w.inlineLimit }}
	w.writer = sstable.NewWriter(output, options)
	return w
}

// Set implements Writer.
func (w *TableWriter) Set(key, value []byte) error {
	w.keyCount++
	w.inlineLimit.addValue(key, value)
	return w.recordError(w.writer.Set(key, value))
}

// Delete implements Writer. Ingesting the file deletes key.
func (w *TableWriter) Delete(key []byte) error {
	w.keyCount++
	return w.recordError(w.writer.Delete(key))
}

// DeleteRange makes ingestion delete the existing keys of [start, end), but not the keys of this
// file. Ranges must be ascending and disjoint.
func (w *TableWriter) DeleteRange(start, end []byte) error {
	return w.recordError(w.writer.DeleteRange(start, end))
}

func (w *TableWriter) recordError(err error) error {
	if w.err == nil {
		w.err = err
	}
	return err
}

// EstimateSize returns the approximate size of the file if it were closed now.
func (w *TableWriter) EstimateSize() int64 { return int64(w.writer.Raw().EstimatedSize()) }

// Close completes the file. After an error the file is removed.
func (w *TableWriter) Close() error {
	err := cmp.Or(w.err, w.writer.Close())
	w.writer = nil
	if err != nil {
		_ = w.fs.Remove(w.path)
		return fmt.Errorf("write sstable %s: %w", w.path, err)
	}
	return nil
}

// Abort removes the file, unless Close was called.
func (w *TableWriter) Abort() {
	if w.writer != nil && w.Close() == nil {
		_ = w.fs.Remove(w.path)
	}
}

// ReadTableBounds returns the smallest range [start, end) that covers every key and deleted range
// of the sstable at path. Both are nil for an empty file.
func ReadTableBounds(path string) (start, end []byte, err error) {
	reader, _, err := openTable(vfs.Default, path)
	if err != nil {
		return nil, nil, err
	}
	defer reader.Close()

	points, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, nil, err
	}
	if first := points.First(); first != nil {
		start = bytes.Clone(first.K.UserKey)
		if last := points.Last(); last != nil {
			end = append(bytes.Clone(last.K.UserKey), 0)
		}
	}
	if err := errors.Join(points.Error(), points.Close()); err != nil {
		return nil, nil, err
	}

	ranges, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || ranges == nil {
		return start, end, err
	}
	defer ranges.Close()
	span, err := ranges.First()
	for ; span != nil; span, err = ranges.Next() {
		if start == nil || bytes.Compare(span.Start, start) < 0 {
			start = bytes.Clone(span.Start)
		}
		if bytes.Compare(span.End, end) > 0 {
			end = bytes.Clone(span.End)
		}
	}
	return start, end, err
}
