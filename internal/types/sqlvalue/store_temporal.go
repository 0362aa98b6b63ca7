package sqlvalue

import (
	"cmp"
	"math"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/scalar"
)

func (s storer) getTemporalName() string {
	if s.column.Type.Kind == catalog.KindTimestamp {
		return "datetime"
	}
	return s.column.Type.Kind.String()
}

func (s storer) warnTemporal(v Value, cause problem) {
	switch {
	case cause == problemNone:
	case s.IsStrict:
		s.warnIncorrect(sqlerror.IncorrectValue, s.getTemporalName(), s.ToUTF8(v))
	case cause == problemTruncated:
		s.warnDataTruncated()
	default:
		s.warnOutOfRange()
	}
}

// noteTemporal reports that the column has no room for the date or the time of v.
func (s storer) noteTemporal(v Value) {
	if s.Mode.Strict {
		s.Note(sqlerror.IncorrectValue, "Incorrect %s value: '%.128s' for column '%s' at row %d", s.getTemporalName(), s.ToUTF8(v), s.column.Name, s.RowNumber)
	} else {
		s.noteDataTruncated()
	}
}

func (s storer) convertTime(v Value) Time {
	parsed := s.readTemporal(v, true, DateRules{AllowInvalidDates: true})
	s.warnTemporal(v, parsed.problem)
	if parsed.isValid {
		s.adviseDeprecatedForm(v, parsed.HasDate)
	}
	if parsed.HasDate {
		if parsed.Duration = GetTimeOfDay(parsed.Fields); parsed.problem == problemNone && !v.Type.Kind.IsTemporal() {
			s.noteTemporal(v)
		}
		if parsed.Month == 0 { // A day without a month counts as 24 hours.
			parsed.Duration += Time(parsed.Day) * 24 * time.Hour
		}
	}
	return min(max(s.RoundTime(parsed.Duration, s.column.Type.Scale), -scalar.MaxTime), scalar.MaxTime)
}

// convertDateTime returns a TIMESTAMP in UTC.
func (s storer) convertDateTime(v Value) Fields {
	t, rules := &s.column.Type, s.GetDateRules()
	if t.Kind == catalog.KindTimestamp {
		rules.NoZeroInDate, rules.AllowInvalidDates = true, false
	}
	parsed := s.readTemporal(v, false, rules)
	if !parsed.isValid {
		s.warnTemporal(v, parsed.problem)
		return Fields{}
	}
	s.adviseDeprecatedForm(v, true)
	s.addToday(&parsed.Temporal)
	fields, isValid := s.RoundDateTime(parsed.Fields, t.Scale)
	if !isValid && !fields.IsValidDate() {
		s.warnTemporal(v, problemOutOfRange)
		return Fields{}
	} else if !isValid {
		s.Warn(sqlerror.DatetimeFunctionOverflow, "Datetime function: datetime field overflow")
		return Fields{}
	}
	switch {
	case t.Kind == catalog.KindDate && parsed.problem == problemNone && fields != GetDate(fields):
		s.noteTemporal(v)
	case t.Kind == catalog.KindTimestamp && !fields.IsZero():
		if v.Type.IsTimestampColumn() && v.Type.Scale == t.Scale && s.CopiesInstants() {
			parsed.zone = s.GetZone(v)
		}
		instant, isSkipped := ConvertToInstant(fields, cmp.Or(parsed.zone, s.TimeZone))
		if instant.Unix() < 1 || instant.Unix() > math.MaxInt32 {
			s.warnTemporal(v, problemOutOfRange)
			return Fields{}
		}
		if isSkipped && s.IsStrict {
			s.warnTemporal(v, problemOutOfRange)
		} else if isSkipped {
			s.Advise(sqlerror.WarningInvalidTimestamp, "Invalid TIMESTAMP value in column '%s' at row %d", s.column.Name, s.RowNumber)
		}
		fields = scalar.NewDateTime(instant.In(time.UTC))
	}
	s.warnTemporal(v, parsed.problem)
	return fields
}
