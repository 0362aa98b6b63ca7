package wire

import (
	"bytes"
	"encoding/binary"

	"github.com/transload/transload/internal/mysql/sqlerror"
)

// AppendLength appends a length-encoded integer.
func AppendLength(destination []byte, value uint64) []byte {
	switch {
	case value < 251:
		return append(destination, byte(value))
	case value < 1<<16:
		return append(destination, 0xfc, byte(value), byte(value>>8))
	case value < 1<<24:
		return append(destination, 0xfd, byte(value), byte(value>>8), byte(value>>16))
	}
	return binary.LittleEndian.AppendUint64(append(destination, 0xfe), value)
}

// AppendString appends a length-encoded string.
func AppendString[T string | []byte](destination []byte, value T) []byte {
	return append(AppendLength(destination, uint64(len(value))), value...)
}

// Decoder reads the fields of a payload. Past the end it returns zero values, and Err reports it.
type Decoder struct {
	data      []byte
	truncated bool
}

// NewDecoder returns a Decoder of payload. The slices that it returns alias payload.
func NewDecoder(payload []byte) Decoder { return Decoder{data: payload} }

// Err returns error 1835 if a field was incomplete.
func (d *Decoder) Err() error {
	if d.truncated {
		return newMalformedPacketError()
	}
	return nil
}

func newMalformedPacketError() error {
	return sqlerror.New(sqlerror.MalformedPacket, "Malformed communication packet.")
}

// ReadBytes reads count bytes.
func (d *Decoder) ReadBytes(count uint64) []byte {
	if count > uint64(len(d.data)) {
		d.data, d.truncated = nil, true
		return nil
	}
	value := d.data[:count:count]
	d.data = d.data[count:]
	return value
}

// ReadRemaining reads the rest of the payload.
func (d *Decoder) ReadRemaining() []byte { return d.ReadBytes(uint64(len(d.data))) }

// ReadUint reads a little-endian integer of size bytes.
func (d *Decoder) ReadUint(size uint64) (value uint64) {
	for index, current := range d.ReadBytes(size) {
		value |= uint64(current) << (8 * index)
	}
	return value
}

// ReadLength reads a length-encoded integer.
func (d *Decoder) ReadLength() uint64 {
	switch first := d.ReadUint(1); first {
	case 0xfc:
		return d.ReadUint(2)
	case 0xfd:
		return d.ReadUint(3)
	case 0xfe:
		return d.ReadUint(8)
	default:
		return first
	}
}

// ReadString reads a length-encoded string.
func (d *Decoder) ReadString() []byte { return d.ReadBytes(d.ReadLength()) }

// readTerminated reads a string that ends at a NUL byte or at the end of the payload.
func (d *Decoder) readTerminated() string {
	value, rest, _ := bytes.Cut(d.data, []byte{0})
	d.data = rest
	return string(value)
}
