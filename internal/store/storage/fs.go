package storage

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/generic"
)

// flushCategory is the category with which Pebble creates the output files of a flush.
const flushCategory vfs.DiskWriteCategory = "pebble-memtable-flush"

// orderingFS orders Pebble's file operations after the writes that they depend on.
type orderingFS struct {
	vfs.FS
	beforeFlush        func()
	hasCompactionSpace func() bool
	onFailure          func(error)
	// isOpening defers compactions, because pebble.Open starts one that is due and waits for its end.
	isOpening atomic.Bool
	pacer     pacer
	// rewrittenBlobName is the input of the one rewrite that Pebble runs at a time.
	rewrittenBlobName atomic.Pointer[string]
}

func (fs *orderingFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	isCompaction := category == compactionCategory || category == blobRewriteCategory
	switch {
	case category == flushCategory && fs.beforeFlush != nil:
		// By now the flushed memtables are immutable, and unlike in Pebble's FlushBegin event the
		// database mutex is not held.
		fs.beforeFlush()
	case isCompaction && fs.isOpening.Load():
		err = errCompactionAbandoned
	case category == blobRewriteCategory:
		// Pebble panics at any failed read of the input. This also loads the input sequentially.
		err = classifyError(fs.PathDir(name), ValidateFile(fs.FS, fs.PathJoin(fs.PathDir(name), *fs.rewrittenBlobName.Load()), name))
	case fs.isMarker(name):
		// Pebble can create the marker that names a manifest before the manifest's directory entry
		// is synced. A power loss that kept only the marker would leave a database that cannot open.
		err = diskfile.SyncDirectory(fs.FS, fs.PathDir(name))
	}
	if err != nil {
		return nil, err
	}
	if file, err = fs.FS.Create(name, category); err == nil && isCompaction && fs.hasCompactionSpace != nil {
		file = &compactionFile{File: file, fs: fs, path: name, allowedBytes: spaceCheckInterval}
	}
	if err == nil && (isCompaction || category == flushCategory) {
		file = newBufferedFile(file, pacedWriter{file, &fs.pacer, generic.IfElse(category == flushCategory, flushOutput, compactionOutput)})
	}
	return file, err
}

// Open presents an OPTIONS file as empty. It has no checksum and only repeats options that this package fixes, yet a
// corrupt one would keep the database and its checkpoints from opening.
func (fs *orderingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "OPTIONS-") {
		return vfs.NewMemFile(nil), nil
	}
	file, err := fs.FS.Open(name, options...)
	if err == nil && IsTableFile(name) {
		file = &tableFile{File: file, path: name, onFailure: fs.onFailure, isReadRandomly: slices.Contains(options, vfs.RandomReadsOption)}
	}
	if isBlobFile(name) {
		return newBlobFile(file, err, name, fs.onFailure)
	}
	return file, err
}

// tableFile reports an unreadable part of an sstable or a blob file as corruption. Pebble passes that error only to the reader.
type tableFile struct {
	vfs.File
	path      string
	onFailure func(error)
	// isReadRandomly is false for the files of compactions, long scans and the scrub, which the kernel reads ahead.
	isReadRandomly bool
}

func (f *tableFile) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	if f.isReadRandomly {
		byteCount, err = diskReads.readAt(f.File, buffer, offset)
	} else {
		byteCount, err = f.File.ReadAt(buffer, offset)
	}
	if byteCount < len(buffer) && diskfile.IsUnreadable(err) {
		err = newCorruptionError(f.path, err)
		f.onFailure(err)
	}
	return byteCount, err
}

// Remove makes a new marker durable before it removes the old one, which Pebble does not.
func (fs *orderingFS) Remove(name string) error {
	if fs.isMarker(name) {
		if err := diskfile.SyncDirectory(fs.FS, fs.PathDir(name)); err != nil {
			return err
		}
	}
	return fs.FS.Remove(name)
}

func (fs *orderingFS) isMarker(name string) bool {
	return strings.HasPrefix(fs.PathBase(name), markerPrefix)
}

func (fs *orderingFS) Unwrap() vfs.FS { return fs.FS }

// WriteMarker atomically and durably sets the value that atomicfs.ReadMarker returns. Every earlier
// entry of directory becomes durable first.
func WriteMarker(fs vfs.FS, directory, name, value string) error {
	marker, current, err := atomicfs.LocateMarker(&orderingFS{FS: fs}, directory, name)
	if err != nil {
		return err
	}
	if current != value {
		err = marker.Move(value)
	}
	return errors.Join(err, marker.Close())
}
