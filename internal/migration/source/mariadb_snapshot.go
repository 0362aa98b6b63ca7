package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// MariaDB adds a transaction to gtid_binlog_pos before its rows are visible, and has no gtid_owned. Outside a transaction,
// Binlog_snapshot_position is the end of the last visible commit, which shows whether one is in progress.
//
// A transaction's own value of that status variable is not used: the server keeps it in one buffer for all sessions.

// readVisibleGTIDSet returns a set that each later snapshot sees, or ErrNoPosition if a commit is in progress. c must not be in a transaction.
func (c *Conn) readVisibleGTIDSet(ctx context.Context, timeout time.Duration) (gtid.Set, error) {
	rowSets, err := c.QueryAll(ctx, []string{"SELECT " + c.profile.FormatVariable("gtid_executed"), "SHOW MASTER STATUS"})
	if err != nil {
		return gtid.Set{}, err
	} else if len(rowSets[1]) == 0 {
		return gtid.Set{}, errors.New("the source has no binlog")
	}
	for end, deadline := rowSets[1][0], time.Now().Add(timeout); ; {
		status, err := c.Query(ctx, "SHOW STATUS LIKE 'Binlog\\_snapshot\\_%'")
		if err != nil {
			return gtid.Set{}, err
		}
		// The names of files and the offsets are decimal numbers of growing length.
		compare := func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
		if len(status) == 2 && cmp.Or(compare(status[0][1], end[0]), compare(status[1][1], end[1])) >= 0 {
			if err := c.waitForUnacknowledgedCommits(ctx, deadline); err != nil {
				return gtid.Set{}, err
			}
			return c.ParseGTIDSet(rowSets[0][0][0])
		} else if time.Now().After(deadline) {
			return gtid.Set{}, ErrNoPosition
		}
		if err := poll.Sleep(ctx, positionPollInterval); err != nil {
			return gtid.Set{}, err
		}
	}
}

// WaitForVisibleCommits returns once MariaDB shows the rows of each transaction that its binlog has at the call.
func (c *Conn) WaitForVisibleCommits(ctx context.Context) error {
	_, err := c.readVisibleGTIDSet(ctx, commitWaitTimeout)
	return err
}

// waitForUnacknowledgedCommits returns once the commits that wait for a semisynchronous replica at the call are visible, or ErrNoPosition
// after deadline. A rotation or a checkpoint event moves Binlog_snapshot_position past such a commit.
func (c *Conn) waitForUnacknowledgedCommits(ctx context.Context, deadline time.Time) error {
	const waitersQuery = "SELECT QUERY_ID FROM information_schema.PROCESSLIST " +
		"WHERE @@global.rpl_semi_sync_master_wait_point = 'AFTER_SYNC' AND STATE LIKE 'Waiting for semi-sync ACK%'"
	// One group commit waits at a time, and a later one is not in the caller's set.
	rows, err := c.Query(ctx, waitersQuery)
	for err == nil && len(rows) > 0 {
		if time.Now().After(deadline) {
			return ErrNoPosition
		}
		if err = poll.Sleep(ctx, positionPollInterval); err == nil {
			rows, err = c.Query(ctx, waitersQuery+" AND QUERY_ID = "+rows[0][0])
		}
	}
	return err
}

// startBetweenDomainCommits is startBetweenCommits for MariaDB. The transactions see all of a set that was visible before they started,
// and nothing else if the binlog has no other transaction after that.
func (s *snapshotStarter) startBetweenDomainCommits(ctx context.Context) error {
	before, err := s.locker.readVisibleGTIDSet(ctx, 0)
	if err != nil {
		return err
	}
	if err := rejectXAStatement(ctx, s.locker); err != nil {
		return err
	}
	if err := s.rejectPreparedXA(ctx, s.locker); err != nil {
		return err
	}
	if err := s.startTransactions(ctx); err != nil {
		return err
	}
	if s.GTIDSet, err = s.locker.ReadExecutedGTIDSet(ctx); err == nil && !s.GTIDSet.Equal(before) {
		return ErrNoPosition
	}
	return err
}

// startWithBlockedCommits pauses commits with BACKUP STAGE, which neither waits for queries nor flushes InnoDB's tables.
func (s *snapshotStarter) startWithBlockedCommits(ctx context.Context) error {
	err := s.locker.Execute(ctx, lockSessionSetup, "BACKUP STAGE START", "BACKUP STAGE BLOCK_COMMIT")
	if IsAccessDenied(err) {
		if err = s.startWithoutLock(ctx, unprivilegedTimeout); errors.Is(err, ErrNoPosition) {
			return fmt.Errorf("%w; grant RELOAD on *.* to the source account", err)
		}
		return err
	} else if number := GetErrorNumber(err); number == sqlerror.LockWaitTimeout || number == sqlerror.Deadlock {
		return fmt.Errorf("a backup or DDL keeps its commits from pausing: %w", ErrNoPosition)
	} else if err != nil {
		return err
	}
	// After an error, the caller's Close ends the stage.
	if err := s.startWithoutLock(ctx, lockFreeTimeout); err != nil {
		return err
	}
	return s.locker.Execute(ctx, "BACKUP STAGE END")
}

// startInDomains is BoundedSnapshot.Start for MariaDB, up to the check of its result.
func (s *BoundedSnapshot) startInDomains(ctx context.Context) (first, last gtid.Set, err error) {
	if err := s.Conn.Execute(ctx, "ROLLBACK"); err != nil {
		return first, last, err
	}
	if first, err = s.Conn.readVisibleGTIDSet(ctx, commitWaitTimeout); err == nil {
		err = s.Conn.Execute(ctx, startSnapshotStatement)
	}
	if err == nil {
		last, err = s.Conn.ReadExecutedGTIDSet(ctx)
	}
	return first, last, err
}
