package wire

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"

	"github.com/go-mysql-org/go-mysql/mysql"
)

const unsignedParameterFlag = 0x80

// Parameters holds the state of a prepared statement's parameters between commands.
type Parameters struct {
	Count int
	// types has two bytes for each parameter. A client sends them only when they change.
	types    []byte
	longData map[int][]byte
}

// AppendLongData adds the data of COM_STMT_SEND_LONG_DATA to a parameter.
func (p *Parameters) AppendLongData(index int, data []byte) {
	if p.longData == nil {
		p.longData = map[int][]byte{}
	}
	p.longData[index] = append(p.longData[index], data...)
}

// ResetLongData discards the long data and returns its size.
func (p *Parameters) ResetLongData() (size int) {
	for _, data := range p.longData {
		size += len(data)
	}
	p.longData = nil
	return size
}

// Decode decodes the arguments of COM_STMT_EXECUTE that follow the statement id into values in text form. The values
// do not alias arguments. The cursor flags are skipped.
func (p *Parameters) Decode(arguments []byte) ([]Value, error) {
	decoder := NewDecoder(arguments)
	decoder.ReadBytes(5) // cursor flags and iteration count
	if p.Count == 0 {
		return nil, decoder.Err()
	}
	nullBitmap := decoder.ReadBytes(uint64(p.Count+7) / 8)
	if decoder.ReadUint(1) != 0 {
		p.types = append(p.types[:0], decoder.ReadBytes(2*uint64(p.Count))...)
	}
	if decoder.Err() != nil {
		return nil, newMalformedPacketError()
	}
	values := make([]Value, p.Count)
	text := make([]byte, 0, len(decoder.data)+4*p.Count)
	for index := range values {
		isNull := nullBitmap[index/8]&(1<<(index%8)) != 0
		if len(p.types) == 0 { // A client may omit the types while all parameters are NULL.
			if isNull {
				continue
			}
			return nil, newMalformedPacketError()
		}
		fieldType, unsigned := p.types[2*index], p.types[2*index+1]&unsignedParameterFlag != 0
		if data, ok := p.longData[index]; ok {
			values[index] = NewValue(getStringType(fieldType), data)
		} else if !isNull && fieldType != mysql.MYSQL_TYPE_NULL {
			start := len(text)
			var valueType Type
			text, valueType = appendParameterText(text, &decoder, fieldType, unsigned)
			values[index] = NewValue(valueType, text[start:len(text):len(text)])
		}
	}
	return values, decoder.Err()
}

func getStringType(fieldType byte) Type {
	switch fieldType {
	case mysql.MYSQL_TYPE_TINY_BLOB, mysql.MYSQL_TYPE_MEDIUM_BLOB, mysql.MYSQL_TYPE_LONG_BLOB, mysql.MYSQL_TYPE_BLOB, mysql.MYSQL_TYPE_BIT, mysql.MYSQL_TYPE_GEOMETRY:
		return TypeVarBinary
	case mysql.MYSQL_TYPE_DECIMAL, mysql.MYSQL_TYPE_NEWDECIMAL:
		return TypeDecimal
	}
	return TypeVarChar
}

func appendParameterText(text []byte, decoder *Decoder, fieldType byte, unsigned bool) ([]byte, Type) {
	var size uint64
	switch fieldType {
	case mysql.MYSQL_TYPE_TINY:
		size = 1
	case mysql.MYSQL_TYPE_SHORT, mysql.MYSQL_TYPE_YEAR:
		size = 2
	case mysql.MYSQL_TYPE_LONG, mysql.MYSQL_TYPE_INT24:
		size = 4
	case mysql.MYSQL_TYPE_LONGLONG:
		size = 8
	case mysql.MYSQL_TYPE_FLOAT:
		return strconv.AppendFloat(text, float64(math.Float32frombits(uint32(decoder.ReadUint(4)))), 'g', -1, 64), TypeFloat64
	case mysql.MYSQL_TYPE_DOUBLE:
		return strconv.AppendFloat(text, math.Float64frombits(decoder.ReadUint(8)), 'g', -1, 64), TypeFloat64
	case mysql.MYSQL_TYPE_DATE:
		fields := NewDecoder(decoder.ReadString())
		return appendDate(text, &fields), TypeDate
	case mysql.MYSQL_TYPE_DATETIME, mysql.MYSQL_TYPE_TIMESTAMP:
		fields := NewDecoder(decoder.ReadString())
		return appendZoneOffset(appendClock(append(appendDate(text, &fields), ' '), &fields, 0), &fields), TypeDateTime
	case mysql.MYSQL_TYPE_TIME:
		fields := NewDecoder(decoder.ReadString())
		if fields.ReadUint(1) != 0 {
			text = append(text, '-')
		}
		return appendClock(text, &fields, fields.ReadUint(4)), TypeTime
	default:
		return append(text, decoder.ReadString()...), getStringType(fieldType)
	}
	value := decoder.ReadUint(size)
	if unsigned {
		return strconv.AppendUint(text, value, 10), TypeUint64
	}
	return strconv.AppendInt(text, int64(value<<(64-8*size))>>(64-8*size), 10), TypeInt64
}

// appendDate and appendClock rely on a Decoder returning zero for the trailing fields that a client omits.
func appendDate(text []byte, fields *Decoder) []byte {
	return fmt.Appendf(text, "%04d-%02d-%02d", fields.ReadUint(2), fields.ReadUint(1), fields.ReadUint(1))
}

func appendClock(text []byte, fields *Decoder, dayCount uint64) []byte {
	text = fmt.Appendf(text, "%02d:%02d:%02d", 24*dayCount+fields.ReadUint(1), fields.ReadUint(1), fields.ReadUint(1))
	if microseconds := fields.ReadUint(4); microseconds != 0 {
		text = fmt.Appendf(text, ".%06d", microseconds)
	}
	return text
}

// appendZoneOffset appends the offset in minutes that ends the 13-byte form of a DATETIME, if fields has one.
func appendZoneOffset(text []byte, fields *Decoder) []byte {
	encoded := fields.ReadRemaining()
	if len(encoded) < 2 {
		return text
	}
	sign, minuteCount := '+', int(int16(binary.LittleEndian.Uint16(encoded)))
	if minuteCount < 0 {
		sign, minuteCount = '-', -minuteCount
	}
	return fmt.Appendf(text, "%c%02d:%02d", sign, minuteCount/60, minuteCount%60)
}
