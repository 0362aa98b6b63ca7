package builtin

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/decimal"
	"github.com/transload/transload/internal/types/scalar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// A unit of time is the last argument, as a string.
var dateArithmeticDefinitions = map[string]definition{
	"+ interval":    {3, 3, func(b *binder) *Function { return bindDateAddition(b, 1) }},
	"- interval":    {3, 3, func(b *binder) *Function { return bindDateAddition(b, -1) }},
	"timestampdiff": {3, 3, bindTimestampDifference},
	"addtime":       {2, 2, func(b *binder) *Function { return bindTimeAddition(b, 1) }},
	"subtime":       {2, 2, func(b *binder) *Function { return bindTimeAddition(b, -1) }},
	"timestamp":     {1, 2, bindTimestamp},
	"timediff":      {2, 2, bindTimeDifference},
	"period_add": definePeriodFunction(func(c *Call, months int) datum {
		switch months += c.getInt(1); {
		case months <= 0 || months > math.MaxUint32:
			return c.Reject("PERIOD_ADD with a result outside the calendar")
		case months < 100*12:
			return int64(sqlvalue.ExpandYear(months/12)*100 + months%12 + 1)
		default:
			return int64(months/12*100 + months%12 + 1)
		}
	}),
	"period_diff": definePeriodFunction(func(c *Call, months int) datum { return int64(months - c.getPeriod("period_diff", 1)) }),
	"datediff": {2, 2, func(*binder) *Function {
		return newLazy(sqlvalue.NewInteger(8, false), func(c *Call) datum {
			end, isEndValid := c.ToDateTime(c.get(0), calendarDate)
			start, isStartValid := c.ToDateTime(c.get(1), calendarDate)
			if !isEndValid || !isStartValid {
				return nil
			}
			return int64(sqlvalue.GetDayNumber(end.Fields) - sqlvalue.GetDayNumber(start.Fields))
		})
	}},
}

func definePeriodFunction(apply func(c *Call, months int) datum) definition {
	return definition{2, 2, func(b *binder) *Function {
		return newOrdered(sqlvalue.TypeSigned, listSteps(2, asInteger), func(c *Call) datum { return apply(c, c.getPeriod(b.name, 0)) })
	}}
}

// getPeriod returns the months from year 0 to an argument of the form YYMM or YYYYMM.
func (c *Call) getPeriod(name string, index int) int {
	period := int(c.getInteger(index).Bits)
	year, month := period/100, period%100
	switch {
	case period <= 0 || month < 1 || month > 12:
		c.Fail(sqlerror.WrongArguments, "Incorrect arguments to %s", name)
	case period > math.MaxUint32:
		c.Reject("%s of a period above 2^32", name)
	case year < 100:
		year = sqlvalue.ExpandYear(year)
	}
	return year*12 + month - 1
}

func (c *Call) warnDateOverflow() datum {
	return c.Warn(sqlerror.DatetimeFunctionOverflow, "Datetime function: datetime field overflow")
}

// interval is a count of months or of microseconds; no unit has both.
type interval struct {
	months, microseconds int64
	isTooLarge           bool
}

// addField adds a count of one field, unless that exceeds the range of dates.
func (i *interval) addField(field int, count uint64) {
	const maxMonths, maxMicroseconds = 10000 * 12, (sqlvalue.MaxDayNumber + 1) * sqlvalue.MicrosecondsPerDay
	size := [fieldCount]uint64{12, 1, sqlvalue.MicrosecondsPerDay, 3600e6, 60e6, 1e6, 1}[field]
	total, limit := &i.microseconds, uint64(maxMicroseconds)
	if field <= fieldMonth {
		total, limit = &i.months, maxMonths
	}
	if count > limit/size {
		i.isTooLarge = true
	} else {
		*total += int64(count * size)
	}
}

// getInterval reads the argument at index 1. It reports false if the result is NULL.
func (c *Call) getInterval(u unit, sign int64) (result interval, isValid bool) {
	var isNegative bool
	switch v := c.get(1); {
	case v.IsNull():
		return result, false
	case u.first != u.last:
		text := strings.TrimLeft(c.getUTF8(1), " \t\n\v\f\r")
		if isNegative = strings.HasPrefix(text, "-"); !result.parseFields(text, u) {
			c.Warn(sqlerror.DatetimeFunctionOverflow, "Datetime function: date_add_interval field overflow")
			return result, false
		}
	case u.first == fieldSecond && v.Type.Scale > 0:
		seconds := c.getDecimal(1)
		microseconds, _ := sqlvalue.RoundToInteger(seconds.Abs().Mul(decimal.New(1, 6)).Truncate(0), true)
		result.addField(fieldMicrosecond, microseconds.Bits)
		isNegative = seconds.Sign() < 0
	default:
		count := sqlvalue.NewSigned(int64(c.getInteger(1).Bits))
		result.addField(u.first, min(count.GetMagnitude(), 1<<60)*uint64(u.factor))
		isNegative = count.IsNegative()
	}
	if isNegative {
		sign = -sign
	}
	result.months, result.microseconds = result.months*sign, result.microseconds*sign
	return result, true
}

// parseFields reads the numbers in text as the last fields of u.
func (i *interval) parseFields(text string, u unit) (isValid bool) {
	numbers := strings.FieldsFunc(text, func(character rune) bool { return character < '0' || character > '9' })
	if len(numbers) > u.last-u.first+1 {
		return false
	}
	for index, digits := range numbers {
		field := u.last - len(numbers) + 1 + index
		if field == fieldMicrosecond {
			digits += strings.Repeat("0", max(sqlvalue.MaxTemporalScale-len(digits), 0))
		}
		count, err := strconv.ParseInt(digits, 10, 64)
		if err != nil {
			return false
		}
		i.addField(field, uint64(count))
	}
	return true
}

func (i interval) addTo(f fields) (result fields, isInRange bool) {
	if i.months == 0 {
		result, isInRange = sqlvalue.ConvertMicroseconds(sqlvalue.GetMicroseconds(f) + i.microseconds)
		return result, isInRange && !i.isTooLarge
	}
	months := f.Year*12 + f.Month - 1 + int(i.months)
	f.Year, f.Month = months/12, months%12+1
	f.Day = min(f.Day, getDaysInMonth(f.Year, f.Month))
	return f, months >= 0 && f.Year <= 9999 && !i.isTooLarge
}

const maxDateTimeLength = 29

// formatDynamic returns the text of a result whose type is a string, because its form depends on its arguments.
func formatDynamic(t sqlvalue.Temporal) datum {
	scale := 0
	if t.Microsecond != 0 || t.Duration%time.Second != 0 {
		scale = sqlvalue.MaxTemporalScale
	}
	switch {
	case !t.HasDate:
		return string(scalar.AppendTimeText(nil, t.Duration, scale))
	case t.HasTime:
		return string(t.AppendDateTimeText(nil, scale))
	default:
		return string(t.AppendDateText(nil))
	}
}

func bindDateAddition(b *binder, sign int64) *Function {
	u, t := b.getUnit(2), b.types[0]
	scale := t.Scale
	if u.last == fieldMicrosecond {
		scale = sqlvalue.MaxTemporalScale
	} else if u.first == fieldSecond {
		scale = max(scale, b.types[1].Scale)
	}
	resultType := sqlvalue.NewTemporal(catalog.KindDateTime, scale)
	switch {
	case t.Kind == catalog.KindDate && u.last <= fieldDay:
		resultType = sqlvalue.TypeDate
	case t.Kind == catalog.KindTime && (u.first > fieldDay || u.first == fieldDay && u.last == fieldMicrosecond):
		return newStrict(sqlvalue.NewTemporal(catalog.KindTime, scale), func(c *Call) datum {
			added, isValid := c.getInterval(u, sign)
			sum := c.get(0).Datum.(sqlvalue.Time).Microseconds() + added.microseconds
			if !isValid {
				return nil
			} else if added.isTooLarge || max(sum, -sum) > scalar.MaxTime.Microseconds() {
				return c.Warn(sqlerror.DatetimeFunctionOverflow, "Datetime function: time field overflow")
			}
			return sqlvalue.Time(sum) * time.Microsecond
		})
	case !t.Kind.IsTemporal():
		resultType = b.newTemporalText(maxDateTimeLength)
	}
	return newLazy(resultType, func(c *Call) datum {
		date, isValid := c.ToDateTime(c.get(0), calendarDate)
		var added interval
		if isValid {
			added, isValid = c.getInterval(u, sign)
		}
		if !isValid {
			return nil
		}
		if date.Fields, isValid = added.addTo(date.Fields); !isValid {
			return c.warnDateOverflow()
		}
		if resultType.Kind.IsTemporal() {
			return sqlvalue.NewDateTime(date.Fields)
		}
		date.HasTime = date.HasTime || u.last > fieldDay
		return formatDynamic(date)
	})
}

func bindTimestampDifference(b *binder) *Function {
	u := b.getUnit(2)
	return newLazy(sqlvalue.TypeSigned, func(c *Call) datum {
		var dates [2]fields
		for i := range dates {
			date, isValid := c.ToDateTime(c.get(i), calendarDate)
			if dates[i] = date.Fields; !isValid {
				return nil
			}
		}
		var size interval
		size.addField(u.first, uint64(u.factor))
		start, end := dates[0], dates[1]
		difference := sqlvalue.GetMicroseconds(end) - sqlvalue.GetMicroseconds(start)
		if size.months == 0 {
			return difference / size.microseconds
		}
		months := int64((end.Year-start.Year)*12 + end.Month - start.Month)
		// The last month counts only if it is complete.
		end.Year, end.Month = start.Year, start.Month
		if rest := end.Pack() - start.Pack(); months > 0 && rest < 0 {
			months--
		} else if months < 0 && rest > 0 {
			months++
		}
		return months / size.months
	})
}

// addTime adds the time in the argument at index 1. It reports false if the result is NULL.
func (c *Call) addTime(base sqlvalue.Temporal, sign time.Duration, keepsDate bool) (sum sqlvalue.Temporal, isValid bool) {
	added, isValid := c.getTemporal(1, keepsDate)
	if t := c.get(1).Type; added.HasDate && base.HasDate && t.Kind == catalog.KindDate &&
		(!t.IsColumn || c.get(0).Type.Class() != sqlvalue.ClassDateTime) {
		c.Reject("adding a DATE to a date")
	}
	if !isValid || added.HasDate && (added.HasTime || base.HasDate || c.get(1).Type.Class() == sqlvalue.ClassString) {
		return base, false
	}
	if !base.HasDate { // The day of a DATE counts as 24 hours.
		base.Duration = c.ClampTime(base.Duration + sign*(added.Duration+time.Duration(added.Day)*24*time.Hour))
		return base, true
	}
	// MySQL rejects such an operand or not as the enclosing function would.
	if c.get(0).Type.Class() == sqlvalue.ClassDateTime && !base.IsZero() && (base.Month == 0 || base.Day == 0) {
		c.Reject("adding a time to a date with a zero month or day")
	}
	microseconds := sqlvalue.GetMicroseconds(base.Fields) + (sign * added.Duration).Microseconds()
	if base.Fields, isValid = sqlvalue.ConvertMicroseconds(microseconds); !isValid && microseconds > 0 {
		c.Warn(sqlerror.DatetimeFunctionOverflow, "Datetime function: add_time field overflow")
	}
	base.HasTime = true
	return base, isValid && base.Day != 0
}

func bindTimeAddition(b *binder, sign time.Duration) *Function {
	t, scale, keepsDate := b.types[0], b.getTemporalScale(1, true), b.keepsDateAsTime(1)
	resultType := b.newTemporalText(maxDateTimeLength)
	if t.Class() == sqlvalue.ClassDateTime {
		resultType = sqlvalue.NewTemporal(catalog.KindDateTime, max(t.Scale, scale))
	} else if t.Kind == catalog.KindTime {
		resultType = sqlvalue.NewTemporal(catalog.KindTime, max(t.Scale, scale))
	}
	return newLazy(resultType, func(c *Call) datum {
		sum, isValid := c.ToTemporal(c.get(0))
		if isValid {
			sum, isValid = c.addTime(sum, sign, keepsDate)
		}
		switch {
		case !isValid:
			return nil
		case resultType.Kind == catalog.KindDateTime:
			return sqlvalue.NewDateTime(sum.Fields)
		case resultType.Kind == catalog.KindTime:
			return sum.Duration
		default:
			return formatDynamic(sum)
		}
	})
}

func bindTimestamp(b *binder) *Function {
	scale := b.getTemporalScale(0, false)
	if len(b.arguments) == 1 {
		return bindDateTimeCast(scale)
	}
	keepsDate := b.keepsDateAsTime(1)
	return newDateFunction(sqlvalue.NewTemporal(catalog.KindDateTime, max(scale, b.getTemporalScale(1, true))), anyDate, func(c *Call, f fields) datum {
		if sum, isValid := c.addTime(sqlvalue.Temporal{Fields: f, HasDate: true}, 1, keepsDate); isValid {
			return sqlvalue.NewDateTime(sum.Fields)
		}
		return nil
	})
}

func bindTimeDifference(b *binder) *Function {
	if slices.ContainsFunc(b.types, func(t *sqlvalue.Type) bool { return t.HasMixedSources && t.Kind.IsTemporal() }) {
		return b.reject("TIMEDIFF of a value that may be a DATE or a DATETIME")
	}
	hasDate := b.types[0].Class() == sqlvalue.ClassDateTime || b.types[1].Class() == sqlvalue.ClassDateTime
	hasTime := b.types[0].Kind == catalog.KindTime || b.types[1].Kind == catalog.KindTime
	return newLazy(sqlvalue.NewTemporal(catalog.KindTime, max(b.getTemporalScale(0, true), b.getTemporalScale(1, true))), func(c *Call) datum {
		var operands [2]sqlvalue.Temporal
		for i := range operands {
			isValid := false
			if !hasDate {
				operands[i], isValid = c.ToTemporal(c.get(i))
			} else if !hasTime {
				operands[i], isValid = c.ToDateTime(c.get(i), anyDate)
			}
			if !isValid {
				return nil
			}
		}
		end, start := operands[0], operands[1]
		if end.HasDate != start.HasDate || end.HasTime != start.HasTime {
			return nil
		}
		microseconds := sqlvalue.GetMicroseconds(end.Fields) - sqlvalue.GetMicroseconds(start.Fields) + (end.Duration - start.Duration).Microseconds()
		const limit = math.MaxInt64 / int64(time.Microsecond)
		return c.ClampTime(sqlvalue.Time(min(max(microseconds, -limit), limit)) * time.Microsecond)
	})
}
