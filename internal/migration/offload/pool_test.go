package offload

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/base/poll"
)

// simulatedMembers has a follower for each of latencies. One with the latency zero refuses connections.
type simulatedMembers struct {
	ctx                   context.Context
	latencies             []time.Duration
	dialCounts, callCount [4]atomic.Int64
}

func (m *simulatedMembers) ListMemberIDs() (followerIDs []uint64, ownID uint64) {
	for index := range m.latencies {
		followerIDs = append(followerIDs, uint64(index))
	}
	return followerIDs, 9
}

func (m *simulatedMembers) DialWorker(_ context.Context, id uint64) (net.Conn, error) {
	if m.dialCounts[id].Add(1); m.latencies[id] == 0 {
		return nil, errors.New("connection refused")
	}
	client, server := net.Pipe()
	go Serve(m.ctx, server, func(dst, payload []byte) ([]byte, error) {
		if m.callCount[id].Add(1); string(payload) == "invalid" {
			return nil, errors.New("invalid request")
		}
		return append(dst, payload...), poll.Sleep(m.ctx, m.latencies[id])
	})
	return client, nil
}

func (m *simulatedMembers) RequestFasterLeader() {}

func TestWorkMovesFromSlowAndDeadMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fast, slow, stopped, dead = 0, 1, 2, 3
		members := &simulatedMembers{ctx: t.Context(), latencies: []time.Duration{fast: 5 * time.Millisecond, slow: 20 * time.Millisecond, stopped: time.Hour, dead: 0}}
		pool := NewPool(t.Context(), members)
		defer pool.Close()
		var callers sync.WaitGroup
		var returnedCount atomic.Int64
		endTime := time.Now().Add(10 * time.Second)
		for caller := range byte(8) {
			callers.Go(func() {
				for startTime := time.Now(); startTime.Before(endTime); startTime = time.Now() {
					response := <-pool.Start(append(NewRequest(1), caller))
					assert.LessOrEqual(t, time.Since(startTime), callTimeout)
					if response == nil {
						returnedCount.Add(1)
						time.Sleep(5 * time.Millisecond)
					} else {
						assert.Equal(t, []byte{caller}, response)
					}
				}
			})
		}
		callers.Wait()
		assert.Greater(t, members.callCount[fast].Load(), 10*members.callCount[slow].Load())
		assert.Greater(t, members.callCount[slow].Load(), int64(100))
		assert.LessOrEqual(t, members.dialCounts[fast].Load(), int64(maximumCallCount))
		// The suspensions are 1, 2, 4 and 8 s.
		assert.EqualValues(t, 4, members.callCount[stopped].Load())
		assert.EqualValues(t, 4, members.dialCounts[dead].Load())
		assert.Less(t, returnedCount.Load(), int64(20))
	})
}

func TestRefusedRequestReturnsToTheCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(t.Context(), &simulatedMembers{ctx: t.Context(), latencies: []time.Duration{time.Millisecond}})
		defer pool.Close()
		require.Nil(t, <-pool.Start(append(NewRequest(0), "invalid"...)))
		require.Equal(t, []byte("valid"), <-pool.Start(append(NewRequest(0), "valid"...)))
	})
}

func TestLateTimersShowPressure(t *testing.T) {
	var p pressure
	now := time.Now()
	addSamples := func(duration, delay time.Duration) {
		for endTime := now.Add(duration); now.Before(endTime); {
			now = now.Add(pressureSampleInterval + delay)
			p.addSample(now, delay)
		}
	}
	addSamples(time.Second, time.Millisecond)
	require.False(t, p.isBusy(now))
	addSamples(2*pressureWindow, 5*time.Millisecond)
	require.True(t, p.isBusy(now))
	require.False(t, p.isSaturated())
	addSamples(time.Second, 75*time.Millisecond)
	require.True(t, p.isSaturated())
	addSamples(busyDuration+2*pressureWindow, 0)
	require.False(t, p.isBusy(now) || p.isSaturated())
}
