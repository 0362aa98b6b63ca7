"""The checks of snapshots, table locks and moved row counts refuse no statement that they need not."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE FUNCTION d.f() RETURNS INT DETERMINISTIC RETURN 1")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    cluster.run("migrate", "cutover")
    node = cluster.get_leader()
    connection, failures = node.connect(user="admin", database="d"), []

    def record_failure(*statements: str) -> None:
        try:
            query(connection, *statements)
        except pymysql.MySQLError as error:
            failures.append(f"{statements[-1]} got {error.args[0]}")

    query(connection, "BEGIN", "SELECT * FROM t")
    if not IS_CONTROL:
        node.query("ALTER FUNCTION d.f COMMENT 'reviewed'")
    record_failure("SELECT f()")
    record_failure("LOCK TABLES t WRITE" if IS_CONTROL else "LOCK TABLES t READ", "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)")
    query(connection, "UNLOCK TABLES")
    cluster.run("migrate", "rollback")
    record_failure("SELECT 1" if IS_CONTROL else "SHOW TABLES", "SELECT FOUND_ROWS()")
    expect(not failures, "; ".join(failures))


run_scenario(scenario)
