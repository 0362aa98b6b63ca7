package state

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

// applyEvents returns the effects of the last event. No event may modify the record that it gets.
func applyEvents(t *testing.T, current Record, events ...Event) (_ Record, effects Effects) {
	t.Helper()
	for _, event := range events {
		expected, err := json.Marshal(current)
		require.NoError(t, err)
		previous := current
		current, effects, err = Apply(previous, Cluster{AccessMode: logentry.AccessReadOnly}, event)
		require.NoError(t, err, "%T", event)
		actual, err := json.Marshal(previous)
		require.NoError(t, err)
		require.JSONEq(t, string(expected), string(actual), "%T", event)
	}
	return current, effects
}

func newCompletedRecord(t *testing.T, events ...Event) Record {
	t.Helper()
	current, _ := applyEvents(t, Record{Phase: PhaseFollowing, Source: source.Config{Password: "secret"}}, append([]Event{
		CutoverBegan{StartsReverseStream: true}, CutoverCompleted{SourceStart: "100", AccountsDigest: 1}, CutoverReported{},
	}, events...)...)
	return current
}

func TestRestartOfTheOldSourceRequiresWhatItMayHaveLost(t *testing.T) {
	relaxed, unsynced := ExtraWorkersPlanned{map[string]string{"sync_binlog": "1"}}, UnsyncedCommitsDetected{"100"}
	for name, test := range map[string]struct {
		earlier                             []Event
		restart                             SourceRestarted
		needsAccountComparison, needsResync bool
	}{
		"synced commits":                 {[]Event{relaxed}, SourceRestarted{AccountsDigest: 2}, false, false},
		"unchanged accounts":             {[]Event{unsynced}, SourceRestarted{AccountsDigest: 1}, false, false},
		"unsynced account changes":       {[]Event{unsynced}, SourceRestarted{AccountsDigest: 2}, true, false},
		"commits that were synced later": {[]Event{unsynced, relaxed, ExtraWorkersRemoved{true}}, SourceRestarted{AccountsDigest: 2}, false, false},
		"MEMORY table":                   {nil, SourceRestarted{HasMemoryTables: true}, false, true},
		"crashed table":                  {nil, SourceRestarted{CrashedTableIDs: []uint32{7}}, false, true},
		"deferred resync":                {[]Event{ImplicitTruncationsFound{ConvertedTableIDs: []uint32{7}}}, SourceRestarted{}, false, true},
	} {
		test.restart.ServerStart = "200"
		actual, effects := applyEvents(t, newCompletedRecord(t, test.earlier...), test.restart)
		require.NotEmpty(t, effects.ComparisonCause, name)
		require.False(t, actual.HasExtraApplierWorkers(), name)
		require.Equal(t, test.needsAccountComparison, actual.Reverse.NeedsAccountComparison, name)
		require.Equal(t, test.needsResync, actual.NeedsResync(), name)
	}
}

func TestRepeatedFindingIsCommittedOnce(t *testing.T) {
	for _, event := range []Event{
		SourceRestarted{ServerStart: "200"}, ApplierFailed{1}, SkipRulesDetected{"a filter"}, SourceWritesDetected{gtid.NewSet(gtid.GTID{Number: 1})},
	} {
		_, _, err := Apply(newCompletedRecord(t, event), Cluster{}, event)
		require.ErrorIs(t, err, ErrNoChange, "%T", event)
	}
}

func TestFinishRestoresEverySettingBeforeItForgetsThePassword(t *testing.T) {
	finished, effects := applyEvents(t, newCompletedRecord(t), ExtraWorkersPlanned{map[string]string{"sync_binlog": "1"}}, TableRepairPlanned{[]uint32{7}},
		HeapLimitIncreasePlanned{16}, HeapLimitIncreasePlanned{32}, Finished{})
	require.True(t, effects.DropsReverseAccount)
	require.Equal(t, map[string]string{"sync_binlog": "1", ApplierModeVariable: "STRICT", HeapLimitVariable: "16"}, finished.Cleanup.OriginalValues)
	require.NotEmpty(t, finished.Source.Password)
	for _, late := range []Event{
		ReverseStreamConfigured{}, SkipRulesDetected{}, LocalAccountsCorrected{}, UnsyncedCommitsDetected{}, ExtraWorkersPlanned{}, ExtraWorkersRemoved{},
		TableRepairPlanned{}, HeapLimitIncreasePlanned{}, ResyncResumed{}, ResyncCompleted{},
	} {
		_, _, err := Apply(finished, Cluster{}, late)
		require.ErrorIs(t, err, ErrSuperseded, "%T", late)
	}
	cleaned, _ := applyEvents(t, finished, CleanupEnded{})
	require.Empty(t, cleaned.Source.Password)
	require.Zero(t, cleaned.ListTasks())
}

func TestStreamAfterARollbackOmitsOnlyImplicitTruncations(t *testing.T) {
	truncation, write := gtid.NewSet(gtid.GTID{Number: 1}), gtid.NewSet(gtid.GTID{Number: 2})
	_, effects := applyEvents(t, newCompletedRecord(t), ImplicitTruncationsFound{GTIDSet: truncation}, SourceWritesDetected{truncation.Union(write)},
		RollbackBegan{CheckedAttemptNumber: 1}, RollbackDrainEnded{}, UnfencingBegan{}, SourceRestored{}, RollbackCompleted{})
	require.Equal(t, truncation.String(), effects.ResetGTIDSet.String())
	require.NotEmpty(t, effects.ComparisonCause)
}

func TestFenceRecognizesItsEventAfterARepetitionAndARename(t *testing.T) {
	event := source.EventState{Database: "shop", Name: "nightly", CreatedAt: 5, AlteredAt: 10}
	first := EventFencePlanned{Events: []source.EventState{event}, CreationTimes: []int64{5}}
	event.AlteredAt = 20
	current := newCompletedRecord(t, first, EventFencePlanned{Events: []source.EventState{event}})
	require.EqualValues(t, 10, current.Fence.DisabledEvents[event.QualifiedName()])
	event.Name, event.Status = "renamed", catalog.EventDisabledOnReplica
	require.True(t, current.Fence.HasDisabled(event))
	event.Status = catalog.EventDisabled
	require.False(t, current.Fence.HasDisabled(event), "an operator has disabled it")
}
