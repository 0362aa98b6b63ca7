package migration

import (
	"context"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

// MayBeStandby reports whether the cluster of epoch follows a source in all databases. A record of release 96ea947 does not say
// whether that source is a cluster.
func MayBeStandby(epoch *commit.Epoch) bool {
	applied := epoch.State()
	current, err := state.Read(applied)
	return err == nil && !current.IsPartial() && applied.AccessPolicy.Mode.AcceptsSource() && applied.AccessPolicy.Mode != logentry.AccessLoading
}

// WaitForPrimaryBacklog returns when a standby has applied every transaction that its primary had at the call.
// It also returns when the source is MySQL, MayBeStandby is false, or ctx has ended.
func WaitForPrimaryBacklog(ctx context.Context, epoch *commit.Epoch) {
	const retryDelay = time.Second
	ctx, cancel := poll.CancelWhen(ctx, context.Canceled, func() bool { return !MayBeStandby(epoch) })
	defer cancel()
	required, err := readPrimaryGTIDSet(ctx, epoch)
	for (err != nil || !epoch.State().SourceGTIDSet().ContainsSet(required)) && poll.Sleep(ctx, retryDelay) == nil {
		if err != nil {
			required, err = readPrimaryGTIDSet(ctx, epoch)
		}
	}
}

// readPrimaryGTIDSet returns an empty set for a MySQL source.
func readPrimaryGTIDSet(ctx context.Context, epoch *commit.Epoch) (executed gtid.Set, err error) {
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	current, err := state.Read(epoch.State())
	if err != nil {
		return executed, err
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return executed, err
	}
	defer conn.Close()
	if conn.Dialect() != source.Transload {
		return executed, nil
	}
	return conn.ReadExecutedGTIDSet(ctx)
}
