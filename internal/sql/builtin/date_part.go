package builtin

import (
	"strings"
	"time"

	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

type fields = sqlvalue.Fields

var (
	// anyDate accepts zero months and days, which calendarDate does not.
	anyDate      = sqlvalue.DateRules{}
	calendarDate = sqlvalue.DateRules{NoZeroDate: true, NoZeroInDate: true}
)

var datePartDefinitions = map[string]definition{
	"year": {1, 1, func(*binder) *Function {
		return newDateFunction(sqlvalue.TypeYear.With(func(t *sqlvalue.Type) { t.ZeroFill = false }), anyDate, func(_ *Call, f fields) datum { return uint64(f.Year) })
	}},
	"quarter":     defineDatePart(anyDate, func(f fields) int { return (f.Month + 2) / 3 }),
	"month":       defineDatePart(anyDate, func(f fields) int { return f.Month }),
	"dayofmonth":  defineDatePart(anyDate, func(f fields) int { return f.Day }),
	"dayofyear":   defineDatePart(calendarDate, getDayOfYear),
	"dayofweek":   defineDatePart(calendarDate, func(f fields) int { return int(getWeekday(sqlvalue.GetDayNumber(f))) + 1 }),
	"weekday":     defineDatePart(calendarDate, func(f fields) int { return (int(getWeekday(sqlvalue.GetDayNumber(f))) + 6) % 7 }),
	"to_days":     defineDatePart(calendarDate, sqlvalue.GetDayNumber),
	"to_seconds":  defineDatePart(calendarDate, func(f fields) int { return int(sqlvalue.GetMicroseconds(f) / 1000000) }),
	"weekofyear":  defineDatePart(calendarDate, func(f fields) int { _, week := getWeek(f, isoWeekMode); return week }),
	"week":        {1, 2, func(*binder) *Function { return bindWeek(false) }},
	"yearweek":    {1, 2, func(*binder) *Function { return bindWeek(true) }},
	"hour":        defineTimePart(time.Hour, 1000),
	"minute":      defineTimePart(time.Minute, 60),
	"second":      defineTimePart(time.Second, 60),
	"microsecond": defineTimePart(time.Microsecond, 1000000),
	"extract":     {2, 2, bindExtract},
	"dayname": {1, 1, func(b *binder) *Function {
		return newDateFunction(b.newTemporalText(9).With(markNonASCII), calendarDate, func(_ *Call, f fields) datum { return getWeekday(sqlvalue.GetDayNumber(f)).String() })
	}},
	"monthname": {1, 1, func(b *binder) *Function {
		return newDateFunction(b.newASCIIType(9).With(markNonASCII), anyDate, func(_ *Call, f fields) datum {
			if f.Month == 0 {
				return nil
			}
			return time.Month(f.Month).String()
		})
	}},
	"last_day": {1, 1, func(*binder) *Function {
		return newDateFunction(sqlvalue.TypeDate, anyDate, func(c *Call, f fields) datum {
			if f.Month == 0 {
				return c.WarnInvalidDate(c.get(0))
			}
			return sqlvalue.NewDateTime(fields{Year: f.Year, Month: f.Month, Day: getDaysInMonth(f.Year, f.Month)})
		})
	}},
}

// newTemporalText returns the type of a string that MySQL converts to a number from the date behind it.
func (b *binder) newTemporalText(length int) *sqlvalue.Type {
	return b.newASCIIType(length).With(func(t *sqlvalue.Type) { t.HasMixedSources, t.IsASCII = true, false })
}

// newDateFunction returns a function that is NULL unless its first argument is a date under rules.
func newDateFunction(resultType *sqlvalue.Type, rules sqlvalue.DateRules, evaluate func(*Call, fields) datum) *Function {
	return newLazy(resultType, func(c *Call) datum {
		if date, isValid := c.ToDateTime(c.get(0), rules); isValid {
			return evaluate(c, date.Fields)
		}
		return nil
	})
}

func defineDatePart(rules sqlvalue.DateRules, getPart func(fields) int) definition {
	return definition{1, 1, func(*binder) *Function {
		return newDateFunction(sqlvalue.NewInteger(12, false), rules, func(_ *Call, f fields) datum { return int64(getPart(f)) })
	}}
}

func defineTimePart(unit time.Duration, modulus int64) definition {
	return definition{1, 1, func(*binder) *Function {
		return newStrict(sqlvalue.NewInteger(6, false), func(c *Call) datum {
			if duration, isValid := c.ToTime(c.get(0)); isValid {
				return int64(duration.Abs()/unit) % modulus
			}
			return nil
		})
	}}
}

func getWeekday(dayNumber int) time.Weekday { return time.Weekday((dayNumber + 6) % 7) }

func getYearStart(year int) int { return sqlvalue.GetDayNumber(fields{Year: year, Month: 1, Day: 1}) }

func getDayOfYear(f fields) int { return sqlvalue.GetDayNumber(f) - getYearStart(f.Year) + 1 }

// getDaysInMonth follows MySQL, for which year 0 is no leap year.
func getDaysInMonth(year, month int) int {
	return time.Date(max(year, 1), time.Month(month+1), 0, 0, 0, 0, 0, time.UTC).Day()
}

// The bits of the mode of WEEK.
const (
	weekStartsOnMonday = 1
	// weekBelongsToYear puts the days before week 1 in the last week of the previous year, instead of in week 0.
	weekBelongsToYear  = 2
	weekOtherFirstRule = 4
	isoWeekMode        = weekStartsOnMonday | weekBelongsToYear
)

// getFirstWeekStart returns the day number on which week 1 starts: the first week that has four days
// in the year, or else the first whole one.
func getFirstWeekStart(year, mode int) int {
	start := getYearStart(year)
	daysBefore := (int(getWeekday(start)) + 7 - mode&weekStartsOnMonday) % 7
	needsFourDays := (mode&weekStartsOnMonday != 0) != (mode&weekOtherFirstRule != 0)
	if needsFourDays && daysBefore < 4 || daysBefore == 0 {
		return start - daysBefore
	}
	return start - daysBefore + 7
}

func getWeek(f fields, mode int) (year, week int) {
	day, year := sqlvalue.GetDayNumber(f), f.Year
	switch belongsToYear := mode&weekBelongsToYear != 0; {
	case day < getFirstWeekStart(year, mode) && !belongsToYear:
		return year, 0
	case day < getFirstWeekStart(year, mode):
		year--
	case day >= getFirstWeekStart(year+1, mode) && belongsToYear:
		year++
	}
	return year, (day-getFirstWeekStart(year, mode))/7 + 1
}

func bindWeek(includesYear bool) *Function {
	return newDateFunction(sqlvalue.NewInteger(6, false), calendarDate, func(c *Call, f fields) datum {
		mode := 0
		if c.count() == 2 {
			mode = int(c.getInteger(1).Bits & 7)
		} else if !includesYear {
			mode = c.DefaultWeekFormat
		}
		if includesYear {
			year, week := getWeek(f, mode|weekBelongsToYear)
			return int64(year*100 + week)
		}
		_, week := getWeek(f, mode)
		return int64(week)
	})
}

// The fields of a date and time, from the most significant.
const (
	fieldYear = iota
	fieldMonth
	fieldDay
	fieldHour
	fieldMinute
	fieldSecond
	fieldMicrosecond
	fieldCount
)

var fieldsByName = map[string]int{
	"year": fieldYear, "quarter": fieldMonth, "month": fieldMonth, "week": fieldDay, "day": fieldDay,
	"hour": fieldHour, "minute": fieldMinute, "second": fieldSecond, "microsecond": fieldMicrosecond,
}

// unit is the unit of an interval, such as DAY or DAY_SECOND.
type unit struct {
	first, last int
	// factor is 3 for QUARTER, 7 for WEEK, and otherwise 1.
	factor int
}

func (b *binder) getUnit(index int) unit {
	name, _ := b.getKnownText(index)
	name = strings.TrimPrefix(strings.ToLower(name), "sql_tsi_")
	firstName, lastName, isCompound := strings.Cut(name, "_")
	if !isCompound {
		lastName = firstName
	}
	first, isFirstKnown := fieldsByName[firstName]
	last, isLastKnown := fieldsByName[lastName]
	result := unit{first, last, max(map[string]int{"quarter": 3, "week": 7}[name], 1)}
	if !isFirstKnown || !isLastKnown || isCompound && name != "year_month" && (first < fieldDay || first >= last || firstName == "week") {
		b.Fail(sqlerror.ParseError, "You have an error in your SQL syntax; '%.64s' is not a unit of time", name)
	}
	return result
}

func bindExtract(b *binder) *Function {
	extracted := b.getUnit(1)
	keepsDate := extracted.first != fieldDay || extracted.last == fieldDay || b.arguments[0].IsParameter && b.DerivesParameterTypes() || b.keepsDateAsTime(0)
	return newStrict(sqlvalue.TypeSigned, func(c *Call) datum {
		var temporal sqlvalue.Temporal
		var isValid bool
		if extracted.last <= fieldDay {
			temporal, isValid = c.ToDateTime(c.get(0), anyDate)
		} else {
			temporal, isValid = c.getTemporal(0, keepsDate)
		}
		f, duration := temporal.Fields, temporal.Duration
		if temporal.HasDate {
			duration = sqlvalue.GetTimeOfDay(f)
		}
		switch {
		case !isValid:
			return nil
		case extracted.factor == 3:
			return int64((f.Month + 2) / 3)
		case extracted.factor == 7 && !f.IsValidDate():
			return c.Reject("the week of a date that is not in the calendar")
		case extracted.factor == 7:
			_, week := getWeek(f, c.DefaultWeekFormat)
			return int64(week)
		}
		magnitude := duration.Abs()
		parts := [fieldCount]int{
			f.Year, f.Month, f.Day, int(magnitude / time.Hour), int(magnitude / time.Minute % 60), int(magnitude / time.Second % 60),
			int(magnitude % time.Second / time.Microsecond),
		}
		result := 0
		for field := extracted.first; field <= extracted.last; field++ {
			if result *= 100; field == fieldMicrosecond {
				result *= 10000
			}
			result += parts[field]
		}
		if duration < 0 {
			result = -result
		}
		return int64(result)
	})
}
