package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotLimitFollowsTheIdleProcessors(t *testing.T) {
	for _, c := range []struct {
		// busyCounts are repeated.
		busyCounts               []int
		processorCount, expected int
	}{
		{[]int{0}, 8, 7}, {[]int{3}, 8, 4}, {[]int{8}, 8, 2}, {[]int{32}, 32, 6}, {[]int{0}, 1, 1}, {[]int{0}, 2, 1},
		// Group commits occupy every processor for a moment.
		{[]int{8, 1, 1, 2}, 8, 4},
	} {
		scheduler := NewScheduler(c.processorCount)
		for index := range 10 * smoothingSliceCount {
			scheduler.slotLimit = computeSlotLimit(scheduler.slotLimit, c.busyCounts[index%len(c.busyCounts)], c.processorCount)
		}
		require.Equal(t, c.expected, scheduler.countSlots(), "%+v", c)
	}
}

func TestHoldersInSystemCallsHideNoOtherWork(t *testing.T) {
	const holderCount, otherCount = 3, 4
	for systemCallCount := range holderCount + 1 {
		require.Equal(t, otherCount, countBusyProcessors(1+holderCount-systemCallCount+otherCount, systemCallCount, holderCount))
	}
	require.Equal(t, otherCount, countBusyProcessors(1+otherCount, 100, holderCount), "waits for the disk occupy no processor")
}

// runStatement simulates work of the given duration, and returns the elapsed time.
func runStatement(ctx context.Context, scheduler *Scheduler, work time.Duration) time.Duration {
	const step = 100 * time.Microsecond
	ctx = scheduler.WithTask(ctx)
	defer EndStatement(ctx)
	start := time.Now()
	for ; work > 0 && Yield(ctx) == nil; work -= step {
		time.Sleep(step)
	}
	return time.Since(start)
}

func TestShorterStatementsGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const longCount, longWork = 20, 100 * time.Millisecond
		scheduler, start := NewScheduler(2), time.Now()
		var group sync.WaitGroup
		for range longCount {
			group.Go(func() { runStatement(t.Context(), scheduler, longWork) })
		}
		time.Sleep(longCount * longWork / 2)
		require.Equal(t, allowance, runStatement(t.Context(), scheduler, allowance))
		require.LessOrEqual(t, runStatement(t.Context(), scheduler, 10*timeSlice), 11*timeSlice)
		group.Wait()
		require.GreaterOrEqual(t, time.Since(start), longCount*(longWork-allowance), "one slot serializes the long statements")
		require.Zero(t, scheduler.usedCount)
	})
}

func TestBlockedAndCancelledStatementsHoldNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(2)
		blockedContext := scheduler.WithTask(t.Context())
		acquireSlot := func() {
			require.NoError(t, Yield(blockedContext))
			time.Sleep(timeSlice)
			require.NoError(t, Yield(blockedContext))
		}
		acquireSlot()
		ctx, cancel := context.WithTimeout(t.Context(), timeSlice)
		defer cancel()
		require.Equal(t, timeSlice, runStatement(ctx, scheduler, time.Hour))
		require.Equal(t, slotTimeout, runStatement(t.Context(), scheduler, allowance+timeSlice))

		acquireSlot()
		ReleaseSlot(blockedContext)
		require.Equal(t, timeSlice, runStatement(t.Context(), scheduler, timeSlice))
		EndStatement(blockedContext)
		require.Zero(t, scheduler.usedCount)
		require.Zero(t, scheduler.GetWaiterCount())
	})
}

func TestStatementsWaitForTheDiskConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const statementCount, readCount, readWait, readWork = 20, 200, time.Millisecond, 20 * time.Microsecond
		scheduler, start := NewScheduler(2), time.Now()
		var group sync.WaitGroup
		for range statementCount {
			group.Go(func() {
				ctx := scheduler.WithTask(t.Context())
				defer EndStatement(ctx)
				for i := 0; i < readCount && Yield(ctx) == nil; i++ {
					time.Sleep(readWait + readWork)
					ExcludeWait(ctx, readWait)
				}
			})
		}
		group.Wait()
		require.Less(t, time.Since(start), 2*readCount*readWait)
	})
}
