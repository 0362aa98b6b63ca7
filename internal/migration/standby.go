package migration

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/accounts"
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
			return err
		}
		if err := checked.CheckStandbyMayStart(); err != nil {
			return err
		}
		sourceUUID, err := validatePrimary(ctx, config, checkedState)
		if err == nil {
			err = preflight.CheckStream(ctx, config, source.Selection{}, checkedState.Catalog.NameCase, true)
		}
		if err != nil {
			return fmt.Errorf("cannot start a standby: %w", err)
		}
		return c.store.CommitRecord(&checked, func(_ state.Record, applied *statemachine.State, transaction *logentry.Transaction) (state.Event, error) {
			if !applied.ExecutedGTIDSet().Equal(checkedState.ExecutedGTIDSet()) {
				return nil, errors.New("cannot start a standby: this cluster has committed a transaction during the checks")
			}
			transaction.Records = listRecordDeletions(applied)
			// The stream would not change an account that counts as local.
			previous := applied.Record(accounts.RecordName)
			set, err := accounts.Decode(previous)
			if err == nil {
				err = set.MarkLocal(false, func(*accounts.Account) bool { return true }).AddToTransaction(transaction, previous)
			}
			return state.StandbyStarted{Source: config, SourceUUID: sourceUUID, Time: time.Now()}, err
		})
	})
}

// validatePrimary returns the server UUID of the cluster at config, if its binlog continues applied.
func validatePrimary(ctx context.Context, config source.Config, applied *statemachine.State) (string, error) {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	uuid, uuidErr := conn.ReadVariable(ctx, "server_uuid")
	executed, executedErr := conn.ReadExecutedGTIDSet(ctx)
	purged, purgedErr := conn.ReadPurgedGTIDSet(ctx)
	own := applied.ExecutedGTIDSet()
	switch err := cmp.Or(uuidErr, executedErr, purgedErr); {
	case err != nil:
		return "", err
	case conn.Dialect() != source.Transload || uuid == gtid.FormatUUID(applied.ServerUUID):
		return "", fmt.Errorf("%s is not another Transload cluster", config)
	case own.IsEmpty():
		return "", errors.New("this cluster has no transaction; restore a backup of the primary, or copy it with `transload migrate start`")
	case !executed.ContainsSet(own):
		return "", fmt.Errorf("this cluster has transactions that %s lacks: %s; restore it from a backup of the primary, with --read-only", config, own.Subtract(executed))
	case !own.ContainsSet(purged):
		return "", fmt.Errorf("the binlog of %s lacks %s; restore a later backup", config, purged.Subtract(own))
	}
	return uuid, rejectMigratingPrimary(ctx, conn)
}

// rejectMigratingPrimary fails if the cluster of conn may apply transactions that its binlog lacks, or may fence this one as its old source.
func rejectMigratingPrimary(ctx context.Context, conn *source.Conn) error {
	var status struct {
		Response struct {
			Migration Status `json:"migration"`
		} `json:"response"`
	}
	row, err := conn.QueryRow(ctx, fmt.Sprintf("TRANSLOAD ADMIN status %x", "{}"), 1)
	if err == nil {
		err = json.Unmarshal([]byte(row[0]), &status)
	}
	if phase := status.Response.Migration.Phase; err == nil && phase != PhaseNone && (phase != PhaseCompleted || !status.Response.Migration.IsFinished) {
		return fmt.Errorf("the primary has a migration in phase %s; upgrade it to this release, and run `transload migrate finish` on it", phase)
	}
	return err
}
