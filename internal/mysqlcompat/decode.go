package mysqlcompat

import (
	"bytes"
	"context"
	"time"
	"unsafe"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/rowcodec/scalar"
)

// maxInt64Digits is the largest digit count that always fits an int64.
const maxInt64Digits = 18

// Decode returns the value of a stored cell. The value does not alias cell.
func (s *State) Decode(t *catalog.Type, cell rowcodec.Value) (any, error) {
	if cell == nil {
		return nil, nil
	}
	switch t.Kind {
	case catalog.KindTinyInt, catalog.KindSmallInt, catalog.KindMediumInt, catalog.KindInt, catalog.KindBigInt:
		return decodeInteger(t, cell), nil
	case catalog.KindFloat:
		return float32(rowcodec.DecodeFloat(cell)), nil
	case catalog.KindDouble:
		return rowcodec.DecodeFloat(cell), nil
	case catalog.KindDecimal:
		return decodeDecimal(cell, t.Precision, t.Scale)
	case catalog.KindBit, catalog.KindSet:
		return rowcodec.DecodeUint(t, cell), nil
	case catalog.KindEnum:
		return uint16(rowcodec.DecodeUint(t, cell)), nil
	case catalog.KindYear:
		return int16(rowcodec.DecodeUint(t, cell)), nil
	case catalog.KindTime:
		return types.Timespan(rowcodec.DecodeTime(cell).Microseconds()), nil
	case catalog.KindDate, catalog.KindDateTime, catalog.KindTimestamp:
		return newDateTimeValue(s.decodeDateTime(t, cell), t), nil
	case catalog.KindChar, catalog.KindVarChar, catalog.KindText:
		if isUTF8(t.Collation) {
			return string(cell), nil
		}
		text, _ := rowcodec.Transcode(nil, catalog.CollationDefault, t.Collation, cell)
		return string(text), nil
	case catalog.KindJSON:
		return &storedJSON{encoded: bytes.Clone(cell)}, nil
	case catalog.KindGeometry:
		geometry, _, err := types.GeometryType{}.Convert(context.Background(), []byte(cell))
		return geometry, err
	default:
		return bytes.Clone([]byte(cell)), nil
	}
}

func decodeInteger(t *catalog.Type, cell rowcodec.Value) any {
	number := rowcodec.DecodeInt(t, cell)
	switch size := len(cell); {
	case size == 8 && t.Unsigned:
		return uint64(number)
	case size == 8:
		return number
	case size > 2 && t.Unsigned:
		return uint32(number)
	case size > 2:
		return int32(number)
	case size == 2 && t.Unsigned:
		return uint16(number)
	case size == 2:
		return int16(number)
	case t.Unsigned:
		return uint8(number)
	}
	return int8(number)
}

func decodeDecimal(encoded []byte, precision, scale int) (*apd.Decimal, error) {
	var buffer [scalar.MaxDecimalPrecision + 3]byte
	text, err := scalar.AppendDecimalText(buffer[:0], encoded, precision, scale)
	if err != nil {
		return nil, err
	}
	if len(text) > maxInt64Digits {
		decimal, _, err := apd.NewFromString(string(text))
		return decimal, err
	}
	coefficient := int64(0)
	for _, character := range text {
		if isDigit(character) {
			coefficient = coefficient*10 + int64(character-'0')
		}
	}
	if text[0] == '-' {
		coefficient = -coefficient
	}
	return apd.New(coefficient, -int32(scale)), nil
}

// decodeDateTime returns a TIMESTAMP in the session's time zone.
func (s *State) decodeDateTime(t *catalog.Type, cell rowcodec.Value) scalar.DateTime {
	fields := rowcodec.DecodeDateTime(t, cell)
	if t.Kind == catalog.KindTimestamp && s.Location != time.UTC && !fields.IsZero() {
		return scalar.NewDateTime(fields.ToTime(time.UTC).In(s.Location))
	}
	return fields
}

func newDateTimeValue(fields scalar.DateTime, t *catalog.Type) any {
	switch {
	case fields.IsZero():
		return types.ZeroTime
	case fields.IsValidDate():
		return fields.ToTime(time.UTC)
	case t.Kind == catalog.KindDate:
		return string(fields.AppendDateText(nil))
	}
	return string(fields.AppendDateTimeText(nil, t.Scale))
}

// isUTF8 reports whether text in the collation's character set is already valid UTF-8.
func isUTF8(collation catalog.Collation) bool {
	if collation == catalog.CollationDefault {
		return true
	}
	name := collation.CharsetName()
	return name == "utf8mb4" || name == "utf8mb3" || name == "ascii"
}

// viewBytes returns the bytes of text without a copy. They must not be modified.
func viewBytes(text string) []byte {
	if text == "" {
		return []byte{}
	}
	return unsafe.Slice(unsafe.StringData(text), len(text))
}
