"""K15: An administrator adds a GTID of the cluster to the old source's gtid_purged, beside the running applier.
That skips the transaction without an error or a binlog event, and the rollback succeeds without its rows.

CUT-8: a rollback returns every acknowledged write to the source, or is refused.
Control: the administrator adds nothing, and the rollback succeeds.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(["log_replica_updates=OFF"]), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, balance INT)", "INSERT INTO d.t VALUES (1, 0), (2, 0)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query("UPDATE d.t SET balance = 1 WHERE id = 2")
    wait_until(lambda: source.query("SELECT 1 FROM d.t WHERE balance = 1"), "the reverse stream")
    [(cluster_uuid, executed)] = node.query("SELECT @@server_uuid, @@gtid_executed")
    [last_number] = [int(part.replace("-", ":").split(":")[-1]) for part in executed.split(",") if cluster_uuid in part]
    if not IS_CONTROL:
        source.query(f"SET GLOBAL gtid_purged = '+{cluster_uuid}:{last_number + 1}'")
    node.query("UPDATE d.t SET balance = 100 WHERE id = 1")
    if cluster.run("migrate", "rollback", check=IS_CONTROL).returncode:
        cluster.run("migrate", "resend", "--tables", "d.t")
        cluster.run("migrate", "rollback")
    expected, actual = node.query("TABLE d.t"), source.query("TABLE d.t")
    expect(actual == expected, f"the rollback succeeded; the cluster has {expected}, and the source {actual}")


run_scenario(check_scenario)
