package lag

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
)

// Status is the progress of the change stream.
type Status struct {
	// Connected is false while the source is unreachable; the lag is then a lower bound.
	Connected             bool    `json:"connected"`
	LagSeconds            float64 `json:"lag_seconds"`
	LagTransactions       uint64  `json:"lag_transactions"`
	TransactionsPerSecond float64 `json:"transactions_per_second"`
	BytesPerSecond        float64 `json:"bytes_per_second"`
	// IsLagUnknown means that no recent login has shown that the source's address still leads to the measured server.
	IsLagUnknown bool `json:"lag_is_unknown,omitempty"`
	// ETASeconds is nil while the lag is not shrinking.
	ETASeconds *float64 `json:"eta_seconds,omitempty"`
	// PurgeMarginSeconds is the time until the source may purge the oldest unapplied transaction.
	// It is nil if the source never purges by age.
	PurgeMarginSeconds *float64 `json:"purge_margin_seconds,omitempty"`
	// BlockingConnectionIDs are the holders of the table or global read lock for which the stream waits.
	BlockingConnectionIDs []uint64 `json:"blocking_connection_ids,omitempty"`
}

// IsCaughtUp reports whether the lag is known to be under one second. s may be nil.
func (s *Status) IsCaughtUp() bool { return s != nil && s.Connected && s.LagSeconds < 1 }

// sample is what the source had executed at one time, and how far the stream was then.
type sample struct {
	executed gtid.Set
	// sourceTime is by the source's clock, as commit times are, so clock skew does not affect the lag.
	sourceTime, localTime time.Time
	progress              stream.Measurement
}

// sampleWindow derives lag and rates from recent samples.
type sampleWindow struct {
	mutex sync.Mutex
	// samples is in time order.
	samples   []sample
	retention time.Duration
	// completeTime is the latest source time known up to which every transaction is applied.
	completeTime time.Time
	// hasLostAccess is set if the source has rejected a login after the last sample, while the stream was not connected.
	hasLostAccess atomic.Bool
}

func (w *sampleWindow) hasCompleteTime() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !w.completeTime.IsZero()
}

func (w *sampleWindow) getLastSampleTime() time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.samples[len(w.samples)-1].localTime
}

func (w *sampleWindow) setCompleteTime(completeTime time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if completeTime.After(w.completeTime) {
		w.completeTime = completeTime
	}
}

func (w *sampleWindow) addSample(added sample, retention time.Duration, applied gtid.Set) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples, w.retention = append(w.samples[max(0, len(w.samples)+1-maxSampleCount):], added), retention
	w.advanceCompleteTime(applied, added.progress)
}

// advanceCompleteTime uses two bounds. The last commit time alone would overstate the lag of a source
// that was idle, and samples alone would say nothing about a backlog older than they are.
func (w *sampleWindow) advanceCompleteTime(applied gtid.Set, progress stream.Measurement) {
	// MySQL 5.7 logs the session's clock, which SET TIMESTAMP can advance.
	if progress.TransactionCount > 0 && progress.CommitTime.After(w.completeTime) && !progress.CommitTime.After(w.samples[len(w.samples)-1].sourceTime) {
		w.completeTime = progress.CommitTime
	}
	for _, candidate := range slices.Backward(w.samples) {
		if candidate.sourceTime.After(w.completeTime) && applied.ContainsSet(candidate.executed) {
			w.completeTime = candidate.sourceTime
		}
	}
}

func (w *sampleWindow) getStatus(applied gtid.Set, progress stream.Measurement, now time.Time) *Status {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.advanceCompleteTime(applied, progress)
	first, last := w.samples[0], w.samples[len(w.samples)-1]
	sampleAge := now.Sub(last.localTime)
	status := &Status{
		Connected:       progress.IsConnected && sampleAge < maxSampleAge && !w.completeTime.IsZero(),
		LagTransactions: last.executed.Subtract(applied).Count(),
	}
	completeTime := w.completeTime
	if completeTime.IsZero() {
		completeTime = first.sourceTime
	}
	if status.LagTransactions > 0 || sampleAge >= maxSampleAge {
		status.LagSeconds = max(0, last.sourceTime.Add(sampleAge).Sub(completeTime).Seconds())
	}
	if w.retention > 0 {
		status.PurgeMarginSeconds = new(w.retention.Seconds() - status.LagSeconds)
	}
	if elapsed := now.Sub(first.localTime).Seconds(); elapsed > 0 {
		status.TransactionsPerSecond = float64(progress.TransactionCount-first.progress.TransactionCount) / elapsed
		status.BytesPerSecond = float64(progress.ByteCount-first.progress.ByteCount) / elapsed
		gain := status.TransactionsPerSecond - float64(last.executed.Subtract(first.executed).Count())/elapsed
		if status.Connected && status.LagSeconds < 1 {
			status.ETASeconds = new(0.0)
		} else if gain > 0 {
			status.ETASeconds = new(float64(status.LagTransactions) / gain)
		}
	}
	return status
}
