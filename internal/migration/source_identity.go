package migration

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/store/logentry"
)

// identifySource records the server of conn. If that is another one than before, no earlier comparison counts.
func (c *leaderController) identifySource(ctx context.Context, conn *source.Conn, address string) error {
	uuid, err := conn.ReadVariable(ctx, "server_uuid")
	if err != nil {
		return err
	}
	event := state.SourceIdentified{Address: address, ServerUUID: uuid, IsCluster: conn.Dialect() == source.Transload}
	// A commit of the record may hold the store's mutex while it waits for the stream.
	if current, err := c.store.Read(); err != nil || current.HasIdentified(event) {
		return err
	}
	return c.store.CommitEvent(nil, event)
}

// prepareStream is stream.Options.PrepareConnection.
func (c *leaderController) prepareStream(ctx context.Context, conn *source.Conn, address string) error {
	if err := c.identifySource(ctx, conn, address); err != nil || conn.Dialect() != source.Transload {
		return err
	}
	primary, err := readPrimaryRelation(ctx, conn)
	if errors.Is(err, errRelationWithheld) {
		return nil
	} else if err != nil {
		return err
	}
	position := c.machine.State().SourceGTIDSet()
	skipped := primary.listSkippedGTIDs(position)
	if skipped.IsEmpty() {
		return nil
	}
	// The stream stops at a source that lacks an applied transaction, and must remain able to follow another one.
	if executed, err := conn.ReadExecutedGTIDSet(ctx); err != nil || !executed.ContainsSet(position) {
		return err
	}
	c.logger.Info("transactions from before the primary's cutover are skipped", "gtid_set", skipped.String())
	return c.epoch.Commit(ctx, &logentry.Transaction{Origin: logentry.OriginSource, GTIDs: skipped, Conditions: logentry.Conditions{SourceGTIDs: &position}})
}
