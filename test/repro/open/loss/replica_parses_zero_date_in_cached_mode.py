"""BINLOG-1: a replica gets the cluster's rows.

Trigger: a reader in the default sql_mode opens a table on an ordinary replica. A session without NO_ZERO_DATE then stores a zero STR_TO_DATE on the cluster.
Expected: the zero date on both. Actual: NULL on the replica.
Control: the reader has the writer's mode.
Cause: MySQL evaluates the column again, in the date modes of the session that opened the table.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    replica, node = MySQL(["table_open_cache_instances=1"]), Cluster(1).nodes[0]

    def replicate_statements(*statements: str) -> None:
        [(executed,)] = node.query(*statements, "SELECT @@gtid_executed")
        replica.query("START REPLICA")
        wait_until(lambda: replica.query(f"SELECT GTID_SUBSET('{executed}', @@gtid_executed)") == [(1,)], "replication")
        replica.query("STOP REPLICA")

    replica.query(f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_USER = 'root', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_AUTO_POSITION = 1")
    replicate_statements("CREATE DATABASE d", "CREATE TABLE d.t (input CHAR(10) PRIMARY KEY, day DATE AS (STR_TO_DATE(input, '%Y-%m-%d')) STORED)")
    replica.query("SET sql_mode = " + ("''" if IS_CONTROL else "DEFAULT"), "FLUSH LOCAL TABLES", "TABLE d.t", "DO 1")
    replicate_statements("SET sql_mode = ''", "INSERT INTO d.t (input) VALUES ('0000-00-00')")
    expected, actual = node.query("TABLE d.t"), replica.query("TABLE d.t")
    expect(actual == expected, f"the cluster has {expected}, and the replica {actual}")


run_scenario(scenario)
