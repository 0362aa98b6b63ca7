package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
)

const (
	// checkInterval is also the time for which a table's rowsRevision must be stable before a background comparison,
	// so that a series of statements costs the source one scan.
	checkInterval = 3 * time.Second
	// maxCheckRoundCount bounds the rounds before a freeze, which continuous DDL would otherwise postpone forever.
	maxCheckRoundCount = 3
)

// checkState is what a term keeps about the comparisons.
type checkState struct {
	checkTask task
	// checkLock admits one round of comparisons at a time.
	checkLock *semaphore.Weighted
	// verificationCount is the number of running verifications of the source. Their results replace the background scans.
	verificationCount atomic.Int32
}

func (s *checkState) initializeChecks() {
	s.checkLock = semaphore.NewWeighted(1)
}

func (c *leaderController) runBackgroundChecks(ctx context.Context, current state.Record) error {
	var previousRevisions map[string]bool
	for {
		revisions := map[string]bool{}
		_, err := c.runCheckRound(ctx, current, checkRound{options: c.newVerifyOptions(current), endsWhenOutdated: true, isSelected: func(check tableCheck) bool {
			revisions[check.rowsRevision] = true
			return !check.includesRows || (previousRevisions[check.rowsRevision] && !check.needsFreeze() && c.verificationCount.Load() == 0 &&
				!failpoint.IsArmed("skip-background-scans"))
		}})
		if err != nil && !errors.Is(err, errRoundOutdated) {
			return err
		}
		if previousRevisions != nil {
			c.checkTask.setRetryError(nil)
		}
		previousRevisions = revisions
		if err := poll.Sleep(ctx, checkInterval); err != nil {
			return err
		}
	}
}

// checkTablesBeforeFreeze completes the pending comparisons while writes continue, and fails if the sides differ.
func (c *leaderController) checkTablesBeforeFreeze(ctx context.Context, current state.Record, timeout time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout of %s expired", timeout))
	defer cancel()
	deadline, _ := ctx.Deadline()
	round := checkRound{options: c.newVerifyOptions(current), isSelected: func(check tableCheck) bool { return !check.needsFreeze() }}
	for roundCount := 1; ; roundCount++ {
		startTime := time.Now()
		var compared []tableCheck
		err := poll.Retry(ctx, stream.IsTransient, func(ctx context.Context) (err error) {
			if err := c.applyLatestDDL(ctx, current); err != nil {
				return err
			}
			if compared, err = c.runCheckRound(ctx, current, round); err != nil || len(compared) == 0 {
				return err
			}
			return c.applyLatestDDL(ctx, current)
		})
		if err != nil {
			return c.describeUnfinishedChecks(current, err)
		}
		summary, err := summarizeChecks(c.machine.State(), &current)
		if err != nil {
			return err
		}
		if roundCount == maxCheckRoundCount || !needsAnotherRound(compared, summary.pending, time.Since(startTime), time.Until(deadline)) {
			return c.rejectDifferences(current)
		}
	}
}

// needsAnotherRound decides, after a round that took duration, whether the pending comparisons precede the freeze. Definitions
// need no scan. Rows that DDL changed both before and during that round are left to the freeze if too little time remains,
// since a repeated command would get no further.
func needsAnotherRound(compared, pending []tableCheck, duration, remainingTime time.Duration) bool {
	wasScanned := map[uint32]bool{}
	for _, check := range compared {
		wasScanned[check.table.ID] = check.includesRows
	}
	return slices.ContainsFunc(pending, func(check tableCheck) bool {
		return check.includesRows && !check.needsFreeze() && (!wasScanned[check.table.ID] || remainingTime > 2*duration)
	})
}

// checkTablesInFreeze compares what has changed since checkTablesBeforeFreeze, which is usually nothing.
// Both sides must have the same transactions, and accept no writes.
func (c *leaderController) checkTablesInFreeze(ctx context.Context, current state.Record) error {
	options := c.newVerifyOptions(current)
	options.Throttle, options.ViewAt = nil, c.openFrozenView
	if _, err := c.runCheckRound(ctx, current, checkRound{options: options, isFrozen: true, isSelected: func(tableCheck) bool { return true }}); err != nil {
		return c.describeUnfinishedChecks(current, err)
	}
	if len(getCheckStatus(c.machine.State(), &current).UncheckedTables) > 0 {
		return c.describeUnfinishedChecks(current, source.ErrRetry)
	}
	return cmp.Or(c.rejectDifferences(current), c.compareUncertainRows(ctx, current))
}

func (c *leaderController) describeUnfinishedChecks(current state.Record, cause error) error {
	status := getCheckStatus(c.machine.State(), &current)
	if len(status.UncheckedTables) == 0 {
		return cause
	}
	return fmt.Errorf("the comparison of %.*s with the source has not finished, and continues after %d rows; repeat the command with a longer --timeout, or once "+
		"`transload migrate status` lists no unchecked tables: %w", maxDifferenceLength, strings.Join(status.UncheckedTables, ", "), status.ComparedRows, cause)
}

func (c *leaderController) rejectDifferences(current state.Record) error {
	applied := c.machine.State()
	summary, err := summarizeChecks(applied, &current)
	if err != nil {
		return err
	}
	if err := c.manager.rejectBlockedTables(applied); err != nil {
		return err
	}
	hint := "Repair the source, and repeat `transload migrate verify`"
	if current.Reverse != nil {
		hint = "On the cluster, replace each such table with a copy (CREATE TABLE, INSERT ... SELECT, DROP TABLE, RENAME TABLE) and " +
			"repeat `transload migrate verify`, or stay on the cluster with `transload migrate finish`"
	} else if text := c.manager.formatRecopyCommand(summary.listDifferingNames()); text != "" {
		hint += "; or copy those tables again: " + text
	}
	return summary.rejectDifferences(hint)
}

// detectSourceFailover makes every table pending if config reaches another server than the comparisons have read. A promoted
// replica may have other rows at the same GTID set.
func (c *leaderController) detectSourceFailover(ctx context.Context, config source.Config) error {
	uuid, _, err := readSourceIdentity(ctx, config)
	if err != nil {
		return err
	}
	c.streamProgress.SetSourceUUID(uuid)
	return c.store.CommitEvent(nil, state.SourceIdentified{Address: config.Address, ServerUUID: uuid})
}
