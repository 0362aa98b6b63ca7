// Package load copies a live source into the cluster.
//
// Invariant: the copied key ranges equal the source's rows at the load position, which is the stored
// upstream GTID set. The load runs in rounds. Each round opens a snapshot and reads more ranges until the snapshot is
// lost or old. Meanwhile the stream advances the copied ranges to exactly that snapshot's set, and only then do the new ranges
// commit. So a load resumes after any failure, and the source need only keep the binlog of two rounds.
package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/transload/transload/internal/base/failpoint"
	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/base/scale"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/offload"
	"github.com/transload/transload/internal/migration/scan"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/stream"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/schemachange"
	"github.com/transload/transload/internal/store/commit"
	"github.com/transload/transload/internal/store/logentry"
)

const (
	// maximumSnapshotAge bounds the undo log that a snapshot makes the source keep, and the lag at the end of the load.
	maximumSnapshotAge = 20 * time.Second
	// roundsPerRetention leaves most of the retention window for catching up and for failures.
	roundsPerRetention = 4
	minimumRetryDelay  = 50 * time.Millisecond
	maximumRetryDelay  = 5 * time.Second
)

// Options configures Run. Source, CatchUp, CheckTable and Logger are required.
type Options struct {
	Source source.Config
	// Replica, if set, supplies the definitions and rows of the first load. It may lag or stand still.
	Replica *source.Config
	// Selection must have the databases of the gate.
	source.Selection
	// DumpPath names a dump to load before anything is read from the source.
	DumpPath string
	// Throttle grants bytes read from the source. Its limit may change at any time. Nil is unlimited.
	Throttle *rate.Limiter
	// CatchUp applies the stream, restricted by filter, and returns once the committed set contains until.
	CatchUp func(ctx context.Context, until gtid.Set, filter stream.Filter) error
	// CheckSource, if set, precedes each attempt, and fails if the source's history is no longer that of the load position.
	CheckSource func(context.Context) error
	// CheckPrivileges, if set, returns what hides objects of database from the account, or "". A copy would take them for dropped.
	CheckPrivileges func(ctx context.Context, conn *source.Conn, database string) (string, error)
	// CheckTable returns what keeps table, which replaces an invalid one, from being copied, or "".
	CheckTable func(ctx context.Context, conn *source.Conn, table *catalog.Table, summary source.TableSummary) (string, error)
	// Evaluator and Members are those of scan.Options.
	Evaluator schemachange.Evaluator
	Members   offload.Members
	// Received, if set, gets the transactions that a snapshot has received, for CatchUp and for the stream after Run.
	Received *source.TransactionCache
	// ReadCounts, if set, is kept current for ReadProgress.
	ReadCounts *ReadCounts
	// ReportRetry, if set, receives each error that is retried, and nil when the load runs again.
	ReportRetry func(error)
	Logger      *slog.Logger

	// Zero selects the default for each of the following.
	ConnectionCount int
	SnapshotAge     time.Duration
	RangeQueryBytes int64
	// StallTimeout is how long DDL on the source may prevent progress before the load stops.
	StallTimeout time.Duration
}

type loader struct {
	epoch     *commit.Epoch
	options   Options
	startTime time.Time
	memory    queueMemory
	// waitsForStream makes the next attempt plan its jobs at its first snapshot's set, so that earlier DDL cannot outdate them.
	waitsForStream bool
	// hasCopiedRange is set once the current attempt has extended the copied ranges.
	hasCopiedRange atomic.Bool
	stalls         stallDetector
	// redefinedObjects were changed by DDL while an earlier round read the definitions.
	redefinedObjects map[ddl.Name]bool
	// schemaAttemptCount is the number of readings of all definitions that DDL has invalidated.
	schemaAttemptCount int
	// overlappingIndexIDs has the primary index of each table whose resumed read has returned a row of its prefix.
	overlappingIndexIDs sync.Map
	// retention is the source's at the start of the current attempt, or zero if it never purges.
	retention time.Duration
	// computesIndexedColumns is the profile.Features field of the current attempt's server.
	computesIndexedColumns bool
	// spooledTableIDs are the tables that a round could not copy before its timeout. spool is nil unless they are being copied.
	spooledTableIDs map[uint32]bool
	spool           *stream.Spool
}

// Run starts or resumes the load, and returns nil once the tables are published, which changes the
// gate from Loading to Following. It retries failures of the source that may pass. Any other error
// comes from the log or needs an operator; calling Run again is always safe.
func Run(ctx context.Context, epoch *commit.Epoch, options Options) error {
	if options.ConnectionCount == 0 {
		options.ConnectionCount = scan.GetDefaultConnectionCount()
	}
	options.ReadCounts = cmp.Or(options.ReadCounts, &ReadCounts{})
	if options.CheckSource == nil {
		options.CheckSource = func(context.Context) error { return nil }
	}
	if options.ReportRetry == nil {
		options.ReportRetry = func(error) {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(epoch.Context(), func() { cancel(commit.ErrNotLeader) })()
	l := &loader{
		epoch: epoch, options: options, redefinedObjects: map[ddl.Name]bool{}, startTime: time.Now(), memory: newQueueMemory(),
		spooledTableIDs: map[uint32]bool{},
		stalls:          stallDetector{timeout: cmp.Or(options.StallTimeout, defaultStallTimeout), tables: map[string]tableRestarts{}},
	}
	backoff := poll.Backoff{Minimum: minimumRetryDelay, Maximum: maximumRetryDelay}
	for {
		// Transactions of a failed round or of an earlier call may still be in flight.
		if err := epoch.Barrier(ctx); err != nil {
			return err
		}
		if !IsPending(epoch.State()) {
			return nil
		}
		startTime := time.Now()
		err := l.runAttempt(ctx)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if l.waitsForStream = source.IsCausedByDDL(err); errors.Is(err, errPlanOutdated) {
			l.waitsForStream, err = true, nil
		}
		if source.IsTablespaceDiscarded(err) {
			err = l.blockDiscardedTables(ctx, err)
		}
		if err != nil && !source.IsTransient(err) {
			return err
		}
		hasProgressed := l.hasCopiedRange.Swap(false)
		if err := cmp.Or(l.stalls.observeRound(err, hasProgressed), l.stalls.observeTables(epoch.State())); err != nil {
			return l.abandonRecopy(ctx, err)
		}
		if err == nil || hasProgressed || time.Since(startTime) > maximumRetryDelay {
			backoff.Reset()
		}
		if err != nil {
			options.Logger.Warn("load interrupted; it continues with a new snapshot", "error", err, "delay", backoff.Delay())
			options.ReportRetry(err)
			if err := backoff.Wait(ctx); err != nil {
				return err
			}
		}
	}
}

// runAttempt plans the remaining work once, and runs rounds until that is done or one fails.
func (l *loader) runAttempt(ctx context.Context) error {
	currentStage, err := readStage(l.epoch.State())
	if err != nil {
		return err
	}
	if currentStage == stageSchema {
		if err := l.discardSchemaBatches(ctx); err != nil {
			return err
		}
		currentStage = stageNone
	}
	if tables := listTables(l.epoch.State()); currentStage == stageNone && len(tables) > 0 {
		return fmt.Errorf("the cluster is not empty: it has table %s and no recorded position", tables[0].QualifiedName())
	}
	if err := l.options.CheckSource(ctx); err != nil {
		return err
	}
	conn, err := source.Connect(ctx, l.getSnapshotServer())
	if err != nil {
		return err
	}
	defer conn.Close()
	l.computesIndexedColumns = conn.Profile().ComputesIndexedColumns
	if currentStage == stageDump || (currentStage == stageNone && l.options.DumpPath != "") {
		return l.loadDump(ctx, conn)
	}
	sourceConn := conn
	if l.readsReplica() {
		if sourceConn, err = source.Connect(ctx, l.options.Source); err != nil {
			return err
		}
		defer sourceConn.Close()
	}
	if l.retention, err = sourceConn.ReadRetention(ctx); err != nil {
		return err
	}
	snapshotAge := l.selectSnapshotAge()
	if err := l.settleUncoveredRows(ctx); err != nil {
		return err
	}
	waitsForStream := currentStage == stageReconcile || (currentStage == stageCopy && (l.waitsForStream || len(l.spooledTableIDs) > 0 || needsDefinitions(l.epoch.State())))
	if waitsForStream {
		if err := l.reduceLag(ctx, conn, snapshotAge); err != nil {
			return err
		}
	}
	if currentStage != stageCopy {
		failpoint.Trigger("load-before-schema")
	}
	snapshot, err := l.openSnapshot(ctx, currentStage)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var redefinitionError error
	if waitsForStream {
		if err := l.advanceToSnapshot(ctx, snapshot.GTIDSet); err != nil {
			return err
		}
		// DDL that keeps changing a pending table must not hold up the copy of the others.
		if redefinitionError = l.redefineTables(ctx, conn, snapshot); redefinitionError != nil && (currentStage != stageCopy || !source.IsCausedByDDL(redefinitionError)) {
			return redefinitionError
		}
	}
	if currentStage == stageReconcile {
		if err := l.discardIncompleteTables(ctx, snapshot, snapshotAge); err != nil {
			return err
		}
	}
	if currentStage != stageCopy {
		// The snapshot may have the first transactions of a binlog that was empty at the previous check.
		if err := l.options.CheckSource(ctx); err != nil {
			return err
		}
		if err := l.createSchema(ctx, conn, sourceConn, snapshot, currentStage); err != nil {
			return err
		}
	}
	jobs, err := planJobs(l.epoch.State())
	if err != nil || len(jobs) == 0 && redefinitionError != nil {
		return cmp.Or(err, redefinitionError)
	}
	l.options.ReadCounts.setExtents(readKeyExtents(ctx, conn, jobs))
	if spooledJobs := l.selectSpooledJobs(jobs); len(spooledJobs) > 0 {
		err = l.copyBesideStream(ctx, conn, snapshot, spooledJobs, snapshotAge/2)
	} else {
		err = l.runRounds(ctx, snapshot, jobs, snapshotAge)
	}
	if err != nil {
		return err
	}
	if isPublishable, err := l.mergeAllIndexes(ctx, conn, snapshotAge); !isPublishable {
		return err
	}
	return l.publish(ctx)
}

func (l *loader) openSnapshot(ctx context.Context, currentStage stage) (*source.Snapshot, error) {
	options := source.SnapshotOptions{
		ConnectionCount: l.options.ConnectionCount, Databases: l.options.Databases, RejectPreparedXA: currentStage == stageNone || currentStage == stageResynchronize,
		NeedsLockedCopy: l.selectLockedCopies(currentStage), AdaptsCompression: true, WaitsForBaseline: true,
	}
	// The stream applies the source's binlog, not the replica's.
	if !l.readsReplica() {
		options.ReceiveBufferBytes = getUnscaledQueueMemoryBytes() / 2
	}
	snapshot, err := source.OpenSnapshot(ctx, l.getSnapshotServer(), options)
	if err != nil {
		return nil, err
	}
	return l.acceptSnapshot(ctx, snapshot)
}

// acceptSnapshot returns snapshot, or closes it.
func (l *loader) acceptSnapshot(ctx context.Context, snapshot *source.Snapshot) (*source.Snapshot, error) {
	if l.readsReplica() {
		if err := l.checkReplicaSnapshot(ctx, snapshot.GTIDSet); err != nil {
			snapshot.Close()
			return nil, err
		}
	}
	l.options.Logger.Info("load snapshot opened", "gtid_set", snapshot.GTIDSet.String())
	return snapshot, nil
}

func (l *loader) selectSnapshotAge() time.Duration {
	age := max(time.Duration(scale.Divide(int64(maximumSnapshotAge))), recopySnapshotAge)
	if l.epoch.State().AccessPolicy.Mode != logentry.AccessLoading {
		age = recopySnapshotAge
	}
	if l.retention > 0 {
		age = min(age, l.retention/roundsPerRetention)
	}
	return cmp.Or(l.options.SnapshotAge, age)
}

// reduceLag follows the stream until little is left, so that the next snapshot spends its age on copying.
func (l *loader) reduceLag(ctx context.Context, conn *source.Conn, snapshotAge time.Duration) error {
	// Each pass is shorter than the last unless the stream is outrun, and then more do not help.
	const maximumPassCount = 4
	for range maximumPassCount {
		startTime := time.Now()
		if err := l.catchUpWith(ctx, conn); err != nil || time.Since(startTime) < snapshotAge/4 {
			return err
		}
	}
	return nil
}

// catchUpWith applies the transactions that the server of conn has now.
func (l *loader) catchUpWith(ctx context.Context, conn *source.Conn) error {
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	if err != nil {
		return err
	}
	return l.catchUp(ctx, executed)
}

func (l *loader) catchUp(ctx context.Context, until gtid.Set) error {
	copied, err := newFilter(l.epoch)
	if err != nil {
		return err
	}
	copied.spool = l.spool
	if err := l.options.CatchUp(ctx, until, copied); err != nil {
		return err
	}
	return l.epoch.Barrier(ctx)
}

func (l *loader) advanceToSnapshot(ctx context.Context, snapshotSet gtid.Set) error {
	if err := l.catchUp(ctx, snapshotSet); err != nil {
		return err
	}
	failpoint.Trigger("load-after-renewal")
	gtidSet := l.epoch.State().SourceGTIDSet()
	if gtidSet.Equal(snapshotSet) {
		return nil
	}
	if err := stream.CheckGTIDSet(ctx, l.options.Source, gtidSet); err != nil {
		return err
	}
	return fmt.Errorf("the load position has %s beyond the snapshot, which is no prefix of the binlog: %w",
		gtidSet.Subtract(snapshotSet), source.ErrRetry)
}

func (l *loader) publish(ctx context.Context) error {
	state := l.epoch.State()
	gtidSet := state.SourceGTIDSet()
	var record stageRecord
	if err := decodeRecord(state, stageRecordName, &record, &record.Version); err != nil || !gtidSet.ContainsSet(record.MinimumPosition) {
		return cmp.Or(err, errPlanOutdated)
	}
	failpoint.Trigger("load-after-chunk") // An earlier leader may have committed the last one.
	if err := waitWhileBlocked(ctx); err != nil {
		return err
	}
	failpoint.Trigger("load-before-publish")
	transaction := &logentry.Transaction{
		Conditions:   logentry.Conditions{SourceGTIDs: &gtidSet},
		AccessPolicy: &logentry.AccessPolicy{Mode: logentry.AccessFollowing, Databases: state.AccessPolicy.Databases},
		Records:      DeleteRecords(state),
	}
	if !l.markUncomparedTables(transaction, listTables(state)) {
		l.markGuessedTables(transaction, listTables(state))
	}
	if err := l.epoch.Commit(ctx, transaction); err != nil {
		return err
	}
	l.options.Logger.Info("load published", "table_count", len(listTables(state)), "gtid_set", gtidSet.String())
	return nil
}
