package rowcodec

import "encoding/binary"

// The outline of a row is the encoded row with NULL for each large cell. Compressed and separated rows contain it.

// MinLargeCellSize is the size from which an outline omits a value.
const MinLargeCellSize = 1024

// largeCell has the bounds of a length and its value in an encoded row, and the offset of their NULL in the outline.
type largeCell struct{ start, end, outlineOffset int }

// findLargeCells overwrites cells. It returns none if encoded is no row.
func findLargeCells(cells []largeCell, encoded []byte) []largeCell {
	if cells = cells[:0]; len(encoded) < MinLargeCellSize || encoded[0] != rowFormatVersion {
		return cells
	}
	_, countSize := binary.Uvarint(encoded[1:])
	for start, omittedSize := 1+max(countSize, 0), 0; start < len(encoded); {
		length, size := binary.Uvarint(encoded[start:])
		if length = max(length, 1) - 1; size <= 0 || length > uint64(len(encoded)-start-size) {
			return cells[:0]
		}
		end := start + size + int(length)
		if length >= MinLargeCellSize {
			cells = append(cells, largeCell{start, end, start - omittedSize})
			omittedSize += end - start - 1
		}
		start = end
	}
	return cells
}

func appendOutline(dst, encoded []byte, cells []largeCell) []byte {
	copiedSize := 0
	for _, cell := range cells {
		dst, copiedSize = append(append(dst, encoded[copiedSize:cell.start]...), 0), cell.end
	}
	return append(dst, encoded[copiedSize:]...)
}

// HasOutline reports whether stored is a compressed or a separated row.
func HasOutline(stored []byte) bool { return IsCompressedRow(stored) || IsSeparatedRow(stored) }

// GetOutline returns the outline of a value for which HasOutline is true. It aliases stored.
func GetOutline(stored []byte) ([]byte, error) {
	if IsCompressedRow(stored) {
		return getCompressedOutline(stored)
	}
	row, err := parseSeparatedRow(stored)
	return row.outline, err
}
