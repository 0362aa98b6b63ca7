// Package standby describes how a cluster relates to the cluster that it follows, and checks that it may follow it.
package standby

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/events"
	"github.com/transload/transload/internal/store/statemachine"
)

// Relation says which cluster this one follows, or last followed.
type Relation struct {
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
func (r Relation) hasSourceData(position gtid.Set) bool {
	finalSet, err := gtid.Parse(r.FinalGTIDSet)
	return err == nil && !finalSet.IsEmpty() && position.ContainsSet(finalSet)
}

// ListSkippedGTIDs returns the transactions of the cluster that a follower with position must never apply.
func (r Relation) ListSkippedGTIDs(position gtid.Set) gtid.Set {
	if !r.hasSourceData(position) {
		return gtid.Set{}
	}
	return r.SupersededGTIDSet.Subtract(position)
}

// FindSupersededGTIDs returns the transactions from before r.SupersededBefore with which the binlog of primary continues position.
// A migration starts without tables, so their effects are gone.
func (r Relation) FindSupersededGTIDs(ctx context.Context, primary source.Config, position, executed gtid.Set) (superseded gtid.Set, _ error) {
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

// RelationOperation is the name of the admin operation that calls ReadRelation.
const RelationOperation = "standby_relation"

// ReadRelation describes the cluster that has applied.
func ReadRelation(applied *statemachine.State) (Relation, error) {
	current, err := state.Read(applied)
	relation := Relation{
		ServerUUID: gtid.FormatUUID(applied.ServerUUID), SourceUUID: current.GetServerUUID(), FunctionsVersion: applied.GetFunctionsVersion(),
		IsPartial: current.IsPartial(), MayBePrimary: current.CheckStandbyMayStart() == nil,
		WillSupersede: applied.AccessPolicy.Mode.AcceptsSource() && (!current.SupersededGTIDSet.IsEmpty() ||
			!current.IsPartial() && !applied.SourceGTIDSet().ContainsSet(applied.OwnGTIDSet())),
	}
	if current.Phase == state.PhaseCompleted && current.Cutover != nil {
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

// RejectMigration fails if the cluster may apply transactions that its binlog lacks, or may fence another one as its old source.
func (r Relation) RejectMigration() error {
	if !r.MayBePrimary {
		return errors.New("the primary has an unfinished migration; run `transload migrate finish` on it after its cutover")
	}
	return nil
}

// ReadPrimaryRelation calls ReadRelation on the cluster of conn. The error wraps ErrRelationWithheld if that refuses the call.
func ReadPrimaryRelation(ctx context.Context, conn *source.Conn) (Relation, error) {
	var result struct {
		Response Relation `json:"response"`
		Error    string   `json:"error"`
	}
	row, err := conn.QueryRow(ctx, fmt.Sprintf("TRANSLOAD ADMIN %s %x", RelationOperation, "{}"), 1)
	if source.IsRejection(err) && !source.IsTransient(err) { // Error 1290 and result.Error mean that the primary has no quorum.
		return result.Response, fmt.Errorf("%w: %w", ErrRelationWithheld, err)
	} else if err == nil {
		err = json.Unmarshal([]byte(row[0]), &result)
	}
	if err == nil && result.Error != "" {
		err = fmt.Errorf("the primary cannot describe its migration: %s: %w", result.Error, source.ErrRetry)
	}
	return result.Response, err
}

// ReadEventHandovers returns nil for a source that tells only the last start of each event.
func ReadEventHandovers(ctx context.Context, conn *source.Conn) (map[string]events.Handover, error) {
	if !conn.Profile().IsCluster {
		return nil, nil
	}
	primary, err := ReadPrimaryRelation(ctx, conn)
	if errors.Is(err, ErrRelationWithheld) {
		return nil, nil
	}
	return primary.Events, err
}

// ErrRelationWithheld means that the account lacks the privilege for RelationOperation, which is SUPER up to release 96ea947,
// or the primary's release lacks that operation.
var ErrRelationWithheld = errors.New("the primary does not describe its migration")
