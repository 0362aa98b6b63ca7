package state

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/logentry"
)

// NeedsCutoverAttempt is false if a request only waits for the result of an attempt that has begun.
// attemptNumber is CutoverRequest.AttemptNumber.
func (r *Record) NeedsCutoverAttempt(attemptNumber uint64) (bool, error) {
	if r.Phase == PhaseRolledBack && r.hasLaterAttempt(attemptNumber) {
		return false, errors.New("cannot cut over: a rollback has completed since this command began")
	}
	if r.IsCuttingOver() || r.Phase == PhaseCompleted || r.hasAbortedAttempt(attemptNumber) {
		return false, nil
	}
	err := CheckStreamIsRunning("cut over", r)
	return err == nil, err
}

// CheckStreamIsRunning returns an error for operation unless current follows the source, and is neither paused nor stopped.
func CheckStreamIsRunning(operation string, current *Record) error {
	switch {
	case current.Failure != "":
		return fmt.Errorf("cannot %s: the migration has stopped: %s", operation, current.Failure)
	case !current.IsFollowing():
		return NewPhaseError(operation, current.Phase)
	case current.Paused:
		return fmt.Errorf("cannot %s: the migration is paused; run `transload migrate resume`", operation)
	default:
		return nil
	}
}

// CutoverBegan makes client writes to the cluster wait. Only after its commit may the source be fenced.
type CutoverBegan struct {
	// CheckedRunNumber and CheckedAttemptNumber are those of the record on which the checks ran.
	CheckedRunNumber, CheckedAttemptNumber uint64
	Time                                   time.Time
	Timeout                                time.Duration
	// The remaining fields are stored in those of Record and Attempt.
	Fence                                Fence
	Exclusions, Notes                    []string
	StartsReverseStream, SourceIsMySQL57 bool
	ReverseAuthorityPath, SourceStart    string
	ExternalReferences                   []ddl.ExternalReference
}

func (e CutoverBegan) apply(t *transition) error {
	if t.AttemptNumber != e.CheckedAttemptNumber {
		return ErrNoChange // A concurrent request began an attempt, and this one joins it.
	}
	if t.RunNumber != e.CheckedRunNumber {
		return errors.New("cannot cut over: the migration was resumed during the checks; repeat the command")
	}
	if err := CheckStreamIsRunning("cut over", &t.Record); err != nil {
		return err
	}
	t.Cutover, t.IsFinished, t.Cleanup, t.CleanupFailure, t.HasLeftoverFence = nil, false, nil, "", false
	t.Fence, t.Exclusions, t.SourceIsMySQL57, t.ReverseAuthorityPath = e.Fence, e.Exclusions, e.SourceIsMySQL57, e.ReverseAuthorityPath
	t.beginAttempt(PhaseCuttingOver, e.Time, e.Timeout)
	t.Attempt.StartsReverseStream, t.Attempt.Notes, t.Attempt.SourceStart = e.StartsReverseStream, e.Notes, e.SourceStart
	t.Attempt.ExternalReferences = e.ExternalReferences
	t.restrictAccess(logentry.AccessFrozen)
	return nil
}

// CutoverCompleted enables client writes, on the condition that the cluster has exactly FinalGTIDSet of the fenced source.
type CutoverCompleted struct {
	FinalGTIDSet gtid.Set
	// PreparedXIDs are the XA transactions that the stream has seen prepared and not ended.
	PreparedXIDs []string
	// ReverseStreamError is why the source could not follow the cluster, or nil.
	ReverseStreamError error
	// The remaining fields are stored in ReverseStream.
	ReversePassword, SourceStart string
	AccountsDigest               uint64
	Settings                     map[string]string
}

func (e CutoverCompleted) apply(t *transition) error {
	if len(e.PreparedXIDs) > 0 {
		return fmt.Errorf("XA transaction %s is prepared on the source, and the fence does not stop its commit: %w", e.PreparedXIDs[0], source.ErrRetry)
	}
	if t.Attempt.StartsReverseStream {
		if e.ReverseStreamError != nil {
			return e.ReverseStreamError
		}
		// The condition keeps DDL on other databases from committing between Skipped and the scope that rejects it.
		t.effects.RequiredCatalogVersion = new(t.cluster.CatalogVersion)
		t.Reverse = &ReverseStream{
			Password: e.ReversePassword, Skipped: t.cluster.ExecutedGTIDSet.Subtract(e.FinalGTIDSet), CutoverSettings: e.Settings,
			Tuning: &ReverseTuning{AccountsDigest: e.AccountsDigest}, ServerStart: e.SourceStart, HasExactLocalAccounts: true,
		}
		t.Reverse.Restrictions.ExternalReferences = t.Attempt.ExternalReferences
		if t.Fence.IsMariaDB && !slices.Contains(t.FollowedUUIDs, t.cluster.ServerUUID) {
			t.FollowedUUIDs = append(slices.Clip(t.FollowedUUIDs), t.cluster.ServerUUID)
		}
	}
	t.effects.RequiredSourceGTIDSet = &e.FinalGTIDSet
	t.recordSupersededGTIDs(e.FinalGTIDSet)
	t.TakeoverUUID = gtid.FormatUUID(t.cluster.ServerUUID)
	t.openAccess()
	t.Attempt.SourceStart, t.IsProxySuspended, t.HasEvents = e.SourceStart, false, true
	t.nextPhase, t.Cutover = PhaseCompleted, &CutoverResult{FinalGTIDSet: e.FinalGTIDSet.String(), Notes: t.Attempt.Notes}
	return nil
}

// CutoverReported ends a completed attempt, after the first try to start the reverse stream. ReverseFailure is empty if that succeeded.
type CutoverReported struct {
	FreezeDuration time.Duration
	ReverseFailure string
}

func (e CutoverReported) apply(t *transition) error {
	if t.Attempt == nil {
		return ErrNoChange
	}
	t.Attempt, t.Cutover.FreezeSeconds, t.Cutover.ReverseStream = nil, e.FreezeDuration.Seconds(), t.Reverse != nil
	if e.ReverseFailure != "" {
		t.Cutover.Notes = append(slices.Clip(t.Cutover.Notes), "The reverse stream has not started yet, and the leader keeps trying: "+e.ReverseFailure)
	}
	return nil
}

// CutoverFailed aborts the attempt. Only after its commit may the source be unfenced.
type CutoverFailed struct{ Cause string }

func (e CutoverFailed) apply(t *transition) error {
	t.nextPhase, t.AttemptFailure = PhaseUnfencing, e.Cause
	t.restrictAccess(logentry.AccessFollowing)
	return nil
}

// CutoverReverted ends an aborted attempt: the source is writable again.
type CutoverReverted struct{ Warnings []string }

func (e CutoverReverted) apply(t *transition) error {
	t.nextPhase, t.Attempt = PhaseFollowing, nil
	t.AttemptFailure = strings.Join(append([]string{t.AttemptFailure}, e.Warnings...), ". ")
	return nil
}

// CredentialsReplaced makes a completed migration reach the same old source with Source.
type CredentialsReplaced struct{ Source source.Config }

// NeedsSourceCredentials is also true for a restored cluster, which counts as finished before it has cleaned the source.
func (r *Record) NeedsSourceCredentials() bool { return !r.IsFinished || r.Cleanup != nil }

func (e CredentialsReplaced) apply(t *transition) error {
	if !t.NeedsSourceCredentials() {
		return ErrSuperseded
	}
	t.Source = e.Source
	t.RunNumber++
	return nil
}
