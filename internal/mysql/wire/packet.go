// Package wire encodes and decodes the server side of the MySQL client protocol. It holds no session state.
package wire

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
)

const (
	headerSize = 4
	// maxFragmentSize is the largest payload of one frame. A packet of this size or more continues in the next frame.
	maxFragmentSize = 1<<24 - 1
	readBufferSize  = 8 << 10
	// flushThreshold is the buffered size at which a result is sent although it is incomplete.
	flushThreshold = 32 << 10
	// maxRetainedSize is the largest buffer that an idle connection keeps.
	maxRetainedSize = 128 << 10
)

// ErrPacketTooLarge means that a packet exceeds the reader's limit. The stream cannot continue.
var ErrPacketTooLarge = errors.New("packet exceeds the size limit")

// Reader reads packets.
type Reader struct {
	source *bufio.Reader
	// Sequence is the sequence number of the last frame.
	Sequence uint8
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader {
	return &Reader{source: bufio.NewReaderSize(source, readBufferSize)}
}

// Read returns the raw bytes after the last packet, for a TLS handshake that has already been buffered.
func (r *Reader) Read(destination []byte) (int, error) { return r.source.Read(destination) }

// WaitForPacket returns once the header of the next packet has arrived.
func (r *Reader) WaitForPacket() error {
	_, err := r.peekHeader()
	return err
}

func (r *Reader) peekHeader() (size int, err error) {
	header, err := r.source.Peek(headerSize)
	if err != nil {
		return 0, err
	}
	r.Sequence = header[3]
	return int(header[0]) | int(header[1])<<8 | int(header[2])<<16, nil
}

// PeekPacket returns the next payload without consuming it, or nil if that exceeds the read buffer.
func (r *Reader) PeekPacket() ([]byte, error) {
	size, err := r.peekHeader()
	if err != nil || headerSize+size > readBufferSize {
		return nil, err
	}
	frame, err := r.source.Peek(headerSize + size)
	if err != nil {
		return nil, err
	}
	return frame[headerSize:], nil
}

// ReadPacket returns the next payload, which is valid until the next call. A payload above maxSize is refused from its
// header. Memory grows with the bytes that arrive, not with the size that a header claims.
func (r *Reader) ReadPacket(maxSize int) ([]byte, error) { return r.ReadReservedPacket(maxSize, nil) }

// ReadReservedPacket is ReadPacket. It calls reserve, unless nil, with the size of each frame before it allocates memory for that.
func (r *Reader) ReadReservedPacket(maxSize int, reserve func(size int) error) ([]byte, error) {
	var payload []byte
	for {
		size, err := r.peekHeader()
		if err != nil {
			return nil, err
		}
		if len(payload)+size > maxSize {
			return nil, fmt.Errorf("%w of %d bytes", ErrPacketTooLarge, maxSize)
		}
		if payload == nil && headerSize+size <= readBufferSize {
			frame, err := r.source.Peek(headerSize + size)
			if err != nil {
				return nil, err
			}
			_, err = r.source.Discard(len(frame))
			return frame[headerSize:], err
		}
		if reserve != nil {
			if err := reserve(size); err != nil {
				return nil, err
			}
		}
		if _, err := r.source.Discard(headerSize); err != nil {
			return nil, err
		}
		for remaining := size; remaining > 0; {
			start, count := len(payload), min(remaining, max(len(payload), maxRetainedSize))
			payload = slices.Grow(payload, count)[:start+count]
			if _, err := io.ReadFull(r.source, payload[start:]); err != nil {
				return nil, err
			}
			remaining -= count
		}
		if size < maxFragmentSize {
			return payload, nil
		}
	}
}

// PacketWriter receives packets that are encoded directly into its buffer.
type PacketWriter interface {
	// BeginPacket returns the buffer to which the caller appends one payload.
	BeginPacket() []byte
	// EndPacket takes the extended buffer. A packet that is not ended is discarded by the next BeginPacket.
	EndPacket(buffer []byte) error
}

// Writer buffers packets. After a failed write, every later one fails with the same error.
type Writer struct {
	destination io.Writer
	buffer      []byte
	err         error
	// Sequence is the sequence number of the next frame.
	Sequence uint8
}

// NewWriter returns a Writer to destination.
func NewWriter(destination io.Writer) *Writer { return &Writer{destination: destination} }

// BeginPacket implements PacketWriter.
func (w *Writer) BeginPacket() []byte { return append(w.buffer, 0, 0, 0, 0) }

// EndPacket implements PacketWriter. When it returns, the bytes sent so far end at a packet boundary.
func (w *Writer) EndPacket(buffer []byte) error {
	start, isLarge := len(w.buffer), len(buffer) >= flushThreshold
	for {
		size := min(len(buffer)-start-headerSize, maxFragmentSize)
		buffer[start], buffer[start+1], buffer[start+2], buffer[start+3] = byte(size), byte(size>>8), byte(size>>16), w.Sequence
		w.Sequence++
		if size < maxFragmentSize {
			break
		}
		// The next header overwrites the last bytes of the frame just sent.
		w.write(buffer[:start+headerSize+size])
		buffer, start = buffer[start+size:], 0
	}
	w.buffer = buffer
	if isLarge {
		return w.Flush()
	}
	return w.err
}

// WritePacket buffers one payload.
func (w *Writer) WritePacket(payload []byte) error {
	return w.EndPacket(append(w.BeginPacket(), payload...))
}

// Flush sends the buffered packets.
func (w *Writer) Flush() error {
	w.write(w.buffer)
	if w.buffer = w.buffer[:0]; cap(w.buffer) > maxRetainedSize {
		w.buffer = nil
	}
	return w.err
}

func (w *Writer) write(data []byte) {
	if w.err == nil && len(data) > 0 {
		_, w.err = w.destination.Write(data)
	}
}
