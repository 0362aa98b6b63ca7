package compression

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/huff0"
)

// Sstables are compressed without entropy coding, so Huffman coding takes another quarter off what a link carries. A coded
// stream is a sequence of blocks: the original size u32, the coded size u32, and the bytes, which are the original ones if
// the sizes are equal. The file's checksum covers the result. See journal/load-network.md.

const (
	maximumBlockSize = 128 << 10
	blockHeaderSize  = 8
	// codingBytesPerSecond is the speed of coding. Blocks are not coded while a stream is faster.
	codingBytesPerSecond = 400 << 20
)

// NewHuffmanWriter returns a writer of a coded stream.
func NewHuffmanWriter(stream io.Writer) io.Writer { return &codingWriter{stream: stream} }

// NewHuffmanReader reverses NewHuffmanWriter.
func NewHuffmanReader(stream io.Reader) io.Reader { return &codingReader{stream: stream} }

type codingWriter struct {
	stream  io.Writer
	scratch huff0.Scratch
	block   []byte
	// The stream has taken writeDuration for writtenSize bytes.
	writtenSize   int
	writeDuration time.Duration
}

// appendCodedBlock leaves original uncoded if scratch is nil.
func appendCodedBlock(buffer, original []byte, scratch *huff0.Scratch) []byte {
	payload := original
	if scratch != nil {
		scratch.Reuse = huff0.ReusePolicyNone
		if coded, _, err := huff0.Compress4X(original, scratch); err == nil && len(coded) < len(original) {
			payload = coded
		}
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(original)))
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(payload))), payload...)
}

func (w *codingWriter) Write(content []byte) (int, error) {
	for original := range slices.Chunk(content, maximumBlockSize) {
		var scratch *huff0.Scratch
		if w.writeDuration.Seconds()*codingBytesPerSecond >= float64(w.writtenSize) {
			scratch = &w.scratch
		}
		w.block = appendCodedBlock(w.block[:0], original, scratch)
		startTime := time.Now()
		if _, err := w.stream.Write(w.block); err != nil {
			return 0, err
		}
		w.writtenSize, w.writeDuration = w.writtenSize+len(w.block), w.writeDuration+time.Since(startTime)
	}
	return len(content), nil
}

type codingReader struct {
	stream           io.Reader
	scratch          huff0.Scratch
	payload, decoded []byte
	// unread is the rest of the current block.
	unread []byte
}

func (r *codingReader) Read(buffer []byte) (size int, err error) {
	if len(r.unread) == 0 {
		if r.unread, err = r.readBlock(); err != nil {
			return 0, err
		}
	}
	size = copy(buffer, r.unread)
	r.unread = r.unread[size:]
	return size, nil
}

func (r *codingReader) readBlock() ([]byte, error) {
	var header [blockHeaderSize]byte
	if _, err := io.ReadFull(r.stream, header[:]); err != nil {
		return nil, err
	}
	originalSize, codedSize := int(binary.LittleEndian.Uint32(header[:])), int(binary.LittleEndian.Uint32(header[4:]))
	if codedSize == 0 || codedSize > originalSize || originalSize > maximumBlockSize {
		return nil, fmt.Errorf("a block has the invalid sizes %d and %d", originalSize, codedSize)
	}
	r.payload = slices.Grow(r.payload[:0], codedSize)[:codedSize]
	if _, err := io.ReadFull(r.stream, r.payload); err != nil || codedSize == originalSize {
		return r.payload, err
	}
	table, content, err := huff0.ReadTable(r.payload, &r.scratch)
	if err != nil {
		return nil, err
	}
	r.decoded = slices.Grow(r.decoded[:0], originalSize)
	return table.Decoder().Decompress4X(r.decoded[:0:originalSize], content)
}
