"""On MySQL 5.7, `DELETE o, i FROM orders o LEFT JOIN items i ...` is applied.

For a changed table on the inner side of an outer join, 5.7 marks every column of the table map as nullable.

MIG-10, MIG-19. Control: an inner join.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY)", "CREATE TABLE items (id INT PRIMARY KEY, order_id INT)",
                 "INSERT INTO orders VALUES (1), (2)", "INSERT INTO items VALUES (10, 1), (20, 2)")
    cluster.follow(source)
    source.query("USE d", f"DELETE o, i FROM orders o {'INNER' if IS_CONTROL else 'LEFT'} JOIN items i ON i.order_id = o.id WHERE o.id = 1")
    result = cluster.run("migrate", "wait", check=False)
    expect(result.returncode == 0, f"migrate wait failed: {result.stderr.strip()[-400:]}")
    expect(cluster.nodes[0].query("SELECT * FROM d.items") == [(20, 2)], "the cluster has other rows than the source")


run_scenario(check_scenario)
