package migration

import (
	"errors"
	"fmt"
	"time"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// This file has the decisions of a cutover, a rollback and an abort. They do no I/O: each reads the record, or changes
// it and the transaction that will commit it. cutover.go and rollback.go list the phases.

// needsCutoverAttempt is false if a request only waits for the result of an attempt that has begun.
// attemptNumber is CutoverRequest.AttemptNumber.
func (r *record) needsCutoverAttempt(attemptNumber uint64) (bool, error) {
	if r.Phase == PhaseRolledBack && r.hasLaterAttempt(attemptNumber) {
		return false, errors.New("cannot cut over: a rollback has completed since this command began")
	}
	if r.isCuttingOver() || r.Phase == PhaseCompleted || r.hasAbortedAttempt(attemptNumber) {
		return false, nil
	}
	err := checkStreamIsRunning("cut over", r)
	return err == nil, err
}

// hasLaterAttempt reports whether an attempt has begun after the one with number. Number 0 names none.
func (r *record) hasLaterAttempt(number uint64) bool { return number != 0 && number < r.AttemptNumber }

func checkStreamIsRunning(operation string, current *record) error {
	switch {
	case current.Failure != "":
		return fmt.Errorf("cannot %s: the migration has stopped: %s", operation, current.Failure)
	case !current.isFollowing():
		return newPhaseError(operation, current.Phase)
	case current.Paused:
		return fmt.Errorf("cannot %s: the migration is paused; run `transload migrate resume`", operation)
	default:
		return nil
	}
}

// checkCutoverMayBegin returns nil if the checks that ran on the record checked still hold for r.
func (r *record) checkCutoverMayBegin(checked *record) error {
	if r.AttemptNumber != checked.AttemptNumber {
		return errNoChange // A concurrent request began an attempt, and this one joins it.
	}
	if r.RunNumber != checked.RunNumber {
		return errors.New("cannot cut over: the migration was resumed during the checks; repeat the command")
	}
	return checkStreamIsRunning("cut over", r)
}

// preferredLag is the lag that a cutover briefly waits for, because the freeze lasts about as long.
const preferredLag = 150 * time.Millisecond

// checkLag returns why a cutover that has waited for waitTime still waits. It returns nil if the stream has ended.
func checkLag(status Status, waitTime time.Duration) error {
	const preferenceTime = 2 * time.Second
	switch {
	case status.Failure != "" || !status.IsFollowing:
		return nil
	case status.IsRecopying && !status.IsCaughtUp():
		return errRecopying
	case status.Stream == nil || !status.Stream.Connected:
		return errors.New("the stream is not connected. " + status.RetryError)
	case !status.IsCaughtUp() || (status.Stream.LagSeconds > preferredLag.Seconds() && waitTime < preferenceTime):
		return fmt.Errorf("the lag is %.1f s; run `transload migrate wait` first", status.Stream.LagSeconds)
	default:
		return nil
	}
}

// drainedCluster is the state of the cluster once it has applied the source's final GTID set.
type drainedCluster struct {
	executed       gtid.Set
	catalogVersion uint64
	tuning         *reverseTuning
	settings       map[string]string
	preparedXIDs   []string
	// reverseStreamError is why the source could not follow this state, or nil.
	reverseStreamError error
}

// enableWrites builds the one commit that completes a cutover.
func enableWrites(current *record, transaction *logentry.Transaction, cluster drainedCluster, final gtid.Set, reversePassword string) error {
	if len(cluster.preparedXIDs) > 0 {
		return fmt.Errorf("XA transaction %s is prepared on the source, and the fence does not stop its commit: %w", cluster.preparedXIDs[0], source.ErrRetry)
	}
	if current.Attempt.StartsReverseStream {
		if cluster.reverseStreamError != nil {
			return cluster.reverseStreamError
		}
		// The condition keeps DDL on other databases from committing between Skipped and the scope that refuses it.
		transaction.Conditions.CatalogVersion = &cluster.catalogVersion
		current.Reverse = &reverseStream{Password: reversePassword, Skipped: cluster.executed.Subtract(final), Tuning: cluster.tuning, CutoverSettings: cluster.settings}
		current.Reverse.ServerStart, current.Reverse.HasExactLocalAccounts = current.Attempt.SourceStart, true
	}
	transaction.Conditions.SourceGTIDs, transaction.AccessPolicy = &final, &logentry.AccessPolicy{Mode: logentry.AccessOpen}
	current.IsProxySuspended = false
	current.Phase, current.Cutover = PhaseCompleted, &CutoverResult{FinalGTIDSet: final.String(), Notes: current.Attempt.Notes}
	return nil
}

func abortCutover(current *record, transaction *logentry.Transaction, cause string) {
	current.Phase, current.AttemptFailure, transaction.AccessPolicy = PhaseUnfencing, cause, current.newAccessPolicy(logentry.AccessFollowing)
}

// needsRollbackAttempt is needsCutoverAttempt for a rollback.
func (r *record) needsRollbackAttempt(attemptNumber uint64) (bool, error) {
	switch {
	case r.HasUnfinishedRollback:
		return false, fmt.Errorf("cannot roll back: %w", errUnfinishedRollback)
	case r.Phase == PhaseRolledBack && r.HasLeftoverFence && !r.Fence.IsExternal:
		return false, errLeftoverFence
	case r.hasRollbackFence():
		return false, nil
	case r.Phase != PhaseCompleted:
		return false, newPhaseError("roll back", r.Phase)
	case r.hasAbortedAttempt(attemptNumber):
		return false, nil
	case r.hasLaterAttempt(attemptNumber):
		return false, errors.New("cannot roll back: a cutover has completed since this command began")
	case r.Reverse == nil:
		return false, errors.New("cannot roll back: there is no reverse stream, so the source lacks the cluster's writes. " +
			"It exists only after a cutover from MySQL without --no-reverse-stream, until `transload migrate finish`")
	case r.Reverse.Failure != "":
		return false, errors.New("cannot roll back: " + r.Reverse.Failure)
	default:
		return true, nil
	}
}

// beginRollbackAttempt fences the cluster. checkedAttemptNumber is the record's AttemptNumber before the checks.
func beginRollbackAttempt(current *record, transaction *logentry.Transaction, checkedAttemptNumber uint64, timeout time.Duration, mode logentry.AccessMode) error {
	if current.AttemptNumber != checkedAttemptNumber {
		return errNoChange // A concurrent request began an attempt, and this one joins it.
	}
	if current.Reverse == nil {
		return errors.New("cannot roll back: the migration was finished during the checks")
	}
	current.beginAttempt(PhaseRollingBack, timeout)
	current.Attempt.ClusterWasReadOnly, current.Attempt.SourceStart = mode == logentry.AccessReadOnly, current.Reverse.ServerStart
	transaction.AccessPolicy = &logentry.AccessPolicy{Mode: logentry.AccessReadOnly}
	return nil
}

// endRollbackDrain permits the unfencing of the source only if that has every write of the cluster.
func endRollbackDrain(current *record, transaction *logentry.Transaction, drainError error) {
	switch {
	case current.Reverse.Failure != "":
		abortRollback(current, transaction, current.Reverse.Failure)
	case drainError != nil:
		abortRollback(current, transaction, describeError(drainError))
	default:
		current.Phase, current.Attempt.UnfenceStep = PhaseRestoringSource, unfenceNotSent
	}
}

func abortRollback(current *record, transaction *logentry.Transaction, cause string) {
	if !current.Attempt.ClusterWasReadOnly {
		transaction.AccessPolicy = &logentry.AccessPolicy{Mode: logentry.AccessOpen}
	}
	current.Phase, current.Attempt, current.AttemptFailure = PhaseCompleted, nil, cause
}

// applyAbortRequest aborts the running attempt, or else the migration. discards is AbortRequest.Discard.
func applyAbortRequest(current *record, transaction *logentry.Transaction, discards bool) error {
	const cause = "an operator ran `transload migrate abort`"
	switch phase := current.Phase; {
	case phase == PhaseLoading || current.isFollowing():
		current.Phase, current.Paused, current.Failure = PhaseAborted, false, ""
	case phase == PhaseCuttingOver:
		abortCutover(current, transaction, cause)
	case phase == PhaseRollingBack && !discards:
		abortRollback(current, transaction, cause)
	case phase == PhaseUnfencing || phase == PhaseAborted || (discards && (phase == PhaseRolledBack || phase == PhaseNone)):
		return errNoChange
	case phase == PhaseCompleted:
		return errors.New("cannot abort: the cutover has completed, and the cluster accepts writes; `transload migrate rollback` moves them back")
	default:
		return newPhaseError("abort", phase)
	}
	return nil
}
