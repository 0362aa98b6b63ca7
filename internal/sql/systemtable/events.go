package systemtable

import (
	"slices"
	"time"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/events"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/types/scalar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

func listEvents(ctx *expression.Context, s *source) ([]expression.Row, error) {
	l, err := s.newListing(ctx)
	if err != nil {
		return nil, err
	}
	originator, err := s.ReadVariable(ctx, "server_id", true)
	if err != nil {
		return nil, err
	}
	for _, event := range l.schema.ListEvents() {
		if l.listed.Database != "" && l.listed.Database != event.Database || l.access != nil && l.access.CheckDatabase(accounts.Event, event.Database) != nil {
			continue
		}
		progress, err := events.ReadProgress(s.State, event)
		if err != nil {
			return nil, err
		}
		schedule := event.Schedule
		convertTime := func(seconds int64) any {
			return generic.IfElse[any](seconds == 0, nil, sqlvalue.NewDateTime(scalar.NewDateTime(time.Unix(seconds, 0).In(ddl.GetEventTimeZone(schedule)))))
		}
		timing := []any{"ONE TIME", convertTime(schedule.Start), nil, nil, event.SQLMode, nil}
		if schedule.IsRecurring() {
			timing = []any{"RECURRING", nil, schedule.Interval.FormatValue(), schedule.Interval.Unit, event.SQLMode, convertTime(schedule.Start)}
		}
		// As in MySQL, only the times of the schedule are in the zone of the event.
		convertSessionTime := func(seconds int64) any {
			return sqlvalue.NewDateTime(scalar.NewDateTime(time.Unix(seconds, 0).In(ctx.TimeZone)))
		}
		l.add(slices.Concat([]any{"def", event.Database, event.Name, formatDefiner(event), schedule.TimeZone, "SQL", event.Body}, timing, []any{
			convertTime(schedule.End), string(schedule.Status), generic.IfElse(schedule.IsPreserved, "PRESERVE", "NOT PRESERVE"),
			convertSessionTime(schedule.CreatedAt), convertSessionTime(schedule.AlteredAt), convertTime(progress.LastExecuted), schedule.Comment, originator,
			"utf8mb4", event.Collation.Name(), l.schema.GetProgramCollation(event).Name(),
		})...)
	}
	return l.rows, nil
}
