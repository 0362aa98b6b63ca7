package executor

import (
	"bytes"
	"io"
	"os"

	"github.com/transload/transload/internal/sql/expression"
)

const (
	// maxUnspilledSize bounds the memory of a SpillBuffer.
	maxUnspilledSize = 16 << 10
	// spillChargeSize is the disk space that a SpillBuffer reserves ahead of its writes.
	spillChargeSize = 256 << 10
)

// SpillBuffer keeps written bytes in memory up to maxUnspilledSize, and the rest in an unlinked temporary file.
type SpillBuffer struct {
	pool     *expression.MemoryPool
	prefix   []byte
	file     *os.File
	fileSize int64
	disk     diskReservation
}

// NewSpillBuffer returns an empty buffer whose file counts among the spills of pool.
func NewSpillBuffer(pool *expression.MemoryPool) *SpillBuffer { return &SpillBuffer{pool: pool} }

func (b *SpillBuffer) Write(data []byte) (writtenSize int, err error) {
	if b.file == nil {
		if len(b.prefix)+len(data) <= maxUnspilledSize {
			b.prefix = append(b.prefix, data...)
			return len(data), nil
		}
		if b.file, err = os.CreateTemp(b.pool.SpillDirectory, "buffer-"); err != nil {
			return 0, err
		}
		if err := os.Remove(b.file.Name()); err != nil {
			return 0, err
		}
	}
	if size := b.fileSize + int64(len(data)); size > b.disk.byteCount {
		if err := b.disk.growTo(b.pool, size+spillChargeSize); err != nil {
			return 0, err
		}
	}
	writtenSize, err = b.file.Write(data)
	b.fileSize += int64(writtenSize)
	return writtenSize, err
}

// NewReader returns a reader of all bytes written so far. It is valid until Close.
func (b *SpillBuffer) NewReader() io.Reader {
	if b.file == nil {
		return bytes.NewReader(b.prefix)
	}
	return io.MultiReader(bytes.NewReader(b.prefix), io.NewSectionReader(b.file, 0, b.fileSize))
}

// Close releases the disk space. It must be called once.
func (b *SpillBuffer) Close() {
	if b.file != nil {
		_ = b.file.Close() // Its content is discarded.
		b.disk.release(b.pool)
	}
}
