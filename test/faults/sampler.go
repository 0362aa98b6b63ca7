package faults

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/transload/transload/internal/poll"
	"github.com/transload/transload/internal/sqlclient"
	"github.com/transload/transload/internal/workload"
	"github.com/transload/transload/test/faults/history"
)

const samplePause = 200 * time.Millisecond

// sampler reads the whole freight database and its GTID set in one snapshot, again and again.
type sampler struct {
	dataset *workload.Dataset

	mutex     sync.Mutex
	samples   []history.Sample
	violation error
}

// run alternates local and linearizable reads on one node until ctx ends. A failed read is not a violation.
func (s *sampler) run(ctx context.Context, endpoint sqlclient.Endpoint) {
	pool := endpoint.Open(workload.Database)
	defer pool.Close()
	for count := 0; poll.Sleep(ctx, samplePause) == nil; count++ {
		sample, err := s.takeSample(ctx, pool, []string{"local", "linearizable"}[count%2])
		sample.Address = endpoint.Address
		s.mutex.Lock()
		if _, isMismatch := errors.AsType[*workload.MismatchError](err); isMismatch && s.violation == nil {
			s.violation = fmt.Errorf("%s showed a state that never existed, at %s: %w", sample.Address, sample.GTIDSet, err)
		} else if err == nil {
			s.samples = append(s.samples, sample)
		}
		s.mutex.Unlock()
	}
}

func (s *sampler) takeSample(ctx context.Context, pool *sql.DB, consistency string) (sample history.Sample, err error) {
	connection, err := pool.Conn(ctx)
	if err != nil {
		return sample, err
	}
	defer connection.Close()
	for _, statement := range []string{
		"ROLLBACK", "SET transload_read_consistency = '" + consistency + "'", "START TRANSACTION READ ONLY, WITH CONSISTENT SNAPSHOT",
	} {
		if _, err := connection.ExecContext(ctx, statement); err != nil {
			return sample, err
		}
	}
	if sample.TransactionIDs, err = s.dataset.ReadCommittedIDs(ctx, connection); err != nil {
		return sample, err
	}
	if err := connection.QueryRowContext(ctx, "SELECT @@global.gtid_executed").Scan(&sample.GTIDSet); err != nil {
		return sample, err
	}
	return sample, s.dataset.CheckRows(ctx, connection, sample.TransactionIDs, workload.KeysAndCounters)
}
