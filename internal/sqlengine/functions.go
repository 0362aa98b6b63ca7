package sqlengine

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/transload/transload/internal/gtid"
	"github.com/transload/transload/internal/mysqlcompat"
	"github.com/transload/transload/internal/sqlerror"
)

const maxLockNameLength = 64

var stockFunctions = sync.OnceValue(function.NewRegistry)

// newFunctions returns the functions that depend on the session or the cluster, and those that replace an unsafe stock one.
func newFunctions() map[string]sql.Function {
	functions := map[string]sql.Function{}
	// Each function gets its arguments as text, and returns NULL if one of them is NULL.
	define := func(names string, minimumCount, maximumCount int, resultType sql.Type, evaluate func(*sql.Context, *Session, []string) (any, error)) {
		for name := range strings.FieldsSeq(names) {
			functions[name] = mysqlcompat.NewFunction(name, minimumCount, maximumCount, resultType,
				func(ctx *sql.Context, arguments []any, argumentTypes []sql.Type) (_ any, err error) {
					texts := make([]string, len(arguments))
					for i, argument := range arguments {
						if argument == nil {
							return nil, nil
						}
						if texts[i], err = mysqlcompat.ToText(ctx, argument, argumentTypes[i]); err != nil {
							return nil, err
						}
					}
					return evaluate(ctx, getSession(ctx), texts)
				})
		}
	}
	text := types.CreateLongText(sql.Collation_utf8mb3_general_ci)
	define("version", 0, 0, text, func(*sql.Context, *Session, []string) (any, error) { return ServerVersion, nil })
	define("current_user", 0, 0, text, func(_ *sql.Context, s *Session, _ []string) (any, error) {
		return s.account.User + "@" + s.account.Host, nil
	})
	define("user session_user system_user", 0, 0, text, func(_ *sql.Context, s *Session, _ []string) (any, error) {
		return s.options.Client.User + "@" + s.options.Client.Address, nil
	})
	// As in MySQL with secure_file_priv=NULL, no file is readable.
	define("load_file", 1, 1, types.LongBlob, func(*sql.Context, *Session, []string) (any, error) { return nil, nil })
	define("get_lock", 2, 2, types.Int64, acquireNamedLock)
	define("release_lock", 1, 1, types.Int64, releaseNamedLock)
	define("release_all_locks", 0, 0, types.Int64, func(_ *sql.Context, s *Session, _ []string) (any, error) {
		return int64(s.locks.ReleaseNamedLocks()), nil
	})
	define("is_used_lock", 1, 1, types.Int64, findNamedLockOwner)
	define("is_free_lock", 1, 1, types.Int64, func(ctx *sql.Context, s *Session, arguments []string) (any, error) {
		owner, err := findNamedLockOwner(ctx, s, arguments)
		return owner == nil, err
	})
	define("gtid_subset", 2, 2, types.Int64, func(_ *sql.Context, _ *Session, arguments []string) (any, error) {
		sets, err := parseGTIDSets(arguments)
		return err == nil && sets[1].ContainsSet(sets[0]), err
	})
	define("gtid_subtract", 2, 2, text, func(_ *sql.Context, _ *Session, arguments []string) (any, error) {
		sets, err := parseGTIDSets(arguments)
		if err != nil {
			return nil, err
		}
		return sets[0].Subtract(sets[1]).String(), nil
	})
	define("wait_for_executed_gtid_set", 1, 2, types.Int64, waitForGTIDSet)
	// The load reads JSON in its stored form, which text cannot represent exactly.
	functions["transload_json_binary"] = mysqlcompat.NewFunction("transload_json_binary", 1, 1, types.LongBlob,
		func(ctx *sql.Context, arguments []any, _ []sql.Type) (any, error) {
			if document, ok := arguments[0].(sql.JSONWrapper); ok {
				return mysqlcompat.EncodeJSON(ctx, document)
			}
			return nil, nil
		})
	return functions
}

func normalizeLockName(name string) (string, error) {
	if name == "" || utf8.RuneCountInString(name) > maxLockNameLength {
		return "", sqlerror.New(3057, "Incorrect user-level lock name '%.64s'.", name)
	}
	return strings.ToLower(name), nil
}

// parseTimeout returns a negative duration for a negative number of seconds.
func parseTimeout(text string) time.Duration {
	seconds, _ := strconv.ParseFloat(text, 64)
	return time.Duration(max(min(seconds, maxTimeoutSeconds), -1) * float64(time.Second))
}

func acquireNamedLock(ctx *sql.Context, s *Session, arguments []string) (any, error) {
	name, err := normalizeLockName(arguments[0])
	if err != nil {
		return nil, err
	}
	return s.locks.AcquireNamedLock(ctx, name, parseTimeout(arguments[1]))
}

func findNamedLockOwner(ctx *sql.Context, s *Session, arguments []string) (any, error) {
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
func releaseNamedLock(ctx *sql.Context, s *Session, arguments []string) (any, error) {
	if s.locks.ReleaseNamedLock(strings.ToLower(arguments[0])) {
		return true, nil
	}
	if owner, err := findNamedLockOwner(ctx, s, arguments); owner == nil {
		return nil, err
	}
	return false, nil
}

func parseGTIDSets(texts []string) (sets []gtid.Set, err error) {
	sets = make([]gtid.Set, len(texts))
	for i, text := range texts {
		if sets[i], err = gtid.Parse(text); err != nil {
			return nil, sqlerror.New(1772, "Malformed GTID set specification '%.200s'.", text)
		}
	}
	return sets, nil
}

// waitForGTIDSet returns 0 once this node has applied the set, and 1 after the timeout.
func waitForGTIDSet(ctx *sql.Context, s *Session, arguments []string) (any, error) {
	sets, err := parseGTIDSets(arguments[:1])
	if err != nil {
		return nil, err
	}
	wait := context.Context(ctx)
	if len(arguments) > 1 && parseTimeout(arguments[1]) > 0 {
		var cancel context.CancelFunc
		wait, cancel = context.WithTimeout(ctx, parseTimeout(arguments[1]))
		defer cancel()
	}
	machine := s.engine.config.Pipeline.Machine()
	for state := machine.State(); !state.ExecutedGTIDSet().ContainsSet(sets[0]); {
		if state, err = machine.WaitForChange(wait, state.AppliedIndex); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			return true, nil
		} else if err != nil {
			return nil, err
		}
	}
	return false, nil
}
