package fence

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/migration/state"
	"github.com/transload/transload/internal/mysql/sqlerror"
	"github.com/transload/transload/internal/server/proxy"
)

// sourceServer has the steps of a cutover and a rollback that each kind of source does in its own way.
type sourceServer interface {
	// setSuperReadOnly and completeFence, which stops the writes that super_read_only permits, need the connection of a Session.
	setSuperReadOnly(ctx context.Context, config source.Config) error
	completeFence(ctx context.Context, session Session, current state.Record) error
	listUnfenceStatements(scope unfenceScope, original state.PersistedValue) []string
	// listClients omits the migration's own sessions. getResponses returns what the nodes report of their proxied sessions.
	listClients(ctx context.Context, ownUser string, getResponses func() map[string]proxy.Response) ([]sourceClient, error)
	// listNamedLocks returns the pending requests before the granted ones, or errNamedLocksHidden.
	listNamedLocks(ctx context.Context) ([]namedLockRequest, error)
}

func newSourceServer(conn *source.Conn) sourceServer {
	if conn.Profile().IsCluster {
		return transloadServer{conn}
	} else if conn.Profile().HasReadOnlyAdminPrivilege {
		return mariaDBServer{mysqlServer{conn}}
	}
	return mysqlServer{conn}
}

type mysqlServer struct{ conn *source.Conn }

func (s mysqlServer) setSuperReadOnly(ctx context.Context, config source.Config) error {
	var denial atomic.Pointer[error]
	stop, err := runInBackground(ctx, config, func(ctx context.Context, conn *source.Conn) error {
		err := interruptRowLockWaits(ctx, conn)
		if errors.Is(err, errKillDenied) {
			denial.Store(&err)
			return nil // That wait may end by itself.
		}
		return err
	})
	if err != nil {
		return err
	}
	defer stop()
	err = s.conn.Execute(ctx, "SET "+s.conn.Profile().DurableScope+" "+s.conn.Profile().FenceVariable+" = ON")
	if cause := denial.Load(); cause != nil && source.GetErrorNumber(err) == sqlerror.LockWaitTimeout {
		return *cause // Each retry would stall the writes again.
	}
	return err
}

func (s mysqlServer) completeFence(ctx context.Context, session Session, current state.Record) error {
	if err := rejectReplicationChannels(ctx, s.conn, current.Fence.IsExternal); err != nil {
		return err
	}
	if current.Fence.DirectTriggers != nil { // An earlier release has accepted the account.
		if err := validateStoredFencePrivileges(ctx, s.conn); err != nil {
			return err
		}
	}
	if err := session.drainXATransactions(ctx); err != nil {
		return err
	}
	if err := session.completeSchemaFence(ctx, current); err != nil {
		return err
	}
	return s.syncBinlog(ctx)
}

// syncBinlog makes the final GTID set durable if sync_binlog has changed since the preflight. After a power loss, the reverse
// stream could not give the source its own transactions again.
func (s mysqlServer) syncBinlog(ctx context.Context) error {
	value, err := s.conn.ReadVariable(ctx, "sync_binlog")
	if err != nil || value == "1" {
		return err
	}
	if err = s.conn.Execute(ctx, "FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS, BINARY LOGS"); source.IsAccessDenied(err) {
		return fmt.Errorf("the source has sync_binlog = %s; set it to 1, or grant RELOAD to the source account: %w", value, err)
	}
	return err
}

func (s mysqlServer) listUnfenceStatements(scope unfenceScope, original state.PersistedValue) []string {
	switch {
	case scope == untilRestart || !s.conn.Profile().HasPersistedVariables || original == state.PersistedOn:
		return []string{"SET GLOBAL super_read_only = OFF"}
	case original == state.PersistedOff:
		return []string{"SET PERSIST super_read_only = OFF"}
	default:
		return []string{resetPersistedFence, "SET GLOBAL super_read_only = OFF"}
	}
}

func (s mysqlServer) listClients(ctx context.Context, ownUser string, _ func() map[string]proxy.Response) ([]sourceClient, error) {
	const attribute = "(SELECT MAX(ATTR_VALUE) FROM performance_schema.session_connect_attrs a WHERE a.PROCESSLIST_ID = t.PROCESSLIST_ID AND ATTR_NAME = '%s')"
	return queryClients(ctx, s.conn, fmt.Sprintf("SELECT PROCESSLIST_ID, PROCESSLIST_USER, PROCESSLIST_HOST, "+attribute+", "+attribute+
		" FROM performance_schema.threads t WHERE CONNECTION_TYPE IS NOT NULL AND PROCESSLIST_USER IS NOT NULL", proxy.NodeAttribute, "_client_name"), ownUser)
}

// transloadServer is the built-in upstream or another cluster.
type transloadServer struct{ conn *source.Conn }

func (s transloadServer) setSuperReadOnly(ctx context.Context, _ source.Config) error {
	return s.conn.Execute(ctx, "SET PERSIST super_read_only = ON")
}

func (transloadServer) completeFence(context.Context, Session, state.Record) error { return nil }

func (transloadServer) listUnfenceStatements(unfenceScope, state.PersistedValue) []string {
	return []string{"SET PERSIST super_read_only = OFF"}
}

// listClients counts every unproxied session of ownUser as the migration's. On a release without proxy.ProxiedSessionsQuery, it
// recognizes only the nodes that respond.
func (s transloadServer) listClients(ctx context.Context, ownUser string, getResponses func() map[string]proxy.Response) ([]sourceClient, error) {
	nodeByID := map[uint64]string{}
	for node, response := range getResponses() {
		for _, id := range response.SourceIDs {
			nodeByID[uint64(id)] = node
		}
	}
	clients, err := queryClients(ctx, s.conn, "SELECT ID, USER, HOST, '', '"+ownLibraryName+"' FROM information_schema.PROCESSLIST", ownUser)
	for index := range clients {
		clients[index].node, clients[index].mayBeProxied = nodeByID[clients[index].connectionID], true
	}
	if err != nil {
		return nil, err
	}
	proxied, err := queryClients(ctx, s.conn, proxy.ProxiedSessionsQuery, ownUser)
	clients = slices.DeleteFunc(clients, func(client sourceClient) bool {
		return slices.ContainsFunc(proxied, func(other sourceClient) bool { return other.connectionID == client.connectionID })
	})
	for index := range clients {
		clients[index].mayBeProxied = false
	}
	return append(clients, proxied...), err
}
