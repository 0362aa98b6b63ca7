"""SQL-1: a derived table with ORDER BY RAND() LIMIT n has one set of n rows for the whole statement.

Trigger: WHERE id IN (SELECT id FROM (SELECT id FROM t ORDER BY RAND() LIMIT 100) r), the usual way to update or delete a random sample, and
the form that docs/compatibility.md recommends for a LIMIT in IN.
Expected (MySQL 8.4): exactly 100 rows each time; or error 1235.
Actual: a varying number, such as 93 or 115. DELETE may remove more rows than its limit. The time is quadratic.
Control: ORDER BY MD5(id).
Cause (from the code): any volatile call in a subquery's tree, even inside an uncorrelated derived table, makes the whole subquery volatile
(internal/sql/plan/walk.go:167), so it runs again for each outer row (internal/sql/expression/subquery.go:55). A stored function of a
column counts as volatile too, so IN over a view that calls one took more than 15 s for 4,000 rows.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

ORDER = "MD5(id)" if IS_CONTROL else "RAND()"
SAMPLE = f"SELECT id FROM (SELECT id FROM t ORDER BY {ORDER} LIMIT 100) r"
SETUP = [
    "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, is_chosen INT)",
    "INSERT INTO d.t WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 500) SELECT n, 0 FROM r",
]
STATEMENTS = [
    f"SELECT id FROM t WHERE id IN ({SAMPLE})",
    f"UPDATE t SET is_chosen = 1 WHERE id IN ({SAMPLE})",
    f"DELETE FROM t WHERE id IN ({SAMPLE})",
    f"DELETE FROM t WHERE id NOT IN ({SAMPLE})",
]


def collect_row_counts(server: Server, statement: str) -> set[int]:
    """Returns the distinct row counts of eight executions, or none if the statement is refused."""
    counts = set()
    with server.connect(database="d", autocommit=False) as connection:
        for _ in range(8):
            try:
                counts.add(connection.cursor().execute(statement))
            except pymysql.NotSupportedError:
                break
            connection.rollback()
    return counts


def scenario() -> None:
    mysql, node, difference_count = MySQL(), Cluster(1).nodes[0], 0
    for server in mysql, node:
        server.query(*SETUP)
    for statement in STATEMENTS:
        expected, actual = collect_row_counts(mysql, statement), collect_row_counts(node, statement)
        if not actual <= expected:
            difference_count += 1
            print(f"{statement}\n  MySQL:     {sorted(expected)}\n  Transload: {sorted(actual)}")
    expect(difference_count == 0, f"{difference_count} of {len(STATEMENTS)} statements matched another number of rows than their sample has")


run_scenario(scenario)
