"""SQL-1: ALTER TABLE may replace a column and set a new default that reads it."""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Violation, run_scenario

STATEMENTS = ["CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, a INT, g INT DEFAULT (a + 1))",
              f"ALTER TABLE d.t DROP a, ADD a INT FIRST, {'MODIFY g INT' if IS_CONTROL else 'ALTER g SET'} DEFAULT (a + 1)"]


def scenario() -> None:
    MySQL().query(*STATEMENTS)
    node = Cluster(1).nodes[0]
    try:
        node.query(*STATEMENTS)
    except pymysql.MySQLError as error:
        raise Violation(f"MySQL accepts the statement, and the cluster answers {error}") from error


run_scenario(scenario)
