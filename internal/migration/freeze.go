package migration

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/engine"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// drainStream returns when the cluster is equal to the fenced source at final.
func (c *leaderController) drainStream(ctx context.Context, session fence.Session, current state.Record, final gtid.Set) error {
	if err := c.waitUntilApplied(ctx, final); err != nil {
		return err
	}
	if err := c.waitForStream(ctx, func(applied *statemachine.State) bool { return !isRecopying(applied) }); err != nil {
		return fmt.Errorf("tables are being copied again: %w", err)
	}
	if err := c.comparer.RequestUnversionedChecks(ctx, session.Conn, current); err != nil {
		return err
	}
	return c.comparer.CheckTablesInFreeze(ctx, current)
}

// commitAtFinalSet calls commit with the applied GTID set, unless the fenced source has changed since drained, which is applied.
// MySQL 5.7 logs each DROP TEMPORARY TABLE despite the fence, so its set may never stop growing.
func (c *leaderController) commitAtFinalSet(ctx context.Context, session fence.Session, drained gtid.Set, commit func(final gtid.Set) error) error {
	// This also shows that the source has not restarted, and perhaps lost its fence, in the meantime.
	latest, err := session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	newChangeError := func() error {
		return fmt.Errorf("the fenced source committed %s: %w", latest.Subtract(drained), source.ErrRetry)
	}
	if session.Dialect() != source.MySQL57 || !latest.ContainsSet(drained) {
		if !latest.Equal(drained) {
			return newChangeError()
		}
		return commit(drained)
	}
	if err := c.waitUntilApplied(ctx, latest); err != nil {
		return err
	}
	// The source may also have restarted during that wait.
	if err := session.Execute(ctx, "DO 0"); err != nil {
		return err
	}
	defer c.streamProgress.SuspendBatches()()
	if err := c.epoch.Barrier(ctx); err != nil {
		return err
	}
	if latest = c.machine.State().SourceGTIDSet(); !latest.Equal(drained) && c.streamProgress.HasReceivedChangeBeyond(drained) {
		return newChangeError()
	}
	return commit(latest)
}

func (c *leaderController) commitCutover(current state.Record, final gtid.Set, taken *unloggedState) error {
	failpoint.Trigger("cutover-before-enable")
	return c.store.CommitRecord(&current, func(latest state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		taken.addToTransaction(transaction, applied.Catalog)
		err := taken.events.addToTransaction(transaction, applied, &latest, c.manager.config.Engine.IsEventSchedulerOn(applied))
		return state.CutoverCompleted{
			FinalGTIDSet: final, PreparedXIDs: stream.ListPreparedXIDs(applied), ReverseStreamError: reverse.RejectClusterOnlyTables(applied),
			ReversePassword: reverse.GeneratePassword(), SourceStart: taken.serverStart,
			AccountsDigest: reverse.ComputeAccountsDigest(applied, transaction.Records...), Settings: engine.ExportSettings(applied, transaction.Records...),
		}, err
	})
}
