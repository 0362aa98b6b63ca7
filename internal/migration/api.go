// Package migration takes over from a MySQL server: it records the migration in replicated state
// and, on the leader, runs its load, stream, cutover and rollback.
package migration

import (
	"time"

	"github.com/transload/transload/internal/migration/comparison"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/copier"
	"github.com/transload/transload/internal/migration/cutover"
	"github.com/transload/transload/internal/migration/lag"
	"github.com/transload/transload/internal/migration/rehearsal"
	"github.com/transload/transload/internal/migration/reverse"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
)

// These types of other packages are also part of the API.
type (
	Phase           = state.Phase
	CutoverResult   = state.CutoverResult
	PromoteRequest  = state.PromoteRequest
	CutoverRequest  = cutover.Request
	RollbackRequest = cutover.RollbackRequest
	FinishRequest   = cutover.FinishRequest
)

// The phases, which package state describes.
const (
	PhaseNone            = state.PhaseNone
	PhaseLoading         = state.PhaseLoading
	PhaseFollowing       = state.PhaseFollowing
	PhaseCuttingOver     = state.PhaseCuttingOver
	PhaseUnfencing       = state.PhaseUnfencing
	PhaseCompleted       = state.PhaseCompleted
	PhaseRollingBack     = state.PhaseRollingBack
	PhaseRestoringSource = state.PhaseRestoringSource
	PhaseRolledBack      = state.PhaseRolledBack
	PhaseAborted         = state.PhaseAborted
	PhaseUnknown         = state.PhaseUnknown
)

// StartRequest is the request of Check and Start.
type StartRequest struct {
	// SourceURL is mysql://USER[:PASSWORD]@HOST:PORT, with the options that source.ParseURL accepts.
	SourceURL string `json:"source_url"`
	// LoadFromURL names a replica or a restored backup that the load and verifications read in place of the source.
	LoadFromURL string `json:"load_from_url,omitempty"`
	// Databases is empty to migrate every user database.
	Databases []string `json:"databases,omitempty"`
	// ExcludedTables are in the syntax of source.ParseTableNames.
	ExcludedTables []string `json:"excluded_tables,omitempty"`
	// DumpPath names a dump on the leader's file system to load in place of a snapshot.
	DumpPath string `json:"dump_path,omitempty"`
	// MaxBytesPerSecond limits reads from the source. Zero is unlimited.
	MaxBytesPerSecond int64 `json:"max_bytes_per_second,omitempty"`
	// StoresUnencrypted accepts tables that the source encrypts at rest.
	StoresUnencrypted bool `json:"stores_unencrypted,omitempty"`
	// Exclusions name the settings, accounts and objects that the cluster may lack, as in preflight.Finding.Exclusion.
	Exclusions []string `json:"exclusions,omitempty"`
}

// ResumeRequest continues a paused or stopped migration.
type ResumeRequest struct {
	// SourceURL, if set, replaces the source: new credentials, or a promoted replica of the source.
	SourceURL string `json:"source_url,omitempty"`
	// LoadFromURL, if set, replaces that of the StartRequest. It may be NoReplica.
	LoadFromURL string `json:"load_from_url,omitempty"`
}

// MinimumRateRequest sets the rate of reads that a slow application does not lower. Zero selects source.DefaultMinimumRate.
type MinimumRateRequest struct {
	MinBytesPerSecond int64 `json:"min_bytes_per_second"`
}

// ThrottleRequest changes the limit on reads from the source. Zero is unlimited.
type ThrottleRequest struct {
	MaxBytesPerSecond int64 `json:"max_bytes_per_second"`
}

// AbortRequest aborts the running cutover attempt if there is one, and otherwise the migration.
type AbortRequest struct {
	// Discard also drops the copied databases and the recorded position.
	Discard bool `json:"discard,omitempty"`
	// SourceIsStopped only ends an attempt that waits to unfence the source.
	SourceIsStopped bool `json:"source_is_stopped,omitempty"`
}

// Status describes the migration. It never contains a password.
type Status struct {
	Phase          Phase    `json:"phase"`
	AppliedGTIDSet string   `json:"applied_gtid_set"`
	Source         string   `json:"source,omitempty"`
	LoadFrom       string   `json:"load_from,omitempty"`
	Databases      []string `json:"databases,omitempty"`
	ExcludedTables []string `json:"excluded_tables,omitempty"`
	// IsFollowing is true in PhaseFollowing, and in PhaseRolledBack once the stream has started again.
	IsFollowing bool `json:"following"`
	Paused      bool `json:"paused"`
	// Failure is the cause and remedy of a stop: of everything until Resume, or of some tables until Recopy.
	Failure string `json:"failure,omitempty"`
	// CutoverFailure says why the last cutover or rollback attempt was aborted.
	CutoverFailure    string         `json:"cutover_failure,omitempty"`
	MinBytesPerSecond int64          `json:"min_bytes_per_second,omitempty"`
	MaxBytesPerSecond int64          `json:"max_bytes_per_second,omitempty"`
	StartedAt         time.Time      `json:"started_at,omitzero"`
	Cutover           *CutoverResult `json:"cutover,omitempty"`
	// AttemptNumber is that of the running cutover or rollback attempt, or else of the next one.
	AttemptNumber uint64 `json:"attempt_number,omitempty"`
	// SourceOnlyGTIDSet has the transactions that the old source committed after the cutover. The cluster lacks them.
	SourceOnlyGTIDSet string `json:"source_only_gtid_set,omitempty"`
	// SavedTables have the rows that rebuilds, resyncs and the reverse stream may have replaced on the old source.
	SavedTables []state.SavedTable `json:"saved_tables,omitempty"`
	comparison.CheckStatus
	// Unconfirmed describes the rows that the stream has computed, and the source has yet to confirm.
	Unconfirmed   *confirm.Backlog `json:"unconfirmed,omitempty"`
	InvalidTables []InvalidTable   `json:"invalid_tables,omitempty"`
	// IsRecopying is true while tables or programs are due to be copied again without an operator.
	IsRecopying bool `json:"recopying,omitempty"`
	// RecopyCommand repairs the tables that are blocked or differ.
	RecopyCommand string `json:"recopy_command,omitempty"`
	// Proxy is nil while the proxy is disabled. Only the leader has its counts.
	Proxy *proxy.Status `json:"proxy,omitempty"`

	// Warnings are only in the results of Start, SetProxy and Finish.
	Warnings []string `json:"warnings,omitempty"`

	// The remaining fields are measurements, which only the leader has.

	// RecopyCount is the number of recopies that this leader has completed.
	RecopyCount uint64 `json:"recopy_count,omitempty"`
	// WaitingFor names a query that the source, or the replica of a load, has not answered for seconds.
	WaitingFor string `json:"waiting_for,omitempty"`
	// SourceThrottle is set while reads of the source, or of the replica of a load, wait to protect its application.
	SourceThrottle *source.ThrottleStatus `json:"source_throttle,omitempty"`
	// RetryError is the last error of an operation that the leader is retrying.
	RetryError       string             `json:"retry_error,omitempty"`
	Load             *copier.LoadStatus `json:"load,omitempty"`
	Stream           *lag.Status        `json:"stream,omitempty"`
	ReverseStream    *reverse.Status    `json:"reverse_stream,omitempty"`
	ShadowValidation *rehearsal.Report  `json:"rehearsal,omitempty"`
}

// IsCaughtUp reports whether the cluster follows the source with a lag under one second.
// It is true only for a Status from the leader.
func (s Status) IsCaughtUp() bool {
	return (s.Phase == PhaseFollowing || s.IsFollowing) && s.Failure == "" && !s.Paused && s.Stream.IsCaughtUp()
}

// HasRecopiedSince reports whether every recopy that was due at earlier has completed. A table with
// frequent writes in statement format may already be invalid again.
func (s Status) HasRecopiedSince(earlier Status) bool {
	// The snapshot of the first recopy to complete may precede earlier.
	return !s.IsRecopying || s.RecopyCount > earlier.RecopyCount+1
}
