package cutover

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// An administrator can commit a GTID on the source that the cluster has not given out yet. The old source would skip the client's
// transaction that gets it later, so a cutover first gives that GTID, and all before it, to empty transactions.

// maxSkippedGTIDCount bounds those transactions.
const maxSkippedGTIDCount = 100_000

// countGTIDsToSkip returns the distance from the cluster's last own GTID to the last one with its UUID that came from the source.
func countGTIDsToSkip(applied *statemachine.State) (count uint64) {
	for origin, interval := range applied.SourceGTIDSet().Intervals() {
		if origin == (gtid.Source{UUID: applied.ServerUUID}) && interval.Last > applied.ClientTransactionCount {
			count = max(count, interval.Last-applied.ClientTransactionCount)
		}
	}
	return count
}

// skipUsedGTIDs leaves the GTIDs as they are if they are too many and the source will not follow the cluster.
func (c *Coordinator) skipUsedGTIDs(ctx context.Context, startsReverseStream bool) (err error) {
	count := countGTIDsToSkip(c.store.Epoch.State())
	if count > maxSkippedGTIDCount && startsReverseStream {
		return fmt.Errorf("the source has a GTID with the cluster's UUID that is %d transactions ahead of the cluster, and would skip the write that gets it. "+
			"Migrate to a new cluster, or give up rollback with --no-reverse-stream", count)
	} else if count == 0 || count > maxSkippedGTIDCount {
		return nil
	}
	var last *commit.Future
	for range count {
		if last, err = c.store.Epoch.Submit(ctx, &logentry.Transaction{Origin: logentry.OriginClient}); err != nil {
			return err
		}
	}
	return last.Wait(ctx)
}
