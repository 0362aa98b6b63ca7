package migration

import (
	"context"
	"errors"
	"fmt"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// Pause returns once nothing more is read from the source. The source keeps purging meanwhile.
func (m *Manager) Pause(ctx context.Context) (Status, error) {
	return m.runAndGetStatus(ctx, func(ctx context.Context, c *leaderController) error {
		err := c.store.CommitEvent(nil, state.Paused{})
		if err != nil {
			return err
		}
		return c.waitForStoppedTasks(ctx)
	})
}

// waitForStoppedTasks returns when the tasks that the record no longer calls for have ended, and their commits are applied.
func (c *leaderController) waitForStoppedTasks(ctx context.Context) error {
	c.reconcileTasks()
	return c.epoch.Barrier(ctx)
}

func validateThrottle(bytesPerSecond int64) error {
	if bytesPerSecond < 0 {
		return fmt.Errorf("max_bytes_per_second must not be negative, got %d", bytesPerSecond)
	}
	return nil
}

// SetThrottle changes the limit on snapshot reads, those of a running load or verification too.
func (m *Manager) SetThrottle(ctx context.Context, request ThrottleRequest) (Status, error) {
	if err := validateThrottle(request.MaxBytesPerSecond); err != nil {
		return m.Status(), err
	}
	return m.runAndGetStatus(ctx, func(_ context.Context, c *leaderController) error {
		return c.store.CommitEvent(nil, state.ThrottleChanged(request))
	})
}

// SetMinimumRate changes the rate of snapshot reads that a slow application does not lower. The limit of SetThrottle takes precedence.
func (m *Manager) SetMinimumRate(ctx context.Context, request MinimumRateRequest) (Status, error) {
	if request.MinBytesPerSecond < 0 {
		return m.Status(), fmt.Errorf("min_bytes_per_second must not be negative, got %d", request.MinBytesPerSecond)
	}
	return m.runAndGetStatus(ctx, func(_ context.Context, c *leaderController) error {
		if !c.epoch.SupportsFeature(logentry.FeatureMinimumRate) {
			return errors.New("--min-rate needs this release on every member; complete the upgrade first")
		}
		return c.store.CommitEvent(nil, state.MinimumRateChanged(request))
	})
}

// Abort aborts the running cutover or rollback attempt and returns when writes are possible where
// they were before it. Without such an attempt it ends the migration. The copied data then stays
// closed to writes, because the source accepts them, unless the request discards it.
func (m *Manager) Abort(ctx context.Context, request AbortRequest) (Status, error) {
	return m.runAndGetStatus(ctx, func(ctx context.Context, c *leaderController) error {
		if request.Discard && m.GetProxyRoute().IsEnabled {
			return errors.New("cannot discard the migration: the proxy is enabled; connect the applications to the source, and run `transload migrate proxy --disable`")
		}
		if request.SourceIsStopped {
			if err := c.promoter.AbandonUnfencing(ctx); err != nil || !request.Discard {
				return err
			}
		}
		if err := c.abort(ctx, request.Discard); err != nil || !request.Discard {
			return err
		}
		if m.Status().IsFollowing {
			if err := c.abort(ctx, true); err != nil {
				return err
			}
		}
		return c.store.CommitRecord(nil, discardMigration)
	})
}

func (c *leaderController) abort(ctx context.Context, discards bool) error {
	err := c.store.CommitEvent(nil, state.Aborted{WillDiscard: discards})
	if err != nil {
		return err
	}
	if _, err := c.cutover.WaitForAttemptEnd(ctx); err != nil {
		return err
	}
	return c.waitForStoppedTasks(ctx)
}

// discardMigration drops the migrated databases, all of whose data the source has, and opens the cluster.
func discardMigration(current state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
	change := &catalog.Change{BaseVersion: applied.Catalog.Version}
	for _, database := range applied.Catalog.Databases() {
		if current.IncludesDatabase(database.Name) {
			change.DropDatabases = append(change.DropDatabases, database.Name)
		}
	}
	for _, table := range applied.Catalog.AllTables() {
		if current.IncludesDatabase(table.Database) {
			change.DropTables = append(change.DropTables, table.ID)
		}
	}
	for _, object := range applied.Catalog.AllObjects() {
		if current.IncludesDatabase(object.Database) {
			change.DropObjects = append(change.DropObjects, object.Key())
		}
	}
	if applied.Catalog.NameCase != catalog.NameCaseSensitive && len(change.DropDatabases) == len(applied.Catalog.Databases()) {
		change.NameCase = new(catalog.NameCaseSensitive)
	}
	transaction.Records = listRecordDeletions(applied)
	stream.AddRelayLogDeletion(transaction, applied)
	transaction.Catalog = change
	return state.Discarded{}, load.DropCopiedAccounts(transaction, applied)
}

// listRecordDeletions returns the writes that delete every record of the migration.
func listRecordDeletions(applied *statemachine.State) []logentry.RecordWrite {
	writes := load.DeleteRecords(applied)
	for name := range applied.ScanRecords(state.RecordPrefix) {
		writes = append(writes, logentry.RecordWrite{Name: name})
	}
	return writes
}
