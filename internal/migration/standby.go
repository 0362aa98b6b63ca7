package migration

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/preflight"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/events"
	"github.com/transload/transload/internal/sql/sessionvar"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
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
	// FinalGTIDSet is the set of its source with which the cluster began to accept writes. SupersededGTIDSet is that of state.Record.
	FinalGTIDSet      string   `json:"final_gtid_set,omitempty"`
	SupersededGTIDSet gtid.Set `json:"superseded_gtid_set,omitzero"`
	// SupersededBefore replaces SupersededGTIDSet if release 96ea947 may have omitted that set. It is the start of the migration.
	SupersededBefore time.Time `json:"superseded_before,omitzero"`
	// IsCopy means that another cluster made that cutover or promotion, and this one was restored from it.
	IsCopy bool `json:"is_copy,omitempty"`
	// WillSupersede means that the cluster follows a source, and has transactions that its cutover or promotion will supersede.
	WillSupersede bool `json:"will_supersede,omitempty"`
	// Events is the result of events.ReadHandovers. Earlier releases omit it.
	Events map[string]events.Handover `json:"events,omitempty"`
	// FunctionsVersion is State.GetFunctionsVersion. Earlier releases omit it.
	FunctionsVersion int `json:"functions_version,omitempty"`
}

// hasSourceData reports whether a follower with position has the data with which the cluster began to accept writes.
func (r StandbyRelation) hasSourceData(position gtid.Set) bool {
	finalSet, err := gtid.Parse(r.FinalGTIDSet)
	return err == nil && !finalSet.IsEmpty() && position.ContainsSet(finalSet)
}

// listSkippedGTIDs returns the transactions of the cluster that a follower with position must never apply.
func (r StandbyRelation) listSkippedGTIDs(position gtid.Set) gtid.Set {
	if !r.hasSourceData(position) {
		return gtid.Set{}
	}
	return r.SupersededGTIDSet.Subtract(position)
}

// findSupersededGTIDs returns the transactions from before r.SupersededBefore with which the binlog of primary continues position.
// A migration starts without tables, so their effects are gone.
func (r StandbyRelation) findSupersededGTIDs(ctx context.Context, primary source.Config, position, executed gtid.Set) (superseded gtid.Set, _ error) {
	remaining := executed.Subtract(position)
	// A follower with a transaction of that cluster has passed them, or is a copy of it.
	if r.SupersededBefore.IsZero() || remaining.IsEmpty() || !r.hasSourceData(position) || strings.Contains(position.String(), r.ServerUUID) {
		return superseded, nil
	}
	transactions, err := source.OpenBinlogStream(ctx, primary, position)
	if err != nil {
		return superseded, err
	}
	defer transactions.Close()
	for count := remaining.Count(); superseded.Count() < count; {
		if next, err := transactions.Next(); err != nil {
			return gtid.Set{}, err
		} else if next.Kind == binlog.KindHeartbeat {
			continue
		} else if !next.CommitTime.Before(r.SupersededBefore) {
			break
		} else {
			superseded.Add(next.GTID)
		}
	}
	return superseded, nil
}

// PartialRestoreRecordName exists in a cluster from which a restore has omitted tables.
const PartialRestoreRecordName = "partial_restore"

// CheckAccountChange is reverse.CheckAccountChange. On a standby, it rejects each statement that changes more than reserved accounts.
func CheckAccountChange(applied *statemachine.State, session accounts.Session, transaction *logentry.Transaction) error {
	if mode := applied.AccessPolicy.Mode; mode.AcceptsSource() && transaction.Origin == logentry.OriginClient {
		if current, err := state.Read(applied); err != nil {
			return err
		} else if current.SourceIsCluster && !current.IsPartial() {
			return txn.ConvertError(statemachine.AccessPolicyError{Mode: mode})
		}
	}
	return reverse.CheckAccountChange(applied, session, transaction)
}

// StandbyRelationOperation is the name of the admin operation that calls ReadStandbyRelation.
const StandbyRelationOperation = "standby_relation"

// ReadStandbyRelation describes the cluster that has applied.
func ReadStandbyRelation(applied *statemachine.State) (StandbyRelation, error) {
	current, err := state.Read(applied)
	relation := StandbyRelation{
		ServerUUID: gtid.FormatUUID(applied.ServerUUID), SourceUUID: current.GetServerUUID(), FunctionsVersion: applied.GetFunctionsVersion(),
		IsPartial: current.IsPartial(), MayBePrimary: current.CheckStandbyMayStart() == nil,
		WillSupersede: applied.AccessPolicy.Mode.AcceptsSource() && (!current.SupersededGTIDSet.IsEmpty() ||
			!current.IsPartial() && !applied.SourceGTIDSet().ContainsSet(applied.OwnGTIDSet())),
	}
	if current.Phase == PhaseCompleted && current.Cutover != nil {
		relation.FinalGTIDSet, relation.SupersededGTIDSet = current.Cutover.FinalGTIDSet, current.SupersededGTIDSet
		relation.IsCopy = current.TakeoverUUID != "" && current.TakeoverUUID != relation.ServerUUID
		if current.SupersededGTIDSet.IsEmpty() && (current.TakeoverUUID == "" || current.IsPartial()) {
			relation.SupersededBefore = current.StartedAt
		}
	}
	if err == nil {
		relation.Events, err = events.ReadHandovers(applied)
	}
	return relation, err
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
		sourceUUID, err := validatePrimary(ctx, config, checkedState)
		if err == nil {
			err = preflight.CheckStream(ctx, config, source.Selection{}, checkedState.Catalog.NameCase, true)
		}
		if err == nil && checkedState.Record(PartialRestoreRecordName) != nil {
			err = rejectMissingTables(ctx, config, checkedState.Catalog)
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
	case !conn.Profile().IsCluster || uuid == gtid.FormatUUID(applied.ServerUUID):
		return "", fmt.Errorf("%s is not another Transload cluster", config)
	case own.IsEmpty():
		return "", errors.New("this cluster has no transaction; restore a backup of the primary, or copy it with `transload migrate start`")
	case !executed.ContainsSet(own):
		return "", fmt.Errorf("this cluster has transactions that %s lacks: %s; restore it from a backup of the primary, with --read-only", config, own.Subtract(executed))
	}
	primary, err := readPrimaryRelation(ctx, conn)
	if err != nil {
		return "", err
	}
	if missing := purged.Subtract(own).Subtract(primary.listSkippedGTIDs(own)); !missing.IsEmpty() {
		return "", fmt.Errorf("the binlog of %s lacks %s; restore a later backup", config, missing)
	}
	return uuid, primary.rejectMigration()
}

// rejectMissingTables fails if the primary has a table that schema lacks.
func rejectMissingTables(ctx context.Context, primary source.Config, schema *catalog.Catalog) error {
	mismatches, err := verify.CompareSchema(ctx, primary, source.Selection{}, schema, func(definition source.Definition) bool {
		return definition.Kind == source.KindTable && !definition.ExistsIn(schema)
	})
	if len(mismatches) > 0 {
		return fmt.Errorf("this cluster was restored with --tables, and %s; restore the whole backup", mismatches[0].Descriptions[0])
	}
	return err
}

// rejectMigration fails if the cluster may apply transactions that its binlog lacks, or may fence another one as its old source.
func (r StandbyRelation) rejectMigration() error {
	if !r.MayBePrimary {
		return errors.New("the primary has an unfinished migration; run `transload migrate finish` on it after its cutover")
	}
	return nil
}

// readPrimaryRelation calls ReadStandbyRelation on the cluster of conn. The error wraps errRelationWithheld if that refuses the call.
func readPrimaryRelation(ctx context.Context, conn *source.Conn) (StandbyRelation, error) {
	var result struct {
		Response StandbyRelation `json:"response"`
		Error    string          `json:"error"`
	}
	row, err := conn.QueryRow(ctx, fmt.Sprintf("TRANSLOAD ADMIN %s %x", StandbyRelationOperation, "{}"), 1)
	if source.IsRejection(err) && !source.IsTransient(err) { // Error 1290 and result.Error mean that the primary has no quorum.
		return result.Response, fmt.Errorf("%w: %w", errRelationWithheld, err)
	} else if err == nil {
		err = json.Unmarshal([]byte(row[0]), &result)
	}
	if err == nil && result.Error != "" {
		err = fmt.Errorf("the primary cannot describe its migration: %s: %w", result.Error, source.ErrRetry)
	}
	return result.Response, err
}

// readEventHandovers returns nil for a source that tells only the last start of each event.
func readEventHandovers(ctx context.Context, conn *source.Conn) (map[string]events.Handover, error) {
	if !conn.Profile().IsCluster {
		return nil, nil
	}
	primary, err := readPrimaryRelation(ctx, conn)
	if errors.Is(err, errRelationWithheld) {
		return nil, nil
	}
	return primary.Events, err
}

// errRelationWithheld means that the account lacks the privilege for StandbyRelationOperation, which is SUPER up to release 96ea947,
// or the primary's release lacks that operation.
var errRelationWithheld = errors.New("the primary does not describe its migration")
