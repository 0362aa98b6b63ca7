package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/events"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/scalar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// IsEventSchedulerOn returns the variable event_scheduler in state.
func (*Engine) IsEventSchedulerOn(state *statemachine.State) bool {
	value := state.Record(SettingRecordPrefix + "event_scheduler")
	return value == nil || string(value) == "ON"
}

// discardedResults is the ResultWriter of an event.
type discardedResults struct{}

func (discardedResults) WriteFields([]*wire.Field) error { return nil }
func (discardedResults) WriteRow([]wire.Value) error     { return nil }
func (discardedResults) IsBinary() bool                  { return false }

// RunEvent executes the body of event in a new session of its definer, and calls hook before each commit.
func (s *Session) RunEvent(ctx context.Context, event *catalog.Object, hook txn.CommitHook) error {
	if _, isValid := sqlvalue.ParseTimeZone(event.Schedule.TimeZone); !isValid {
		return sqlerror.NewUnsupported("an event in the time zone %s", event.Schedule.TimeZone)
	}
	s.locks.CommitHook, s.variables["time_zone"] = hook, event.Schedule.TimeZone
	s.refreshSettings()
	sqlContext := s.NewContext(ctx)
	return s.runRecovering(func() error {
		var body *program.Program
		err := s.runWithoutTransaction(sqlContext, func() error {
			schema, err := s.getCatalog(sqlContext)
			if err != nil {
				return err
			}
			if schema.Database(event.Database) == nil {
				return ddl.NewUnknownEventError(event.Name)
			}
			body, err = s.getProgram(schema, event)
			return err
		})
		if err == nil {
			err = s.switchToDefiner(event)
		}
		if err == nil {
			err = s.checkEventAccess(event.Database)
		}
		if err != nil {
			return err
		}
		return s.runProgram(sqlContext, &program.Invocation{Program: body}, discardedResults{})
	})
}

func (s *Session) checkEventAccess(database string) error {
	return s.checkAccess(func(access *accounts.Access) error { return access.CheckDatabase(accounts.Event, database) })
}

var errEventChanged = errors.New("the event was altered or dropped")

// CompleteEvent drops or disables event, as ON COMPLETION says. It does nothing if the event has been changed.
func (e *Engine) CompleteEvent(ctx context.Context, event *catalog.Object) error {
	epoch, err := e.config.Pipeline.Epoch()
	if err != nil {
		return err
	}
	s := e.NewSession(SessionOptions{Account: accounts.GetDefiner(event)})
	defer s.Close()
	name := catalog.QuoteQualifiedName(event.Database, event.Name)
	_, err = schemachange.Execute(ctx, epoch, schemachange.Request{
		Session: s.newDDLSession(s.NewContext(ctx)), SQL: choose(event.Schedule.IsPreserved, "ALTER EVENT "+name+" DISABLE", "DROP EVENT IF EXISTS "+name),
		Locks: schemaLocks{s}, Base: logentry.Transaction{Origin: logentry.OriginClient},
		Validate: func(*ddl.Result) error {
			return choose(epoch.State().Catalog.Object(event.Kind, event.Database, event.Name) == event, nil, errEventChanged)
		},
	})
	return choose(errors.Is(err, errEventChanged), nil, err)
}

// newScheduleEvaluator returns ddl.Session.Evaluate. It evaluates an expression once, however often the statement is planned.
func (s *Session) newScheduleEvaluator(ctx *expression.Context, call *program.Invocation) func(string) (sqlvalue.Value, error) {
	values := map[string]sqlvalue.Value{}
	return func(text string) (sqlvalue.Value, error) {
		if value, isEvaluated := values[text]; isEvaluated {
			return value, nil
		}
		query, err := parser.ParseQuery("SELECT ("+text+"\n)", s.getSyntaxMode())
		if err != nil {
			return nullValue, err
		}
		if query.IsExpression = true; mayStartTransaction(query) || query.ParameterCount > 0 {
			return nullValue, sqlerror.NewUnsupported("subqueries or stored functions in the schedule of an event")
		}
		value, err := s.evaluate(ctx, &frame{program: call}, query)
		if err == nil {
			value = expression.NewValue(value.Datum, value.Type)
			values[text] = value
		}
		return value, err
	}
}

// EvaluateSchedule implements schemachange.Evaluator.
func (e evaluator) EvaluateSchedule(ctx context.Context, settings ddl.Session, text string) (sqlvalue.Value, error) {
	if strings.Contains(text, "@") {
		return nullValue, sqlerror.NewUnsupported("a variable of the source's session in the schedule of an event")
	}
	session := e.newSession(settings)
	value, err := session.newScheduleEvaluator(session.NewContext(ctx), nil)(text)
	if err != nil {
		return nullValue, toSQLError(err)
	}
	return value, nil
}

func listEvents(ctx *expression.Context, s *Session) ([]expression.Row, error) {
	l, err := s.newListing(ctx)
	if err != nil {
		return nil, err
	}
	originator, err := s.ReadVariable(ctx, "server_id", true)
	if err != nil {
		return nil, err
	}
	for _, event := range l.schema.ListEvents() {
		if l.listed.Database != "" && l.listed.Database != event.Database || s.checkEventAccess(event.Database) != nil {
			continue
		}
		progress, err := events.ReadProgress(s.engine.config.Pipeline.Machine().State(), event)
		if err != nil {
			return nil, err
		}
		schedule := event.Schedule
		convertTime := func(seconds int64) any {
			return choose[any](seconds == 0, nil, sqlvalue.NewDateTime(scalar.NewDateTime(time.Unix(seconds, 0).In(ddl.GetEventTimeZone(schedule)))))
		}
		timing := []any{"ONE TIME", convertTime(schedule.Start), nil, nil, event.SQLMode, nil}
		if schedule.IsRecurring() {
			timing = []any{"RECURRING", nil, schedule.Interval.FormatValue(), schedule.Interval.Unit, event.SQLMode, convertTime(schedule.Start)}
		}
		// As in MySQL, only the times of the schedule are in the zone of the event.
		convertSessionTime := func(seconds int64) any {
			return sqlvalue.NewDateTime(scalar.NewDateTime(time.Unix(seconds, 0).In(s.values.TimeZone)))
		}
		l.add(slices.Concat([]any{"def", event.Database, event.Name, formatDefiner(event), schedule.TimeZone, "SQL", event.Body}, timing, []any{
			convertTime(schedule.End), string(schedule.Status), choose(schedule.IsPreserved, "PRESERVE", "NOT PRESERVE"),
			convertSessionTime(schedule.CreatedAt), convertSessionTime(schedule.AlteredAt), convertTime(progress.LastExecuted), schedule.Comment, originator,
			"utf8mb4", event.Collation.Name(), l.schema.GetProgramCollation(event).Name(),
		})...)
	}
	return l.rows, nil
}

// describeEventDefinition is SHOW CREATE EVENT.
func (l *listing) describeEventDefinition(database *catalog.Database, name string) (names string, row expression.Row, err error) {
	if err := l.checkEventAccess(database.Name); err != nil {
		return "", nil, err
	}
	event := l.schema.Object(catalog.ObjectEvent, database.Name, name)
	if event == nil {
		return "", nil, ddl.NewUnknownEventError(name)
	}
	return "Event,sql_mode,time_zone,Create Event,character_set_client,collation_connection,Database Collation",
		expression.Row{event.Name, event.SQLMode, event.Schedule.TimeZone, event.SQL, "utf8mb4", event.Collation.Name(), cmp.Or(event.DatabaseCollation, database.Collation).Name()}, nil
}
