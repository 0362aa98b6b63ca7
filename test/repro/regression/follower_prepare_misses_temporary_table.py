"""COM_STMT_PREPARE on a follower sees the session's temporary tables."""
import struct

import pymysql
from pymysql.constants import COMMAND

from harness import IS_CONTROL, Cluster, expect, query, run_scenario


def count_prepared_columns(connection: pymysql.Connection, statement: str) -> int:
    connection._execute_command(COMMAND.COM_STMT_PREPARE, statement)
    column_count, parameter_count = struct.unpack_from("<HH", connection._read_packet().get_all_data(), 5)
    for _ in range(column_count + bool(column_count) + parameter_count + bool(parameter_count)):
        connection._read_packet()
    return column_count


def scenario() -> None:
    cluster = Cluster()
    connection = (cluster.get_leader() if IS_CONTROL else cluster.get_followers()[0]).connect()
    query(connection, "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)",
          "CREATE TEMPORARY TABLE work (id INT)", "CREATE TEMPORARY TABLE t (a INT, b INT)")
    problems = []
    for statement, expected in ("INSERT INTO work VALUES (?)", 0), ("SELECT id FROM work WHERE id = ?", 1), ("SELECT * FROM t", 2):
        try:
            if (actual := count_prepared_columns(connection, statement)) != expected:
                problems.append(f"{statement}: {actual} columns instead of {expected}")
        except pymysql.MySQLError as error:
            problems.append(f"{statement}: {error}")
    expect(not problems, "; ".join(problems))


run_scenario(scenario)
