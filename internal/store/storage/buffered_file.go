package storage

import (
	"bufio"
	"cmp"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// bufferedFile is the output of a flush or compaction. Pebble's own buffer has 4 KiB, which costs a system call for each block.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

// newBufferedFile writes to file through output.
func newBufferedFile(file vfs.File, output io.Writer) bufferedFile {
	return bufferedFile{file, bufio.NewWriterSize(output, 256<<10)}
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f bufferedFile) Sync() error                    { return cmp.Or(f.buffer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error                { return cmp.Or(f.buffer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error                   { return errors.Join(f.buffer.Flush(), f.File.Close()) }

// SyncTo only starts the writeback. It omits the buffer, so it never reports a full sync.
func (f bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}
