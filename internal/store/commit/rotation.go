package commit

import (
	"context"

	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// RotateBinlog ends the binlog file of every member. It returns ErrOldMember while one runs an earlier release.
func (p *Pipeline) RotateBinlog(ctx context.Context) error {
	epoch, err := p.Epoch()
	if err != nil {
		return err
	}
	if !epoch.SupportsFeature(logentry.FeatureBinlogRotation) {
		return ErrOldMember
	}
	return epoch.Commit(ctx, statemachine.NewRotation())
}
