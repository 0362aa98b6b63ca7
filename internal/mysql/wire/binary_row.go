package wire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
)

// nullBitmapOffset is the bit of the first column in the NULL bitmap of a binary row.
const nullBitmapOffset = 2

func appendBinaryRow(payload []byte, fields []*Field, row []Value) (_ []byte, err error) {
	bitmapStart := len(payload) + 1
	payload = append(payload, make([]byte, 1+(len(row)+nullBitmapOffset+7)/8)...)
	for index, value := range row {
		if value.IsNull() {
			payload[bitmapStart+(index+nullBitmapOffset)/8] |= 1 << ((index + nullBitmapOffset) % 8)
		} else if payload, err = appendBinaryValue(payload, fields[index].Type, value.Text); err != nil {
			return nil, fmt.Errorf("encode column %s of type %d: %w", fields[index].Name, fields[index].Type, err)
		}
	}
	return payload, nil
}

func appendBinaryValue(payload []byte, fieldType Type, text []byte) ([]byte, error) {
	switch fieldType {
	case TypeInt8, TypeUint8:
		return appendBinaryInteger(payload, fieldType, text, 1)
	case TypeInt16, TypeUint16, TypeYear:
		return appendBinaryInteger(payload, fieldType, text, 2)
	case TypeInt24, TypeUint24, TypeInt32, TypeUint32:
		return appendBinaryInteger(payload, fieldType, text, 4)
	case TypeInt64, TypeUint64:
		return appendBinaryInteger(payload, fieldType, text, 8)
	case TypeFloat32:
		value, err := strconv.ParseFloat(string(text), 32)
		return binary.LittleEndian.AppendUint32(payload, math.Float32bits(float32(value))), err
	case TypeFloat64:
		value, err := strconv.ParseFloat(string(text), 64)
		return binary.LittleEndian.AppendUint64(payload, math.Float64bits(value)), err
	case TypeDate, TypeDateTime, TypeTimestamp:
		return appendBinaryDateTime(payload, text), nil
	case TypeTime:
		return appendBinaryTime(payload, text), nil
	}
	return AppendString(payload, text), nil
}

// appendBinaryInteger fails for a value that the column's type cannot hold, since truncation would change it.
func appendBinaryInteger(payload []byte, fieldType Type, text []byte, size int) (_ []byte, err error) {
	var value uint64
	if fieldType.IsSigned() {
		var signed int64
		signed, err = strconv.ParseInt(string(text), 10, 8*size)
		value = uint64(signed)
	} else {
		value, err = strconv.ParseUint(string(text), 10, 8*size)
	}
	return binary.LittleEndian.AppendUint64(payload, value)[:len(payload)+size], err
}

// parseTemporalParts returns the numbers of a date or time in order, and its fraction in microseconds.
func parseTemporalParts(text []byte) (parts [6]uint32, microseconds uint32) {
	whole, fraction, _ := bytes.Cut(text, []byte{'.'})
	index := 0
	for _, current := range whole {
		if current >= '0' && current <= '9' {
			parts[index] = parts[index]*10 + uint32(current-'0')
		} else {
			index = min(index+1, len(parts)-1)
		}
	}
	for ordinal := range 6 {
		if microseconds *= 10; ordinal < len(fraction) {
			microseconds += uint32(fraction[ordinal] - '0')
		}
	}
	return parts, microseconds
}

func appendBinaryDateTime(payload, text []byte) []byte {
	parts, microseconds := parseTemporalParts(text)
	size := 0
	switch {
	case microseconds != 0:
		size = 11
	case parts[3]|parts[4]|parts[5] != 0:
		size = 7
	case parts[0]|parts[1]|parts[2] != 0:
		size = 4
	}
	encoded := binary.LittleEndian.AppendUint16(append(payload, byte(size)), uint16(parts[0]))
	encoded = append(encoded, byte(parts[1]), byte(parts[2]), byte(parts[3]), byte(parts[4]), byte(parts[5]))
	return binary.LittleEndian.AppendUint32(encoded, microseconds)[:len(payload)+1+size]
}

func appendBinaryTime(payload, text []byte) []byte {
	magnitude := bytes.TrimPrefix(text, []byte{'-'})
	parts, microseconds := parseTemporalParts(magnitude)
	size := 0
	switch {
	case microseconds != 0:
		size = 12
	case parts[0]|parts[1]|parts[2] != 0:
		size = 8
	}
	encoded := binary.LittleEndian.AppendUint32(append(payload, byte(size), byte(len(text)-len(magnitude))), parts[0]/24)
	encoded = append(encoded, byte(parts[0]%24), byte(parts[1]), byte(parts[2]))
	return binary.LittleEndian.AppendUint32(encoded, microseconds)[:len(payload)+1+size]
}
