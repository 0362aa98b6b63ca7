package migration

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/store/logentry"
)

// requireErrorText requires no error if expected is empty.
func requireErrorText(t *testing.T, expected string, actual error, caseIndex int) {
	t.Helper()
	if expected == "" {
		require.NoError(t, actual, "case %d", caseIndex)
	} else {
		require.ErrorContains(t, actual, expected, "case %d", caseIndex)
	}
}

func opensAccess(transaction *logentry.Transaction) bool {
	return transaction.AccessPolicy != nil && transaction.AccessPolicy.Mode == logentry.AccessOpen
}

func TestRequestBeginsJoinsOrRefusesAnAttempt(t *testing.T) {
	cutover, rollback, reverse := (*record).needsCutoverAttempt, (*record).needsRollbackAttempt, &reverseStream{}
	for index, test := range []struct {
		needsAttempt  func(*record, uint64) (bool, error)
		current       record
		attemptNumber uint64
		expected      bool
		expectedError string
	}{
		{cutover, record{Phase: PhaseFollowing}, 1, true, ""},
		{cutover, record{Phase: PhaseLoading}, 1, false, "phase loading"},
		{cutover, record{Phase: PhaseFollowing, Paused: true}, 1, false, "is paused"},
		{cutover, record{Phase: PhaseFollowing, Failure: "purged"}, 1, false, "purged"},
		{cutover, record{Phase: PhaseCuttingOver, AttemptNumber: 1}, 1, false, ""},
		{cutover, record{Phase: PhaseUnfencing, AttemptNumber: 1}, 0, false, ""},
		{cutover, record{Phase: PhaseCompleted, AttemptNumber: 1}, 2, false, ""},
		{cutover, record{Phase: PhaseFollowing, AttemptNumber: 1, AttemptFailure: "timeout"}, 1, false, ""},
		{cutover, record{Phase: PhaseFollowing, AttemptNumber: 1, AttemptFailure: "timeout"}, 2, true, ""},
		{cutover, record{Phase: PhaseRestoringSource, AttemptNumber: 2}, 2, false, "phase restoring_source"},
		{cutover, record{Phase: PhaseRolledBack, AttemptNumber: 2}, 3, false, "phase rolled_back"},
		{cutover, record{Phase: PhaseRolledBack, AttemptNumber: 2, FollowsAfterRollback: true}, 1, false, "a rollback has completed"},
		{cutover, record{Phase: PhaseRolledBack, AttemptNumber: 2, FollowsAfterRollback: true}, 3, true, ""},
		{rollback, record{Phase: PhaseFollowing}, 1, false, "phase following"},
		{rollback, record{Phase: PhaseCompleted, AttemptNumber: 1, Reverse: reverse}, 2, true, ""},
		{rollback, record{Phase: PhaseCompleted, AttemptNumber: 1}, 2, false, "no reverse stream"},
		{rollback, record{Phase: PhaseCompleted, AttemptNumber: 1, Reverse: &reverseStream{Failure: "filter"}}, 2, false, "filter"},
		{rollback, record{Phase: PhaseRollingBack, AttemptNumber: 2, Reverse: reverse}, 2, false, ""},
		{rollback, record{Phase: PhaseRolledBack, AttemptNumber: 2}, 3, false, ""},
		{rollback, record{Phase: PhaseCompleted, AttemptNumber: 2, AttemptFailure: "timeout", Reverse: reverse}, 2, false, ""},
		{rollback, record{Phase: PhaseCompleted, AttemptNumber: 3, Reverse: reverse}, 2, false, "a cutover has completed"},
	} {
		actual, err := test.needsAttempt(&test.current, test.attemptNumber)
		requireErrorText(t, test.expectedError, err, index)
		require.Equal(t, test.expected, actual, "case %d", index)
	}
}

func TestCutoverBeginsOnlyOnTheCheckedRecord(t *testing.T) {
	checked := record{Phase: PhaseFollowing}
	for index, test := range []struct {
		current       record
		expectedError string
	}{
		{checked, ""},
		{record{Phase: PhaseCuttingOver, AttemptNumber: 1}, errNoChange.Error()},
		{record{Phase: PhaseFollowing, RunNumber: 1}, "was resumed"},
		{record{Phase: PhaseFollowing, Paused: true}, "is paused"},
		{record{Phase: PhaseAborted}, "phase aborted"},
		{record{Phase: PhaseCompleted}, "phase completed"},
	} {
		requireErrorText(t, test.expectedError, test.current.checkCutoverMayBegin(&checked), index)
	}
}

func TestRollbackMakesAtMostOneSideWritable(t *testing.T) {
	for index, test := range []struct {
		mode           logentry.AccessMode
		reverseFailure string
		drainError     error
		expectedPhase  Phase
		opensAccess    bool
	}{
		{logentry.AccessOpen, "", nil, PhaseRestoringSource, false},
		{logentry.AccessOpen, "filter", nil, PhaseCompleted, true},
		{logentry.AccessOpen, "", errors.New("timeout"), PhaseCompleted, true},
		{logentry.AccessReadOnly, "", errors.New("timeout"), PhaseCompleted, false},
	} {
		current := record{Phase: PhaseCompleted, AttemptNumber: 1, Reverse: &reverseStream{}}
		var begin, end logentry.Transaction
		require.NoError(t, beginRollbackAttempt(&current, &begin, 1, time.Second, test.mode))
		require.Equal(t, logentry.AccessReadOnly, begin.AccessPolicy.Mode)
		require.ErrorIs(t, beginRollbackAttempt(&current, &end, 1, time.Second, logentry.AccessReadOnly), errNoChange)
		current.Reverse.Failure = test.reverseFailure
		endRollbackDrain(&current, &end, test.drainError)
		require.Equal(t, test.expectedPhase, current.Phase, "case %d", index)
		require.Equal(t, test.opensAccess, opensAccess(&end), "case %d", index)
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
		{PhaseUnfencing, false, PhaseUnfencing, errNoChange.Error()},
		{PhaseCompleted, true, PhaseCompleted, "has completed"},
		{PhaseRollingBack, false, PhaseCompleted, ""},
		{PhaseRollingBack, true, PhaseRollingBack, "phase rolling_back"},
		{PhaseRestoringSource, false, PhaseRestoringSource, "migrate promote"},
		{PhaseRolledBack, true, PhaseRolledBack, errNoChange.Error()},
	} {
		current := record{Phase: test.phase, Attempt: &attempt{}}
		var transaction logentry.Transaction
		requireErrorText(t, test.expectedError, applyAbortRequest(&current, &transaction, test.discards), index)
		require.Equal(t, test.expectedPhase, current.Phase, "case %d", index)
		require.Equal(t, test.phase == PhaseRollingBack && !test.discards, opensAccess(&transaction), "case %d", index)
	}
}

func TestProxyRouteFollowsThePhase(t *testing.T) {
	for phase, expected := range map[Phase]proxy.Route{
		PhaseFollowing:       {Side: proxy.Source},
		PhaseAborted:         {Side: proxy.Source},
		PhaseCuttingOver:     {Side: proxy.Source, IsHeld: true},
		PhaseUnfencing:       {Side: proxy.Source, IsHeld: true},
		PhaseCompleted:       {Side: proxy.Cluster},
		PhaseRollingBack:     {Side: proxy.Cluster, IsHeld: true},
		PhaseRestoringSource: {Side: proxy.Source, IsHeld: true},
		PhaseRolledBack:      {Side: proxy.Source},
	} {
		actual := (&record{Phase: phase, Proxy: &proxySettings{}}).getProxyRoute()
		require.Equal(t, expected, proxy.Route{Side: actual.Side, IsHeld: actual.IsHeld}, phase)
	}
}

func TestCutoverWaitsForALowLag(t *testing.T) {
	newStatus := func(lagSeconds float64) Status {
		return Status{IsFollowing: true, Stream: &StreamStatus{Connected: true, LagSeconds: lagSeconds}}
	}
	for index, test := range []struct {
		status        Status
		waitTime      time.Duration
		expectedError string
	}{
		{newStatus(0.1), 0, ""},
		{newStatus(0.5), 0, "the lag is 0.5 s"},
		{newStatus(0.5), time.Minute, ""},
		{newStatus(3), time.Minute, "the lag is 3.0 s"},
		{Status{IsFollowing: true, RetryError: "refused"}, 0, "not connected. refused"},
		{Status{IsFollowing: true, IsRecopying: true}, 0, "being copied again"},
		{Status{IsFollowing: true, Failure: "purged"}, 0, ""},
		{Status{Phase: PhaseCuttingOver}, 0, ""},
	} {
		requireErrorText(t, test.expectedError, checkLag(test.status, test.waitTime), index)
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
		cluster             drainedCluster
		expectedError       string
	}{
		{true, drainedCluster{executed: executed, catalogVersion: 7}, ""},
		{false, drainedCluster{reverseStreamError: errors.New("extra table")}, ""},
		{true, drainedCluster{reverseStreamError: errors.New("extra table")}, "extra table"},
		{false, drainedCluster{preparedXIDs: []string{"x1"}}, "XA transaction x1"},
	} {
		current, transaction := record{Phase: PhaseCuttingOver, Attempt: &attempt{StartsReverseStream: test.startsReverseStream}}, logentry.Transaction{}
		err := enableWrites(&current, &transaction, test.cluster, final, "password")
		requireErrorText(t, test.expectedError, err, index)
		require.Equal(t, err == nil, opensAccess(&transaction), "case %d", index)
		require.Equal(t, err == nil, current.Phase == PhaseCompleted, "case %d", index)
		require.Equal(t, err == nil && test.startsReverseStream, current.Reverse != nil, "case %d", index)
		if err == nil {
			require.Equal(t, finalText, transaction.Conditions.SourceGTIDs.String())
		}
		if current.Reverse != nil {
			require.Equal(t, ownText, current.Reverse.Skipped.String())
			require.EqualValues(t, 7, *transaction.Conditions.CatalogVersion)
		}
	}
}
