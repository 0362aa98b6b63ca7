"""A few invalid DDL statements commit the open transaction on only one side, since MySQL finds some errors while it parses.

Control: a statement that both reject before the commit.
"""
import contextlib

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

STATEMENTS = ["ALTER TABLE missing ADD a INT AS (ABS(1, 2))", "CREATE TABLE x (a INT) KEY_BLOCK_SIZE = 70000", "ALTER TABLE t ALTER id SET DEFAULT (@v)"]


def count_committed_rows(server: Server, statement: str) -> int:
    with server.connect() as connection:
        query(connection, "DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT)", "BEGIN", "INSERT INTO t VALUES (1)")
        with contextlib.suppress(pymysql.MySQLError):
            query(connection, statement)
        return len(query(connection, "ROLLBACK", "TABLE t"))


def check_scenario() -> None:
    mysql, node = MySQL(), Cluster(1).nodes[0]
    differing = [statement for statement in (["CREATE TABLE x (a CHAR(300))"] if IS_CONTROL else STATEMENTS)
                 if count_committed_rows(mysql, statement) != count_committed_rows(node, statement)]
    expect(not differing, f"only one side commits before {differing}")


run_scenario(check_scenario)
