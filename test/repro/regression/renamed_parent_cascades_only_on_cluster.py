"""No child row is lost after an ALTER TABLE that renames and copies its parent."""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY, total INT)",
                 "CREATE TABLE items (id INT PRIMARY KEY, order_id INT, FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE)",
                 "INSERT INTO orders VALUES (1, 1), (2, 2)", "INSERT INTO items VALUES (1, 1), (2, 2)")
    cluster.follow(source)
    if IS_CONTROL:
        source.query("ALTER TABLE d.orders RENAME d.sales", "ALTER TABLE d.sales MODIFY total BIGINT")
    else:
        source.query("ALTER TABLE d.orders RENAME d.sales, MODIFY total BIGINT")
    executed = source.query("SELECT @@global.gtid_executed")[0][0]
    wait_until(lambda: cluster.get_status()["migration"]["applied_gtid_set"] == executed, "the DDL")
    wait_until(lambda: not cluster.get_status()["migration"].get("unchecked_tables"), "the comparison")
    source.query("DELETE FROM d.sales WHERE id = 1")
    if cluster.run("migrate", "cutover", check=IS_CONTROL).returncode:
        return
    expected, actual = (server.query("SELECT * FROM d.items ORDER BY id") for server in (source, cluster.nodes[0]))
    expect(actual == expected, f"after the cutover the cluster has the items {actual} and the source {expected}")


run_scenario(scenario)
