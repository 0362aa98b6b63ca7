"""P2, MIG-10: the stream runs the cascades that the source ran.

Trigger: the trigger of a MyISAM table in an unmigrated database, which the migration's account cannot see, sets foreign_key_checks between two deletes.
Expected: both sides keep the same children, or the cutover is refused.
Actual: the cluster deletes a child that the source kept. Only `migrate verify` finds that.
Control: the account has the TRIGGER privilege on every database.
Cause: one rows event has both deletes, with the flags of the first, and the MyISAM table is logged in another transaction; see stream/hidden_triggers.go.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario, wait_until


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", "CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (1), (2), (3)",
                 "CREATE TABLE items (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE)", "INSERT INTO items TABLE orders",
                 "CREATE DATABASE other", "CREATE TABLE other.requests (id INT) ENGINE = MyISAM", "CREATE USER app", "GRANT ALL ON *.* TO app",
                 "CREATE DEFINER = app TRIGGER other.remove_orders AFTER INSERT ON other.requests FOR EACH ROW BEGIN "
                 "DELETE FROM d.orders WHERE id = 1; SET foreign_key_checks = 0; DELETE FROM d.orders WHERE id = 2; END")
    if not IS_CONTROL:
        source.query("GRANT TRIGGER ON d.* TO admin", "REVOKE TRIGGER ON *.* FROM admin")
    cluster.follow(source, "--databases", "d")
    source.query("DELETE FROM d.orders WHERE id = 3")
    wait_until(lambda: len(cluster.nodes[0].query("TABLE d.items")) == 2, "the first cascade")
    cluster.run("migrate", "verify")
    expected = source.query("INSERT INTO other.requests VALUES (1)", "TABLE d.items")
    if cluster.run("migrate", "cutover", "--no-reverse-stream", check=IS_CONTROL).returncode == 0:
        actual = cluster.nodes[0].query("TABLE d.items")
        expect(actual == expected, f"after the cutover the cluster has the items {actual} and the source {expected}")


run_scenario(scenario)
