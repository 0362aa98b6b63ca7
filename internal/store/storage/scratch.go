package storage

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/tempfile"
)

// memtableEntryOverhead bounds what a key costs in a memtable beyond its bytes.
const memtableEntryOverhead = 128

// Scratch is a temporary DB that Close deletes. It is a Writer whose changes are visible at once. Unlike a plain DB,
// it reports a full disk as an error of a write and never blocks on it.
type Scratch struct {
	*DB
	// A write waits for a flush if unflushedSize would exceed flushSize. Unlike a stall in Pebble, that wait ends if the flush fails.
	unflushedSize, flushSize int
}

// OpenScratch creates an empty Scratch in directory, which must not exist.
func OpenScratch(directory string, memoryBudget int64) (*Scratch, error) {
	return openScratchOn(vfs.Default, directory, memoryBudget)
}

func openScratchOn(fs vfs.FS, directory string, memoryBudget int64) (*Scratch, error) {
	db, err := Open(directory, Options{
		FS: unsyncedFS{tempfile.LimitDescriptors(fs)}, MemoryBudget: memoryBudget, Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {},
		disableMemtableStall: true,
	})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &Scratch{DB: db, flushSize: 2 * int(getMemtableSize(memoryBudget))}, nil
}

// Set implements Writer.
func (s *Scratch) Set(key, value []byte) error {
	return s.WriteBatch(len(key)+len(value), func(batch Batch) error { return batch.Set(key, value) })
}

// Delete implements Writer.
func (s *Scratch) Delete(key []byte) error {
	return s.WriteBatch(len(key), func(batch Batch) error { return batch.Delete(key) })
}

// WriteBatch commits the changes of write, which have about size bytes, atomically.
func (s *Scratch) WriteBatch(size int, write func(Batch) error) error {
	if err := context.Cause(s.failure); err != nil {
		return err
	}
	if s.unflushedSize += size + memtableEntryOverhead; s.unflushedSize > s.flushSize {
		if err := s.Flush(); err != nil {
			return err
		}
		s.unflushedSize = size + memtableEntryOverhead
	}
	batch := s.NewBatch(size + memtableEntryOverhead)
	if err := write(batch); err != nil {
		return err
	}
	return s.Commit(batch)
}

// WriteAscending commits the strictly ascending keys of write atomically. For many keys it is faster than WriteBatch.
func (s *Scratch) WriteAscending(write func(Writer) error) error {
	path := s.filesystem.PathJoin(s.directory, "ascending.tmp")
	writer, err := NewTableWriterOn(s.filesystem, path)
	if err != nil {
		return err
	}
	if err := errors.Join(write(writer), writer.Close()); err != nil {
		return err
	}
	return s.Ingest([]string{path})
}

// Close deletes the database. Every Snapshot and Iterator must be closed first.
func (s *Scratch) Close() error { return errors.Join(s.DB.Close(), os.RemoveAll(s.directory)) }

// unsyncedFS ignores syncs, because no Scratch is read after a crash. For the same reason it stores no manifest
// and no marker, whose failed write Pebble treats as fatal.
type unsyncedFS struct{ vfs.FS }

func (fs unsyncedFS) isDiscarded(name string) bool {
	return strings.HasPrefix(fs.PathBase(name), manifestPrefix) || strings.HasPrefix(fs.PathBase(name), markerPrefix)
}

func (fs unsyncedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.isDiscarded(name) {
		return discardedFile{unsyncedFile{vfs.NewMemFile(nil)}}, nil
	}
	return disableSyncs(fs.FS.Create(name, category))
}

func (fs unsyncedFS) Remove(name string) error {
	if fs.isDiscarded(name) {
		return nil
	}
	return fs.FS.Remove(name)
}

type discardedFile struct{ vfs.File }

func (discardedFile) Write(data []byte) (int, error) { return len(data), nil }

// OpenDir and Lock take no descriptor, because a directory is opened only for syncs, and only one Scratch uses it.
func (unsyncedFS) OpenDir(string) (vfs.File, error) { return unsyncedFile{vfs.NewMemFile(nil)}, nil }

func (unsyncedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func disableSyncs(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return unsyncedFile{file}, nil
}

type unsyncedFile struct{ vfs.File }

func (unsyncedFile) Sync() error                { return nil }
func (unsyncedFile) SyncData() error            { return nil }
func (unsyncedFile) SyncTo(int64) (bool, error) { return true, nil }
