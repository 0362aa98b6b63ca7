package convert

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/rowcodec/scalar"
)

// The patterns cover the unambiguous forms among the many that MySQL accepts.
var (
	dateTimePatterns = []*regexp.Regexp{
		regexp.MustCompile(`^(\d{4})[-/](\d\d?)[-/](\d\d?)(?:[ T](\d\d?):(\d\d?)(?::(\d\d?)(?:\.(\d{0,6}))?)?)?$`),
		regexp.MustCompile(`^([1-9]\d{3}|0000)(\d\d)(\d\d)(?:(\d\d)(\d\d)(\d\d)(?:\.(\d{0,6}))?)?$`),
	}
	timePatterns = []*regexp.Regexp{
		regexp.MustCompile(`^(-?)(\d{1,3}):(\d\d?)(?::(\d\d?)(?:\.(\d{0,6}))?)?$`),
		regexp.MustCompile(`^(-?)(\d{0,3}?)(\d{0,2}?)(\d{1,2})(?:\.(\d{0,6}))?$`),
	}
)

// matchFields returns the submatches of the first pattern that matches, with the last one, the
// fraction of a second, in microseconds.
func matchFields(patterns []*regexp.Regexp, text string) []int {
	for _, pattern := range patterns {
		if match := pattern.FindStringSubmatch(text); match != nil {
			match[len(match)-1] = (match[len(match)-1] + "000000")[:6]
			fields := make([]int, len(match)-1)
			for i := range fields {
				fields[i], _ = strconv.Atoi(match[i+1])
			}
			return fields
		}
	}
	return nil
}

// decodeDateTime returns a value of a date type in the session's time zone.
func (c converter) decodeDateTime(value rowcodec.Value) (d scalar.DateTime, isKnown bool) {
	d = rowcodec.DecodeDateTime(c.from, value)
	if c.from.Kind != catalog.KindTimestamp || d.IsZero() {
		return d, true
	}
	if c.TimeZone == nil {
		return d, false
	}
	return scalar.NewDateTime(d.ToTime(time.UTC).In(c.TimeZone)), true
}

func (c converter) readDateTime(value rowcodec.Value) (scalar.DateTime, loss) {
	switch kind := c.from.Kind; {
	case kind == catalog.KindTimestamp && c.to.Kind == kind:
		return rowcodec.DecodeDateTime(c.from, value), lossNone
	case kind.IsTemporal() && kind != catalog.KindTime:
		if d, isKnown := c.decodeDateTime(value); isKnown {
			return d, lossNone
		}
	case kind.IsString(), kind.IsInteger(), kind == catalog.KindDecimal:
		text, _ := c.formatSourceAsUTF8(value)
		if f := matchFields(dateTimePatterns, text); f != nil {
			d := scalar.DateTime{Year: f[0], Month: f[1], Day: f[2], Hour: f[3], Minute: f[4], Second: f[5], Microsecond: f[6]}
			if !d.IsInRange() {
				return scalar.DateTime{}, lossInvalid
			}
			return d, lossNone
		}
		if text == "0" && !kind.IsString() {
			return scalar.DateTime{}, lossNone
		}
		if !strings.ContainsAny(text, "0123456789") {
			return scalar.DateTime{}, lossInvalid
		}
	}
	return scalar.DateTime{}, lossUnsupported
}

func (c converter) convertToDateTime(dst []byte, value rowcodec.Value) ([]byte, loss) {
	d, cause := c.readDateTime(value)
	hasZeroField := d.Month == 0 || d.Day == 0
	switch {
	case cause != lossNone:
		return rowcodec.AppendZero(dst, c.to), cause
	case d.IsZero() && !c.NoZeroDate:
		return rowcodec.AppendZero(dst, c.to), lossNone
	case d.IsValidDate():
	case d.IsZero(), c.to.Kind == catalog.KindTimestamp, hasZeroField && c.NoZeroInDate, !hasZeroField && !c.AllowInvalidDates:
		return rowcodec.AppendZero(dst, c.to), lossInvalid
	}
	if fraction := c.roundFraction(time.Duration(d.Microsecond) * time.Microsecond); fraction < time.Second {
		d.Microsecond = int(fraction / time.Microsecond)
	} else if d.Microsecond = 0; d.IsValidDate() && d.Year > 0 && d.Year < 9999 {
		d = scalar.NewDateTime(d.ToTime(time.UTC).Add(time.Second))
	} else {
		return nil, lossUnsupported
	}
	if c.to.Kind == catalog.KindTimestamp {
		if c.from.Kind != catalog.KindTimestamp {
			if d, cause = c.convertToUTC(d); cause != lossNone {
				return nil, cause
			}
		}
		if !rowcodec.CanHoldDateTime(c.to, d) {
			return rowcodec.AppendZero(dst, c.to), lossInvalid
		}
	}
	return rowcodec.AppendDateTime(dst, c.to, d), cause
}

// convertToUTC takes the earlier instant of a local time that occurs twice, as MySQL does.
func (c converter) convertToUTC(d scalar.DateTime) (scalar.DateTime, loss) {
	if c.TimeZone == nil {
		return d, lossUnsupported
	}
	nominal := d.ToTime(time.UTC)
	for _, shift := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := nominal.Add(shift).In(c.TimeZone).Zone()
		if instant := nominal.Add(-time.Duration(offset) * time.Second); scalar.NewDateTime(instant.In(c.TimeZone)) == d {
			return scalar.NewDateTime(instant), lossNone
		}
	}
	return d, lossInvalid
}

func (c converter) roundFraction(duration time.Duration) time.Duration {
	if c.TruncatesFractionalSeconds {
		return duration.Truncate(rowcodec.GetScaleUnit(c.to.Scale))
	}
	return duration.Round(rowcodec.GetScaleUnit(c.to.Scale))
}

func (c converter) convertToTime(dst []byte, value rowcodec.Value) ([]byte, loss) {
	var duration time.Duration
	switch kind := c.from.Kind; {
	case kind == catalog.KindTime:
		duration = rowcodec.DecodeTime(value)
	case kind.IsTemporal():
		d, isKnown := c.decodeDateTime(value)
		if !isKnown || (d.Month == 0 && d.Day != 0) {
			return nil, lossUnsupported
		}
		duration = scalar.NewDuration(d.Hour, d.Minute, d.Second, d.Microsecond)
	case kind.IsString(), kind.IsInteger(), kind == catalog.KindDecimal:
		text, _ := c.formatSourceAsUTF8(value)
		f := matchFields(timePatterns, text)
		if f == nil || f[2] > 59 || f[3] > 59 {
			return nil, lossUnsupported
		}
		if duration = scalar.NewDuration(f[1], f[2], f[3], f[4]); text[0] == '-' {
			duration = -duration
		}
	default:
		return nil, lossUnsupported
	}
	if duration = c.roundFraction(duration); duration.Abs() > scalar.MaxTime {
		return nil, lossUnsupported
	}
	return rowcodec.AppendTime(dst, c.to, duration), lossNone
}
