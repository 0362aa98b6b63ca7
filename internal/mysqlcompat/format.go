package mysqlcompat

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/rowcodec/binaryjson"
	"github.com/transload/transload/internal/rowcodec/scalar"
)

// appendText appends the string that a value, which is not NULL, has in a string context. t may be nil.
func appendText(ctx context.Context, dst []byte, value any, t sql.Type) ([]byte, error) {
	switch value := value.(type) {
	case string:
		return append(dst, value...), nil
	case []byte:
		return append(dst, value...), nil
	case *apd.Decimal:
		return appendDecimal(dst, value, t), nil
	case float64:
		return scalar.AppendDouble(dst, value), nil
	case float32:
		return scalar.AppendFloat(dst, value), nil
	case time.Time:
		if isDateType(t) {
			return newDateTime(value).AppendDateText(dst), nil
		}
		if dateTimeType, ok := t.(sql.DatetimeType); ok {
			return newDateTime(value).AppendDateTimeText(dst, dateTimeType.Precision()), nil
		}
		return newDateTime(value).AppendDateTimeText(dst, getNeededScale(time.Duration(value.Nanosecond()))), nil
	case types.Timespan:
		return scalar.AppendTimeText(dst, value.AsTimeDuration(), getNeededScale(value.AsTimeDuration())), nil
	case sql.JSONWrapper:
		encoded, err := EncodeJSON(ctx, value)
		if err != nil {
			return nil, err
		}
		return binaryjson.AppendText(dst, encoded)
	case types.GeometryValue:
		return append(dst, value.Serialize()...), nil
	}
	number, ok := asInteger(value)
	if !ok {
		return nil, fmt.Errorf("format value: unexpected Go type %T for SQL type %v", value, t)
	}
	switch t := t.(type) {
	case sql.EnumType:
		label, _ := t.At(int(number.bits))
		return append(dst, label...), nil
	case sql.SetType:
		labels, err := t.BitsToString(number.bits)
		return append(dst, labels...), err
	case types.BitType:
		for shift := (int(t.NumberOfBits()) - 1) / 8 * 8; shift >= 0; shift -= 8 {
			dst = append(dst, byte(number.bits>>shift))
		}
		return dst, nil
	case types.YearType_:
		return fmt.Appendf(dst, "%04d", number.bits), nil
	}
	return number.appendText(dst), nil
}

// ToText returns the string that a value, which is not NULL, has in a string context.
func ToText(ctx context.Context, value any, t sql.Type) (string, error) {
	text, err := appendText(ctx, nil, value, t)
	return string(text), err
}

func getNeededScale(duration time.Duration) int {
	if duration%time.Second == 0 {
		return 0
	}
	return maxTemporalScale
}

func appendDecimal(dst []byte, value *apd.Decimal, t sql.Type) []byte {
	if value.Negative && value.IsZero() {
		value = new(apd.Decimal).Abs(value)
	}
	if t, ok := t.(sql.DecimalType); ok && t != types.InternalDecimalType && value.Exponent > -int32(t.Scale()) {
		var scaled apd.Decimal
		if _, err := decimalContext.Quantize(&scaled, value, -int32(t.Scale())); err == nil {
			return scaled.Append(dst, 'f')
		}
	}
	return value.Append(dst, 'f')
}

// AppendResultValue appends a value that is not NULL as the text protocol sends it. origin is the type of the table column
// that the value comes from unchanged, or nil.
func AppendResultValue(ctx *sql.Context, dst []byte, value any, t sql.Type, origin *catalog.Type) ([]byte, error) {
	state := GetState(ctx)
	if origin != nil && (origin.ZeroFill || origin.Kind == catalog.KindTime || origin.Kind != catalog.KindDecimal && origin.Precision != 0) {
		cell, _, err := convertForColumn(ctx, nil, origin, value, t)
		if err != nil {
			return nil, err
		}
		return state.AppendResultCell(dst, origin, cell)
	}
	start := len(dst)
	dst, err := appendText(ctx, dst, value, t)
	if err != nil || state.ResultCollation == catalog.CollationDefault || classify(t) != classString || isBinaryType(t) {
		return dst, err
	}
	target := state.ResultCollation
	if collated, ok := t.(sql.TypeWithCollation); ok && target == catalog.CollationBinary && catalog.Collation(collated.Collation()).IsSupported() {
		target = catalog.Collation(collated.Collation())
	}
	return transcodeSuffix(dst, start, target, catalog.CollationDefault), nil
}

func isBinaryType(t sql.Type) bool {
	return sqltypes.IsBinary(t.Type()) || t.Type() == sqltypes.Geometry
}

// AppendResultCell appends a stored cell that is not NULL as the text protocol sends it.
func (s *State) AppendResultCell(dst []byte, t *catalog.Type, cell rowcodec.Value) ([]byte, error) {
	if t.Kind == catalog.KindTimestamp && s.Location != time.UTC {
		return s.decodeDateTime(t, cell).AppendDateTimeText(dst, t.Scale), nil
	}
	start := len(dst)
	dst, err := rowcodec.AppendText(dst, t, cell)
	if err != nil || t.Collation == 0 {
		return dst, err
	}
	return transcodeSuffix(dst, start, s.ResultCollation, t.Collation), nil
}

func needsTranscoding(to, from catalog.Collation) bool {
	return to != from && to != catalog.CollationBinary && from != catalog.CollationBinary && (to != catalog.CollationDefault || !isUTF8(from))
}

// transcodeSuffix converts buffer[start:] between two character sets.
func transcodeSuffix(buffer []byte, start int, to, from catalog.Collation) []byte {
	if !needsTranscoding(to, from) {
		return buffer
	}
	buffer, _ = rowcodec.Transcode(buffer[:start], to, from, slices.Clone(buffer[start:]))
	return buffer
}
