package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
	"github.com/transload/transload/test/faults/history"
)

const (
	createBlocksTable = "CREATE TABLE IF NOT EXISTS checks.blocks (id INT PRIMARY KEY, version BIGINT NOT NULL, payload BLOB NOT NULL, KEY by_version (version))"
	blockCount        = 4000
	largeWritePause   = 2 * time.Second
	largeReadPause    = time.Second
	// A pause grows by this multiple of the last operation's duration, so that these clients do not saturate a small machine.
	largePauseFactor = 5
)

// payloadSizes are used in turn. On a node with --memory=1GiB each update spills to disk, and commits as sstables.
var payloadSizes = []int{2800, 1900, 1900}

// selectBlockVersion returns the version that all rows, their payloads and their index entries have, or else -1.
var selectBlockVersion = fmt.Sprintf(`SELECT IF(MIN(version) = MAX(version) AND SUM(RIGHT(payload, 10) = LPAD(version, 10, '0')) = %[1]d
	AND MIN(version) * %[1]d = (SELECT SUM(version) FROM blocks FORCE INDEX (by_version) WHERE version >= 0), MIN(version), -1) FROM blocks`, blockCount)

// largeRecorder runs a client that rewrites a whole table in each transaction, and clients that read it. The table is one register.
type largeRecorder struct {
	epoch          time.Time
	hasFixedPauses bool

	mutex      sync.Mutex
	operations []history.RegisterOperation
	errors     []error
}

// runWriter sends each transaction to the next of nodes until ctx ends.
func (r *largeRecorder) runWriter(ctx context.Context, nodes []sqlclient.Endpoint) {
	for version, pause := 1, largeWritePause; poll.Sleep(ctx, pause) == nil; version++ {
		pause = largeWritePause + largePauseFactor*r.timeOperation(nodes[version%len(nodes)], history.RegisterOperation{Action: history.Write, Value: int64(version)})
	}
}

func (r *largeRecorder) runReader(ctx context.Context, endpoint sqlclient.Endpoint) {
	for pause := largeReadPause; poll.Sleep(ctx, pause) == nil; {
		pause = largeReadPause + largePauseFactor*r.timeOperation(endpoint, history.RegisterOperation{Action: history.Read})
	}
}

// timeOperation records operation, and returns its duration, or zero if it failed or the pauses are fixed.
func (r *largeRecorder) timeOperation(endpoint sqlclient.Endpoint, operation history.RegisterOperation) time.Duration {
	start := time.Now()
	if r.recordOperation(endpoint, operation) != nil || r.hasFixedPauses {
		return 0
	}
	return time.Since(start)
}

func (r *largeRecorder) recordOperation(endpoint sqlclient.Endpoint, operation history.RegisterOperation) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), workload.TransactionTimeout)
	defer cancel()
	pool := endpoint.Open(checksDatabase)
	defer pool.Close()
	operation.Address, operation.Start = endpoint.Address, time.Since(r.epoch)
	if operation.Action == history.Read {
		err = pool.QueryRowContext(ctx, selectBlockVersion).Scan(&operation.Value)
		operation.Outcome = workload.ClassifyCommit(err)
	} else {
		operation.Outcome, err = executeAutocommit(ctx, pool, fmt.Sprintf("UPDATE blocks SET version = %[1]d, payload = REPEAT('%010[1]d', %d)",
			operation.Value, payloadSizes[int(operation.Value)%len(payloadSizes)]/10))
	}
	operation.End = time.Since(r.epoch)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
	r.errors = append(r.errors, checkErrorIsAllowed(operation.Address, err))
	return err
}

func (r *largeRecorder) countCommits() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(slices.DeleteFunc(slices.Clone(r.operations), func(operation history.RegisterOperation) bool {
		return operation.Action != history.Write || operation.Outcome != workload.Acknowledged
	}))
}

// check reads the final version from endpoint and checks all records. No client may be running.
func (r *largeRecorder) check(endpoint sqlclient.Endpoint) error {
	err := r.recordOperation(endpoint, history.RegisterOperation{Action: history.Read})
	if err := errors.Join(err, history.CheckLinearizable(r.operations), findFirstError(r.errors)); err != nil {
		return fmt.Errorf("table blocks: %w", err)
	}
	return nil
}
