// Package identity records which server is at the source's address, and rejects one that cannot be the source.
package identity

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/standby"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// Tracker identifies the source during one term of leadership.
type Tracker struct {
	store    *recordstore.Store
	progress *stream.Progress
}

// New returns a Tracker that tells progress of a failover.
func New(store *recordstore.Store, progress *stream.Progress) *Tracker {
	return &Tracker{store: store, progress: progress}
}

// IdentifySource is recordSourceIdentity for a server that no operator has named.
func (t *Tracker) IdentifySource(ctx context.Context, conn *source.Conn, address string) error {
	return t.recordSourceIdentity(ctx, conn, address, false)
}

// recordSourceIdentity records the server of conn. If that is another one than before, no earlier comparison counts.
func (t *Tracker) recordSourceIdentity(ctx context.Context, conn *source.Conn, address string, isNamedByOperator bool) error {
	uuid, err := conn.ReadVariable(ctx, "server_uuid")
	if err != nil {
		return err
	}
	event := state.SourceIdentified{Address: address, ServerUUID: uuid, IsCluster: conn.Profile().IsCluster}
	// A commit of the record may hold the store's mutex while it waits for the stream.
	current, err := t.store.Read()
	if err == nil {
		err = t.validateSourceServer(ctx, conn, current, event, isNamedByOperator)
	}
	if err != nil || current.HasIdentified(event) {
		return err
	}
	return t.store.CommitEvent(nil, event)
}

// validateSourceServer fails if server, which conn has reached, cannot be the source of current.
func (t *Tracker) validateSourceServer(ctx context.Context, conn *source.Conn, current state.Record, server state.SourceIdentified, isNamedByOperator bool) error {
	if err := fence.RejectOwnCluster(ctx, t.store, conn); err != nil {
		return err
	}
	if previousUUID := current.GetServerUUID(); current.SourceIsCluster && !isNamedByOperator && previousUUID != "" && previousUUID != server.ServerUUID {
		return validateSuccessor(ctx, conn, server, previousUUID)
	}
	return nil
}

// IdentifyMonitoredServer returns the server UUID of conn. It fails for a server whose GTID set says nothing about the lag.
func (t *Tracker) IdentifyMonitoredServer(ctx context.Context, conn *source.Conn, address string) (string, error) {
	uuid, err := conn.ReadVariable(ctx, "server_uuid")
	if err != nil {
		return "", err
	}
	current, err := t.store.Read()
	if err != nil {
		return "", err
	}
	return uuid, t.validateSourceServer(ctx, conn, current, state.SourceIdentified{Address: address, ServerUUID: uuid, IsCluster: conn.Profile().IsCluster}, false)
}

// validateSuccessor fails unless the server of conn has taken over from the cluster previousUUID. A restored copy has that cluster's
// transactions too, but once its own are applied, the original cannot be followed again.
func validateSuccessor(ctx context.Context, conn *source.Conn, server state.SourceIdentified, previousUUID string) error {
	if server.IsCluster {
		relation, err := standby.ReadPrimaryRelation(ctx, conn)
		if err != nil && !errors.Is(err, standby.ErrRelationWithheld) || err == nil && relation.SourceUUID == previousUUID && relation.FinalGTIDSet != "" && !relation.IsCopy {
			return err
		}
	}
	return fmt.Errorf("%s leads to server %s instead of the cluster %s. If that replaces it, as after `transload recover`, run `transload migrate resume --source URL`: %w",
		server.Address, server.ServerUUID, previousUUID, source.ErrRetry)
}

// PrepareStream is stream.Options.PrepareConnection.
func (t *Tracker) PrepareStream(ctx context.Context, conn *source.Conn, config source.Config) error {
	if err := t.IdentifySource(ctx, conn, config.Address); err != nil || !conn.Profile().IsCluster {
		return err
	}
	primary, err := standby.ReadPrimaryRelation(ctx, conn)
	if errors.Is(err, standby.ErrRelationWithheld) {
		return nil
	} else if err != nil {
		return err
	}
	position := t.store.Machine.State().SourceGTIDSet()
	// A copy of that cluster's own rows has a transaction of it. Any other would execute them on the rows of their common source.
	if primary.WillSupersede && !position.IsEmpty() && !strings.Contains(position.String(), primary.ServerUUID) {
		return fmt.Errorf("%s still follows its own source, and is followed once it is promoted or cut over to: %w", config.Address, source.ErrRetry)
	}
	skipped := primary.ListSkippedGTIDs(position)
	if skipped.IsEmpty() && primary.SupersededBefore.IsZero() {
		return nil
	}
	// The stream stops at a source that lacks an applied transaction, and must remain able to follow another one.
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	if err != nil || !executed.ContainsSet(position) {
		return err
	}
	if skipped.IsEmpty() {
		if skipped, err = primary.FindSupersededGTIDs(ctx, config, position, executed); err != nil || skipped.IsEmpty() {
			return err
		}
	}
	t.store.Logger.Info("transactions from before the primary's cutover are skipped", "gtid_set", skipped.String())
	return t.store.Epoch.Commit(ctx, &logentry.Transaction{Origin: logentry.OriginSource, GTIDs: skipped, Conditions: logentry.Conditions{SourceGTIDs: &position}})
}

// DetectFailover makes every table pending if config reaches another server than the comparisons have read. A promoted
// replica may have other rows at the same GTID set.
func (t *Tracker) DetectFailover(ctx context.Context, config source.Config, isNamedByOperator bool) error {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close()
	uuid, err := conn.ReadVariable(ctx, "server_uuid")
	if err != nil {
		return err
	}
	t.progress.SetSourceUUID(uuid)
	return t.recordSourceIdentity(ctx, conn, config.Address, isNamedByOperator)
}

// CheckRelation replaces the check of the position while that is empty, which any server would contain.
func CheckRelation(ctx context.Context, current state.Record, config source.Config) error {
	uuid, executed, err := Read(ctx, config)
	isRelated := uuid == current.SourceUUID || strings.Contains(executed.String(), current.SourceUUID)
	if current.SourceUUID == "" {
		isRelated = config.Address == current.Source.Address
	}
	if err == nil && !isRelated {
		return fmt.Errorf("%s is neither the server that the cluster was loaded from, nor has it a transaction of that server; "+
			"run `transload migrate abort --discard` and then `transload migrate start` to load again", config)
	}
	return err
}

// Read returns the server UUID and the executed GTID set of the server at config.
func Read(ctx context.Context, config source.Config) (uuid string, executed gtid.Set, err error) {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return "", executed, err
	}
	defer conn.Close()
	if uuid, err = conn.ReadVariable(ctx, "server_uuid"); err == nil {
		executed, err = conn.ReadExecutedGTIDSet(ctx)
	}
	return uuid, executed, err
}
