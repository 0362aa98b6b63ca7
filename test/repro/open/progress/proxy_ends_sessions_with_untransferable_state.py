"""PROXY-1: a switch ends a proxied session that has no transaction, lock or temporary table.

Trigger: it has set the seeds of RAND(), or combines FOUND_ROWS() from before a rollback with a read. Control: no switch.
Cause: MySQL cannot report the former or set the latter.
"""
# Depends on timing.
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, query, run_scenario


def scenario() -> None:
    source, cluster, failures = MySQL(), Cluster(1), []
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1), (2)")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    for before, command, after in ("SET rand_seed1 = 1, rand_seed2 = 2", "cutover", "SELECT RAND()"), ("TABLE t", "rollback", "SELECT FOUND_ROWS() FROM t"):
        connection = cluster.nodes[0].connect(user="admin", database="d")
        query(connection, before)
        if not IS_CONTROL:
            cluster.run("migrate", command, *(["--accept-refused-statements"] if command == "cutover" else []))
        try:
            query(connection, after)
        except pymysql.MySQLError as error:
            failures.append(f"{command}: {error}")
    expect(not failures, "; ".join(failures))


run_scenario(scenario)
