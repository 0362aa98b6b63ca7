package migration

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	sampleInterval = 100 * time.Millisecond
	// maxSampleCount makes rates cover about three seconds.
	maxSampleCount = 30
	// maxSampleAge is the age above which the last sample no longer stands for the present.
	maxSampleAge = time.Second
	// sampleTimeout replaces a connection on which the source does not answer.
	sampleTimeout = 10 * time.Second
	// backlogReadInterval is the number of samples after which a backlog of unknown age is looked up in the source's binlog.
	backlogReadInterval = 10
)

// sample is what the source had executed at one time, and how far the stream was then.
type sample struct {
	executed gtid.Set
	// sourceTime is by the source's clock, as commit times are, so clock skew does not affect the lag.
	sourceTime, localTime time.Time
	progress              stream.Measurement
}

// lagMonitor derives lag and rates from recent samples.
type lagMonitor struct {
	mutex sync.Mutex
	// samples is in time order.
	samples   []sample
	retention time.Duration
	// completeTime is the latest source time known up to which every transaction is applied.
	completeTime time.Time
	// hasLostAccess is set if the source has rejected a login after the last sample, while the stream was not connected.
	hasLostAccess atomic.Bool
}

func (c *leaderController) monitorLag(ctx context.Context, current state.Record) error {
	if c.machine.State().AccessPolicy.Mode == logentry.AccessLoading {
		c.streamProgress.ResetKnownGTIDSet()
	}
	defer c.startRecordingMissingGTIDs(ctx)()
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		c.recordLoginFailure(err)
		return err
	}
	defer conn.Close()
	serverUUID, err := c.identifyMonitoredServer(ctx, conn, current.Source.Address)
	if err != nil {
		return err
	}
	c.streamProgress.SetSourceUUID(serverUUID)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	address := &source.AddressMonitor{Config: current.Source, ServerUUID: serverUUID, OnChange: cancel, Connections: c.probeConnections}
	c.sourceAddress.Store(address)
	monitor := &lagMonitor{}
	for count := 0; ; count++ {
		if err := c.takeSample(ctx, conn, monitor, count%maxSampleCount == 0); err != nil {
			return err
		}
		// A stream that runs shows the age of its backlog with its first commit.
		if isDue := current.Paused || current.Failure != "" || count > 0; isDue && count%backlogReadInterval == 0 && !monitor.hasCompleteTime() {
			monitor.setCompleteTime(c.readBacklogStart(ctx, current))
		}
		if uuid := c.streamProgress.TakeStreamUUID(); uuid != nil && *uuid != serverUUID {
			return fmt.Errorf("the stream has connected to server %s instead of %s: %w", *uuid, serverUUID, source.ErrRetry)
		}
		c.lagMonitor.Store(monitor)
		if err := cmp.Or(address.Check(ctx, conn), poll.Sleep(ctx, sampleInterval)); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

// readBacklogStart returns the commit time of the oldest transaction that is not applied, or zero if that is unknown.
func (c *leaderController) readBacklogStart(ctx context.Context, current state.Record) time.Time {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	applied := c.machine.State()
	if applied.AccessPolicy.Mode == logentry.AccessLoading && applied.SourceGTIDSet().IsEmpty() {
		return time.Time{} // The load has no position yet.
	}
	backlog, err := source.OpenBinlogStream(ctx, current.Source, applied.SourceGTIDSet())
	if err != nil {
		return time.Time{}
	}
	defer backlog.Close()
	for {
		switch transaction, err := backlog.Next(); {
		case source.GetErrorNumber(err) == sqlerror.BinlogReadFailed:
			return current.StartedAt // The transaction is purged.
		case err != nil:
			return time.Time{}
		case transaction.Kind != binlog.KindHeartbeat:
			return transaction.CommitTime
		}
	}
}

func (m *lagMonitor) hasCompleteTime() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.completeTime.IsZero()
}

func (m *lagMonitor) getLastSampleTime() time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.samples[len(m.samples)-1].localTime
}

func (m *lagMonitor) setCompleteTime(completeTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if completeTime.After(m.completeTime) {
		m.completeTime = completeTime
	}
}

func (c *leaderController) takeSample(ctx context.Context, conn *source.Conn, monitor *lagMonitor, readsRetention bool) error {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	retention := monitor.retention
	if readsRetention {
		var err error
		if retention, err = conn.ReadRetention(ctx); err != nil {
			return err
		}
	}
	taken := sample{localTime: time.Now(), progress: c.streamProgress.Measure()}
	row, err := conn.QueryRow(ctx, "SELECT "+conn.Profile().FormatVariable("gtid_executed")+", UNIX_TIMESTAMP(NOW(6))", 2)
	if err != nil {
		return err
	}
	if taken.executed, err = conn.ParseGTIDSet(row[0]); err != nil {
		return err
	}
	seconds, err := strconv.ParseFloat(row[1], 64)
	if err != nil {
		return fmt.Errorf("the source's clock: %w", err)
	}
	taken.sourceTime = time.UnixMicro(int64(seconds * 1e6))
	c.streamProgress.SetSourceGTIDSet(taken.executed)
	monitor.addSample(taken, retention, c.machine.State().SourceGTIDSet())
	return nil
}

func (m *lagMonitor) addSample(added sample, retention time.Duration, applied gtid.Set) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples, m.retention = append(m.samples[max(0, len(m.samples)+1-maxSampleCount):], added), retention
	m.advanceCompleteTime(applied, added.progress)
}

// advanceCompleteTime uses two bounds. The last commit time alone would overstate the lag of a source
// that was idle, and samples alone would say nothing about a backlog older than they are.
func (m *lagMonitor) advanceCompleteTime(applied gtid.Set, progress stream.Measurement) {
	// MySQL 5.7 logs the session's clock, which SET TIMESTAMP can advance.
	if progress.TransactionCount > 0 && progress.CommitTime.After(m.completeTime) && !progress.CommitTime.After(m.samples[len(m.samples)-1].sourceTime) {
		m.completeTime = progress.CommitTime
	}
	for _, candidate := range slices.Backward(m.samples) {
		if candidate.sourceTime.After(m.completeTime) && applied.ContainsSet(candidate.executed) {
			m.completeTime = candidate.sourceTime
		}
	}
}

func (m *lagMonitor) getStatus(applied gtid.Set, progress stream.Measurement, now time.Time) *StreamStatus {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceCompleteTime(applied, progress)
	first, last := m.samples[0], m.samples[len(m.samples)-1]
	sampleAge := now.Sub(last.localTime)
	status := &StreamStatus{
		Connected:       progress.IsConnected && sampleAge < maxSampleAge && !m.completeTime.IsZero(),
		LagTransactions: last.executed.Subtract(applied).Count(),
	}
	completeTime := m.completeTime
	if completeTime.IsZero() {
		completeTime = first.sourceTime
	}
	if status.LagTransactions > 0 || sampleAge >= maxSampleAge {
		status.LagSeconds = max(0, last.sourceTime.Add(sampleAge).Sub(completeTime).Seconds())
	}
	if m.retention > 0 {
		status.PurgeMarginSeconds = new(m.retention.Seconds() - status.LagSeconds)
	}
	if elapsed := now.Sub(first.localTime).Seconds(); elapsed > 0 {
		status.TransactionsPerSecond = float64(progress.TransactionCount-first.progress.TransactionCount) / elapsed
		status.BytesPerSecond = float64(progress.ByteCount-first.progress.ByteCount) / elapsed
		gain := status.TransactionsPerSecond - float64(last.executed.Subtract(first.executed).Count())/elapsed
		if status.Connected && status.LagSeconds < 1 {
			status.ETASeconds = new(0.0)
		} else if gain > 0 {
			status.ETASeconds = new(float64(status.LagTransactions) / gain)
		}
	}
	return status
}
