"""SQL-1: the holder of LOCK TABLES gets error 1100 for any other table.

Trigger: TRUNCATE of a table that it has not locked. Control: DELETE.
Actual: the statement succeeds.
Cause: see journal/bug-ddl-ignores-own-lock-tables.md.
"""
import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario


def scenario() -> None:
    node = Cluster(1).nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT)", "CREATE TABLE d.u (id INT)")
    try:
        outcome = node.query("LOCK TABLES d.t WRITE", "DELETE FROM d.u" if IS_CONTROL else "TRUNCATE d.u")
    except pymysql.MySQLError as error:
        outcome = error.args[0]
    expect(outcome == 1100, f"the statement gives {outcome} instead of error 1100")


run_scenario(scenario)
