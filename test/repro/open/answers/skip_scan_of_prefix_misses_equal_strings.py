"""SQL-1: an equality finds every string that the column's collation makes equal, if MySQL does so with the same indexes.

Trigger: the column is a prefix in the second part of an index, and two equal strings differ in their number of characters within that prefix,
as 'Hauptstrasse 5' and 'Hauptstraße 5' do in utf8mb4_0900_ai_ci.
Expected: both rows. MySQL scans the table. (It has the same fault when it does search such an index.)
Actual: only the row with the query's spelling, because Transload skip-scans the index.
Control: the index has the whole column.
Cause (from the code and EXPLAIN): internal/sql/planner/pass.go:92 allows a skip scan of a prefix part, and internal/sql/executor/keyrange/builder.go:188
cuts the operand of an equality to the prefix, although the case below it avoids that for ranges.
"""
from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

STATEMENTS = [
    "CREATE DATABASE d COLLATE utf8mb4_0900_ai_ci", "USE d", "SET cte_max_recursion_depth = 5000",
    f"CREATE TABLE addresses (id INT PRIMARY KEY, region INT, street VARCHAR(100), KEY (region, street{'' if IS_CONTROL else '(10)'}))",
    "INSERT INTO addresses WITH RECURSIVE r (n) AS (SELECT 3 UNION ALL SELECT n + 1 FROM r WHERE n < 5000) SELECT n, n % 3, MD5(n) FROM r",
    "INSERT INTO addresses VALUES (1, 1, 'Hauptstrasse 5'), (2, 1, 'Hauptstraße 5')",
    "SELECT id FROM addresses WHERE street = 'Hauptstrasse 5' ORDER BY id",
]


def scenario() -> None:
    expected, actual = MySQL().query(*STATEMENTS), Cluster(1).nodes[0].query(*STATEMENTS)
    expect(actual == expected, f"MySQL found {expected}, Transload found {actual}")


run_scenario(scenario)
