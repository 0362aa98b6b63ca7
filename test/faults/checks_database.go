package faults

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/testenv/workload"
)

// checksDatabase is migrated only with Takeover.RollBack. Otherwise its clients write to the cluster in every phase.
const checksDatabase = "checks"

// createChecksDatabase is idempotent, so it can be repeated after an unknown outcome.
func (r *run) createChecksDatabase(ctx context.Context, endpoint sqlclient.Endpoint) error {
	pool := endpoint.Open("")
	defer pool.Close()
	for _, statement := range []string{
		"CREATE DATABASE IF NOT EXISTS checks", createCellsTable, createClaimsTable, createCountersTable, createBlocksTable,
		"INSERT IGNORE INTO checks.cells VALUES " + formatRows("(%d, 0, '')", 2*keyCount),
		"INSERT IGNORE INTO checks.counters VALUES " + formatRows("(%d, 0)", len(r.Nodes)),
		"INSERT IGNORE INTO checks.blocks VALUES " + formatRows("(%d, 0, '0000000000')", blockCount),
	} {
		if _, err := pool.ExecContext(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}

// formatRows applies format to the ids below rowCount.
func formatRows(format string, rowCount int) string {
	rows := make([]string, rowCount)
	for id := range rows {
		rows[id] = fmt.Sprintf(format, id)
	}
	return strings.Join(rows, ",")
}

// startChecksClients adds clients that run until ctx ends.
func (r *run) startChecksClients(ctx context.Context, clients *sync.WaitGroup) {
	for index := range clientsPerNode * len(r.Nodes) {
		node := r.Nodes[index/clientsPerNode]
		clients.Go(func() { r.recorder.runClient(ctx, node, rand.New(rand.NewPCG(r.Seed, uint64(index)))) })
	}
	for index, node := range r.Nodes {
		newRandom := func(stream int) *rand.Rand { return rand.New(rand.NewPCG(^r.Seed, uint64(stream*len(r.Nodes)+index))) }
		clients.Go(func() { r.claims.runClient(ctx, node, newRandom(0)) })
		clients.Go(func() { r.counters.runReader(ctx, node, newRandom(1)) })
		clients.Go(func() { r.counters.runWriter(ctx, node, index, newRandom(2)) })
		clients.Go(func() { r.recorder.runMutexClient(ctx, node) })
		clients.Go(func() { r.large.runReader(ctx, node) })
	}
	clients.Go(func() { r.large.runWriter(ctx, r.Nodes) })
}

// checkChecksDatabase compares the records of its clients with the final rows on endpoint.
func (r *run) checkChecksDatabase(ctx context.Context, endpoint sqlclient.Endpoint) error {
	return errors.Join(r.recorder.check(ctx, endpoint), r.claims.check(ctx, endpoint), r.counters.check(ctx, endpoint), r.large.check(endpoint))
}

// executeAutocommit returns what the client knows of the outcome of statement.
func executeAutocommit(ctx context.Context, pool *sql.DB, statement string) (workload.Outcome, error) {
	connection, err := pool.Conn(ctx)
	if err != nil {
		return workload.Rejected, err
	}
	defer connection.Close()
	_, err = connection.ExecContext(ctx, statement)
	return workload.ClassifyCommit(err), err
}
