"""MIG-3, MIG-14, P3: views arrive exactly; DDL that depends on an invalid table is not repeated from its stale definition.

Trigger: the source runs CREATE VIEW ... AS SELECT * while the view's table is invalid in the cluster. Here one table is
renamed into the migration, and another gains a column after a write in statement format. The stream is paused meanwhile,
which stands for any lag. Control: the views are created after `migrate wait`.
Expected: the views return the source's columns and rows, or verify or the cutover refuses.
Actual: * expands to the placeholder's column `not_copied_yet` (error 1356 for good), or to the old columns (a column is
silently missing). The recopy keeps the views, and `migrate verify` and `migrate cutover` succeed.
Cause (proven): internal/migration/stream/refused_ddl.go:98. usesInvalidTable ignores views, and
internal/sql/ddl/program.go:129 expands their wildcards from the invalid definition.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def read_view(server: Server, name: str) -> object:
    try:
        return server.query(f"SELECT * FROM d.{name}")
    except pymysql.MySQLError as error:
        return f"error {error.args[0]}"


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.orders (id INT PRIMARY KEY, total INT)", "INSERT INTO d.orders VALUES (1, 10)",
                 "CREATE DATABASE staging", "CREATE TABLE staging.rates (id INT PRIMARY KEY, rate INT)", "INSERT INTO staging.rates VALUES (1, 2)")
    cluster.follow(source, "--databases", "d")
    cluster.run("migrate", "pause")
    source.query("RENAME TABLE staging.rates TO d.rates")
    source.query("SET binlog_format = STATEMENT", "UPDATE d.orders SET total = 11")
    source.query("ALTER TABLE d.orders ADD tax INT DEFAULT 7")
    if IS_CONTROL:
        cluster.run("migrate", "resume")
        cluster.run("migrate", "verify")
    source.query("CREATE VIEW d.all_rates AS SELECT * FROM d.rates", "CREATE VIEW d.all_orders AS SELECT * FROM d.orders")
    cluster.run("migrate", "resume", check=False)
    cluster.run("migrate", "wait")
    if any(cluster.run("migrate", command, check=False).returncode for command in ("verify", "cutover")):
        return
    results = {name: (read_view(source, name), read_view(cluster.get_leader(), name)) for name in ("all_rates", "all_orders")}
    differences = [f"{name} gives {actual}, and {expected} on the source" for name, (expected, actual) in results.items() if actual != expected]
    expect(not differences, "after a successful verify and cutover, " + "; ".join(differences))


run_scenario(scenario)
