package migration

import (
	"context"
	"errors"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/store/statemachine"
)

// SourceConfirmation is the result of ConfirmSource.
type SourceConfirmation struct {
	// RequiredGTIDSet is that of the server at the source's address, without the cluster's own transactions.
	RequiredGTIDSet string `json:"required_gtid_set,omitempty"`
}

// ConfirmSource checks with a new login that the lag is that of the server at the source's address. If it is not, the stream moves there.
func (m *Manager) ConfirmSource(ctx context.Context) (result SourceConfirmation, err error) {
	err = m.runOperation(ctx, func(ctx context.Context, c *leaderController) error {
		address := c.sourceAddress.Load()
		if address == nil {
			return errors.New("the leader has not connected to the source yet")
		}
		required, err := address.CheckNow(ctx)
		result.RequiredGTIDSet = required.Subtract(c.machine.State().OwnGTIDSet()).String()
		return err
	})
	return result, err
}

// detectSourceRestore fails if the source has reused applied GTIDs. The stream notices that only at its next connection.
func (c *leaderController) detectSourceRestore(ctx context.Context, current state.Record) error {
	follower := stream.New(c.epoch, stream.Options{Source: current.Source, Selection: current.Selection, Logger: c.logger})
	return poll.Retry(ctx, func(err error) bool { return errors.Is(err, statemachine.ErrConditionFailed) }, follower.CheckBinlogEnd)
}

// detectSourceFailover makes every table pending if config reaches another server than the comparisons have read. A promoted
// replica may have other rows at the same GTID set.
func (c *leaderController) detectSourceFailover(ctx context.Context, config source.Config, isNamedByOperator bool) error {
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close()
	uuid, err := conn.ReadVariable(ctx, "server_uuid")
	if err != nil {
		return err
	}
	c.streamProgress.SetSourceUUID(uuid)
	return c.recordSourceIdentity(ctx, conn, config.Address, isNamedByOperator)
}
