package migration

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/store/logentry"
)

// identifySource is recordSourceIdentity for a server that no operator has named.
func (c *leaderController) identifySource(ctx context.Context, conn *source.Conn, address string) error {
	return c.recordSourceIdentity(ctx, conn, address, false)
}

// recordSourceIdentity records the server of conn. If that is another one than before, no earlier comparison counts.
func (c *leaderController) recordSourceIdentity(ctx context.Context, conn *source.Conn, address string, isNamedByOperator bool) error {
	uuid, err := conn.ReadVariable(ctx, "server_uuid")
	if err != nil {
		return err
	}
	event := state.SourceIdentified{Address: address, ServerUUID: uuid, IsCluster: conn.Profile().IsCluster}
	// A commit of the record may hold the store's mutex while it waits for the stream.
	current, err := c.store.Read()
	if err == nil {
		err = c.validateSourceServer(ctx, conn, current, event, isNamedByOperator)
	}
	if err != nil || current.HasIdentified(event) {
		return err
	}
	return c.store.CommitEvent(nil, event)
}

// validateSourceServer fails if server, which conn has reached, cannot be the source of current.
func (c *leaderController) validateSourceServer(ctx context.Context, conn *source.Conn, current state.Record, server state.SourceIdentified, isNamedByOperator bool) error {
	if err := fence.RejectOwnCluster(ctx, c.store, conn); err != nil {
		return err
	}
	if previousUUID := current.GetServerUUID(); current.SourceIsCluster && !isNamedByOperator && previousUUID != "" && previousUUID != server.ServerUUID {
		return validateSuccessor(ctx, conn, server, previousUUID)
	}
	return nil
}

// identifyMonitoredServer returns the server UUID of conn. It fails for a server whose GTID set says nothing about the lag.
func (c *leaderController) identifyMonitoredServer(ctx context.Context, conn *source.Conn, address string) (string, error) {
	uuid, err := conn.ReadVariable(ctx, "server_uuid")
	if err != nil {
		return "", err
	}
	current, err := c.store.Read()
	if err != nil {
		return "", err
	}
	return uuid, c.validateSourceServer(ctx, conn, current, state.SourceIdentified{Address: address, ServerUUID: uuid, IsCluster: conn.Profile().IsCluster}, false)
}

// validateSuccessor fails unless the server of conn has taken over from the cluster previousUUID. A restored copy has that cluster's
// transactions too, but once its own are applied, the original cannot be followed again.
func validateSuccessor(ctx context.Context, conn *source.Conn, server state.SourceIdentified, previousUUID string) error {
	if server.IsCluster {
		relation, err := readPrimaryRelation(ctx, conn)
		if err != nil && !errors.Is(err, errRelationWithheld) || err == nil && relation.SourceUUID == previousUUID && relation.FinalGTIDSet != "" && !relation.IsCopy {
			return err
		}
	}
	return fmt.Errorf("%s leads to server %s instead of the cluster %s. If that replaces it, as after `transload recover`, run `transload migrate resume --source URL`: %w",
		server.Address, server.ServerUUID, previousUUID, source.ErrRetry)
}

// prepareStream is stream.Options.PrepareConnection.
func (c *leaderController) prepareStream(ctx context.Context, conn *source.Conn, config source.Config) error {
	if err := c.identifySource(ctx, conn, config.Address); err != nil || !conn.Profile().IsCluster {
		return err
	}
	primary, err := readPrimaryRelation(ctx, conn)
	if errors.Is(err, errRelationWithheld) {
		return nil
	} else if err != nil {
		return err
	}
	position := c.machine.State().SourceGTIDSet()
	// A copy of that cluster's own rows has a transaction of it. Any other would execute them on the rows of their common source.
	if primary.WillSupersede && !position.IsEmpty() && !strings.Contains(position.String(), primary.ServerUUID) {
		return fmt.Errorf("%s still follows its own source, and is followed once it is promoted or cut over to: %w", config.Address, source.ErrRetry)
	}
	skipped := primary.listSkippedGTIDs(position)
	if skipped.IsEmpty() && primary.SupersededBefore.IsZero() {
		return nil
	}
	// The stream stops at a source that lacks an applied transaction, and must remain able to follow another one.
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	if err != nil || !executed.ContainsSet(position) {
		return err
	}
	if skipped.IsEmpty() {
		if skipped, err = primary.findSupersededGTIDs(ctx, config, position, executed); err != nil || skipped.IsEmpty() {
			return err
		}
	}
	c.logger.Info("transactions from before the primary's cutover are skipped", "gtid_set", skipped.String())
	return c.epoch.Commit(ctx, &logentry.Transaction{Origin: logentry.OriginSource, GTIDs: skipped, Conditions: logentry.Conditions{SourceGTIDs: &position}})
}
