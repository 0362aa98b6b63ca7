// Package convert changes the type of a value as MySQL's ALTER TABLE does. Where it cannot be sure of
// MySQL's result it fails with error 1235.
package convert

import (
	"slices"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/sqlerror"
)

// Mode holds the session settings that affect conversion.
type Mode struct {
	// Strict makes a lossy conversion fail instead of storing the closest value.
	Strict                                      bool
	NoZeroDate, NoZeroInDate, AllowInvalidDates bool
	TruncatesFractionalSeconds                  bool
	// TimeZone is the zone of TIMESTAMP values. If it is nil, conversions that need it are refused.
	TimeZone *time.Location
}

// loss says why a result differs from its input. A positive value is MySQL's error number.
type loss int

const (
	lossNone        loss = 0
	lossUnsupported loss = -1
	lossOutOfRange  loss = sqlerror.OutOfRange
	lossTruncated   loss = sqlerror.DataTruncated
	lossInvalid     loss = sqlerror.IncorrectValue
	lossIncorrect   loss = sqlerror.IncorrectColumnValue
	lossTooLong     loss = sqlerror.DataTooLong
	lossInvalidJSON loss = sqlerror.InvalidJSONText
)

// AppendValue appends value, which is not NULL and has the type from, as a value of column to.
// rowNumber appears in errors.
func AppendValue(dst []byte, to *catalog.Column, from *catalog.Type, value rowcodec.Value, mode *Mode, rowNumber int64) (rowcodec.Value, error) {
	if err := rowcodec.Validate(from, value); err != nil {
		return nil, err
	}
	result, cause := converter{to: &to.Type, from: from, Mode: mode}.convert(dst, value)
	if cause == lossNone || (result != nil && !mode.Strict && cause != lossUnsupported) {
		return result, nil
	}
	text, _ := rowcodec.AppendText(nil, from, value)
	switch number := uint16(cause); {
	case cause == lossUnsupported || (!mode.Strict && cause != lossInvalidJSON):
		return nil, sqlerror.NewUnsupported("converting the value %.64q of column %s from %s to %s", text, to.Name, from.Name(), to.Type.Name())
	case cause == lossOutOfRange:
		return nil, sqlerror.New(number, "Out of range value for column '%s' at row %d", to.Name, rowNumber)
	case cause == lossTruncated:
		return nil, sqlerror.New(number, "Data truncated for column '%s' at row %d", to.Name, rowNumber)
	case cause == lossTooLong:
		return nil, sqlerror.New(number, "Data too long for column '%s' at row %d", to.Name, rowNumber)
	case cause == lossInvalidJSON:
		return nil, sqlerror.New(number, "Invalid JSON text in value for column '%s' at row %d", to.Name, rowNumber)
	default:
		return nil, sqlerror.New(number, "Incorrect %s value: %.64q for column '%s' at row %d", to.Type.Name(), text, to.Name, rowNumber)
	}
}

// converter's methods return the closest value with the loss, or nil if that value is not known.
type converter struct {
	to, from *catalog.Type
	*Mode
}

func (c converter) convert(dst []byte, value rowcodec.Value) ([]byte, loss) {
	switch kind := c.to.Kind; {
	case KeepsBytes(c.to, c.from):
		return rowcodec.AppendString(dst, c.to, value), lossNone
	case c.from.Kind == catalog.KindGeometry, c.from.Kind == catalog.KindVector:
		return nil, lossUnsupported
	case kind.IsString():
		return c.convertToString(dst, value)
	case kind == catalog.KindJSON:
		return c.convertToJSON(dst, value)
	case c.from.Kind == catalog.KindJSON:
		return nil, lossUnsupported
	case kind.IsNumeric(), kind == catalog.KindBit, kind == catalog.KindYear:
		return c.convertToNumber(dst, value)
	case kind == catalog.KindTime:
		return c.convertToTime(dst, value)
	case kind.IsTemporal():
		return c.convertToDateTime(dst, value)
	case kind.HasLabels():
		return c.convertToLabels(dst, value)
	default:
		return nil, lossUnsupported
	}
}

// KeepsBytes reports whether every value of type from is, with the same bytes, its own conversion to
// type to. Changing a column in that way rewrites no row.
func KeepsBytes(to, from *catalog.Type) bool {
	switch kind := to.Kind; {
	case kind.IsString() && from.Kind.IsString():
		return keepsStringBytes(to, from)
	case kind != from.Kind || to.Unsigned != from.Unsigned:
		return false
	case kind.HasLabels():
		return to.FixedSize() == from.FixedSize() && len(to.Labels) >= len(from.Labels) && slices.Equal(to.Labels[:len(from.Labels)], from.Labels)
	case kind == catalog.KindGeometry:
		return to.Name() == from.Name() || to.Name() == "geometry"
	case kind.IsInteger():
		return true
	default:
		return to.Length == from.Length && to.Precision == from.Precision && to.Scale == from.Scale
	}
}

func keepsStringBytes(to, from *catalog.Type) bool {
	toCharset, fromCharset := to.Collation.CharsetName(), from.Collation.CharsetName()
	if toCharset != fromCharset && (toCharset != "utf8mb4" || fromCharset != "utf8mb3") {
		return false
	}
	switch to.Kind {
	case catalog.KindChar:
		return from.Kind == catalog.KindChar && to.Length >= from.Length
	case catalog.KindBinary:
		return from.Kind == catalog.KindBinary && to.Length == from.Length
	case catalog.KindText, catalog.KindBlob:
		return to.Length >= from.MaxSize()
	default:
		return to.Length >= from.Length
	}
}

// KeepsKeys reports whether KeepsBytes holds and the index keys stay the same as well.
func KeepsKeys(to, from *catalog.Type) bool {
	return KeepsBytes(to, from) && (to.Collation == from.Collation || !to.Kind.IsText())
}
