package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/tempfile"
)

// The first byte of a value in a sorter. A merge of sstables would hide real tombstones.
const (
	sortedDelete = iota
	sortedSet
)

// maxMergeWidth is the number of runs of one size that are merged into a larger run. It bounds
// open files and block buffers.
const maxMergeWidth = 128

// Sorter is a Writer that sorts any amount of data in bounded memory. The last change of a key
// wins. It is not safe for concurrent use: give each goroutine its own, and call MergeSorters.
type Sorter struct {
	parentDirectory string
	memoryBudget    int
	// directory is empty until the first run is written.
	directory string
	buffer    []byte
	items     []sorterItem
	// runBuffer is reused by TakeRun.
	runBuffer []byte
	// runs are ordered from oldest to newest.
	runs      []sorterRun
	fileCount int
}

type sorterItem struct {
	// abbreviation is the 8 key bytes that sortItems compares at present.
	abbreviation           uint64
	offset                 int
	keyLength, valueLength uint32
}

const sorterItemSize = 24

type sorterRun struct {
	path       string
	mergeCount int
}

// NewSorter returns a Sorter that buffers memoryBudget bytes and keeps its temporary files in a new
// subdirectory of parentDirectory. The caller must Close it.
func NewSorter(parentDirectory string, memoryBudget int) *Sorter {
	return &Sorter{parentDirectory: parentDirectory, memoryBudget: memoryBudget}
}

// Set implements Writer.
func (s *Sorter) Set(key, value []byte) error { return s.addItem(key, sortedSet, value) }

// Delete implements Writer.
func (s *Sorter) Delete(key []byte) error { return s.addItem(key, sortedDelete, nil) }

func (s *Sorter) addItem(key []byte, kind byte, value []byte) error {
	size := len(key) + 1 + len(value)
	if len(s.buffer)+size+len(s.items)*sorterItemSize > s.memoryBudget {
		if err := s.Flush(); err != nil {
			return err
		}
	}
	if required := len(s.buffer) + size; required > cap(s.buffer) {
		s.buffer = append(make([]byte, 0, max(required, min(2*required, s.memoryBudget))), s.buffer...)
	}
	s.items = append(s.items, sorterItem{offset: len(s.buffer), keyLength: uint32(len(key)), valueLength: uint32(len(value) + 1)})
	s.buffer = append(append(append(s.buffer, key...), kind), value...)
	return nil
}

func (s *Sorter) getKey(item sorterItem) []byte {
	return s.buffer[item.offset : item.offset+int(item.keyLength)]
}

const prefetchItemCount = 64

// prefetchItems reads both ends of the keys of items, so that their cache misses overlap.
//
//go:noinline
func (s *Sorter) prefetchItems(items []sorterItem) (sum byte) {
	for _, item := range items {
		sum += s.buffer[item.offset] + s.buffer[item.offset+int(item.keyLength)]
	}
	return sum
}

// visitBuffer sorts the buffer and calls visit with the last value of each key.
func (s *Sorter) visitBuffer(visit func(key, value []byte) error) error {
	s.sortItems(s.items)
	for i, item := range s.items {
		if i%prefetchItemCount == 0 {
			s.prefetchItems(s.items[i:min(i+prefetchItemCount, len(s.items))])
		}
		key := s.getKey(item)
		if i+1 < len(s.items) && bytes.Equal(key, s.getKey(s.items[i+1])) {
			continue
		}
		if err := visit(key, s.buffer[item.offset+len(key):][:item.valueLength]); err != nil {
			return err
		}
	}
	return nil
}

// Flush sorts the buffered changes into a temporary file. Calling it before MergeSorters moves that
// work to the calling goroutine.
func (s *Sorter) Flush() error {
	if len(s.items) == 0 {
		return nil
	}
	if err := s.writeRun(0, s.visitBuffer); err != nil {
		return err
	}
	s.buffer, s.items = s.buffer[:0], s.items[:0]
	for len(s.runs) >= maxMergeWidth {
		first := len(s.runs) - maxMergeWidth
		inputs := slices.Clone(s.runs[first:])
		if inputs[0].mergeCount != inputs[maxMergeWidth-1].mergeCount {
			break
		}
		err := s.writeRun(inputs[0].mergeCount+1, func(visit func(key, value []byte) error) error {
			return visitRuns(inputs, nil, nil, visit)
		})
		if err != nil {
			return err
		}
		s.runs = slices.Delete(s.runs, first, first+maxMergeWidth)
		for _, input := range inputs {
			if err := os.Remove(input.path); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Sorter) writeRun(mergeCount int, visitAll func(visit func(key, value []byte) error) error) (err error) {
	if s.directory == "" {
		if s.directory, err = os.MkdirTemp(s.parentDirectory, "sort-"); err != nil {
			return err
		}
	}
	s.fileCount++
	path := filepath.Join(s.directory, fmt.Sprintf("%d.sst", s.fileCount))
	writer, err := NewTableWriter(path)
	if err != nil {
		return err
	}
	defer writer.Abort()
	if err := visitAll(writer.Set); err != nil {
		return err
	}
	if err := writer.Close(); err != nil {
		return err
	}
	s.runs = append(s.runs, sorterRun{path: path, mergeCount: mergeCount})
	return nil
}

func visitRuns(runs []sorterRun, lower, upper []byte, visit func(key, value []byte) error) error {
	paths := make([]string, len(runs))
	for i, run := range runs {
		paths[i] = run.path
	}
	return visitStoredValues(tempfile.LimitDescriptors(vfs.Default), paths, lower, upper, visit)
}

// VisitTables calls visit with the keys of [lower, upper) in the sstables at paths, in ascending order. Of equal keys
// it passes that of the last file. A nil bound is unlimited. Key and value are valid only during the call. It joins no row.
func VisitTables(fs vfs.FS, paths []string, lower, upper []byte, visit func(key, value []byte) error) error {
	var row []byte
	return visitStoredValues(fs, paths, lower, upper, func(key, stored []byte) (err error) {
		if !isCompressedRow(key, stored) {
			return visit(key, stored)
		}
		if row, err = appendDecompressed(row[:0], key, stored); err != nil {
			return err
		}
		return visit(key, row)
	})
}

// visitStoredValues is VisitTables without decompression. The keys and values of a Sorter need not be rows.
func visitStoredValues(fs vfs.FS, paths []string, lower, upper []byte, visit func(key, value []byte) error) error {
	if len(paths) == 0 {
		return nil
	}
	var files [][]sstable.ReadableFile
	for _, path := range slices.Backward(paths) {
		file, err := fs.Open(path)
		if err != nil {
			for _, opened := range files {
				_ = opened[0].Close()
			}
			return err
		}
		files = append(files, []sstable.ReadableFile{file})
	}
	iterator, err := pebble.NewExternalIter(getFormatOptions(), &pebble.IterOptions{LowerBound: lower, UpperBound: upper}, files)
	if err != nil {
		return err
	}
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

// MergeSorters passes the final change of each key to output, in ascending key order. If several
// sorters changed a key, the last of them wins.
func MergeSorters(ctx context.Context, output Writer, sorters ...*Sorter) error {
	if len(sorters) == 1 && len(sorters[0].runs) == 0 {
		return sorters[0].visitBuffer(newMergeVisitor(ctx, output))
	}
	return MergeSorterRange(ctx, output, nil, nil, sorters...)
}

// MergeSorterRange is MergeSorters for the keys of [lower, upper). A nil bound is unlimited. Calls may
// run concurrently if every sorter is flushed.
func MergeSorterRange(ctx context.Context, output Writer, lower, upper []byte, sorters ...*Sorter) error {
	var runs []sorterRun
	for _, sorter := range sorters {
		if err := sorter.Flush(); err != nil {
			return err
		}
		runs = append(runs, sorter.runs...)
	}
	failpoint.Trigger("sort-before-merge")
	return visitRuns(runs, lower, upper, newMergeVisitor(ctx, output))
}

func newMergeVisitor(ctx context.Context, output Writer) func(key, value []byte) error {
	keyCount := 0
	return func(key, value []byte) error {
		if keyCount++; keyCount%1024 == 0 && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if value[0] == sortedDelete {
			return output.Delete(key)
		}
		return output.Set(key, value[1:])
	}
}

// Close releases the buffer and removes the temporary files.
func (s *Sorter) Close() error {
	s.buffer, s.items, s.runs = nil, nil, nil
	if s.directory == "" {
		return nil
	}
	return os.RemoveAll(s.directory)
}
