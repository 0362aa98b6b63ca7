"""BINLOG-2: a replica that starts from the following cluster's rows and position gets the source's later writes, or an error.

Trigger: an account is created on the cluster before the migration, so the cluster has an own GTID. Control: no account is created.
"""
import os
import subprocess

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until

ERROR_QUERY = "SELECT 1 FROM performance_schema.replication_connection_status WHERE last_error_message LIKE '%1236%'"


def scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster(1)
    node = cluster.nodes[0]
    schema = "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)"
    source.query(*schema)
    if not IS_CONTROL:
        node.query("CREATE USER monitor")
    cluster.follow(source)
    replica.query("SET sql_log_bin = 0", *schema)
    file_name, position = node.query("SHOW BINARY LOG STATUS")[0][:2]
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_LOG_FILE = '{file_name}', SOURCE_LOG_POS = {position}")
    source.query("INSERT INTO d.t VALUES (2)")
    cluster.run("migrate", "cutover")
    node.query("INSERT INTO d.t VALUES (3)")
    replica.query("START REPLICA")
    wait_until(lambda: replica.query(ERROR_QUERY) or replica.query("SELECT 1 FROM d.t WHERE id = 3"), "an error or the last row")
    expected, actual = node.query("TABLE d.t"), replica.query("TABLE d.t")
    expect(replica.query(ERROR_QUERY) or actual == expected, f"the replica reports no error; expected {expected}, actual {actual}")
    # A copy of the whole binlog names no state, so it passes the cutover.
    copy = subprocess.run([f"{os.environ['MYSQL_PREFIX']}/bin/mysqlbinlog", "--no-defaults", "-h127.0.0.1", f"-P{node.port}", "-uroot", f"-p{PASSWORD}",
                           "--read-from-remote-server", "--to-last-log", node.query("SHOW BINARY LOGS")[0][0]], capture_output=True)
    expect(copy.returncode == 0, f"mysqlbinlog failed: {copy.stderr!r}")


run_scenario(scenario)
