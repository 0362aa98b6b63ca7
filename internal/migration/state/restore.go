package state

import (
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// IsFromBackup reports whether a cluster other than that of serverUUID wrote the record.
func (r *Record) IsFromBackup(serverUUID [16]byte) bool {
	return r.Phase != PhaseNone && r.ServerUUID != gtid.FormatUUID(serverUUID)
}

// SuspendProxy disables the proxy of a restored cluster, and sets IsProxySuspended if clients may expect it.
func (r *Record) SuspendProxy() {
	r.IsProxySuspended, r.Proxy = r.IsProxySuspended || r.Proxy != nil && r.Phase != PhaseCompleted, nil
}

// LeaderElected is the first event of each term. It keeps a cluster that was restored from a backup from acting on the
// source of the original, which may have moved on to any later phase.
type LeaderElected struct{}

func (LeaderElected) apply(t *transition) error {
	if !t.IsFromBackup(t.cluster.ServerUUID) {
		return ErrNoChange
	}
	const cause = "this cluster was restored from a backup, so it has left the source as it is"
	// A replay has the changes of the access mode, but not those of the record. Only an abort or a promotion opens the cluster.
	isRollbackReverted := t.HasRollbackFence() && t.cluster.AccessMode == logentry.AccessOpen
	t.HasLeftoverFence = t.HasLeftoverFence || t.Attempt != nil && !isRollbackReverted
	switch {
	case isRollbackReverted:
		t.nextPhase, t.HasUnfinishedRollback, t.AttemptFailure = PhaseCompleted, false, "the rollback was aborted after the backup from which this cluster was restored"
	case t.IsCuttingOver():
		t.nextPhase, t.Paused, t.AttemptFailure = PhaseFollowing, true, cause+"; the source may still be fenced"
		t.restrictAccess(logentry.AccessFollowing)
	case t.IsMigrating():
		t.Paused = true
	case t.Phase == PhaseRollingBack || t.Phase == PhaseRestoringSource:
		t.nextPhase, t.HasUnfinishedRollback = PhaseRolledBack, true
		t.AttemptFailure = cause + "; the source may accept writes, so the cluster stays read-only until `transload migrate promote`"
	}
	if t.Cutover != nil && !t.IsMigrating() {
		t.Cutover.ReverseStream, t.IsFinished = false, true
	}
	t.SuspendProxy()
	t.Attempt, t.HasUsedProxy, t.IsDetached = nil, false, true
	if t.Cleanup != nil {
		t.Cleanup.IsDue = false
	}
	if t.Reverse != nil {
		t.forgetReverseStream()
	}
	return nil
}
