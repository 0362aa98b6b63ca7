package cutover

import (
	"cmp"
	"fmt"
	"time"
)

// DefaultTimeout applies to a cutover or rollback whose request has no timeout.
const DefaultTimeout = 30 * time.Second

// Request moves writes from the source to the cluster. Repeating it after a lost connection
// joins the running attempt or returns the result of the completed one.
type Request struct {
	// Timeout bounds the wait for low lag and then, separately, the write freeze.
	Timeout time.Duration `json:"timeout,omitempty"`
	// SourceRestartsReadOnly says that the option file of a MySQL 5.7 source sets super_read_only. Other sources ignore it.
	SourceRestartsReadOnly bool `json:"source_restarts_read_only,omitempty"`
	// ExternalFence says that the operator has already stopped all writes to the source.
	ExternalFence bool `json:"external_fence,omitempty"`
	// NoReverseStream leaves the source without a replication channel from the cluster.
	NoReverseStream bool `json:"no_reverse_stream,omitempty"`
	// ReverseAuthorityPath is the CA certificate, on the source's machine, with which the source verifies the nodes.
	// The default is the source's ssl_ca, unless SkipsReverseVerification is set or the nodes are on loopback.
	ReverseAuthorityPath     string `json:"reverse_authority_path,omitempty"`
	SkipsReverseVerification bool   `json:"skips_reverse_verification,omitempty"`
	// AcceptsRejectedStatements skips the check that the cluster can plan the statements that applications have sent to the source.
	AcceptsRejectedStatements bool `json:"accepts_refused_statements,omitempty"`
	// AcceptsUnloggedWrites skips the check for sessions that have turned sql_log_bin off since the last comparison.
	AcceptsUnloggedWrites bool `json:"accepts_unlogged_writes,omitempty"`
	// Exclusions are added to those of the StartRequest.
	Exclusions []string `json:"exclusions,omitempty"`
	// AttemptNumber, unless it is zero, is Status.AttemptNumber from before the first call. If that attempt
	// has been aborted, a repeated call reports it and does not begin another.
	AttemptNumber uint64 `json:"attempt_number,omitempty"`
	RepeatedCall
}

// RepeatedCall keeps a change of leader from restarting the wait before a freeze.
type RepeatedCall struct {
	// ElapsedTime is the time since the first call.
	ElapsedTime time.Duration `json:"elapsed_time,omitempty"`
}

// SetElapsedTime precedes each repeated call.
func (c *RepeatedCall) SetElapsedTime(elapsedTime time.Duration) { c.ElapsedTime = elapsedTime }

// RollbackRequest moves writes back to the source.
type RollbackRequest struct {
	Timeout time.Duration `json:"timeout,omitempty"`
	// AttemptNumber is as in Request.
	AttemptNumber uint64 `json:"attempt_number,omitempty"`
	RepeatedCall
}

// FinishRequest ends the migration.
type FinishRequest struct {
	// KeepsSourceReadable omits offline_mode after a cutover.
	KeepsSourceReadable bool `json:"keeps_source_readable,omitempty"`
	// AcceptsStaleReads skips the check for accounts that keep a global SELECT on a source that cannot go offline.
	AcceptsStaleReads bool `json:"accepts_stale_reads,omitempty"`
}

// resolveTimeout returns the timeout of an attempt for the one in its request.
func resolveTimeout(requested time.Duration) (time.Duration, error) {
	if requested < 0 {
		return 0, fmt.Errorf("timeout must not be negative, got %s", requested)
	}
	return cmp.Or(requested, DefaultTimeout), nil
}
