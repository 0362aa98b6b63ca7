package builtin

import (
	"fmt"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

var dateFormatDefinitions = map[string]definition{
	"date_format": {2, 2, func(b *binder) *Function {
		return newDateFunction(b.newFormattedType(1), anyDate, func(c *Call, f fields) datum {
			return c.formatTemporal(sqlvalue.Temporal{Fields: f, HasDate: true}, 1)
		})
	}},
	"time_format": {2, 2, func(b *binder) *Function {
		return newOrdered(b.newFormattedType(1), []step{asTime(0), asIs(1)}, func(c *Call) datum {
			if duration, isValid := c.ToTime(c.get(0)); isValid {
				return c.formatTemporal(sqlvalue.Temporal{Duration: duration}, 1)
			}
			return nil
		})
	}},
	"str_to_date": {2, 2, bindDateParser},
	// "unchecked str_to_date" accepts up to 31 days in each month.
	"unchecked str_to_date": {2, 2, bindDateParser},
	"get_format":            {2, 2, bindStandardFormat},
}

// standardFormats holds the formats of a date, a time and both, by the lowercase name of a standard.
var standardFormats = map[string][3]string{
	"usa":      {"%m.%d.%Y", "%h:%i:%s %p", "%Y-%m-%d %H.%i.%s"},
	"jis":      {"%Y-%m-%d", "%H:%i:%s", "%Y-%m-%d %H:%i:%s"},
	"iso":      {"%Y-%m-%d", "%H:%i:%s", "%Y-%m-%d %H:%i:%s"},
	"eur":      {"%d.%m.%Y", "%H.%i.%s", "%Y-%m-%d %H.%i.%s"},
	"internal": {"%Y%m%d", "%H%i%s", "%Y%m%d%H%i%s"},
}

// bindStandardFormat takes the keyword DATE, TIME, DATETIME or TIMESTAMP as a string.
func bindStandardFormat(b *binder) *Function {
	keyword, _ := b.getKnownText(0)
	index := map[string]int{"time": 1, "datetime": 2, "timestamp": 2}[strings.ToLower(keyword)]
	return newStrict(b.newASCIIType(17), func(c *Call) datum {
		if formats, isKnown := standardFormats[strings.ToLower(c.getUTF8(1))]; isKnown {
			return formats[index]
		}
		return nil
	})
}

func (b *binder) newFormattedType(formatIndex int) *sqlvalue.Type {
	format := b.types[formatIndex]
	return b.newASCIIType(min(format.Length, maxBlobWidth) * 10).With(func(t *sqlvalue.Type) { t.IsASCII = format.IsASCII })
}

// formatTemporal is NULL if the format is empty or asks for a part that t does not have.
func (c *Call) formatTemporal(t sqlvalue.Temporal, formatIndex int) datum {
	if raw := c.get(formatIndex); raw.Type.IsBinaryString() && !sqlvalue.IsASCII(c.getBytes(formatIndex)) {
		return c.Reject("a date format that is a binary string and not ASCII")
	}
	format := c.getText(formatIndex)
	var result []byte
	if t.HasDate {
		t.Duration = sqlvalue.GetTimeOfDay(t.Fields)
	} else if t.Duration < 0 {
		result, t.Duration = append(result, '-'), -t.Duration
	}
	for i := 0; i < len(format); i++ {
		if format[i] != '%' || i+1 == len(format) {
			result = append(result, format[i])
			continue
		}
		i++
		if text, isTimePart := formatTimePart(format[i], t.Duration); isTimePart {
			result = append(result, text...)
		} else if text, isAvailable := c.formatDatePart(format[i], t); isAvailable {
			result = append(result, text...)
		} else {
			return nil
		}
	}
	if format == "" {
		return nil
	}
	return string(result)
}

func formatTimePart(specifier byte, duration time.Duration) (text string, isTimePart bool) {
	hour, minute, second := int(duration/time.Hour), int(duration/time.Minute%60), int(duration/time.Second%60)
	clockHour, meridiem := (hour+11)%12+1, [...]string{"AM", "PM"}[hour%24/12]
	switch specifier {
	case 'H':
		return fmt.Sprintf("%02d", hour), true
	case 'k':
		return fmt.Sprint(hour), true
	case 'h', 'I':
		return fmt.Sprintf("%02d", clockHour), true
	case 'l':
		return fmt.Sprint(clockHour), true
	case 'i':
		return fmt.Sprintf("%02d", minute), true
	case 'S', 's':
		return fmt.Sprintf("%02d", second), true
	case 'f':
		return fmt.Sprintf("%06d", (duration % time.Second).Microseconds()), true
	case 'p':
		return meridiem, true
	case 'r':
		return fmt.Sprintf("%02d:%02d:%02d %s", clockHour, minute, second, meridiem), true
	case 'T':
		return fmt.Sprintf("%02d:%02d:%02d", hour, minute, second), true
	default:
		return "", false
	}
}

func (c *Call) formatDatePart(specifier byte, t sqlvalue.Temporal) (text string, isAvailable bool) {
	switch specifier {
	case 'Y':
		return fmt.Sprintf("%04d", t.Year), true
	case 'y':
		return fmt.Sprintf("%02d", t.Year%100), true
	case 'm':
		return fmt.Sprintf("%02d", t.Month), true
	case 'c':
		return fmt.Sprint(t.Month), true
	case 'd':
		return fmt.Sprintf("%02d", t.Day), true
	case 'e':
		return fmt.Sprint(t.Day), true
	case 'M':
		return time.Month(t.Month).String(), t.Month != 0
	case 'b':
		return time.Month(t.Month).String()[:3], t.Month != 0
	case 'D':
		suffix := "th"
		if digit := t.Day % 10; digit >= 1 && digit <= 3 && t.Day/10 != 1 {
			suffix = [...]string{1: "st", "nd", "rd"}[digit]
		}
		return fmt.Sprint(t.Day) + suffix, t.HasDate
	}
	if strings.IndexByte("WawjUuVvXx", specifier) < 0 {
		return string([]byte{specifier}), true
	}
	if !t.HasDate || t.Year == 0 && t.Month == 0 && strings.IndexByte("Waw", specifier) >= 0 {
		return "", false
	}
	if t.Year == 0 || t.Month == 0 || t.Day == 0 {
		c.Reject("the format %%%c for a date with a zero year, month or day", specifier)
		return "", false
	}
	weekday := getWeekday(sqlvalue.GetDayNumber(t.Fields))
	year, week := getWeek(t.Fields, map[byte]int{'u': weekStartsOnMonday, 'V': weekBelongsToYear, 'X': weekBelongsToYear, 'v': isoWeekMode, 'x': isoWeekMode}[specifier])
	switch specifier {
	case 'W':
		return weekday.String(), true
	case 'a':
		return weekday.String()[:3], true
	case 'w':
		return fmt.Sprint(int(weekday)), true
	case 'j':
		return fmt.Sprintf("%03d", getDayOfYear(t.Fields)), true
	case 'X', 'x':
		return fmt.Sprintf("%04d", year), true
	default:
		return fmt.Sprintf("%02d", week), true
	}
}

func bindDateParser(b *binder) *Function {
	resultType := sqlvalue.NewTemporal(catalog.KindDateTime, sqlvalue.MaxTemporalScale)
	hasDay := false // A day without a month or year counts as 24 hours of a TIME.
	if format, isKnown := b.getKnownText(1); isKnown {
		var hasDate, hasTime bool
		scale := 0
		for i := 0; i+1 < len(format); i++ {
			if format[i] == '%' {
				i++
				hasTime = hasTime || strings.IndexByte("HISThiklrsf", format[i]) >= 0
				hasDate = hasDate || strings.IndexByte("MVUXYWabcjmvuxyw", format[i]) >= 0
				hasDay = hasDay || strings.IndexByte("Dde", format[i]) >= 0
				if format[i] == 'f' {
					scale = sqlvalue.MaxTemporalScale
				}
			}
		}
		if resultType = sqlvalue.TypeDate; hasTime && hasDate {
			resultType = sqlvalue.NewTemporal(catalog.KindDateTime, scale)
		} else if hasTime {
			resultType = sqlvalue.NewTemporal(catalog.KindTime, scale)
		}
	}
	b.checkConstants(asIs(1))
	checksDay := b.name == "str_to_date"
	return newExhaustive(resultType, listSteps(2, asIs), func(c *Call) datum {
		text := c.getUTF8(0)
		parser := dateParser{call: c, rest: text, checksDay: checksDay}
		isValid := parser.parse(c.getUTF8(1)) && parser.finish(resultType.Kind == catalog.KindTime && !hasDay)
		if !isValid {
			c.HasReadInvalidDate = true
			return c.Warn(sqlerror.WrongValueForType, "Incorrect datetime value: '%.128s' for function str_to_date", text)
		}
		if strings.TrimSpace(parser.rest) != "" {
			c.WarnTruncated(resultType.Kind.String(), text)
		}
		if resultType.Kind == catalog.KindTime {
			return sqlvalue.GetTimeOfDay(parser.fields) + sqlvalue.Time(parser.Day)*24*time.Hour
		}
		return sqlvalue.NewDateTime(parser.fields)
	})
}

// dateParser implements STR_TO_DATE. Fields that the text ends before stay zero.
type dateParser struct {
	fields
	call              *Call
	rest              string
	dayOfYear         int
	isClockHour, isPM bool
	checksDay         bool
}

func (p *dateParser) readNumber(maxLength int, target *int) (length int) {
	for *target = 0; length < min(maxLength, len(p.rest)) && p.rest[length] >= '0' && p.rest[length] <= '9'; length++ {
		*target = *target*10 + int(p.rest[length]-'0')
	}
	p.rest = p.rest[length:]
	return length
}

// readName returns the number from 1 to count whose name, shortened to maxLength, is the next word, or else 0.
func (p *dateParser) readName(count, maxLength int, getName func(int) string) int {
	rest := strings.TrimLeftFunc(p.rest, func(character rune) bool { return character|0x20 >= 'a' && character|0x20 <= 'z' })
	word := p.rest[:len(p.rest)-len(rest)]
	p.rest = rest
	for number := 1; number <= count; number++ {
		if name := getName(number); strings.EqualFold(name[:min(len(name), maxLength)], word) {
			return number
		}
	}
	return 0
}

func (p *dateParser) parse(format string) (isValid bool) {
	for i := 0; i < len(format); i++ {
		if p.rest = strings.TrimLeft(p.rest, " \t\n\v\f\r"); p.rest == "" {
			break
		}
		switch {
		case format[i] == '%' && i+1 < len(format):
			if i++; !p.parseField(format[i]) {
				return false
			}
		case strings.TrimSpace(format[i:i+1]) == "":
		case p.rest[0] == format[i]:
			p.rest = p.rest[1:]
		default:
			return false
		}
	}
	return true
}

func (p *dateParser) parseField(specifier byte) (isValid bool) {
	nameLength := map[byte]int{'M': 9, 'W': 9, 'b': 3, 'a': 3}[specifier]
	switch specifier {
	case 'Y', 'y':
		length := p.readNumber(map[byte]int{'Y': 4, 'y': 2}[specifier], &p.Year)
		if length <= 2 {
			p.Year = sqlvalue.ExpandYear(p.Year)
		}
		return length > 0
	case 'm', 'c':
		return p.readNumber(2, &p.Month) > 0
	case 'M', 'b':
		p.Month = p.readName(12, nameLength, func(month int) string { return time.Month(month).String() })
		return p.Month > 0
	case 'W', 'a':
		return p.readName(7, nameLength, func(day int) string { return time.Weekday(day - 1).String() }) > 0
	case 'd', 'e', 'D':
		if isValid = p.readNumber(2, &p.Day) > 0; specifier == 'D' {
			p.rest = p.rest[min(len(p.rest), len("th")):]
		}
		return isValid
	case 'j':
		return p.readNumber(3, &p.dayOfYear) > 0
	case 'H', 'k', 'h', 'I', 'l':
		p.isClockHour = p.isClockHour || specifier != 'H' && specifier != 'k'
		return p.readNumber(2, &p.Hour) > 0
	case 'i':
		return p.readNumber(2, &p.Minute) > 0
	case 'S', 's':
		return p.readNumber(2, &p.Second) > 0
	case 'f':
		length := p.readNumber(sqlvalue.MaxTemporalScale, &p.Microsecond)
		for range sqlvalue.MaxTemporalScale - length {
			p.Microsecond *= 10
		}
		return length > 0
	case 'p':
		meridiem := strings.ToUpper(p.rest[:min(len(p.rest), 2)])
		p.rest, p.isPM = p.rest[min(len(p.rest), 2):], meridiem == "PM"
		return p.isClockHour && (p.isPM || meridiem == "AM")
	case 'r':
		return p.parse("%I:%i:%S %p")
	case 'T':
		return p.parse("%H:%i:%S")
	default:
		p.call.Reject("the format %%%c in STR_TO_DATE", specifier)
		return false
	}
}

func (p *dateParser) finish(isTime bool) (isValid bool) {
	if p.isClockHour {
		if p.Hour < 1 || p.Hour > 12 {
			return false
		}
		if p.Hour %= 12; p.isPM {
			p.Hour += 12
		}
	}
	if p.dayOfYear > 0 {
		date, isInRange := sqlvalue.ConvertMicroseconds(int64(getYearStart(p.Year)+p.dayOfYear-1) * sqlvalue.MicrosecondsPerDay)
		if p.Year, p.Month, p.Day = date.Year, date.Month, date.Day; !isInRange {
			return false
		}
	}
	if !p.IsInRange() {
		return false
	}
	switch mode := p.call.Mode; {
	case isTime:
		return true
	case p.Year == 0 && mode.NoZeroDate:
		return false
	case p.Month == 0 || p.Day == 0:
		return !mode.NoZeroDate && (!mode.NoZeroInDate || p.IsZero())
	default:
		return mode.AllowInvalidDates || !p.checksDay || p.IsValidDate()
	}
}
