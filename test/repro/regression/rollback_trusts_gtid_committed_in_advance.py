"""K15: An administrator commits a GTID of the cluster on the old source before its applier does.
The applier skips that transaction without an error or a restart, and the rollback succeeds without its rows.

CUT-8: a rollback returns every acknowledged write to the source, or is refused.
Control: the administrator commits nothing, and the rollback succeeds.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario, wait_until


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, balance INT)", "INSERT INTO d.t VALUES (1, 0), (2, 0)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    node.query("UPDATE d.t SET balance = 1 WHERE id = 2")
    wait_until(lambda: source.query("SELECT 1 FROM d.t WHERE balance = 1"), "the reverse stream")
    [(cluster_uuid,)] = node.query("SELECT @@server_uuid")
    [(executed,)] = source.query("SELECT @@gtid_executed")
    [last_number] = [int(part.replace("-", ":").split(":")[-1]) for part in executed.split(",") if cluster_uuid in part]
    with source.connect() as administrator:
        if not IS_CONTROL:
            query(administrator, f"SET gtid_next = '{cluster_uuid}:{last_number + 1}'", "BEGIN")  # The applier waits for the owner of a GTID.
        node.query("UPDATE d.t SET balance = 100 WHERE id = 1")
        query(administrator, "COMMIT")
    if cluster.run("migrate", "rollback", check=IS_CONTROL).returncode:
        expect(source.query("SELECT balance FROM d.t WHERE id = 1") == [(0,)], "the rollback failed although the source has the update")
        cluster.run("migrate", "resend", "--tables", "d.t")
        cluster.run("migrate", "rollback")
    expected, actual = node.query("TABLE d.t"), source.query("TABLE d.t")
    expect(actual == expected, f"the rollback succeeded; the cluster has {expected}, and the source {actual}")


run_scenario(check_scenario)
