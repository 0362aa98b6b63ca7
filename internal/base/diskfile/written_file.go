package diskfile

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const verifyBufferSize = 256 << 10

// WrittenFile describes a closed file by the bytes that its writer had in memory.
type WrittenFile struct {
	Path string
	Size int64
	// Checksum is the XXH64 of the content.
	Checksum uint64
}

// Verify reads the file, and returns an ErrCorrupt if it differs from the description.
func (f WrittenFile) Verify(filesystem vfs.FS, throttle Throttle) error {
	file, err := filesystem.Open(f.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffer, digest, size := make([]byte, min(f.Size+1, verifyBufferSize)), xxhash.New(), int64(0)
	for err == nil {
		var byteCount int
		if byteCount, err = file.Read(buffer); err == nil {
			err = throttle(byteCount)
		}
		_, _ = digest.Write(buffer[:byteCount])
		size += int64(byteCount)
	}
	if !IsUnreadable(err) {
		return err
	}
	if size != f.Size || digest.Sum64() != f.Checksum {
		return fmt.Errorf("%s is %w: %d bytes with checksum %016x, expected %d bytes with checksum %016x",
			f.Path, ErrCorrupt, size, digest.Sum64(), f.Size, f.Checksum)
	}
	return nil
}
