package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// The connections of a snapshot have one known GTID set if no commit is in progress while they start.
// startBetweenCommits proves that from the source's GTID state. If commits never pause by themselves,
// commit_barrier.go delays writers until they do. See journal/snapshot-position.md.

const (
	startSnapshotStatement = "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY"

	positionPollInterval = 2 * time.Millisecond
	// lockFreeTimeout is how long a pause between commits is awaited before writers are delayed.
	lockFreeTimeout = 100 * time.Millisecond
	// unprivilegedTimeout is how long it is awaited if the account cannot delay them.
	unprivilegedTimeout = 3 * time.Second
)

// ErrNoPosition means that a commit was in progress at every attempt to start a snapshot.
var ErrNoPosition = fmt.Errorf("the source never paused between commits; %w", ErrRetry)

// snapshotStarter starts the transactions of a Snapshot and sets its GTIDSet.
type snapshotStarter struct {
	*Snapshot
	connector *connector
	// locker is a session of its own, and the caller releases its lock by closing it.
	locker *Conn
	// lastOwned is gtid_owned at the previous try.
	lastOwned string
}

func (s *snapshotStarter) start(ctx context.Context) error {
	if !s.locker.Profile().HasMetadataLocks {
		return s.startWithEqualSets(ctx)
	} else if s.options.IsApproximate {
		return s.startAtFixedSet(ctx)
	}
	err := s.startWithoutLock(ctx, lockFreeTimeout)
	if s.stopBaseline(); !errors.Is(err, ErrNoPosition) {
		return err
	} else if s.locker.profile.HasGTIDDomains {
		return s.startWithBlockedCommits(ctx)
	}
	err = retryWithLongerTimeouts(ctx, func(timeout time.Duration) error { return s.startBehindGlobalRequest(ctx, timeout) })
	if !IsAccessDenied(err) && GetErrorNumber(err) != sqlerror.NoSuchTable {
		return err
	}
	// These need RELOAD alone, LOCK TABLES alone, and neither.
	for _, start := range []func(context.Context) error{
		s.startDuringRotation, s.startWithTableLocks,
		func(ctx context.Context) error { return s.startWithoutLock(ctx, unprivilegedTimeout) },
	} {
		if err := start(ctx); !IsAccessDenied(err) && !errors.Is(err, ErrNoPosition) {
			return err
		}
	}
	return fmt.Errorf("%w; grant RELOAD and LOCK TABLES on *.* to the source account", ErrNoPosition)
}

// startWithoutLock waits up to timeout for a pause between commits.
func (s *snapshotStarter) startWithoutLock(ctx context.Context, timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); ; {
		if err := s.startBetweenCommits(ctx); !errors.Is(err, ErrNoPosition) || time.Now().After(deadline) {
			return err
		}
		if err := poll.Sleep(ctx, positionPollInterval); err != nil {
			return err
		}
	}
}

func (s *snapshotStarter) startTransactions(ctx context.Context) error {
	return s.executeOnReaders(ctx, startSnapshotStatement)
}

// startUnderLock requires the locker to hold its lock, and releases that. It waits up to timeout for a pause between XA statements.
func (s *snapshotStarter) startUnderLock(ctx context.Context, timeout time.Duration) error {
	err := s.startBetweenXAStatements(ctx)
	for deadline := time.Now().Add(timeout); errors.Is(err, ErrNoPosition) && time.Now().Before(deadline); {
		if err = poll.Sleep(ctx, positionPollInterval); err == nil {
			err = s.startBetweenXAStatements(ctx)
		}
	}
	if err != nil && !errors.Is(err, ErrNoPosition) {
		return err
	}
	// The session never reconnects, so success proves that the lock was held throughout.
	return cmp.Or(s.locker.Execute(ctx, "UNLOCK TABLES"), err)
}

// startBetweenXAStatements returns ErrNoPosition if a commit may have passed the lock. In MySQL 5.7, a prepared
// transaction whose client has disconnected holds no metadata lock.
func (s *snapshotStarter) startBetweenXAStatements(ctx context.Context) error {
	if !s.locker.Profile().CommitsXAWithoutLocks {
		return s.startAtFixedSet(ctx)
	}
	const countQuery = "SHOW GLOBAL STATUS LIKE 'Com\\_xa\\_commit'"
	before, err := s.locker.Query(ctx, countQuery)
	if err == nil {
		err = rejectXAStatement(ctx, s.locker)
	}
	if err == nil {
		err = s.startAtFixedSet(ctx)
	}
	if err != nil {
		return err
	}
	after, err := s.locker.Query(ctx, countQuery)
	if err == nil && !slices.EqualFunc(before, after, slices.Equal) {
		return ErrNoPosition
	}
	return err
}

func (s *snapshotStarter) startAtFixedSet(ctx context.Context) error {
	var group errgroup.Group
	group.Go(func() error { return s.startTransactions(ctx) })
	group.Go(func() (err error) {
		if s.GTIDSet, err = s.locker.ReadExecutedGTIDSet(ctx); err != nil {
			return err
		}
		return s.rejectPreparedXA(ctx, s.locker)
	})
	return group.Wait()
}

var xaEndPattern = regexp.MustCompile(`(?i)\bXA\s+(?:PREPARE|COMMIT|ROLLBACK)\b`)

// rejectXAStatement returns ErrNoPosition while an XA statement runs. Its rows may become visible before it owns a GTID,
// or after that has entered gtid_executed.
func rejectXAStatement(ctx context.Context, observer *Conn) error {
	sessions, err := observer.listSessions(ctx)
	for _, running := range sessions {
		if xaEndPattern.MatchString(running.statement) {
			return ErrNoPosition
		}
	}
	return err
}

// startBetweenCommits returns ErrNoPosition if a commit was in progress at any time.
//
// A transaction's GTID enters gtid_owned before its rows become visible, and moves to gtid_executed
// after that. So the transactions see all of a set that was read before they started. They see nothing
// else if, after they started, no owner is committing and then the set is still the same.
func (s *snapshotStarter) startBetweenCommits(ctx context.Context) error {
	if s.locker.profile.HasGTIDDomains {
		return s.startBetweenDomainCommits(ctx)
	}
	observer := s.Connections[0]
	// This only saves a try that would fail.
	if err := s.rejectCommitInProgress(ctx, observer); err != nil {
		return err
	}
	before, err := observer.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	if err := rejectXAStatement(ctx, observer); err != nil {
		return err
	}
	if err := s.rejectPreparedXA(ctx, observer); err != nil {
		return err
	}
	if err := s.startTransactions(ctx); err != nil {
		return err
	}
	if observer.Profile().CommitsXAWithoutLocks {
		if err := rejectXAStatement(ctx, observer); err != nil {
			return err
		}
	}
	if err := s.rejectCommitInProgress(ctx, observer); err != nil {
		return err
	}
	if s.GTIDSet, err = observer.ReadExecutedGTIDSet(ctx); err == nil && !s.GTIDSet.Equal(before) {
		return ErrNoPosition
	}
	return err
}

var (
	uuidPattern      = regexp.MustCompile(`[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}`)
	gtidOwnerPattern = regexp.MustCompile(`#(\d+)`)
	// statesBeforeCommit are states that a session never has between the start of its commit and the release of its GTID.
	statesBeforeCommit = []string{
		stateIdle, "Waiting for global read lock", stateMetadataLockWait, "Waiting for preceding transaction to commit",
		"Waiting for an event from Coordinator",
	}
)

// rejectCommitInProgress returns ErrNoPosition if the owner of a GTID may be committing. A replica's
// applier owns one from the start of its transaction, and so also while it waits behind a lock request.
func (s *snapshotStarter) rejectCommitInProgress(ctx context.Context, observer *Conn) error {
	owned, err := observer.ReadVariable(ctx, "gtid_owned")
	if err != nil || owned == "" {
		return err
	}
	// Owners that change are not worth the cost of a process list.
	if owned != s.lastOwned {
		s.lastOwned = owned
		return ErrNoPosition
	}
	sessions, err := observer.listSessions(ctx)
	if err != nil {
		return err
	}
	if mayBeCommitting(owned, sessions) {
		return ErrNoPosition
	}
	return nil
}

// mayBeCommitting is false only if every session in the non-empty gtid_owned value owned is known not to be committing.
func mayBeCommitting(owned string, sessions map[uint32]sessionActivity) bool {
	// MySQL prints no separator between a connection ID and the next UUID.
	owners := gtidOwnerPattern.FindAllStringSubmatch(uuidPattern.ReplaceAllString(owned, ","), -1)
	return len(owners) == 0 || slices.ContainsFunc(owners, func(owner []string) bool {
		connectionID, err := strconv.ParseUint(owner[1], 10, 32)
		return err != nil || !slices.Contains(statesBeforeCommit, sessions[uint32(connectionID)].state)
	})
}

func (s *snapshotStarter) rejectPreparedXA(ctx context.Context, conn *Conn) error {
	if !s.options.RejectPreparedXA {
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
