package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

var errUnfinishedRollback = errors.New("this cluster was restored or recovered during a rollback, so the source may be fenced and lack its writes; " +
	"keep the cluster with `transload migrate promote`, or run `transload migrate resume`, which requires that the source has every transaction")

// ErrLeftoverFence means that UnfencingAbandoned or a restore has ended a rollback.
var ErrLeftoverFence = errors.New("the source has every write, but the rollback ended before it had removed the fence; " +
	"run RESET PERSIST IF EXISTS super_read_only and SET GLOBAL read_only = OFF there")

// NeedsRollbackAttempt is NeedsCutoverAttempt for a rollback.
func (r *Record) NeedsRollbackAttempt(attemptNumber uint64) (bool, error) {
	switch {
	case r.HasUnfinishedRollback:
		return false, fmt.Errorf("cannot roll back: %w", errUnfinishedRollback)
	case r.Phase == PhaseRolledBack && r.HasLeftoverFence && !r.Fence.IsExternal:
		return false, ErrLeftoverFence
	case r.HasRollbackFence():
		return false, nil
	case r.Phase != PhaseCompleted:
		return false, NewPhaseError("roll back", r.Phase)
	case r.hasAbortedAttempt(attemptNumber):
		return false, nil
	case r.hasLaterAttempt(attemptNumber):
		return false, errors.New("cannot roll back: a cutover has completed since this command began")
	case r.Reverse == nil:
		return false, errors.New("cannot roll back: there is no reverse stream, so the source lacks the cluster's writes. " +
			"It exists only after a cutover from MySQL or MariaDB without --no-reverse-stream, until `transload migrate finish`")
	case r.Reverse.Failure != "":
		return false, errors.New("cannot roll back: " + r.Reverse.Failure)
	default:
		return true, nil
	}
}

// RollbackBegan fences the cluster.
type RollbackBegan struct {
	// CheckedAttemptNumber is the AttemptNumber from before the checks.
	CheckedAttemptNumber uint64
	Time                 time.Time
	Timeout              time.Duration
	// ClusterIsReadOnly includes the entries that are not applied yet, unlike Cluster.AccessMode.
	ClusterIsReadOnly bool
}

func (e RollbackBegan) apply(t *transition) error {
	if t.AttemptNumber != e.CheckedAttemptNumber {
		return ErrNoChange // A concurrent request began an attempt, and this one joins it.
	}
	if t.Reverse == nil {
		return errors.New("cannot roll back: the migration was finished during the checks")
	}
	t.beginAttempt(PhaseRollingBack, e.Time, e.Timeout)
	t.Attempt.ClusterWasReadOnly, t.Attempt.SourceStart = e.ClusterIsReadOnly, t.Reverse.ServerStart
	t.effects.AccessPolicy = &logentry.AccessPolicy{Mode: logentry.AccessReadOnly}
	return nil
}

// RollbackDrainEnded permits the unfencing of the source if that has every write of the cluster, and otherwise aborts the attempt.
type RollbackDrainEnded struct {
	// Failure is empty if the source has the GTID of every transaction, and no table differs.
	Failure string
	// IsEventSchedulerOn is the cluster's event_scheduler if that has changed since the cutover, and otherwise nil.
	IsEventSchedulerOn *bool
}

func (e RollbackDrainEnded) apply(t *transition) error {
	if cause := cmp.Or(t.Reverse.Failure, e.Failure); cause != "" {
		return rollbackFailed{cause}.apply(t)
	}
	t.nextPhase, t.Attempt.UnfenceStep = PhaseRestoringSource, UnfenceNotSent
	if e.IsEventSchedulerOn != nil && !t.Fence.IsExternal {
		t.Fence.StopsEventScheduler = *e.IsEventSchedulerOn
	}
	return nil
}

// rollbackFailed ends an attempt in which the source has stayed fenced.
type rollbackFailed struct{ Cause string }

func (e rollbackFailed) apply(t *transition) error {
	if !t.Attempt.ClusterWasReadOnly {
		t.openAccess()
	}
	t.nextPhase, t.Attempt, t.AttemptFailure = PhaseCompleted, nil, e.Cause
	return nil
}

// UnfencingBegan precedes the statements that lift the fence until the source's next restart.
type UnfencingBegan struct{}

func (UnfencingBegan) apply(t *transition) error {
	if t.Attempt.UnfenceStep != UnfenceNotSent {
		return ErrNoChange
	}
	t.Attempt.UnfenceStep = UnfenceUntilRestart
	return nil
}

// SourceRestored says that the source accepts writes. Only after its commit may the persisted fence be removed.
type SourceRestored struct{ Warnings []string }

func (e SourceRestored) apply(t *transition) error {
	t.Attempt.OriginalValues, t.Attempt.Notes = t.GetOriginalValues(), e.Warnings
	t.nextPhase = PhaseRolledBack
	t.dropReverseStream()
	return nil
}

// RollbackCompleted ends the attempt, and starts the stream again.
type RollbackCompleted struct{ Warnings []string }

func (e RollbackCompleted) apply(t *transition) error {
	if t.Attempt == nil {
		return ErrSuperseded
	}
	if t.RollbackWarnings = slices.Concat(t.Attempt.Notes, e.Warnings); t.Fence.WasReadOnly && !t.Fence.IsExternal {
		t.RollbackWarnings = append(t.RollbackWarnings, "The source keeps read_only = ON, which it had before the cutover.")
	}
	t.Attempt = nil
	t.followAfterRollback()
	return nil
}

// followAfterRollback makes the stream run in PhaseRolledBack. The source must have every transaction of the cluster.
//
// The source's binlog has the cluster's own transactions, so they join Cluster.SourceGTIDSet: the stream then starts
// exactly after them, and the two sides' sets are comparable again. Client writes stay rejected throughout.
func (t *transition) followAfterRollback() {
	t.FollowsAfterRollback, t.IsFinished, t.HasUnfinishedRollback = true, false, false
	if t.cluster.AccessMode.AcceptsSource() {
		return
	}
	t.restrictAccess(logentry.AccessFollowing)
	t.effects.ResetGTIDSet = new(t.cluster.ExecutedGTIDSet.Union(t.ImplicitTruncations))
	if t.SourceOnlyGTIDSet != "" {
		t.effects.ComparisonCause = "the two sides may apply the old source's own transactions in different orders"
	}
	t.ImplicitTruncations, t.SourceOnlyGTIDSet = gtid.Set{}, ""
}
