// Package convert changes the type of a stored value as MySQL's ALTER TABLE does. That is the assignment of package
// sqlvalue, with the exceptions in this package. Where it cannot be sure of MySQL's result it fails with error 1235.
package convert

import (
	"cmp"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// Mode holds the session settings that affect conversion. In strict mode, a lossy conversion fails.
type Mode struct {
	sqlvalue.Mode
	// TimeZone is the zone of TIMESTAMP values. If it is nil, conversions that need it are refused.
	TimeZone *time.Location
	// KeepsInstants repeats release 96ea947, in which a TIMESTAMP did not pass through local time in every sql_mode.
	KeepsInstants bool
}

// Converter converts the values of one column. It is not safe for concurrent use.
type Converter struct {
	to         *catalog.Column
	from       *catalog.Type
	source     *sqlvalue.Type
	context    sqlvalue.Context
	keepsBytes bool
	// isSupported is false if every value is refused.
	isSupported   bool
	isZoneUnknown bool
	keepsInstants bool
}

// New returns the converter from the type from to the column to.
func New(to *catalog.Column, from *catalog.Type, mode *Mode) *Converter {
	c := &Converter{to: to, from: from, source: sqlvalue.NewColumnType(from), keepsBytes: KeepsBytes(&to.Type, from), isSupported: isSupported(&to.Type, from)}
	c.context.Settings = sqlvalue.Settings{Mode: mode.Mode, TimeZone: mode.TimeZone, Collation: catalog.CollationDefault}
	c.keepsInstants = mode.KeepsInstants
	c.context.IsStrict, c.context.Mode.PadCharToFullLength = mode.Strict, false
	if from.ZeroFill && from.Kind.IsInteger() || from.Kind == catalog.KindYear && to.Type.Kind.IsString() { // Unlike an assignment from the column, ALTER TABLE keeps the leading zeros.
		c.source = c.source.With(func(t *sqlvalue.Type) { t.IsColumn = false })
	}
	// A TIMESTAMP that stays one passes through local time, in every sql_mode.
	if isFromInstant, isToInstant := from.Kind == catalog.KindTimestamp, to.Type.Kind == catalog.KindTimestamp; isFromInstant && isToInstant {
		c.context.TimeZone = cmp.Or(mode.TimeZone, time.UTC)
		if c.keepsBytes {
			// The zero date of a column that keeps its type stays valid.
			c.keepsBytes, c.context.Mode.NoZeroDate = false, false
		}
	} else if mode.TimeZone == nil {
		c.context.TimeZone, c.isSupported = time.UTC, c.isSupported && !isFromInstant
		c.isZoneUnknown = true
	}
	return c
}

// isSupported reports whether MySQL defines the conversion between two types independently of how it copies the value.
func isSupported(to, from *catalog.Type) bool {
	switch kind := to.Kind; {
	case from.Kind == catalog.KindGeometry, from.Kind == catalog.KindVector, kind == catalog.KindGeometry, kind == catalog.KindVector:
		return false
	case kind.IsString():
		return true
	case kind == catalog.KindJSON:
		return from.Kind.IsText() || from.Kind.IsNumeric() || from.Kind.IsTemporal()
	case kind.HasLabels():
		return from.Kind.IsString() || from.Kind.HasLabels() || from.Kind.IsInteger()
	case kind.IsTemporal():
		// A TIME would get the current date.
		return from.Kind.IsString() || from.Kind.IsInteger() || from.Kind == catalog.KindDecimal ||
			from.Kind.IsTemporal() && (from.Kind != catalog.KindTime || kind == catalog.KindTime)
	case from.Kind.IsTemporal():
		return kind.IsNumeric() && (from.Scale == 0 || kind == catalog.KindDecimal)
	default:
		return from.Kind != catalog.KindJSON && (kind != catalog.KindBit || !from.Kind.IsString())
	}
}

// AppendValue appends the conversion of value, which is not NULL. rowNumber appears in errors.
func (c *Converter) AppendValue(dst []byte, value rowcodec.Value, rowNumber int64) (rowcodec.Value, error) {
	if err := rowcodec.Validate(c.from, value); err != nil {
		return nil, err
	}
	if c.keepsBytes {
		return rowcodec.AppendString(dst, &c.to.Type, value), nil
	}
	c.context.RowNumber = int(rowNumber)
	source := sqlvalue.Value{Type: c.source, Datum: c.context.Load(c.from, value)}
	if !c.keepsInstants {
		source.Datum = sqlvalue.DiscardInstant(source.Datum)
	}
	if c.from.Kind.IsBinary() && c.to.Type.Kind.IsText() && c.to.Type.Collation.CharsetName() == "ascii" && !sqlvalue.IsASCII(string(value)) {
		if !c.context.IsStrict {
			return nil, c.newRejection(value)
		}
		return nil, sqlerror.New(sqlerror.IncorrectColumnValue, "Incorrect string value: %+.32q for column '%s' at row %d", value, c.to.Name, rowNumber)
	}
	if !c.isSupported || c.needsUnknownZone(source) || c.isLooselyDefined(source) {
		return nil, c.newRejection(value)
	}
	result := c.context.Store(dst, c.to, c.adapt(source))
	err := c.context.Err()
	if c.context.IsStrict {
		err = c.adaptError(source, value, err)
	}
	return result, err
}

// StoreDefault converts the literal of a DEFAULT clause, which is an assignment and not a table copy.
func (c *Converter) StoreDefault(value rowcodec.Value) (rowcodec.Value, error) {
	source := sqlvalue.Value{Type: c.source, Datum: c.context.Load(c.from, value)}
	if c.needsUnknownZone(source) {
		return nil, c.newRejection(value)
	}
	result := c.context.Store(nil, c.to, source)
	return result, c.context.Err()
}

// needsUnknownZone reports whether the result depends on a time zone that Mode lacks. Only the zero date is the same
// TIMESTAMP in every zone, and only an offset makes other text depend on the zone.
func (c *Converter) needsUnknownZone(v sqlvalue.Value) bool {
	if !c.isZoneUnknown || !c.to.Type.Kind.IsTemporal() {
		return false
	}
	text := c.context.ToUTF8(v)
	return c.to.Type.Kind == catalog.KindTimestamp && strings.ContainsAny(text, "123456789") || strings.Count(text, ":") > 2
}

func (c *Converter) newRejection(value rowcodec.Value) error {
	text, _ := rowcodec.AppendText(nil, c.from, value)
	return sqlerror.NewUnsupported("converting the value %.64q of column %s from %s to %s", text, c.to.Name, c.from.Name(), c.to.Type.Name())
}
