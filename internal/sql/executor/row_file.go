package executor

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sort"

	"github.com/transload/transload/internal/sql/expression"
)

const (
	// minPageSize is the size at which a page ends. A lookup reads and verifies a whole page.
	minPageSize = 2 << 10
	// pageEntrySize covers a filePage and its spare capacity.
	pageEntrySize  = 32
	fileBufferSize = 64 << 10
)

// rowFile is a temporary file of encoded rows with ascending numeric keys. It is written once, and then read in any order. A record
// is its key u64, the length of its row as a varint, and the row.
type rowFile struct {
	file   *os.File
	writer *bufio.Writer
	pages  []filePage
	// tail has the records after the last page, which ends at size.
	tail    []byte
	size    int64
	lastKey uint64
	memory  expression.Reservation
	disk    diskReservation
}

// filePage holds whole records, and starts where the previous page ends.
type filePage struct {
	endOffset int64
	lastKey   uint64
	checksum  uint32
}

func createRowFile(ctx *expression.Context) (*rowFile, error) {
	file, err := os.CreateTemp(ctx.Memory.Pool.SpillDirectory, "rows-")
	if err != nil {
		return nil, err
	}
	return &rowFile{file: file, writer: bufio.NewWriterSize(file, fileBufferSize)}, nil
}

// appendRecord requires a key that is not below the previous one.
func (f *rowFile) appendRecord(ctx *expression.Context, key uint64, encodedRow []byte) error {
	f.tail = append(binary.AppendUvarint(binary.BigEndian.AppendUint64(f.tail, key), uint64(len(encodedRow))), encodedRow...)
	if f.lastKey = key; len(f.tail) < minPageSize {
		return nil
	}
	return f.writePage(ctx)
}

func splitRecord(page []byte) (key uint64, encodedRow, remainder []byte) {
	const keySize = 8
	length, size := binary.Uvarint(page[keySize:])
	remainder = page[keySize+size:]
	return binary.BigEndian.Uint64(page), remainder[:length], remainder[length:]
}

func (f *rowFile) writePage(ctx *expression.Context) error {
	const reservedAheadSize = 1 << 20
	if f.size += int64(len(f.tail)); f.size > f.disk.byteCount {
		if err := f.disk.growTo(ctx.Memory.Pool, f.size+reservedAheadSize); err != nil {
			return err
		}
	}
	if _, err := f.writer.Write(f.tail); err != nil {
		return err
	}
	f.pages, f.tail = append(f.pages, filePage{f.size, f.lastKey, crc32.ChecksumIEEE(f.tail)}), f.tail[:0]
	return f.memory.Grow(ctx, pageEntrySize)
}

// finishWriting precedes the first read.
func (f *rowFile) finishWriting(ctx *expression.Context) error {
	if len(f.tail) > 0 {
		if err := f.writePage(ctx); err != nil {
			return err
		}
	}
	return f.writer.Flush()
}

// findPage returns the index of the first page with key or a larger one, or len(pages).
func (f *rowFile) findPage(key uint64) int {
	return sort.Search(len(f.pages), func(i int) bool { return f.pages[i].lastKey >= key })
}

// readPage overwrites buffer with the records of the page at index.
func (f *rowFile) readPage(buffer []byte, index int) ([]byte, error) {
	var offset int64
	if index > 0 {
		offset = f.pages[index-1].endOffset
	}
	size := int(f.pages[index].endOffset - offset)
	buffer = slices.Grow(buffer[:0], size)[:size]
	_, err := f.file.ReadAt(buffer, offset)
	if err == nil && crc32.ChecksumIEEE(buffer) != f.pages[index].checksum {
		err = fmt.Errorf("checksum mismatch in %s at offset %d", f.file.Name(), offset)
	}
	return buffer, err
}

// close accepts a nil receiver.
func (f *rowFile) close(ctx *expression.Context) {
	if f != nil {
		f.memory.Release(ctx)
		f.disk.release(ctx.Memory.Pool)
		_, _ = f.file.Close(), os.Remove(f.file.Name()) // The node removes leftover files when it starts.
	}
}
