// Package binlog reads and writes MySQL's row-based binary log, format version 4.
//
// Reading has two stages. A Reader frames events, verifies checksums and
// assembles transactions; it is sequential and does not look at rows.
// RowsDecoders then decode the rows, in parallel if the caller chooses.
// Input that is not understood is an error: no change is ever skipped.
//
// An Encoder writes the events that a MySQL replica expects from its source.
package binlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// EventType is the type code in an event's header.
type EventType uint8

// The event types that this package reads or writes.
const (
	EventQuery              EventType = 2
	EventStop               EventType = 3
	EventRotate             EventType = 4
	EventIntegerVariable    EventType = 5
	EventAppendBlock        EventType = 9
	EventDeleteFile         EventType = 11
	EventRandomSeed         EventType = 13
	EventUserVariable       EventType = 14
	EventFormatDescription  EventType = 15
	EventXID                EventType = 16
	EventBeginLoadQuery     EventType = 17
	EventExecuteLoadQuery   EventType = 18
	EventTableMap           EventType = 19
	EventWriteRowsV1        EventType = 23
	EventUpdateRowsV1       EventType = 24
	EventDeleteRowsV1       EventType = 25
	EventIncident           EventType = 26
	EventHeartbeat          EventType = 27
	EventRowsQuery          EventType = 29
	EventWriteRows          EventType = 30
	EventUpdateRows         EventType = 31
	EventDeleteRows         EventType = 32
	EventGTID               EventType = 33
	EventAnonymousGTID      EventType = 34
	EventPreviousGTIDs      EventType = 35
	EventViewChange         EventType = 37
	EventXAPrepare          EventType = 38
	EventPartialUpdateRows  EventType = 39
	EventTransactionPayload EventType = 40
	EventHeartbeatV2        EventType = 41
	EventTaggedGTID         EventType = 42
)

const (
	// FileMagic starts every binlog file.
	FileMagic = "\xfebin"
	// HeaderSize is the size of an event's header in bytes.
	HeaderSize = 19
	// ChecksumSize is the size of the CRC-32 that ends an event.
	ChecksumSize = 4
	// MaxEventSize is MySQL's largest packet, plus room for an event's own fields.
	MaxEventSize = 1<<30 + 1<<16
)

// Header flags.
const (
	flagFileInUse   = 0x01
	flagSuppressUse = 0x08
	flagArtificial  = 0x20
	flagIgnorable   = 0x80
)

var (
	// ErrCorrupt is wrapped by errors about malformed input.
	ErrCorrupt = errors.New("corrupt binlog event")
	// ErrUnsupported is wrapped by errors about well-formed input that cannot be applied exactly.
	ErrUnsupported = errors.New("unsupported binlog event")
	// ErrSchemaMismatch is wrapped by errors about a table map that differs from the catalog's table.
	ErrSchemaMismatch = errors.New("table differs from the source")
)

func newCorruptError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
}

func newUnsupportedError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrUnsupported, fmt.Sprintf(format, arguments...))
}

// Header is the part that all events share.
type Header struct {
	Timestamp    uint32 // seconds since the Unix epoch
	Type         EventType
	ServerID     uint32
	Size         uint32 // includes the header and the checksum
	NextPosition uint32 // file offset of the event's end, modulo 2^32
	Flags        uint16
}

// ParseHeader parses the first HeaderSize bytes of event, which must exist.
func ParseHeader(event []byte) Header {
	return Header{
		Timestamp:    binary.LittleEndian.Uint32(event),
		Type:         EventType(event[4]),
		ServerID:     binary.LittleEndian.Uint32(event[5:]),
		Size:         binary.LittleEndian.Uint32(event[9:]),
		NextPosition: binary.LittleEndian.Uint32(event[13:]),
		Flags:        binary.LittleEndian.Uint16(event[17:]),
	}
}

// VerifyChecksum verifies an event that ends with a checksum, and returns its body.
func VerifyChecksum(event []byte) (body []byte, err error) {
	end := len(event) - ChecksumSize
	if end < HeaderSize {
		return nil, newCorruptError("size %d is below the minimum of %d", len(event), HeaderSize+ChecksumSize)
	}
	expected, actual := binary.LittleEndian.Uint32(event[end:]), crc32.ChecksumIEEE(event[:end])
	if expected != actual {
		return nil, newChecksumError(ParseHeader(event), expected, actual)
	}
	return event[HeaderSize:end], nil
}

func newChecksumError(header Header, expected, actual uint32) error {
	return newCorruptError("checksum of the event of type %d that ends at position %d: expected %08x, actual %08x",
		header.Type, header.NextPosition, expected, actual)
}

// ReadVerifiedEvent reads an event of at most maxSize bytes into event, which it resizes, and verifies its checksum.
func ReadVerifiedEvent(input *bufio.Reader, event *[]byte, maxSize int64) (header Header, body []byte, err error) {
	prefix, err := input.Peek(HeaderSize)
	if err != nil {
		return header, nil, err
	}
	if header = ParseHeader(prefix); int64(header.Size) > maxSize {
		return header, nil, io.ErrUnexpectedEOF
	}
	*event = slices.Grow((*event)[:0], int(header.Size))[:header.Size]
	if _, err = io.ReadFull(input, *event); err == nil {
		body, err = VerifyChecksum(*event)
	}
	return header, body, err
}
