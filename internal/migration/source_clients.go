package migration

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/base/poll"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/server/proxy"
)

// sourceClient is an application's session on the source.
type sourceClient struct {
	connectionID uint64
	user, host   string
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
		client := sourceClient{user: row[1], host: row[2], node: row[3], mayBeProxied: row[3] != ""}
		if client.connectionID, err = strconv.ParseUint(row[0], 10, 64); err != nil {
			return nil, fmt.Errorf("parse the source's process list: %w", err)
		}
		if client.user != ownUser || row[4] != ownLibraryName {
			clients = append(clients, client)
		}
	}
	return clients, err
}

// endUndrainedSessions keeps the nodes that may not know of the cutover from reading the fenced source after it. Those
// include removed members, so it is needed even if areAllDrained.
func (s controlSession) endUndrainedSessions(ctx context.Context, ownUser string, drainedNodes map[string]proxy.Response, areAllDrained bool) error {
	clients, err := newSourceServer(s.Conn).listClients(ctx, ownUser, func() map[string]proxy.Response { return drainedNodes })
	for _, client := range clients {
		if _, isDrained := drainedNodes[client.node]; isDrained || !client.mayBeProxied || client.node == "" && areAllDrained {
			continue
		}
		if err := killSession(ctx, s.Conn, client.connectionID); err != nil {
			return fmt.Errorf("node %s does not answer, and ending its sessions on the source needs CONNECTION_ADMIN: %w", client.node, err)
		}
	}
	return err
}

// endApplierBlockers ends the client sessions for whose locks the source's applier waits. Such a transaction was open
// at the fence, and can commit no write. Without the privileges for this, the applier waits until the client ends it.
func (c *leaderController) endApplierBlockers(ctx context.Context, session controlSession) {
	ctx, cancel := context.WithTimeout(ctx, reverseStepTimeout)
	defer cancel()
	waits := "performance_schema.data_lock_waits w JOIN performance_schema.threads waiter ON waiter.THREAD_ID = w.REQUESTING_THREAD_ID " +
		"JOIN performance_schema.threads holder ON holder.THREAD_ID = w.BLOCKING_THREAD_ID"
	if session.Dialect() == source.MySQL57 {
		waits = "information_schema.INNODB_LOCK_WAITS w JOIN information_schema.INNODB_TRX r ON r.trx_id = w.requesting_trx_id " +
			"JOIN information_schema.INNODB_TRX b ON b.trx_id = w.blocking_trx_id JOIN performance_schema.threads waiter ON waiter.PROCESSLIST_ID = r.trx_mysql_thread_id " +
			"JOIN performance_schema.threads holder ON holder.PROCESSLIST_ID = b.trx_mysql_thread_id"
	}
	rows, _ := session.Query(ctx, "SELECT DISTINCT holder.PROCESSLIST_ID FROM "+waits+" WHERE waiter.NAME RLIKE '^thread/sql/(slave|replica)_' AND holder.CONNECTION_TYPE IS NOT NULL")
	for _, row := range rows {
		if id, err := strconv.ParseUint(row[0], 10, 64); err == nil && killSession(ctx, session.Conn, id) == nil {
			c.logger.Warn("ended a session of the old source whose row lock blocked the reverse stream", "connection_id", id)
		}
	}
	c.endMetadataLockBlockers(ctx, session)
}

// endMetadataLockBlockers ends the idle sessions for whose metadata locks the applier waits. A backup is idle only briefly.
func (c *leaderController) endMetadataLockBlockers(ctx context.Context, session controlSession) {
	const isWaiting = "waiter.NAME RLIKE '^thread/sql/(slave|replica)_' AND waiter.PROCESSLIST_STATE LIKE 'Waiting for%metadata lock'"
	const idleSecondsInRollback, idleSecondsOtherwise = 3, 300
	current, _ := state.Read(c.machine.State()) // The caller reports this error.
	isRollingBack, idleSeconds := c.rollbackWaiterCount.Load() > 0 || current.Phase == PhaseRollingBack, idleSecondsOtherwise
	if isRollingBack {
		idleSeconds = idleSecondsInRollback
	}
	holders := "performance_schema.metadata_locks held ON held.OWNER_THREAD_ID = holder.THREAD_ID JOIN performance_schema.metadata_locks pending " +
		"USING (OBJECT_TYPE, OBJECT_SCHEMA, OBJECT_NAME) JOIN performance_schema.threads waiter ON waiter.THREAD_ID = pending.OWNER_THREAD_ID " +
		"AND pending.LOCK_STATUS = 'PENDING' AND " + isWaiting
	if session.Dialect() == source.MySQL57 {
		// It does not show metadata locks by default. Only a rollback justifies ending every idle transaction.
		if !isRollingBack {
			return
		}
		holders = "information_schema.INNODB_TRX ON trx_mysql_thread_id = holder.PROCESSLIST_ID"
	}
	if rows, _ := session.Query(ctx, "SELECT 1 FROM performance_schema.threads waiter WHERE "+isWaiting); len(rows) > 0 {
		_ = c.endClientSessions(ctx, session, "a metadata lock that blocks the reverse stream",
			"SELECT holder.PROCESSLIST_ID FROM performance_schema.threads holder JOIN "+holders+" WHERE holder.PROCESSLIST_COMMAND = 'Sleep' AND holder.PROCESSLIST_TIME >= "+strconv.Itoa(idleSeconds))
	}
}

// endRowLockHolders precedes the freeze of a rollback. The cluster has ignored the row locks of the source's sessions, so a
// later write of their holders could overwrite its commits. Under the fence, no session takes an exclusive row lock.
// It can take a shared one, so a second call, with isInFreeze, follows the source's last transaction from the cluster.
func (c *leaderController) endRowLockHolders(ctx context.Context, session controlSession, isInFreeze bool) error {
	ctx, cancel := context.WithTimeout(ctx, reverseStepTimeout)
	defer cancel()
	isInstrumented, err := session.ReadVariable(ctx, "performance_schema")
	if err != nil {
		return err
	}
	query := "SELECT DISTINCT PROCESSLIST_ID FROM performance_schema.data_locks JOIN performance_schema.threads USING (THREAD_ID) WHERE LOCK_TYPE = 'TABLE'"
	if session.Dialect() == source.MySQL57 || isInstrumented != "1" {
		if isInFreeze {
			return nil // endNamedLockHolders ends every session of such a source.
		}
		query = "SELECT trx_mysql_thread_id FROM information_schema.INNODB_TRX WHERE trx_lock_structs > 0"
		if err := poll.Sleep(ctx, transactionCacheIdleTime); err != nil {
			return err
		}
	}
	return c.endClientSessions(ctx, session, "a lock that the cluster has ignored", query)
}

// endClientSessions ends the applications' sessions whose connection IDs query returns, if the account may run it. They hold heldLock.
func (c *leaderController) endClientSessions(ctx context.Context, session controlSession, heldLock, query string) error {
	rows, err := session.Query(ctx, query)
	if source.IsAccessDenied(err) {
		return nil
	} else if err != nil || len(rows) == 0 {
		return err
	}
	current, err := state.Read(c.machine.State())
	if err != nil {
		return err
	}
	clients, err := mysqlServer{session.Conn}.listClients(ctx, current.Source.User, nil)
	if isInstrumented, _ := session.ReadVariable(ctx, "performance_schema"); isInstrumented != "1" {
		// This includes the migration's sessions, which hold no row lock.
		clients, err = queryClients(ctx, session.Conn, "SELECT ID, USER, HOST, '', '' FROM information_schema.PROCESSLIST WHERE USER <> 'system user'", current.Source.User)
	}
	holderIDs := slices.Concat(rows...)
	for _, client := range clients {
		if !slices.Contains(holderIDs, strconv.FormatUint(client.connectionID, 10)) {
			continue
		}
		if err := killSession(ctx, session.Conn, client.connectionID); err != nil {
			return fmt.Errorf("connection %d of the source holds %s; end it with KILL: %w", client.connectionID, heldLock, err)
		}
		c.logger.Warn("ended a session of the old source", "connection_id", client.connectionID, "held", heldLock)
	}
	return err
}

// describeDirectClients returns a sentence that names the clients that are connected to the source, or none. The
// operation that asks does not depend on the answer.
func (c *leaderController) describeDirectClients(ctx context.Context, current state.Record) []string {
	const timeout, maxListedClients = 5 * time.Second, 20
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	counts, err := c.countDirectClients(ctx, current)
	if err != nil {
		return []string{"The clients of the source could not be listed: " + describeError(err)}
	}
	var entries []string
	for _, client := range slices.Sorted(maps.Keys(counts)) {
		entries = append(entries, fmt.Sprintf("%s (%d)", client, counts[client]))
	}
	if len(entries) == 0 {
		return nil
	} else if len(entries) > maxListedClients {
		entries = append(entries[:maxListedClients], fmt.Sprintf("and %d more", len(counts)-maxListedClients))
	}
	return []string{"Still connected directly to the source: " + strings.Join(entries, ", ") + "."}
}

// countDirectClients returns the number of connections of each USER@HOST.
func (c *leaderController) countDirectClients(ctx context.Context, current state.Record) (map[string]int, error) {
	conn, err := source.Connect(ctx, current.Source)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	clients, err := listDirectClients(ctx, newSourceServer(conn), current.Source.User, func() (responses map[string]proxy.Response) {
		if current.Proxy != nil {
			responses, _ = c.manager.config.CallProxies(ctx, proxy.Request{})
		}
		return responses
	})
	counts := map[string]int{}
	for _, client := range clients {
		counts[client.user+"@"+client.host]++
	}
	return counts, err
}

// listDirectClients returns the unproxied clients that two consecutive lists have. One list is no snapshot: a session that ends
// while it is read appears without the attributes that identify the migration or the proxy, and is absent from the next.
func listDirectClients(ctx context.Context, server sourceServer, ownUser string, getResponses func() map[string]proxy.Response) ([]sourceClient, error) {
	earlier, err := server.listClients(ctx, ownUser, getResponses)
	if err != nil {
		return nil, err
	}
	clients, err := server.listClients(ctx, ownUser, getResponses)
	return slices.DeleteFunc(clients, func(client sourceClient) bool { return client.node != "" || !slices.Contains(earlier, client) }), err
}
