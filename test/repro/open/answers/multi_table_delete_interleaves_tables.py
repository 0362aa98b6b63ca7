"""SQL-1, SQL-2: a multi-table DELETE fires MySQL's triggers and gets its result.

Trigger: `DELETE child, parent FROM child LEFT JOIN parent ...` where a parent has several children. The join order is fixed,
so MySQL's result does not depend on its plan. One session, no fault.
Control: each parent has one child.
Expected (MySQL 8.4): all rows of the first table go before those of the second, so the child's trigger archives each row.
Actual: the parent goes after its first child. With ON DELETE CASCADE the other children vanish without their trigger and are
missing from the archive; without an action the statement fails with 1451.
Cause (proven): internal/sql/dml/update.go:107 writes all targets for each joined row in turn.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def run_case(server: Server, action: str) -> list[tuple] | int:
    server.query(
        "DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d", "CREATE TABLE parent (id INT PRIMARY KEY)", "CREATE TABLE archive (id INT)",
        f"CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE {action})",
        "CREATE TRIGGER archive_child BEFORE DELETE ON child FOR EACH ROW INSERT INTO archive VALUES (OLD.id)",
        "INSERT INTO parent VALUES (1), (2), (3)", f"INSERT INTO child SELECT id, {'id' if IS_CONTROL else 1} FROM parent")
    try:
        return server.query("DELETE child, parent FROM child LEFT JOIN parent ON parent.id = child.parent_id", "SELECT id FROM archive ORDER BY id", database="d")
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    mysql, node, differences = MySQL(), Cluster().get_leader(), []
    for action in "CASCADE", "RESTRICT":
        expected, actual = run_case(mysql, action), run_case(node, action)
        if actual not in (expected, 1235):
            differences.append(f"ON DELETE {action}: the archive or error is {actual}, and {expected} in MySQL")
    expect(not differences, "; ".join(differences))


run_scenario(scenario)
