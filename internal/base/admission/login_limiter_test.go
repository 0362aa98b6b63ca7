package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func isNeverTrue() bool { return false }

func TestLoginsOfLaterStagesAndThenNewerOnesGoFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLoginLimiter(1)
		require.NoError(t, limiter.AcquireSlot(t.Context(), StageGreeting, isNeverTrue))
		var order []int
		for index, stage := range append([]LoginStage{StageCompletion, StageResponse}, make([]LoginStage, 10)...) {
			go func() {
				assert.NoError(t, limiter.AcquireSlot(t.Context(), stage, isNeverTrue))
				order = append(order, index)
				limiter.ReleaseSlot()
			}()
			synctest.Wait()
		}
		limiter.ReleaseSlot()
		synctest.Wait()
		require.Equal(t, []int{0, 1, 11, 10, 9, 8, 7, 6, 5, 2, 4, 3}, order)
	})
}

func TestCanceledLoginPassesItsSlotOn(t *testing.T) {
	limiter := NewLoginLimiter(1)
	for range 1000 {
		require.NoError(t, limiter.AcquireSlot(t.Context(), StageGreeting, isNeverTrue))
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		group.Go(func() {
			if limiter.AcquireSlot(ctx, StageGreeting, isNeverTrue) == nil {
				limiter.ReleaseSlot()
			}
		})
		group.Go(cancel)
		group.Go(limiter.ReleaseSlot)
		group.Wait()
		require.Equal(t, 1, limiter.freeCount)
	}
}

// The clients offer ten times the logins that the slot can serve, and leave after a second.
func TestLoginStormWastesLittleWorkOnClientsThatLeave(t *testing.T) {
	const stageCost, arrivalInterval, clientTimeout, duration = time.Millisecond, 300 * time.Microsecond, time.Second, 5 * time.Second
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLoginLimiter(1)
		var clients sync.WaitGroup
		var stageCount, loginCount atomic.Int64
		for range duration / arrivalInterval {
			time.Sleep(arrivalInterval)
			deadline := time.Now().Add(clientTimeout)
			clients.Go(func() {
				for stage := StageGreeting; stage <= StageCompletion; stage++ {
					if limiter.AcquireSlot(t.Context(), stage, func() bool { return time.Now().After(deadline) }) != nil {
						return
					}
					stageCount.Add(1)
					time.Sleep(stageCost)
					limiter.ReleaseSlot()
					time.Sleep(10 * time.Millisecond) // The round trip.
				}
				if time.Now().Before(deadline) {
					loginCount.Add(1)
				}
			})
		}
		require.Less(t, limiter.GetWaiterCount(), int((clientTimeout+disconnectPollInterval)/arrivalInterval))
		clients.Wait()
		require.GreaterOrEqual(t, stageCount.Load(), int64(duration/stageCost))
		require.Greater(t, 3*loginCount.Load(), stageCount.Load()*85/100)
	})
}
