package state

import (
	"slices"
	"strconv"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
)

// ReverseStream is the old source's replication from the cluster.
type ReverseStream struct {
	Password string `json:"password"`
	// Skipped are the cluster's own transactions from before the cutover or a resend of all tables, which the source must not execute.
	Skipped gtid.Set `json:"skipped"`
	// HasGap is true from such a resend until the end of its resync.
	HasGap bool `json:"has_gap,omitempty"`
	// CutoverSettings is the result of sessionvar.ExportSettings at the cutover. If it is nil, every setting counts as changed.
	CutoverSettings map[string]string `json:"cutover_settings,omitempty"`
	// Restrictions are read whenever the stream starts.
	Restrictions SourceRestrictions `json:"restrictions,omitzero"`
	// Tuning is nil after a cutover with a member of an earlier release.
	Tuning *ReverseTuning `json:"tuning,omitempty"`
	// ServerStart is the result of ReadServerStart for the last known process of the source. It is empty if an earlier release wrote the record.
	ServerStart string `json:"server_start,omitempty"`
	// IsUnlogged means that the source's binlog lacks the transactions of the reverse stream.
	IsUnlogged bool `json:"is_unlogged,omitempty"`
	// ApplierErrorDigest identifies the last error of the source's applier that has caused a comparison.
	ApplierErrorDigest uint64 `json:"applier_error_digest,omitempty"`
	// ApplierThreadID identifies the last applier that a leader has started or seen. It is empty if that is unknown.
	ApplierThreadID string `json:"applier_thread_id,omitempty"`
	// CheckedPosition is where the search of the source's binlog for manual commits continues. Its File is empty before the first search.
	CheckedPosition binlog.Position `json:"checked_position,omitzero"`
	// Overwrites is zero before its first commit.
	Overwrites OverwriteCheck `json:"overwrites,omitzero"`
	// PurgeAssignmentTime is the source's time of the last checked assignment to gtid_purged, or empty.
	PurgeAssignmentTime string `json:"purge_assignment_time,omitempty"`
	// NeedsAccountComparison means that the source may have lost changes of accounts.
	NeedsAccountComparison bool `json:"needs_account_comparison,omitempty"`
	// NeedsResync means that a restart has emptied the source's MEMORY tables, and that its applier may be idempotent.
	NeedsResync bool `json:"needs_refill,omitempty"`
	// IsResyncDeferred becomes NeedsResync in resumeDeferred.
	IsResyncDeferred bool `json:"is_refill_deferred,omitempty"`
	// AreMemoryTablesIntact means that no restart is among the causes of the due resync, which then omits the MEMORY tables that no resend names.
	AreMemoryTablesIntact bool `json:"are_memory_tables_intact,omitempty"`
	// CrashedTableIDs are the tables outside MEMORY that the resync includes.
	CrashedTableIDs []uint32 `json:"crashed_table_ids,omitempty"`
	// MemoryTableIDs are the tables that a leader has seen in MEMORY since the cutover.
	MemoryTableIDs []uint32 `json:"memory_table_ids,omitempty"`
	// ResentTableIDs are the tables that an operator has added to the next resync.
	ResentTableIDs []uint32 `json:"resent_table_ids,omitempty"`
	// Stale is empty unless the source has skipped a transaction that it rejected, or has another definition.
	Stale StaleObjects `json:"stale,omitzero"`
	// OriginalHeapLimit is the source's max_heap_table_size if the resync may have raised that, and otherwise 0.
	OriginalHeapLimit uint64 `json:"original_heap_limit,omitempty"`
	// HasExactLocalAccounts means that the source has no account that is marked IsLocal.
	HasExactLocalAccounts bool `json:"has_exact_local_accounts,omitempty"`
	// Failure says why the source may lack writes whose GTIDs it has, which permanently rules out a rollback.
	Failure string `json:"failure,omitempty"`
}

// ReverseTuning tracks the durability of the old source.
type ReverseTuning struct {
	// AccountsDigest is the result of computeAccountsDigest at the cutover.
	AccountsDigest uint64 `json:"accounts_digest"`
	// OriginalValues has the source's own value of each variable that may be changed now, and is nil otherwise.
	OriginalValues map[string]string `json:"original_values,omitempty"`
	// ServerStart is the start time, in Unix seconds, of a process that may have commits that are not synced, or empty.
	ServerStart string `json:"server_start,omitempty"`
}

// SourceRestrictions are common settings of the source under which it refuses some statements. One such statement
// would stop the reverse stream, so the cluster refuses them too while that exists.
type SourceRestrictions struct {
	DisabledEngines     []string `json:"disabled_engines,omitempty"`
	LacksNativePassword bool     `json:"lacks_native_password,omitempty"`
	// ValidatesPasswords affects only empty passwords, because the binlog has hashes of the others.
	ValidatesPasswords bool       `json:"validates_passwords,omitempty"`
	GrantRules         GrantRules `json:"grant_rules,omitzero"`
	ddl.SourceLimits
}

// GrantRules decide which GRANT and REVOKE statements the source accepts.
type GrantRules struct {
	// Privileges are those of SHOW PRIVILEGES that have an underscore, or empty if they are unknown.
	Privileges             []string `json:"privileges,omitempty"`
	HasPartialRevokes      bool     `json:"has_partial_revokes,omitempty"`
	LacksConditionalRevoke bool     `json:"lacks_conditional_revoke,omitempty"`
}

// The source's global variables that a resync changes.
const (
	// ApplierModeVariable is STRICT on each source that a cutover accepts.
	ApplierModeVariable = "slave_exec_mode"
	HeapLimitVariable   = "max_heap_table_size"
)

// WorkerCountVariable is the number of applier workers of MySQL 5.7.
const WorkerCountVariable = "slave_parallel_workers"

// GetPortableSourceName returns the name of an old source that can follow only a few kinds of DDL and no account statement, or "".
func (r *Record) GetPortableSourceName() string {
	if r.Fence.IsMariaDB {
		return "MariaDB"
	} else if r.SourceIsMySQL57 {
		return "MySQL 5.7"
	}
	return ""
}

// CanAddApplierWorkers reports whether the leader may change the old source's settings to reduce its lag.
func (r *Record) CanAddApplierWorkers() bool {
	return r.Reverse != nil && r.Reverse.Tuning != nil && !r.Fence.IsExternal && !r.Fence.IsMariaDB
}

// GetOriginalValues returns ReverseTuning.OriginalValues, or nil.
func (r *Record) GetOriginalValues() map[string]string {
	if r.Reverse == nil || r.Reverse.Tuning == nil {
		return nil
	}
	return r.Reverse.Tuning.OriginalValues
}

// HasExtraApplierWorkers reports whether the old source may have the leader's settings instead of its own.
func (r *Record) HasExtraApplierWorkers() bool { return r.GetOriginalValues() != nil }

// HasAddedWorkers reports whether the leader has made the source apply in parallel.
func (r *Record) HasAddedWorkers() bool { return r.GetOriginalValues()[WorkerCountVariable] == "0" }

// NeedsResync is ReverseStream.NeedsResync, or false without a reverse stream.
func (r *Record) NeedsResync() bool { return r.Reverse != nil && r.Reverse.NeedsResync }

// keepMemoryTables precedes the request for a resync that no restart has caused.
func (r *ReverseStream) keepMemoryTables() {
	if !r.NeedsResync && !r.IsResyncDeferred {
		r.AreMemoryTablesIntact = true
	}
}

func (r *ReverseStream) addCrashedTables(ids []uint32) {
	for _, id := range ids {
		if !slices.Contains(r.CrashedTableIDs, id) {
			r.CrashedTableIDs = append(slices.Clip(r.CrashedTableIDs), id)
		}
	}
}

// GetValuesBeforeResync returns the source's own values of the global variables that a resync changes.
func (r *ReverseStream) GetValuesBeforeResync() map[string]string {
	values := map[string]string{ApplierModeVariable: "STRICT"}
	if r.OriginalHeapLimit != 0 {
		values[HeapLimitVariable] = strconv.FormatUint(r.OriginalHeapLimit, 10)
	}
	return values
}
