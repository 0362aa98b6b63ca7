// Package comparison decides which tables must be compared with the source, has package verify compare them, and records the
// results. A cutover or rollback waits for those.
package comparison

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/stream/statement"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// checkInterval is also the time without a request for a table's rows before a background comparison,
	// so that a series of statements costs the source one scan.
	checkInterval = 3 * time.Second
	// maxCheckRoundCount bounds the rounds before a freeze, which continuous DDL would otherwise postpone forever.
	maxCheckRoundCount = 3
)

// Config holds the dependencies of a Comparer.
type Config struct {
	// Throttle, Evaluator, ReadFreeBytes and Members are those of verify.Options.
	Throttle      *rate.Limiter
	Evaluator     schemachange.Evaluator
	ReadFreeBytes func() (uint64, error)
	Members       verify.Members
	// IdentifySource makes every table pending if a connection to address has reached another server than earlier ones.
	IdentifySource func(ctx context.Context, conn *source.Conn, address string) error
	// OpenViewAt serves while the cluster follows the source, and OpenReverseViewAt while the source follows the cluster.
	OpenViewAt, OpenReverseViewAt verify.ViewOpener
	// WaitUntilApplied and WaitForRecopy fail if what they wait for has stopped.
	WaitUntilApplied func(context.Context, gtid.Set) error
	WaitForRecopy    func(context.Context, state.Record) error
	// RequestSave and WaitForSaves are those of reverse.Stream.
	RequestSave  func(name ddl.Name, findings string, isKnownToDiffer bool)
	WaitForSaves func(context.Context)
	// ChangeCatalog commits the result of a builder that changes definitions.
	ChangeCatalog func(context.Context, state.Record, recordstore.Builder) error
	// RejectBlockedTables fails while a table waits for an operator's recopy.
	RejectBlockedTables func(*statemachine.State) error
	FormatRecopyCommand func(source.TableNames) string
	// ReportRetry gets nil once background comparisons succeed again.
	ReportRetry func(error)
}

// Comparer runs the comparisons during one term of leadership.
type Comparer struct {
	// Feed must get what the stream receives.
	Feed source.Feed

	store  *recordstore.Store
	config Config
	// checkLock admits one round of comparisons at a time.
	checkLock *semaphore.Weighted
	// verificationCount is the number of running verifications of the source. Their results replace the background scans.
	verificationCount atomic.Int32
	// definitionsProof is the source's from before the last successful ValidateSchema, or nil.
	definitionsProof atomic.Pointer[string]
	writtenRows      *confirm.WrittenRows
}

// New returns the Comparer of the term of store, which ends with ctx.
func New(ctx context.Context, store *recordstore.Store, config Config) *Comparer {
	return &Comparer{store: store, config: config, checkLock: semaphore.NewWeighted(1), writtenRows: confirm.WatchWrittenRows(ctx, store.Machine)}
}

// RunBackgroundChecks compares the pending tables until ctx ends or a comparison fails.
func (c *Comparer) RunBackgroundChecks(ctx context.Context, current state.Record) error {
	if current.Reverse != nil {
		defer confirm.Start(ctx, c.store.Epoch, c.newConfirmOptions(current))()
	}
	defer c.startFirstNontransactionalCheck(ctx, current)()
	// previous is the position of the previous pass. The first pass waits for nothing.
	var previous comparisonstate.Position
	for isFirstPass := true; ; isFirstPass = false {
		position, err := c.readPosition()
		if err != nil {
			return err
		} else if isFirstPass {
			previous = position
		}
		_, err = c.runCheckRound(ctx, current, checkRound{options: c.newVerifyOptions(current), endsWhenOutdated: true, isSelected: func(check tableCheck) bool {
			applied := c.store.Machine.State()
			isDue := check.RowsRequested <= previous.Generation || awaitsFirstScan(applied, check) || comparisonstate.GetReadAccess(applied, check.table) == comparisonstate.Unconfirmed
			return !check.includesRows() || (isDue && !check.needsFreeze() && c.verificationCount.Load() == 0 && !failpoint.IsArmed("skip-background-scans"))
		}})
		if err != nil && !errors.Is(err, errRoundOutdated) {
			return err
		}
		if !isFirstPass {
			c.config.ReportRetry(nil)
		}
		previous = position
		if err := poll.Sleep(ctx, checkInterval); err != nil {
			return err
		}
	}
}

func (c *Comparer) newConfirmOptions(current state.Record) confirm.Options {
	waitForSource := func(ctx context.Context, applied *statemachine.State) error {
		return reverse.WaitUntilSourceHasState(ctx, current, applied)
	}
	return confirm.Options{Source: current.Source, Selection: current.Selection, Logger: c.store.Logger, Written: c.writtenRows, WaitForSource: waitForSource}
}

func (c *Comparer) confirmWrittenRows(ctx context.Context, current state.Record, includesKeyless bool) error {
	if current.Reverse == nil {
		return nil
	}
	return confirm.RunReverseRound(ctx, c.store.Epoch, c.newConfirmOptions(current), includesKeyless)
}

// readPosition returns a position at which results have an effect.
func (c *Comparer) readPosition() (position comparisonstate.Position, err error) {
	if !comparisonstate.Read(c.store.Machine.State()).IsInitialized() {
		err = c.store.CommitEvent(nil, state.RecordKept{}, comparisonstate.Initialize())
	}
	return comparisonstate.Read(c.store.Machine.State()).Position(), err
}

// CheckTablesBeforeFreeze completes the pending comparisons while writes continue, and fails if the sides differ.
func (c *Comparer) CheckTablesBeforeFreeze(ctx context.Context, current state.Record, timeout time.Duration) error {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout of %s expired", timeout))
	defer cancel()
	defer c.config.WaitForSaves(ctx)
	deadline, _ := ctx.Deadline()
	round := checkRound{options: c.newVerifyOptions(current), isSelected: func(check tableCheck) bool { return !check.needsFreeze() }}
	for roundCount := 1; ; roundCount++ {
		startTime := time.Now()
		var compared []tableCheck
		err := poll.Retry(ctx, stream.IsTransient, func(ctx context.Context) (err error) {
			if err := c.ApplyLatestDDL(ctx, current); err != nil {
				return err
			}
			if err := c.confirmWrittenRows(ctx, current, roundCount == 1); err != nil {
				return err
			}
			if compared, err = c.runCheckRound(ctx, current, round); err != nil || len(compared) == 0 {
				return err
			}
			return c.ApplyLatestDDL(ctx, current)
		})
		if errors.Is(err, confirm.ErrDifferingRow) {
			return err
		} else if err != nil {
			return c.describeUnfinishedChecks(current, err)
		}
		summary, err := summarizeChecks(c.store.Machine.State(), &current)
		if err != nil {
			return err
		}
		if roundCount == maxCheckRoundCount || !needsAnotherRound(compared, summary.pending, time.Since(startTime), time.Until(deadline)) {
			return c.rejectDifferences(current, summary)
		}
	}
}

// needsAnotherRound decides, after a round that took duration, whether the pending comparisons precede the freeze. Definitions
// need no scan. Rows that DDL changed both before and during that round are left to the freeze if too little time remains,
// since a repeated command would get no further.
func needsAnotherRound(compared, pending []tableCheck, duration, remainingTime time.Duration) bool {
	wasScanned := map[uint32]bool{}
	for _, check := range compared {
		wasScanned[check.table.ID] = check.includesRows()
	}
	return slices.ContainsFunc(pending, func(check tableCheck) bool {
		return check.includesRows() && !check.needsFreeze() && (!wasScanned[check.table.ID] || remainingTime > 2*duration)
	})
}

// CheckTablesInFreeze compares what has changed since CheckTablesBeforeFreeze, which is usually nothing.
// Both sides must have the same transactions, and accept no writes.
func (c *Comparer) CheckTablesInFreeze(ctx context.Context, current state.Record) error {
	if err := c.confirmWrittenRows(ctx, current, true); err != nil {
		return err
	}
	summary, err := summarizeChecks(c.store.Machine.State(), &current)
	if err == nil && len(summary.pending) > 0 {
		summary, err = c.runFrozenRound(ctx, current)
	}
	if err != nil {
		return c.describeUnfinishedChecks(current, err)
	}
	return c.rejectDifferences(current, summary)
}

func (c *Comparer) runFrozenRound(ctx context.Context, current state.Record) (summary checkSummary, err error) {
	options := c.newVerifyOptions(current)
	options.Throttle, options.ViewAt = nil, c.openFrozenView
	if _, err := c.runCheckRound(ctx, current, checkRound{options: options, isFrozen: true, isSelected: func(tableCheck) bool { return true }}); err != nil {
		return summary, err
	}
	if summary, err = summarizeChecks(c.store.Machine.State(), &current); err == nil && len(summary.pending) > 0 {
		err = source.ErrRetry
	}
	return summary, err
}

func (c *Comparer) describeUnfinishedChecks(current state.Record, cause error) error {
	status := GetStatus(c.store.Machine.State(), &current)
	if len(status.UncheckedTables) == 0 {
		return cause
	}
	return fmt.Errorf("the comparison of %.*s with the source has not finished, and continues after %d rows; repeat the command with a longer --timeout, or once "+
		"`transload migrate status` lists no unchecked tables: %w", MaxDifferenceLength, strings.Join(status.UncheckedTables, ", "), status.ComparedRows, cause)
}

func (c *Comparer) rejectDifferences(current state.Record, summary checkSummary) error {
	if err := c.config.RejectBlockedTables(c.store.Machine.State()); err != nil {
		return err
	}
	hint := "Repair the source, and repeat `transload migrate verify`"
	if current.Reverse != nil {
		hint = "Repair the source and repeat `transload migrate verify`, or stay on the cluster with `transload migrate finish`"
		if text := c.config.FormatRecopyCommand(summary.listDifferingNames()); text != "" {
			hint += "; to overwrite the source's rows with the cluster's: " + strings.Replace(text, "migrate recopy", "migrate resend", 1)
		}
	} else if text := c.config.FormatRecopyCommand(summary.listDifferingNames()); text != "" {
		hint += "; or copy those tables again: " + text
	}
	return summary.rejectDifferences(hint)
}

// CheckTablesForPromotion names the tables that the cluster may not have as the source had them.
func (c *Comparer) CheckTablesForPromotion(current *state.Record) error {
	applied := c.store.Machine.State()
	summary, err := summarizeChecks(applied, current)
	if err != nil || !applied.AccessPolicy.Mode.AcceptsSource() {
		return err
	}
	findings := slices.Concat(summary.tableDifferences, summary.verifyDifferences)
	for _, table := range applied.Catalog.ListRecopiedTables() {
		findings = append(findings, table.QualifiedName()+" was not copied again, so it could only be dropped")
	}
	if cause := applied.Record(statement.MissingProgramsRecordName); cause != nil {
		findings = append(findings, "stored programs are missing after "+string(cause))
	}
	for _, check := range summary.pending {
		if check.includesRows() {
			findings = append(findings, check.table.QualifiedName()+" is unchecked")
		}
	}
	if len(findings) == 0 {
		return nil
	}
	return fmt.Errorf("cannot promote: %s. Pass --accept-differences to promote the cluster as it is", strings.Join(findings, "; "))
}
