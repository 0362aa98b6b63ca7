package binlog

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"strings"

	"github.com/klauspost/compress/zstd"
)

const (
	readBufferSize = 256 << 10
	arenaSize      = 256 << 10
	// maxWindowSize is the window of zstd's highest level, which MySQL allows.
	maxWindowSize = 128 << 20
)

// eventReader frames events, verifies their checksums, and replaces each
// compressed payload by the events inside it.
type eventReader struct {
	input         io.Reader
	hasFormat     bool // a format description was read
	hasChecksum   bool
	serverVersion int // that of the last format description
	isMariaDB     bool

	// Events are read into the start of arena, which is reused unless retain is called.
	arena         []byte
	lastArenaSize int

	payload      *payload // non-nil inside a compressed payload
	decompressor *zstd.Decoder
}

// payload is a compressed transaction that is decompressed while it arrives.
type payload struct {
	header     Header
	compressed io.LimitedReader
	checksum   hash.Hash32
	events     io.LimitedReader
	inputError errorRecorder
}

// errorRecorder lets a failed connection be told apart from invalid compressed data.
type errorRecorder struct {
	input io.Reader
	err   error
}

func (r *errorRecorder) Read(buffer []byte) (int, error) {
	size, err := r.input.Read(buffer)
	if err != nil {
		r.err = convertEOF(err)
	}
	return size, err
}

// readEvent returns the next event without its checksum. The body is valid
// until the next call, unless retain is called first.
func (r *eventReader) readEvent() (Header, []byte, error) {
	if r.payload != nil {
		return r.readPayloadEvent()
	}
	header, err := r.readHeader(r.input)
	if err != nil {
		return Header{}, nil, err
	}
	if header.Type == EventTransactionPayload {
		if err := r.openPayload(header); err != nil {
			return Header{}, nil, err
		}
		return r.readPayloadEvent()
	}
	event, err := r.readRemainder(r.input, header)
	switch {
	case err != nil:
		return Header{}, nil, err
	case header.Type == EventFormatDescription:
		return header, nil, r.parseFormatDescription(event)
	case !r.hasFormat && header.Type != EventRotate && header.Type != EventHeartbeat && header.Type != EventHeartbeatV2:
		return Header{}, nil, newCorruptError("event of type %d precedes the format description", header.Type)
	case r.hasChecksum:
		body, err := VerifyChecksum(event)
		return header, body, err
	default:
		return header, event[HeaderSize:], nil
	}
}

// retain keeps the last event valid for as long as it is referenced.
func (r *eventReader) retain() { r.arena = r.arena[r.lastArenaSize:] }

// readHeader reads a header into the start of the arena.
func (r *eventReader) readHeader(input io.Reader) (Header, error) {
	if len(r.arena) < HeaderSize {
		r.arena = make([]byte, arenaSize)
	}
	if _, err := io.ReadFull(input, r.arena[:HeaderSize]); err != nil {
		return Header{}, err
	}
	header := ParseHeader(r.arena)
	if header.Size < HeaderSize || header.Size > MaxEventSize {
		return Header{}, newCorruptError("size %d is not between %d and %d", header.Size, HeaderSize, MaxEventSize)
	}
	return header, nil
}

// readRemainder returns the whole event whose header readHeader just read.
func (r *eventReader) readRemainder(input io.Reader, header Header) ([]byte, error) {
	size := int(header.Size)
	if size > len(r.arena) && size <= arenaSize/4 {
		r.arena = append(make([]byte, 0, arenaSize), r.arena[:HeaderSize]...)[:arenaSize]
	}
	if size <= len(r.arena) {
		r.lastArenaSize = size
		_, err := io.ReadFull(input, r.arena[HeaderSize:size])
		return r.arena[:size:size], convertEOF(err)
	}
	// The size is not verified yet, so memory grows only as data arrives.
	r.lastArenaSize = 0
	event := r.arena[:HeaderSize]
	for len(event) < size {
		grown := make([]byte, min(size, max(16*len(event), 4*arenaSize)))
		if _, err := io.ReadFull(input, grown[copy(grown, event):]); err != nil {
			return nil, convertEOF(err)
		}
		event = grown
	}
	return event, nil
}

func (r *eventReader) parseFormatDescription(event []byte) error {
	fields := cursor{data: event[HeaderSize:]}
	version := fields.readUint(2)
	serverName := fields.readBytes(serverVersionSize)
	fields.readBytes(4)
	headerSize := fields.readUint(1)
	if fields.isInvalid || len(fields.data) < 1+ChecksumSize {
		return newCorruptError("format description is truncated")
	}
	if version != formatVersion || headerSize != HeaderSize {
		return newUnsupportedError("binlog format %d with header size %d from server %q",
			version, headerSize, bytes.TrimRight(serverName, "\x00"))
	}
	algorithm := event[len(event)-ChecksumSize-1]
	if algorithm > checksumAlgorithmCRC32 {
		return newUnsupportedError("checksum algorithm %d", algorithm)
	}
	r.serverVersion, r.isMariaDB = ParseServerVersion(string(serverName)), bytes.Contains(serverName, []byte("MariaDB"))
	r.hasFormat, r.hasChecksum = true, algorithm == checksumAlgorithmCRC32
	if !r.hasChecksum {
		return nil
	}
	event[17] &^= flagFileInUse // MySQL computes the checksum without this flag.
	_, err := VerifyChecksum(event)
	return err
}

// ParseServerVersion returns version as versioned comments write it, such as 80402.
func ParseServerVersion(version string) int {
	var major, minor, patch int
	// The handshake of MariaDB 10 has this prefix, for replicas that read only one digit.
	version = strings.TrimPrefix(version, "5.5.5-")
	_, _ = fmt.Sscanf(version, "%d.%d.%d", &major, &minor, &patch) // A missing part stays zero.
	return major*10000 + minor*100 + patch
}

// Fields in the header of a compressed payload.
const (
	payloadFieldEnd              = 0
	payloadFieldSize             = 1
	payloadFieldCompression      = 2
	payloadFieldUncompressedSize = 3
	compressionZstd              = 0
	compressionNone              = 255
)

func (r *eventReader) openPayload(header Header) error {
	current := &payload{header: header, checksum: crc32.NewIEEE(), inputError: errorRecorder{input: r.input}}
	current.checksum.Write(r.arena[:HeaderSize])
	current.compressed = io.LimitedReader{R: io.TeeReader(&current.inputError, current.checksum), N: int64(header.Size) - HeaderSize}
	if r.hasChecksum {
		current.compressed.N -= ChecksumSize
	}
	const maxFieldsSize = 128
	input := bufio.NewReaderSize(&current.compressed, maxFieldsSize)
	prefix, _ := input.Peek(maxFieldsSize) // a payload may be shorter
	fields := cursor{data: prefix}
	compression, uncompressedSize := uint64(compressionNone), uint64(0)
	for field := fields.readPackedUint(); field != payloadFieldEnd; field = fields.readPackedUint() {
		// Like MySQL, this ignores the length of a known field, which version 8.0.21 writes as 1 for the three bytes of 251.
		switch length := fields.readPackedUint(); field {
		case payloadFieldSize:
			fields.readPackedUint()
		case payloadFieldCompression:
			compression = fields.readPackedUint()
		case payloadFieldUncompressedSize:
			uncompressedSize = fields.readPackedUint()
		default:
			fields.readBytes(length)
		}
	}
	if err := fields.check("payload header"); err != nil {
		return current.describeError(err)
	}
	_, _ = input.Discard(len(prefix) - len(fields.data)) // cannot fail after Peek
	switch compression {
	case compressionNone:
		current.events = io.LimitedReader{R: input, N: current.compressed.N + int64(input.Buffered())}
	case compressionZstd:
		if err := r.resetDecompressor(input); err != nil {
			return err
		}
		current.events = io.LimitedReader{R: r.decompressor, N: int64(uncompressedSize)}
	default:
		return newUnsupportedError("compression type %d", compression)
	}
	r.payload = current
	return nil
}

func (r *eventReader) resetDecompressor(input io.Reader) (err error) {
	if r.decompressor != nil {
		return r.decompressor.Reset(input)
	}
	// With a concurrency of 1 the decoder starts no goroutine and needs no Close.
	r.decompressor, err = zstd.NewReader(input, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindowSize))
	return err
}

// readPayloadEvent verifies the payload's checksum before it returns the
// payload's last event, which is the one that commits the transaction.
func (r *eventReader) readPayloadEvent() (Header, []byte, error) {
	current := r.payload
	header, err := r.readHeader(&current.events)
	if err != nil {
		return Header{}, nil, current.describeError(err)
	}
	event, err := r.readRemainder(&current.events, header)
	if err != nil {
		return Header{}, nil, current.describeError(err)
	}
	if current.events.N == 0 {
		err = r.closePayload()
	}
	return header, event[HeaderSize:], err
}

func (r *eventReader) closePayload() error {
	current := r.payload
	r.payload = nil
	var trailer [ChecksumSize]byte
	if size, err := io.ReadFull(current.events.R, trailer[:1]); size > 0 || !errors.Is(err, io.EOF) || current.compressed.N > 0 {
		return current.describeError(errors.New("data does not end at the declared size"))
	}
	if !r.hasChecksum {
		return nil
	}
	if _, err := io.ReadFull(r.input, trailer[:]); err != nil {
		return convertEOF(err)
	}
	if expected, actual := binary.LittleEndian.Uint32(trailer[:]), current.checksum.Sum32(); expected != actual {
		return newChecksumError(current.header, expected, actual)
	}
	return nil
}

func (p *payload) describeError(err error) error {
	if p.inputError.err != nil {
		return p.inputError.err
	}
	// The cause is not wrapped: an io.EOF from the decompressor is not the end of the stream.
	return fmt.Errorf("%w: compressed payload that ends at position %d: %s", ErrCorrupt, p.header.NextPosition, err.Error())
}
