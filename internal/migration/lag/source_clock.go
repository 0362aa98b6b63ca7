package lag

import (
	"context"
	"time"

	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// clockOffsetRecordName has the time by which the source's clock is ahead of the leader's, so that a later leader knows it too.
const clockOffsetRecordName = state.RecordPrefix + "clock_offset"

// getClockOffset returns an upper bound of the time by which the source's clock is ahead. A slow query only raises a sample's bound.
func (w *sampleWindow) getClockOffset() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	last := w.samples[len(w.samples)-1]
	offset := last.sourceTime.Sub(last.localTime)
	for _, earlier := range w.samples {
		offset = min(offset, earlier.sourceTime.Sub(earlier.localTime))
	}
	// The source's clock may have jumped ahead since the earlier samples.
	return max(offset, time.Until(last.sourceTime), 0)
}

func readClockOffset(applied *statemachine.State) time.Duration {
	offset, _ := time.ParseDuration(string(applied.Record(clockOffsetRecordName))) // No record means zero.
	return offset
}

// recordClockOffset brings clockOffsetRecordName up to date, to within a second. A failure leaves that to the next call.
func (m *Monitor) recordClockOffset(ctx context.Context) {
	window, applied := m.window.Load(), m.store.Machine.State()
	if window == nil || applied.AccessPolicy.Mode != logentry.AccessFollowing {
		return
	}
	if offset := window.getClockOffset(); (offset - readClockOffset(applied)).Abs() >= time.Second {
		_ = m.store.Epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{{Name: clockOffsetRecordName, Value: []byte(offset.String())}}})
	}
}

// EstimateSourceTime returns the later of the leader's clock and what the source's would show now.
func (m *Monitor) EstimateSourceTime(applied *statemachine.State) time.Time {
	offset := readClockOffset(applied)
	if window := m.window.Load(); window != nil {
		offset = max(offset, window.getClockOffset())
	}
	return time.Now().Add(offset)
}
