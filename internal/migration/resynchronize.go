package migration

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/server/binlogserver"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

var errResynchronizationUnsupported = errors.New("--all needs this release on every member; complete the upgrade first")

// recopyAll gives up the position, and starts a load that keeps the rows which the source still has.
func (c *leaderController) recopyAll(ctx context.Context) error {
	checked, err := c.store.Read()
	if err != nil {
		return err
	}
	if !c.epoch.SupportsFeature(logentry.FeatureResynchronization) {
		return errResynchronizationUnsupported
	}
	if err := checked.CheckResynchronizationIsPossible(); err != nil {
		return err
	}
	checked.DumpPath, checked.Replica = "", nil
	options := c.manager.newPreflightOptions(checked, checked.StoresUnencrypted)
	options.ListFreeBytes = nil // The nodes have most of the data.
	report, err := preflight.Run(ctx, options)
	if err != nil {
		return err
	}
	if err := report.Err(); err != nil {
		return err
	}
	if len(report.Databases) > 0 && report.NameCase != c.machine.State().Catalog.NameCase {
		return errors.New("the source has another lower_case_table_names than at the start; run `transload migrate abort --discard` and then `transload migrate start`")
	}
	return c.changeCatalog(ctx, checked, func(_ state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
		transaction.Records = append(slices.DeleteFunc(listRecordDeletions(applied), func(write logentry.RecordWrite) bool {
			return write.Name == txn.NamedLockFenceRecordName || write.Name == binlogserver.ReverseLimitRecordName
		}), load.EncodeResynchronization())
		stream.AddRelayLogDeletion(transaction, applied)
		c.epoch.MarkRecopy(transaction)
		return state.ResynchronizationStarted{Time: time.Now()}, nil
	})
}
