package faults

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/mysql/sqlclient"
	"github.com/transload/transload/internal/node/admin"
	"github.com/transload/transload/internal/testenv/workload"
	"github.com/transload/transload/test/faults/history"
)

const (
	errorUnknownDatabase = 1049
	errorServerShutdown  = 1053
	errorDuplicateKey    = 1062
	errorUnknownTable    = 1146
	errorUnknownKey      = 1176
	errorNotWritable     = 1290
	errorInterrupted     = 1317
	errorSchemaReadOnly  = 3989
)

const fencedStatement = "UPDATE customers SET order_count = order_count + 1 WHERE id = 1"

// check compares the records with the final state. All clients and faults have ended.
func (r *run) check(ctx context.Context) error {
	ledger := r.ledger.History()
	commits, err := readSourceCommits(ctx, r.Source, r.IsMariaDB, r.dataset.FirstTransactionID())
	if err != nil {
		return err
	}
	var nodeChecks errgroup.Group
	for _, node := range r.Nodes {
		nodeChecks.Go(func() error { return r.checkNode(ctx, node, ledger, commits) })
	}
	if err := nodeChecks.Wait(); err != nil {
		return err
	}
	_, consistencyError := r.client.CheckReplicas(ctx)
	return errors.Join(
		history.CheckPrefixes(r.sampler.samples, commits, r.Source.Address, ledger),
		history.CheckRecency(r.sampler.samples, r.Source.Address, ledger),
		history.CheckSingleWriter(ledger, func(address string) bool { return address != r.Source.Address }),
		checkIsFenced(ctx, r.Source, r.isSourceFenceError),
		r.checkChecksDatabase(ctx, r.Nodes[0]),
		r.checkClientErrors(ledger),
		r.checkEvents(ctx, 1),
		consistencyError,
		r.checkSource(ctx, ledger),
	)
}

func (r *run) checkClientErrors(ledger workload.History) error {
	for _, record := range ledger {
		if r.HasSourceShutdowns && record.Address == r.Source.Address && sqlclient.GetErrorNumber(record.Err) == errorServerShutdown {
			continue
		}
		if err := checkErrorIsAllowed(record.Address, record.Err); err != nil && !r.isCausedByMigration(record) {
			return err
		}
	}
	return nil
}

// isCausedByMigration reports whether record has an error that is documented only for one step of the migration.
func (r *run) isCausedByMigration(record workload.Record) bool {
	if record.Address != r.Source.Address {
		// The freight database does not exist on the cluster until the load has created it.
		return isMissingObjectError(record.Err) && record.Start.Before(r.loadEnd)
	}
	if r.isSourceFenceError(record.Err) {
		return record.End.After(r.cutoverStart)
	}
	// The fence interrupts statements on MySQL that wait for a row lock.
	return sqlclient.GetErrorNumber(record.Err) == errorInterrupted && record.End.After(r.cutoverStart) && record.Start.Before(r.cutoverEnd)
}

func (r *run) isSourceFenceError(err error) bool {
	return isNotWritableError(err) || r.HasSchemaFence && sqlclient.GetErrorNumber(err) == errorSchemaReadOnly
}

func isNotWritableError(err error) bool { return sqlclient.GetErrorNumber(err) == errorNotWritable }

func isMissingObjectError(err error) bool {
	number := sqlclient.GetErrorNumber(err)
	return number == errorUnknownDatabase || number == errorUnknownTable
}

// checkSource requires the source's own transactions on it. One that follows the cluster is checked after the rollback.
func (r *run) checkSource(ctx context.Context, ledger workload.History) error {
	if r.RollBack {
		return nil
	}
	_, err := r.dataset.Check(ctx, r.Source, ledger.Filter(func(record workload.Record) bool { return record.Address == r.Source.Address }))
	return err
}

func (r *run) checkNode(ctx context.Context, node sqlclient.Endpoint, ledger workload.History, commits []history.SourceCommit) error {
	pool := node.Open(workload.Database)
	defer pool.Close()
	var final history.Sample
	err := poll.WaitUntil(ctx, func() (err error) {
		final, err = r.sampler.takeSample(ctx, pool, "linearizable")
		if _, isMismatch := errors.AsType[*workload.MismatchError](err); isMismatch {
			return nil // The full comparison below reports it.
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("%s does not recover: %w", node.Address, err)
	}
	if _, err := r.dataset.Check(ctx, node, ledger); err != nil {
		return err
	}
	if err := checkIndex(ctx, pool); err != nil {
		return fmt.Errorf("%s: %w", node.Address, err)
	}
	// The final state has writes of the cluster, so CheckPrefixes requires all of commits in it.
	final.Address = node.Address
	if err := history.CheckPrefixes([]history.Sample{final}, commits, r.Source.Address, ledger); err != nil {
		return err
	}
	r.sampler.mutex.Lock()
	r.sampler.samples = append(r.sampler.samples, final)
	r.sampler.mutex.Unlock()
	status, err := admin.GetStatus.CallNode(ctx, node, admin.Empty{})
	if err == nil && status.Migration.Cutover.FinalGTIDSet != status.Migration.AppliedGTIDSet {
		return fmt.Errorf("%s applied %s, but the cutover recorded %s", node.Address, status.Migration.AppliedGTIDSet, status.Migration.Cutover.FinalGTIDSet)
	}
	return err
}

// probeFence writes to the fenced source until ctx ends. The other clients have left it, so they would miss a write that
// succeeds between its restart and the leader's reconnect.
func (r *run) probeFence(ctx context.Context) error {
	pool := r.Source.Open(workload.Database)
	defer pool.Close()
	for poll.Sleep(ctx, operationPause) == nil {
		if _, err := pool.ExecContext(ctx, fencedStatement); err == nil {
			return fmt.Errorf("%s accepted a write after the cutover", r.Source.Address)
		}
	}
	return nil
}

func checkIsFenced(ctx context.Context, endpoint sqlclient.Endpoint, isFenceError func(error) bool) error {
	pool := endpoint.Open(workload.Database)
	defer pool.Close()
	if _, err := pool.ExecContext(ctx, fencedStatement); !isFenceError(err) {
		return errors.Join(fmt.Errorf("%s is not fenced", endpoint.Address), err)
	}
	return nil
}
