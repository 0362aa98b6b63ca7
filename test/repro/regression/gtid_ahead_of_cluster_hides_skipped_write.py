"""An administrator adds the cluster's next GTID and a much later one to the old source. The applier skips the cluster's next transaction.

CUT-8: a rollback returns every acknowledged write to the source, or is refused.
Control: the administrator adds nothing.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def check_rollback(uses_gtid_purged: bool) -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, balance INT)", "INSERT INTO d.t VALUES (1, 0), (2, 0)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query("UPDATE d.t SET balance = 1 WHERE id = 2")
    wait_until(lambda: source.query("SELECT 1 FROM d.t WHERE balance = 1"), "the reverse stream")
    [(cluster_uuid, executed)] = node.query("SELECT @@server_uuid, @@gtid_executed")
    [last_number] = [int(part.replace("-", ":").split(":")[-1]) for part in executed.split(",") if cluster_uuid in part]
    for number in [] if IS_CONTROL else [last_number + 1, last_number + 1000]:
        source.query(*[f"SET GLOBAL gtid_purged = '+{cluster_uuid}:{number}'"] if uses_gtid_purged else [f"SET gtid_next = '{cluster_uuid}:{number}'", "BEGIN", "COMMIT"])
    node.query("UPDATE d.t SET balance = 100 WHERE id = 1")
    result = cluster.run("migrate", "rollback", check=IS_CONTROL)
    if result.returncode:
        expect(source.query("SELECT balance FROM d.t WHERE id = 1") == [(0,)], f"the source has the update, but the rollback failed: {result.stderr}")
        node.query("UPDATE d.t SET balance = 2 WHERE id = 2")  # The cluster accepts writes again.
        return
    expected, actual = node.query("TABLE d.t"), source.query("TABLE d.t")
    expect(actual == expected, f"uses_gtid_purged={uses_gtid_purged}: the rollback succeeded; the cluster has {expected}, and the source {actual}")


def check_scenario() -> None:
    check_rollback(uses_gtid_purged=False)
    check_rollback(uses_gtid_purged=True)


run_scenario(check_scenario)
