"""BINLOG-2: a GTID replica gets error 1236 at `abort --discard` and a new load, because the binlog has none of the loaded rows.

--control omits the rollback, the discard and the second load.
"""
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster(1)
    node = cluster.nodes[0]
    for server, database in (source, "shop"), (source, "billing"), (replica, "shop"):
        server.query(f"CREATE DATABASE {database}", f"CREATE TABLE {database}.t (id INT PRIMARY KEY)", f"INSERT INTO {database}.t VALUES (1)")
    cluster.follow(source, "--databases", "shop")
    cluster.run("migrate", "cutover")
    executed_gtids = node.query("SELECT @@GLOBAL.gtid_executed")[0][0]
    replica.query("RESET BINARY LOGS AND GTIDS", f"SET GLOBAL gtid_purged = '{executed_gtids}'",
                  f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_USER = 'root', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_AUTO_POSITION = 1", "START REPLICA")
    node.query("INSERT INTO shop.t VALUES (2)")
    wait_until(lambda: replica.query("SELECT 1 FROM shop.t WHERE id = 2"), "replication")
    replica.query("STOP REPLICA")
    if not IS_CONTROL:
        cluster.run("migrate", "rollback")
        cluster.run("migrate", "abort", "--discard")
        cluster.follow(source, "--databases", "shop,billing")
        cluster.run("migrate", "cutover")
    node.query("INSERT INTO shop.t VALUES (3)")
    replica.query("START REPLICA")
    error_query = "SELECT 1 FROM performance_schema.replication_connection_status WHERE last_error_message LIKE '%1236%'"
    wait_until(lambda: replica.query(f"{error_query} UNION SELECT 1 FROM shop.t WHERE id = 3"), "error 1236 or the last row", timeout=25)
    database_query = "SHOW DATABASES LIKE 'billing'"
    expect(replica.query(error_query) or replica.query(database_query) == node.query(database_query), "the replica lacks the database billing and reports no error")


run_scenario(scenario)
