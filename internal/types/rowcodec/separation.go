package rowcodec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

// A separated row is stored as two values. The second is an encoded row of only the large cells. The first is separatedRowPrefix, the
// CRC-32C of those cells u32, and as unsigned varints their size, their count and the offset of each in the outline. The outline follows.
// The prefix has the properties of compressedRowPrefix.
const (
	separatedRowPrefix = "\x02\xc5\x9e"
	largeSizeOffset    = len(separatedRowPrefix) + 4
)

// These constants are part of the stored format, because an update infers from the previous row how that is stored.
const (
	// A row with a larger outline would often need two reads from the disk, unless its large cells fill a block by themselves.
	minLargeToOutlineRatio, alwaysSeparatedSize = 7, 8 << 10
	// maxSeparatedRowSize bounds the copies that writers and readers make.
	maxSeparatedRowSize = 16 << 20
)

var (
	castagnoliTable        = crc32.MakeTable(crc32.Castagnoli)
	errCorruptSeparatedRow = fmt.Errorf("%w: invalid separated form", ErrCorruptRow)
	errLargeCellMismatch   = fmt.Errorf("%w: its large cells are missing or belong to another version", ErrCorruptRow)
)

func isWorthSeparating(outlineSize, largeSize int) bool {
	return largeSize >= min(minLargeToOutlineRatio*outlineSize, alwaysSeparatedSize) && outlineSize+largeSize <= maxSeparatedRowSize
}

// IsSeparable reports whether stored is an encoded or compressed row that SeparableRow.Parse accepts in its encoded form.
func IsSeparable(stored []byte) bool {
	if IsCompressedRow(stored) {
		return isWorthSeparating(measureCompressedRow(stored))
	}
	return len(stored) >= MinLargeCellSize && new(SeparableRow).Parse(stored)
}

// SeparableRow is a parsed row, of which it builds the two values. It may be reused.
type SeparableRow struct {
	encoded   []byte
	cells     []largeCell
	largeSize int
}

// Parse reports whether encoded is a row to separate. Only then may the other methods be called. It retains encoded.
func (r *SeparableRow) Parse(encoded []byte) bool {
	r.encoded, r.cells, r.largeSize = encoded, findLargeCells(r.cells, encoded), 0
	for _, cell := range r.cells {
		r.largeSize += cell.end - cell.start
	}
	return len(r.cells) > 0 && isWorthSeparating(len(encoded)-r.largeSize+len(r.cells), r.largeSize)
}

// HasEqualLargeCells reports whether both rows have the same second value.
func (r *SeparableRow) HasEqualLargeCells(other *SeparableRow) bool {
	return slices.EqualFunc(r.cells, other.cells, func(a, b largeCell) bool {
		return bytes.Equal(r.encoded[a.start:a.end], other.encoded[b.start:b.end])
	})
}

// AppendSeparatedRow appends the first value.
func (r *SeparableRow) AppendSeparatedRow(dst []byte) []byte {
	var checksum uint32
	for _, cell := range r.cells {
		checksum = crc32.Update(checksum, castagnoliTable, r.encoded[cell.start:cell.end])
	}
	dst = binary.LittleEndian.AppendUint32(append(dst, separatedRowPrefix...), checksum)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.largeSize)), uint64(len(r.cells)))
	for _, cell := range r.cells {
		dst = binary.AppendUvarint(dst, uint64(cell.outlineOffset))
	}
	return appendOutline(dst, r.encoded, r.cells)
}

// AppendLargeCells appends the second value.
func (r *SeparableRow) AppendLargeCells(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, rowFormatVersion), uint64(len(r.cells)))
	for _, cell := range r.cells {
		dst = append(dst, r.encoded[cell.start:cell.end]...)
	}
	return dst
}

// IsSeparatedRow reports whether the value of a row's or an index entry's key is a result of AppendSeparatedRow.
func IsSeparatedRow(stored []byte) bool {
	return len(stored) >= largeSizeOffset && string(stored[:len(separatedRowPrefix)]) == separatedRowPrefix
}

// GetLargeCellSize returns the size of the cells that stored lacks, which is 0 unless it is a valid separated row.
func GetLargeCellSize(stored []byte) int {
	if !IsSeparatedRow(stored) {
		return 0
	}
	row, _ := parseSeparatedRow(stored)
	return row.largeSize
}

// separatedRow is the first value of a separated row. offsets has cellCount varints.
type separatedRow struct {
	checksum             uint32
	largeSize, cellCount int
	offsets, outline     []byte
}

func parseSeparatedRow(stored []byte) (separatedRow, error) {
	remaining, isValid := stored[largeSizeOffset:], true
	readNumber := func() int {
		number, size := binary.Uvarint(remaining)
		remaining, isValid = remaining[max(size, 0):], isValid && size > 0 && number <= maxSeparatedRowSize
		return int(number)
	}
	row := separatedRow{checksum: binary.LittleEndian.Uint32(stored[len(separatedRowPrefix):]), largeSize: readNumber(), cellCount: readNumber()}
	row.offsets = remaining
	for i := 0; i < row.cellCount && isValid; i++ {
		readNumber()
	}
	if row.outline = remaining; !isValid {
		return separatedRow{}, errCorruptSeparatedRow
	}
	return row, nil
}

// AppendJoinedRow appends the row that was separated into stored and the value that appendLargeCells appends to its argument.
// stored must not be in the capacity of dst.
func AppendJoinedRow(dst, stored []byte, appendLargeCells func(dst []byte) ([]byte, error)) ([]byte, error) {
	row, err := parseSeparatedRow(stored)
	if err != nil {
		return nil, err
	}
	// The cells are read into the end of the result, where the last column need not move.
	var header [binary.MaxVarintLen64]byte
	cellsStart, headerSize := len(dst)+len(row.outline)-row.cellCount, 1+binary.PutUvarint(header[:], uint64(row.cellCount))
	if cellsStart-headerSize < len(dst) {
		return nil, errCorruptSeparatedRow
	}
	joined, err := appendLargeCells(slices.Grow(dst, len(row.outline)+row.largeSize)[:cellsStart-headerSize])
	if err != nil {
		return nil, err
	}
	if len(joined) != cellsStart+row.largeSize || crc32.Checksum(joined[cellsStart:], castagnoliTable) != row.checksum {
		return nil, errLargeCellMismatch
	}
	cells, copiedSize := joined[cellsStart:], 0
	joined = joined[:len(dst)]
	for i := range row.cellCount {
		offset, offsetSize := binary.Uvarint(row.offsets)
		length, lengthSize := binary.Uvarint(cells)
		if int(offset) < copiedSize || int(offset) > len(row.outline)-(row.cellCount-i) || lengthSize <= 0 || length-1 > uint64(len(cells)-lengthSize) {
			return nil, errCorruptSeparatedRow
		}
		size := lengthSize + int(length) - 1
		joined = append(append(joined, row.outline[copiedSize:offset]...), cells[:size]...)
		row.offsets, cells, copiedSize = row.offsets[offsetSize:], cells[size:], int(offset)+1
	}
	return append(joined, row.outline[copiedSize:]...), nil
}
