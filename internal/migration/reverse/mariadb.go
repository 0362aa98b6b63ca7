package reverse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/fence"
	"github.com/transload/transload/internal/migration/profile"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/store/comparisonstate"
	"github.com/transload/transload/internal/store/logentry"
)

// MariaDB follows a server by GTID only if that announces version 10, and repeats transactions after a crash otherwise.
// So the leader reads the cluster's binlog itself, and runs a replayer. See journal/mariadb.md.

const (
	// maxQueuedStepBytes bounds what is read ahead of the replayer, unless one step is larger.
	maxQueuedStepBytes = 8 << 20
	maxQueuedStepCount = 16384
	// maxPacketSize is the largest max_allowed_packet.
	maxPacketSize = 1 << 30
)

var errPacketTooLarge = fmt.Errorf("a row needs a session with a larger max_allowed_packet: %w", source.ErrRetry)

// replayState outlasts the replayers of a term.
type replayState struct {
	// failure has ended the last replayer. It stays until a later one commits.
	failure atomic.Pointer[error]
	// packetSize is the size of the largest statement that a session has been too small for.
	packetSize atomic.Int64
	// streamPassword is ReverseStream.Password for the last replayer.
	streamPassword string
	// stop returns once the last replayer has ended. It is nil before the first. Both fields belong to the goroutine of the session.
	stop func()
}

// mariaDBApplier pauses as managedApplier does, since the replayer reads the binlog with the same account.
type mariaDBApplier struct{ managedApplier }

func (a mariaDBApplier) connect(ctx context.Context, current state.Record) error {
	s, channel := a.stream, a.session.GetReverseChannel()
	if err := cmp.Or(s.stopApplier(ctx, channel), s.recordConfiguration(ctx, a.session, current)); err != nil {
		return err
	}
	return s.startApplier(ctx, channel, fence.AllThreads)
}

func (a mariaDBApplier) waitUntilIdle(ctx context.Context) error {
	return a.session.WaitForVisibleCommits(ctx)
}

// readChannelState is fence.Channel.ReadState with the failure of a replayer, which only the leader knows.
func (s *Stream) readChannelState(ctx context.Context, channel fence.Channel) (fence.ChannelState, error) {
	threads, err := channel.ReadState(ctx)
	if failure := s.replay.failure.Load(); failure != nil && channel.IsReplayed() {
		if source.IsRejection(*failure) && !slices.Contains(resourceErrors, source.GetErrorNumber(*failure)) {
			threads.IsApplying, threads.ApplierError = false, state.DescribeError(*failure)
		} else if !threads.IsReceiving {
			threads.ReceiverError = state.DescribeError(*failure)
		}
	}
	return threads, err
}

func (s *Stream) stopReplayer() {
	if s.replay.stop != nil {
		s.replay.stop()
	}
}

// startReplayer starts one that runs until it fails, or the term ends. conn is that of the fence.Session, and no other replayer may run.
func (s *Stream) startReplayer(ctx context.Context, conn *source.Conn) error {
	current, err := s.store.Read()
	if err != nil || current.Reverse == nil {
		return cmp.Or(err, errStreamEnded)
	}
	if s.replay.streamPassword != current.Reverse.Password {
		s.replay.streamPassword = current.Reverse.Password
		s.replay.failure.Store(nil)
	}
	replaying, err := s.connectReplayer(ctx, conn, current)
	if err != nil {
		return err
	}
	applied := s.store.Machine.State()
	omitted := applied.ExecutedGTIDSet().Subtract(applied.ExecutedGTIDSet().FilterByUUID(applied.ServerUUID))
	if number := replaying.position.Number; number > 0 {
		omitted.AddInterval(gtid.Source{UUID: applied.ServerUUID}, gtid.Interval{First: 1, Last: number})
	}
	target := s.selectTarget(current, omitted)
	config := source.Config{Address: target.Address, User: target.User, Password: target.Password, TLSMode: source.TLSRequired}
	replayContext, cancel := context.WithCancel(s.store.Epoch.Context())
	done := make(chan struct{})
	s.replay.stop = func() {
		cancel()
		<-done
	}
	go func() {
		defer close(done)
		err := runReplayer(replayContext, replaying, config, omitted)
		if replayContext.Err() == nil {
			err = fmt.Errorf("apply the cluster's transactions after number %d: %w", replaying.position.Number, err)
			s.replay.failure.Store(&err)
		}
		if replaying.conn.Close(); replaying.directConn != nil {
			replaying.directConn.Close()
		}
	}()
	return nil
}

// connectReplayer returns a replayer whose position includes the cluster's transactions from before the cutover.
func (s *Stream) connectReplayer(ctx context.Context, sessionConn *source.Conn, current state.Record) (_ *replayer, err error) {
	r := &replayer{clusterUUID: s.store.Machine.State().ServerUUID, isTransactional: map[ddl.Name]bool{}, onCommit: func() { s.replay.failure.Store(nil) }}
	r.requestComparison = s.requestComparison
	var packetSize int64
	connect := func(ctx context.Context, lockName string) (conn *source.Conn, err error) {
		conn, packetSize, err = connectWithPacketSize(ctx, current.Source, s.replay.packetSize.Load())
		if err == nil {
			if err = prepareReplaySession(ctx, conn, lockName, binlog.GetServerID(r.clusterUUID)); err != nil {
				conn.Close()
				return nil, err
			}
		}
		return conn, err
	}
	r.connectDirect = func(ctx context.Context) (*source.Conn, error) { return connect(ctx, profile.DirectReplayLock) }
	r.fitPacket = func(size int) error {
		const commandOverhead = 1024
		if required := int64(size) + commandOverhead; required > maxPacketSize {
			return fmt.Errorf("a row needs a statement of %d bytes, and the source accepts at most %d", size, maxPacketSize)
		} else if required > packetSize {
			s.replay.packetSize.Store(min(2*required, maxPacketSize))
			return errPacketTooLarge
		}
		return nil
	}
	if r.conn, err = connect(ctx, profile.ReplayLock); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			r.conn.Close()
		}
	}()
	// A successor ends the session first, and then the holder of the lock. So a deposed leader fails here, or loses that connection.
	if r.position, err = sessionConn.ReadClusterPosition(ctx, r.clusterUUID); err != nil {
		return nil, err
	}
	final, err := gtid.Parse(current.Cutover.FinalGTIDSet)
	if err != nil {
		return nil, err
	}
	r.lastCompleteNumber = final.Union(current.Reverse.Skipped).FilterByUUID(r.clusterUUID).Count()
	return r, r.commitBatch(ctx)
}

// requestComparison does nothing if the cluster has no such table any more, because its DDL has made a request.
func (s *Stream) requestComparison(ctx context.Context, name ddl.Name) error {
	table := s.store.Machine.State().Catalog.Table(name.Database, name.Name)
	if table == nil {
		return nil
	}
	request := comparisonstate.Request{Reason: "an interrupted write to the old source's table outside InnoDB", IsNontransactional: true}
	return s.store.Epoch.Commit(ctx, &logentry.Transaction{Records: []logentry.RecordWrite{comparisonstate.RequestComparison(table, request)}})
}

// connectWithPacketSize returns a session and its max_allowed_packet, which is at least minimumSize. A session gets the global value.
func connectWithPacketSize(ctx context.Context, config source.Config, minimumSize int64) (conn *source.Conn, size int64, err error) {
	if conn, err = source.Connect(ctx, config); err != nil {
		return nil, 0, err
	}
	row, err := conn.QueryRow(ctx, "SELECT @@session.max_allowed_packet", 1)
	if err == nil {
		if size, err = strconv.ParseInt(row[0], 10, 64); err == nil && size >= minimumSize {
			return conn, size, nil
		}
	}
	defer conn.Close()
	const format = "SET GLOBAL max_allowed_packet = %d"
	if err = cmp.Or(err, conn.Execute(ctx, fmt.Sprintf(format, minimumSize))); err != nil {
		return nil, 0, err
	}
	larger, err := source.Connect(ctx, config)
	if restoreError := conn.Execute(ctx, fmt.Sprintf(format, size)); err == nil && restoreError != nil {
		larger.Close()
		return nil, 0, restoreError
	}
	return larger, minimumSize &^ 1023, err // The source rounds it down.
}

func prepareReplaySession(ctx context.Context, conn *source.Conn, lockName string, serverID uint32) error {
	if err := conn.ActivateFenceRole(ctx); err != nil {
		return err
	}
	row, err := conn.QueryRow(ctx, "SELECT GET_LOCK("+lockName+", 1)", 1)
	if err != nil || row[0] != "1" {
		return cmp.Or(err, fmt.Errorf("another session holds the lock %s: %w", lockName, source.ErrRetry))
	}
	// An annotation would repeat the whole batch before each rows event.
	return conn.Execute(ctx, fmt.Sprintf("SET server_id = %d, gtid_domain_id = %[1]d, %s = ON, binlog_format = ROW, binlog_row_image = FULL, binlog_alter_two_phase = OFF, "+
		"binlog_annotate_row_events = OFF, "+
		"sql_mode = 'NO_AUTO_VALUE_ON_ZERO,ALLOW_INVALID_DATES', explicit_defaults_for_timestamp = ON, lock_wait_timeout = 3600, innodb_lock_wait_timeout = 3600, "+
		"idle_transaction_timeout = 0, idle_write_transaction_timeout = 0, tx_read_only = OFF", serverID, source.LogBinVariable))
}

// runReplayer returns only with an error. It commits whenever it has used up the steps that have arrived.
func runReplayer(ctx context.Context, r *replayer, config source.Config, omitted gtid.Set) error {
	group, ctx := errgroup.WithContext(ctx)
	steps, queuedBytes := make(chan binlog.ReplayStep, maxQueuedStepCount), semaphore.NewWeighted(maxQueuedStepBytes)
	getWeight := func(step binlog.ReplayStep) int64 { return int64(min(len(step.Events), maxQueuedStepBytes)) }
	group.Go(func() error {
		events, err := source.OpenReplayStream(ctx, config, omitted)
		for err == nil {
			var step binlog.ReplayStep
			if step, err = events.Next(); err == nil {
				err = queuedBytes.Acquire(ctx, getWeight(step))
			}
			if err == nil {
				select {
				case steps <- step:
				case <-ctx.Done():
				}
			}
		}
		// The node's error must not count as one of the source.
		return errors.New("read the binlog of " + config.Address + ": " + state.DescribeError(err))
	})
	group.Go(func() (err error) {
		for err == nil {
			select {
			case step := <-steps:
				queuedBytes.Release(getWeight(step))
				if err = r.processStep(ctx, step); err == nil && len(steps) == 0 {
					err = r.commitBatch(ctx)
				}
			case <-ctx.Done():
				err = context.Cause(ctx)
			}
		}
		return err
	})
	return group.Wait()
}

// waitForApplier returns once the source has required, or after timeout.
func waitForApplier(ctx context.Context, conn *source.Conn, required gtid.Set, timeout time.Duration) error {
	if !conn.Profile().HasGTIDDomains {
		return conn.Execute(ctx, fmt.Sprintf("DO WAIT_FOR_EXECUTED_GTID_SET(%s, %.0f)", catalog.QuoteString(required.String()), timeout.Seconds()))
	}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		executed, err := conn.ReadExecutedGTIDSet(ctx)
		if err != nil || executed.ContainsSet(required) {
			return err
		}
		if err := poll.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}
