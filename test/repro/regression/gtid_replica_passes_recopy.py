"""BINLOG-2: a recopy after a rollback stops a GTID replica, even if the source has logged nothing. The old source passes it."""
from harness import PASSWORD, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, replica, cluster = MySQL(), MySQL(), Cluster(1)
    node = cluster.nodes[0]
    for server in source, replica:
        server.query("CREATE DATABASE shop", "CREATE TABLE shop.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    [(executed_gtids,)] = node.query("SELECT @@GLOBAL.gtid_executed")
    cluster.run("migrate", "rollback")
    source.query("SET sql_log_bin = 0", "INSERT INTO shop.t VALUES (1)")
    cluster.run("migrate", "recopy", "--tables", "shop.t")
    cluster.run("migrate", "cutover")
    node.query("INSERT INTO shop.t VALUES (2)")
    replica.query("RESET BINARY LOGS AND GTIDS", f"SET GLOBAL gtid_purged = '{executed_gtids}'",
                  f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_USER = 'root', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_AUTO_POSITION = 1", "START REPLICA")
    error_query = "SELECT 1 FROM performance_schema.replication_connection_status WHERE last_error_message LIKE '%1236%'"
    wait_until(lambda: replica.query(f"{error_query} UNION TABLE shop.t"), "error 1236 or the last row", timeout=25)
    expect(replica.query(error_query), "the replica lacks the recopied row and reports no error")
    cluster.run("migrate", "rollback")
    expect(source.query("TABLE shop.t") == [(1,), (2,)], "the old source lacks the cluster's row")


run_scenario(scenario)
