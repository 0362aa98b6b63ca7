package state

import (
	"time"

	"github.com/transload/transload/internal/sql/ddl"
)

// Attempt is one try to move writes from one side to the other.
type Attempt struct {
	// Deadline is by the clock of the leader that began the attempt. Timeout bounds the effect of skew.
	Deadline time.Time     `json:"deadline"`
	Timeout  time.Duration `json:"timeout"`
	// StartsReverseStream and Notes go into the result of the attempt.
	StartsReverseStream bool     `json:"starts_reverse_stream,omitempty"`
	Notes               []string `json:"notes,omitempty"`
	// SourceStart is the result of ReadServerStart before the attempt, or empty.
	SourceStart string `json:"source_start,omitempty"`
	// ExternalReferences restrict the cluster's writes from the end of a cutover until the reverse stream has started.
	ExternalReferences []ddl.ExternalReference `json:"external_references,omitempty"`
	// ClusterWasReadOnly means that super_read_only was set on the cluster before a rollback, so an abort keeps it.
	ClusterWasReadOnly bool        `json:"cluster_was_read_only,omitempty"`
	UnfenceStep        UnfenceStep `json:"unfence_step,omitempty"`
	// OriginalValues are those of ReverseTuning, which a rollback has removed.
	OriginalValues map[string]string `json:"original_values,omitempty"`
}

// UnfenceStep bounds what the source may have received in PhaseRestoringSource. It is committed before the statements
// are sent. The empty value gives no bound.
type UnfenceStep string

const (
	UnfenceNotSent      UnfenceStep = "not_sent"
	UnfenceUntilRestart UnfenceStep = "until_restart"
)

// GetPendingAttemptNumber returns the number of the running attempt, or else of the next one.
func (r *Record) GetPendingAttemptNumber() uint64 {
	if r.Attempt != nil {
		return r.AttemptNumber
	}
	return r.AttemptNumber + 1
}

// hasAbortedAttempt reports whether the attempt with number has begun and the last attempt was aborted. Number 0 names none.
func (r *Record) hasAbortedAttempt(number uint64) bool {
	return number != 0 && number <= r.AttemptNumber && r.AttemptFailure != ""
}

// hasLaterAttempt reports whether an attempt has begun after the one with number. Number 0 names none.
func (r *Record) hasLaterAttempt(number uint64) bool { return number != 0 && number < r.AttemptNumber }

// GetStartTime is by the clock of the leader that began the attempt.
func (a *Attempt) GetStartTime() time.Time { return a.Deadline.Add(-a.Timeout) }

func (t *transition) beginAttempt(phase Phase, startTime time.Time, timeout time.Duration) {
	t.nextPhase, t.AttemptFailure, t.FollowsAfterRollback = phase, "", false
	t.AttemptNumber++
	t.Attempt = &Attempt{Deadline: startTime.Add(timeout), Timeout: timeout}
}

// UnfencingAbandoned ends an attempt that waits only to unfence a stopped source. The cluster stays closed to writes.
type UnfencingAbandoned struct{}

// CheckUnfencingMayBeAbandoned returns nil if UnfencingAbandoned is possible.
func (r *Record) CheckUnfencingMayBeAbandoned() error {
	if !r.IsUnfencingSource() || r.Phase == PhaseRestoringSource {
		return NewPhaseError("abort with --source-is-stopped", r.Phase)
	}
	return nil
}

func (UnfencingAbandoned) apply(t *transition) error {
	if err := t.CheckUnfencingMayBeAbandoned(); err != nil {
		return err
	}
	if t.Phase == PhaseUnfencing {
		t.nextPhase = PhaseFollowing
	}
	t.HasLeftoverFence = true
	t.Attempt, t.AttemptFailure = nil, "an operator ran `transload migrate abort --source-is-stopped`; the source may still be fenced"
	return nil
}
