"""SQL-1: a prepared query returns MySQL's rows.

Trigger: created_at >= ? - INTERVAL 1 DAY with '2024-03-04T10:00:00.000Z', as JavaScript's toISOString() formats it.
Expected: both rows. MySQL converts the string, which is not wholly valid, to a DATE, so the bound is midnight.
Actual: the bound is 10:00, and the first row is missing.
Control: the string has no Z.
Cause: convertToDate (expression/parameter_context.go, b19b275) gives the value the type DATE, but leaves the time in its datum.
"""

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

STATEMENTS = [
    "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, created_at DATETIME)",
    "INSERT INTO t VALUES (1, '2024-03-03 05:00:00'), (2, '2024-03-03 15:00:00')",
    "PREPARE s FROM 'SELECT id FROM t WHERE created_at >= ? - INTERVAL 1 DAY ORDER BY id'",
    f"SET @bound = '2024-03-04T10:00:00.000{'' if IS_CONTROL else 'Z'}'", "EXECUTE s USING @bound",
]


def scenario() -> None:
    expected, actual = MySQL().query(*STATEMENTS), Cluster(1).nodes[0].query(*STATEMENTS)
    expect(actual == expected, f"the rows are {actual}, in MySQL {expected}")


run_scenario(scenario)
