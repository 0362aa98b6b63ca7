package stream

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/txn"
)

const cutoverCheckInterval = 2 * time.Millisecond

// tableIDSet has the IDs of the tables whose rows a commit changes.
type tableIDSet map[uint32]bool

func collectTableIDs(changes []logentry.RowChange) tableIDSet {
	ids := tableIDSet{}
	for i := range changes {
		if i == 0 || changes[i].TableID != changes[i-1].TableID {
			ids[changes[i].TableID] = true
		}
	}
	return ids
}

// listTableLocks returns the tables and views of schema that a commit changes. change may be nil.
func listTableLocks(schema *catalog.Catalog, tableIDs tableIDSet, change *catalog.Change) (locks []txn.TableLock) {
	ids := slices.Collect(maps.Keys(tableIDs))
	if change != nil {
		ids = append(ids, change.DropTables...)
		for _, table := range change.PutTables {
			ids = append(ids, table.ID)
		}
		objects := slices.Clone(change.PutObjects)
		for _, key := range change.DropObjects {
			objects = append(objects, schema.Object(key.Kind, key.Database, key.Name))
		}
		for _, object := range objects {
			if object != nil && object.Kind == catalog.ObjectView {
				locks = append(locks, txn.TableLock{Database: object.Database, Name: object.Name})
			} else if object != nil && object.Kind == catalog.ObjectTrigger {
				locks = append(locks, txn.TableLock{Database: object.Database, Name: object.Table})
			}
		}
	}
	for _, id := range ids {
		if table := schema.TableByID(id); table != nil {
			locks = append(locks, txn.TableLock{Database: table.Database, Name: table.Name})
		}
	}
	return locks
}

// lockTables is txn.Manager.LockForStream for a commit whose oldest transaction the source committed at CommitTime.
func (f *Follower) lockTables(ctx context.Context, commitTime time.Time, tableIDs tableIDSet, change *catalog.Change) (release func(), err error) {
	if f.options.Locks == nil {
		return func() {}, nil
	}
	return f.options.Locks.LockForStream(ctx, listTableLocks(f.epoch.State().Catalog, tableIDs, change), func(ctx context.Context) error {
		return f.waitForLockTimeout(ctx, commitTime)
	})
}

// waitForLockTimeout returns nil once a cutover needs the stream, or the stream has waited as long as it would for a build.
func (f *Follower) waitForLockTimeout(ctx context.Context, commitTime time.Time) error {
	lagContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		// Successive holders get no minimum time each, which would let the lag grow without bound.
		f.waitForLagLimit(lagContext, commitTime, 0)
	}()
	for f.epoch.State().AccessPolicy.Mode != logentry.AccessFrozen && f.options.Progress.cutoverRequestCount.Load() == 0 && lagContext.Err() == nil {
		_ = poll.Sleep(lagContext, cutoverCheckInterval) // The loop's condition handles the cancellation.
	}
	if ctx.Err() == nil {
		f.options.Logger.Warn("the stream revokes table locks, because a cutover has begun or the source could purge its binlog", "connection_ids", f.options.Locks.ListStreamBlockers())
	}
	return ctx.Err()
}

// commitUnderLock commits a transaction that has no rows.
func (f *Follower) commitUnderLock(ctx context.Context, transaction *logentry.Transaction) error {
	release, err := f.lockTables(ctx, transaction.CommitTime, nil, transaction.Catalog)
	if err != nil {
		return err
	}
	defer release()
	return f.epoch.Commit(ctx, transaction)
}
