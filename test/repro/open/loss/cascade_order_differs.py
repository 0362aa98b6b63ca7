"""MIG-10, P2: the stream runs cascades as the source did.

Trigger: a child row references its parent twice: the primary key with ON DELETE CASCADE, and a unique key with ON DELETE SET NULL.
The second constraint's name sorts first, and a grandchild references that nullable column. Control: the names sort the other way.
Expected: InnoDB runs the actions index by index, starting with the parent's primary key, so child and grandchild are deleted.
Actual: the cluster runs SET NULL first, and keeps the grandchild that the source deleted. The cutover succeeds.
Cause (proven by the control): internal/catalog/lookup.go:41 orders the references by constraint name only, and
internal/migration/stream/cascade.go:40 executes them in that order.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "USE d",
                 "CREATE TABLE orders (id INT PRIMARY KEY, number INT UNIQUE)",
                 "CREATE TABLE shipments (id INT PRIMARY KEY, order_id INT, order_number INT UNIQUE, "
                 "CONSTRAINT m FOREIGN KEY (order_id) REFERENCES orders (id) ON DELETE CASCADE, "
                 f"CONSTRAINT {'z' if IS_CONTROL else 'a'} FOREIGN KEY (order_number) REFERENCES orders (number) ON DELETE SET NULL)",
                 "CREATE TABLE labels (id INT PRIMARY KEY, order_number INT, "
                 "FOREIGN KEY (order_number) REFERENCES shipments (order_number) ON DELETE CASCADE ON UPDATE CASCADE)",
                 "INSERT INTO orders VALUES (1, 100)", "INSERT INTO shipments VALUES (1, 1, 100)", "INSERT INTO labels VALUES (1, 100)")
    cluster.follow(source)
    source.query("DELETE FROM d.orders")
    cluster.run("migrate", "cutover")
    expected, actual = (server.query("SELECT * FROM d.labels") for server in (source, cluster.get_leader()))
    expect(actual == expected, f"after the cutover the cluster has the labels {actual} and the source {expected}")


run_scenario(scenario)
