package fence

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
)

// Neither side knows the named locks (GET_LOCK) of the other, and a session that only holds one never meets a fence.
// A cutover and a rollback therefore end the source's holders in the freeze. txn.NamedLockFenceRecordName ends the cluster's.

// maxReservedLockCount bounds the locks that a LockReserver acquires.
const maxReservedLockCount = 1000

// errNamedLocksHidden means that any session of the source may hold a named lock.
var errNamedLocksHidden = errors.New("the source does not show its named locks")

// namedLockRequest is a granted or pending GET_LOCK on the source.
type namedLockRequest struct {
	connectionID uint64
	name         string
}

// queryNamedLocks runs query, which returns the fields of each namedLockRequest.
func queryNamedLocks(ctx context.Context, conn *source.Conn, query string) (requests []namedLockRequest, err error) {
	rows, err := conn.Query(ctx, query)
	if source.IsRejection(err) {
		return nil, errNamedLocksHidden
	}
	for _, row := range rows {
		id, err := strconv.ParseUint(row[0], 10, 64)
		if err != nil {
			return nil, fmt.Errorf("parse the owner of a named lock: %w", err)
		}
		requests = append(requests, namedLockRequest{id, row[1]})
	}
	return requests, err
}

func (s mysqlServer) listNamedLocks(ctx context.Context) ([]namedLockRequest, error) {
	rows, err := s.conn.Query(ctx, `SELECT 1 FROM performance_schema.setup_instruments WHERE NAME = 'wait/lock/metadata/sql/mdl' AND ENABLED = 'YES'
		AND (SELECT ENABLED FROM performance_schema.setup_consumers WHERE NAME = 'global_instrumentation') = 'YES'
		AND @@performance_schema_max_metadata_locks < 0 AND @@performance_schema_max_thread_instances < 0`)
	if source.IsRejection(err) || err == nil && len(rows) == 0 {
		return nil, errNamedLocksHidden
	} else if err != nil {
		return nil, err
	}
	return queryNamedLocks(ctx, s.conn, `SELECT t.PROCESSLIST_ID, l.OBJECT_NAME
		FROM performance_schema.metadata_locks l STRAIGHT_JOIN performance_schema.threads t ON t.THREAD_ID = l.OWNER_THREAD_ID
		WHERE l.OBJECT_TYPE = 'USER LEVEL LOCK' AND t.CONNECTION_TYPE IS NOT NULL AND t.PROCESSLIST_ID <> CONNECTION_ID() ORDER BY l.LOCK_STATUS = 'GRANTED'`)
}

func (s transloadServer) listNamedLocks(ctx context.Context) ([]namedLockRequest, error) {
	return queryNamedLocks(ctx, s.conn, "TRANSLOAD NAMED LOCKS")
}

// listDirectNamedLocks omits the locks of any node's migration, and those of proxied sessions, which their node ends with error 1152.
func listDirectNamedLocks(ctx context.Context, conn *source.Conn, ownUser string) ([]namedLockRequest, error) {
	requests, err := newSourceServer(conn).listNamedLocks(ctx)
	requests = slices.DeleteFunc(requests, func(request namedLockRequest) bool {
		return strings.HasPrefix(request.name, "transload.") || strings.HasPrefix(request.name, "transload:")
	})
	if len(requests) == 0 {
		return nil, err
	}
	isProxied, err := findProxiedSessions(ctx, conn, ownUser)
	return slices.DeleteFunc(requests, func(request namedLockRequest) bool { return isProxied[request.connectionID] }), err
}

// findProxiedSessions returns no connection ID if the account may not list them. The proxy requires that privilege.
func findProxiedSessions(ctx context.Context, conn *source.Conn, ownUser string) (map[uint64]bool, error) {
	clients, err := newSourceServer(conn).listClients(ctx, ownUser, func() map[string]proxy.Response { return nil })
	if source.IsAccessDenied(err) {
		return nil, nil
	}
	isProxied := map[uint64]bool{}
	for _, client := range clients {
		isProxied[client.connectionID] = client.node != ""
	}
	return isProxied, err
}

// EndNamedLockHolders ends the direct sessions of the source that hold or wait for a named lock, and returns the names.
// If the source does not show its locks, it ends all direct sessions.
func (s Session) EndNamedLockHolders(ctx context.Context, current state.Record) (names []string, err error) {
	// MySQL 5.7 starts with the instrument disabled, and never shows a lock that was acquired meanwhile.
	if s.Profile().HidesMetadataLocks {
		if _, err := s.setLockInstrument(ctx, current.Fence, true); err != nil {
			return nil, err
		}
	} else if names, err = s.endVisibleNamedLockHolders(ctx, current); !errors.Is(err, errNamedLocksHidden) {
		return names, err
	}
	deniedIDs, err := s.endDirectSessions(ctx, current)
	// A managed source has sessions that no account of the operator may end.
	if len(deniedIDs) > 0 && !current.Fence.IsExternal {
		return nil, fmt.Errorf("%w, and its connection %d may hold one: %w", errNamedLocksHidden, deniedIDs[0], errKillDenied)
	}
	return nil, err
}

// endDirectSessions returns the connection IDs that the account may not end.
func (s Session) endDirectSessions(ctx context.Context, current state.Record) (deniedIDs []uint64, err error) {
	ids, err := s.ListClientSessionIDs(ctx)
	if err != nil || len(ids) == 0 {
		return nil, err
	}
	isProxied, err := findProxiedSessions(ctx, s.Conn, current.Source.User)
	if err != nil {
		return nil, err
	}
	ids = slices.DeleteFunc(ids, func(id uint64) bool { return isProxied[id] })
	deniedIDs, err = s.KillSessions(ctx, ids)
	s.store.Logger.Warn("ended the sessions of a source that does not show its locks", "session_count", len(ids), "denied_count", len(deniedIDs))
	return deniedIDs, err
}

var errKillDenied = errors.New("end it with KILL, or grant CONNECTION_ADMIN and SYSTEM_USER (SUPER on MySQL 5.7) to the source account")

func (s Session) endVisibleNamedLockHolders(ctx context.Context, current state.Record) (names []string, err error) {
	requests, err := listDirectNamedLocks(ctx, s.Conn, current.Source.User)
	if err != nil || len(requests) == 0 {
		return nil, err
	}
	var ids []uint64
	for _, request := range requests {
		ids, names = append(ids, request.connectionID), append(names, request.name)
	}
	deniedIDs, err := s.KillSessions(ctx, slices.Compact(ids))
	if len(deniedIDs) > 0 {
		return names, fmt.Errorf("connection %d of the source holds a named lock: %w", deniedIDs[0], errKillDenied)
	}
	s.store.Logger.Warn("ended the source's sessions with named locks", "lock_count", len(requests))
	return names, err
}

// LockReserver keeps a client that reconnects to the fenced source from acquiring its lock there again, for as long as one session lasts.
type LockReserver struct {
	// ReleasedNames are the locks whose holders the freeze has ended.
	ReleasedNames []string
	// Denial names a holder that the last call of ReserveLocks could not end, or is nil.
	Denial               error
	reservedCount        int
	hasCheckedInstrument bool
}

// ReserveLocks ends the current holders, and acquires their locks and those that the freeze has released.
func (r *LockReserver) ReserveLocks(ctx context.Context, session Session, current state.Record) error {
	ctx, cancel := context.WithTimeout(ctx, StepTimeout)
	defer cancel()
	if !r.hasCheckedInstrument { // A restart of the source disables it.
		hasChanged, err := session.setLockInstrument(ctx, current.Fence, true)
		if hasChanged {
			_, err = session.endDirectSessions(ctx, current)
		}
		if err != nil {
			return err
		}
		r.hasCheckedInstrument = true
	}
	names, err := session.endVisibleNamedLockHolders(ctx, current)
	if r.Denial = nil; errors.Is(err, errKillDenied) {
		r.Denial = err
	} else if err != nil && !errors.Is(err, errNamedLocksHidden) {
		return err
	}
	names, r.ReleasedNames = slices.Compact(slices.Sorted(slices.Values(append(names, r.ReleasedNames...)))), nil
	if names = names[:min(len(names), maxReservedLockCount-r.reservedCount)]; len(names) == 0 || r.Denial != nil {
		return nil
	}
	r.reservedCount += len(names)
	var calls []string
	for _, name := range names {
		// A session releases its locks shortly after KILL has returned.
		calls = append(calls, fmt.Sprintf("GET_LOCK(_utf8mb4 X'%x', 1)", name))
	}
	// AND limits the statement to one timeout. The next call finds the holder that has caused it.
	if err := session.Execute(ctx, "DO "+strings.Join(calls, " AND ")); !source.IsRejection(err) {
		return err
	}
	return nil
}
