package binlog

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/transload/transload/internal/mysql/gtid"
)

const (
	formatVersion          = 4
	serverVersionSize      = 50
	checksumAlgorithmCRC32 = 1

	// The MySQL release whose events are written. Changing it changes the content of files.
	serverVersion       = "8.4.0-transload"
	serverVersionNumber = 80400
)

// postHeaderSizes holds the size of the fixed fields of event types 1 to 42.
var postHeaderSizes = [EventTaggedGTID + 1]byte{
	EventQuery: 13, EventRotate: 8, 9: 4, 11: 4, EventFormatDescription: 2 + serverVersionSize + 4 + 1 + byte(EventTaggedGTID),
	EventBeginLoadQuery: 4, 18: 26, EventTableMap: 8, EventWriteRowsV1: 8, EventUpdateRowsV1: 8, EventDeleteRowsV1: 8,
	EventIncident: 2, EventWriteRows: 10, EventUpdateRows: 10, EventDeleteRows: 10, EventGTID: 42, EventAnonymousGTID: 42,
	36: 18, EventViewChange: 52, EventPartialUpdateRows: 10, EventTransactionPayload: 40,
}

// startEvent appends a header. The caller appends the body and then calls endEvent.
func startEvent(dst []byte, header Header) []byte {
	dst = append(binary.LittleEndian.AppendUint32(dst, header.Timestamp), byte(header.Type))
	dst = binary.LittleEndian.AppendUint32(dst, header.ServerID)
	dst = binary.LittleEndian.AppendUint32(dst, header.Size)
	dst = binary.LittleEndian.AppendUint32(dst, header.NextPosition)
	return binary.LittleEndian.AppendUint16(dst, header.Flags)
}

// endEvent appends room for the checksum of the event at dst[start:] and stores its size.
func endEvent(dst []byte, start int) []byte {
	dst = append(dst, 0, 0, 0, 0)
	binary.LittleEndian.PutUint32(dst[start+9:], uint32(len(dst)-start))
	return dst
}

// sealEvent stores the position and the checksum of a whole event.
func sealEvent(event []byte, nextPosition uint32) {
	end := len(event) - ChecksumSize
	binary.LittleEndian.PutUint32(event[13:], nextPosition)
	binary.LittleEndian.PutUint32(event[end:], crc32.ChecksumIEEE(event[:end]))
}

// sealEvents seals consecutive events, the first of which is at position in its file.
func sealEvents(events []byte, position int64) {
	for len(events) > 0 {
		size := ParseHeader(events).Size
		position += int64(size)
		sealEvent(events[:size], uint32(position))
		events = events[size:]
	}
}

// Encoder writes events with CRC-32 checksums. Its output depends only on its
// arguments, so every node derives the same bytes. It is not safe for concurrent use.
type Encoder struct {
	serverID uint32
	tables   map[uint32]*encodedTable
	pending  pendingTransaction
	// afterImageHashes has the results of hashImage for the open rows event.
	afterImageHashes map[uint64]bool
}

// NewEncoder returns an encoder of events that originate at serverID.
func NewEncoder(serverID uint32) *Encoder {
	return &Encoder{serverID: serverID, tables: map[uint32]*encodedTable{}, afterImageHashes: map[uint64]bool{}}
}

// EncodeFileHeader returns the start of a file: the magic number, the format
// description, and the GTIDs of all earlier files. It has no timestamp, because
// nodes create the same file at different times.
func (e *Encoder) EncodeFileHeader(previous gtid.Set) []byte {
	header := Header{Type: EventFormatDescription, ServerID: e.serverID}
	dst := appendUint(startEvent([]byte(FileMagic), header), formatVersion, 2)
	dst = append(append(dst, serverVersion...), make([]byte, serverVersionSize-len(serverVersion))...)
	// The creation time is 0: any other value tells a replica that the source restarted.
	dst = append(appendUint(dst, 0, 4), HeaderSize)
	dst = endEvent(append(append(dst, postHeaderSizes[1:]...), checksumAlgorithmCRC32), len(FileMagic))

	start := len(dst)
	header.Type, header.Flags = EventPreviousGTIDs, flagIgnorable
	dst = endEvent(previous.AppendBinary(startEvent(dst, header)), start)
	sealEvents(dst[len(FileMagic):], int64(len(FileMagic)))
	return dst
}

// EncodeRotate returns the event that ends a file at position and names the next file.
func (e *Encoder) EncodeRotate(position int64, rotateTime time.Time, nextFileName string) []byte {
	event := startEvent(nil, Header{Timestamp: uint32(rotateTime.Unix()), Type: EventRotate, ServerID: e.serverID})
	event = endEvent(append(appendUint(event, uint64(len(FileMagic)), 8), nextFileName...), 0)
	sealEvents(event, position)
	return event
}

// EncodeArtificialRotate returns the event that tells a replica where the following events come from.
func EncodeArtificialRotate(serverID uint32, fileName string, position int64, hasChecksum bool) []byte {
	event := startEvent(nil, Header{Type: EventRotate, ServerID: serverID, Flags: flagArtificial})
	event = endEvent(append(appendUint(event, uint64(position), 8), fileName...), 0)
	if !hasChecksum {
		event = event[:len(event)-ChecksumSize]
		binary.LittleEndian.PutUint32(event[9:], uint32(len(event)))
		return event
	}
	sealEvent(event, 0)
	return event
}

// EncodeHeartbeat returns a heartbeat. position must be the end of the last event that was sent or
// skipped in fileName: a replica closes a stream whose heartbeat disagrees with its own position.
func EncodeHeartbeat(serverID uint32, fileName string, position int64) []byte {
	event := endEvent(append(startEvent(nil, Header{Type: EventHeartbeat, ServerID: serverID}), fileName...), 0)
	sealEvent(event, uint32(position))
	return event
}

// ClearPosition marks a whole event as one that does not advance the replica's position.
func ClearPosition(event []byte) { sealEvent(event, 0) }
