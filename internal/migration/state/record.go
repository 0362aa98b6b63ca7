package state

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/statemachine"
)

const (
	// RecordPrefix starts the name of every replicated record of a migration.
	RecordPrefix  = "migration/"
	RecordName    = RecordPrefix + "state"
	RecordVersion = 1
)

// Record is the replicated state of the migration: all that a new leader needs to continue it.
type Record struct {
	Version int           `json:"version"`
	Phase   Phase         `json:"phase"`
	Source  source.Config `json:"source,omitzero"`
	// Replica is the server of StartRequest.LoadFromURL, or nil.
	Replica *source.Config `json:"replica,omitempty"`
	source.Selection
	DumpPath          string `json:"dump_path,omitempty"`
	MaxBytesPerSecond int64  `json:"max_bytes_per_second,omitempty"`
	// MinBytesPerSecond is zero for source.DefaultMinimumRate.
	MinBytesPerSecond int64     `json:"min_bytes_per_second,omitempty"`
	StartedAt         time.Time `json:"started_at,omitzero"`
	// Exclusions are those of all start and cutover requests.
	Exclusions []string `json:"exclusions,omitempty"`
	// StoresUnencrypted accepts tables that the source encrypts at rest.
	StoresUnencrypted bool `json:"stores_unencrypted,omitempty"`
	// Proxy is nil while the proxy is disabled.
	Proxy *ProxySettings `json:"proxy,omitempty"`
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
	Attempt        *Attempt       `json:"attempt,omitempty"`
	AttemptFailure string         `json:"attempt_failure,omitempty"`
	Fence          Fence          `json:"fence,omitzero"`
	Cutover        *CutoverResult `json:"cutover,omitempty"`
	Reverse        *ReverseStream `json:"reverse,omitempty"`
	// ReverseAuthorityPath is the result of reverse.SelectAuthority at the last cutover.
	ReverseAuthorityPath string `json:"reverse_authority_path,omitempty"`
	// SourceIsMySQL57 describes the source at the last cutover.
	SourceIsMySQL57 bool `json:"source_is_mysql57,omitempty"`
	// FollowedUUIDs are the server UUIDs under which MariaDB has followed this cluster or the original of its backup.
	FollowedUUIDs [][16]byte `json:"followed_uuids,omitempty"`
	// SourceOnlyGTIDSet has the transactions that the old source committed after the cutover. The cluster lacks them.
	SourceOnlyGTIDSet string `json:"source_only_gtid_set,omitempty"`
	// ImplicitTruncations are the old source's own transactions that a resync has undone; see memoryResync.
	ImplicitTruncations gtid.Set `json:"implicit_truncations,omitzero"`
	// SavedTables stay on the old source until an operator drops them.
	SavedTables []SavedTable `json:"saved_tables,omitempty"`
	// RollbackWarnings go into the result of the last rollback.
	RollbackWarnings []string `json:"rollback_warnings,omitempty"`
	// FollowsAfterRollback means that PhaseRolledBack has the stream of PhaseFollowing.
	FollowsAfterRollback bool `json:"follows_after_rollback,omitempty"`
	// IsFinished means that the cluster no longer connects to the source.
	IsFinished bool `json:"is_finished,omitempty"`
	// Cleanup is not nil while the source may have the channel of a reverse stream that has ended.
	Cleanup *SourceCleanup `json:"cleanup,omitempty"`
	// CleanupFailure says what Finish has left on the source.
	CleanupFailure string `json:"cleanup_failure,omitempty"`
	// OfflineModeNote is the result of fence.RetireSource.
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
	// SourceIsCluster means that this server is a Transload cluster, to which no rule for a fault of MySQL applies.
	SourceIsCluster bool `json:"source_is_cluster,omitempty"`
	// SupersededGTIDSet has the cluster's own transactions from before its cutover or promotion, or from before the start of a partial
	// migration. The source's data has replaced their effects, so a cluster that has that data must skip them.
	SupersededGTIDSet gtid.Set `json:"superseded_gtid_set,omitzero"`
	// TakeoverUUID is the cluster's server UUID at its last cutover or promotion, which a restored copy does not share. An earlier release leaves it empty.
	TakeoverUUID string `json:"takeover_uuid,omitempty"`
	// LastLateRunTime is the latest time, in Unix seconds, for which any recurring event has had a late run on the source.
	// The source does not record that as the event's start, so neither side may run a time up to this one.
	LastLateRunTime int64 `json:"last_late_run_time,omitempty"`
	// HasEvents is false if the catalog may lack the source's events, because an earlier release copied none.
	HasEvents bool `json:"has_events,omitempty"`
}

// Read decodes the record of applied.
func Read(applied *statemachine.State) (Record, error) {
	encoded := applied.Record(RecordName)
	if encoded == nil {
		return Record{Version: RecordVersion, Phase: PhaseNone}, nil
	}
	var decoded Record
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return Record{}, fmt.Errorf("decode the migration record: %w", err)
	}
	if decoded.Version != RecordVersion {
		return Record{}, fmt.Errorf("migration record has version %d, expected %d", decoded.Version, RecordVersion)
	}
	decoded.Source.ClusterUUIDs = append(slices.Clip(decoded.FollowedUUIDs), applied.ServerUUID)
	return decoded, nil
}

// ProxySettings are in the record while the proxy is enabled.
type ProxySettings struct {
	DrainTimeout time.Duration `json:"drain_timeout"`
}

// CutoverResult describes a completed cutover.
type CutoverResult struct {
	FinalGTIDSet string `json:"final_gtid_set"`
	// LostGTIDSet has the transactions that a promotion is known to have dropped.
	LostGTIDSet string `json:"lost_gtid_set,omitempty"`
	// FreezeSeconds runs from the request to fence the source until the cluster accepts writes. It is
	// zero if the leader that measured it has been replaced.
	FreezeSeconds float64 `json:"freeze_seconds"`
	// ReverseStream says whether the source follows the cluster, so that a rollback is possible.
	ReverseStream bool `json:"reverse_stream"`
	// Notes are sentences for the operator, such as why there is no reverse stream.
	Notes []string `json:"notes,omitempty"`
}

// SourceCleanup is the work on the source that remains after the end of the reverse stream.
type SourceCleanup struct {
	// OriginalValues are those of ReverseTuning.
	OriginalValues map[string]string `json:"original_values,omitempty"`
	// HasFilter means that the source's applier may ignore stale tables.
	HasFilter bool `json:"has_filter,omitempty"`
	// IsDue is set by Finish. The record keeps the source's password until CleanupEnded.
	IsDue bool `json:"is_due,omitempty"`
	// StoresFence and SetsOfflineMode ask for fence.RetireSource. HasNoChannel means that this is the only work.
	StoresFence     bool `json:"stores_fence,omitempty"`
	SetsOfflineMode bool `json:"sets_offline_mode,omitempty"`
	HasNoChannel    bool `json:"has_no_channel,omitempty"`
}

// HasSecondCopy reports whether a stream keeps the source and the cluster equal.
func (r *Record) HasSecondCopy() bool {
	return r.IsFollowing() || r.IsCuttingOver() || (r.Reverse != nil && (r.Phase == PhaseCompleted || r.Phase == PhaseRollingBack))
}

// HasRollbackFence reports whether a rollback keeps the cluster read-only.
func (r *Record) HasRollbackFence() bool {
	return r.Phase == PhaseRollingBack || r.Phase == PhaseRestoringSource || r.Phase == PhaseRolledBack
}

// IsCleanupDue is true from Finished until CleanupEnded.
func (r *Record) IsCleanupDue() bool { return r.Cleanup != nil && r.Cleanup.IsDue }

// IsMigrating reports whether the source still has the authoritative data and the migration is not aborted.
func (r *Record) IsMigrating() bool {
	return r.Phase == PhaseLoading || r.IsFollowing() || r.IsCuttingOver()
}

// IsFollowing reports whether the load is complete and a cutover may begin.
func (r *Record) IsFollowing() bool {
	return r.Phase == PhaseFollowing || (r.Phase == PhaseRolledBack && r.FollowsAfterRollback)
}

// IsCuttingOver reports whether a cutover has begun, and has neither completed nor been reverted.
func (r *Record) IsCuttingOver() bool {
	return r.Phase == PhaseCuttingOver || r.Phase == PhaseUnfencing
}

// IsUnfencingSource reports whether the attempt can end only when the source answers.
func (r *Record) IsUnfencingSource() bool {
	return r.Attempt != nil && (r.Phase == PhaseUnfencing || r.Phase == PhaseRestoringSource || r.Phase == PhaseRolledBack)
}

// CanResume reports whether the phase permits `transload migrate resume`.
func (r *Record) CanResume() bool {
	return r.Phase == PhaseLoading || r.Phase == PhaseFollowing || (r.Phase == PhaseRolledBack && r.Attempt == nil)
}

// Clone returns a copy that shares only the maps and slices, which events replace and never modify.
func (r Record) Clone() Record {
	r.Attempt, r.Cutover, r.Cleanup = clonePointer(r.Attempt), clonePointer(r.Cutover), clonePointer(r.Cleanup)
	if r.Reverse = clonePointer(r.Reverse); r.Reverse != nil {
		r.Reverse.Tuning = clonePointer(r.Reverse.Tuning)
	}
	return r
}

func clonePointer[T any](pointer *T) *T {
	if pointer == nil {
		return nil
	}
	return new(*pointer)
}
