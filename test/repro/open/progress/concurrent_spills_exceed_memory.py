"""An EXCEPT that can continue on disk gets error 3170 while other such queries hold the memory for statements.

Trigger: the clients read only the first row. Control: each reads all rows before the next query starts.
Cause: a statement keeps its peak until it ends, and a spill does not wait for the memory of its buffers.
"""
# Depends on timing.
import pymysql

from harness import IS_CONTROL, Cluster, expect, run_scenario

QUERY_COUNT, ROW_COUNT = 10, 20_000


def scenario() -> None:
    node = Cluster(1, ["--memory=256MiB"]).nodes[0]
    node.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES " + ",".join(f"({key})" for key in range(ROW_COUNT)))
    cursors = [node.connect().cursor(pymysql.cursors.Cursor if IS_CONTROL else pymysql.cursors.SSCursor) for _ in range(QUERY_COUNT)]
    for index, cursor in enumerate(cursors):
        try:
            cursor.execute("SELECT RPAD(id, 1000, 'x') FROM d.t EXCEPT SELECT RPAD(id, 1000, 'y') FROM d.t")
            cursor.fetchone()
        except pymysql.MySQLError as error:
            expect(False, f"a query beside {index} others failed: {error}")


run_scenario(scenario)
