package mysqlcompat

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/rowcodec"
	"github.com/transload/transload/internal/rowcodec/scalar"
)

const maxTemporalScale = 6

// dateTimeInput is a date and time that a client supplied.
type dateTimeInput struct {
	scalar.DateTime
	// location is set if the text had a time zone offset.
	location *time.Location
	// hasSuffix is true if text followed the value.
	hasSuffix bool
}

func newDateTime(instant time.Time) scalar.DateTime {
	if instant.Equal(types.ZeroTime) {
		return scalar.DateTime{}
	}
	return scalar.NewDateTime(instant)
}

// toDateTime interprets a value as a date and time in the session's time zone. The fields are within their ranges, but the
// date may be absent from the calendar.
func toDateTime(ctx *sql.Context, value any, t sql.Type) (dateTimeInput, bool) {
	location := GetState(ctx).Location
	switch value := value.(type) {
	case time.Time:
		return dateTimeInput{DateTime: newDateTime(value)}, true
	case types.Timespan:
		year, month, day := ctx.QueryTime().In(location).Date()
		midnight := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
		return dateTimeInput{DateTime: scalar.NewDateTime(midnight.Add(value.AsTimeDuration()))}, true
	}
	text := getTemporalText(ctx, value, t)
	if classify(t).isNumeric() {
		text = padDateTimeNumber(text)
	}
	input, ok := parseDateTime(text)
	if ok && input.location != nil && input.IsValidDate() {
		input.DateTime = scalar.NewDateTime(input.ToTime(input.location).In(location))
	}
	return input, ok
}

func getTemporalText(ctx context.Context, value any, t sql.Type) string {
	switch value.(type) {
	case float32, float64:
		return strconv.FormatFloat(toDouble(nil, value, t), 'f', -1, 64)
	}
	text, _ := appendText(ctx, nil, value, t)
	if classify(t) == classJSON {
		return strings.Trim(string(text), `"`)
	}
	return strings.TrimSpace(string(text))
}

// padDateTimeNumber restores the leading zeros of a number such as 10203, which is 2001-02-03.
func padDateTimeNumber(text string) string {
	digitCount := skipDigits(text, 0)
	for _, length := range []int{6, 8, 12, 14} {
		if digitCount <= length {
			return strings.Repeat("0", length-digitCount) + text
		}
	}
	return text
}

func isPunctuation(character byte) bool {
	return character > ' ' && character < 0x7f && !isDigit(character) && (character|0x20 < 'a' || character|0x20 > 'z')
}

// parseDateTime accepts MySQL's forms: fields separated by any punctuation, or YY[YY]MMDD[hhmmss].
func parseDateTime(text string) (input dateTimeInput, ok bool) {
	fields := []*int{&input.Year, &input.Month, &input.Day, &input.Hour, &input.Minute, &input.Second}
	yearLength := skipDigits(text, 0)
	isCompact := yearLength > 4 && (yearLength == len(text) || text[yearLength] == '.' || text[yearLength] == 'T')
	if isCompact {
		if yearLength == 8 || yearLength >= 14 {
			yearLength = 4
		} else {
			yearLength = 2
		}
	}
	offset, fieldCount := 0, 0
	for ; fieldCount < len(fields); fieldCount++ {
		start := offset
		for fieldCount > 0 && start < len(text) {
			isTimeStart := fieldCount == 3 && (text[start] == ' ' || text[start] == 'T')
			if !isTimeStart && (isCompact || !isPunctuation(text[start])) {
				break
			}
			start++
		}
		end := skipDigits(text, start)
		if fieldCount == 0 {
			end = yearLength
		} else if isCompact {
			end = min(end, start+2)
		}
		if end == start || end-start > 6 {
			break
		}
		*fields[fieldCount], _ = strconv.Atoi(text[start:end])
		offset = end
	}
	rest := text[offset:]
	if fieldCount == len(fields) {
		input.Microsecond, rest = parseFraction(rest)
		if zone, err := time.Parse("-07:00", rest); err == nil {
			input.location, rest = zone.Location(), ""
		}
	}
	input.hasSuffix = rest != ""
	if yearLength <= 2 && !input.IsZero() {
		input.Year = expandYear(input.Year)
	}
	if input.Microsecond == int(time.Second/time.Microsecond) {
		if input.Microsecond = 0; input.IsValidDate() && input.IsInRange() {
			input.DateTime = scalar.NewDateTime(input.ToTime(time.UTC).Add(time.Second))
		}
	}
	return input, fieldCount >= 3 && input.IsInRange()
}

// expandYear applies MySQL's rule for two-digit years.
func expandYear(year int) int {
	if year < 70 {
		return year + 2000
	}
	return year + 1900
}

// parseFraction reads an optional .digits, rounded to microseconds. The result can be a whole second.
func parseFraction(text string) (microseconds int, rest string) {
	if !strings.HasPrefix(text, ".") {
		return 0, text
	}
	end := skipDigits(text, 1)
	tenths, _ := strconv.Atoi((text[1:end] + "0000000")[:maxTemporalScale+1])
	return (tenths + 5) / 10, text[end:]
}

// toTime interprets a value as a TIME, without limiting its range. It accepts [-][D ]hh:mm[:ss][.f], [[hh]mm]ss[.f] and a
// date with a time.
func toTime(ctx *sql.Context, value any, t sql.Type) (duration time.Duration, syntax numberSyntax) {
	const maxHours, compactDateTimeLength = 1_000_000, 12
	switch value := value.(type) {
	case types.Timespan:
		return value.AsTimeDuration(), numberComplete
	case time.Time:
		return getTimeOfDay(newDateTime(value)), numberComplete
	}
	text := getTemporalText(ctx, value, t)
	if input, ok := parseDateTime(text); ok && len(text) >= compactDateTimeLength && !input.hasSuffix &&
		(strings.ContainsAny(text, " T") && strings.Count(text[1:], "-") >= 2 || skipDigits(text, 0) >= compactDateTimeLength) {
		return getTimeOfDay(input.DateTime), numberComplete
	}
	text, isNegative := strings.CutPrefix(text, "-")
	readNumber := func(separator string) (int, bool) {
		digits, hasSeparator := strings.CutPrefix(text, separator)
		end := skipDigits(digits, 0)
		if !hasSeparator || end == 0 {
			return 0, false
		}
		number, _ := strconv.Atoi(digits[:min(end, maxInt64Digits)])
		text = digits[end:]
		return number, true
	}
	hours, hasNumber := readNumber("")
	if !hasNumber && !strings.HasPrefix(text, ".") {
		return 0, numberAbsent
	}
	hoursOfDay, hasDays := readNumber(" ")
	minutes, hasMinutes := readNumber(":")
	seconds, _ := readNumber(":")
	if hasDays {
		hours = min(hours, maxHours)*24 + min(hoursOfDay, maxHours)
	} else if !hasMinutes {
		hours, minutes, seconds = hours/10000, hours/100%100, hours%100
	}
	microseconds, rest := parseFraction(text)
	if minutes > 59 || seconds > 59 {
		return 0, numberAbsent
	}
	duration = getTimeOfDay(scalar.DateTime{Hour: min(hours, maxHours), Minute: minutes, Second: seconds, Microsecond: microseconds})
	if isNegative {
		duration = -duration
	}
	if rest != "" {
		return duration, numberWithSuffix
	}
	return duration, numberComplete
}

func getTimeOfDay(fields scalar.DateTime) time.Duration {
	return time.Duration(fields.Hour)*time.Hour + time.Duration(fields.Minute)*time.Minute +
		time.Duration(fields.Second)*time.Second + time.Duration(fields.Microsecond)*time.Microsecond
}

// GetCurrentTimestamp returns the statement's start time as a cell of a DATETIME or TIMESTAMP column.
func GetCurrentTimestamp(ctx *sql.Context, column *catalog.Type) rowcodec.Value {
	location := GetState(ctx).Location
	if column.Kind == catalog.KindTimestamp {
		location = time.UTC
	}
	return rowcodec.AppendDateTime(nil, column, scalar.NewDateTime(ctx.QueryTime().In(location)))
}
