package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

const (
	// lockSessionSetup bounds the time that a lock is awaited, and that it is held if this process pauses, to one second each.
	lockSessionSetup = "SET SESSION lock_wait_timeout = 1, wait_timeout = 1"
	globalReadLock   = "FLUSH TABLES WITH READ LOCK"

	// guardStatement holds the global intention lock for 3 s, even if its client disappears, and locks no row and
	// no table of the application. The time covers guardStartTimeout and both timeouts of lockSessionSetup.
	// Guards exclude each other by a table lock. The hint, which MySQL 5.7 ignores, ends that wait if the client disappears.
	guardStatement    = "SELECT /*+ SET_VAR(lock_wait_timeout = 1) */ SLEEP(3), (SELECT 1 FROM performance_schema.setup_actors WHERE FALSE FOR UPDATE)"
	guardStartTimeout = 800 * time.Millisecond
)

// retryWithLongerTimeouts makes short tries first, because the source's writers wait during each.
func retryWithLongerTimeouts(ctx context.Context, try func(timeout time.Duration) error) error {
	const firstTimeout, lastTimeout, triesPerTimeout = 50 * time.Millisecond, 800 * time.Millisecond, 3
	for timeout := firstTimeout; timeout <= lastTimeout; timeout *= 2 {
		for range triesPerTimeout {
			if err := try(timeout); !errors.Is(err, ErrNoPosition) {
				return err
			}
			// The pause stays well below the locker's wait_timeout.
			if err := poll.Sleep(ctx, min(timeout, lastTimeout/2)); err != nil {
				return err
			}
		}
	}
	return ErrNoPosition
}

// startBehindGlobalRequest pauses commits with a request for the global read lock that is never granted.
// While it is pending, no write statement starts. A granted request would mark every table for a flush,
// and statements on a table would then wait for its longest query, even after the request was withdrawn.
func (s *snapshotStarter) startBehindGlobalRequest(ctx context.Context, timeout time.Duration) error {
	guard, err := s.connector.connect(ctx)
	if err != nil {
		return err
	}
	defer guard.Close()
	if err := s.locker.Execute(ctx, lockSessionSetup); err != nil {
		return err
	}
	if err = s.startGuard(ctx, guard); err == nil {
		err = s.tryLock(ctx, globalReadLock, timeout)
	}
	// The locker executes this only after its request has ended. After a failure the guard expires.
	// A guard that has not started in time must end too, or it would delay the guard of the next try in turn.
	_ = s.locker.Execute(ctx, fmt.Sprintf("KILL %d", guard.ConnectionID()))
	return err
}

// startGuard returns once guard holds its lock. The locker makes the check, so that its wait_timeout
// prevents a late request from outliving the guard.
func (s *snapshotStarter) startGuard(ctx context.Context, guard *Conn) error {
	deadline := time.Now().Add(guardStartTimeout)
	ended := make(chan error, 1)
	go func() { ended <- guard.Execute(ctx, guardStatement) }()
	for {
		select {
		case err := <-ended:
			if err == nil || GetErrorNumber(err) == sqlerror.LockWaitTimeout {
				return ErrNoPosition
			}
			return err
		case <-time.After(positionPollInterval):
		}
		sessions, err := s.locker.listSessions(ctx)
		if err != nil {
			return err
		}
		if time.Now().After(deadline) {
			return ErrNoPosition
		}
		if sessions[guard.ConnectionID()].state == "User sleep" {
			return nil
		}
	}
}

// startDuringRotation uses the pause in which the source completes its commits and syncs a new binlog file.
// That pause is too short for a distant leader or a very fast disk.
func (s *snapshotStarter) startDuringRotation(ctx context.Context) error {
	const rotationCount = 3
	for range rotationCount {
		rotated := make(chan error, 1)
		go func() { rotated <- s.locker.Execute(ctx, "FLUSH LOCAL BINARY LOGS") }()
		err := ErrNoPosition
		for errors.Is(err, ErrNoPosition) && len(rotated) == 0 {
			err = s.startBetweenCommits(ctx)
		}
		if err = cmp.Or(<-rotated, err); !errors.Is(err, ErrNoPosition) {
			return err
		}
	}
	return ErrNoPosition
}

// startWithTableLocks needs a lock on every selected table and no other, because a
// commit elsewhere changes no row that the snapshot is read for. Its request lets writers pass.
func (s *snapshotStarter) startWithTableLocks(ctx context.Context) error {
	if err := s.locker.Execute(ctx, lockSessionSetup); err != nil {
		return err
	}
	lockedNames, err := listTableNames(ctx, s.locker, s.options.Databases)
	if err != nil {
		return err
	}
	statement := "DO 0"
	if len(lockedNames) > 0 {
		statement = "LOCK TABLES " + strings.Join(lockedNames, " READ, ") + " READ"
	}
	if err := retryWithLongerTimeouts(ctx, func(timeout time.Duration) error { return s.tryLock(ctx, statement, timeout) }); err != nil {
		return err
	}
	names, err := listTableNames(ctx, s.locker, s.options.Databases)
	for _, name := range names {
		if _, isLocked := slices.BinarySearch(lockedNames, name); !isLocked {
			return fmt.Errorf("table %s was created while the others were being locked: %w", name, ErrDefinitionChanged)
		}
	}
	return err
}

// tryLock starts the transactions under the lock of statement, or between two commits while it is pending.
// It returns ErrNoPosition if neither happened within timeout.
func (s *snapshotStarter) tryLock(ctx context.Context, statement string, timeout time.Duration) error {
	lockResult := make(chan error, 1)
	go func() { lockResult <- s.locker.Execute(ctx, statement) }()
	result := ErrNoPosition
	for deadline := time.Now().Add(timeout); ; {
		select {
		case err := <-lockResult:
			switch number := GetErrorNumber(err); {
			case number == sqlerror.QueryInterrupted || number == sqlerror.LockWaitTimeout:
				return result
			case err != nil:
				return err
			case errors.Is(result, ErrNoPosition):
				return s.startUnderLock(ctx, timeout)
			default:
				return errors.Join(result, s.locker.Execute(ctx, "UNLOCK TABLES"))
			}
		case <-time.After(positionPollInterval):
		}
		if errors.Is(result, ErrNoPosition) && time.Now().Before(deadline) {
			if result = s.startBetweenCommits(ctx); errors.Is(result, ErrNoPosition) {
				continue
			}
		}
		if err := s.Connections[0].Execute(ctx, fmt.Sprintf("KILL QUERY %d", s.locker.ConnectionID())); err != nil {
			// The request ends by lock_wait_timeout.
			return cmp.Or(err, <-lockResult)
		}
	}
}

// listTableNames returns the sorted, qualified names of the base tables.
func listTableNames(ctx context.Context, conn *Conn, selected []string) ([]string, error) {
	databases, err := conn.ListDatabases(ctx, selected)
	if err != nil {
		return nil, err
	}
	tables, err := conn.ListTables(ctx, databases)
	var names []string
	for _, table := range tables {
		if !table.IsView {
			names = append(names, table.QualifiedName())
		}
	}
	slices.Sort(names)
	return names, err
}
