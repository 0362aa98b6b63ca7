"""SQL-1: a single-table DELETE tests its WHERE and counts its LIMIT on the rows as its own referential actions have left them.

Trigger: a table with a foreign key to itself.
  1. ON DELETE SET NULL and DELETE ... WHERE manager IS NOT NULL. MySQL keeps a row whose manager has just become NULL; Transload deletes it.
  2. ON DELETE SET NULL and DELETE ... WHERE manager IS NULL. MySQL also deletes the rows that have just become NULL; Transload keeps them.
  3. ON DELETE CASCADE and DELETE ... ORDER BY id LIMIT 4. Rows that a cascade has removed use up the LIMIT here, so fewer rows are deleted
     and reported. A purge loop that ends when a batch reports fewer rows than its LIMIT stops after the first batch.
Expected: MySQL's affected rows and table, or error 1235. Actual: other rows are deleted, without a warning.
Control: the same table without the foreign key.
Cause (from the code): internal/sql/dml/update.go:105 buffers all matches, after the LIMIT, before the first delete. changeRow reads a row
again after a cascade, but does not test the WHERE again or return its share of the LIMIT.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

CASES = [
    ("SET NULL", "DELETE FROM staff WHERE manager IS NOT NULL"),
    ("SET NULL", "DELETE FROM staff WHERE manager IS NULL"),
    ("CASCADE", "DELETE FROM staff ORDER BY id LIMIT 4"),
]
ROWS = ", ".join(f"({i}, {'NULL' if i % 3 == 1 else i - 1})" for i in range(1, 16))


def run_case(server: Server, action: str, statement: str) -> tuple | None:
    """Returns the affected rows and the remaining ids, or None if the statement is refused."""
    constraint = "KEY (manager)" if IS_CONTROL else f"FOREIGN KEY (manager) REFERENCES staff (id) ON DELETE {action}"
    with server.connect() as connection:
        query(connection, "DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d",
              f"CREATE TABLE staff (id INT PRIMARY KEY, manager INT, {constraint})", f"INSERT INTO staff VALUES {ROWS}")
        try:
            affected_count = connection.cursor().execute(statement)
        except pymysql.NotSupportedError:
            return None
        return affected_count, [row[0] for row in query(connection, "SELECT id FROM staff ORDER BY id")]


def scenario() -> None:
    mysql, node, difference_count = MySQL(), Cluster(1).nodes[0], 0
    for action, statement in CASES:
        expected, actual = run_case(mysql, action, statement), run_case(node, action, statement)
        if actual not in (None, expected):
            difference_count += 1
            print(f"{action}: {statement}\n  MySQL:     {expected}\n  Transload: {actual}")
    expect(difference_count == 0, f"{difference_count} of {len(CASES)} statements deleted other rows than in MySQL")


run_scenario(scenario)
