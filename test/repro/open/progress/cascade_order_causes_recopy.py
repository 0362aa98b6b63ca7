"""Each DELETE whose cascades depend on the order of the source's indexes makes the migration copy the child tables again (K81).

Control: the parent's indexes were created in the order of its definition.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", f"CREATE TABLE orders (id INT PRIMARY KEY, number INT UNIQUE, code INT NOT NULL {'UNIQUE' if IS_CONTROL else ''})",
                 "DO 0" if IS_CONTROL else "ALTER TABLE orders ADD UNIQUE (code)",
                 "CREATE TABLE shipments (id INT PRIMARY KEY, number INT UNIQUE, code INT, FOREIGN KEY (code) REFERENCES orders (code) ON DELETE CASCADE, "
                 "FOREIGN KEY (number) REFERENCES orders (number) ON DELETE SET NULL)",
                 "CREATE TABLE labels (id INT PRIMARY KEY, number INT, FOREIGN KEY (number) REFERENCES shipments (number) ON DELETE CASCADE ON UPDATE CASCADE)",
                 "INSERT INTO orders VALUES (1, 1, 1), (2, 2, 2)", "INSERT INTO shipments TABLE orders", "INSERT INTO labels VALUES (1, 1), (2, 2)")
    cluster.follow(source)
    for row_id in 1, 2:
        source.query(f"DELETE FROM d.orders WHERE id = {row_id}")
        cluster.run("migrate", "wait")
    recopy_count = cluster.get_status()["migration"].get("recopy_count", 0)
    expect(recopy_count == 0, f"two deletes of one row have caused {recopy_count} recopies")


run_scenario(check_scenario)
