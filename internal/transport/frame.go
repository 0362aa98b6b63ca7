package transport

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/transload/transload/internal/base/diskfile"
)

const (
	// FrameHeaderSize covers a frame's payload size u32 and CRC-32C u32.
	FrameHeaderSize = 8
	// maximumJSONSize bounds a JSON frame from an authenticated peer. It holds the largest log entry, of 64 MiB, in base64.
	maximumJSONSize = 96 << 20
)

// SealFrame fills in the header of frame, whose payload starts at FrameHeaderSize.
func SealFrame(frame []byte) {
	payload := frame[FrameHeaderSize:]
	binary.LittleEndian.PutUint32(frame, uint32(len(payload)))
	binary.LittleEndian.PutUint32(frame[4:], diskfile.UpdateChecksum(0, payload))
}

// ReadFrame returns the next payload, in buffer if that is large enough.
func ReadFrame(reader io.Reader, buffer []byte, maximumSize int) ([]byte, error) {
	var header [FrameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint32(header[:]))
	if size > maximumSize {
		return nil, fmt.Errorf("frame size %d exceeds the maximum %d", size, maximumSize)
	}
	payload := slices.Grow(buffer[:0], size)[:size]
	if _, err := io.ReadFull(reader, payload); err != nil {
		return nil, err
	}
	return verifyPayload(header[:], payload)
}

// ReadBufferedFrame is ReadFrame for a frame that fits in the buffer of reader. After a read error it has consumed
// nothing. The payload is valid until the next read.
func ReadBufferedFrame(reader *bufio.Reader) ([]byte, error) {
	frame, err := reader.Peek(FrameHeaderSize)
	if err == nil {
		frame, err = reader.Peek(FrameHeaderSize + int(binary.LittleEndian.Uint32(frame)))
	}
	if err != nil {
		return nil, err
	}
	_, _ = reader.Discard(len(frame)) // The bytes are buffered.
	return verifyPayload(frame, frame[FrameHeaderSize:])
}

func verifyPayload(header, payload []byte) ([]byte, error) {
	if binary.LittleEndian.Uint32(header[4:]) != diskfile.UpdateChecksum(0, payload) {
		return nil, errors.New("frame checksum mismatch")
	}
	return payload, nil
}

// WriteJSON writes value as one frame.
func WriteJSON[T any](writer io.Writer, value T) error {
	payload, err := json.Marshal(value)
	if err != nil {
		return err
	}
	frame := append(make([]byte, FrameHeaderSize, FrameHeaderSize+len(payload)), payload...)
	SealFrame(frame)
	_, err = writer.Write(frame)
	return err
}

// ReadJSON reads a frame that WriteJSON wrote.
func ReadJSON[T any](reader io.Reader) (T, error) { return readBoundedJSON[T](reader, maximumJSONSize) }

func readBoundedJSON[T any](reader io.Reader, maximumSize int) (T, error) {
	var value T
	payload, err := ReadFrame(reader, nil, maximumSize)
	if err != nil {
		return value, err
	}
	err = json.Unmarshal(payload, &value)
	return value, err
}
