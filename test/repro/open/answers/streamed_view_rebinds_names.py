"""P3, MIG-3, SQL-1: a view returns the rows that it returns on the source.

Trigger: while the cluster follows, the source creates views with unqualified column names or a NATURAL JOIN, and later adds
a column of the same name to another table of the view. Control: the views exist before the load, which copies MySQL's
qualified text.
Expected: MySQL resolves a view's names once, at CREATE VIEW, so the new column changes nothing.
Actual: the cluster resolves them at each use. One view fails with 1052, and two silently return other rows.
`migrate verify` and `migrate cutover` succeed. A view that a client creates on the cluster has the same fault.
Cause (proven): internal/sql/ddl/program.go:123-129 stores the text of the body and expands only its wildcards, and
internal/sql/binder/view.go:26 binds that text against the current tables.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

VIEWS = {
    "joined": "SELECT status, weight FROM orders JOIN parcels USING (order_id)",
    "correlated": "SELECT order_id FROM orders o WHERE EXISTS (SELECT 1 FROM parcels p WHERE p.order_id = o.order_id AND status = 'open')",
    "natural_join": "SELECT order_id, weight FROM orders NATURAL JOIN parcels",
}


def read_view(server: Server, name: str) -> object:
    try:
        return server.query(f"SELECT * FROM d.{name}")
    except pymysql.MySQLError as error:
        return f"error {error.args[0]}"


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "USE d",
                 "CREATE TABLE orders (order_id INT PRIMARY KEY, status VARCHAR(10))", "INSERT INTO orders VALUES (1, 'open')",
                 "CREATE TABLE parcels (order_id INT PRIMARY KEY, weight INT)", "INSERT INTO parcels VALUES (1, 5)")
    create_views = [f"CREATE VIEW {name} AS {body}" for name, body in VIEWS.items()]
    if IS_CONTROL:
        source.query(*create_views, database="d")
    cluster.follow(source)
    if not IS_CONTROL:
        source.query(*create_views, database="d")
    source.query("ALTER TABLE d.parcels ADD status VARCHAR(10) DEFAULT 'packed'")
    cluster.run("migrate", "wait")
    if any(cluster.run("migrate", command, check=False).returncode for command in ("verify", "cutover")):
        return
    results = {name: (read_view(source, name), read_view(cluster.get_leader(), name)) for name in VIEWS}
    differences = [f"{name} gives {actual}, and {expected} on the source" for name, (expected, actual) in results.items() if actual != expected]
    expect(not differences, "after a successful verify and cutover, " + "; ".join(differences))


run_scenario(scenario)
