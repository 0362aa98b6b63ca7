package confirm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// A round first compares the cluster with the source's latest rows, which takes no snapshot and delays no writer. Equal rows are
// confirmed once the stream has applied all that the source had then: a later change that hides a difference fails the check
// of its before image, or has a record of its own. Only keys that keep differing are compared at one GTID set, which decides.

const (
	// roundInterval separates two rounds, unless clients or a freeze wait for the next. urgentRoundInterval applies then.
	roundInterval, urgentRoundInterval = 250 * time.Millisecond, 5 * time.Millisecond
	// latestRowsPassCount is the number of passes of a round before it opens a snapshot.
	latestRowsPassCount = 3
	// maxFailureCount is the number of rounds in a row whose lookups in one table may fail before the table is compared instead.
	maxFailureCount = 3
	maxRetryDelay   = time.Second
	// snapshotInterval separates two snapshots outside a freeze, because each may delay the source's writers.
	snapshotInterval = time.Second
)

var errSnapshotNotDue = fmt.Errorf("the previous snapshot is too recent: %w", source.ErrRetry)

var errRecopyRunning = fmt.Errorf("a recopy is running, after which differing rows are compared at a snapshot: %w", source.ErrRetry)

// Options configure Run.
type Options struct {
	Source source.Config
	// Snapshot has the Databases and the Feed of each snapshot.
	Snapshot source.SnapshotOptions
	// ViewAt is nil during a recopy.
	ViewAt verify.ViewOpener
	// Invalidate returns once the table with tableID, if it exists, is due to be copied again.
	Invalidate func(ctx context.Context, tableID uint32, cause string) error
	Logger     *slog.Logger
	// Written is nil while the cluster follows the source. Otherwise it replaces the records, Snapshot, ViewAt and Invalidate.
	Written *WrittenRows
	// Written needs Selection, and WaitForSource, which returns when the source has the transactions of a state.
	Selection     source.Selection
	WaitForSource func(context.Context, *statemachine.State) error
}

// confirmer compares the recorded rows with the source's, in either direction of the stream.
type confirmer struct {
	epoch   *commit.Epoch
	options Options
	// conn is nil before the first round and after an error.
	conn *source.Conn
	// failureCounts is by table ID.
	failureCounts map[uint32]int
	// snapshotTime is when the last snapshot has ended.
	snapshotTime time.Time
}

// Run confirms rows until ctx ends.
func Run(ctx context.Context, epoch *commit.Epoch, options Options) {
	c := &confirmer{epoch: epoch, options: options}
	c.options.Snapshot.ConnectionCount = 1
	defer c.closeConnection()
	backoff := poll.Backoff{Minimum: urgentRoundInterval, Maximum: maxRetryDelay}
	for endTime, lastError := (time.Time{}), ""; c.waitForRound(ctx, endTime) == nil; endTime = time.Now() {
		err := c.runRound(ctx)
		if err == nil || errors.Is(err, ErrDifferingRow) { // A rollback repeats the round, and reports that row.
			backoff.Reset()
			continue
		}
		if ctx.Err() == nil && err.Error() != lastError {
			options.Logger.Warn("the source has not confirmed the computed rows; retrying", "error", err)
		}
		lastError = err.Error()
		c.closeConnection()
		_ = backoff.Wait(ctx) // waitForRound fails too if ctx has ended.
	}
}

// RunReverseRound covers each write of options.Written before the call: it compares its row, or requests a comparison of its table.
// Unless includesKeyless is set, it omits the tables that each write would make pending again.
func RunReverseRound(ctx context.Context, epoch *commit.Epoch, options Options, includesKeyless bool) error {
	c := &confirmer{epoch: epoch, options: options}
	defer c.closeConnection()
	return c.runReverseRound(ctx, includesKeyless)
}

// StartDuringRecopy confirms equal rows until stop is called. The load runs the stream meanwhile, so all other rows wait for Run.
func StartDuringRecopy(ctx context.Context, epoch *commit.Epoch, config source.Config, logger *slog.Logger) (stop func()) {
	return Start(ctx, epoch, Options{Source: config, Logger: logger, Invalidate: func(context.Context, uint32, string) error { return errRecopyRunning }})
}

// Start calls Run in the background. stop returns when that has ended.
func Start(ctx context.Context, epoch *commit.Epoch, options Options) (stop func()) {
	return poll.StartGoroutine(ctx, func(ctx context.Context) { Run(ctx, epoch, options) })
}

func (c *confirmer) closeConnection() {
	if c.conn != nil {
		c.conn.Close()
		c.conn = nil
	}
}

// waitForRound returns when records are due, and the interval after the round that has ended at endTime has passed.
func (c *confirmer) waitForRound(ctx context.Context, endTime time.Time) error {
	if c.options.Written != nil {
		return poll.Sleep(ctx, 2*roundInterval) // That bounds the writes that remain for the freeze.
	}
	for {
		state, interval := c.epoch.Machine().State(), time.Duration(0)
		for record := range scanRecords(state) {
			if record.table == nil || record.isDue() {
				if interval = roundInterval; record.isAmbiguous || state.AccessPolicy.Mode == logentry.AccessFrozen {
					interval = urgentRoundInterval
				}
				break
			}
		}
		var err error
		switch {
		case interval == 0:
			_, err = c.epoch.Machine().WaitForChange(ctx, state.AppliedIndex)
		case time.Since(endTime) >= interval && !failpoint.IsArmed("skip-confirmations"):
			return context.Cause(ctx)
		default:
			err = poll.Sleep(ctx, urgentRoundInterval)
		}
		if err != nil {
			return err
		}
	}
}

// runRound returns the error of a lookup only after it has committed the results of the others.
func (c *confirmer) runRound(ctx context.Context) error {
	if c.options.Written != nil {
		return c.runReverseRound(ctx, false)
	}
	lookups, obsolete, err := readLookups(c.epoch.Machine().State())
	if err != nil {
		return err
	}
	for passCount := 0; passCount < latestRowsPassCount && slices.ContainsFunc(lookups, (*lookup).isPending); passCount++ {
		if err := c.compareWithLatestRows(ctx, lookups); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(lookups, (*lookup).isPending) {
		c.compareAtSnapshot(ctx, lookups)
	}
	writes, failureCounts := replaceWithComparisons(obsolete), map[uint32]int{}
	var lookupError error
	for _, compared := range lookups {
		if compared.err != nil && (!source.IsTransient(compared.err) || source.IsQueryTimeout(compared.err)) {
			failureCounts[compared.tableID] = c.failureCounts[compared.tableID] + 1
		}
		results, err := c.concludeLookup(ctx, compared)
		writes, lookupError = append(writes, results...), cmp.Or(lookupError, err)
	}
	c.failureCounts = failureCounts
	if len(writes) > 0 {
		err = c.epoch.Commit(ctx, &logentry.Transaction{Records: writes})
	}
	return cmp.Or(err, lookupError)
}

func (c *confirmer) runReverseRound(ctx context.Context, includesKeyless bool) (err error) {
	applied, written := c.epoch.Machine().State(), c.options.Written
	var lookups []*lookup
	if keys := written.listKeys(applied.AppliedIndex); len(keys) > 0 {
		if err := c.options.WaitForSource(ctx, applied); err != nil {
			return err
		}
		view := c.epoch.Machine().View()
		defer view.Close()
		for tableID, storageKeys := range keys {
			compared, err := newWrittenLookup(view, c.options.Selection, tableID, storageKeys)
			if err != nil {
				return err
			}
			lookups = append(lookups, compared)
		}
		if err := c.removeEqualKeys(ctx, view, lookups); err != nil {
			return err
		}
	}
	// The source may follow a node that has applied more than this one.
	if slices.ContainsFunc(lookups, func(compared *lookup) bool { return len(compared.keys) > 0 }) {
		if err := c.epoch.Barrier(ctx); err != nil {
			return err
		}
	}
	for _, compared := range lookups {
		err = cmp.Or(err, written.concludeLookup(compared, applied, c.epoch.Machine().State()))
	}
	return cmp.Or(written.requestScans(ctx, c.epoch, includesKeyless), err)
}

// concludeLookup returns the writes that end the records of compared. Those of an invalid table end with its copy.
func (c *confirmer) concludeLookup(ctx context.Context, compared *lookup) (writes []logentry.RecordWrite, _ error) {
	switch {
	case compared.isPending():
		return nil, c.options.Invalidate(ctx, compared.tableID, "it differs from the source after "+compared.format.Reason)
	case compared.err == nil:
		for _, record := range compared.records {
			writes = append(writes, logentry.RecordWrite{Name: record.name})
		}
		return writes, nil
	case errors.Is(compared.err, errSnapshotNotDue):
		return nil, nil
	case !errors.Is(compared.err, errNoLookup) && c.failureCounts[compared.tableID] < maxFailureCount:
		return nil, compared.err
	case compared.isAmbiguous():
		return nil, c.options.Invalidate(ctx, compared.tableID, fmt.Sprintf("the source cannot confirm its rows after %s: %v", compared.format.Reason, compared.err))
	default:
		c.options.Logger.Info("table will be compared, because the source cannot confirm single rows", "table", compared.records[0].table.QualifiedName(), "cause", compared.err)
		return replaceWithComparisons(compared.records), nil
	}
}

// compareWithLatestRows returns when the stream has applied every transaction that the lookups may have seen.
func (c *confirmer) compareWithLatestRows(ctx context.Context, lookups []*lookup) error {
	view := c.epoch.Machine().View()
	defer view.Close()
	if err := c.removeEqualKeys(ctx, view, lookups); err != nil {
		return err
	}
	state := view.State
	view.Close()
	if err := c.connect(ctx); err != nil {
		return err
	}
	executed, err := c.conn.ReadExecutedGTIDSet(ctx)
	for err == nil && !state.SourceGTIDSet().ContainsSet(executed) {
		state, err = c.epoch.Machine().WaitForChange(ctx, state.AppliedIndex)
	}
	return err
}

// removeEqualKeys compares view with the latest rows of the source. It fails only if it cannot connect.
func (c *confirmer) removeEqualKeys(ctx context.Context, view *statemachine.View, lookups []*lookup) error {
	for _, compared := range lookups {
		if !compared.isPending() {
			continue
		}
		if err := c.connect(ctx); err != nil {
			return err
		}
		if compared.err = compared.removeEqualKeys(ctx, c.conn, view); compared.err != nil && source.GetErrorNumber(compared.err) == 0 {
			c.closeConnection()
		}
	}
	return nil
}

func (c *confirmer) connect(ctx context.Context) (err error) {
	if c.conn != nil {
		return nil
	}
	if c.conn, err = source.Connect(ctx, c.options.Source); err != nil {
		return err
	}
	return c.conn.Execute(ctx, "SET SESSION lock_wait_timeout = 1")
}

// compareAtSnapshot leaves only the keys whose rows differ.
func (c *confirmer) compareAtSnapshot(ctx context.Context, lookups []*lookup) {
	pending := slices.DeleteFunc(slices.Clone(lookups), func(compared *lookup) bool { return !compared.isPending() })
	var err error
	switch {
	case c.options.ViewAt == nil:
		err = errRecopyRunning
	case time.Since(c.snapshotTime) < snapshotInterval && c.epoch.Machine().State().AccessPolicy.Mode != logentry.AccessFrozen:
		err = errSnapshotNotDue
	default:
		err = c.readSnapshot(ctx, pending)
		c.snapshotTime = time.Now()
	}
	for _, compared := range pending {
		compared.err = cmp.Or(compared.err, err)
	}
}

func (c *confirmer) readSnapshot(ctx context.Context, lookups []*lookup) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	snapshot, view, err := c.options.ViewAt.OpenSnapshot(ctx, c.options.Source, c.options.Snapshot)
	if err != nil {
		return err
	}
	defer view.Close()
	snapshot.SetCatalog(view.Catalog)
	conn := snapshot.Connections[0]
	for _, compared := range lookups {
		if compared.err = compared.removeEqualKeys(ctx, conn, view); compared.err == nil {
			compared.err = snapshot.FinishRead(ctx, conn, view.Catalog.TableByID(compared.tableID))
		}
	}
	return nil
}
