"""K32: After `migrate finish`, an account that also uses the source's other data must not read the stale rows of migrated tables.

Control: `--keep-source-readable`, after which every read succeeds.
"""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario


def is_readable(connection: pymysql.Connection, table: str) -> bool:
    try:
        query(connection, f"SELECT * FROM {table}")
    except pymysql.MySQLError:
        return False
    return True


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    tables, users = ["d.t", "partial.t", "partial.excluded", "other.t"], ["mixed", "member"]
    source.query("CREATE DATABASE d", "CREATE DATABASE partial", "CREATE DATABASE other", *(f"CREATE TABLE {table} (id INT PRIMARY KEY)" for table in tables),
                 "CREATE ROLE reader", f"CREATE USER mixed IDENTIFIED BY '{PASSWORD}'", f"CREATE USER member IDENTIFIED BY '{PASSWORD}' DEFAULT ROLE reader",
                 *(f"GRANT SELECT, INSERT ON {name} TO mixed, reader" for name in ("d.*", "partial.t", "partial.excluded", "other.*")))
    cluster.follow(source, "--databases", "d,partial", "--exclude-tables", "partial.excluded")
    cluster.run("migrate", "cutover")
    sessions = [source.connect(user=user, database=database) for user in users for database in ("d", "other")]
    cluster.run("migrate", "finish", *["--keep-source-readable"] if IS_CONTROL else [])
    expect(all(is_readable(session, "d.t") == IS_CONTROL for session in sessions), "a session from before the finish has the wrong access to d.t")
    expect(all(is_readable(session, "other.t") for session in sessions[1::2]), "a session of the other database has ended")
    for user in users:
        actual, expected = [table for table in tables if is_readable(source.connect(user=user), table)], tables if IS_CONTROL else tables[2:]
        expect(actual == expected, f"the readable tables of {user}: expected {expected}, actual {actual}")
    cluster.nodes[0].query("SELECT * FROM d.t", user="mixed")


run_scenario(check_scenario)
