package sqlvalue

import (
	"math"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/types/scalar"
)

// ParseTimeZone parses a value of time_zone, ignoring case. SYSTEM is UTC, so that all nodes agree whatever their hosts use.
func ParseTimeZone(name string) (zone *time.Location, isValid bool) {
	if strings.EqualFold(name, "SYSTEM") || strings.EqualFold(name, "UTC") || name == "+00:00" {
		return time.UTC, true
	}
	if countSign(name) > 0 {
		return ParseZoneOffset(name, false)
	}
	if loadZone := getZoneLoaders()[strings.TrimPrefix(strings.ToLower(name), "posix/")]; loadZone != nil {
		if zone, err := loadZone(); err == nil {
			return zone, true
		}
	}
	return time.UTC, false
}

// ConvertToZone is instant.In(zone) under MySQL's zone tables, which have no transition after the last 32-bit second in 2038.
func ConvertToZone(instant time.Time, zone *time.Location) time.Time {
	if instant.Unix() > math.MaxInt32 {
		zone = getFinalZone(zone)
	}
	return instant.In(zone)
}

func getFinalZone(zone *time.Location) *time.Location {
	return time.FixedZone(time.Unix(math.MaxInt32, 0).In(zone).Zone())
}

// ConvertToInstant interprets a calendar date in zone as MySQL does: a repeated local time is its
// first occurrence, and a skipped one is the end of the gap.
func ConvertToInstant(f Fields, zone *time.Location) (instant time.Time, isSkipped bool) {
	if instant = f.ToTime(zone); instant.Unix() > math.MaxInt32 {
		return f.ToTime(getFinalZone(zone)), false
	}
	if actual := scalar.NewDateTime(instant); actual != f {
		start, end := instant.ZoneBounds()
		if actual.Pack() < f.Pack() {
			start = end
		}
		return start.Add(Time(f.Microsecond) * time.Microsecond), true
	}
	return getFirstOccurrence(instant), false
}

// getFirstOccurrence returns the earliest instant that has the local time of instant.
func getFirstOccurrence(instant time.Time) time.Time {
	if start, _ := instant.ZoneBounds(); !start.IsZero() {
		_, offset := instant.Zone()
		_, previousOffset := start.Add(-time.Second).Zone()
		if earlier := instant.Add(Time(offset-previousOffset) * time.Second); earlier.Before(start) {
			return earlier
		}
	}
	return instant
}

// These bits of a DateTime are above those of the microseconds.
const (
	// secondOccurrence marks a stored TIMESTAMP whose local time had already occurred before the clocks were set back. MySQL sorts a column,
	// looks it up in an index and computes UNIX_TIMESTAMP by its instant. Operators and other functions take only the local time.
	secondOccurrence DateTime = 1 << 23
	// sortsByLocalTime makes a sort ignore secondOccurrence.
	sortsByLocalTime DateTime = 1 << 22
	instantBits               = secondOccurrence | sortsByLocalTime
)

// CopiesInstants reports whether a TIMESTAMP column keeps its instant in another column or a temporary table. Otherwise MySQL
// validates the copy, for which it converts the value to local time and back.
func (s *Settings) CopiesInstants() bool {
	return s.LegacyTimestampDefaults || !s.Mode.NoZeroDate && !s.Mode.NoZeroInDate && !s.Mode.AllowInvalidDates
}

// IsTimestampColumn reports whether the values of t may identify an instant that their local time does not.
func (t *Type) IsTimestampColumn() bool { return t.IsColumn && t.Kind == catalog.KindTimestamp }

// DiscardInstant returns datum, with a TIMESTAMP reduced to its local time.
func DiscardInstant(datum Datum) Datum {
	if date, isDate := datum.(DateTime); isDate && date&secondOccurrence != 0 {
		return date &^ instantBits
	}
	return datum
}

// MarkSortedByLocalTime is like DiscardInstant, but affects only the order of datum.
func MarkSortedByLocalTime(datum Datum) Datum {
	if date, isDate := datum.(DateTime); isDate && date&secondOccurrence != 0 {
		return date | sortsByLocalTime
	}
	return datum
}

// loadTimestamp converts a stored TIMESTAMP from UTC to the session's time zone.
func (c *Context) loadTimestamp(stored Fields) DateTime {
	instant := stored.ToTime(time.UTC).In(c.TimeZone)
	local := NewDateTime(scalar.NewDateTime(instant))
	if getFirstOccurrence(instant).Before(instant) {
		return local | secondOccurrence
	}
	return local
}

// GetZone returns a time zone in which ConvertToInstant gives the instant of v: the session's, unless v is a second occurrence.
func (c *Context) GetZone(v Value) *time.Location {
	date, _ := v.Datum.(DateTime)
	if date&secondOccurrence == 0 || !v.Type.IsTimestampColumn() {
		return c.TimeZone
	}
	first, _ := ConvertToInstant(date.Fields(), c.TimeZone)
	_, transition := first.ZoneBounds()
	return time.FixedZone(transition.Zone())
}

// AppendSortKey is like AppendKey, but orders a TIMESTAMP column by its instant.
func (c *Context) AppendSortKey(dst []byte, v Value) []byte {
	if date, _ := v.Datum.(DateTime); date != 0 && c.TimeZone != time.UTC && v.Type.IsTimestampColumn() {
		if date&sortsByLocalTime != 0 {
			v.Datum = DiscardInstant(date)
		}
		instant, _ := ConvertToInstant(date.Fields(), c.GetZone(v))
		return appendSignedKey(dst, instant.UnixMicro())
	}
	return c.AppendKey(dst, v)
}

// IsUTC reports whether zone has the offset 0 at every instant of a TIMESTAMP.
func IsUTC(zone *time.Location) bool {
	epoch := time.Unix(0, 0).In(zone)
	_, offset := epoch.Zone()
	_, end := epoch.ZoneBounds()
	return offset == 0 && end.IsZero()
}
