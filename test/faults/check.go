package faults

import (
	"context"
	"errors"
	"fmt"

	"github.com/transload/transload/internal/admin"
	"github.com/transload/transload/internal/poll"
	"github.com/transload/transload/internal/sqlclient"
	"github.com/transload/transload/internal/workload"
	"github.com/transload/transload/test/faults/history"
)

const (
	errorUnknownDatabase = 1049
	errorUnknownTable    = 1146
	errorNotWritable     = 1290
)

// check compares the records with the final state. All clients and faults have ended.
func (r *run) check(ctx context.Context) error {
	ledger := r.ledger.History()
	sourceLedger := ledger.Filter(func(record workload.Record) bool { return record.Address == r.Source.Address })
	if _, err := r.dataset.Check(ctx, r.Source, sourceLedger); err != nil {
		return err
	}
	commits, err := readSourceCommits(ctx, r.Source, r.dataset.FirstTransactionID())
	if err != nil {
		return err
	}
	for _, node := range r.Nodes {
		if err := r.checkNode(ctx, node, ledger, commits); err != nil {
			return err
		}
	}
	var clientErrors []error
	for _, record := range ledger {
		// The freight database does not exist on the cluster until the load has created it.
		if number := sqlclient.GetErrorNumber(record.Err); number != errorUnknownDatabase && number != errorUnknownTable {
			clientErrors = append(clientErrors, checkErrorIsAllowed(record.Address, record.Err))
		}
	}
	_, consistencyError := r.client.CheckReplicas(ctx)
	return errors.Join(
		history.CheckPrefixes(r.sampler.samples, commits, r.Source.Address, ledger),
		history.CheckSingleWriter(ledger, r.Source.Address),
		r.checkSourceIsFenced(ctx),
		r.recorder.check(ctx, r.Nodes[0]),
		findFirstError(clientErrors),
		consistencyError,
	)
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
	// The final state has writes of the cluster, so CheckPrefixes requires all of commits in it.
	final.Address = node.Address
	if err := history.CheckPrefixes([]history.Sample{final}, commits, r.Source.Address, ledger); err != nil {
		return err
	}
	status, err := admin.GetStatus.CallNode(ctx, node, admin.Empty{})
	if err == nil && status.Migration.Cutover.FinalGTIDSet != status.Migration.AppliedGTIDSet {
		return fmt.Errorf("%s applied %s, but the cutover recorded %s", node.Address, status.Migration.AppliedGTIDSet, status.Migration.Cutover.FinalGTIDSet)
	}
	return err
}

func (r *run) checkSourceIsFenced(ctx context.Context) error {
	pool := r.Source.Open(workload.Database)
	defer pool.Close()
	if _, err := pool.ExecContext(ctx, "UPDATE customers SET order_count = order_count + 1 WHERE id = 1"); sqlclient.GetErrorNumber(err) != errorNotWritable {
		return errors.Join(errors.New("the source is not fenced after the cutover"), err)
	}
	return nil
}
