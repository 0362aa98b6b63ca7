package rowcodec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/golang/snappy"
)

// A compressed row is compressedRowPrefix, the size of its outline u32, the outline, and its large cells.
// A large cell is the offset of its NULL in the outline u32, a size u32, and the Snappy block of the encoded cell.
// The prefix differs from every encoded row in its first byte, and is longer than any value of an index entry that begins with it.
const (
	compressedRowPrefix = "\x02\xc5\x9d"
	outlineOffset       = len(compressedRowPrefix) + 4
	largeCellHeaderSize = 8
)

// maxCompressedRowSize bounds the buffers of a writer and of each reader.
const maxCompressedRowSize = 1 << 20

var errCorruptCompressedRow = fmt.Errorf("%w: invalid compressed form", ErrCorruptRow)

// CompressRow overwrites buffer with the compressed form of an encoded row. It reports false unless that saves a quarter of the
// bytes; the compression of a whole block then does better. It also reports false if encoded is no row.
func CompressRow(buffer, encoded []byte) (_ []byte, isCompressed bool) {
	if len(encoded) > maxCompressedRowSize {
		return buffer, false
	}
	cells := findLargeCells(make([]largeCell, 0, 8), encoded)
	if len(cells) == 0 {
		return buffer, false
	}
	buffer = appendOutline(append(buffer[:0], compressedRowPrefix+"\x00\x00\x00\x00"...), encoded, cells)
	binary.LittleEndian.PutUint32(buffer[len(compressedRowPrefix):], uint32(len(buffer)-outlineOffset))
	for _, cell := range cells {
		buffer = slices.Grow(buffer, largeCellHeaderSize+snappy.MaxEncodedLen(cell.end-cell.start))
		size := len(snappy.Encode(buffer[len(buffer)+largeCellHeaderSize:cap(buffer)], encoded[cell.start:cell.end]))
		buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, uint32(cell.outlineOffset)), uint32(size))
		buffer = buffer[:len(buffer)+size]
	}
	return buffer, len(buffer) <= len(encoded)-len(encoded)/4
}

// IsCompressedRow reports whether the value of a row's or an index entry's key is a result of CompressRow.
func IsCompressedRow(stored []byte) bool {
	return len(stored) >= outlineOffset && bytes.HasPrefix(stored, []byte(compressedRowPrefix))
}

func getCompressedOutline(compressed []byte) ([]byte, error) {
	size := int(binary.LittleEndian.Uint32(compressed[len(compressedRowPrefix):]))
	if size > len(compressed)-outlineOffset {
		return nil, errCorruptCompressedRow
	}
	return compressed[outlineOffset:][:size], nil
}

// AppendDecompressedRow appends the bytes that CompressRow was given.
func AppendDecompressedRow(dst, compressed []byte) ([]byte, error) {
	outline, err := getCompressedOutline(compressed)
	if err != nil {
		return nil, err
	}
	copiedSize := 0
	for cells := compressed[outlineOffset+len(outline):]; len(cells) > 0; {
		if len(cells) < largeCellHeaderSize {
			return nil, errCorruptCompressedRow
		}
		offset, size := int(binary.LittleEndian.Uint32(cells)), int(binary.LittleEndian.Uint32(cells[4:]))
		if cells = cells[largeCellHeaderSize:]; offset < copiedSize || offset >= len(outline) || size > len(cells) {
			return nil, errCorruptCompressedRow
		}
		length, err := snappy.DecodedLen(cells[:size])
		if err != nil || length > maxCompressedRowSize {
			return nil, errCorruptCompressedRow
		}
		dst = append(slices.Grow(dst, length+len(outline)-copiedSize), outline[copiedSize:offset]...)
		if _, err := snappy.Decode(dst[len(dst):len(dst)+length], cells[:size]); err != nil {
			return nil, errCorruptCompressedRow
		}
		dst, copiedSize, cells = dst[:len(dst)+length], offset+1, cells[size:]
	}
	return append(dst, outline[copiedSize:]...), nil
}

// measureCompressedRow returns the size of the outline and of the decompressed large cells, which is 0 for a corrupt row.
func measureCompressedRow(compressed []byte) (outlineSize, largeSize int) {
	outline, err := getCompressedOutline(compressed)
	for cells := compressed[outlineOffset+len(outline):]; err == nil && len(cells) >= largeCellHeaderSize; {
		end := min(largeCellHeaderSize+int(binary.LittleEndian.Uint32(cells[4:])), len(cells))
		var length int
		length, err = snappy.DecodedLen(cells[largeCellHeaderSize:end])
		largeSize, cells = largeSize+length, cells[end:]
	}
	return len(outline), largeSize
}
