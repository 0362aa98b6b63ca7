package standby

import (
	"context"
	"errors"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

// MayBeStandby reports whether the cluster of epoch follows a source in all databases. A record of release 96ea947 does not say
// whether that source is a cluster.
func MayBeStandby(epoch *commit.Epoch) bool {
	applied := epoch.State()
	current, err := state.Read(applied)
	return err == nil && !current.IsPartial() && applied.AccessPolicy.Mode.AcceptsSource() && applied.AccessPolicy.Mode != logentry.AccessLoading
}

// MayBecomeStandby reports whether the cluster of epoch is in the state that starting a standby requires.
func MayBecomeStandby(epoch *commit.Epoch) bool {
	applied := epoch.State()
	current, err := state.Read(applied)
	return err == nil && applied.AccessPolicy.Mode == logentry.AccessReadOnly && current.CheckStandbyMayStart() == nil
}

// WaitForPrimaryBacklog returns when a standby has applied every transaction that its primary had at the call.
// It also returns when the source is MySQL, MayBeStandby is false, or ctx has ended.
// hasPrimaryCurrentKeys means that the primary had then rebuilt all keys of earlier releases.
func WaitForPrimaryBacklog(ctx context.Context, epoch *commit.Epoch) (hasPrimaryCurrentKeys bool) {
	const retryDelay = time.Second
	ctx, cancel := poll.CancelWhen(ctx, context.Canceled, func() bool { return !MayBeStandby(epoch) })
	defer cancel()
	required, functionsVersion, err := readPrimaryGTIDSet(ctx, epoch)
	for (err != nil || !epoch.State().SourceGTIDSet().ContainsSet(required)) && poll.Sleep(ctx, retryDelay) == nil {
		if err != nil {
			required, functionsVersion, err = readPrimaryGTIDSet(ctx, epoch)
		}
	}
	return ctx.Err() == nil && functionsVersion == statemachine.FunctionsVersion
}

// readPrimaryGTIDSet returns an empty set for a MySQL source. functionsVersion is 0 if the source does not report it.
func readPrimaryGTIDSet(ctx context.Context, epoch *commit.Epoch) (executed gtid.Set, functionsVersion int, err error) {
	ctx, cancel := context.WithTimeout(ctx, fence.StepTimeout)
	defer cancel()
	current, err := state.Read(epoch.State())
	if err != nil {
		return executed, 0, err
	}
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return executed, 0, err
	}
	defer conn.Close()
	if !conn.Profile().IsCluster {
		return executed, 0, nil
	}
	primary, err := ReadPrimaryRelation(ctx, conn)
	if err != nil && !errors.Is(err, ErrRelationWithheld) {
		return executed, 0, err
	}
	executed, err = conn.ReadExecutedGTIDSet(ctx)
	return executed, primary.FunctionsVersion, err
}
