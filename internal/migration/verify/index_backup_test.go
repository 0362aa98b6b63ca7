package verify

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/offload"
)

const simulatedEntryCount = 1000

// simulatedMembers are the followers 1 and 2. Each reports its own ID as a differing index.
type simulatedMembers struct {
	offload.Members
	entriesPerSecond map[uint64]float64

	mutex      sync.Mutex
	startTimes map[string]time.Time
	// canceledIDs has a member's ID for each check that it has ended early.
	canceledIDs []uint64
}

func (m *simulatedMembers) ListMemberIDs() ([]uint64, uint64) { return []uint64{1, 2}, 3 }

func (m *simulatedMembers) CheckIndexes(ctx context.Context, memberID uint64, request IndexRequest) (IndexResponse, error) {
	m.mutex.Lock()
	if request.IsCanceled {
		m.canceledIDs = append(m.canceledIDs, memberID)
	} else if m.startTimes[request.ID].IsZero() {
		m.startTimes[request.ID] = time.Now()
	}
	startTime := m.startTimes[request.ID]
	m.mutex.Unlock()
	// The assigned member responds first.
	if err := poll.Sleep(ctx, indexPollDuration+time.Duration(memberID)); err != nil {
		return IndexResponse{}, err
	}
	count := int64(m.entriesPerSecond[memberID] * time.Since(startTime).Seconds())
	return IndexResponse{IsFinished: count >= simulatedEntryCount, DifferingIndexes: []string{fmt.Sprint(memberID)}, ScannedCount: count}, nil
}

func TestIndexCheckIsRepeatedOnlyForASlowMember(t *testing.T) {
	for name, test := range map[string]struct {
		assignedRate        float64
		expectedResult      string
		expectedCanceledIDs []uint64
	}{
		"equal": {assignedRate: 40, expectedResult: "1", expectedCanceledIDs: []uint64{2, 2}},
		"slow":  {assignedRate: 10, expectedResult: "2", expectedCanceledIDs: []uint64{1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				members := &simulatedMembers{entriesPerSecond: map[uint64]float64{1: test.assignedRate, 2: 40}, startTimes: map[string]time.Time{}}
				v := &verifier{options: Options{Members: members}}
				comparisons, startTime := []*tableComparison{{table: &catalog.Table{}, estimatedBytes: minimumBackupBytes}}, time.Now()
				round, endRound := context.WithTimeout(t.Context(), 15*time.Second)
				defer endRound()
				require.Error(t, v.delegateIndexChecks(round, comparisons))
				require.NoError(t, v.delegateIndexChecks(t.Context(), comparisons))
				require.WithinDuration(t, startTime.Add(25*time.Second), time.Now(), 2*indexPollDuration)
				require.Equal(t, []string{test.expectedResult}, comparisons[0].DifferingIndexes)
				time.Sleep(time.Minute)
				members.mutex.Lock()
				defer members.mutex.Unlock()
				require.Equal(t, test.expectedCanceledIDs, members.canceledIDs)
			})
		})
	}
}
