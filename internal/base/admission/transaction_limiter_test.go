package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newLimiterWithDelay(schedulingDelay time.Duration) *TransactionLimiter {
	limiter := NewTransactionLimiter(1)
	limiter.measureSchedulingDelay = func() time.Duration { return schedulingDelay }
	return limiter
}

type clientOutcomes struct{ timelyCount, lateCount, rejectedCount atomic.Int64 }

const (
	transactionDuration, runDuration = 100 * time.Millisecond, 20 * time.Second
	// saturatedCapacity is the number of transactions in a run at the lowest limit.
	saturatedCapacity = int64(minTransactionsPerProcessor * runDuration / transactionDuration)
)

// runClients has as many clients as need 3 s at the lowest limit.
func runClients(t *testing.T, limiter *TransactionLimiter, timeout time.Duration) *clientOutcomes {
	var clients sync.WaitGroup
	outcomes, startTime := &clientOutcomes{}, time.Now()
	for index := range 30 * minTransactionsPerProcessor {
		clients.Go(func() {
			for time.Sleep(time.Duration(index) * time.Millisecond); time.Since(startTime) < runDuration; {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				ticket, err := limiter.Acquire(ctx)
				if err == nil {
					time.Sleep(transactionDuration)
					limiter.Release(ticket)
				}
				switch {
				case ctx.Err() != nil:
					outcomes.lateCount.Add(1)
				case err != nil:
					outcomes.rejectedCount.Add(1)
				default:
					outcomes.timelyCount.Add(1)
				}
				cancel()
			}
		})
	}
	clients.Wait()
	time.Sleep(time.Second)
	synctest.Wait()
	require.Zero(t, limiter.countOpen())
	return outcomes
}

func TestSaturatedLimiterRejectsNoClientThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := runClients(t, newLimiterWithDelay(time.Second), time.Hour)
		require.Zero(t, outcomes.rejectedCount.Load())
		require.InEpsilon(t, saturatedCapacity, outcomes.timelyCount.Load(), 0.2)
	})
}

func TestSaturatedLimiterKeepsItsCapacityForClientsWithTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := runClients(t, newLimiterWithDelay(time.Second), time.Second)
		require.InEpsilon(t, saturatedCapacity, outcomes.timelyCount.Load(), 0.1)
		require.Greater(t, outcomes.rejectedCount.Load(), 10*outcomes.lateCount.Load())
	})
}

func TestWaitJustBelowTheClientsTimeoutDoesNotWasteTheCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := runClients(t, newLimiterWithDelay(time.Second), 3*time.Second-transactionDuration/2)
		require.Greater(t, outcomes.timelyCount.Load(), saturatedCapacity*9/10)
	})
}

func TestLimitRisesWhileProcessorsAreIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Greater(t, runClients(t, newLimiterWithDelay(0), time.Hour).timelyCount.Load(), 20*saturatedCapacity)
	})
}

func TestIdleTransactionsDoNotExcludeOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newLimiterWithDelay(time.Second)
		for range 3 * minTransactionsPerProcessor {
			_, err := limiter.Acquire(t.Context())
			require.NoError(t, err)
		}
		time.Sleep(3 * generationDuration)
	})
}

func TestCrashOfAnApplicationDoesNotShortenTheQueueTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timeout queueTimeout
		for range 1000 {
			timeout.recordAbandonment(time.Second)
		}
		require.Equal(t, maxQueueTimeout, timeout.getDuration())
	})
}

// A client that has spent a part of its timeout on a login gives up early. Halving such waits would multiply the rejections.
func TestShortenedWaitsDoNotMultiplyTheRejections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timeout queueTimeout
		for index := range 10 * minSeriesLength {
			time.Sleep(10 * time.Millisecond)
			timeout.recordAbandonment(time.Duration(1+index%10) * 100 * time.Millisecond)
		}
		require.Equal(t, 550*time.Millisecond, timeout.getDuration())
	})
}
