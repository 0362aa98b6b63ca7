package state

import (
	"cmp"
	"errors"
	"slices"

	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
)

// ReverseStreamConfigured has the settings of the source that were read at a start of its channel.
type ReverseStreamConfigured struct {
	Restrictions SourceRestrictions
	IsUnlogged   bool
}

func (e ReverseStreamConfigured) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	e.Restrictions.MaxHeapTableSize = cmp.Or(t.Reverse.OriginalHeapLimit, e.Restrictions.MaxHeapTableSize)
	t.Reverse.Restrictions, t.Reverse.IsUnlogged = e.Restrictions, e.IsUnlogged
	return nil
}

// SkipRulesDetected permanently rules out a rollback, because removing Rules does not bring the skipped writes back.
type SkipRulesDetected struct{ Rules string }

func (e SkipRulesDetected) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	if t.Reverse.Failure != "" {
		return ErrNoChange
	}
	t.Reverse.Failure = "the source has run with " + e.Rules + ", so it may have skipped some of the cluster's writes"
	return nil
}

// LocalAccountsCorrected is committed with accounts of which only those that the source lacks are marked IsLocal.
type LocalAccountsCorrected struct{}

func (LocalAccountsCorrected) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	t.Reverse.HasExactLocalAccounts = true
	return nil
}

// SourceRestarted says that the old source has a new process, which may have lost rows.
type SourceRestarted struct {
	ServerStart     string
	HasMemoryTables bool
	CrashedTableIDs []uint32
	// AccountsDigest is that of the cluster's present accounts.
	AccountsDigest uint64
}

func (e SourceRestarted) apply(t *transition) error {
	reverse := t.Reverse
	if reverse == nil || reverse.ServerStart == e.ServerStart {
		return ErrNoChange
	}
	t.effects.ComparisonCause = "the old source has restarted, or an earlier release has monitored it"
	// A restart empties the digest table, which may have shown an unlogged write.
	reverse.Overwrites.IsActive = true
	if tuning := reverse.Tuning; tuning != nil {
		mayHaveLostCommits := tuning.ServerStart != "" && tuning.ServerStart != e.ServerStart
		if mayHaveLostCommits && tuning.AccountsDigest != e.AccountsDigest {
			reverse.NeedsAccountComparison = true
		}
		if mayHaveLostCommits || reverse.ServerStart != "" {
			tuning.OriginalValues, tuning.ServerStart = nil, ""
		}
	}
	reverse.addCrashedTables(e.CrashedTableIDs)
	reverse.ServerStart, reverse.OriginalHeapLimit, reverse.AreMemoryTablesIntact = e.ServerStart, 0, false
	reverse.NeedsResync, reverse.IsResyncDeferred = e.HasMemoryTables || len(reverse.CrashedTableIDs)+len(reverse.ResentTableIDs) > 0, false
	return nil
}

// ApplierFailed says that the old source's applier has stopped with an error, perhaps halfway through a transaction.
type ApplierFailed struct{ ErrorDigest uint64 }

func (e ApplierFailed) apply(t *transition) error {
	if t.Reverse == nil || t.Reverse.ApplierErrorDigest == e.ErrorDigest {
		return ErrNoChange
	}
	t.Reverse.ApplierErrorDigest, t.effects.ComparisonCause = e.ErrorDigest, "the old source's applier has failed"
	return nil
}

// ApplierThreadChanged has the thread of the old source's applier, or "" if that has stopped. Unless the leader has caused the change,
// an administrator may have skipped a transaction meanwhile.
type ApplierThreadChanged struct {
	ThreadID         string
	IsCausedByLeader bool
}

func (e ApplierThreadChanged) apply(t *transition) error {
	if t.Reverse == nil || t.Reverse.ApplierThreadID == e.ThreadID {
		return ErrNoChange
	}
	if !e.IsCausedByLeader && t.Reverse.ApplierThreadID != "" {
		t.effects.ComparisonCause = "the old source's applier has stopped or restarted"
	}
	t.Reverse.ApplierThreadID = e.ThreadID
	return nil
}

// SourceBinlogChecked advances CheckedPosition. ComparisonCause, unless it is empty, says why the source may have skipped a transaction.
type SourceBinlogChecked struct {
	Position        binlog.Position
	ComparisonCause string
}

func (e SourceBinlogChecked) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrNoChange
	}
	t.Reverse.CheckedPosition, t.effects.ComparisonCause = e.Position, e.ComparisonCause
	return nil
}

// PurgeAssignmentDetected sets PurgeAssignmentTime. ComparisonCause is as in SourceBinlogChecked.
type PurgeAssignmentDetected struct{ Time, ComparisonCause string }

func (e PurgeAssignmentDetected) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrNoChange
	}
	t.Reverse.PurgeAssignmentTime, t.effects.ComparisonCause = e.Time, e.ComparisonCause
	return nil
}

// UnsyncedCommitsDetected identifies a process of the source whose own settings do not sync each commit.
type UnsyncedCommitsDetected struct{ ServerStart string }

func (e UnsyncedCommitsDetected) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	t.Reverse.Tuning.ServerStart = e.ServerStart
	return nil
}

// ExtraWorkersPlanned precedes the statements that replace the source's OriginalValues.
type ExtraWorkersPlanned struct{ OriginalValues map[string]string }

func (e ExtraWorkersPlanned) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	t.Reverse.Tuning.OriginalValues = e.OriginalValues
	return nil
}

// ExtraWorkersRemoved says that the source has its own settings again.
type ExtraWorkersRemoved struct{ SyncsEachCommit bool }

func (e ExtraWorkersRemoved) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	if t.Reverse.Tuning.OriginalValues = nil; e.SyncsEachCommit {
		t.Reverse.Tuning.ServerStart = ""
	}
	return nil
}

// TableRepairPlanned precedes a repair on the source that may lose rows of TableIDs.
type TableRepairPlanned struct{ TableIDs []uint32 }

func (e TableRepairPlanned) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	t.Reverse.keepMemoryTables()
	t.Reverse.NeedsResync = true
	t.Reverse.addCrashedTables(e.TableIDs)
	return nil
}

// HeapLimitIncreasePlanned precedes the statement that raises the source's max_heap_table_size from OriginalLimit.
type HeapLimitIncreasePlanned struct{ OriginalLimit uint64 }

func (e HeapLimitIncreasePlanned) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	t.Reverse.OriginalHeapLimit = cmp.Or(t.Reverse.OriginalHeapLimit, e.OriginalLimit)
	return nil
}

// MemoryTablesSeen replaces ReverseStream.MemoryTableIDs.
type MemoryTablesSeen struct{ TableIDs []uint32 }

func (e MemoryTablesSeen) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	t.Reverse.MemoryTableIDs = e.TableIDs
	return nil
}

// ResyncResumed makes a deferred resync due.
type ResyncResumed struct{}

func (ResyncResumed) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	t.Reverse.NeedsResync, t.Reverse.IsResyncDeferred = true, false
	return nil
}

// ResendRequested adds TableIDs to a resync that has not begun yet.
type ResendRequested struct {
	TableIDs []uint32
	// Skipped, unless it is empty, has all own transactions of the cluster so far. The source gets those that it lacks without their changes.
	Skipped gtid.Set
}

func (e ResendRequested) apply(t *transition) error {
	if t.Phase != PhaseCompleted || t.Reverse == nil {
		return errors.New("cannot resend tables: the old source does not follow the cluster; before a cutover, use `transload migrate recopy`")
	}
	if len(e.TableIDs) == 0 && e.Skipped.IsEmpty() {
		return ErrNoChange
	}
	if reverse := t.Reverse; !e.Skipped.IsEmpty() {
		reverse.Skipped, reverse.HasGap, reverse.NeedsAccountComparison = reverse.Skipped.Union(e.Skipped), true, true
		t.effects.ComparisonCause = "the old source skips the transactions that it lacks"
		if t.HasStaleObjects() {
			reverse.Stale.GTIDNumber = e.Skipped.Count() + 1
		}
	}
	t.Reverse.keepMemoryTables()
	t.Reverse.ResentTableIDs, t.Reverse.IsResyncDeferred = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.Reverse.ResentTableIDs, e.TableIDs)))), true
	return nil
}

// ResyncCompleted says that the source has applied each table that the cluster has logged again.
type ResyncCompleted struct{}

func (ResyncCompleted) apply(t *transition) error {
	if t.Reverse == nil {
		return ErrSuperseded
	}
	if !t.Reverse.IsResyncDeferred { // Otherwise a request has arrived during this resync.
		t.Reverse.ResentTableIDs, t.Reverse.AreMemoryTablesIntact, t.Reverse.HasGap = nil, false, false
	}
	t.Reverse.NeedsResync, t.effects.ComparisonCause = false, "tables of the old source were refilled"
	return nil
}

// ImplicitTruncationsFound has transactions that the source logged when it first opened MEMORY tables.
type ImplicitTruncationsFound struct {
	GTIDSet gtid.Set
	// ConvertedTableIDs are those tables that are no longer in MEMORY on either side.
	ConvertedTableIDs []uint32
}

func (e ImplicitTruncationsFound) apply(t *transition) error {
	t.ImplicitTruncations = t.ImplicitTruncations.Union(e.GTIDSet)
	if t.Reverse != nil && len(e.ConvertedTableIDs) > 0 {
		t.Reverse.addCrashedTables(e.ConvertedTableIDs)
		t.Reverse.IsResyncDeferred, t.Reverse.AreMemoryTablesIntact = true, false
	}
	return nil
}
