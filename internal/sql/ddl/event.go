package ddl

import (
	"cmp"
	"time"
	"unicode/utf8"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/types/sqlvalue"
)

const maxEventCommentLength = 2048

// NewUnknownEventError returns error 1539.
func NewUnknownEventError(name string) error {
	return sqlerror.New(sqlerror.EventDoesNotExist, "Unknown event '%s'", name)
}

// GetEventTimeZone returns the zone of a schedule. It is UTC for a zone that only the source knows.
func GetEventTimeZone(schedule *catalog.Schedule) *time.Location {
	zone, _ := sqlvalue.ParseTimeZone(schedule.TimeZone)
	return zone
}

// lacksCharacterOf reports whether the character set of collation cannot represent the UTF-8 string text.
func lacksCharacterOf(collation catalog.Collation, text string) bool {
	if !collation.IsSupported() {
		return false
	}
	_, isExact := sqlvalue.Transcode(text, collation, catalog.CollationDefault)
	return !isExact
}

// CheckEventLiterals fails if the old source, which stores the session's collation at every ALTER EVENT, would lose a character of a body in change.
func CheckEventLiterals(change *catalog.Change, session *Session) error {
	if change == nil {
		return nil
	}
	for _, object := range change.PutObjects {
		if object.Kind == catalog.ObjectEvent && object.Collation != session.Collation && lacksCharacterOf(session.Collation, object.Body) {
			return sqlerror.NewUnsupported("ALTER EVENT in the character set %s before `transload migrate finish`, because the old source would replace characters "+
				"of the event's body with '?'; run SET NAMES utf8mb4 first", session.Collation.CharsetName())
		}
	}
	return nil
}

// putEvent plans CREATE EVENT and ALTER EVENT.
func (p *planner) putEvent() {
	s, name := p.statement, p.statement.Names[0]
	p.checkName(sqlerror.RoutineWrongName, "event", name.Name)
	existing, event := p.catalog.Object(catalog.ObjectEvent, name.Database, name.Name), p.newObject(nil)
	event.Body, event.Schedule = s.Program.Body, &catalog.Schedule{Status: catalog.EventEnabled, CreatedAt: p.session.Time.Unix()}
	switch {
	case s.Action == ActionCreate:
		event.Schedule.ID = p.allocateID()
	case existing == nil:
		p.failWith(NewUnknownEventError(name.Name))
		return
	case event.Body == "":
		// MySQL stores the session's collation at every ALTER EVENT. One that lacks a character of the body would turn it into '?'.
		if event.Collation != existing.Collation && (p.session.Collation == 0 || !p.selectCurrentSemantics() || lacksCharacterOf(event.Collation, existing.Body)) {
			event.Collation = existing.Collation
		}
		event.Body, event.SQLMode = existing.Body, existing.SQLMode
		fallthrough
	default:
		event.Name, event.Schedule = existing.Name, new(*existing.Schedule)
		if running := p.session.RunningSchedule; running != nil && *ChangeEventStatus(existing, running.Status).Schedule == *running && running.Status != catalog.EventEnabled {
			event.Schedule.Status = running.Status
		}
	}
	if existing != nil && event.DefinerHost == "" && !p.session.isClient() { // The source's binlog may lack the account that altered the event.
		event.DefinerUser, event.DefinerHost = existing.DefinerUser, existing.DefinerHost
	}
	isKept := p.applyEventClauses(event.Schedule)
	if p.err != nil {
		return
	}
	p.result.BinlogSQL, p.result.UsesTime, p.result.SetsSchedule = p.formatLoggedEvent(event), true, s.Program.Schedule.HasSchedule()
	switch {
	case !isKept:
		return
	case s.Action == ActionCreate && existing != nil:
		p.failUnlessConditional(sqlerror.EventAlreadyExists, "Event '%s' already exists", name.Name)
		return
	case s.Table.RenameTo != nil:
		p.renameEvent(event, *s.Table.RenameTo)
	}
	p.putObjects(ChangeEventStatus(event, event.Schedule.Status))
}

// applyEventClauses reports false for an event that is in the past and not preserved, which the statement then neither creates nor changes.
func (p *planner) applyEventClauses(schedule *catalog.Schedule) (isKept bool) {
	clauses, now := &p.statement.Program.Schedule, p.session.Time.Unix()
	if clauses.HasSchedule() || schedule.Status != catalog.EventEnabled {
		if schedule.ActiveSince = now; !p.session.ClockTime.IsZero() {
			schedule.ActiveSince = p.session.ClockTime.Unix()
		}
	}
	schedule.Status, schedule.AlteredAt = cmp.Or(clauses.Status, schedule.Status), now
	schedule.IsPreserved, schedule.Comment = *cmp.Or(clauses.IsPreserved, &schedule.IsPreserved), *cmp.Or(clauses.Comment, &schedule.Comment)
	if utf8.RuneCountInString(schedule.Comment) > maxEventCommentLength {
		p.fail(sqlerror.UpdatingDictionaryTable, "The comment of the event exceeds %d characters", maxEventCommentLength)
	}
	if !clauses.HasSchedule() {
		return true
	}
	p.evaluateSchedule(schedule)
	lastTime := schedule.Start
	if schedule.IsRecurring() {
		lastTime = cmp.Or(schedule.End, now)
	}
	switch {
	case lastTime >= now || p.session.Origin == OriginDefinition: // The source's scheduler has not reached the event yet.
	case schedule.IsPreserved && clauses.Status != catalog.EventDisabled && clauses.Status != catalog.EventDisabledOnReplica:
		schedule.Status = catalog.EventDisabled
		p.warn(sqlerror.EventExecutionTimeInThePast, "Event execution time is in the past. Event has been disabled")
	case schedule.IsPreserved:
	case p.statement.Action == ActionCreate:
		p.warn(sqlerror.EventCannotCreateInThePast, "Event execution time is in the past and ON COMPLETION NOT PRESERVE is set. The event was dropped immediately after creation.")
		return false
	default:
		p.fail(sqlerror.EventCannotAlterInThePast, "Event execution time is in the past and ON COMPLETION NOT PRESERVE is set. The event was not changed. Specify a time in the future.")
	}
	return true
}

func (p *planner) renameEvent(event *catalog.Object, to Name) {
	oldKey := event.Key()
	switch event.Database, event.Name = to.Database, to.Name; {
	case event.Key() == oldKey:
		p.fail(sqlerror.EventSameName, "Same old and new event name")
	case p.findDatabase(to.Database) != nil && p.catalog.Object(catalog.ObjectEvent, to.Database, to.Name) != nil:
		p.fail(sqlerror.EventAlreadyExists, "Event '%s' already exists", to.Name)
	}
	p.checkName(sqlerror.RoutineWrongName, "event", to.Name)
	p.apply(catalog.Change{DropObjects: []catalog.ObjectKey{oldKey}})
}

// ChangeEventStatus returns a copy of event with status, and with the SQL for its current fields.
func ChangeEventStatus(event *catalog.Object, status catalog.EventStatus) *catalog.Object {
	changed := *event
	changed.Schedule = new(*event.Schedule)
	changed.Schedule.Status = status
	changed.SQL = "CREATE " + formatDefiner(event) + " EVENT " + catalog.QuoteIdentifier(event.Name) + formatSchedule(event.Schedule) +
		formatCompletion(event.Schedule) + statusClauses[status]
	if comment := event.Schedule.Comment; comment != "" {
		changed.SQL += " COMMENT " + catalog.QuoteString(comment)
	}
	changed.SQL += " DO " + event.Body
	return &changed
}

// FormatAlterEventStatus returns the statement that gives event status. It names the definer, which ALTER EVENT would otherwise replace.
func FormatAlterEventStatus(event *catalog.Object, status catalog.EventStatus) string {
	return "ALTER " + formatDefiner(event) + " EVENT " + catalog.QuoteQualifiedName(event.Database, event.Name) + statusClauses[status]
}

var statusClauses = map[catalog.EventStatus]string{
	catalog.EventEnabled: " ENABLE", catalog.EventDisabled: " DISABLE", catalog.EventDisabledOnReplica: " DISABLE ON REPLICA",
}

func formatSchedule(schedule *catalog.Schedule) string {
	formatTime := func(seconds int64) string {
		return "'" + time.Unix(seconds, 0).In(GetEventTimeZone(schedule)).Format(time.DateTime) + "'"
	}
	if !schedule.IsRecurring() {
		return " ON SCHEDULE AT " + formatTime(schedule.Start)
	}
	text := " ON SCHEDULE EVERY " + schedule.Interval.FormatValue() + " " + schedule.Interval.Unit + " STARTS " + formatTime(schedule.Start)
	if schedule.End != 0 {
		text += " ENDS " + formatTime(schedule.End)
	}
	return text
}

func formatCompletion(schedule *catalog.Schedule) string {
	if schedule.IsPreserved {
		return " ON COMPLETION PRESERVE"
	}
	return " ON COMPLETION NOT PRESERVE"
}

// formatLoggedEvent returns the statement with literals in its schedule, because a replica lacks the variables of the session.
func (p *planner) formatLoggedEvent(event *catalog.Object) string {
	s, clauses := p.statement, &p.statement.Program.Schedule
	text := string(s.Action) + " " + p.formatLoggedDefiner(event) + " EVENT "
	if s.IsConditional {
		text += "IF NOT EXISTS "
	}
	if text += catalog.QuoteQualifiedName(event.Database, event.Name); clauses.HasSchedule() {
		text += formatSchedule(event.Schedule)
	}
	if text += formatCompletion(event.Schedule); s.Table.RenameTo != nil {
		text += " RENAME TO " + catalog.QuoteQualifiedName(s.Table.RenameTo.Database, s.Table.RenameTo.Name)
	}
	if event.Schedule.Status == catalog.EventDisabledOnReplica {
		text += " DISABLE ON SLAVE" // MySQL 8.0 lacks the other spelling.
	} else {
		text += statusClauses[event.Schedule.Status]
	}
	if clauses.Comment != nil {
		text += " COMMENT " + clauses.CommentLiteral
	}
	if s.Program.Body != "" {
		text += " DO " + s.Program.Body
	}
	return text
}
