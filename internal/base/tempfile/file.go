// Package tempfile implements the files that do not outlast a process. It verifies what they return, and bounds their disk space
// and their file descriptors. Their directories are emptied when a node starts.
package tempfile

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/transload/transload/internal/base/diskfile"
)

const (
	// blockSize is the unit of a checksum, and so of a read.
	blockSize = 4 << 10
	// DefaultBufferSize suits a file that is written in bulk.
	DefaultBufferSize = 64 << 10
	// reservedAheadSize spares most writes the measurement of the free space.
	reservedAheadSize = 256 << 10
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	readBuffers = sync.Pool{New: func() any { return new([DefaultBufferSize]byte) }}
)

// File is a sequence of bytes that grows and shrinks at its end. Reads may run concurrently with each other.
type File struct {
	path       string
	bufferSize int
	// descriptor is nil until the buffer overflows.
	descriptor *descriptor
	// checksums has one element for each block on disk. buffer has the bytes after those.
	checksums []uint32
	buffer    []byte
	space     Reservation
	quota     *Quota
}

// New returns an empty File, which the caller must close. It creates path only once it exceeds bufferSize, a multiple of 4 KiB.
// A nil quota is one for this file alone.
func New(path string, bufferSize int, quota *Quota) *File {
	return &File{path: path, bufferSize: bufferSize, quota: cmp.Or(quota, &Quota{})}
}

func (f *File) getDiskSize() int64 { return int64(len(f.checksums)) * blockSize }

// Size returns the number of bytes.
func (f *File) Size() int64 { return f.getDiskSize() + int64(len(f.buffer)) }

// Write appends data.
func (f *File) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) {
		if len(f.buffer) == f.bufferSize {
			if err := f.flushBuffer(); err != nil {
				return writtenSize, err
			}
		}
		size := min(len(data)-writtenSize, f.bufferSize-len(f.buffer))
		f.buffer, writtenSize = append(f.buffer, data[writtenSize:][:size]...), writtenSize+size
	}
	return writtenSize, nil
}

func (f *File) flushBuffer() error {
	if size := f.Size(); size > f.space.Size() {
		if err := f.space.GrowTo(f.quota, filepath.Dir(f.path), size+reservedAheadSize); err != nil {
			return err
		}
	}
	if f.descriptor == nil {
		descriptor, err := openDescriptor(func() (randomAccessFile, error) { return os.OpenFile(f.path, os.O_RDWR|os.O_CREATE, 0o600) })
		if err != nil {
			return err
		}
		f.descriptor = descriptor
	}
	if _, err := f.descriptor.transfer(randomAccessFile.WriteAt, f.buffer, f.getDiskSize()); err != nil {
		return err
	}
	for block := range slices.Chunk(f.buffer, blockSize) {
		f.checksums = append(f.checksums, crc32.Checksum(block, castagnoli))
	}
	f.buffer = f.buffer[:0]
	return nil
}

// ReadAt implements io.ReaderAt. It fails with diskfile.ErrCorrupt instead of returning a byte that was not written.
func (f *File) ReadAt(destination []byte, offset int64) (readSize int, err error) {
	blocks := readBuffers.Get().(*[DefaultBufferSize]byte)
	defer readBuffers.Put(blocks)
	for readSize < len(destination) && offset < f.getDiskSize() {
		start := offset - offset%blockSize
		end := min(start+int64(len(blocks)), f.getDiskSize(), (offset+int64(len(destination)-readSize)+blockSize-1)/blockSize*blockSize)
		if err := f.readBlocks(blocks[:end-start], start); err != nil {
			return readSize, err
		}
		size := copy(destination[readSize:], blocks[offset-start:end-start])
		readSize, offset = readSize+size, offset+int64(size)
	}
	if readSize < len(destination) && offset < f.Size() {
		readSize += copy(destination[readSize:], f.buffer[offset-f.getDiskSize():])
	}
	if readSize < len(destination) {
		return readSize, io.EOF
	}
	return readSize, nil
}

func (f *File) readBlocks(blocks []byte, offset int64) error {
	if _, err := f.descriptor.transfer(randomAccessFile.ReadAt, blocks, offset); errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s ends before offset %d", diskfile.ErrCorrupt, f.path, offset+int64(len(blocks)))
	} else if err != nil {
		return err
	}
	for block := range slices.Chunk(blocks, blockSize) {
		if crc32.Checksum(block, castagnoli) != f.checksums[offset/blockSize] {
			return fmt.Errorf("%w: checksum mismatch in %s at offset %d", diskfile.ErrCorrupt, f.path, offset)
		}
		offset += blockSize
	}
	return nil
}

// NewReader returns a reader of the present content.
func (f *File) NewReader() io.Reader { return io.NewSectionReader(f, 0, f.Size()) }

// Truncate discards the bytes after the first size. Their disk space stays reserved.
func (f *File) Truncate(size int64) error {
	if size >= f.getDiskSize() {
		f.buffer = f.buffer[:size-f.getDiskSize()]
		return nil
	}
	tail := make([]byte, size%blockSize)
	if _, err := f.ReadAt(tail, size-int64(len(tail))); err != nil {
		return err
	}
	f.checksums, f.buffer = f.checksums[:size/blockSize], append(f.buffer[:0], tail...)
	return nil
}

// Close deletes the file, and leaves f empty.
func (f *File) Close() {
	if f.descriptor != nil {
		_, _ = f.descriptor.close(), os.Remove(f.path) // The content is discarded, and the next start removes what is left.
	}
	f.space.Release(f.quota)
	f.descriptor, f.checksums, f.buffer = nil, nil, nil
}
