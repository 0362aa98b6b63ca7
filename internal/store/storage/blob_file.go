package storage

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/transload/transload/internal/base/diskfile"
)

// Pebble 2.1.7 panics if it finds a blob file missing or corrupt while it opens or rewrites that file, and reports no corruption that a
// reader finds. It therefore gets only verified bytes, and errors that it does not recognize. See journal/large-cell-keys.md.

const (
	blobSuffix     = ".blob"
	blobFooterSize = 38
	// After minNearbyReadCount reads that each start within nearbyReadDistance of the previous one, blobReadAheadSize bytes are prefetched.
	minNearbyReadCount, nearbyReadDistance, blobReadAheadSize = 4, 64 << 10, 256 << 10
)

func isBlobFile(name string) bool { return strings.HasSuffix(name, blobSuffix) }

// blobFile is a blob file that is open for reading. Each read is of its footer or of one block.
type blobFile struct {
	vfs.File
	path      string
	info      vfs.FileInfo
	onFailure func(error)
	// A scan alternates among many files, and Pebble tracks the sequential reads of only five.
	lastOffset, nearbyReadCount, prefetchedOffset atomic.Int64
}

// newBlobFile takes over the results of opening path.
func newBlobFile(file vfs.File, err error, path string, onFailure func(error)) (vfs.File, error) {
	opened := &blobFile{File: file, path: path, onFailure: onFailure}
	if errors.Is(err, fs.ErrNotExist) || diskfile.IsUnreadable(err) {
		return nil, opened.reportCorruption(err)
	} else if err != nil {
		return nil, err
	}
	if opened.info, err = file.Stat(); err == nil && opened.info.Size() < blobFooterSize {
		err = opened.reportCorruption(errors.New("the file has no footer"))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return opened, nil
}

func (f *blobFile) reportCorruption(cause error) error {
	err := newCorruptionError(f.path, errors.New(cause.Error()))
	f.onFailure(err)
	return err
}

// Stat returns the size that ReadAt assumes.
func (f *blobFile) Stat() (vfs.FileInfo, error) { return f.info, nil }

func (f *blobFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.prefetchIfSequential(offset)
	if byteCount, err := f.File.ReadAt(buffer, offset); byteCount < len(buffer) {
		return byteCount, err
	}
	var err error
	if offset+int64(len(buffer)) == f.info.Size() {
		err = validateBlobFooter(buffer)
	} else {
		err = block.ValidateChecksum(block.ChecksumTypeCRC32c, buffer, block.Handle{Offset: uint64(offset), Length: uint64(len(buffer) - block.TrailerLen)})
	}
	if err != nil {
		return 0, f.reportCorruption(err)
	}
	return len(buffer), nil
}

// prefetchIfSequential is only a hint, so concurrent calls need not be atomic.
func (f *blobFile) prefetchIfSequential(offset int64) {
	if distance := offset - f.lastOffset.Swap(offset); max(distance, -distance) > nearbyReadDistance {
		f.nearbyReadCount.Store(0)
	} else if distance > 0 && f.nearbyReadCount.Add(1) >= minNearbyReadCount {
		if advance := offset - f.prefetchedOffset.Load(); advance > blobReadAheadSize/2 || advance < -blobReadAheadSize {
			f.prefetchedOffset.Store(offset)
			_ = f.Prefetch(offset, blobReadAheadSize) // The read reports any failure.
		}
	}
}

func validateBlobFooter(footer []byte) error {
	readable, err := sstable.NewSimpleReadable(vfs.NewMemFile(footer))
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return err
}

// validateBlobBlocks verifies the footer, the index and every block of the blob file at path.
func validateBlobBlocks(filesystem vfs.FS, path string, throttle diskfile.Throttle) error {
	file, err := filesystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return err
	}
	reader, err := blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	if err != nil {
		return err
	}
	index, err := reader.ReadIndexBlock(context.Background(), block.NoReadEnv, nil)
	if err != nil {
		return err
	}
	defer index.Release()
	// Pebble does not export its decoder of the index, whose second column has the bounds of the blocks.
	const customHeaderSize, offsetsColumn = 4, 1
	var decoder colblk.BlockDecoder
	decoder.Init(index.BlockData(), customHeaderSize)
	offsets := colblk.DecodeColumn(&decoder, offsetsColumn, decoder.Rows()+1, colblk.DataTypeUint, colblk.DecodeUnsafeUints)
	handles := make([]block.Handle, decoder.Rows())
	for i := range handles {
		handles[i] = block.Handle{Offset: offsets.At(i), Length: offsets.At(i+1) - offsets.At(i) - block.TrailerLen}
	}
	return validateChecksums(file, handles, throttle)
}
