package fence

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
)

// sourceClient is an application's session on the source.
type sourceClient struct {
	connectionID uint64
	User, Host   string
	// node is the SQL address of the node whose proxy has opened the session, or empty.
	node string
	// mayBeProxied is also true if the source does not show which node that is.
	mayBeProxied bool
}

// ownLibraryName is the connection attribute _client_name of the migration's sessions.
const ownLibraryName = "go-mysql"

// queryClients runs query, which returns the connection ID, user, host, node and library name of each session.
func queryClients(ctx context.Context, conn *source.Conn, query, ownUser string) (clients []sourceClient, err error) {
	rows, err := conn.Query(ctx, query)
	for _, row := range rows {
		client := sourceClient{User: row[1], Host: row[2], node: row[3], mayBeProxied: row[3] != ""}
		if client.connectionID, err = strconv.ParseUint(row[0], 10, 64); err != nil {
			return nil, fmt.Errorf("parse the source's process list: %w", err)
		}
		if client.User != ownUser || row[4] != ownLibraryName {
			clients = append(clients, client)
		}
	}
	return clients, err
}

// EndUndrainedSessions keeps the nodes that may not know of the cutover from reading the fenced source after it. Those
// include removed members, so it is needed even if areAllDrained.
func (s Session) EndUndrainedSessions(ctx context.Context, ownUser string, drainedNodes map[string]proxy.Response, areAllDrained bool) error {
	clients, err := newSourceServer(s.Conn).listClients(ctx, ownUser, func() map[string]proxy.Response { return drainedNodes })
	if err != nil {
		return err
	}
	denied, err := s.killClients(ctx, slices.DeleteFunc(clients, func(client sourceClient) bool {
		_, isDrained := drainedNodes[client.node]
		return isDrained || !client.mayBeProxied || client.node == "" && areAllDrained
	}))
	if denied != nil {
		return fmt.Errorf("node %s does not answer, and has connection %d on the source; %w", denied.node, denied.connectionID, errKillDenied)
	}
	return err
}

// killClients ends clients in one round trip, and returns the first that the account may not end, or nil.
func (s Session) killClients(ctx context.Context, clients []sourceClient) (denied *sourceClient, err error) {
	var ids []uint64
	for _, client := range clients {
		ids = append(ids, client.connectionID)
	}
	deniedIDs, err := s.KillSessions(ctx, ids)
	if len(deniedIDs) > 0 {
		denied = &clients[slices.Index(ids, deniedIDs[0])]
	}
	return denied, err
}

// EndClientSessions ends the applications' sessions whose connection IDs query returns, if the account may run it. They hold heldLock.
func (s Session) EndClientSessions(ctx context.Context, heldLock, query string) error {
	rows, err := s.Query(ctx, query)
	if source.IsAccessDenied(err) {
		return nil
	} else if err != nil || len(rows) == 0 {
		return err
	}
	current, err := s.store.Read()
	if err != nil {
		return err
	}
	clients, err := newSourceServer(s.Conn).listClients(ctx, current.Source.User, nil)
	if isInstrumented, _ := s.ReadVariable(ctx, "performance_schema"); isInstrumented != "1" && !s.Profile().LacksPerformanceSchema {
		// This includes the migration's sessions, which hold no row lock.
		clients, err = queryClients(ctx, s.Conn, "SELECT ID, USER, HOST, '', '' FROM information_schema.PROCESSLIST WHERE USER <> 'system user'", current.Source.User)
	}
	if err != nil {
		return err
	}
	holderIDs := slices.Concat(rows...)
	clients = slices.DeleteFunc(clients, func(client sourceClient) bool {
		return !slices.Contains(holderIDs, strconv.FormatUint(client.connectionID, 10))
	})
	if denied, err := s.killClients(ctx, clients); err != nil {
		return err
	} else if denied != nil {
		return fmt.Errorf("connection %d of the source holds %s; %w", denied.connectionID, heldLock, errKillDenied)
	}
	for _, client := range clients {
		s.store.Logger.Warn("ended a session of the old source", "connection_id", client.connectionID, "held", heldLock)
	}
	return nil
}

// EndDirectBlockers ends the idle or reading unproxied sessions whose row locks block a proxied statement that is older than the
// drain timeout. They could commit no write after the fence. Only MySQL 8 shows them.
func (s Session) EndDirectBlockers(ctx context.Context, current state.Record) error {
	if current.Proxy == nil || !s.Profile().ShowsRowLocks {
		return nil
	}
	timeoutPicoseconds := 1000 * current.Proxy.DrainTimeout.Nanoseconds()
	return s.EndClientSessions(ctx, "a row lock that blocks a proxied write", fmt.Sprintf(`
SELECT DISTINCT holder.PROCESSLIST_ID FROM performance_schema.data_lock_waits
  JOIN performance_schema.threads waiter ON waiter.THREAD_ID = REQUESTING_THREAD_ID
  JOIN performance_schema.events_statements_current statement ON statement.THREAD_ID = REQUESTING_THREAD_ID
  JOIN performance_schema.threads holder ON holder.THREAD_ID = BLOCKING_THREAD_ID
WHERE statement.TIMER_WAIT >= %d AND (holder.PROCESSLIST_COMMAND = 'Sleep' OR holder.THREAD_ID IN (
    SELECT THREAD_ID FROM performance_schema.events_statements_current JOIN performance_schema.events_transactions_current open USING (THREAD_ID)
    WHERE events_statements_current.EVENT_NAME IN ('statement/sql/select', 'statement/sql/do') AND events_statements_current.END_EVENT_ID IS NULL
      AND events_statements_current.TIMER_WAIT >= %[1]d AND open.STATE = 'ACTIVE' AND open.AUTOCOMMIT = 'NO'))
  AND waiter.PROCESSLIST_ID IN %[2]s AND holder.PROCESSLIST_ID NOT IN %[2]s`, timeoutPicoseconds, proxiedSessionIDs))
}

// ListDirectClients returns the unproxied clients that two consecutive lists have. One list is no snapshot: a session that ends
// while it is read appears without the attributes that identify the migration or the proxy, and is absent from the next.
// On a busy server that can last longer, so the sessions that this process has closed are omitted too.
func ListDirectClients(ctx context.Context, conn *source.Conn, ownUser string, getResponses func() map[string]proxy.Response) ([]sourceClient, error) {
	server := newSourceServer(conn)
	earlier, err := server.listClients(ctx, ownUser, getResponses)
	if err != nil {
		return nil, err
	}
	clients, err := server.listClients(ctx, ownUser, getResponses)
	return slices.DeleteFunc(clients, func(client sourceClient) bool {
		return client.node != "" || !slices.Contains(earlier, client) || client.User == ownUser && conn.HasClosedSession(client.connectionID)
	}), err
}
