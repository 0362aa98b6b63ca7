// Package fence stops the writes of a source, keeps them stopped, and permits them again. That covers read-only settings, XA
// transactions, events, named locks and replication channels. Each change goes through a Session, and is recorded before it is made.
package fence

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/recordstore"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/gtid"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/sql/engine"
)

// controlLock is held on the source by the one session that may change its state.
const controlLock = "'transload.control'"

// StepTimeout bounds one step of the work on an old source.
const StepTimeout = 10 * time.Second

// Session is the only way in which a leader changes the source. It holds controlLock, it has
// confirmed leadership, phase and attempt after taking the lock, and it never reconnects. A successor
// kills it before it acts, so a leader that was paused at any point finds its connection closed.
type Session struct {
	*source.Conn
	store  *recordstore.Store
	method state.Fence
}

// GetReverseChannel returns the channel of the reverse stream.
func (s Session) GetReverseChannel() Channel { return NewReverseChannel(s.Conn, s.method) }

// OpenSession connects to the source of expected. It returns state.ErrSuperseded if the phase or attempt has changed.
func OpenSession(ctx context.Context, store *recordstore.Store, expected state.Record) (Session, error) {
	conn, err := source.Connect(ctx, expected.Source)
	if err != nil {
		return Session{}, err
	}
	return StartSession(ctx, store, conn, expected)
}

// StartSession is OpenSession with a new connection, of which it takes ownership.
func StartSession(ctx context.Context, store *recordstore.Store, conn *source.Conn, expected state.Record) (_ Session, err error) {
	if err = RejectOwnCluster(ctx, store, conn); err == nil {
		err = rejectUnrelatedServer(ctx, store, conn, expected)
	}
	if err == nil {
		// While the fence waits for a running write statement, all other writers wait too.
		err = conn.Execute(ctx, "SET SESSION lock_wait_timeout = 1", source.DisableStatisticsCache)
	}
	if err == nil {
		err = conn.ActivateFenceRole(ctx)
	}
	if err == nil && conn.Profile().IsCluster {
		err = conn.Execute(ctx, fmt.Sprintf("SET @%s = '%s'", engine.FenceOwnerVariable, gtid.FormatUUID(store.Machine.State().ServerUUID)))
	}
	if err == nil {
		err = takeControlLock(ctx, store, conn, expected)
	}
	if err == nil && conn.Profile().HasReplication {
		err = Session{conn, store, expected.Fence}.endMaintenance(ctx)
	}
	if err != nil {
		conn.Close()
		return Session{}, err
	}
	return Session{conn, store, expected.Fence}, nil
}

func takeControlLock(ctx context.Context, store *recordstore.Store, conn *source.Conn, expected state.Record) error {
	for waitSeconds := 0; ; waitSeconds = 1 {
		row, err := conn.QueryRow(ctx, fmt.Sprintf("SELECT GET_LOCK(%s, %d), IS_USED_LOCK(%[1]s)", controlLock, waitSeconds), 2)
		if err != nil {
			return err
		}
		// Confirming before the KILL too keeps a deposed leader from ending its successor's session.
		if err := store.ConfirmPhase(ctx, expected); err != nil || row[0] == "1" {
			return err
		}
		if holder, err := strconv.ParseUint(row[1], 10, 64); err == nil {
			if err := KillSession(ctx, conn, holder); err != nil {
				return err
			}
		}
	}
}

// ErrOwnCluster is the transient error of RejectOwnCluster.
var ErrOwnCluster = fmt.Errorf("the source's address leads to this cluster; make it lead to the source for the nodes: %w", source.ErrRetry)

// RejectOwnCluster detects that the source's address has moved to this cluster, which has a copy of the migration's account.
func RejectOwnCluster(ctx context.Context, store *recordstore.Store, conn *source.Conn) error {
	if !conn.Profile().IsCluster {
		return nil
	}
	uuid, err := conn.ReadVariable(ctx, "server_uuid")
	if err == nil && uuid == gtid.FormatUUID(store.Machine.State().ServerUUID) {
		return ErrOwnCluster
	}
	return err
}

// rejectUnrelatedServer detects that a new server has got the address of the old source, if either is a cluster.
// A restored or recovered copy of the old source shares transactions with this cluster, and is fenced like the original.
func rejectUnrelatedServer(ctx context.Context, store *recordstore.Store, conn *source.Conn, expected state.Record) error {
	if expected.Phase != state.PhaseCompleted || !expected.SourceIsCluster && !conn.Profile().IsCluster {
		return nil
	}
	uuid, err := conn.ReadVariable(ctx, "server_uuid")
	if err != nil || uuid == expected.GetServerUUID() {
		return err
	}
	executed, err := conn.ReadExecutedGTIDSet(ctx)
	if err != nil || executed.Intersects(store.Machine.State().SourceGTIDSet()) {
		return err
	}
	return fmt.Errorf("the source's address leads to the unrelated server %s, which is left as it is; if the source is gone, run `transload migrate finish`", uuid)
}

// KillSession succeeds if session id has already ended.
func KillSession(ctx context.Context, conn *source.Conn, id uint64) error {
	if err := conn.Execute(ctx, fmt.Sprintf("KILL %d", id)); source.GetErrorNumber(err) != sqlerror.NoSuchThread {
		return err
	}
	return nil
}

// runInBackground repeats step on a session of its own, until it fails or stop is called.
func runInBackground(ctx context.Context, config source.Config, step func(context.Context, *source.Conn) error) (stop func(), err error) {
	const interval = 5 * time.Millisecond
	conn, err := source.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer conn.Close()
		for poll.Sleep(ctx, interval) == nil && step(ctx, conn) == nil {
		}
	}()
	return cancel, nil
}

// Ping returns nil if the session still works.
func (s Session) Ping(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, StepTimeout)
	defer cancel()
	return s.Execute(ctx, "DO 0")
}
