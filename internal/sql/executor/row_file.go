package executor

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/transload/transload/internal/base/tempfile"
	"github.com/transload/transload/internal/sql/expression"
)

const (
	// minPageSize is the size at which a page ends. A lookup reads a whole page.
	minPageSize = 2 << 10
	// pageEntrySize covers a filePage and its spare capacity.
	pageEntrySize = 32
)

// rowFile is a temporary file of encoded rows with ascending numeric keys. It is written once, and then read in any order. A record
// is its key u64, the length of its row as a varint, and the row.
type rowFile struct {
	file  *SpillBuffer
	pages []filePage
	// tail has the records after the last page.
	tail    []byte
	lastKey uint64
	memory  expression.Reservation
}

// filePage holds whole records, and starts where the previous page ends.
type filePage struct {
	endOffset int64
	lastKey   uint64
}

func newRowFile(ctx *expression.Context) *rowFile {
	return &rowFile{file: newSpillFile(ctx.Memory.Pool, "rows-", tempfile.DefaultBufferSize)}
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
	if _, err := f.file.Write(f.tail); err != nil {
		return err
	}
	f.pages, f.tail = append(f.pages, filePage{f.file.Size(), f.lastKey}), f.tail[:0]
	return f.memory.Grow(ctx, pageEntrySize)
}

// finishWriting precedes the first read.
func (f *rowFile) finishWriting(ctx *expression.Context) error {
	if len(f.tail) == 0 {
		return nil
	}
	return f.writePage(ctx)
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
	return buffer, err
}

// close accepts a nil receiver.
func (f *rowFile) close(ctx *expression.Context) {
	if f != nil {
		f.memory.Release(ctx)
		f.file.Close()
	}
}
