"""P2, MIG-10: the stream runs the cascades of a table for whose engine the source has substituted InnoDB.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(["disabled_storage_engines=MyISAM"]), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    source.query("USE d", "SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'",
                 f"CREATE TABLE orders (id INT PRIMARY KEY) ENGINE={'InnoDB' if IS_CONTROL else 'MyISAM'}",
                 "CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
                 "INSERT INTO orders VALUES (1), (2)", "INSERT INTO items VALUES (1, 1), (2, 2)")
    wait_until(lambda: cluster.nodes[0].query("TABLE d.items"), "the rows")
    wait_until(lambda: "`d`.`items`" not in cluster.get_status()["migration"].get("unchecked_tables", []), "the comparison")
    source.query("DELETE FROM d.orders WHERE id = 1")
    if cluster.run("migrate", "cutover", check=IS_CONTROL).returncode:
        return
    expected, actual = (server.query("SELECT * FROM d.items ORDER BY id") for server in (source, cluster.nodes[0]))
    orphans = cluster.nodes[0].query("DELETE FROM d.orders WHERE id = 2", "SELECT * FROM d.items WHERE order_id = 2")
    expect(actual == expected and not orphans,
           f"after the cutover the cluster has the items {actual} and the source {expected}; a DELETE on the cluster leaves {orphans}")


run_scenario(scenario)
