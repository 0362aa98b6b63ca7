package lag

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
)

func newSetUpTo(last uint64) (set gtid.Set) {
	set.AddInterval(gtid.Source{UUID: [16]byte{1}}, gtid.Interval{First: 1, Last: last})
	return set
}

// The source's clock is a day ahead of the local one in all tests.
var localStart, sourceStart = time.Unix(1_000_000, 0), time.Unix(1_086_400, 0)

func addSampleAt(window *sampleWindow, offset time.Duration, executedCount, appliedCount uint64, progress stream.Measurement) *Status {
	added := sample{executed: newSetUpTo(executedCount), sourceTime: sourceStart.Add(offset), localTime: localStart.Add(offset), progress: progress}
	window.addSample(added, time.Hour, newSetUpTo(appliedCount))
	return window.getStatus(newSetUpTo(appliedCount), progress, added.localTime)
}

func TestLagOfBacklogComesFromCommitTime(t *testing.T) {
	var window sampleWindow
	addSampleAt(&window, 0, 10_000, 1000, stream.Measurement{IsConnected: true, TransactionCount: 1000, CommitTime: sourceStart.Add(-90 * time.Second)})
	status := addSampleAt(&window, time.Second, 10_100, 2100,
		stream.Measurement{IsConnected: true, TransactionCount: 2100, CommitTime: sourceStart.Add(-79 * time.Second)})
	require.Equal(t, &Status{
		Connected: true, LagSeconds: 80, LagTransactions: 8000, TransactionsPerSecond: 1100, ETASeconds: new(8.0), PurgeMarginSeconds: new(3520.0),
	}, status)
}

func TestLagAfterIdlePeriodIsNotTheIdleTime(t *testing.T) {
	var window sampleWindow
	progress := stream.Measurement{IsConnected: true, TransactionCount: 5, CommitTime: sourceStart.Add(-time.Hour)}
	require.Zero(t, addSampleAt(&window, 0, 5, 5, progress).LagSeconds)
	require.InDelta(t, 0.1, addSampleAt(&window, 100*time.Millisecond, 6, 5, progress).LagSeconds, 1e-9)
}

func TestUnknownLagIsNotCaughtUp(t *testing.T) {
	var window sampleWindow
	status := addSampleAt(&window, 0, 10_000, 1000, stream.Measurement{IsConnected: true})
	require.False(t, status.IsCaughtUp(), "a new leader has applied nothing yet")

	progress := stream.Measurement{IsConnected: true}
	require.True(t, addSampleAt(&window, time.Second, 10_000, 10_000, progress).IsCaughtUp())
	status = window.getStatus(newSetUpTo(10_000), progress, localStart.Add(6*time.Second))
	require.False(t, status.Connected, "the source has not answered for five seconds")
	require.InDelta(t, 5, status.LagSeconds, 1e-9)
}
