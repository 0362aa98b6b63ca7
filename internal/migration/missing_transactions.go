package migration

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// missingRecordName has GTIDs that the source had executed and the cluster had not applied, so that a later leader knows them too.
	missingRecordName     = state.RecordPrefix + "missing_gtids"
	missingRecordInterval = time.Second
)

// readMissingGTIDs returns the transactions that applied lacks and that the source is known to have had. recorded is the set of missingRecordName.
func (c *leaderController) readMissingGTIDs(applied *statemachine.State) (missing, recorded gtid.Set, err error) {
	if recorded, err = gtid.Parse(string(applied.Record(missingRecordName))); err != nil {
		return missing, recorded, fmt.Errorf("decode record %s: %w", missingRecordName, err)
	}
	return recorded.Union(c.streamProgress.GetKnownGTIDSet()).Subtract(applied.ExecutedGTIDSet()), recorded, nil
}

// recordMissingGTIDs brings missingRecordName up to date. A failure leaves that to the next call.
func (c *leaderController) recordMissingGTIDs(ctx context.Context) {
	applied := c.machine.State()
	missing, recorded, err := c.readMissingGTIDs(applied)
	if err != nil || applied.AccessPolicy.Mode != logentry.AccessFollowing || recorded.ContainsSet(missing) {
		return
	}
	_ = c.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{{Name: missingRecordName, Value: []byte(missing.String())}}})
}

// startRecordingMissingGTIDs calls recordMissingGTIDs and recordClockOffset periodically, and once more in stop.
func (c *leaderController) startRecordingMissingGTIDs(ctx context.Context) (stop func()) {
	sleepContext, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for isLast := false; !isLast; c.recordMissingGTIDs(ctx) {
			isLast = poll.Sleep(sleepContext, missingRecordInterval) != nil
			c.recordClockOffset(ctx)
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

// recordLoginFailure notes whether err shows that the source was running while the leader could not see its transactions.
func (c *leaderController) recordLoginFailure(err error) {
	number, monitor := source.GetErrorNumber(err), c.lagMonitor.Load()
	if monitor != nil && number != 0 && number != sqlerror.ServerShutdown && !c.streamProgress.Measure().IsConnected {
		monitor.hasLostAccess.Store(true)
	}
}

// validateNoKnownLoss fails if a promotion would drop missing, a prepared XA transaction, or transactions that the leader could not have seen.
// isSourceContained is the result of containsFencedSource.
func (c *leaderController) validateNoKnownLoss(current *state.Record, missing gtid.Set, isSourceContained bool) error {
	const hint = "If a replica of the source has them, run `transload migrate resume --source URL` with its address; otherwise pass --accept-data-loss"
	applied := c.machine.State()
	var findings []string
	if !missing.IsEmpty() {
		findings = append(findings, fmt.Sprintf("the cluster lacks at least %d transactions of the source: %.*s", missing.Count(), comparison.MaxDifferenceLength, missing))
	}
	if xids := stream.ListPreparedXIDs(applied); len(xids) > 0 {
		findings = append(findings, "the source has prepared XA transactions that the cluster would discard: "+strings.Join(xids, " and "))
	}
	if !isSourceContained && !c.hasWatchedSource(current, applied) {
		findings = append(findings, "this leader was not following the source when it was lost, so the cluster may lack any number of its transactions")
	}
	if len(findings) == 0 {
		return nil
	}
	return fmt.Errorf("cannot promote: %s. %s", strings.Join(findings, "; "), hint)
}

// hasWatchedSource is false if the source may have accepted writes for any length of time without this leader's knowledge.
func (c *leaderController) hasWatchedSource(current *state.Record, applied *statemachine.State) bool {
	if applied.AccessPolicy.Mode.AcceptsSource() {
		monitor := c.lagMonitor.Load()
		return monitor != nil && !monitor.hasLostAccess.Load() && current.IsMigrating()
	}
	return current.GetFenceGuarantee() == state.FencedContinuously || current.Attempt != nil && c.connectedAttemptNumber.Load() == current.AttemptNumber
}

// listPromotionNotes describes what a cluster that is promoted in applied may lack.
func (c *leaderController) listPromotionNotes(applied *statemachine.State) []string {
	notes := []string{"The cluster was promoted without the source, so it may lack the source's last writes, and rollback is not possible."}
	if monitor := c.lagMonitor.Load(); monitor == nil {
		notes = append(notes, "This leader has never read the source's GTID set. Every transaction beyond the applied GTID set is missing, and their number is unknown.")
	} else {
		sampleTime := monitor.getLastSampleTime()
		notes = append(notes, fmt.Sprintf("The leader last read the source's GTID set at %s, %s before the promotion. Any later write may be missing.",
			sampleTime.UTC().Format(time.RFC3339), time.Since(sampleTime).Round(sampleInterval)))
	}
	if xids := stream.ListPreparedXIDs(applied); len(xids) > 0 {
		notes = append(notes, "The cluster lacks these prepared XA transactions: "+strings.Join(xids, " and ")+".")
	}
	return notes
}
