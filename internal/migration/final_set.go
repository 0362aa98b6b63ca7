package migration

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
)

// commitAtFinalSet calls commit with the applied GTID set, unless the fenced source has changed since drained, which is applied.
// MySQL 5.7 logs each DROP TEMPORARY TABLE despite the fence, so its set may never stop growing.
func (c *leaderController) commitAtFinalSet(ctx context.Context, session fence.Session, drained gtid.Set, commit func(final gtid.Set) error) error {
	// This also shows that the source has not restarted, and perhaps lost its fence, in the meantime.
	latest, err := session.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	newChangeError := func() error {
		return fmt.Errorf("the fenced source committed %s: %w", latest.Subtract(drained), source.ErrRetry)
	}
	if session.Dialect() != source.MySQL57 || !latest.ContainsSet(drained) {
		if !latest.Equal(drained) {
			return newChangeError()
		}
		return commit(drained)
	}
	if err := c.waitUntilApplied(ctx, latest); err != nil {
		return err
	}
	// The source may also have restarted during that wait.
	if err := session.Execute(ctx, "DO 0"); err != nil {
		return err
	}
	defer c.streamProgress.SuspendBatches()()
	if err := c.epoch.Barrier(ctx); err != nil {
		return err
	}
	if latest = c.machine.State().SourceGTIDSet(); !latest.Equal(drained) && c.streamProgress.HasReceivedChangeBeyond(drained) {
		return newChangeError()
	}
	return commit(latest)
}
