package cutover

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/copier"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/migration/unlogged"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// readServerState updates snapshot, and rejects a cutover after which the cluster would lack a setting, an account or an object.
func (c *Coordinator) readServerState(ctx context.Context, conn *source.Conn, current state.Record, snapshot *unlogged.Snapshot) error {
	if err := snapshot.ReadServerState(ctx, conn, current.Selection); err != nil {
		return err
	}
	options := preflight.Options{Source: current.Source, Selection: source.Selection{Databases: snapshot.Databases, ExcludedTables: current.ExcludedTables}, Exclusions: current.Exclusions}
	if current.IsFollowing() {
		// Binding every definition takes too long to repeat during the freeze.
		options.Definitions, options.HasAccount = c.config.Definitions, c.config.HasAccount
	}
	return preflight.ValidateOmissions(ctx, conn, snapshot.Server, c.store.Machine.State().Catalog, options)
}

// prepareFreeze leaves to the freeze only the accounts and counters that change after the call.
func (c *Coordinator) prepareFreeze(ctx context.Context, conn *source.Conn, current state.Record, snapshot *unlogged.Snapshot) error {
	// Each pass reads what has changed during the previous one. Beyond minPassCount, the passes continue while that shrinks by a fifth.
	const minPassCount, smallReadCount = 3, 100
	err := conn.Execute(ctx, "SET SESSION lock_wait_timeout = 1")
	readCount, earlierReadCount := smallReadCount, 0
	for passCount := 0; err == nil && readCount >= smallReadCount && (passCount < minPassCount || readCount < earlierReadCount*4/5); passCount++ {
		earlierReadCount = readCount
		schema := c.store.Machine.State().Catalog
		if readCount, err = 0, snapshot.ReadServerState(ctx, conn, current.Selection); err == nil && schema.TableCount() >= unlogged.MinProvenTableCount {
			readCount, err = snapshot.Counters.Update(ctx, conn, current.Selection, schema)
		}
	}
	c.preparedSnapshot.Store(new(*snapshot))
	if source.GetErrorNumber(err) != 0 || errors.Is(err, source.ErrRetry) {
		err = nil // Concurrent DDL has failed a pass. The freeze reads the rest.
	}
	return cmp.Or(err, conn.Execute(ctx, "SET SESSION lock_wait_timeout = DEFAULT"))
}

// drainStream returns when the cluster is equal to the fenced source at final.
func (c *Coordinator) drainStream(ctx context.Context, session fence.Session, current state.Record, final gtid.Set) error {
	if err := c.config.Copier.WaitUntilApplied(ctx, final); err != nil {
		return err
	}
	if err := c.config.Copier.WaitForStream(ctx, func(applied *statemachine.State) bool {
		return !copier.IsRecopying(applied) && confirm.ReadBacklog(applied) == nil
	}); err != nil {
		if copier.IsRecopying(c.store.Machine.State()) {
			return fmt.Errorf("tables are being copied again: %w", err)
		}
		return fmt.Errorf("the source has not confirmed the rows that the stream has computed: %w", err)
	}
	if requests := stream.ListEarlyWriteComparisons(c.store.Machine.State()); len(requests) > 0 {
		if err := c.store.CommitEvent(&current, state.RecordKept{}, requests...); err != nil {
			return err
		}
	}
	if err := c.config.Identity.IdentifySource(ctx, session.Conn, current.Source.Address); err != nil {
		return err
	}
	if err := c.config.Comparer.RevalidateSchema(ctx, session.Conn, current); err != nil {
		return err
	}
	if err := c.config.Unstreamed.ValidateInFreeze(ctx, session.Conn); err != nil {
		return err
	}
	if err := c.config.Comparer.RequestNontransactionalChecks(ctx, session.Conn, current); err != nil {
		return err
	}
	return c.config.Comparer.CheckTablesInFreeze(ctx, current)
}

// commitAtFinalSet calls commit with the applied GTID set, unless the fenced source has changed since drained, which is applied.
// MySQL 5.7 logs each DROP TEMPORARY TABLE despite the fence, so its set may never stop growing.
func (c *Coordinator) commitAtFinalSet(ctx context.Context, session fence.Session, drained gtid.Set, commit func(final gtid.Set) error) error {
	// This also shows that the source has not restarted, and perhaps lost its fence, in the meantime.
	latest, err := session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	newChangeError := func() error {
		return fmt.Errorf("the fenced source committed %s: %w", latest.Subtract(drained), source.ErrRetry)
	}
	if !session.Profile().LogsTemporaryTableDrops || !latest.ContainsSet(drained) {
		if !latest.Equal(drained) {
			return newChangeError()
		}
		return commit(drained)
	}
	if err := c.config.Copier.WaitUntilApplied(ctx, latest); err != nil {
		return err
	}
	// The source may also have restarted during that wait.
	if err := session.Execute(ctx, "DO 0"); err != nil {
		return err
	}
	defer c.config.Progress.SuspendBatches()()
	if err := c.store.Epoch.Barrier(ctx); err != nil {
		return err
	}
	if latest = c.store.Machine.State().SourceGTIDSet(); !latest.Equal(drained) && c.config.Progress.HasReceivedChangeBeyond(drained) {
		return newChangeError()
	}
	return commit(latest)
}

func (c *Coordinator) commitCutover(current state.Record, final gtid.Set, snapshot *unlogged.Snapshot) error {
	failpoint.Trigger("cutover-before-enable")
	return c.store.CommitRecord(&current, func(latest state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		if latest.Attempt.StartsReverseStream && countGTIDsToSkip(applied) > 0 {
			return nil, errors.New("the source has just committed a GTID with the cluster's UUID; repeat the command")
		}
		stream.AddRelayLogDeletion(transaction, applied)
		err := snapshot.AddToTransaction(transaction, applied, &latest, c.config.Engine.IsEventSchedulerOn(applied))
		if err == nil && latest.SourceIsMySQL57 && snapshot.HasRunSince(latest.StartedAt) {
			err = snapshot.Counters.ReplaceInflated(c.ctx, transaction, c.store.Machine)
		} else if err == nil {
			err = unlogged.ReplaceMarked(c.ctx, transaction, c.store.Machine, stream.FindInsertedIDBound)
		}
		transaction.Records = append(transaction.Records, stream.ListInflatedCounterDeletions(applied)...)
		return state.CutoverCompleted{
			FinalGTIDSet: final, PreparedXIDs: stream.ListPreparedXIDs(applied), ReverseStreamError: reverse.RejectClusterOnlyTables(applied),
			ReversePassword: reverse.GeneratePassword(), SourceStart: snapshot.ServerStart,
			AccountsDigest: reverse.ComputeAccountsDigest(applied, transaction.Records...), Settings: sessionvar.ExportSettings(applied, transaction.Records...),
		}, err
	})
}
