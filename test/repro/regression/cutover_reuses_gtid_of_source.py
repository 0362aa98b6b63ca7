"""Before a cutover, an administrator commits a later GTID of the cluster on the source. The old source must not skip a client's write for it.

CUT-8: a rollback returns every acknowledged write to the source, or is refused.
Control: that GTID has another UUID.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    node = cluster.nodes[0]
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    [(uuid,)] = node.query("SELECT UUID()" if IS_CONTROL else "SELECT @@server_uuid")
    for first_id, number in (0, 4), (10, 20):
        source.query(f"SET gtid_next = '{uuid}:{number}'", "BEGIN", "COMMIT")
        cluster.run("migrate", "cutover")
        node.query(*(f"INSERT INTO d.t VALUES ({row_id})" for row_id in range(first_id, first_id + 10)))
        cluster.run("migrate", "rollback")
        expected, actual = node.query("TABLE d.t"), source.query("TABLE d.t")
        expect(actual == expected, f"the rollback succeeded; the cluster has {expected}, and the source {actual}")


run_scenario(check_scenario)
