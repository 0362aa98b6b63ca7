package source

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/mysql/binlog"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
)

// ErrDefinitionChanged means that DDL ran after the snapshot on something that was read from it.
var ErrDefinitionChanged = fmt.Errorf("DDL ran on the source after the snapshot; %w", ErrRetry)

// definitionWatcher follows the binlog from a snapshot's set and notes what DDL has touched.
//
// MySQL's snapshots do not cover names and definitions: after two tables swap names, a snapshot
// silently returns the other table's rows. Locking the tables for the life of the snapshot would
// stall the application behind any waiting DDL. So readers take no lasting lock, and ask afterward.
type definitionWatcher struct {
	config Config
	cancel context.CancelFunc
	// referenceCount counts the snapshot and the calls of retain. The watcher ends when it reaches zero.
	referenceCount atomic.Int64
	// leaveFeed makes the watcher continue on a binlog connection of its own, unless it has one.
	leaveFeed     context.CancelFunc
	done          chan struct{}
	serverVersion int
	nameCase      catalog.NameCase
	unwatchedUUID [16]byte

	controlMutex sync.Mutex
	control      *Conn

	mutex    sync.Mutex
	advanced *sync.Cond
	seen     gtid.Set
	// awaited has the transactions that any check has waited for.
	awaited gtid.Set
	err     error
	history *ddlHistory
	// hasSeenStatement is set by the first DDL or account statement.
	hasSeenStatement bool
	buffer           transactionBuffer
}

func startDefinitionWatcher(ctx context.Context, config Config, gtidSet gtid.Set, isCompressed bool, options SnapshotOptions, subscription *backlogSubscription) (_ *definitionWatcher, err error) {
	connector := startConnector(ctx, config, 1)
	defer connector.closeUnused()
	ctx, cancel := context.WithCancel(ctx)
	var stream *BinlogStream
	if options.Feed == nil {
		if stream, err = openBinlogStream(ctx, config, gtidSet, isCompressed); err != nil {
			cancel()
			return nil, err
		}
	}
	control, err := connector.connect(ctx)
	if err != nil {
		cancel()
		return nil, err
	}
	nameCase, err := control.ReadNameCase(ctx)
	if err != nil {
		cancel()
		control.Close()
		return nil, err
	}
	w := &definitionWatcher{
		config: config, cancel: cancel, done: make(chan struct{}), control: control, seen: gtidSet.Clone(), nameCase: nameCase,
		history: newDDLHistory(), serverVersion: control.Profile().SQLVersion, buffer: transactionBuffer{limitBytes: options.ReceiveBufferBytes},
		unwatchedUUID: options.UnwatchedUUID,
	}
	w.advanced = sync.NewCond(&w.mutex)
	feedContext, leaveFeed := context.WithCancel(ctx)
	w.leaveFeed = leaveFeed
	go func() {
		defer close(w.done)
		err := ErrWithheld
		if stream == nil {
			w.followFeed(feedContext, subscription)
		} else {
			err = w.followStream(stream)
		}
		for errors.Is(err, ErrWithheld) {
			if stream, err = openBinlogStream(ctx, config, w.seen.Clone(), isCompressed); err == nil {
				err = w.followStream(stream)
			}
		}
		w.setError(err)
		// Queries on control ignore their callers' contexts, and only the stream notices a source that has stopped answering.
		if GetErrorNumber(w.err) == 0 {
			control.Close()
		}
	}()
	return w, nil
}

// feedTimeout is how long a Feed may be silent, or may delay a check, before the watcher opens a binlog connection.
const feedTimeout = 2 * time.Second

// followFeed observes the transactions of subscription until ctx ends or feedTimeout passes without a heartbeat.
func (w *definitionWatcher) followFeed(ctx context.Context, subscription *backlogSubscription) {
	timeout := time.AfterFunc(feedTimeout, w.leaveFeed)
	defer timeout.Stop()
	defer subscription.unsubscribe()
	subscription.start(func(transaction *binlog.Transaction) {
		// Only this function changes seen meanwhile.
		if timeout.Reset(feedTimeout); !w.seen.Contains(transaction.GTID) {
			w.observe(transaction)
		}
	})
	<-ctx.Done()
}

// followStream observes the transactions of stream, and closes it at its first error.
func (w *definitionWatcher) followStream(stream *BinlogStream) error {
	defer stream.Close()
	// due is w.awaited at the previous idle heartbeat.
	var due gtid.Set
	for {
		transaction, err := stream.Next()
		if err != nil {
			return err
		}
		if w.observe(transaction); !transaction.IsIdle {
			continue
		}
		if !w.seen.ContainsSet(due) { // Only this goroutine changes seen.
			return ErrWithheld
		}
		w.mutex.Lock()
		due = w.awaited
		w.mutex.Unlock()
	}
}

// retain keeps w running until release is called, which may be repeated.
func (w *definitionWatcher) retain() (release func()) {
	w.referenceCount.Add(1)
	return sync.OnceFunc(func() {
		if w.referenceCount.Add(-1) == 0 {
			w.cancel()
			<-w.done
		}
	})
}

func (w *definitionWatcher) setError(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.err = err
	w.advanced.Broadcast()
}

func (w *definitionWatcher) observe(transaction *binlog.Transaction) {
	if transaction.Kind == binlog.KindHeartbeat {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	defer w.advanced.Broadcast()
	if statement := transaction.Statement; statement != nil && !statement.IsTemporaryTableDrop() {
		w.history.addStatement(transaction.GTID, NewDDLSession(statement, w.serverVersion, w.nameCase), statement.SQL)
		w.hasSeenStatement = true
	}
	w.buffer.add(transaction)
	// The first part of a transaction has its statement.
	w.seen.Add(transaction.GTID)
}

func (w *definitionWatcher) useBuffer(use func(*transactionBuffer)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	use(&w.buffer)
}

// confirmNoStatement returns nil once the watcher has passed executed without any DDL.
func (w *definitionWatcher) confirmNoStatement(ctx context.Context, executed gtid.Set) error {
	return w.check(ctx, executed, "schema", func(*ddlHistory) bool { return w.hasSeenStatement })
}

// useControl runs a function on the watcher's connection, which is outside the snapshot.
func (w *definitionWatcher) useControl(run func(*Conn) error) error {
	w.controlMutex.Lock()
	defer w.controlMutex.Unlock()
	return run(w.control)
}

// readExecuted returns a set that has all DDL whose effect was visible before the call, because DDL
// enters gtid_executed before it releases its locks.
func (w *definitionWatcher) readExecuted(ctx context.Context) (executed gtid.Set, err error) {
	err = w.useControl(func(control *Conn) (err error) {
		executed, err = control.ReadExecutedGTIDSet(ctx)
		return err
	})
	return executed, err
}

// purgeCheckDelay is how long check waits before it calls rejectPurged.
const purgeCheckDelay = 3 * time.Second

// rejectPurged returns an error if w lacks a purged transaction of executed. One that was added to gtid_purged never arrives.
func (w *definitionWatcher) rejectPurged(ctx context.Context, executed gtid.Set) error {
	var purged gtid.Set
	readPurged := func(conn *Conn) (err error) {
		purged, err = conn.ReadPurgedGTIDSet(ctx)
		return err
	}
	// The control connection ends with the snapshot.
	if w.useControl(readPurged) != nil {
		conn, err := Connect(ctx, w.config)
		if err != nil {
			return err
		}
		defer conn.Close()
		if err := readPurged(conn); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if missing := purged.Intersect(executed).Subtract(w.seen); !missing.IsEmpty() {
		return fmt.Errorf("watch for DDL: the source has purged %s: %w", missing, ErrRetry)
	}
	return nil
}

// checkReceived is check without the wait, so nil proves nothing. It also reports a watcher that has failed before executed.
func (w *definitionWatcher) checkReceived(executed gtid.Set, subject string, isChanged func(*ddlHistory) bool) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err != nil && !w.seen.ContainsSet(w.selectLogged(executed)) {
		return w.getFailure()
	}
	return w.checkHistory(executed, subject, isChanged)
}

// selectLogged returns the transactions of executed that the source's binlog has.
func (w *definitionWatcher) selectLogged(executed gtid.Set) gtid.Set {
	return executed.Subtract(executed.FilterByUUID(w.unwatchedUUID))
}

// getFailure needs w.mutex.
func (w *definitionWatcher) getFailure() error {
	if GetErrorNumber(w.err) == sqlerror.BinlogReadFailed {
		// A new snapshot has a new position. The stream that applies rows reports a lasting cause.
		return fmt.Errorf("watch for DDL: %s: %w", w.err.Error(), ErrRetry)
	}
	return w.err
}

// checkHistory needs w.mutex.
func (w *definitionWatcher) checkHistory(executed gtid.Set, subject string, isChanged func(*ddlHistory) bool) error {
	if w.history.unknownChanges.Intersects(executed) || isChanged(w.history) {
		return fmt.Errorf("%s: %w", subject, ErrDefinitionChanged)
	}
	return nil
}

// check waits until the history has the DDL of executed, and then returns ErrDefinitionChanged if isChanged.
func (w *definitionWatcher) check(ctx context.Context, executed gtid.Set, subject string, isChanged func(*ddlHistory) bool) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(feedTimeout, w.leaveFeed).Stop()
	defer time.AfterFunc(purgeCheckDelay, func() {
		if err := w.rejectPurged(context.WithoutCancel(ctx), executed); err != nil {
			cancel(err)
		}
	}).Stop()
	defer context.AfterFunc(ctx, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.advanced.Broadcast()
	})()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	logged := w.selectLogged(executed)
	for w.awaited = w.awaited.Union(logged); !w.seen.ContainsSet(logged); w.advanced.Wait() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if w.err != nil {
			return w.getFailure()
		}
	}
	return w.checkHistory(executed, subject, isChanged)
}

// SetCatalog supplies the definitions that the tables have at the snapshot. From then on, DDL that keeps a
// table's rows and columns does not invalidate reads of it.
func (s *Snapshot) SetCatalog(definitions *catalog.Catalog) {
	s.watcher.mutex.Lock()
	defer s.watcher.mutex.Unlock()
	// A renewed snapshot has the definitions of its first set.
	if s.watcher.history.definitions == nil {
		s.watcher.history.setCatalog(definitions)
	}
}
