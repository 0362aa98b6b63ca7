package proxying

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/transload/transload/internal/catalog"
	"github.com/transload/transload/internal/migration/source"
	"github.com/transload/transload/internal/server/proxy"
	"github.com/transload/transload/internal/sql/accounts"
	"github.com/transload/transload/internal/sql/ddl"
	"github.com/transload/transload/internal/sql/engine"
)

// inventoryQuery returns the kind, connection ID, name and text of the state of the source's sessions, and the database and name of the
// procedure that has prepared a statement.
//
// MySQL lists only InnoDB's temporary tables. Their internal name, and the file name in other engines, is #sqlPROCESS_CONNECTION_NUMBER,
// in hexadecimal.
const inventoryQuery = `
SELECT 'variable', t.PROCESSLIST_ID, CAST(v.VARIABLE_NAME AS BINARY), CAST('' AS BINARY), CAST('' AS BINARY), CAST('' AS BINARY)
  FROM performance_schema.user_variables_by_thread v STRAIGHT_JOIN performance_schema.threads t IGNORE INDEX (PRIMARY) ON t.THREAD_ID = v.THREAD_ID
UNION ALL SELECT 'statement', t.PROCESSLIST_ID, p.STATEMENT_NAME, p.SQL_TEXT, p.OWNER_OBJECT_SCHEMA, p.OWNER_OBJECT_NAME
  FROM performance_schema.prepared_statements_instances p STRAIGHT_JOIN performance_schema.threads t IGNORE INDEX (PRIMARY) ON t.THREAD_ID = p.OWNER_THREAD_ID
  WHERE p.STATEMENT_NAME IS NOT NULL
UNION ALL SELECT IF(l.OBJECT_TYPE IN ('USER LEVEL LOCK', 'LOCKING SERVICE'), 'lock', 'table lock'), t.PROCESSLIST_ID, '', '', '', ''
  FROM performance_schema.metadata_locks l STRAIGHT_JOIN performance_schema.threads t ON t.THREAD_ID = l.OWNER_THREAD_ID
  WHERE l.OBJECT_TYPE IN ('USER LEVEL LOCK', 'LOCKING SERVICE') OR
    (l.OBJECT_TYPE, l.LOCK_TYPE) IN (('GLOBAL', 'SHARED'), ('BACKUP LOCK', 'SHARED'), ('TABLE', 'SHARED_NO_WRITE'))
UNION ALL SELECT 'table', CONV(SUBSTRING_INDEX(SUBSTRING_INDEX(NAME, '_', -2), '_', 1), 16, 10), '', '', '', ''
  FROM (SELECT NAME FROM information_schema.INNODB_TEMP_TABLE_INFO
    UNION ALL SELECT FILE_NAME FROM performance_schema.file_instances WHERE FILE_NAME LIKE '%#sql%' AND FILE_NAME RLIKE '#sql[0-9a-f]+(_[0-9a-f]+){2}[.]') names
UNION ALL SELECT 'unknown', PROCESSLIST_ID, '', '', '', '' FROM performance_schema.threads WHERE INSTRUMENTED = 'NO'
  OR EXISTS (SELECT 1 FROM performance_schema.setup_consumers WHERE ENABLED = 'NO' AND NAME IN ('global_instrumentation', 'thread_instrumentation'))
  OR EXISTS (SELECT 1 FROM performance_schema.setup_instruments WHERE ENABLED = 'NO' AND
    NAME RLIKE '^(wait/io/file/(myisam|csv|archive)|wait/lock/metadata/|memory/(memory/HP_SHARE|blackhole|sql/dd::objects))')`

// memoryTablesQuery completes inventoryQuery, whose own work table would match it. A temporary MEMORY table shows as an HP_SHARE of its thread.
// A BLACKHOLE table has only a global instrument, with one allocation at startup, and its thread owns the definition. Both also match a
// thread that was the first to open a permanent table.
const memoryTablesQuery = `
SELECT 'table', t.PROCESSLIST_ID, '', '', '', ''
  FROM performance_schema.memory_summary_global_by_event_name g STRAIGHT_JOIN performance_schema.threads t
  STRAIGHT_JOIN performance_schema.memory_summary_by_thread_by_event_name m
    ON m.THREAD_ID = t.THREAD_ID AND m.EVENT_NAME = IF(g.EVENT_NAME = 'memory/memory/HP_SHARE', g.EVENT_NAME, 'memory/sql/dd::objects')
  WHERE g.EVENT_NAME IN ('memory/memory/HP_SHARE', 'memory/blackhole/blackhole_share') AND g.CURRENT_COUNT_USED > 1 AND m.CURRENT_COUNT_USED <> 0`

// sessionInspector implements proxy.SessionInspector.
type sessionInspector struct{ config source.Config }

func (i sessionInspector) InspectSourceSessions(ctx context.Context) (inventories map[uint32]proxy.Inventory, serverUUID string, err error) {
	conn, err := source.Connect(ctx, i.config)
	if err != nil {
		return nil, "", err
	}
	defer conn.Close()
	if serverUUID, err = conn.ReadVariable(ctx, "server_uuid"); err == nil {
		inventories, err = inspectSessions(ctx, conn)
	}
	return inventories, serverUUID, err
}

func inspectSessions(ctx context.Context, conn *source.Conn) (map[uint32]proxy.Inventory, error) {
	// performance_schema keeps 1,024 bytes of a statement, and cuts it at a character.
	const maxCompleteTextSize = 1020
	rows, err := conn.Query(ctx, inventoryQuery)
	if err != nil {
		return nil, err
	}
	memoryRows, err := conn.Query(ctx, memoryTablesQuery)
	inventories, settingsByProcedure := map[uint32]proxy.Inventory{}, map[ddl.Name]engine.ParsingSettings{}
	for _, row := range append(memoryRows, rows...) {
		id, _ := strconv.ParseUint(row[1], 10, 32) // A background thread has no ID.
		inventory, procedure := inventories[uint32(id)], ddl.Name{Database: row[4], Name: row[5]}
		settings, hasSettings := settingsByProcedure[procedure]
		if procedure.Name != "" && !hasSettings {
			if settings, hasSettings, err = readProcedureSettings(ctx, conn, procedure); err != nil {
				return nil, err
			} else if hasSettings {
				settingsByProcedure[procedure] = settings
			}
		}
		switch kind, name, text := row[0], row[2], row[3]; {
		case kind == "variable" && strings.Contains(name, "?"): // It may stand for a character outside utf8mb3.
			inventory.PinReason = proxy.PinReasonVariableName
		case kind == "variable":
			inventory.UserVariables = append(inventory.UserVariables, name)
		case kind == "lock":
			inventory.PinReason = proxy.PinReasonNamedLock
		case kind == "table":
			inventory.PinReason = proxy.PinReasonTemporaryTable
		case kind == "table lock":
			inventory.PinReason = proxy.PinReasonTableLock
		case kind == "unknown":
			inventory.PinReason = proxy.PinReasonUnknownState
		case len(text) > maxCompleteTextSize, procedure.Name != "" && !hasSettings:
			inventory.PinReason = proxy.PinReasonNamedStatement
		default:
			if inventory.NamedStatements == nil {
				inventory.NamedStatements, inventory.NamedSettings = map[string]string{}, map[string]engine.ParsingSettings{}
			}
			if inventory.NamedStatements[name] = text; hasSettings {
				inventory.NamedSettings[name] = settings
			}
		}
		inventories[uint32(id)] = inventory
	}
	return inventories, err
}

// readProcedureSettings returns the settings under which procedure prepares statements.
func readProcedureSettings(ctx context.Context, conn *source.Conn, procedure ddl.Name) (settings engine.ParsingSettings, exists bool, err error) {
	rows, err := conn.Query(ctx, "SELECT SQL_MODE, COLLATION_CONNECTION FROM information_schema.ROUTINES WHERE ROUTINE_TYPE = 'PROCEDURE' AND ROUTINE_SCHEMA = "+
		catalog.QuoteString(procedure.Database)+" AND ROUTINE_NAME = "+catalog.QuoteString(procedure.Name))
	if err != nil || len(rows) == 0 {
		return settings, false, err
	}
	return engine.ParsingSettings{Database: procedure.Database, SQLMode: rows[0][0], Collation: rows[0][1]}, true, nil
}

// listUnproxiedAccounts returns a warning for each account as which a node cannot log in to the source.
func (c *Coordinator) listUnproxiedAccounts(ctx context.Context, conn *source.Conn) (warnings []string, err error) {
	set, err := accounts.Load(c.store.Machine.State().Records)
	if err != nil {
		return nil, err
	}
	row, err := conn.QueryRow(ctx, "SELECT SUBSTRING_INDEX(USER(), '@', -1)", 1)
	if err != nil {
		return nil, err
	}
	hosts := row[:1]
	for _, peer := range c.config.ListPeerSQLAddresses() {
		host, _, _ := net.SplitHostPort(peer)
		hosts = append(hosts, host)
	}
	addressesByNode := make([][]netip.Addr, len(hosts))
	for index, host := range hosts {
		addressesByNode[index] = resolveNodeHost(ctx, host, net.DefaultResolver.LookupNetIP)
	}
	for _, account := range set.List() {
		if account.IsReserved() || account.IsLocal || account.Locked {
			continue
		}
		isAccepted := func(address netip.Addr) bool {
			matched := set.Match(account.User, address)
			return matched != nil && set.HaveSamePrivileges(account.Name, matched.Name)
		}
		for _, addresses := range addressesByNode {
			if len(addresses) > 0 && !slices.ContainsFunc(addresses, isAccepted) {
				warnings = append(warnings, fmt.Sprintf("warning: account %s cannot use the proxy, because the source sees the address of a node, such as %s. "+
					"Remedy: create that user for the nodes' addresses on the source, with the same password and grants.", account.Name, addresses[0]))
				break
			}
		}
	}
	return warnings, nil
}

// resolveNodeHost returns the addresses from which a node on host may reach the source, or none if host does not resolve.
func resolveNodeHost(ctx context.Context, host string, lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)) (addresses []netip.Addr) {
	if address, err := netip.ParseAddr(strings.Replace(host, "localhost", "127.0.0.1", 1)); err == nil {
		return []netip.Addr{address}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	resolved, _ := lookUp(ctx, "ip", host)
	for _, address := range resolved {
		// Debian maps a machine's own name to 127.0.1.1, which the source never sees.
		if !address.IsLoopback() {
			addresses = append(addresses, address.Unmap())
		}
	}
	return addresses
}

// checkSessionInspection rejects a source on which the proxy would fail to read the state of a session.
func checkSessionInspection(ctx context.Context, conn *source.Conn) error {
	if conn.Profile().IsCluster {
		if _, err := conn.Query(ctx, proxy.SessionStateQuery); err != nil {
			return fmt.Errorf("the source does not report the state of its sessions; upgrade it: %w", err)
		}
		return nil
	}
	if err := conn.Execute(ctx, "SET @probe = 1", "PREPARE probe FROM 'DO 1'", "DO GET_LOCK(CONCAT('transload.probe.', CONNECTION_ID()), 0)"); err != nil {
		return err
	}
	inventories, err := inspectSessions(ctx, conn)
	if source.IsAccessDenied(err) {
		return fmt.Errorf("%w; grant PROCESS, and SELECT ON performance_schema.*, to the source account", err)
	}
	if own := inventories[conn.ConnectionID()]; err == nil && (own.PinReason != proxy.PinReasonNamedLock || len(own.UserVariables) == 0 || len(own.NamedStatements) == 0) {
		return errors.New("the source's performance_schema does not show user variables, prepared statements, metadata locks, files and memory; restore its default settings")
	}
	return err
}

// CheckSessionRecognition rejects a source on which a cutover could not find the sessions of a node that does not answer.
func CheckSessionRecognition(ctx context.Context, conn *source.Conn) error {
	// This holds proxy.NodeAttribute with the longest host name.
	const minimumAttributesSize = 300
	if conn.Profile().IsCluster {
		return nil
	}
	row, err := conn.QueryRow(ctx, "SELECT @@global.performance_schema_session_connect_attrs_size, "+
		"(SELECT VARIABLE_VALUE FROM performance_schema.global_status WHERE VARIABLE_NAME = 'Performance_schema_thread_instances_lost')", 2)
	if err != nil {
		return err
	}
	if size, _ := strconv.Atoi(row[0]); size < minimumAttributesSize {
		return fmt.Errorf("performance_schema_session_connect_attrs_size is %d on the source, and recognizing proxied sessions needs %d; restart it with the default",
			size, minimumAttributesSize)
	}
	if row[1] != "0" {
		return errors.New("the source's performance_schema omits sessions, so proxied ones cannot be recognized; restart it with the default performance_schema_max_thread_instances")
	}
	return nil
}
