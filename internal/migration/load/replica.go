package load

import (
	"context"
	"errors"
	"fmt"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// readsReplica reports whether snapshots are opened on Options.Replica. Published tables must not wait for its lag,
// so a recopy reads the source.
func (l *loader) readsReplica() bool {
	return l.options.Replica != nil && l.epoch.State().AccessPolicy.Mode == logentry.AccessLoading
}

func (l *loader) getSnapshotServer() source.Config {
	if l.readsReplica() {
		return *l.options.Replica
	}
	return l.options.Source
}

// checkReplicaSnapshot returns nil if the source's stream can lead from the load position to snapshotSet and beyond.
func (l *loader) checkReplicaSnapshot(ctx context.Context, snapshotSet gtid.Set) error {
	const hint = "`transload migrate resume --load-from URL` continues from another replica, and `--load-from none` from the source"
	if missing := l.epoch.State().SourceGTIDSet().Subtract(snapshotSet); !missing.IsEmpty() {
		return fmt.Errorf("%s has not executed %s yet; %s; %w", l.options.Replica, missing, hint, source.ErrRetry)
	}
	if err := CheckReplicaGTIDSet(ctx, l.options.Source, snapshotSet); err != nil {
		return fmt.Errorf("load from %s: %w; %s", l.options.Replica, err, hint)
	}
	return nil
}

// CheckReplicaGTIDSet returns an error unless replicaSet is a past state of primary, whose binlog has all that followed.
func CheckReplicaGTIDSet(ctx context.Context, primary source.Config, replicaSet gtid.Set) error {
	if replicaSet.IsEmpty() {
		return errors.New("its gtid_executed is empty, so nothing shows that it is a copy of the source")
	}
	switch err := stream.CheckGTIDSet(ctx, primary, replicaSet); {
	case errors.Is(err, stream.ErrPurged):
		return errors.New("the source has purged transactions that it has not executed")
	case errors.Is(err, stream.ErrDiverged):
		executed, err := source.ReadExecutedGTIDSet(ctx, primary)
		if err != nil {
			return err
		}
		return fmt.Errorf("it has the transactions %s, which the source has not executed", replicaSet.Subtract(executed))
	default:
		return err
	}
}
