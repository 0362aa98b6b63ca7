package lag

import (
	"context"
	"fmt"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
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

// ReadMissingGTIDs returns the transactions that applied lacks and that the source is known to have had. recorded is the set of missingRecordName.
func (m *Monitor) ReadMissingGTIDs(applied *statemachine.State) (missing, recorded gtid.Set, err error) {
	if recorded, err = gtid.Parse(string(applied.Record(missingRecordName))); err != nil {
		return missing, recorded, fmt.Errorf("decode record %s: %w", missingRecordName, err)
	}
	return recorded.Union(m.progress.GetKnownGTIDSet()).Subtract(applied.ExecutedGTIDSet()), recorded, nil
}

// recordMissingGTIDs brings missingRecordName up to date. A failure leaves that to the next call.
func (m *Monitor) recordMissingGTIDs(ctx context.Context) {
	applied := m.store.Machine.State()
	missing, recorded, err := m.ReadMissingGTIDs(applied)
	if err != nil || applied.AccessPolicy.Mode != logentry.AccessFollowing || recorded.ContainsSet(missing) {
		return
	}
	_ = m.store.Epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{{Name: missingRecordName, Value: []byte(missing.String())}}})
}

// startRecordingMissingGTIDs calls recordMissingGTIDs and recordClockOffset periodically, and once more in stop.
func (m *Monitor) startRecordingMissingGTIDs(ctx context.Context) (stop func()) {
	return poll.StartGoroutine(ctx, func(sleepContext context.Context) {
		for isLast := false; !isLast; m.recordMissingGTIDs(ctx) {
			isLast = poll.Sleep(sleepContext, missingRecordInterval) != nil
			m.recordClockOffset(ctx)
		}
	})
}

// recordLoginFailure notes whether err shows that the source was running while the leader could not see its transactions.
func (m *Monitor) recordLoginFailure(err error) {
	number, window := source.GetErrorNumber(err), m.window.Load()
	if window != nil && number != 0 && number != sqlerror.ServerShutdown && !m.progress.Measure().IsConnected {
		window.hasLostAccess.Store(true)
	}
}
