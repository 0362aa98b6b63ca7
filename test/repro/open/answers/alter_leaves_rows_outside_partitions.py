"""DDL-7, DDL-3: every row of a partitioned table is in a partition, and DDL fails where MySQL's does.

Trigger: ALTER TABLE ... MODIFY changes the values or the collation of the partitioning column, so that a row fits no partition.
Control: rows that still fit.
Expected (MySQL 8.4): error 1526, and the table is unchanged.
Actual: the statement succeeds. The row is in the table but in no PARTITION (...), and no DROP or TRUNCATE PARTITION removes it.
It is also accepted before `migrate finish`; the second case then stopped the reverse stream with 1526 (DDL-6; one run, not in this script).
Cause (proven): internal/sql/ddl/partition.go:41 checks the rows only if the statement has a PARTITION BY clause.
"""
import contextlib

import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario

CASES = [
    ("(c DATETIME(3)) PARTITION BY RANGE (TO_DAYS(c)) (PARTITION p VALUES LESS THAN (TO_DAYS('2024-01-01')))",
     "2023-12-31 23:59:58.9" if IS_CONTROL else "2023-12-31 23:59:59.9", "DATETIME"),
    ("(c VARCHAR(2)) PARTITION BY LIST COLUMNS (c) (PARTITION p VALUES IN ('de'))", "de" if IS_CONTROL else "DE", "VARCHAR(2) COLLATE utf8mb4_bin"),
]


def scenario() -> None:
    node, problems = Cluster().get_leader(), []
    for definition, value, new_type in CASES:
        node.query("DROP DATABASE IF EXISTS d", "CREATE DATABASE d", f"CREATE TABLE d.t {definition}", f"INSERT INTO d.t VALUES ('{value}')")
        with contextlib.suppress(pymysql.MySQLError):
            node.query(f"ALTER TABLE d.t MODIFY c {new_type}")
        if rows := node.query("ALTER TABLE d.t TRUNCATE PARTITION p", "SELECT CONCAT(c) FROM d.t"):
            problems.append(f"after MODIFY c {new_type}, {rows} survives the truncation of the only partition")
    expect(not problems, "; ".join(problems))


run_scenario(scenario)
