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

// StandbyRelation says which cluster this one follows, or last followed.
type StandbyRelation struct {
	ServerUUID string `json:"server_uuid"`
	SourceUUID string `json:"source_uuid"`
	// IsPartial means that the migration omits databases or tables.
	IsPartial bool `json:"is_partial"`
	// MayBePrimary means that the cluster has no migration, or a finished one.
	MayBePrimary bool `json:"may_be_primary"`
}

// StandbyRelationOperation is the name of the admin operation that calls ReadStandbyRelation.
const StandbyRelationOperation = "standby_relation"

// ReadStandbyRelation describes the cluster that has applied.
func ReadStandbyRelation(applied *statemachine.State) (StandbyRelation, error) {
	current, err := state.Read(applied)
	return StandbyRelation{
		ServerUUID: gtid.FormatUUID(applied.ServerUUID), SourceUUID: current.SourceUUID,
		IsPartial: len(current.Databases)+len(current.ExcludedTables) > 0, MayBePrimary: current.CheckStandbyMayStart() == nil,
	}, err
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
	var result struct {
		Response StandbyRelation `json:"response"`
		Error    string          `json:"error"`
	}
	row, err := conn.QueryRow(ctx, fmt.Sprintf("TRANSLOAD ADMIN %s %x", StandbyRelationOperation, "{}"), 1)
	if err == nil {
		err = json.Unmarshal([]byte(row[0]), &result)
	}
	if err == nil && !result.Response.MayBePrimary {
		return errors.New(cmp.Or(result.Error, "the primary has an unfinished migration; run `transload migrate finish` on it after its cutover"))
	}
	return err
}
