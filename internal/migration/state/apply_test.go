package state

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/store/logentry"
)

func opensAccess(effects Effects) bool {
	return effects.AccessPolicy != nil && effects.AccessPolicy.Mode == logentry.AccessOpen
}

func TestRequestBeginsJoinsOrRefusesAnAttempt(t *testing.T) {
	cutover, rollback, reverse := (*Record).NeedsCutoverAttempt, (*Record).NeedsRollbackAttempt, &ReverseStream{}
	for index, test := range []struct {
		needsAttempt  func(*Record, uint64) (bool, error)
		current       Record
		attemptNumber uint64
		expected      bool
		expectedError string
	}{
		{cutover, Record{Phase: PhaseFollowing}, 1, true, ""},
		{cutover, Record{Phase: PhaseLoading}, 1, false, "phase loading"},
		{cutover, Record{Phase: PhaseFollowing, Paused: true}, 1, false, "is paused"},
		{cutover, Record{Phase: PhaseFollowing, Failure: "purged"}, 1, false, "purged"},
		{cutover, Record{Phase: PhaseCuttingOver, AttemptNumber: 1}, 1, false, ""},
		{cutover, Record{Phase: PhaseUnfencing, AttemptNumber: 1}, 0, false, ""},
		{cutover, Record{Phase: PhaseCompleted, AttemptNumber: 1}, 2, false, ""},
		{cutover, Record{Phase: PhaseFollowing, AttemptNumber: 1, AttemptFailure: "timeout"}, 1, false, ""},
		{cutover, Record{Phase: PhaseFollowing, AttemptNumber: 1, AttemptFailure: "timeout"}, 2, true, ""},
		{cutover, Record{Phase: PhaseRestoringSource, AttemptNumber: 2}, 2, false, "phase restoring_source"},
		{cutover, Record{Phase: PhaseRolledBack, AttemptNumber: 2}, 3, false, "phase rolled_back"},
		{cutover, Record{Phase: PhaseRolledBack, AttemptNumber: 2, FollowsAfterRollback: true}, 1, false, "a rollback has completed"},
		{cutover, Record{Phase: PhaseRolledBack, AttemptNumber: 2, FollowsAfterRollback: true}, 3, true, ""},
		{rollback, Record{Phase: PhaseFollowing}, 1, false, "phase following"},
		{rollback, Record{Phase: PhaseCompleted, AttemptNumber: 1, Reverse: reverse}, 2, true, ""},
		{rollback, Record{Phase: PhaseCompleted, AttemptNumber: 1}, 2, false, "no reverse stream"},
		{rollback, Record{Phase: PhaseCompleted, AttemptNumber: 1, Reverse: &ReverseStream{Failure: "filter"}}, 2, false, "filter"},
		{rollback, Record{Phase: PhaseRollingBack, AttemptNumber: 2, Reverse: reverse}, 2, false, ""},
		{rollback, Record{Phase: PhaseRolledBack, AttemptNumber: 2}, 3, false, ""},
		{rollback, Record{Phase: PhaseCompleted, AttemptNumber: 2, AttemptFailure: "timeout", Reverse: reverse}, 2, false, ""},
		{rollback, Record{Phase: PhaseCompleted, AttemptNumber: 3, Reverse: reverse}, 2, false, "a cutover has completed"},
	} {
		actual, err := test.needsAttempt(&test.current, test.attemptNumber)
		requireErrorText(t, test.expectedError, err, index)
		require.Equal(t, test.expected, actual, "case %d", index)
	}
}

func TestCutoverBeginsOnlyOnTheCheckedRecord(t *testing.T) {
	checked := Record{Phase: PhaseFollowing}
	for index, test := range []struct {
		current       Record
		expectedError string
	}{
		{checked, ""},
		{Record{Phase: PhaseCuttingOver, AttemptNumber: 1}, ErrNoChange.Error()},
		{Record{Phase: PhaseFollowing, RunNumber: 1}, "was resumed"},
		{Record{Phase: PhaseFollowing, Paused: true}, "is paused"},
		{Record{Phase: PhaseAborted}, "phase aborted"},
		{Record{Phase: PhaseCompleted}, "phase completed"},
	} {
		_, _, err := Apply(test.current, Cluster{}, CutoverBegan{})
		requireErrorText(t, test.expectedError, err, index)
	}
}

func TestRollbackMakesAtMostOneSideWritable(t *testing.T) {
	for index, test := range []struct {
		mode           logentry.AccessMode
		reverseFailure string
		drainFailure   string
		expectedPhase  Phase
		opensAccess    bool
	}{
		{logentry.AccessOpen, "", "", PhaseRestoringSource, false},
		{logentry.AccessOpen, "filter", "", PhaseCompleted, true},
		{logentry.AccessOpen, "", "timeout", PhaseCompleted, true},
		{logentry.AccessReadOnly, "", "timeout", PhaseCompleted, false},
	} {
		current := Record{Phase: PhaseCompleted, AttemptNumber: 1, Reverse: &ReverseStream{}}
		began := RollbackBegan{CheckedAttemptNumber: 1, ClusterIsReadOnly: test.mode == logentry.AccessReadOnly}
		current, begin, err := Apply(current, Cluster{}, began)
		require.NoError(t, err)
		require.Equal(t, logentry.AccessReadOnly, begin.AccessPolicy.Mode)
		_, _, err = Apply(current, Cluster{}, began)
		require.ErrorIs(t, err, ErrNoChange)
		current.Reverse.Failure = test.reverseFailure
		current, end, err := Apply(current, Cluster{}, RollbackDrainEnded{Failure: test.drainFailure})
		require.NoError(t, err)
		require.Equal(t, test.expectedPhase, current.Phase, "case %d", index)
		require.Equal(t, test.opensAccess, opensAccess(end), "case %d", index)
	}
}

func TestAbortEnablesWritesOnlyWhileTheSourceIsFenced(t *testing.T) {
	for index, test := range []struct {
		phase         Phase
		discards      bool
		expectedPhase Phase
		expectedError string
	}{
		{PhaseNone, false, PhaseNone, "no migration"},
		{PhaseLoading, false, PhaseAborted, ""},
		{PhaseFollowing, true, PhaseAborted, ""},
		{PhaseCuttingOver, false, PhaseUnfencing, ""},
		{PhaseUnfencing, false, PhaseUnfencing, ErrNoChange.Error()},
		{PhaseCompleted, true, PhaseCompleted, "has completed"},
		{PhaseRollingBack, false, PhaseCompleted, ""},
		{PhaseRollingBack, true, PhaseRollingBack, "phase rolling_back"},
		{PhaseRestoringSource, false, PhaseRestoringSource, "migrate promote"},
		{PhaseRolledBack, true, PhaseRolledBack, ErrNoChange.Error()},
	} {
		current, effects, err := Apply(Record{Phase: test.phase, Attempt: &Attempt{}}, Cluster{}, Aborted{WillDiscard: test.discards})
		requireErrorText(t, test.expectedError, err, index)
		require.Equal(t, test.expectedPhase, current.Phase, "case %d", index)
		require.Equal(t, test.phase == PhaseRollingBack && !test.discards, opensAccess(effects), "case %d", index)
	}
}

func TestWritesAreEnabledOnlyAtTheFinalGTIDSet(t *testing.T) {
	const finalText, ownText = "11111111-1111-1111-1111-111111111111:1-9", "22222222-2222-2222-2222-222222222222:1-2"
	final, err := gtid.Parse(finalText)
	require.NoError(t, err)
	executed, err := gtid.Parse(finalText + "," + ownText)
	require.NoError(t, err)
	for index, test := range []struct {
		startsReverseStream bool
		event               CutoverCompleted
		expectedError       string
	}{
		{true, CutoverCompleted{}, ""},
		{false, CutoverCompleted{ReverseStreamError: errors.New("extra table")}, ""},
		{true, CutoverCompleted{ReverseStreamError: errors.New("extra table")}, "extra table"},
		{false, CutoverCompleted{PreparedXIDs: []string{"x1"}}, "XA transaction x1"},
	} {
		test.event.FinalGTIDSet = final
		current := Record{Phase: PhaseCuttingOver, Attempt: &Attempt{StartsReverseStream: test.startsReverseStream}}
		current, effects, err := Apply(current, Cluster{ExecutedGTIDSet: executed, CatalogVersion: 7}, test.event)
		requireErrorText(t, test.expectedError, err, index)
		require.Equal(t, err == nil, opensAccess(effects), "case %d", index)
		require.Equal(t, err == nil, current.Phase == PhaseCompleted, "case %d", index)
		require.Equal(t, err == nil && test.startsReverseStream, current.Reverse != nil, "case %d", index)
		if err == nil {
			require.Equal(t, finalText, effects.RequiredSourceGTIDSet.String())
		}
		if current.Reverse != nil {
			require.Equal(t, ownText, current.Reverse.Skipped.String())
			require.EqualValues(t, 7, *effects.RequiredCatalogVersion)
		}
	}
}

// requireErrorText requires no error if expected is empty.
func requireErrorText(t *testing.T, expected string, actual error, caseIndex int) {
	t.Helper()
	if expected == "" {
		require.NoError(t, actual, "case %d", caseIndex)
	} else {
		require.ErrorContains(t, actual, expected, "case %d", caseIndex)
	}
}
