"""BINLOG-2: a stream never skips a transaction. docs/operations.md asks to reload only a replica that has GTIDs which the recovered cluster lacks.

Trigger: a MySQL replica follows by file and position and is caught up. The operator runs `recover`, which loses nothing.
Clients write transactions of equal size before the replica reconnects (by default, it retries after 60 s).
Expected: the replica gets every row, or error 1236.
Actual: it continues without an error, and lacks the first transactions after the recovery. With unequal sizes, the old position
is usually inside an event and gets 1236.
Control: a plain restart in place of `recover`.
Cause: the new server UUID restarts the GTID numbers, so the new binlog reuses the name binlog.000001 with other content;
findFileByName (binlogserver/dump.go) checks only name and size. MySQL's RESET BINARY LOGS has the same hazard.
443ddc7: has it too.
"""
import subprocess

from harness import IS_CONTROL, PASSWORD, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster(1)
    for server in source, replica:
        server.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--no-reverse-stream")
    node = cluster.nodes[0]
    file_name, position = node.query("SHOW BINARY LOG STATUS")[0][:2]
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_USER = 'root', SOURCE_CONNECT_RETRY = 15, "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_LOG_FILE = '{file_name}', SOURCE_LOG_POS = {position}", "START REPLICA")
    node.query(*(f"INSERT INTO d.t VALUES ({row_id})" for row_id in range(10)))
    wait_until(lambda: replica.query("SELECT 1 FROM d.t WHERE id = 9"), "replication")
    node.kill()
    if not IS_CONTROL:
        subprocess.run([TRANSLOAD, "recover", "--accept-data-loss", *node.command[2:]], check=True, capture_output=True)
    cluster.start()
    node.query(*(f"INSERT INTO d.t VALUES ({row_id})" for row_id in range(10, 30)))
    wait_until(lambda: replica.query("SELECT 1 FROM performance_schema.replication_connection_status WHERE last_error_message LIKE '%1236%' "
                                     "UNION SELECT 1 FROM d.t WHERE id = 29"), "an error or the last row")
    row_ids = {row_id for row_id, in replica.query("TABLE d.t")}
    expect(29 not in row_ids or len(row_ids) == 30, f"the replica has row 29, but skipped {sorted(set(range(30)) - row_ids)} without an error")


run_scenario(scenario)
