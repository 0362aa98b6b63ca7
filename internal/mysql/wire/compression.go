package wire

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// In the compressed protocol, the stream of packets is cut into frames. A header has the frame's size, a sequence number of its own,
// and the size after decompression, which is 0 if the frame is not compressed.
const (
	compressedHeaderSize = 7
	// minCompressedSize is that of MySQL.
	minCompressedSize = 50
	// maxCompressedInputSize bounds the buffer of a connection.
	maxCompressedInputSize = 64 << 10
)

// The options are valid, so there is no error. The fastest level replaces the one that the client has asked for.
var (
	getFrameEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(maxCompressedInputSize))
		return encoder
	})
	frameDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxFragmentSize+1))
		return decoder
	}}
)

// ErrCorruptFrame means that a compressed frame does not decode to the size in its header. The stream cannot continue.
var ErrCorruptFrame = errors.New("a compressed frame is corrupt")

// compressedStream translates between packets and the frames of the protocol with zstd. It decodes a frame only as far as
// it is read, so that the limits on packets also bound its memory.
type compressedStream struct {
	// frame is the unread part of the current frame, and remainingSize is its size after decompression.
	frame         io.LimitedReader
	remainingSize int
	// decoder is nil unless that frame is compressed.
	decoder *zstd.Decoder

	destination io.Writer
	output      []byte
	sequence    uint8
}

// StartCompression returns the replacements of reader and writer after a login with Login.UsesCompression. writer must be flushed.
// A read of the result cannot be repeated after an error.
func StartCompression(reader *Reader, writer *Writer) (*Reader, *Writer) {
	stream := &compressedStream{frame: io.LimitedReader{R: reader}, destination: writer.destination}
	return NewReader(stream), NewWriter(stream)
}

func (s *compressedStream) beginFrame() error {
	var header [compressedHeaderSize]byte
	if _, err := io.ReadFull(s.frame.R, header[:]); err != nil {
		return err
	}
	fields := NewDecoder(header[:])
	s.frame.N, s.sequence, s.remainingSize = int64(fields.ReadUint(3)), uint8(fields.ReadUint(1))+1, int(fields.ReadUint(3))
	if s.remainingSize == 0 {
		s.remainingSize = int(s.frame.N)
		return nil
	}
	s.decoder = frameDecoders.Get().(*zstd.Decoder)
	return s.decoder.Reset(&s.frame)
}

func (s *compressedStream) Read(destination []byte) (size int, err error) {
	for s.remainingSize == 0 {
		if err := s.beginFrame(); err != nil {
			return 0, err
		}
	}
	destination = destination[:min(len(destination), s.remainingSize)]
	if s.decoder == nil {
		size, err = s.frame.Read(destination)
		s.remainingSize -= size
		return size, err
	}
	if size, err = io.ReadFull(s.decoder, destination); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrCorruptFrame, err)
	}
	if s.remainingSize -= size; s.remainingSize > 0 {
		return size, nil
	}
	if _, err := s.decoder.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || s.frame.N > 0 {
		return 0, fmt.Errorf("%w: it continues after the size in its header", ErrCorruptFrame)
	}
	_ = s.decoder.Reset(nil) // This only drops the reference to the connection.
	frameDecoders.Put(s.decoder)
	s.decoder = nil
	return size, nil
}

func (s *compressedStream) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) {
		input, decodedSize := data[writtenSize:min(len(data), writtenSize+maxCompressedInputSize)], 0
		frame := append(s.output[:0], make([]byte, compressedHeaderSize)...)
		if len(input) >= minCompressedSize {
			frame, decodedSize = getFrameEncoder().EncodeAll(input, frame), len(input)
		}
		if len(frame)-compressedHeaderSize >= decodedSize {
			frame, decodedSize = append(frame[:compressedHeaderSize], input...), 0
		}
		size := len(frame) - compressedHeaderSize
		copy(frame, []byte{byte(size), byte(size >> 8), byte(size >> 16), s.sequence, byte(decodedSize), byte(decodedSize >> 8), byte(decodedSize >> 16)})
		s.output, s.sequence = frame, s.sequence+1
		if _, err := s.destination.Write(frame); err != nil {
			return writtenSize, err
		}
		writtenSize += len(input)
	}
	return writtenSize, nil
}
