package migration

import (
	"context"
)

// SourceConfirmation is the result of ConfirmSource.
type SourceConfirmation struct {
	// RequiredGTIDSet is that of the server at the source's address, without the cluster's own transactions.
	RequiredGTIDSet string `json:"required_gtid_set,omitempty"`
}

// ConfirmSource checks with a new login that the lag is that of the server at the source's address. If it is not, the stream moves there.
func (m *Manager) ConfirmSource(ctx context.Context) (result SourceConfirmation, err error) {
	err = m.runOperation(ctx, func(ctx context.Context, c *leaderController) error {
		required, err := c.lag.ConfirmAddress(ctx)
		result.RequiredGTIDSet = required.Subtract(c.machine.State().OwnGTIDSet()).String()
		return err
	})
	return result, err
}
