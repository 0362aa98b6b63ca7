// Package lag samples the source's GTID set and clock. It derives the stream's lag, and the transactions that a promotion would lose.
package lag

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/identity"
	"github.com/transload/transload/internal/migration/recordstore"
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

// Monitor watches the source during one term of leadership.
type Monitor struct {
	// ProbeConnections passes on the logins of address. Further logins could lock the account, or use up its hourly limit.
	ProbeConnections chan *source.Conn

	store    *recordstore.Store
	progress *stream.Progress
	identity *identity.Tracker
	// window is nil until the first sample, and address until the first login.
	window  atomic.Pointer[sampleWindow]
	address atomic.Pointer[source.AddressMonitor]
}

// New returns a Monitor that has no samples until Run is called.
func New(store *recordstore.Store, progress *stream.Progress, tracker *identity.Tracker) *Monitor {
	return &Monitor{ProbeConnections: make(chan *source.Conn), store: store, progress: progress, identity: tracker}
}

// GetStatus returns nil before the first sample.
func (m *Monitor) GetStatus(applied gtid.Set, progress stream.Measurement) *Status {
	window := m.window.Load()
	if window == nil {
		return nil
	}
	status := window.getStatus(applied, progress, time.Now())
	status.IsLagUnknown = !m.address.Load().IsConfirmed()
	return status
}

// GetLastSampleTime returns zero before the first sample.
func (m *Monitor) GetLastSampleTime() time.Time {
	if window := m.window.Load(); window != nil {
		return window.getLastSampleTime()
	}
	return time.Time{}
}

// HasWatchedSource reports whether the source has been sampled, and has rejected no login since while the stream was not connected.
func (m *Monitor) HasWatchedSource() bool {
	window := m.window.Load()
	return window != nil && !window.hasLostAccess.Load()
}

// ConfirmAddress is source.AddressMonitor.CheckNow.
func (m *Monitor) ConfirmAddress(ctx context.Context) (gtid.Set, error) {
	address := m.address.Load()
	if address == nil {
		return gtid.Set{}, errors.New("the leader has not connected to the source yet")
	}
	return address.CheckNow(ctx)
}

// Run samples the source until ctx ends or the connection fails.
func (m *Monitor) Run(ctx context.Context, current state.Record) error {
	if m.store.Machine.State().AccessPolicy.Mode == logentry.AccessLoading {
		m.progress.ResetKnownGTIDSet()
	}
	defer m.startRecordingMissingGTIDs(ctx)()
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		m.recordLoginFailure(err)
		return err
	}
	defer conn.Close()
	serverUUID, err := m.identity.IdentifyMonitoredServer(ctx, conn, current.Source.Address)
	if err != nil {
		return err
	}
	m.progress.SetSourceUUID(serverUUID)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	address := &source.AddressMonitor{Config: current.Source, ServerUUID: serverUUID, OnChange: cancel, Connections: m.ProbeConnections}
	m.address.Store(address)
	window := &sampleWindow{}
	for count := 0; ; count++ {
		if err := m.takeSample(ctx, conn, window, count%maxSampleCount == 0); err != nil {
			return err
		}
		// A stream that runs shows the age of its backlog with its first commit.
		if isDue := current.Paused || current.Failure != "" || count > 0; isDue && count%backlogReadInterval == 0 && !window.hasCompleteTime() {
			window.setCompleteTime(m.readBacklogStart(ctx, current))
		}
		if uuid := m.progress.TakeStreamUUID(); uuid != nil && *uuid != serverUUID {
			return fmt.Errorf("the stream has connected to server %s instead of %s: %w", *uuid, serverUUID, source.ErrRetry)
		}
		m.window.Store(window)
		if err := cmp.Or(address.Check(ctx, conn), poll.Sleep(ctx, sampleInterval)); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

// readBacklogStart returns the commit time of the oldest transaction that is not applied, or zero if that is unknown.
func (m *Monitor) readBacklogStart(ctx context.Context, current state.Record) time.Time {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	applied := m.store.Machine.State()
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

func (m *Monitor) takeSample(ctx context.Context, conn *source.Conn, window *sampleWindow, readsRetention bool) error {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	retention := window.retention
	if readsRetention {
		var err error
		if retention, err = conn.ReadRetention(ctx); err != nil {
			return err
		}
	}
	taken := sample{localTime: time.Now(), progress: m.progress.Measure()}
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
	m.progress.SetSourceGTIDSet(taken.executed)
	window.addSample(taken, retention, m.store.Machine.State().SourceGTIDSet())
	return nil
}
