package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/expression"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/sql/sysvar"
	"github.com/transload/transload/internal/types/sqlvalue"
)

const maxLockNameLength = 64

// sessionFunctions has the functions that depend on the session or the cluster.
var sessionFunctions = newSessionFunctions()

func newSessionFunctions() map[string]*expression.FunctionDefinition {
	functions := map[string]*expression.FunctionDefinition{}
	// Each function gets its arguments as text, and returns NULL if one of them is NULL.
	define := func(names string, minimumCount, maximumCount int, resultType *sqlvalue.Type, evaluate func(*expression.Context, *Session, []string) (any, error)) {
		for name := range strings.FieldsSeq(names) {
			functions[name] = &expression.FunctionDefinition{Name: name, MinimumCount: minimumCount, MaximumCount: maximumCount, Type: resultType,
				Evaluate: func(ctx *expression.Context, arguments []sqlvalue.Value) (_ sqlvalue.Datum, err error) {
					texts := make([]string, len(arguments))
					for i, argument := range arguments {
						if argument.IsNull() && name == "get_lock" && i == 1 {
							continue // A NULL timeout is 0.
						} else if argument.IsNull() {
							return nil, nil
						}
						if texts[i], err = expression.ToText(ctx, argument.Datum, argument.Type); err != nil {
							return nil, err
						}
					}
					return evaluate(ctx, getSession(ctx), texts)
				}}
		}
	}
	text := getSystemTextType()
	define("current_role", 0, 0, text, func(_ *expression.Context, s *Session, _ []string) (any, error) {
		access, err := s.getAccess()
		return cmp.Or(access, accounts.NewUnrestrictedAccess()).FormatRoles(), err
	})
	define("database schema", 0, 0, text, func(_ *expression.Context, s *Session, _ []string) (any, error) {
		if s.database == "" {
			return nil, nil
		}
		return s.database, nil
	})
	define("connection_id ps_current_thread_id", 0, 0, sqlvalue.TypeUnsigned, func(_ *expression.Context, s *Session, _ []string) (any, error) {
		return uint64(s.options.ConnectionID), nil
	})
	define("row_count", 0, 0, sqlvalue.TypeSigned, func(_ *expression.Context, s *Session, _ []string) (any, error) { return s.counters.RowCount, nil })
	define("found_rows", 0, 0, sqlvalue.TypeSigned, func(_ *expression.Context, s *Session, _ []string) (any, error) { return s.counters.FoundRows, nil })
	define("sleep", 1, 1, sqlvalue.TypeSigned, func(ctx *expression.Context, s *Session, arguments []string) (any, error) {
		if parseTimeout(arguments[0]) < 0 {
			return nil, sqlerror.New(sqlerror.WrongArguments, "Incorrect arguments to sleep.")
		}
		s.discardUnreadSnapshot()
		if remaining := time.Until(s.sleepDeadline); !s.sleepDeadline.IsZero() && remaining < parseTimeout(arguments[0]) {
			s.stopExecutionTimer()
			return true, poll.Sleep(ctx, remaining)
		}
		return false, s.waitWhileConnected(ctx, sleepDisconnectDelay, nil, func(ctx context.Context) error { return poll.Sleep(ctx, parseTimeout(arguments[0])) })
	})
	functions["last_insert_id"] = &expression.FunctionDefinition{Name: "last_insert_id", MaximumCount: 1, Type: sqlvalue.TypeUnsigned, Evaluate: accessLastInsertID}
	define("version", 0, 0, text, func(*expression.Context, *Session, []string) (any, error) { return sysvar.ServerVersion, nil })
	functions["current_user"] = newCurrentUser(nil)
	define("user session_user system_user", 0, 0, text, func(_ *expression.Context, s *Session, _ []string) (any, error) {
		if s.runningSchedule != nil { // The client of an event is its definer, whose host selects the privileges.
			return "event_scheduler@localhost", nil
		}
		return s.options.Client.User + "@" + s.options.Client.Address, nil
	})
	// As in MySQL with secure_file_priv=NULL, no file is readable.
	define("load_file", 1, 1, expression.GetTextType(catalog.CollationBinary, sqlvalue.CoercibilityLiteral), func(*expression.Context, *Session, []string) (any, error) { return nil, nil })
	define("get_lock", 2, 2, sqlvalue.TypeSigned, acquireNamedLock)
	define("release_lock", 1, 1, sqlvalue.TypeSigned, releaseNamedLock)
	define("release_all_locks", 0, 0, sqlvalue.TypeSigned, func(ctx *expression.Context, s *Session, _ []string) (any, error) {
		if err := s.locks.ConfirmLocks(ctx); err != nil {
			return nil, err
		}
		if _, err := s.engine.config.Pipeline.Epoch(); err != nil {
			return nil, err
		}
		return int64(s.locks.ReleaseNamedLocks()), nil
	})
	define("is_used_lock", 1, 1, sqlvalue.TypeSigned, findNamedLockOwner)
	define("is_free_lock", 1, 1, sqlvalue.TypeSigned, func(ctx *expression.Context, s *Session, arguments []string) (any, error) {
		owner, err := findNamedLockOwner(ctx, s, arguments)
		return owner == nil, err
	})
	define("wait_for_executed_gtid_set", 1, 2, sqlvalue.TypeSigned, waitForGTIDSet)
	for name := range strings.FieldsSeq("database schema connection_id version user session_user system_user") {
		functions[name].IsStable = true
	}
	for name := range strings.FieldsSeq("get_lock release_lock release_all_locks is_used_lock is_free_lock") {
		functions[name].IsConstantInCondition = true
	}
	return functions
}

func getSystemTextType() *sqlvalue.Type {
	return expression.GetTextType(catalog.CollationUTF8MB3General, sqlvalue.CoercibilitySystem)
}

// newCurrentUser returns CURRENT_USER for a call in the definition of the last of views.
func newCurrentUser(views []*catalog.Object) *expression.FunctionDefinition {
	return &expression.FunctionDefinition{Name: "current_user", Type: getSystemTextType(), Evaluate: func(ctx *expression.Context, _ []sqlvalue.Value) (name sqlvalue.Datum, err error) {
		s := getSession(ctx)
		err = s.runInViews(views, func() error {
			name = s.account.User + "@" + s.account.Host
			return nil
		})
		return name, err
	}}
}

// accessLastInsertID first sets the id if it has an argument.
func accessLastInsertID(ctx *expression.Context, arguments []sqlvalue.Value) (any, error) {
	s := getSession(ctx)
	if len(arguments) == 1 {
		s.counters.LastInsertID, s.undo.hasSetInsertID = int64(s.values.ToInteger(arguments[0]).Bits), true
		s.statement.hasAssignedInsertID = true
		if s.stateVersion++; arguments[0].IsNull() {
			return nil, nil
		}
	}
	return uint64(s.counters.LastInsertID), s.values.TakeError()
}

func normalizeLockName(name string) (string, error) {
	if name == "" || utf8.RuneCountInString(name) > maxLockNameLength {
		return "", sqlerror.New(sqlerror.UserLockWrongName, "Incorrect user-level lock name '%.64s'.", name)
	}
	return strings.ToLower(name), nil
}

// parseTimeout returns a negative duration for a negative number of seconds.
func parseTimeout(text string) time.Duration {
	seconds, _ := strconv.ParseFloat(text, 64)
	return time.Duration(max(min(seconds, sessionvar.MaxTimeoutSeconds), -1) * float64(time.Second))
}

// MySQL checks the client's connection at these intervals of a wait.
const sleepDisconnectDelay, namedLockDisconnectDelay = 5 * time.Second, time.Second

// waitWhileConnected calls wait, and ends it with disconnectErr, which may be nil, once it has lasted for delay without a client.
func (s *Session) waitWhileConnected(ctx context.Context, delay time.Duration, disconnectErr error, wait func(context.Context) error) error {
	if s.options.ClientLifetime == nil {
		return wait(ctx)
	}
	limited, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.options.ClientLifetime, func() {
		_ = poll.Sleep(limited, delay)
		cancel()
	})()
	if err := wait(limited); ctx.Err() != nil || limited.Err() == nil || !errors.Is(err, context.Canceled) {
		return err
	}
	return disconnectErr
}

func acquireNamedLock(ctx *expression.Context, s *Session, arguments []string) (any, error) {
	name, err := normalizeLockName(arguments[0])
	if err != nil {
		return nil, err
	}
	s.discardUnreadSnapshot()
	isAcquired := false
	err = s.waitWhileConnected(ctx, namedLockDisconnectDelay, errQueryInterrupted, func(ctx context.Context) (err error) {
		isAcquired, err = s.locks.AcquireNamedLock(ctx, name, parseTimeout(arguments[1]))
		return err
	})
	if isAcquired {
		s.undo.namedLocks = append(s.undo.namedLocks, name)
	}
	return isAcquired, err
}

func findNamedLockOwner(ctx *expression.Context, s *Session, arguments []string) (any, error) {
	name, err := normalizeLockName(arguments[0])
	if err != nil {
		return nil, err
	}
	owner, isHeld, err := s.engine.config.Transactions.FindNamedLockOwner(ctx, name)
	if !isHeld {
		return nil, err
	}
	return int64(owner), err
}

// releaseNamedLock returns 1 if the session held the lock, 0 if another one does, and NULL if none does.
func releaseNamedLock(ctx *expression.Context, s *Session, arguments []string) (any, error) {
	if err := s.locks.ConfirmLocks(ctx); err != nil {
		return nil, err
	}
	if name := strings.ToLower(arguments[0]); s.locks.ReleaseNamedLock(name) {
		if index := slices.Index(s.undo.namedLocks, name); index >= 0 {
			s.undo.namedLocks = slices.Delete(s.undo.namedLocks, index, index+1)
		}
		return true, nil
	}
	if owner, err := findNamedLockOwner(ctx, s, arguments); owner == nil {
		return nil, err
	}
	return false, nil
}

// waitForGTIDSet returns 0 once this node has applied the set, and 1 after the timeout.
func waitForGTIDSet(ctx *expression.Context, s *Session, arguments []string) (any, error) {
	set, err := gtid.Parse(arguments[0])
	if err != nil {
		return nil, sqlerror.New(sqlerror.MalformedGTIDSetSpecification, "Malformed GTID set specification '%.200s'.", arguments[0])
	}
	wait := context.Context(ctx)
	if len(arguments) > 1 && parseTimeout(arguments[1]) > 0 {
		var cancel context.CancelFunc
		wait, cancel = context.WithTimeout(ctx, parseTimeout(arguments[1]))
		defer cancel()
	}
	s.discardUnreadSnapshot()
	machine := s.engine.config.Pipeline.Machine()
	for state := machine.State(); !state.ExecutedGTIDSet().ContainsSet(set); {
		if state, err = machine.WaitForChange(wait, state.AppliedIndex); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			return true, nil
		} else if err != nil {
			return nil, err
		}
	}
	return false, nil
}
