package migration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// missingRecordName has GTIDs that the source had executed and the cluster had not applied, so that a later leader knows them too.
	missingRecordName     = recordPrefix + "missing_gtids"
	missingRecordInterval = time.Second
)

// readMissingGTIDs returns the transactions that state lacks and that the source is known to have had. recorded is the set of missingRecordName.
func (t *term) readMissingGTIDs(state *statemachine.State) (missing, recorded gtid.Set, err error) {
	if recorded, err = gtid.Parse(string(state.Record(missingRecordName))); err != nil {
		return missing, recorded, fmt.Errorf("decode record %s: %w", missingRecordName, err)
	}
	return recorded.Union(t.streamProgress.GetKnownGTIDSet()).Subtract(state.ExecutedGTIDSet()), recorded, nil
}

// recordMissingGTIDs brings missingRecordName up to date. A failure leaves that to the next call.
func (t *term) recordMissingGTIDs(ctx context.Context) {
	state := t.machine.State()
	missing, recorded, err := t.readMissingGTIDs(state)
	if err != nil || state.Gate.Mode != logentry.GateFollowing || recorded.ContainsSet(missing) {
		return
	}
	_ = t.epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{{Name: missingRecordName, Value: []byte(missing.String())}}})
}

// startRecordingMissingGTIDs calls recordMissingGTIDs periodically, and once more in stop.
func (t *term) startRecordingMissingGTIDs(ctx context.Context) (stop func()) {
	sleepContext, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for isLast := false; !isLast; t.recordMissingGTIDs(ctx) {
			isLast = poll.Sleep(sleepContext, missingRecordInterval) != nil
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

// validateNoKnownLoss fails if a promotion would drop missing, or transactions that the leader could not have seen.
func (t *term) validateNoKnownLoss(current *record, missing gtid.Set) error {
	const hint = "If a replica of the source has them, run `transload migrate resume --source URL` with its address; otherwise pass --accept-data-loss"
	switch {
	case !missing.IsEmpty():
		return fmt.Errorf("cannot promote: the cluster lacks at least %d transactions of the source: %.*s. %s", missing.Count(), maxDifferenceLength, missing, hint)
	case t.machine.State().Gate.Mode.AcceptsUpstream() && (t.lagMonitor.Load() == nil || !current.isMigrating()):
		return errors.New("cannot promote: this leader was not following the source when it was lost, so the cluster may lack any number of its transactions. " + hint)
	default:
		return nil
	}
}
