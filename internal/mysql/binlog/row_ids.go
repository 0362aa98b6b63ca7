package binlog

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// A rows event of a table without a key has the hidden IDs of its rows as extra data, which MySQL ignores. That starts with the type of
// a storage engine's data, which is 0, its length in one byte, and one of these format numbers, which MySQL leaves unassigned.
const (
	// formatFirstRowID is followed by the first of consecutive IDs. Inserts use it.
	formatFirstRowID = 0x40
	// formatRowIDRuns is followed by varints. An even one is twice the distance from the previous ID, which starts at 0.
	// An odd one, 2n+1, stands for the n IDs after the previous one.
	formatRowIDRuns = 0x41
)

const (
	extraDataHeaderSize = 3
	// maxRowIDRunsSize leaves room for the two varints that one more ID can add.
	maxRowIDRunsSize = math.MaxUint8 - extraDataHeaderSize - 2*binary.MaxVarintLen64
)

// appendExtraData appends the extra data of a rows event, with its size. Empty content gives none.
func appendExtraData(dst []byte, format byte, content []byte) []byte {
	if len(content) == 0 {
		return appendUint(dst, 2, 2)
	}
	dst = appendUint(dst, uint64(2+extraDataHeaderSize+len(content)), 2)
	return append(append(dst, 0, byte(2+len(content)), format), content...)
}

// rowIDRuns collects the IDs of one event in formatRowIDRuns.
type rowIDRuns struct {
	encoded []byte
	lastID  uint64
	// runLength counts the IDs that follow encoded.
	runLength int64
}

func (r *rowIDRuns) isFull() bool { return len(r.encoded) >= maxRowIDRunsSize }

func (r *rowIDRuns) addID(id uint64) {
	if id == r.lastID+1 {
		r.runLength++
	} else {
		r.endRun()
		r.encoded = binary.AppendVarint(r.encoded, 2*int64(id-r.lastID))
	}
	r.lastID = id
}

func (r *rowIDRuns) endRun() {
	if r.runLength > 0 {
		r.encoded, r.runLength = binary.AppendVarint(r.encoded, 2*r.runLength+1), 0
	}
}

// moveToEvent replaces the empty extra data at offset of buffer with the IDs, if there are any.
func (r *rowIDRuns) moveToEvent(buffer []byte, offset int) []byte {
	if r.endRun(); len(r.encoded) > 0 {
		buffer = slices.Replace(buffer, offset, offset+2, appendExtraData(nil, formatRowIDRuns, r.encoded)...)
		*r = rowIDRuns{encoded: r.encoded[:0]}
	}
	return buffer
}

// RowIDs iterates over the hidden IDs that a cluster has logged for the rows of an event. A copy continues independently.
type RowIDs struct {
	encoded           []byte
	lastID, runLength uint64
}

// RowIDs returns an iterator before the event's first row.
func (e *RowsEvent) RowIDs() RowIDs {
	header := []byte{0, byte(len(e.extraData) - 1), formatFirstRowID}
	if content, found := bytes.CutPrefix(e.extraData, header); found && len(content) == 8 {
		return RowIDs{lastID: binary.LittleEndian.Uint64(content) - 1, runLength: math.MaxUint64}
	}
	if header[2] = formatRowIDRuns; bytes.HasPrefix(e.extraData, header) {
		return RowIDs{encoded: e.extraData[extraDataHeaderSize:]}
	}
	return RowIDs{}
}

// Next returns the ID of the next row, or 0 if it was not logged.
func (r *RowIDs) Next() uint64 {
	if r.runLength == 0 {
		code, size := binary.Varint(r.encoded)
		if size <= 0 {
			return 0
		}
		if r.encoded = r.encoded[size:]; code%2 == 0 {
			r.lastID += uint64(code / 2)
			return r.lastID
		}
		r.runLength = uint64(code / 2)
	}
	r.runLength--
	r.lastID++
	return r.lastID
}
