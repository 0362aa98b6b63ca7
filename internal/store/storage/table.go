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
	"github.com/transload/transload/internal/base/scale"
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
	writer   *sstable.Writer
	keyCount int64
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
	return &TableWriter{fs: fs, path: path, writer: sstable.NewWriter(output, options)}
}

// Set implements Writer.
func (w *TableWriter) Set(key, value []byte) error {
	w.keyCount++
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

const (
	// indexPrefixLength is the length of the key prefix that identifies an index.
	indexPrefixLength = 5
	targetTableSize   = 64 << 20
	// maximumSplitCount is the number of files after which indexes share one, since a log entry lists at most 15,000.
	maximumSplitCount = 12000
)

// SplitWriter is a Writer of strictly ascending keys into sstables of about 64 MiB. It starts a new
// file for each index, up to maximumSplitCount.
type SplitWriter struct {
	// OmitsFilters saves the Bloom filters of keys that are found by prefix, as the entries of secondary indexes are.
	OmitsFilters bool

	newPath func() (string, error)
	current *TableWriter
	prefix  []byte
	files   []diskfile.WrittenFile
}

// NewSplitWriter returns a SplitWriter that calls newPath for the path of each file.
func NewSplitWriter(newPath func() (string, error)) *SplitWriter {
	return &SplitWriter{newPath: newPath}
}

// Set implements Writer.
func (w *SplitWriter) Set(key, value []byte) error {
	if err := w.selectFile(key); err != nil {
		return err
	}
	return w.current.Set(key, value)
}

// Delete implements Writer.
func (w *SplitWriter) Delete(key []byte) error {
	if err := w.selectFile(key); err != nil {
		return err
	}
	return w.current.Delete(key)
}

func (w *SplitWriter) selectFile(key []byte) error {
	prefix := key[:min(len(key), indexPrefixLength)]
	if w.current != nil && (bytes.Equal(prefix, w.prefix) || len(w.files) >= maximumSplitCount) &&
		(w.current.keyCount%16 != 0 || w.current.EstimateSize() < scale.Divide[int64](targetTableSize)) {
		return nil
	}
	if _, err := w.Finish(); err != nil {
		return err
	}
	path, err := w.newPath()
	if err != nil {
		return err
	}
	w.prefix = append(w.prefix[:0], prefix...)
	options := newWriterOptions()
	if w.OmitsFilters {
		options.FilterPolicy = pebble.NoFilterPolicy
	}
	w.current, err = newScratchTableWriter(path, options)
	return err
}

// Finish completes the last file and returns all files, in key order.
func (w *SplitWriter) Finish() ([]diskfile.WrittenFile, error) {
	if current := w.current; current != nil {
		w.current = nil
		if err := current.Close(); err != nil {
			return nil, err
		}
		w.files = append(w.files, current.DescribeFile())
	}
	return w.files, nil
}

// Abort removes every file, those that Finish returned too.
func (w *SplitWriter) Abort() {
	if w.current != nil {
		w.current.Abort()
	}
	for _, file := range w.files {
		_ = vfs.Default.Remove(file.Path)
	}
	w.current, w.files = nil, nil
}
