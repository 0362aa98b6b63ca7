"""BINLOG-2: a replica that was copied from the cluster before its first cutover passes `abort --discard` and a new load if the source is idle.

Control: the source logs one transaction. Cause: see journal/bug-gtid-replica-passes-discard.md.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE shop", "CREATE DATABASE billing")
    cluster.follow(source, "--databases", "shop")
    [(executed_gtids,)] = node.query("SELECT @@GLOBAL.gtid_executed")
    cluster.run("migrate", "abort", "--discard")
    if IS_CONTROL:
        source.query("CREATE TABLE billing.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query("CREATE TABLE shop.t (id INT PRIMARY KEY)")
    replica.query("CREATE DATABASE shop", "RESET BINARY LOGS AND GTIDS", f"SET GLOBAL gtid_purged = '{executed_gtids}'",
                  f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_USER = 'root', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_AUTO_POSITION = 1", "START REPLICA")
    error_query = "SELECT 1 FROM performance_schema.replication_connection_status WHERE last_error_message LIKE '%1236%'"
    wait_until(lambda: replica.query(error_query) or replica.query("SHOW TABLES FROM shop"), "error 1236 or the new table", timeout=25)
    expect(replica.query(error_query), "the replica lacks the database billing and reports no error")


run_scenario(scenario)
