"""A view that the source creates over an invalid table gets the source's columns."""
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
    cluster.run("migrate", "verify")
    cluster.run("migrate", "cutover")
    results = {name: (read_view(source, name), read_view(cluster.get_leader(), name)) for name in ("all_rates", "all_orders")}
    differences = [f"{name} gives {actual}, and {expected} on the source" for name, (expected, actual) in results.items() if actual != expected]
    expect(not differences, "after a successful verify and cutover, " + "; ".join(differences))


run_scenario(scenario)
