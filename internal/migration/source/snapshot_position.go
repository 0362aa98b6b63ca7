package source

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/poll"
	"github.com/transload/transload/internal/sqlerror"
)

// The connections of a snapshot have one known GTID set if no commit is in progress while they start.
// A read lock guarantees that, but a source whose rows always have lock waiters never grants one: the
// request waits for a running statement, which waits for a row lock, whose holder waits behind the
// request. MySQL does not detect that cycle. Nothing commits during it either, so while the lock is
// pending, startWithoutLock proves the same from the source's GTID state. See journal/snapshot-position.md.

// lockSessionSetup bounds how long the source's writers can stall: one second while the lock is
// awaited, and five if this process pauses while it holds the lock.
const lockSessionSetup = "SET SESSION lock_wait_timeout = 1, wait_timeout = 5"

// ErrNoPosition means that the source neither granted a read lock nor paused between commits.
var ErrNoPosition = fmt.Errorf("the source granted no read lock and never paused between commits; %w", ErrRetry)

// snapshotStarter starts the transactions of a Snapshot and sets its GTIDSet.
type snapshotStarter struct {
	*Snapshot
	config  Config
	options SnapshotOptions
	// locker is a session of its own, and the caller releases its lock by closing it.
	locker *Conn
}

func (s snapshotStarter) start(ctx context.Context) error {
	const flush = "FLUSH TABLES WITH READ LOCK"
	if err := s.locker.Execute(ctx, lockSessionSetup); err != nil {
		return err
	}
	if !s.locker.IsTransload() {
		if err := refuseLongStatements(ctx, s.locker); err != nil {
			return err
		}
	}
	flushError := s.startWithLock(ctx, flush)
	if !IsAccessDenied(flushError) {
		return flushError
	}
	// Managed services withhold the global lock.
	if err := s.startWithTableLocks(ctx); errors.Is(err, ErrNoPosition) {
		return fmt.Errorf("%w; grant RELOAD to the source account, or load a dump", err)
	} else if errors.Is(err, ErrRetry) {
		return err
	} else if err != nil {
		return errors.Join(err, flushError)
	}
	return nil
}

// startWithTableLocks has the same barrier as the global lock if it locks every selected table, because a
// commit elsewhere changes no row that the snapshot is read for. Its request lets writers pass.
func (s snapshotStarter) startWithTableLocks(ctx context.Context) error {
	lockedNames, err := listTableNames(ctx, s.locker, s.options.Databases)
	if err != nil {
		return err
	}
	statement := "DO 0"
	if len(lockedNames) > 0 {
		statement = "LOCK TABLES " + strings.Join(lockedNames, " READ, ") + " READ"
	}
	if err := s.startWithLock(ctx, statement); err != nil {
		return err
	}
	// The locker may be closed by now.
	conn, err := Connect(ctx, s.config)
	if err != nil {
		return err
	}
	defer conn.Close()
	names, err := listTableNames(ctx, conn, s.options.Databases)
	for _, name := range names {
		if _, isLocked := slices.BinarySearch(lockedNames, name); !isLocked {
			return fmt.Errorf("table %s was created while the others were being locked: %w", name, ErrDefinitionChanged)
		}
	}
	return err
}

// startWithLock makes many short tries first, because lock_wait_timeout cannot be below one second.
func (s snapshotStarter) startWithLock(ctx context.Context, statement string) error {
	const firstTimeout, lastTimeout, triesPerTimeout = 50 * time.Millisecond, 800 * time.Millisecond, 3
	if s.locker.IsTransload() {
		if err := s.locker.Execute(ctx, statement); err != nil {
			return err
		}
		return s.startUnderLock(ctx)
	}
	for timeout := firstTimeout; timeout <= lastTimeout; timeout *= 2 {
		for range triesPerTimeout {
			if err := s.tryLock(ctx, statement, timeout); !errors.Is(err, ErrNoPosition) {
				return err
			}
			if err := poll.Sleep(ctx, timeout); err != nil {
				return err
			}
		}
	}
	return ErrNoPosition
}

// tryLock returns ErrNoPosition if it has withdrawn the request after timeout.
func (s snapshotStarter) tryLock(ctx context.Context, statement string, timeout time.Duration) error {
	const pollInterval = 2 * time.Millisecond
	observer, lockEnded := s.Connections[0], make(chan struct{})
	var lockError error
	go func() {
		defer close(lockEnded)
		lockError = s.locker.Execute(ctx, statement)
	}()
	for deadline := time.Now().Add(timeout); ; {
		select {
		case <-lockEnded:
			if number := GetErrorNumber(lockError); number == sqlerror.QueryInterrupted || number == sqlerror.LockWaitTimeout {
				return ErrNoPosition
			} else if lockError != nil {
				return lockError
			}
			return s.startUnderLock(ctx)
		case <-time.After(pollInterval):
		}
		if time.Now().After(deadline) {
			// After a failure the try ends by lock_wait_timeout.
			_ = observer.Execute(ctx, fmt.Sprintf("KILL QUERY %d", s.locker.ConnectionID()))
		} else if err := s.startWithoutLock(ctx); !errors.Is(err, ErrNoPosition) {
			// A closed socket would not end the wait at once.
			_ = observer.Execute(ctx, fmt.Sprintf("KILL %d", s.locker.ConnectionID()))
			s.locker.Close()
			<-lockEnded
			return err
		}
	}
}

func (s snapshotStarter) startTransactions(ctx context.Context) error {
	return s.runOnEach(func(i int) error {
		return s.Connections[i].Execute(ctx, "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY")
	})
}

func (s snapshotStarter) startUnderLock(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() error { return s.startTransactions(ctx) })
	group.Go(func() (err error) {
		if s.GTIDSet, err = s.locker.ReadExecutedGTIDSet(ctx); err != nil {
			return err
		}
		return s.refusePreparedXA(ctx, s.locker)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	// The session never reconnects, so success proves that the lock was held throughout.
	return s.locker.Execute(ctx, "UNLOCK TABLES")
}

var xaEndPattern = regexp.MustCompile(`(?i)\bXA\s+(?:PREPARE|COMMIT|ROLLBACK)\b`)

// startWithoutLock returns ErrNoPosition if a commit was in progress at any time.
//
// A transaction's GTID enters gtid_owned before its rows become visible, and moves to gtid_executed
// after that. So the transactions see all of a set that was read before they started. They see nothing
// else if, after they started, nothing is owned and then the set is still the same.
func (s snapshotStarter) startWithoutLock(ctx context.Context) error {
	observer := s.Connections[0]
	requireNoOwnedGTID := func() error {
		owned, err := observer.ReadVariable(ctx, "gtid_owned")
		if err == nil && owned != "" {
			return ErrNoPosition
		}
		return err
	}
	// This only saves a try that would fail.
	if err := requireNoOwnedGTID(); err != nil {
		return err
	}
	before, err := observer.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	// An XA statement may take effect after its GTID has entered gtid_executed.
	if statements, err := observer.listRunningStatements(ctx); err != nil {
		return err
	} else if slices.ContainsFunc(statements, func(running runningStatement) bool { return xaEndPattern.MatchString(running.text) }) {
		return ErrNoPosition
	}
	if err := s.refusePreparedXA(ctx, observer); err != nil {
		return err
	}
	if err := s.startTransactions(ctx); err != nil {
		return err
	}
	if err := requireNoOwnedGTID(); err != nil {
		return err
	}
	if s.GTIDSet, err = observer.ReadExecutedGTIDSet(ctx); err == nil && !s.GTIDSet.Equal(before) {
		return ErrNoPosition
	}
	return err
}

// refuseLongStatements finds statements that FLUSH TABLES would wait for. Even after it has timed out,
// other statements on their tables wait until they end, so it is not attempted while there are any.
func refuseLongStatements(ctx context.Context, locker *Conn) error {
	const longSeconds = 2
	statements, err := locker.listRunningStatements(ctx)
	for _, statement := range statements {
		if statement.seconds >= longSeconds && statement.state != "User lock" {
			return fmt.Errorf("connection %s has been running a statement for %d s, and a lock would stall writers behind it: %w",
				statement.connectionID, statement.seconds, ErrRetry)
		}
	}
	return err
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

func (s snapshotStarter) refusePreparedXA(ctx context.Context, conn *Conn) error {
	if !s.options.RefusePreparedXA {
		return nil
	}
	count, err := conn.CountPreparedXA(ctx)
	if err == nil && count > 0 {
		return fmt.Errorf("%d XA transactions are prepared; the load starts once XA RECOVER shows none: %w", count, ErrRetry)
	}
	if errors.Is(err, ErrXARecoverDenied) {
		// The stream stops at the commit of a transaction whose rows it has not seen.
		return nil
	}
	return err
}
