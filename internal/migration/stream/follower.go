// Package stream applies a source's binlog to the cluster, exactly once and in commit order.
//
// One connection runs this pipeline:
//
//	read     cuts the stream into groups of transactions, wherever the socket has no more data
//	decode   decodes each group and prefetches its stored rows, all groups in parallel
//	resolve  checks before images, executes cascades and coalesces the changes into batches, in order
//	commit   replicates a few batches at a time; each is one atomic change of rows and GTID set
//
// What the stream computes or infers commits with records that package confirm checks on the source.
//
// A connection starts from the committed GTID set and keeps nothing from an earlier one.
package stream

import (
	"context"
	"errors"
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/base/diskfile"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/confirm"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/mysql/binlog/binlogfile"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/statemachine"
	"github.com/transload/transload/internal/store/storage"
	"github.com/transload/transload/internal/txn"
)

const (
	minimumRetryDelay = 20 * time.Millisecond
	maximumRetryDelay = time.Second
	// maximumRejectionCount bounds the retries of error 1236, which a source also sends for passing causes.
	maximumRejectionCount = 3
)

// Options configure a Follower.
type Options struct {
	Source source.Config
	source.Selection
	// StoresUnencrypted accepts tables that the source encrypts at rest.
	StoresUnencrypted bool
	// Until, if not nil, makes Run return once the committed set contains it.
	Until *gtid.Set
	// Filter is nil unless a load is running.
	Filter    Filter
	Evaluator schemachange.Evaluator
	// MemoryBudget is the node's, in bytes. It sizes the batches.
	MemoryBudget int64
	Progress     *Progress
	Logger       *slog.Logger
	// Locks is nil if the cluster has no clients.
	Locks *txn.Manager
	// Received, if set, may have the next transactions.
	Received *source.TransactionCache
	// Feed, if set, gets everything that the source sends, before it is decoded.
	Feed *source.Feed
	// UnmigratedPrograms may be nil if Selection omits nothing.
	UnmigratedPrograms *UnmigratedPrograms
	// PasswordDefaults is the global policy under which Replay records password changes.
	PasswordDefaults accounts.PasswordDefaults
	// Files, if set, replaces Source in a Replay. GetGlobalVariable returns the backup's settings.
	Files             *binlogfile.Sequence
	GetGlobalVariable func(name string) string
	// RestoredTables, unless it is empty, has the only tables whose rows Replay applies.
	RestoredTables source.TableNames
	// PrepareConnection, if set, gets a session on the source before each request for its binlog. It may commit GTIDs of the source.
	PrepareConnection func(context.Context, *source.Conn) error
	// replay is nil unless Replay runs the Follower.
	replay *binlogfile.Target
	// ambiguousOrderTableIDs has the tables without a key in which Replay has chosen among equal rows. It is nil if replay is.
	ambiguousOrderTableIDs map[uint32]bool
}

// Follower applies the stream during one term of leadership.
type Follower struct {
	// avoidsFiles is Machine.AvoidsSortedRuns at a recent batch. The file of a batch adds a sorted run to every index, whereas
	// batches in the log share the run of one memtable.
	avoidsFiles atomic.Bool

	epoch        *commit.Epoch
	options      Options
	viewRequests chan *viewRequest
	// invalidationRequests come from package confirm.
	invalidationRequests chan invalidationRequest
	stopped              chan struct{}
	timeZones            map[string]*time.Location
	unlockedWrites       unlockedWrites
}

// New returns a Follower. At most one may run at a time.
func New(epoch *commit.Epoch, options Options) *Follower {
	return &Follower{
		epoch: epoch, options: options, viewRequests: make(chan *viewRequest), stopped: make(chan struct{}),
		invalidationRequests: make(chan invalidationRequest), timeZones: map[string]*time.Location{},
	}
}

// Run applies the stream until ctx ends, Options.Until is reached, or something needs an operator:
// the error then has the cause and the remedy, and every earlier transaction is committed.
// It reconnects after other failures.
func (f *Follower) Run(ctx context.Context) error {
	defer close(f.stopped)
	backoff, rejectionCount := poll.Backoff{Minimum: minimumRetryDelay, Maximum: maximumRetryDelay}, 0
	for {
		committedCount := f.options.Progress.transactionCount.Load()
		err := f.runConnection(ctx)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if f.options.Progress.transactionCount.Load() != committedCount {
			backoff.Reset()
			rejectionCount = 0
		}
		switch {
		case errors.Is(err, source.ErrEndOfReceived):
			continue
		case errors.Is(err, errStripingFailed):
			f.options.Logger.Warn("the stream continues on one connection", "cause", err)
			f.options.Source.StreamConnectionCount = 1
			continue
		case isRejection(err):
			rejectionCount++
		}
		if !IsTransient(err) && (!isRejection(err) || rejectionCount > maximumRejectionCount) {
			if isRejection(err) && f.options.replay == nil {
				// This error has the remedy.
				if cause := CheckGTIDSet(ctx, f.options.Source, f.epoch.Machine().State().SourceGTIDSet()); errors.Is(cause, ErrPurged) {
					return cause
				}
			}
			return err
		}
		f.options.Logger.Warn("stream interrupted; reconnecting", "error", err, "delay", backoff.Delay())
		f.options.Progress.setRetryError(err)
		if err := backoff.Wait(ctx); err != nil {
			return err
		}
	}
}

// IsTransient reports whether an operation on the source or the log may succeed if it is repeated.
// A condition fails when a concurrent commit came first.
func IsTransient(err error) bool {
	return source.IsTransient(err) || errors.Is(err, commit.ErrNotCommitted) || errors.Is(err, commit.ErrOutcomeUnknown) ||
		errors.Is(err, commit.ErrNotLeader) || errors.Is(err, commit.ErrNoQuorum) || errors.Is(err, statemachine.ErrConditionFailed) ||
		diskfile.IsResourceShortage(err) || storage.IsCorruption(err) // The next attempt writes its temporary files again.
}

func (f *Follower) openStream(streamContext context.Context, server serverProcess, gtidSet gtid.Set) (transactionStream, error) {
	if received := f.options.Received.Take(gtidSet); received != nil {
		return received, nil
	}
	if f.options.Files != nil {
		return openFileStream(streamContext, f.options.Files, f.options.Until.Subtract(gtidSet)), nil
	}
	required := gtidSet
	if f.options.replay != nil { // A discard removes the source's transactions from the original cluster's set.
		required = gtidSet.Intersect(*f.options.Until)
	}
	// A replay may end before the transactions that the binlog lacks; see planReplay.
	if err := server.checkGTIDSet(streamContext, f.options.Source, required); err != nil && (f.options.replay == nil || !errors.Is(err, ErrPurged)) {
		return nil, err
	}
	return openAdaptiveStream(streamContext, &f.options, server, gtidSet)
}

// serverProcess identifies the source of one connection. startTime is in Unix seconds, or 0 if it is unknown.
type serverProcess struct {
	uuid             string
	startTime        int64
	isMySQL          bool
	lacksCommitTimes bool
	// isCluster means that the binlog is a cluster's own, to which no rule for a fault of MySQL applies.
	isCluster bool
	// zoneChangeTime is systemZone.ChangeTime. Only inspectServer sets it.
	zoneChangeTime int64
}

func readServerProcess(ctx context.Context, conn *source.Conn) (server serverProcess, err error) {
	server.isMySQL, server.isCluster = conn.Profile().HasReplication, conn.Profile().IsCluster
	server.lacksCommitTimes = conn.Profile().LacksCommitTimes
	if server.uuid, err = conn.ReadVariable(ctx, "server_uuid"); err != nil || !server.isMySQL {
		return server, err
	}
	start, err := conn.ReadServerStart(ctx)
	if source.IsTransient(err) {
		return server, err
	}
	server.startTime, _ = strconv.ParseInt(start, 10, 64)
	return server, nil
}

// inspectServer fails if the server that the source's address leads to has reused GTIDs of position after a reset of its binlog.
func (f *Follower) inspectServer(ctx context.Context, gtidSet gtid.Set) (server serverProcess, err error) {
	if f.options.Files != nil {
		return serverProcess{uuid: f.options.Files.Source.String(), isCluster: true}, nil
	}
	conn, err := source.Connect(ctx, f.options.Source)
	if err != nil {
		return server, err
	}
	defer conn.Close()
	if f.options.PrepareConnection != nil {
		if err := f.options.PrepareConnection(ctx, conn); err != nil {
			return server, err
		}
	}
	if server, err = readServerProcess(ctx, conn); err != nil || !server.isMySQL {
		return server, err
	}
	if server.zoneChangeTime, err = f.recordSystemZone(ctx, conn, server.startTime); err != nil {
		return server, err
	}
	return server, f.checkBinlogReset(ctx, conn, server.uuid, gtidSet)
}

func (f *Follower) runConnection(ctx context.Context) error {
	// Batches of an earlier connection may still be in flight.
	if err := f.epoch.Barrier(ctx); err != nil {
		return err
	}
	gtidSet := f.epoch.Machine().State().SourceGTIDSet()
	if f.options.Until != nil && gtidSet.ContainsSet(*f.options.Until) {
		return nil
	}
	monitoredUUID := f.options.Progress.sourceUUID.Load()
	server, err := f.inspectServer(ctx, gtidSet)
	if err != nil {
		return f.applyRelayLog(ctx, err)
	}
	gtidSet = f.epoch.Machine().State().SourceGTIDSet() // PrepareConnection may have added to it.
	f.options.Progress.streamUUID.Store(&server.uuid)
	clear(f.timeZones) // Another process may have other zones.
	streamContext, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := f.openStream(streamContext, server, gtidSet)
	if err != nil {
		return err
	}
	defer stream.Close()
	// The check follows the request, so that it also covers a restore between the two.
	if err := f.checkBinlogEnd(ctx, server); err != nil {
		return err
	}
	if err := f.discardForeignRelayLog(ctx, server); err != nil {
		return err
	}

	resolver := newResolver(f, gtidSet)
	resolver.server, resolver.monitoredUUID, resolver.connectionContext = server, monitoredUUID, streamContext
	queue, stopRelayWriter := f.startRelayWriter(ctx, server, stream.ServerVersion())
	defer stopRelayWriter()
	return resolver.resolveStream(ctx, stream, queue, cancel)
}

// resolveStream runs the pipeline. cancel ends r.connectionContext.
func (r *resolver) resolveStream(ctx context.Context, stream transactionStream, queue *relayQueue, cancel context.CancelFunc) error {
	r.serverVersion = stream.ServerVersion()
	if r.server.isMySQL && r.options.replay == nil {
		r.rows.serverStartTime = r.server.startTime
		r.rows.unconfirmed, r.rows.unlockedWrites = confirm.NewRecorder(r.epoch.State()), &r.unlockedWrites
		r.rows.spool.requireConfirmations()
	}
	defer r.startConfirmations(ctx)()
	reader := startGroupReader(r.connectionContext, stream, r.Follower, r.server, &r.prefetchVersion, queue)
	defer func() {
		cancel()
		reader.wait()
		r.options.Progress.isConnected.Store(false)
	}()
	return r.run(ctx, reader)
}
