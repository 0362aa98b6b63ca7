"""After a rollback, an upsert with two conflicts updates another row than on the cluster.

Trigger: one ALTER TABLE adds a unique index on a string function, and copies a table that has other expressions.
The binlog has it without strict mode, so the old source orders the unique indexes differently. The statement may be refused.
Control: the index is added by its own statement.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

CHANGES = ["ADD CHECK (id > 0)", "ADD UNIQUE by_email ((LOWER(email)))"]


def find_updated_ids(server: Server) -> list[tuple]:
    """Runs an upsert that conflicts with both rows, in a transaction that is rolled back."""
    return server.query("BEGIN", "INSERT INTO d.users (id, external_id, email) VALUES (3, 10, 'B@x') ON DUPLICATE KEY UPDATE login_count = 1",
                        "SELECT id FROM d.users WHERE login_count = 1")


def check_rollback() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.users (id INT PRIMARY KEY, external_id INT UNIQUE, email VARCHAR(50) NOT NULL, "
                 "login_count INT, doubled_id INT AS (id * 2) STORED)",
                 "INSERT INTO d.users (id, external_id, email) VALUES (1, 10, 'a@x'), (2, 20, 'b@x')")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    try:
        cluster.nodes[0].query(*(f"ALTER TABLE d.users {change}" for change in (CHANGES if IS_CONTROL else [", ".join(CHANGES)])))
    except pymysql.MySQLError as error:
        expect(error.args[0] == 1235 and "its own statement" in error.args[1], f"ALTER TABLE got {error}")
        cluster.nodes[0].query(*(f"ALTER TABLE d.users {change}" for change in CHANGES))
    expected = find_updated_ids(cluster.nodes[0])
    cluster.run("migrate", "rollback")
    actual = find_updated_ids(source)
    expect(actual == expected, f"the cluster updated the row {expected}, and the old source updates {actual}")


run_scenario(check_rollback)
