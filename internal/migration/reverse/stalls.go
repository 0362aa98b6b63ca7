package reverse

import (
	"context"
	"slices"
	"time"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
)

// A transaction that reuses a unique key takes gap locks, which the binlog's dependencies omit. With the commit order, parallel
// workers then deadlock, and MySQL sleeps for a second before each retry. One worker is faster while that is frequent.

const (
	// maxStallCount measurements with new retries within stallWindow leave the source with one worker for singleWorkerPeriod.
	maxStallCount      = 3
	stallWindow        = 5 * time.Second
	singleWorkerPeriod = time.Minute

	retryCountQuery = "SELECT SUM(COUNT_TRANSACTIONS_RETRIES) FROM performance_schema.replication_applier_status"
)

// workerStalls tracks the retried transactions of a source with extra workers.
type workerStalls struct {
	retryCount string
	times      []time.Time
	// singleWorkerEnd is zero while the source has parallel workers.
	singleWorkerEnd time.Time
}

// addMeasurement reports whether the workers stall for most of the time.
func (s *workerStalls) addMeasurement(retryCount string, now time.Time) bool {
	if s.retryCount != "" && s.retryCount != retryCount {
		s.times = append(s.times, now)
	}
	s.retryCount = retryCount
	s.times = slices.DeleteFunc(s.times, func(stallTime time.Time) bool { return now.Sub(stallTime) > stallWindow })
	return len(s.times) >= maxStallCount
}

// detectActivity reports whether the applier is committing, or has retried a transaction since the previous call.
// Workers that deadlock sleep for most of the time, so detectCommits alone rarely sees them.
func (r *reverseTuner) detectActivity(ctx context.Context) (bool, error) {
	if isCommitting, err := detectCommits(ctx, r.session.Conn); err != nil || isCommitting {
		return isCommitting, err
	}
	row, err := r.session.QueryRow(ctx, retryCountQuery, 1)
	if source.IsRejection(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	previousCount := r.stalls.retryCount
	r.stalls.retryCount = row[0]
	return previousCount != "" && previousCount != row[0], nil
}

// adaptWorkerCount alternates between the parallel workers of a source with extra workers and a single one.
func (r *reverseTuner) adaptWorkerCount(ctx context.Context, current state.Record) error {
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	settings := getExtraWorkerSettings(current.GetOriginalValues())
	var next workerStalls
	if r.stalls.singleWorkerEnd.IsZero() {
		variable, singleValue := replicaWorkerCountVariable, "1"
		if current.HasAddedWorkers() {
			variable, singleValue = state.WorkerCountVariable, "0"
		}
		if slices.Contains([]string{"", "0", "1"}, settings[variable]) {
			return nil
		}
		row, err := r.session.QueryRow(ctx, retryCountQuery, 1)
		if source.IsRejection(err) {
			return nil
		} else if err != nil || !r.stalls.addMeasurement(row[0], time.Now()) {
			return err
		}
		settings[variable], next.singleWorkerEnd = singleValue, time.Now().Add(singleWorkerPeriod)
	} else if time.Now().Before(r.stalls.singleWorkerEnd) {
		return nil
	} else if isCommitting, err := detectCommits(ctx, r.session.Conn); err != nil || !isCommitting {
		return err
	}
	r.stalls = next
	r.stream.store.Logger.Info("the number of the old source's workers changes", "has_single_worker", !next.singleWorkerEnd.IsZero())
	return r.restartApplierWith(ctx, settings)
}
