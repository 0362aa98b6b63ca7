package state

import (
	"fmt"
	"time"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// StandbyStarted replaces the record with that of a migration without a load. The cluster must be a read-only, earlier state of Source.
type StandbyStarted struct {
	Source     source.Config
	SourceUUID string
	Time       time.Time
}

// CheckStandbyMayStart returns nil if no migration is in progress.
func (r *Record) CheckStandbyMayStart() error {
	if r.Phase != PhaseNone && (r.Phase != PhaseCompleted || !r.IsFinished || r.IsCleanupDue()) {
		return fmt.Errorf("cannot start a standby: this cluster has an unfinished migration in phase %s", r.Phase)
	}
	return nil
}

func (e StandbyStarted) apply(t *transition) error {
	if err := t.CheckStandbyMayStart(); err != nil {
		return err
	}
	if t.cluster.AccessMode != logentry.AccessReadOnly {
		return fmt.Errorf("cannot start a standby: this cluster is in mode %s; restore it with --read-only, or run SET GLOBAL super_read_only = ON", t.cluster.AccessMode)
	}
	t.Record = Record{
		Source: e.Source, SourceUUID: e.SourceUUID, StartedAt: e.Time.UTC(), RunNumber: t.RunNumber + 1, AttemptNumber: t.AttemptNumber, HasEvents: true,
		SourceIsCluster: true,
	}
	t.nextPhase, t.effects.ResetGTIDSet = PhaseFollowing, new(t.cluster.ExecutedGTIDSet)
	t.restrictAccess(logentry.AccessFollowing)
	return nil
}

// IsPartial reports whether the migration omits databases or tables.
func (r *Record) IsPartial() bool { return len(r.Databases)+len(r.ExcludedTables) > 0 }

// recordSupersededGTIDs precedes the opening of a cluster that has finalSet of its source.
// Beside a partial migration, clients write to other databases, and a follower needs those transactions, so the set of Started stays.
// It also needs those of a cluster that has not followed its source since an earlier cutover.
func (t *transition) recordSupersededGTIDs(finalSet gtid.Set) {
	if !t.IsPartial() && t.cluster.AccessMode.AcceptsSource() {
		t.SupersededGTIDSet = t.cluster.ExecutedGTIDSet.Union(t.cluster.SourceEndGTIDSet).Subtract(finalSet)
	}
}

// CheckCompletionIsInEffect fails if operation would only report an earlier cutover, although the cluster, in mode, rejects writes.
func (r *Record) CheckCompletionIsInEffect(operation string, mode logentry.AccessMode) error {
	if r.Phase != PhaseCompleted || mode == logentry.AccessOpen {
		return nil
	}
	return fmt.Errorf("cannot %s: this cluster follows no source, and is in mode %s. Once no client can write to another copy of its data, "+
		"run SET GLOBAL super_read_only = OFF, read_only = OFF on it", operation, mode)
}
