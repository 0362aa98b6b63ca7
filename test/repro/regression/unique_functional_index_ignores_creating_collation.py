"""A unique functional index on CAST(... AS CHAR(n)) has the collation_connection of its CREATE TABLE in MySQL, and utf8mb4_0900_ai_ci
in the cluster. After a cutover the cluster accepts a duplicate, which stops the reverse stream, so the rollback fails.

MIG-3, SQL-1, and the rollback's promise that the old source can apply what the cluster accepts.
Control: the table is created under utf8mb4_0900_ai_ci.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

COLLATION = "utf8mb4_0900_ai_ci" if IS_CONTROL else "utf8mb4_unicode_ci"  # Laravel's default. PyMySQL's utf8mb4_general_ci fails too.


def insert_row(server, row_id: int, email: str) -> int:
    """Returns the error number, or 0."""
    try:
        server.query(f"INSERT INTO d.account VALUES ({row_id}, JSON_OBJECT('email', '{email}'))")
        return 0
    except pymysql.IntegrityError as error:
        return error.args[0]


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query(f"SET NAMES utf8mb4 COLLATE {COLLATION}", "CREATE DATABASE d",
                 "CREATE TABLE d.account (id INT PRIMARY KEY, profile JSON, UNIQUE KEY email ((CAST(profile->>'$.email' AS CHAR(50)))))")
    insert_row(source, 1, "a@x.org")
    expected = insert_row(source, 2, "a@x.org ")
    source.query("DELETE FROM d.account WHERE id = 2")
    cluster.follow(source)
    cluster.run("migrate", "verify")
    cluster.run("migrate", "cutover")
    actual = insert_row(cluster.get_leader(), 2, "a@x.org ")
    try:
        cluster.get_leader().query("SET div_precision_increment = 8", "CREATE TABLE d.ratio (id INT PRIMARY KEY, UNIQUE KEY ((id / 3)))")
        expect(False, "the source gives that key another scale, but the cluster has accepted it")
    except pymysql.NotSupportedError:
        pass
    rollback = cluster.run("migrate", "rollback", check=False)
    expect(actual == expected and rollback.returncode == 0,
           f"the insert gets error {expected} in MySQL and {actual} in the cluster; rollback exits with {rollback.returncode}: {rollback.stderr[-400:]}")


run_scenario(check_scenario)
