// Package compression has the codec of log entries, binlog files and bulk transfers.
package compression

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
)

// A compressed block is the Huffman-coded stream of an S2 block. It has no checksum. The format is stored, in the Raft log and in
// binlog files. See journal/leader-load.md for the choice of the codec.

// maximumPooledSize bounds the buffers that are kept between calls.
const maximumPooledSize = 4 << 20

type buffers struct {
	scratch huff0.Scratch
	reader  codingReader
	block   []byte
}

var bufferPool = sync.Pool{New: func() any { return &buffers{} }}

func (b *buffers) release() {
	if b.reader.stream, b.reader.unread = nil, nil; cap(b.block) <= maximumPooledSize {
		bufferPool.Put(b)
	}
}

// AppendBlock appends the compressed block of content to dst. The block can be slightly larger than content.
func AppendBlock(dst, content []byte) []byte {
	b := bufferPool.Get().(*buffers)
	defer b.release()
	b.block = s2.Encode(b.block[:cap(b.block)], content) //nolint:staticcheck // Its successor, MinLZ, has no block above 8 MiB.
	for part := range slices.Chunk(b.block, maximumBlockSize) {
		dst = appendCodedBlock(dst, part, &b.scratch)
	}
	return dst
}

// DecodeBlock returns the content of a compressed block, in buffer if that has the capacity. Content above sizeLimit bytes is an error.
func DecodeBlock(buffer, compressed []byte, sizeLimit int) ([]byte, error) {
	b := bufferPool.Get().(*buffers)
	defer b.release()
	input := bytes.NewReader(compressed)
	for b.reader.stream, b.block = input, b.block[:0]; input.Len() > 0 && len(b.block) <= s2.MaxEncodedLen(sizeLimit); {
		part, err := b.reader.readBlock()
		if err != nil {
			return nil, fmt.Errorf("decode a Huffman block: %w", err)
		}
		b.block = append(b.block, part...)
	}
	if size, err := s2.DecodedLen(b.block); err == nil && size > sizeLimit {
		return nil, fmt.Errorf("a compressed block holds %d bytes, expected at most %d", size, sizeLimit)
	}
	return s2.Decode(buffer[:cap(buffer)], b.block)
}
