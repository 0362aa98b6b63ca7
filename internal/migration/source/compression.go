package source

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"

	"github.com/go-mysql-org/go-mysql/mysql"
	"github.com/klauspost/compress/zstd"
)

// Compression says whether snapshots and the stream use MySQL's zstd protocol compression.
type Compression string

// The modes.
const (
	// CompressionAuto compresses if the link limits the transfer.
	CompressionAuto Compression = ""
	CompressionZstd Compression = "zstd"
	CompressionNone Compression = "none"
)

// selectCompression reports whether a bulk transfer should be compressed. isFaster decides that in CompressionAuto.
func selectCompression(ctx context.Context, config Config, isFaster bool) (bool, error) {
	if config.Compression == CompressionNone || (config.Compression == CompressionAuto && !isFaster) {
		return false, nil
	}
	conn, err := Connect(ctx, config)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	// MySQL 8.0.17 has no such variable. Transload 89daf07a lists zstd without offering it, which dial handles.
	rows, err := conn.Query(ctx, "SHOW GLOBAL VARIABLES LIKE 'protocol_compression_algorithms'")
	return len(rows) > 0 && strings.Contains(rows[0][1], "zstd"), err
}

// frameDecoder is safe for concurrent use. The options are valid, so there is no error.
var frameDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))

const frameHeaderSize = 7

// compressedSocket translates between packets and the frames of the compressed protocol. The client
// library can do so too, but it creates a decoder for every frame.
type compressedSocket struct {
	net.Conn
	input             *bufio.Reader
	frame, decoded    []byte
	undeliveredOffset int
}

func (c *Conn) isCompressed() bool {
	_, isCompressed := c.client.Conn.Conn.(*compressedSocket)
	return isCompressed
}

func newCompressedSocket(socket net.Conn) *compressedSocket {
	return &compressedSocket{Conn: socket, input: bufio.NewReaderSize(socket, readBufferSize)}
}

// Write sends one command, in a frame that is not compressed.
func (s *compressedSocket) Write(packet []byte) (int, error) {
	if len(packet) > mysql.MaxPayloadLen {
		return 0, fmt.Errorf("a command of %d bytes exceeds the limit of %d on a compressed connection", len(packet), mysql.MaxPayloadLen)
	}
	header := [frameHeaderSize]byte{byte(len(packet)), byte(len(packet) >> 8), byte(len(packet) >> 16)}
	if _, err := s.Conn.Write(slices.Concat(header[:], packet)); err != nil {
		return 0, err
	}
	return len(packet), nil
}

// Read waits only for its first byte.
func (s *compressedSocket) Read(buffer []byte) (size int, err error) {
	for size < len(buffer) && err == nil {
		switch {
		case s.undeliveredOffset < len(s.decoded):
			copiedSize := copy(buffer[size:], s.decoded[s.undeliveredOffset:])
			size, s.undeliveredOffset = size+copiedSize, s.undeliveredOffset+copiedSize
		case size > 0 && !s.hasBufferedFrame():
			return size, nil
		default:
			err = s.readFrame()
		}
	}
	return size, err
}

func (s *compressedSocket) hasBufferedFrame() bool {
	header, _ := s.input.Peek(min(frameHeaderSize, s.input.Buffered()))
	return len(header) == frameHeaderSize && s.input.Buffered() >= frameHeaderSize+int(mysql.FixedLengthInt(header[:3]))
}

func (s *compressedSocket) readFrame() error {
	s.decoded, s.undeliveredOffset = s.decoded[:0], 0
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(s.input, header[:]); err != nil {
		return err
	}
	frameSize, decodedSize := int(mysql.FixedLengthInt(header[:3])), int(mysql.FixedLengthInt(header[4:]))
	s.frame = slices.Grow(s.frame[:0], frameSize)[:frameSize]
	if _, err := io.ReadFull(s.input, s.frame); err != nil {
		return err
	}
	if decodedSize == 0 {
		s.frame, s.decoded = s.decoded, s.frame
		return nil
	}
	decoded, err := frameDecoder.DecodeAll(s.frame, slices.Grow(s.decoded, decodedSize))
	if err != nil || len(decoded) != decodedSize {
		return fmt.Errorf("%w: a compressed frame does not decode to its size of %d bytes", mysql.ErrBadConn, decodedSize)
	}
	s.decoded = decoded
	return nil
}
