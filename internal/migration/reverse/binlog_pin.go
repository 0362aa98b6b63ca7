package reverse

import (
	"context"
	"math"
	"time"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Every node keeps the binlog that the old source lacks beyond its retention, because a rollback needs it. The position is replicated,
// so it also holds while the source is down, and under a new leader.

const (
	// positionRecordName has the GTID set of the cluster's own transactions that the old source has executed.
	positionRecordName = state.RecordPrefix + "reverse_position"
	// A position is recorded one positionInterval after it was read, by when even a source without a sync at each commit has stored it.
	positionInterval = 3 * time.Second
)

// GetFirstRequiredNumber returns the first GTID number of the cluster that the old source may lack, or math.MaxUint64 without a reverse stream.
func GetFirstRequiredNumber(applied *statemachine.State) uint64 {
	current, err := state.Read(applied)
	if err != nil || current.Reverse == nil {
		return math.MaxUint64
	}
	// A missing record, or one from an earlier cutover, only pins more than is needed.
	executed, _ := gtid.Parse(string(applied.Record(positionRecordName)))
	for _, interval := range executed.Union(current.Reverse.Skipped).FilterByUUID(applied.ServerUUID).Intervals() {
		if interval.First == 1 {
			return interval.Last + 1
		}
	}
	return 1
}

// positionRecorder keeps positionRecordName up to date during one session with the source.
type positionRecorder struct {
	store   *recordstore.Store
	session fence.Session
	// position was read at readTime, which is zero before the first call.
	position string
	readTime time.Time
}

func (r *positionRecorder) recordPosition(ctx context.Context) error {
	if time.Since(r.readTime) < positionInterval {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	applied := r.store.Machine.State()
	if !r.readTime.IsZero() && r.position != string(applied.Record(positionRecordName)) {
		// A failure leaves the earlier position, and is no reason to end the session.
		_ = r.store.Epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{{Name: positionRecordName, Value: []byte(r.position)}}})
	}
	executed, err := r.session.ReadExecutedGTIDSet(ctx)
	if err == nil {
		r.position, r.readTime = executed.FilterByUUID(applied.ServerUUID).String(), time.Now()
	}
	return err
}
