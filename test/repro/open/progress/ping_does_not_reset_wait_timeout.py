"""LIMIT-6, SQL-6 (wait_timeout acts as in MySQL), CLIENT-2: only an idle connection is closed.

Trigger: a pool keeps a connection alive with COM_PING, as HikariCP's keepaliveTime, isValid() and SQLAlchemy's pool_pre_ping do.
Control: it uses SELECT 1.
Expected: as in MySQL, each command restarts wait_timeout.
Actual: the node closes the connection wait_timeout after its last SQL statement, however recently it answered a ping. An open transaction
is rolled back, and a GET_LOCK whose holder only pings is released.
Cause (proven by reading): internal/server/watchdog.go:68 measures from process.changedAt, which only statements and COM_INIT_DB set.
COM_PING, COM_STMT_PREPARE, long data and COM_RESET_CONNECTION (internal/server/commands.go:27-46) do not.
"""
import time

import pymysql

from harness import IS_CONTROL, Cluster, Violation, query, run_scenario


def scenario() -> None:
    connection = Cluster(1).get_leader().connect()
    query(connection, "SET wait_timeout = 3")
    for ping_count in range(24):
        time.sleep(0.25)
        try:
            query(connection, "SELECT 1") if IS_CONTROL else connection.ping(reconnect=False)
        except pymysql.MySQLError as error:
            raise Violation(f"the connection was closed after {ping_count} pings 0.25 s apart, with wait_timeout = 3: {error}") from None


run_scenario(scenario)
