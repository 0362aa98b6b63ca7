package commit

import (
	"context"

	"github.com/transload/transload/internal/store/statemachine"
)

// RotateBinlog ends the binlog file of every member.
func (p *Pipeline) RotateBinlog(ctx context.Context) error {
	epoch, err := p.Epoch()
	if err != nil {
		return err
	}
	return epoch.Commit(ctx, statemachine.NewRotation())
}
