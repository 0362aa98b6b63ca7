package engine

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/transload/transload/internal/base/generic"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/mysql/wire"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/effects"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/parser"
	"github.com/transload/transload/internal/sql/program"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
	"github.com/transload/transload/internal/types/sqlvalue"
)

// IsEventSchedulerOn returns the variable event_scheduler in state.
func (*Engine) IsEventSchedulerOn(state *statemachine.State) bool {
	value := state.Record(sessionvar.RecordPrefix + "event_scheduler")
	return value == nil || string(value) == "ON"
}

// discardedResults is the ResultWriter of an event.
type discardedResults struct{}

func (discardedResults) WriteFields([]*wire.Field) error { return nil }
func (discardedResults) WriteRow([]wire.Value) error     { return nil }
func (discardedResults) IsBinary() bool                  { return false }

// RunEvent executes the body of event in a new session of its definer, and calls hook before each commit.
// endsWithCommit commits a transaction that the body leaves open, also after an SQL error.
func (s *Session) RunEvent(ctx context.Context, event *catalog.Object, hook txn.CommitHook, endsWithCommit bool) error {
	if _, isValid := sqlvalue.ParseTimeZone(event.Schedule.TimeZone); !isValid {
		return sqlerror.NewUnsupported("an event in the time zone %s", event.Schedule.TimeZone)
	}
	s.locks.CommitHook, s.variables.Values["time_zone"] = hook, event.Schedule.TimeZone
	s.runningSchedule, s.counters.RowCount = event.Schedule, -1
	s.roles, s.privileges = nil, privileges{} // activate_all_roles_on_login does not apply to a definer.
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
		err = s.runProgram(sqlContext, &program.Invocation{Program: body}, discardedResults{})
		if endsWithCommit && ctx.Err() == nil && !bypassesHandlers(err) && !s.isEventRepeated(err) && !PromisesRollback(err) {
			return cmp.Or(s.ImplicitCommit(ctx), err)
		}
		return err
	})
}

// isEventRepeated reports whether err must end the running event, so that the scheduler can repeat it.
func (s *Session) isEventRepeated(err error) bool {
	return s.runningSchedule != nil && txn.IsTemporaryFileFailure(err)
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
	session := s.newDDLSession(s.NewContext(ctx))
	session.Collation = event.Collation // ALTER EVENT on a MySQL replica stores the logged one.
	_, err = schemachange.Execute(ctx, epoch, schemachange.Request{
		Session: session, SQL: generic.IfElse(event.Schedule.IsPreserved, "ALTER EVENT "+name+" DISABLE", "DROP EVENT IF EXISTS "+name),
		Locks: s.getSchemaLocks(), Base: logentry.Transaction{Origin: logentry.OriginClient},
		Validate: func(*ddl.Result) error {
			return generic.IfElse(epoch.State().Catalog.Object(event.Kind, event.Database, event.Name) == event, nil, errEventChanged)
		},
	})
	return generic.IfElse(errors.Is(err, errEventChanged), nil, err)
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
		if query.IsExpression = true; effects.MayStartTransaction(query) || query.ParameterCount > 0 {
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

// describeEventDefinition is SHOW CREATE EVENT.
func (s *Session) describeEventDefinition(schema *catalog.Catalog, database *catalog.Database, name string) (names string, row expression.Row, err error) {
	if err := s.checkEventAccess(database.Name); err != nil {
		return "", nil, err
	}
	event := schema.Object(catalog.ObjectEvent, database.Name, name)
	if event == nil {
		return "", nil, ddl.NewUnknownEventError(name)
	}
	return "Event,sql_mode,time_zone,Create Event,character_set_client,collation_connection,Database Collation",
		expression.Row{event.Name, event.SQLMode, event.Schedule.TimeZone, event.SQL, "utf8mb4", event.Collation.Name(), cmp.Or(event.DatabaseCollation, database.Collation).Name()}, nil
}
