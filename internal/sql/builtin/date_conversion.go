package builtin

import (
	"math"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/decimal"
	"github.com/transload/transload/internal/types/rowcodec"
	"github.com/transload/transload/internal/types/scalar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// maxUnixTime is 3001-01-18 23:59:59 UTC, the last instant that MySQL's functions convert.
const maxUnixTime = 32536771199

var dateConversionDefinitions = map[string]definition{
	"now":           defineClock(catalog.KindDateTime, getStatementTime),
	"curdate":       defineClock(catalog.KindDate, getStatementTime),
	"curtime":       defineClock(catalog.KindTime, getStatementTime),
	"utc_timestamp": defineClock(catalog.KindDateTime, getUniversalTime),
	"utc_date":      defineClock(catalog.KindDate, getUniversalTime),
	"utc_time":      defineClock(catalog.KindTime, getUniversalTime),
	"sysdate": {0, 1, func(b *binder) *Function {
		return markVolatile(defineClock(catalog.KindDateTime, func(c *Call) time.Time { return time.Now().In(c.TimeZone) }).bind(b))
	}},
	"unix_timestamp": {0, 1, bindUnixTimestamp},
	"from_unixtime":  {1, 2, bindFromUnixTime},
	"convert_tz":     {3, 3, bindTimeZoneConversion},
	"from_days":      {1, 1, bindFromDays},
	"makedate":       {2, 2, bindMakeDate},
	"maketime":       {3, 3, bindMakeTime},
	"sec_to_time":    {1, 1, bindSecondsToTime},
	"time_to_sec": {1, 1, func(*binder) *Function {
		return newStrict(sqlvalue.NewInteger(9, false), func(c *Call) datum {
			if duration, isValid := c.ToTime(c.get(0)); isValid {
				return int64(duration / time.Second)
			}
			return nil
		})
	}},
}

func getStatementTime(c *Call) time.Time { return c.Now.In(c.TimeZone) }
func getUniversalTime(c *Call) time.Time { return c.Now.UTC() }

func defineClock(kind catalog.Kind, getTime func(*Call) time.Time) definition {
	return definition{0, 1, func(b *binder) *Function {
		resultType := sqlvalue.NewTemporal(kind, b.getScale(0))
		return markReadsClock(newLazy(resultType, func(c *Call) datum {
			switch now := scalar.NewDateTime(getTime(c).Truncate(rowcodec.GetScaleUnit(resultType.Scale))); kind {
			case catalog.KindDate:
				return sqlvalue.NewDateTime(sqlvalue.GetDate(now))
			case catalog.KindTime:
				return sqlvalue.GetTimeOfDay(now)
			default:
				return sqlvalue.NewDateTime(now)
			}
		}))
	}}
}

// getInstant reports false for a date outside the range that MySQL's time zone functions convert.
func getInstant(f fields, zone *time.Location) (instant time.Time, isInRange bool) {
	if !f.IsValidDate() {
		return instant, false
	}
	instant, _ = sqlvalue.ConvertToInstant(f, zone)
	return instant, instant.Unix() >= 1 && instant.Unix() <= maxUnixTime
}

func bindUnixTimestamp(b *binder) *Function {
	if len(b.arguments) == 0 {
		return markReadsClock(newLazy(sqlvalue.TypeSigned, func(c *Call) datum { return c.Now.Unix() }))
	}
	resultType, scale := sqlvalue.TypeSigned, b.getTemporalScale(0, false)
	if scale > 0 {
		resultType = sqlvalue.NewDecimal(11+scale, scale).With(func(t *sqlvalue.Type) { t.TruncatesToInteger = true })
	}
	return newStrict(resultType, func(c *Call) datum {
		var microseconds int64
		if date, isValid := c.ToDateTime(c.get(0), anyDate); isValid {
			zone := c.TimeZone
			if !b.arguments[0].ReadsTables { // A subquery returns only the local time.
				zone = c.GetZone(c.get(0))
			}
			if instant, isInRange := getInstant(date.Fields, zone); isInRange {
				microseconds = instant.UnixMicro()
			}
		} else if b.types[0].InvalidDateMayBeNull {
			return nil
		}
		if scale == 0 {
			return microseconds / 1000000
		}
		if microseconds%1000000 == 0 {
			return decimal.NewFromInt(microseconds / 1000000)
		}
		return decimal.New(microseconds, -sqlvalue.MaxTemporalScale)
	})
}

// getMicroseconds reads a count of seconds. The result saturates.
func (c *Call) getMicroseconds(index int) int64 {
	microseconds := c.getDecimal(index).Mul(decimal.New(1, sqlvalue.MaxTemporalScale))
	if c.Mode.TimeTruncateFractional {
		microseconds = microseconds.Truncate(0)
	}
	rounded, _ := sqlvalue.RoundToInteger(microseconds, false)
	return rounded.Saturate()
}

func bindFromUnixTime(b *binder) *Function {
	resultType := sqlvalue.NewTemporal(catalog.KindDateTime, b.types[0].Scale)
	if len(b.arguments) == 2 {
		resultType = b.newFormattedType(1)
	}
	return newOrdered(resultType, []step{asDecimal(0), asIs(1)}, func(c *Call) datum {
		microseconds := c.getMicroseconds(0)
		if b.types[0].Class() != sqlvalue.ClassInteger && (microseconds == math.MaxInt64 || microseconds == math.MinInt64) {
			if !c.getDecimal(0).FitsDigits(18) {
				return c.WarnTruncated("DECIMAL", c.getUTF8(0))
			}
		}
		if c.getDouble(0) <= -1e-9 || microseconds/1000000 > maxUnixTime {
			return nil
		}
		date := scalar.NewDateTime(sqlvalue.ConvertToZone(time.UnixMicro(microseconds), c.TimeZone))
		if c.count() == 2 {
			return c.formatTemporal(sqlvalue.Temporal{Fields: date, HasDate: true}, 1)
		}
		return sqlvalue.NewDateTime(date)
	})
}

func bindTimeZoneConversion(b *binder) *Function {
	getZone := func(c *Call, index int) *time.Location {
		return deriveOnce(c, index, func() *time.Location {
			name := c.getUTF8(index)
			zone, isValid := sqlvalue.ParseTimeZone(name)
			if !isValid {
				return nil
			}
			if c.CheckTimeZone != nil {
				c.FailWith(c.CheckTimeZone(name))
			}
			return zone
		})
	}
	resultType := sqlvalue.NewTemporal(catalog.KindDateTime, b.getTemporalScale(0, false))
	// MySQL returns a date that it cannot convert without a time.
	resultType.HasMixedSources = b.types[0].Kind == catalog.KindDate
	return newLazy(resultType, func(c *Call) datum {
		from, to := getZone(c, 1), getZone(c, 2)
		if from == nil || to == nil {
			return nil
		}
		date, isValid := c.ToDateTime(c.get(0), calendarDate)
		if !isValid {
			return nil
		}
		if instant, isInRange := getInstant(date.Fields, from); isInRange {
			date.Fields = scalar.NewDateTime(sqlvalue.ConvertToZone(instant, to))
		} else if !date.HasTime && !resultType.HasMixedSources {
			return c.Reject("CONVERT_TZ of a date without a time that is out of its range")
		}
		return sqlvalue.NewDateTime(date.Fields)
	})
}

func bindFromDays(*binder) *Function {
	return newStrict(sqlvalue.TypeDate.With(func(t *sqlvalue.Type) { t.ZeroMayBeNull = true }), func(c *Call) datum {
		const firstZeroDay = 3652500
		dayNumber := c.getInt(0)
		if dayNumber < sqlvalue.MinDayNumber || dayNumber >= firstZeroDay {
			return sqlvalue.DateTime(0)
		}
		if date, isInRange := sqlvalue.ConvertMicroseconds(int64(dayNumber) * sqlvalue.MicrosecondsPerDay); isInRange {
			return sqlvalue.NewDateTime(date)
		}
		return c.Warn(sqlerror.DatetimeFunctionOverflow, "Datetime function: from_days field overflow")
	})
}

func bindMakeDate(*binder) *Function {
	return newOrdered(sqlvalue.TypeDate, []step{asInteger(1), asInteger(0)}, func(c *Call) datum {
		year, day := c.getInt(0), c.getInt(1)
		if year < 0 || year > 9999 || day < 1 || day > sqlvalue.MaxDayNumber {
			return nil
		}
		if year < 100 {
			year = sqlvalue.ExpandYear(year)
		}
		if date, isInRange := sqlvalue.ConvertMicroseconds(int64(getYearStart(year)+day-1) * sqlvalue.MicrosecondsPerDay); isInRange {
			return sqlvalue.NewDateTime(date)
		}
		return nil
	})
}

// maxHourCount is beyond the range of TIME, and within that of time.Duration.
const maxHourCount = 100000

func bindMakeTime(b *binder) *Function {
	return newOrdered(sqlvalue.NewTemporal(catalog.KindTime, b.types[2].Scale), []step{asInteger(0), asInteger(1), asIs(2)}, func(c *Call) datum {
		hours, minutes, seconds := c.getInt(0), c.getInt(1), c.getDecimal(2)
		if !seconds.FitsDigits(18) {
			return c.WarnTruncated("DECIMAL", seconds.String())
		}
		if minutes < 0 || minutes > 59 || seconds.Sign() < 0 || seconds.Cmp(decimal.NewFromInt(60)) >= 0 {
			return nil
		}
		duration := sqlvalue.Time(min(max(hours, -hours), maxHourCount)*60+minutes)*time.Minute + sqlvalue.Time(c.getMicroseconds(2))*time.Microsecond
		if hours < 0 {
			duration = -duration
		}
		return c.ClampTime(duration)
	})
}

func bindSecondsToTime(b *binder) *Function {
	return newStrict(sqlvalue.NewTemporal(catalog.KindTime, b.types[0].Scale), func(c *Call) datum {
		if t := c.get(0).Type; t.Class() == sqlvalue.ClassDouble || t.Class() == sqlvalue.ClassDecimal {
			if seconds := c.getDouble(0); seconds < 0 && seconds > -1e-6 {
				return c.Reject("the time -00:00:00")
			}
		}
		const limit = int64(maxHourCount * time.Hour / time.Microsecond)
		return c.ClampTime(sqlvalue.Time(min(max(c.getMicroseconds(0), -limit), limit)) * time.Microsecond)
	})
}
