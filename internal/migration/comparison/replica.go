package comparison

import (
	"context"
	"fmt"

	"github.com/transload/transload/internal/migration/load"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/verify"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

// shouldVerifyReplica is false while a difference is recorded, which only a comparison with the source may clear.
func shouldVerifyReplica(applied *statemachine.State, current *state.Record) bool {
	if current.Replica == nil || current.Phase != state.PhaseFollowing || applied.Record(verifyRecordName) != nil {
		return false
	}
	summary, err := summarizeChecks(applied, current)
	return err == nil && len(summary.differingTables) == 0
}

// redirectToReplica makes options compare the cluster with replica. The stream waits while that catches up with it.
func (c *Comparer) redirectToReplica(options *verify.Options, replica source.Config) {
	primary, viewAt := options.Source, options.ViewAt
	describeFailure := func(err error) error {
		return fmt.Errorf("compare with %s: %w; `transload migrate verify --from-source` reads the source instead", replica, err)
	}
	options.Source, options.Feed, options.IdentifyServer = replica, nil, nil
	options.ViewAt = func(ctx context.Context, openSnapshot func(context.Context) (gtid.Set, error)) (*statemachine.View, error) {
		return viewAt(ctx, func(ctx context.Context) (gtid.Set, error) {
			if err := c.config.WaitForReplica(ctx, primary, replica); err != nil {
				return gtid.Set{}, describeFailure(err)
			}
			snapshotSet, err := openSnapshot(ctx)
			if err == nil {
				// The stream would wait forever for a transaction that only the replica has.
				err = load.CheckReplicaGTIDSet(ctx, primary, snapshotSet)
			}
			if err != nil {
				return gtid.Set{}, describeFailure(err)
			}
			return snapshotSet, nil
		})
	}
}
