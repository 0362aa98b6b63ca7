"""SQL-1, TXN-1: foreign keys and their actions hold when a trigger starts the cascade.

Trigger: one session updates or deletes two child rows, and the child's trigger deletes their parent, whose
ON DELETE action reaches the second child row before the outer statement does.
Control: the two child rows have different parents.
Expected (MySQL 8.4): after the UPDATE both rows have parent_id NULL; the DELETE empties both tables.
Actual: the UPDATE writes the stale second row back, and so commits a parent_id whose parent is deleted;
the DELETE fails with error 1105, "the row does not exist".
Cause (proven): internal/sql/dml/update.go:145 rereads a buffered row only if its own Writer has cascaded (hasCascaded);
a trigger's statement has another Writer.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

CASES = [("SET NULL", "UPDATE", "UPDATE child SET is_done = 1"), ("CASCADE", "DELETE", "DELETE FROM child")]


def run_case(server: Server, action: str, event: str, statement: str) -> tuple:
    server.query(
        "DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d", "CREATE TABLE parent (id INT PRIMARY KEY)",
        f"CREATE TABLE child (id INT PRIMARY KEY, parent_id INT, is_done INT, FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE {action})",
        "INSERT INTO parent VALUES (1), (2)", f"INSERT INTO child VALUES (1, 1, 0), (2, {2 if IS_CONTROL else 1}, 0)",
        f"CREATE TRIGGER remove_parent AFTER {event} ON child FOR EACH ROW DELETE FROM parent WHERE id = OLD.parent_id")
    error_number = None
    try:
        server.query(statement, database="d")
    except pymysql.MySQLError as error:
        error_number = error.args[0]
    return error_number, server.query("SELECT * FROM d.parent ORDER BY id"), server.query("SELECT * FROM d.child ORDER BY id")


def scenario() -> None:
    mysql, node, differences = MySQL(), Cluster().get_leader(), []
    for case in CASES:
        expected, actual = run_case(mysql, *case), run_case(node, *case)
        if actual != expected and actual[0] != 1235:
            differences.append(f"{case[2]}: (error, parent, child) is {actual}, and {expected} in MySQL")
    expect(not differences, "\n".join(differences))


run_scenario(scenario)
