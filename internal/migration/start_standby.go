package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/standby"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// StandbyRequest names the cluster to follow.
type StandbyRequest struct {
	SourceURL string `json:"source_url"`
}

// StartStandby makes this cluster follow another one, of which it has an earlier state: it was restored from a backup
// of that cluster, or has been its source. It is then a migration in PhaseFollowing.
func (m *Manager) StartStandby(ctx context.Context, request StandbyRequest) (Status, error) {
	config, err := source.ParseURL(request.SourceURL)
	if err != nil {
		return m.Status(), err
	}
	return m.runAndGetStatus(ctx, func(ctx context.Context, c *leaderController) error {
		checkedState := c.machine.State()
		checked, err := state.Read(checkedState)
		if err != nil || checked.Phase == PhaseFollowing && checked.Source.URL() == config.URL() {
			return cmp.Or(err, state.CheckStreamIsRunning("start a standby", &checked))
		}
		if err := checked.CheckStandbyMayStart(); err != nil {
			return err
		}
		sourceUUID, err := standby.ValidatePrimary(ctx, config, checkedState)
		if err == nil {
			err = preflight.CheckStream(ctx, config, source.Selection{}, checkedState.Catalog.NameCase, true)
		}
		if err == nil && checkedState.Record(standby.PartialRestoreRecordName) != nil {
			err = standby.RejectMissingTables(ctx, config, checkedState.Catalog)
		}
		if err != nil {
			return fmt.Errorf("cannot start a standby: %w", err)
		}
		return c.store.CommitRecord(&checked, func(_ state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
			if !applied.ExecutedGTIDSet().Equal(checkedState.ExecutedGTIDSet()) {
				return nil, errors.New("cannot start a standby: this cluster has committed a transaction during the checks")
			}
			transaction.Records = listRecordDeletions(applied)
			if HasMySQL57Source(applied) { // The new record no longer selects that default.
				transaction.Records = append(transaction.Records, sessionvar.ListMySQL57DefaultWrites(applied)...)
			}
			// The stream would not change an account that counts as local.
			set, err := accounts.Load(applied.Records)
			if err == nil {
				set.MarkLocal(false, slices.Collect(set.ScanLocal)).AddToTransaction(transaction)
			}
			return state.StandbyStarted{Source: config, SourceUUID: sourceUUID, Time: time.Now()}, err
		})
	})
}
