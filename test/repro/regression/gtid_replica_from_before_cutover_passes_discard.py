"""A replica that was copied from the cluster before its first cutover stops after a discard or a recopy, although the source is idle.

A copy from after the cutover follows, and so does the old source. The recopy leaves gtid_executed equal to the source's.
"""
from harness import PASSWORD, Cluster, MySQL, Server, expect, run_scenario, wait_until

EXECUTED_QUERY = "SELECT @@GLOBAL.gtid_executed"
ERROR_QUERY = "SELECT 1 FROM performance_schema.replication_connection_status WHERE last_error_message LIKE '%1236%'"


def is_rejected(replica: MySQL, node: Server, executed_gtids: str) -> bool:
    replica.query("STOP REPLICA", "RESET REPLICA ALL", "DROP DATABASE IF EXISTS shop", "CREATE DATABASE shop",
                  "RESET BINARY LOGS AND GTIDS", f"SET GLOBAL gtid_purged = '{executed_gtids}'",
                  f"CHANGE REPLICATION SOURCE TO SOURCE_HOST = '127.0.0.1', SOURCE_PORT = {node.port}, SOURCE_USER = 'root', "
                  f"SOURCE_PASSWORD = '{PASSWORD}', SOURCE_SSL = 1, SOURCE_AUTO_POSITION = 1", "START REPLICA")
    wait_until(lambda: replica.query(ERROR_QUERY) or replica.query("SHOW TABLES FROM shop"), "error 1236 or the new table", timeout=25)
    return bool(replica.query(ERROR_QUERY))


def check_change(replica: MySQL, discards: bool, writes_before_cutover: bool) -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE shop", "CREATE TABLE shop.copied (id INT PRIMARY KEY)", "CREATE DATABASE billing")
    cluster.follow(source, "--databases", "shop")
    [(earlier_gtids,)] = node.query(EXECUTED_QUERY)
    if discards:
        cluster.run("migrate", "abort", "--discard")
        cluster.follow(source)
    else:
        cluster.run("migrate", "recopy", "--tables", "shop.copied")
        cluster.run("migrate", "wait")
        expect(node.query(EXECUTED_QUERY) == source.query(EXECUTED_QUERY), "gtid_executed differs from the source's")
    if writes_before_cutover:
        node.query("CREATE DATABASE own")
    cluster.run("migrate", "cutover")
    [(later_gtids,)] = node.query(EXECUTED_QUERY)
    node.query("CREATE TABLE shop.t (id INT PRIMARY KEY)")
    expect(is_rejected(replica, node, earlier_gtids), "the copy from before the change reports no error")
    expect(not is_rejected(replica, node, later_gtids), "the copy from after the cutover is rejected")
    cluster.run("migrate", "rollback")
    expect(source.query("SHOW TABLES FROM shop LIKE 't'"), "the old source lacks the new table")


def scenario() -> None:
    replica = MySQL()
    check_change(replica, discards=True, writes_before_cutover=False)
    check_change(replica, discards=False, writes_before_cutover=False)
    check_change(replica, discards=False, writes_before_cutover=True)


run_scenario(scenario)
