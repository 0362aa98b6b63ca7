package faults

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
	"github.com/transload/transload/test/faults/history"
)

const defaultSamplePause = 200 * time.Millisecond

// sampler reads the whole freight database and its GTID set in one snapshot, again and again.
type sampler struct {
	dataset *workload.Dataset
	pause   time.Duration
	// isLoaded is set once the load has published the tables.
	isLoaded atomic.Bool

	mutex     sync.Mutex
	samples   []history.Sample
	violation error
}

// run reads with one consistency on one node until ctx ends. A read may fail only with a documented error.
func (s *sampler) run(ctx context.Context, endpoint sqlclient.Endpoint, consistency string) {
	// A database in the login would need a linearizable read.
	pool := endpoint.Open("")
	defer pool.Close()
	for poll.Sleep(ctx, s.pause) == nil {
		isLoaded := s.isLoaded.Load()
		sample, err := s.takeSample(ctx, pool, consistency)
		sample.Address = endpoint.Address
		s.mutex.Lock()
		if _, isMismatch := errors.AsType[*workload.MismatchError](err); isMismatch && s.violation == nil {
			s.violation = fmt.Errorf("%s showed a state that never existed, at %s: %w", sample.Address, sample.GTIDSet, err)
		} else if err == nil {
			s.samples = append(s.samples, sample)
		} else if s.violation == nil && !isRunTimeout(ctx, err) && (isLoaded || !isMissingObjectError(err)) {
			s.violation = checkErrorIsAllowed(sample.Address, err)
		}
		s.mutex.Unlock()
	}
}

// isRunTimeout reports whether err is the expiry of ctx, which fails the run by itself. Any error from a node is still checked.
func isRunTimeout(ctx context.Context, err error) bool {
	return errors.Is(ctx.Err(), context.DeadlineExceeded) && errors.Is(err, context.DeadlineExceeded)
}

func (s *sampler) takeSample(ctx context.Context, pool *sql.DB, consistency string) (sample history.Sample, err error) {
	connection, err := pool.Conn(ctx)
	if err != nil {
		return sample, err
	}
	defer connection.Close()
	sample.IsLinearizable, sample.Start = consistency == "linearizable", time.Now()
	for _, statement := range []string{
		"ROLLBACK", "SET transload_read_consistency = '" + consistency + "'", "USE " + workload.Database,
		"START TRANSACTION READ ONLY, WITH CONSISTENT SNAPSHOT",
	} {
		if _, err := connection.ExecContext(ctx, statement); err != nil {
			return sample, err
		}
	}
	sample.End = time.Now()
	if sample.TransactionIDs, err = s.dataset.ReadCommittedIDs(ctx, connection); err != nil {
		return sample, err
	}
	if err := connection.QueryRowContext(ctx, "SELECT @@global.gtid_executed").Scan(&sample.GTIDSet); err != nil {
		return sample, err
	}
	return sample, s.dataset.CheckRows(ctx, connection, sample.TransactionIDs, workload.KeysAndCounters)
}
