package migration

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/commit/committest"
	"github.com/transload/transload/internal/store/logentry"
	"github.com/transload/transload/internal/store/statemachine"
)

func TestRestoredClusterLeavesTheSourceAlone(t *testing.T) {
	for phase, expected := range map[Phase]Phase{
		PhaseLoading: PhaseLoading, PhaseFollowing: PhaseFollowing, PhaseCuttingOver: PhaseFollowing, PhaseUnfencing: PhaseFollowing,
		PhaseCompleted: PhaseCompleted, PhaseRollingBack: PhaseRolledBack, PhaseRestoringSource: PhaseRolledBack,
	} {
		node := committest.Start(t)
		epoch := node.WaitForEpoch(t)
		original := state.Record{Version: state.RecordVersion, Phase: phase, RunNumber: 1, AttemptNumber: 1, Attempt: &state.Attempt{}, Reverse: &state.ReverseStream{}}
		var transaction logentry.Transaction
		if original.HasRollbackFence() {
			transaction.AccessPolicy = &logentry.AccessPolicy{Mode: logentry.AccessReadOnly}
		}
		var originalState statemachine.State
		original.ServerUUID = gtid.FormatUUID([16]byte{1})
		require.NoError(t, recordstore.AddRecordToTransaction(&original, &transaction, &originalState))
		require.NoError(t, epoch.Commit(t.Context(), &transaction))

		manager := NewManager(Config{Pipeline: node.Pipeline, Machine: node.Machine, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, newLeaderController(t.Context(), manager, epoch).detachRestoredRecord())
		actual, err := state.Read(node.Machine.State())
		require.NoError(t, err)
		require.Equal(t, expected, actual.Phase)
		require.Equal(t, actual.IsMigrating(), actual.Paused, phase)
		require.Nil(t, actual.Attempt, phase)
		require.Nil(t, actual.Reverse, phase)
	}
}
