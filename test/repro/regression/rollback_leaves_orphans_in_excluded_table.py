"""K45: The cluster removes keys that tables outside the migration reference. After a rollback, those tables must have no orphan.

Control: only keys without a child are removed.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

# The statements on referenced keys, with their errors. MySQL gives 1451 too, and would cascade where the cluster gives 1235.
REFUSALS = {
    "DELETE FROM d.parent WHERE id = 1": 1235, "REPLACE INTO d.parent VALUES (1, 'z', 0)": 1235, "UPDATE d.parent SET id = 9 WHERE id = 1": 1451,
    "DELETE FROM d.parent WHERE id = 2": 1451, "UPDATE d.parent SET n = 9 WHERE id = 2": 1235, "DELETE FROM d.top WHERE id = 1": 1235,
}


def get_error_number(server: Server, statement: str) -> int:
    try:
        server.query(statement)
    except pymysql.MySQLError as error:
        return error.args[0]
    return 0


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query(
        "CREATE DATABASE d", "CREATE DATABASE other", "CREATE TABLE d.top (id INT PRIMARY KEY)", "INSERT INTO d.top VALUES (1), (2), (3), (4), (5), (9)",
        "CREATE TABLE d.parent (id INT PRIMARY KEY, name VARCHAR(9), n INT, UNIQUE (name, n), FOREIGN KEY (id) REFERENCES d.top (id) ON DELETE CASCADE)",
        "INSERT INTO d.parent VALUES (1, 'a', 1), (2, 'é''', 2), (3, 'é''', 3), (4, 'd', 4), (5, 'e', 5)",
        "CREATE TABLE d.child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES d.parent (id) ON DELETE CASCADE)", "INSERT INTO d.child VALUES (1)",
        "CREATE TABLE other.child (a VARCHAR(20), b INT, FOREIGN KEY (a, b) REFERENCES d.parent (name, n) ON UPDATE SET NULL)", "INSERT INTO other.child VALUES ('E''', 2)")
    cluster.follow(source, "--databases", "d", "--exclude-tables", "d.child")
    cluster.run("migrate", "cutover")
    node = cluster.nodes[0]
    actual = {statement: get_error_number(node, statement) for statement in REFUSALS if not IS_CONTROL}
    node.query("DELETE FROM d.parent WHERE id = 3", "UPDATE d.parent SET n = 7 WHERE id IN (1, 4)", "DELETE FROM d.top WHERE id = 4")
    source.kill()
    node.query("UPDATE d.parent SET id = id")
    unreachable_error = get_error_number(node, "DELETE FROM d.parent WHERE id = 5")
    source.start()
    node.query("DELETE FROM d.parent WHERE id = 5")
    cluster.run("migrate", "rollback")
    orphans = source.query("SELECT id FROM d.child WHERE id NOT IN (SELECT id FROM d.parent) UNION ALL SELECT b FROM other.child WHERE (a, b) NOT IN (SELECT name, n FROM d.parent)")
    expect(not orphans, f"the source has the orphans {orphans}")
    expect(IS_CONTROL or (actual, unreachable_error) == (REFUSALS, 1235), f"errors: expected {REFUSALS} and 1235, actual {actual} and {unreachable_error}")


run_scenario(check_scenario)
