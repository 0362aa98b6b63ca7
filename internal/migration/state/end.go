package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"

	"github.com/transload/transload/internal/mysql/gtid"
)

// Aborted aborts the running attempt, or else the migration. WillDiscard says that Discarded follows.
type Aborted struct{ WillDiscard bool }

func (e Aborted) apply(t *transition) error {
	const cause = "an operator ran `transload migrate abort`"
	switch phase := t.Phase; {
	case phase == PhaseLoading || t.IsFollowing():
		t.nextPhase, t.Paused, t.Failure = PhaseAborted, false, ""
		return nil
	case phase == PhaseCuttingOver:
		return CutoverFailed{cause}.apply(t)
	case phase == PhaseRollingBack && !e.WillDiscard:
		return rollbackFailed{cause}.apply(t)
	case phase == PhaseUnfencing || phase == PhaseAborted || (e.WillDiscard && (phase == PhaseRolledBack || phase == PhaseNone)):
		return ErrNoChange
	case phase == PhaseCompleted:
		return errors.New("cannot abort: the cutover has completed, and the cluster accepts writes; `transload migrate rollback` moves them back")
	default:
		return NewPhaseError("abort", phase)
	}
}

// Discarded forgets the migration, and opens the cluster. Its commit must drop the migrated databases.
type Discarded struct{}

func (Discarded) apply(t *transition) error {
	switch {
	case t.Phase == PhaseNone:
		return ErrNoChange
	case t.Phase != PhaseAborted && t.Phase != PhaseRolledBack:
		return NewPhaseError("discard", t.Phase)
	case t.HasUnfinishedRollback:
		return fmt.Errorf("cannot discard: %w", errUnfinishedRollback)
	}
	t.Record = Record{RunNumber: t.RunNumber, AttemptNumber: t.AttemptNumber}
	t.nextPhase, t.effects.ResetGTIDSet = PhaseNone, &gtid.Set{}
	t.openAccess()
	return nil
}

// Finished ends both streams. The record keeps the source's password only while a cleanup is due.
type Finished struct{ KeepsSourceReadable bool }

func (e Finished) apply(t *transition) error {
	if (t.Phase != PhaseCompleted && t.Phase != PhaseRolledBack) || t.Attempt != nil {
		return NewPhaseError("finish", t.Phase)
	}
	if t.Phase == PhaseCompleted { // After a rollback, applications still reach the source through the proxy.
		t.Proxy = nil
	}
	t.FollowsAfterRollback, t.Paused, t.Failure = false, false, ""
	t.Replica, t.Cutover.ReverseStream = nil, false
	t.forgetReverseStream()
	if t.Phase == PhaseCompleted && !t.IsFinished && !t.IsDetached && (!e.KeepsSourceReadable || !t.Fence.IsExternal) {
		t.Cleanup = cmp.Or(t.Cleanup, &SourceCleanup{HasNoChannel: true})
		t.Cleanup.StoresFence, t.Cleanup.SetsOfflineMode = !t.Fence.IsExternal, !e.KeepsSourceReadable
	}
	if t.IsFinished = true; t.Cleanup != nil {
		t.Cleanup.IsDue = true
	} else {
		t.Source.Password = ""
	}
	return nil
}

// forgetReverseStream ends the reverse stream on the cluster's side.
func (t *transition) forgetReverseStream() {
	if t.Reverse != nil {
		t.Cleanup = &SourceCleanup{OriginalValues: t.GetOriginalValues(), HasFilter: t.HasStaleObjects()}
	}
	if t.NeedsResync() {
		t.Cleanup.OriginalValues = t.Reverse.GetValuesBeforeResync()
		maps.Copy(t.Cleanup.OriginalValues, t.GetOriginalValues())
	}
	t.dropReverseStream()
}

func (t *transition) dropReverseStream() {
	t.effects.RefusesReverseChannel = t.Reverse != nil && t.Fence.ChannelControl.IsManaged()
	t.Reverse, t.effects.DropsReverseAccount = nil, true
}

// CleanupEnded follows Finished. Failure, unless it is empty, says what remains on the source.
type CleanupEnded struct{ Failure, OfflineModeNote string }

func (e CleanupEnded) apply(t *transition) error {
	t.Source.Password, t.Cleanup, t.OfflineModeNote = "", nil, e.OfflineModeNote
	t.CleanupFailure = cmp.Or(e.Failure, t.CleanupFailure)
	return nil
}
