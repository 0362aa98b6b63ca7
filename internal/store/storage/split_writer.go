package storage

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/types/rowcodec"
)

const (
	// indexPrefixLength is the length of the key prefix that identifies an index.
	indexPrefixLength = 5
	targetTableSize   = 64 << 20
	// maximumSplitCount is the number of files after which indexes share one, since a log entry lists at most 15,000.
	maximumSplitCount = 12000
)

// SplitWriter is a Writer of strictly ascending keys into sstables of about 64 MiB. It starts a new file for each index, up to
// maximumSplitCount. The keys of large cells ascend by themselves, each after its row, and get files of their own.
type SplitWriter struct {
	// OmitsFilters saves the Bloom filters of keys that are found by prefix, as the entries of secondary indexes are.
	OmitsFilters bool
	// SeparatesRows has Set separate the wide rows that it receives. They must replace no others.
	SeparatesRows bool

	newPath func() (string, error)
	prefix  []byte
	// A file of largeCells ends with the file of rows, so files overlap only if their rows do.
	rows, largeCells fileSeries
	separator        RowWriter
}

// fileSeries is a Writer of files that end at their target size.
type fileSeries struct {
	owner   *SplitWriter
	current *TableWriter
	files   []diskfile.WrittenFile
}

// NewSplitWriter returns a SplitWriter that calls newPath for the path of each file.
func NewSplitWriter(newPath func() (string, error)) *SplitWriter {
	w := &SplitWriter{newPath: newPath}
	w.rows.owner, w.largeCells.owner = w, w
	w.separator = RowWriter{Output: &w.rows, LargeCellOutput: &w.largeCells, Separates: true}
	return w
}

// Set implements Writer.
func (w *SplitWriter) Set(key, value []byte) error {
	series, err := w.selectSeries(key)
	switch {
	case err != nil:
		return err
	case w.SeparatesRows && series == &w.rows && len(value) >= rowcodec.MinLargeCellSize:
		return w.separator.Set(key, value)
	}
	return series.Set(key, value)
}

// Delete implements Writer.
func (w *SplitWriter) Delete(key []byte) error {
	series, err := w.selectSeries(key)
	if err != nil {
		return err
	}
	return series.Delete(key)
}

func (w *SplitWriter) selectSeries(key []byte) (*fileSeries, error) {
	if isLargeCellKey(key) {
		return &w.largeCells, nil
	}
	prefix := key[:min(len(key), indexPrefixLength)]
	if w.rows.current != nil && (bytes.Equal(prefix, w.prefix) || len(w.rows.files)+len(w.largeCells.files) >= maximumSplitCount) && !w.rows.isFull() {
		return &w.rows, nil
	}
	w.prefix = append(w.prefix[:0], prefix...)
	return &w.rows, w.closeFiles()
}

func (w *SplitWriter) closeFiles() error {
	if err := w.rows.closeFile(); err != nil {
		return err
	}
	return w.largeCells.closeFile()
}

// EstimateSize returns the approximate size of all files if Finish were called now.
func (w *SplitWriter) EstimateSize() int64 {
	return w.rows.estimateSize() + w.largeCells.estimateSize()
}

func (s *fileSeries) estimateSize() (size int64) {
	if s.current != nil {
		size = s.current.EstimateSize()
	}
	for _, file := range s.files {
		size += file.Size
	}
	return size
}

// Finish completes the last files and returns all files, in key order.
func (w *SplitWriter) Finish() ([]diskfile.WrittenFile, error) {
	// The separator may hold a large row.
	w.separator.row = rowcodec.SeparableRow{}
	if err := w.closeFiles(); err != nil {
		return nil, err
	}
	return slices.Concat(w.rows.files, w.largeCells.files), nil
}

// Abort removes every file, those that Finish returned too.
func (w *SplitWriter) Abort() {
	w.rows.abort()
	w.largeCells.abort()
}

func (s *fileSeries) Set(key, value []byte) error {
	if err := s.openFile(); err != nil {
		return err
	}
	return s.current.Set(key, value)
}

func (s *fileSeries) Delete(key []byte) error {
	if err := s.openFile(); err != nil {
		return err
	}
	return s.current.Delete(key)
}

func (s *fileSeries) isFull() bool {
	return s.current != nil && s.current.keyCount%16 == 0 && s.current.EstimateSize() >= scale.Divide[int64](targetTableSize)
}

func (s *fileSeries) openFile() error {
	if s.current != nil && (s == &s.owner.rows || !s.isFull()) { // The owner ends the files of rows.
		return nil
	}
	if err := s.closeFile(); err != nil {
		return err
	}
	path, err := s.owner.newPath()
	if err != nil {
		return err
	}
	options := newWriterOptions()
	if s.owner.OmitsFilters {
		options.FilterPolicy = pebble.NoFilterPolicy
	}
	s.current, err = newScratchTableWriter(path, options)
	return err
}

func (s *fileSeries) closeFile() error {
	current := s.current
	if s.current = nil; current == nil {
		return nil
	}
	if err := current.Close(); err != nil {
		return err
	}
	s.files = append(s.files, current.DescribeFile())
	return nil
}

func (s *fileSeries) abort() {
	if s.current != nil {
		s.current.Abort()
	}
	for _, file := range s.files {
		_ = vfs.Default.Remove(file.Path)
	}
	s.current, s.files = nil, nil
}
