"""A replica that starts at the position of a following cluster with an idle source waits for the cutover, and then follows.

Trigger: the cutover comes after the replica's SOURCE_RETRY_COUNT (2 here, 10 by default in MySQL 8.4) of reconnections. Control: it comes at once.
"""
import time

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until

STOPPED_QUERY = "SELECT 1 FROM performance_schema.replication_connection_status WHERE service_state = 'OFF'"


def scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster(1)
    node = cluster.nodes[0]
    schema = "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)"
    source.query(*schema)
    cluster.follow(source)
    replica.query("SET sql_log_bin = 0", *schema)
    file_name, position = node.query("SHOW BINARY LOG STATUS")[0][:2]
    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_USER = 'admin', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_LOG_FILE = '{file_name}', SOURCE_LOG_POS = {position}, "
                  "SOURCE_HEARTBEAT_PERIOD = 0.5, SOURCE_CONNECT_RETRY = 1, SOURCE_RETRY_COUNT = 2", "START REPLICA")
    time.sleep(0 if IS_CONTROL else 8)
    cluster.run("migrate", "cutover")
    node.query("INSERT INTO d.t VALUES (1)")
    wait_until(lambda: replica.query(STOPPED_QUERY) or replica.query("TABLE d.t"), "the row or the end of the receiver thread")
    expect(not replica.query(STOPPED_QUERY), "the replica's receiver thread stopped before the cutover")


run_scenario(scenario)
