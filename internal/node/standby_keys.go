package node

import (
	"context"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/standby"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/statemachine"
)

// waitForRowsOfEarlierRelease precedes the check of computed keys. The backlog of an upgraded standby may have values
// that its primary computed before its own upgrade. So may that of a read-only cluster that becomes a standby later.
func (n *node) waitForRowsOfEarlierRelease(ctx context.Context, epoch *commit.Epoch) (hasPrimaryCurrentKeys bool) {
	if epoch.State().GetFunctionsVersion() >= statemachine.FunctionsVersion || !standby.MayBecomeStandby(epoch) && !standby.MayBeStandby(epoch) {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(epoch.Context(), cancel)()
	for !epoch.SupportsNewestFunctions() {
		if poll.Sleep(ctx, poll.MinimumRetryDelay) != nil {
			return false
		}
	}
	// The stream searches the keys with U+FFFF, so their rebuild cannot wait for it. The check reports any error again.
	for _, table := range epoch.State().Catalog.AllTables() {
		_ = n.engine.RebuildChangedKeys(ctx, epoch, []*catalog.Table{table})
	}
	const modeCheckInterval = 200 * time.Millisecond
	for standby.MayBecomeStandby(epoch) {
		if poll.Sleep(ctx, modeCheckInterval) != nil {
			return false
		}
	}
	return standby.WaitForPrimaryBacklog(ctx, epoch)
}
