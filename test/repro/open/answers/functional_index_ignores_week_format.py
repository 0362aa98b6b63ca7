"""DDL-4: a functional index agrees with its rows, and a unique one is enforced or refused.

Trigger: an index on EXTRACT(WEEK FROM day), with default_week_format=3 (ISO weeks) in the only session. No fault.
Control: default_week_format=0.
Expected (MySQL 8.4): the search finds the row of ISO week 52, and the unique index refuses a second day of one ISO week.
Actual: the search finds no row, and two rows with the same value of the unique expression are committed.
Cause (proven): keys are computed with week format 0 (internal/sql/builtin/date_part.go:217 reads the setting), but
hasSameResults (internal/sql/indexkey/match.go:64) does not compare it. Only WEEK(x) has its format fixed in the definition.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario


def read_results(server: Server) -> tuple:
    connection = server.connect()
    query(connection, f"SET default_week_format = {0 if IS_CONTROL else 3}", "CREATE DATABASE d", "USE d",
          "CREATE TABLE t (id INT PRIMARY KEY, day DATE, UNIQUE by_week ((EXTRACT(WEEK FROM day))))",
          "INSERT IGNORE INTO t VALUES (1, '2023-01-01'), (2, '2023-03-04'), (3, '2023-03-05')")
    return (query(connection, "SELECT id FROM t WHERE EXTRACT(WEEK FROM day) = 52"),
            query(connection, "SELECT id, EXTRACT(WEEK FROM day) FROM t IGNORE INDEX (by_week) ORDER BY id"))


def scenario() -> None:
    expected = read_results(MySQL())
    try:
        actual = read_results(Cluster().get_leader())
    except pymysql.NotSupportedError:
        return
    expect(actual == expected, f"the search and the rows are {actual}, and {expected} in MySQL")


run_scenario(scenario)
