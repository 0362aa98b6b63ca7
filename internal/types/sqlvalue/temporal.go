package sqlvalue

import (
	"math"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/decimal"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
)

// GetNow returns the start of the statement in the session's time zone.
func (c *Context) GetNow() Fields {
	c.HasReadClock = true
	return scalar.NewDateTime(c.Now.In(c.TimeZone))
}

// GetTimeOfDay returns the time since midnight.
func GetTimeOfDay(f Fields) Time {
	return scalar.NewDuration(f.Hour, f.Minute, f.Second, f.Microsecond)
}

// GetDate returns f at midnight.
func GetDate(f Fields) Fields { return Fields{Year: f.Year, Month: f.Month, Day: f.Day} }

// GetDayNumber returns the value of TO_DAYS. Days beyond the end of a month continue in the next one.
func GetDayNumber(f Fields) int {
	if f.Year == 0 && f.Month == 0 {
		return 0
	}
	year, days := f.Year, 365*f.Year+31*(f.Month-1)+f.Day
	if f.Month <= 2 {
		year--
	} else {
		days -= (f.Month*4 + 23) / 10
	}
	return days + year/4 - (year/100+1)*3/4
}

// The range of day numbers that convert to dates, and the day number of 1970-01-01.
const (
	MinDayNumber  = 366
	MaxDayNumber  = 3652424
	unixDayNumber = 719528
	// MicrosecondsPerDay is the length of a calendar day.
	MicrosecondsPerDay = 24 * 3600 * 1000000
)

// GetMicroseconds returns the microseconds since day 0.
func GetMicroseconds(f Fields) int64 {
	return int64(GetDayNumber(f))*MicrosecondsPerDay + GetTimeOfDay(f).Microseconds()
}

// ConvertMicroseconds is the inverse of GetMicroseconds. As in MySQL, year 0 gives the zero date.
func ConvertMicroseconds(microseconds int64) (f Fields, isInRange bool) {
	dayNumber := microseconds / MicrosecondsPerDay
	if microseconds < 0 || dayNumber > MaxDayNumber {
		return Fields{}, false
	}
	f = scalar.NewDateTime(time.UnixMicro(microseconds - unixDayNumber*MicrosecondsPerDay).UTC())
	if dayNumber < MinDayNumber {
		f.Year, f.Month, f.Day = 0, 0, 0
	}
	return f, true
}

// RoundTime reduces a time to scale fractional digits, by rounding or truncating as sql_mode says.
func (c *Context) RoundTime(duration Time, scale int) Time {
	unit := rowcodec.GetScaleUnit(min(scale, MaxTemporalScale))
	if c.Mode.TimeTruncateFractional {
		return duration.Truncate(unit)
	}
	return duration.Round(unit)
}

// RoundDateTime is like RoundTime. It fails if a carry has no valid date to go to.
func (c *Context) RoundDateTime(f Fields, scale int) (rounded Fields, isValid bool) {
	return setFraction(f, c.RoundTime(Time(f.Microsecond)*time.Microsecond, scale))
}

func setFraction(f Fields, fraction Time) (result Fields, isValid bool) {
	if f.Microsecond = int((fraction % time.Second).Microseconds()); fraction < time.Second {
		return f, true
	}
	if !f.IsValidDate() {
		return f, false
	}
	if result, isValid = ConvertMicroseconds(GetMicroseconds(f) + 1000000); !isValid {
		return f, false
	}
	return result, true
}

// ClampTime limits a result to the range of TIME, with a warning.
func (c *Context) ClampTime(duration Time) Time {
	clamped := min(max(duration, -scalar.MaxTime), scalar.MaxTime)
	if clamped != duration {
		c.WarnTruncated("time", string(scalar.AppendTimeText(nil, duration, 0)))
	}
	return clamped
}

// GetDateRules returns the rules of sql_mode, under which dates are stored and cast.
func (c *Context) GetDateRules() DateRules {
	return DateRules{c.Mode.NoZeroDate, c.Mode.NoZeroInDate, c.Mode.AllowInvalidDates}
}

func (c *Context) splitNumber(v Value) splitNumber {
	switch datum := v.GetExactDatum().(type) {
	case float64:
		whole, fraction := math.Modf(math.Abs(datum))
		nanoseconds := min(int(math.RoundToEven(fraction*1e9)), 1e9-1)
		return splitNumber{datum < 0 && (whole > 0 || nanoseconds > 0), uint64(min(whole, 1<<63)), nanoseconds}
	case Decimal:
		magnitude := datum.Abs()
		whole, _ := RoundToInteger(magnitude.Truncate(0), true)
		nanoseconds, _ := magnitude.Sub(magnitude.Truncate(0)).Mul(decimal.New(1, 9)).Int64()
		return splitNumber{datum.Sign() < 0 && (whole.Bits > 0 || nanoseconds > 0), whole.Bits, int(nanoseconds)}
	default:
		integer := c.ToInteger(v)
		return splitNumber{integer.IsNegative(), integer.GetMagnitude(), 0}
	}
}

// readTemporal converts v without reporting problems. Ambiguous input is a time if prefersTime.
func (c *Context) readTemporal(v Value, prefersTime bool, rules DateRules) (result parsedTemporal) {
	switch datum := v.GetExactDatum().(type) {
	case DateTime:
		result.Temporal = Temporal{Fields: datum.Fields(), HasDate: true, HasTime: v.Type.Kind != catalog.KindDate, Scale: v.Type.Scale}
		result.problem = rules.check(result.Fields)
		result.isValid = result.problem == problemNone
		return result
	case Time:
		if v.Type.ReadsDateFromText && !prefersTime {
			c.Reject("a TIME from a subquery as a date; CAST it inside the subquery")
		}
		return parsedTemporal{Temporal: Temporal{Duration: datum, HasTime: true, Scale: v.Type.Scale}, isValid: true}
	case *JSON:
		return c.readTemporal(c.getJSONTemporal(datum), prefersTime, rules)
	case nil:
		return result
	}
	switch isText := v.Type.Class() == ClassString; {
	case isText && prefersTime:
		result = parseTime(c.ToUTF8(v))
	case isText:
		result, _ = parseDateTime(c.ToUTF8(v), rules)
	case prefersTime:
		result = convertNumberToTime(c.splitNumber(v))
		result.Scale = min(v.Type.Scale, MaxTemporalScale)
	default:
		result = convertNumberToDateTime(c.splitNumber(v), rules)
		result.Scale = min(v.Type.Scale, MaxTemporalScale)
	}
	day := result.Day
	if c.finishTemporal(&result); prefersTime && result.roundsUp && result.Day != day {
		c.Reject("the time of a date that rounds up to midnight")
	}
	return result
}

// finishTemporal applies the seventh fractional digit and the time zone offset.
func (c *Context) finishTemporal(p *parsedTemporal) {
	switch {
	case !p.isValid || !p.roundsUp || c.Mode.TimeTruncateFractional:
	case p.HasDate:
		if p.Fields, p.isValid = setFraction(p.Fields, Time(p.Microsecond+1)*time.Microsecond); !p.isValid {
			p.problem = problemOutOfRange
		}
	case p.Duration < 0:
		p.Duration = max(p.Duration-time.Microsecond, -scalar.MaxTime)
	default:
		p.Duration = min(p.Duration+time.Microsecond, scalar.MaxTime)
	}
	if p.isValid && p.zone != nil {
		if p.isValid = p.IsValidDate(); p.isValid {
			instant := ConvertToZone(p.ToTime(p.zone), c.TimeZone)
			shifted := scalar.NewDateTime(instant)
			p.Fields, p.isShifted, p.zone = shifted, shifted != p.Fields, time.FixedZone(instant.Zone())
		}
		if p.isValid = p.isValid && p.Year >= 0 && p.Year <= 9999; !p.isValid {
			p.problem = problemOutOfRange
		}
	}
}

// addToday turns a time into a date with a time, counted from the start of the current day.
func (c *Context) addToday(t *Temporal) {
	if !t.HasDate {
		t.Fields, _ = ConvertMicroseconds(GetMicroseconds(GetDate(c.GetNow())) + t.Duration.Microseconds())
		t.HasDate = true
	}
}

// adviseDeprecatedForm warns of valid text that has other delimiters than the standard ones.
func (c *Context) adviseDeprecatedForm(v Value, hasDate bool) {
	text, _ := v.Datum.(string)
	if strings.TrimSpace(text) != text || hasDate && strings.Contains(text, "  ") {
		c.Advise(4096, "A delimiter in datetime value '%.128s' at row %d is superfluous and is deprecated. Please remove.", text, max(c.RowNumber, 1))
	} else if date, _, _ := strings.Cut(text, " "); hasDate && len(date) <= len("YYYY-MM-DD") && strings.ContainsAny(date, "/.:_,") {
		c.Advise(sqlerror.WarningDeprecatedDatetimeDelimiter, "A delimiter in datetime value '%.128s' at row %d is deprecated. Prefer the standard '-'.", text, max(c.RowNumber, 1))
	}
}

// getDateSource returns the integer that v starts with if its type has ReadsDateFromInteger, the digits of its rounded date if that
// has HasRoundedDate, and otherwise v.
func (c *Context) getDateSource(v Value) Value {
	if text, isText := v.Datum.(string); isText && v.Type.HasRoundedDate {
		if date, err := time.Parse(time.DateTime, text); err == nil {
			if !c.Mode.TimeTruncateFractional {
				if v.Type.RoundsWithoutCarry && date.Round(time.Second).Minute() != date.Minute() {
					c.Reject("a date from NULLIF of the computed value '%s'; use IF", text)
				}
				date = date.Round(time.Second)
			}
			return Value{v.Type, date.Format("20060102150405")}
		}
	}
	if _, isText := v.Datum.(string); !isText || !v.Type.ReadsDateFromInteger {
		return v
	}
	var number Integer
	if !c.Try(func(dryRun *Context) { number = dryRun.ToInteger(v) }) && (!v.Type.IsQuietAsDouble || v.Type.HasMixedSources) {
		c.ToInteger(v) // This reports the warning or error.
	}
	return Value{TypeSigned, number.Datum()}
}

// ToDateTime converts v as the argument of a function that expects a date. Invalid input gives a
// warning. rules add to those of sql_mode that apply to v.
func (c *Context) ToDateTime(v Value, rules DateRules) (result Temporal, isValid bool) {
	v = c.getDateSource(v)
	if v.Type.Class() == ClassDateTime {
		rules.AllowInvalidDates = true
	} else if rules.AllowInvalidDates = c.Mode.AllowInvalidDates; v.Type.Class() == ClassString {
		rules.NoZeroDate = rules.NoZeroDate || c.Mode.NoZeroDate
	}
	parsed := c.readTemporal(v, false, rules)
	switch {
	case parsed.problem != problemNone && v.Type.Class() == ClassDateTime && !v.Type.IsColumn && c.IsStrict:
		c.Reject("a computed zero date as the argument of a date function in a statement that changes data")
	case parsed.problem != problemNone && v.Type.MaySkipZeroDate:
		c.Reject("a zero date from COALESCE or IFNULL as the argument of this date function")
	case parsed.problem == problemNone || v.Type.Class() == ClassDateTime:
		c.adviseDeprecatedForm(v, true)
	case !parsed.isValid:
		c.WarnInvalidDate(v)
	case parsed.HasTime:
		c.WarnTruncated("datetime", c.ToUTF8(v))
	default:
		c.WarnTruncated("date", c.ToUTF8(v))
	}
	c.addToday(&parsed.Temporal)
	return parsed.Temporal, parsed.isValid
}

// ToTemporal converts v as the argument of a function that expects a time, but keeps a date that v has.
func (c *Context) ToTemporal(v Value) (result Temporal, isValid bool) {
	v = c.getDateSource(v)
	parsed := c.readTemporal(v, true, DateRules{AllowInvalidDates: true})
	if parsed.problem != problemNone || !parsed.isValid && v.Type.Class() == ClassString && !v.IsNull() {
		c.WarnTruncated("time", c.ToUTF8(v))
	}
	return parsed.Temporal, parsed.isValid
}

// ToTime converts v to a TIME. Invalid input gives a warning.
func (c *Context) ToTime(v Value) (duration Time, isValid bool) {
	result, isValid := c.ToTemporal(v.GetUnconverted())
	if result.HasDate {
		return GetTimeOfDay(result.Fields), isValid
	}
	return result.Duration, isValid
}

// ParseTemporal returns text as a date or time if it is wholly one.
func (c *Context) ParseTemporal(text Value, prefersTime bool, rules DateRules) (result Temporal, isValid bool) {
	parsed := c.readTemporal(text, prefersTime, rules)
	return parsed.Temporal, parsed.isValid && parsed.problem == problemNone
}

// ParseJSONTemporal is ParseTemporal for JSON_VALUE, which returns the type kind. It ignores a seventh fractional digit and does not apply an offset.
func (c *Context) ParseJSONTemporal(text string, kind catalog.Kind) (result Temporal, hasOffset, isValid bool) {
	parsed, isDelimitedDate := parseDateTime(text, c.GetDateRules())
	switch kind {
	case catalog.KindTime:
		parsed = parseTime(text)
		isValid = parsed.HasDate || strings.Contains(text, ":")
	case catalog.KindDate:
		isValid = !strings.HasSuffix(text, "T")
	default:
		isValid = !isDelimitedDate // That includes ISO 8601 with T.
	}
	return parsed.Temporal, parsed.zone != nil, isValid && parsed.isValid && parsed.problem == problemNone
}
