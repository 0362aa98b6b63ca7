package migration

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/txn"
)

const (
	// recordPrefix starts the name of every replicated record of a migration.
	recordPrefix  = "migration/"
	recordName    = recordPrefix + "state"
	recordVersion = 1
)

// record is the replicated state of the migration: all that a new leader needs to continue it.
type record struct {
	Version int           `json:"version"`
	Phase   Phase         `json:"phase"`
	Source  source.Config `json:"source,omitzero"`
	// Replica is the server of StartRequest.LoadFromURL, or nil.
	Replica *source.Config `json:"replica,omitempty"`
	source.Selection
	DumpPath          string    `json:"dump_path,omitempty"`
	MaxBytesPerSecond int64     `json:"max_bytes_per_second,omitempty"`
	StartedAt         time.Time `json:"started_at,omitzero"`
	// Exclusions are those of all start and cutover requests.
	Exclusions []string `json:"exclusions,omitempty"`
	// StoresUnencrypted accepts tables that the source encrypts at rest.
	StoresUnencrypted bool `json:"stores_unencrypted,omitempty"`
	// Proxy is nil while the proxy is disabled.
	Proxy *proxySettings `json:"proxy,omitempty"`
	// HasUsedProxy stays set when the proxy is disabled, because a partitioned node may not know of that.
	HasUsedProxy bool `json:"has_used_proxy,omitempty"`
	// IsProxySuspended is set from a restore or recovery that has disabled the proxy until the operator enables or disables it.
	IsProxySuspended bool `json:"is_proxy_suspended,omitempty"`
	// ServerUUID is that of the cluster that wrote the record.
	ServerUUID string `json:"server_uuid"`
	// RunNumber increases with every start and resume.
	RunNumber uint64 `json:"run_number"`
	Paused    bool   `json:"paused,omitempty"`
	Failure   string `json:"failure,omitempty"`

	// AttemptNumber counts cutover and rollback attempts. Attempt is not nil while the last one runs.
	AttemptNumber  uint64         `json:"attempt_number,omitempty"`
	Attempt        *attempt       `json:"attempt,omitempty"`
	AttemptFailure string         `json:"attempt_failure,omitempty"`
	Fence          fence          `json:"fence,omitzero"`
	Cutover        *CutoverResult `json:"cutover,omitempty"`
	Reverse        *reverseStream `json:"reverse,omitempty"`
	// ReverseAuthorityPath is the result of selectReverseAuthority at the last cutover.
	ReverseAuthorityPath string `json:"reverse_authority_path,omitempty"`
	// SourceIsMySQL57 describes the source at the last cutover.
	SourceIsMySQL57 bool `json:"source_is_mysql57,omitempty"`
	// SourceOnlyGTIDSet is Status.SourceOnlyGTIDSet.
	SourceOnlyGTIDSet string `json:"source_only_gtid_set,omitempty"`
	// ImplicitTruncations are the old source's own transactions that a refill has undone; see memoryResync.
	ImplicitTruncations gtid.Set `json:"implicit_truncations,omitzero"`
	// RollbackWarnings go into the result of the last rollback.
	RollbackWarnings []string `json:"rollback_warnings,omitempty"`
	// FollowsAfterRollback means that PhaseRolledBack has the stream of PhaseFollowing.
	FollowsAfterRollback bool `json:"follows_after_rollback,omitempty"`
	// IsFinished means that the cluster no longer connects to the source.
	IsFinished bool `json:"is_finished,omitempty"`
	// Cleanup is not nil while the source may have the channel of a reverse stream that has ended.
	Cleanup *sourceCleanup `json:"cleanup,omitempty"`
	// CleanupFailure says what Finish has left on the source.
	CleanupFailure string `json:"cleanup_failure,omitempty"`
	// OfflineModeNote is the result of takeSourceOffline.
	OfflineModeNote string `json:"offline_mode_note,omitempty"`
	// IsDetached means that the record comes from a backup, and that no operator has resumed it.
	IsDetached bool `json:"is_detached,omitempty"`
	// HasUnfinishedRollback means that a restore or recovery has set PhaseRolledBack, so the source may lack the cluster's writes.
	HasUnfinishedRollback bool `json:"has_unfinished_rollback,omitempty"`
	// HasLeftoverFence means that an attempt has ended without lifting Fence.
	HasLeftoverFence bool `json:"has_leftover_fence,omitempty"`
	// SourceUUID is the server_uuid of the source at the start. It is empty if an earlier release wrote the record.
	SourceUUID string `json:"source_uuid,omitempty"`
	// ComparedServerUUID is the server_uuid of the server that the recorded comparisons have read. If it is empty, that is SourceUUID.
	ComparedServerUUID string `json:"compared_server_uuid,omitempty"`
	// LastLateRunTime is the latest time, in Unix seconds, for which any recurring event has had a late run on the source.
	// The source does not record that as the event's start, so neither side may run a time up to this one.
	LastLateRunTime int64 `json:"last_late_run_time,omitempty"`
	// HasEvents is false if the catalog may lack the source's events, because an earlier release copied none.
	HasEvents bool `json:"has_events,omitempty"`
}

// attempt is one try to move writes from one side to the other.
type attempt struct {
	// Deadline is by the clock of the leader that began the attempt. Timeout bounds the effect of skew.
	Deadline time.Time     `json:"deadline"`
	Timeout  time.Duration `json:"timeout"`
	// StartsReverseStream and Notes go into the result of the attempt.
	StartsReverseStream bool     `json:"starts_reverse_stream,omitempty"`
	Notes               []string `json:"notes,omitempty"`
	// SourceStart is the result of ReadServerStart before the attempt, or empty.
	SourceStart string `json:"source_start,omitempty"`
	// ClusterWasReadOnly means that super_read_only was set on the cluster before a rollback, so an abort keeps it.
	ClusterWasReadOnly bool        `json:"cluster_was_read_only,omitempty"`
	UnfenceStep        unfenceStep `json:"unfence_step,omitempty"`
	// OriginalValues are those of reverseTuning, which a rollback has removed.
	OriginalValues map[string]string `json:"original_values,omitempty"`
}

// unfenceStep bounds what the source may have received in PhaseRestoringSource. It is committed before the statements
// are sent. The empty value gives no bound.
type unfenceStep string

const (
	unfenceNotSent      unfenceStep = "not_sent"
	unfenceUntilRestart unfenceStep = "until_restart"
)

// fence says how to make the source writable again.
type fence struct {
	// IsExternal means that the operator fences and unfences the source.
	IsExternal       bool `json:"is_external,omitempty"`
	WasReadOnly      bool `json:"was_read_only,omitempty"`
	WasSuperReadOnly bool `json:"was_super_read_only,omitempty"`
	// StopsEventScheduler means that event_scheduler was ON, and is OFF for as long as the source is fenced.
	StopsEventScheduler bool `json:"stops_event_scheduler,omitempty"`
	// DisabledEvents has, by qualified name, the earlier source.EventState.AlteredAt of each event that the attempt may have disabled.
	DisabledEvents map[string]int64 `json:"disabled_events,omitempty"`
	// DisabledCreationTimes identify those events after a rename. They omit the times of events that had that status before.
	DisabledCreationTimes []int64 `json:"disabled_creation_times,omitempty"`
	// Schemas is nil unless the migrated databases are made read-only too.
	Schemas *schemaFence `json:"schemas,omitempty"`
}

// reverseStream is the old source's replication from the cluster.
type reverseStream struct {
	Password string `json:"password"`
	// Skipped are the cluster's own transactions from before the cutover, which the source must not execute.
	Skipped gtid.Set `json:"skipped"`
	// CutoverSettings is the result of engine.ExportSettings at the cutover. If it is nil, every setting counts as changed.
	CutoverSettings map[string]string `json:"cutover_settings,omitempty"`
	// Restrictions are read whenever the stream starts.
	Restrictions sourceRestrictions `json:"restrictions,omitzero"`
	// Tuning is nil after a cutover with a member of an earlier release.
	Tuning *reverseTuning `json:"tuning,omitempty"`
	// ServerStart is the result of ReadServerStart for the last known process of the source. It is empty if an earlier release wrote the record.
	ServerStart string `json:"server_start,omitempty"`
	// IsUnlogged means that the source's binlog lacks the transactions of the reverse stream.
	IsUnlogged bool `json:"is_unlogged,omitempty"`
	// ApplierErrorDigest identifies the last error of the source's applier that has caused a comparison.
	ApplierErrorDigest uint64 `json:"applier_error_digest,omitempty"`
	// NeedsAccountComparison means that the source may have lost changes of accounts.
	NeedsAccountComparison bool `json:"needs_account_comparison,omitempty"`
	// NeedsResync means that a restart has emptied the source's MEMORY tables, and that its applier may be idempotent.
	NeedsResync bool `json:"needs_refill,omitempty"`
	// IsResyncDeferred becomes NeedsResync in resumeDeferred.
	IsResyncDeferred bool `json:"is_refill_deferred,omitempty"`
	// CrashedTableIDs are the tables outside MEMORY that the refill includes.
	CrashedTableIDs []uint32 `json:"crashed_table_ids,omitempty"`
	// OriginalHeapLimit is the source's max_heap_table_size if the refill may have raised that, and otherwise 0.
	OriginalHeapLimit uint64 `json:"original_heap_limit,omitempty"`
	// HasExactLocalAccounts means that the source has no account that is marked IsLocal.
	HasExactLocalAccounts bool `json:"has_exact_local_accounts,omitempty"`
	// Failure says why the source may lack writes whose GTIDs it has, which permanently rules out a rollback.
	Failure string `json:"failure,omitempty"`
}

func readRecord(state *statemachine.State) (record, error) {
	encoded := state.Record(recordName)
	if encoded == nil {
		return record{Version: recordVersion, Phase: PhaseNone}, nil
	}
	var decoded record
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return record{}, fmt.Errorf("decode the migration record: %w", err)
	}
	if decoded.Version != recordVersion {
		return record{}, fmt.Errorf("migration record has version %d, expected %d", decoded.Version, recordVersion)
	}
	return decoded, nil
}

// addToTransaction makes transaction store r, on the condition that the record is still as in state.
func (r *record) addToTransaction(transaction *logentry.Transaction, state *statemachine.State) error {
	r.ServerUUID = gtid.FormatUUID(state.ServerUUID)
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	scope := logentry.RecordWrite{Name: schemachange.ScopeRecordName}
	if r.Reverse != nil {
		limits := schemachange.Scope{
			Allowed: r.Databases, Denied: catalog.ListSystemDatabases(), ExcludedTables: r.ExcludedTables, DisabledEngines: r.Reverse.Restrictions.DisabledEngines,
			IsMySQL57: r.SourceIsMySQL57, SourceLimits: r.Reverse.Restrictions.SourceLimits,
		}
		if scope.Value, err = limits.Encode(); err != nil {
			return err
		}
	}
	transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: recordName, Value: encoded}, scope)
	// The record stays through an aborted second cutover.
	switch r.Phase {
	case PhaseRestoringSource, PhaseRolledBack:
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: txn.NamedLockFenceRecordName, Value: []byte(PhaseRolledBack)})
	case PhaseCompleted:
		transaction.Records = append(transaction.Records, logentry.RecordWrite{Name: txn.NamedLockFenceRecordName})
	}
	transaction.Conditions.Records = append(transaction.Conditions.Records, logentry.RecordWrite{Name: recordName, Value: state.Record(recordName)})
	return nil
}

// isMigrating reports whether the source still has the authoritative data and the migration is not aborted.
func (r *record) isMigrating() bool {
	return r.Phase == PhaseLoading || r.isFollowing() || r.isCuttingOver()
}

// isFollowing reports whether the load is complete and a cutover may begin.
func (r *record) isFollowing() bool {
	return r.Phase == PhaseFollowing || (r.Phase == PhaseRolledBack && r.FollowsAfterRollback)
}

func (r *record) isCuttingOver() bool {
	return r.Phase == PhaseCuttingOver || r.Phase == PhaseUnfencing
}

// isUnfencingSource reports whether the attempt can end only when the source answers.
func (r *record) isUnfencingSource() bool {
	return r.Attempt != nil && (r.Phase == PhaseUnfencing || r.Phase == PhaseRestoringSource || r.Phase == PhaseRolledBack)
}

func (r *record) newAccessPolicy(mode logentry.AccessMode) *logentry.AccessPolicy {
	return &logentry.AccessPolicy{Mode: mode, Databases: r.Databases}
}

func (r *record) beginAttempt(phase Phase, timeout time.Duration) {
	r.Phase, r.AttemptFailure, r.FollowsAfterRollback = phase, "", false
	r.AttemptNumber++
	r.Attempt = &attempt{Deadline: time.Now().Add(timeout), Timeout: timeout}
}

// getPendingAttemptNumber returns the number of the running attempt, or else of the next one.
func (r *record) getPendingAttemptNumber() uint64 {
	if r.Attempt != nil {
		return r.AttemptNumber
	}
	return r.AttemptNumber + 1
}

// hasAbortedAttempt reports whether the attempt with number has begun and the last attempt was aborted. Number 0 names none.
func (r *record) hasAbortedAttempt(number uint64) bool {
	return number != 0 && number <= r.AttemptNumber && r.AttemptFailure != ""
}

func (a *attempt) getRemainingTime() time.Duration { return min(time.Until(a.Deadline), a.Timeout) }

func (a *attempt) getStartTime() time.Time { return a.Deadline.Add(-a.Timeout) }

func newPhaseError(operation string, phase Phase) error {
	if phase == PhaseNone {
		return fmt.Errorf("cannot %s: no migration is recorded; run `transload migrate start`", operation)
	}
	if phase == PhaseRestoringSource || phase == PhaseUnfencing {
		return fmt.Errorf("cannot %s: the migration is in phase %s; %s", operation, phase, describeLostSourceHint(phase))
	}
	return fmt.Errorf("cannot %s: the migration is in phase %s", operation, phase)
}

func describeLostSourceHint(phase Phase) string {
	const hint = "if the source is lost, `transload migrate promote` enables writes on the cluster"
	if phase == PhaseRestoringSource {
		return hint
	}
	return hint + ", and `transload migrate abort --source-is-stopped` only ends the attempt"
}
