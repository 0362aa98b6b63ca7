package ddl

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/lexer"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// maxIntervalCount is MySQL's limit for catalog.Interval.Count.
const maxIntervalCount = 1_000_000_000

// maxEventTime, 3001-01-18 23:59:59 UTC, is MySQL's latest instant.
const maxEventTime = 32536771199

// evaluateSchedule sets the fields of ON SCHEDULE.
func (p *planner) evaluateSchedule(schedule *catalog.Schedule) {
	clauses := &p.statement.Program.Schedule
	schedule.TimeZone = cmp.Or(p.session.replayContext.EventTimeZone, p.session.TimeZoneName, "SYSTEM")
	if _, isKnown := sqlvalue.ParseTimeZone(schedule.TimeZone); isKnown && !strings.Contains(schedule.TimeZone, ":") && !p.session.HasOffsetTransitions() {
		p.result.replayContext.EventTimeZone = schedule.TimeZone
	}
	schedule.Start, schedule.End, schedule.Interval = p.session.Time.Unix(), 0, catalog.Interval{}
	keyword, start := "AT", clauses.At
	if start == "" {
		keyword, start, schedule.Interval = "STARTS", clauses.Starts, p.evaluateInterval(clauses.Every, clauses.Unit)
	}
	if start != "" {
		if schedule.Start = p.evaluateTime(start, schedule); schedule.Start == 0 {
			p.fail(sqlerror.WrongValue, "Incorrect %s value: %.128s", keyword, start)
		}
	}
	if clauses.Ends != "" {
		if schedule.End = p.evaluateTime(clauses.Ends, schedule); schedule.End <= schedule.Start {
			p.fail(sqlerror.EventEndsBeforeStarts, "ENDS is either invalid or before STARTS")
		}
	}
}

// evaluateOperand needs Session.Evaluate unless expression is a literal, as it is in SHOW CREATE EVENT.
func (p *planner) evaluateOperand(expression string) sqlvalue.Value {
	mode := lexer.ParseMode(p.session.SQLMode)
	if c := lexer.NewCursor(expression, mode); c.Peek().Kind == lexer.End && (c.Token.Kind == lexer.String || c.Token.Kind == lexer.Integer) {
		text := c.Token.Unquote(mode)
		return sqlvalue.Value{Datum: text, Type: sqlvalue.NewString(catalog.CollationDefault, sqlvalue.CoercibilityLiteral, math.MaxUint8)}
	}
	if p.session.Evaluate == nil {
		p.reject("the expression %s in the schedule of an event", expression)
	} else if value, err := p.session.Evaluate(expression); err != nil {
		p.failWith(err)
	} else {
		return value
	}
	return sqlvalue.Value{Type: sqlvalue.TypeNull}
}

func (p *planner) newConversionContext(schedule *catalog.Schedule) *sqlvalue.Context {
	return &sqlvalue.Context{Settings: sqlvalue.Settings{TimeZone: GetEventTimeZone(schedule), Collation: catalog.CollationDefault}, Now: p.session.Time}
}

// evaluateTime returns 0 for a value that is not a valid time.
func (p *planner) evaluateTime(expression string, schedule *catalog.Schedule) int64 {
	value, conversion := p.evaluateOperand(expression), p.newConversionContext(schedule)
	if value.IsNull() {
		return 0
	}
	local, isValid := conversion.ToDateTime(value, sqlvalue.DateRules{})
	if p.failWith(conversion.Err()); !isValid || local.Month == 0 || local.Day == 0 {
		return 0
	}
	if instant, _ := sqlvalue.ConvertToInstant(local.Fields, conversion.TimeZone); instant.Unix() > 0 && instant.Unix() <= maxEventTime {
		return instant.Unix()
	}
	return 0
}

var digitsPattern = regexp.MustCompile(`[0-9]+`)

func (p *planner) evaluateInterval(expression, unit string) catalog.Interval {
	value, conversion := p.evaluateOperand(expression), p.newConversionContext(&catalog.Schedule{})
	var values []int64
	switch {
	case value.IsNull():
	case strings.Contains(unit, "_"):
		text := conversion.ToUTF8(value)
		for _, digits := range digitsPattern.FindAllString(text, -1) {
			// An overflow yields the largest number.
			if number, _ := strconv.ParseInt(digits, 10, 32); !strings.HasPrefix(strings.TrimSpace(text), "-") {
				values = append(values, number)
			}
		}
	case unit == "SECOND":
		values = []int64{int64(max(min(conversion.ToDouble(value), math.MaxInt32), 0))}
	default:
		values = []int64{max(min(conversion.ToInteger(value).Saturate(), math.MaxInt32), 0)}
	}
	p.failWith(conversion.Err())
	interval, isValid := catalog.NewInterval(unit, values)
	if !isValid || value.IsNull() {
		p.fail(sqlerror.WrongValue, "Incorrect INTERVAL value: %.128s", expression)
	} else if interval.Count == 0 || interval.Count > maxIntervalCount {
		p.fail(sqlerror.EventIntervalNotPositiveOrTooBig, "INTERVAL is either not positive or too big")
	}
	return interval
}
