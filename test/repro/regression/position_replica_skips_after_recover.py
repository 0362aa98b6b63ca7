"""BINLOG-2: after `recover`, a replica that follows by file and position gets error 1236, even if its position is a transaction boundary
in the new binlog. It can then follow the new files.
"""
import subprocess

from harness import IS_CONTROL, PASSWORD, TRANSLOAD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    replica, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    for server in node, replica:
        server.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    expect(node.query("SHOW REPLICA STATUS FOR CHANNEL ''") == [], "the cluster reports a replication channel")
    file_name, position = node.query("SHOW BINARY LOG STATUS")[0][:2]
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_USER = 'root', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_LOG_FILE = '{file_name}', SOURCE_LOG_POS = {position}", "START REPLICA")
    node.query(*(f"INSERT INTO d.t VALUES ({row_id})" for row_id in range(10)))
    wait_until(lambda: replica.query("SELECT 1 FROM d.t WHERE id = 9"), "replication")
    replica.query("STOP REPLICA")
    node.kill()
    if not IS_CONTROL:
        subprocess.run([TRANSLOAD, "recover", "--accept-data-loss", *node.command[2:]], check=True, capture_output=True)
    cluster.start()
    node.query(*(f"INSERT INTO d.t VALUES ({row_id})" for row_id in range(10, 30)))
    replica.query("START REPLICA")
    wait_until(lambda: replica.query("SELECT 1 FROM performance_schema.replication_connection_status WHERE last_error_message LIKE '%1236%' "
                                     "UNION SELECT 1 FROM d.t WHERE id = 29"), "an error or the last row")
    row_ids = {row_id for row_id, in replica.query("TABLE d.t")}
    expect(29 not in row_ids or len(row_ids) == 30, f"the replica has row 29, but skipped {sorted(set(range(30)) - row_ids)} without an error")
    if not IS_CONTROL:
        file_name = node.query("SHOW BINARY LOGS")[0][0]
        replica.query("STOP REPLICA", f"CHANGE REPLICATION SOURCE TO SOURCE_LOG_FILE = '{file_name}', SOURCE_LOG_POS = 4", "START REPLICA")
        wait_until(lambda: len(replica.query("TABLE d.t")) == 30, "the rows of the new binlog")


run_scenario(scenario)
