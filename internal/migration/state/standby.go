package state

import (
	"fmt"
	"time"

	"github.com/transload/transload/internal/migration/source"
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
	}
	t.nextPhase, t.effects.ResetGTIDSet = PhaseFollowing, new(t.cluster.ExecutedGTIDSet)
	t.restrictAccess(logentry.AccessFollowing)
	return nil
}
