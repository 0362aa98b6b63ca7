"""ADDTIME(?, time) and SUBTIME(?, time) lose the date of a parameter of the protocol type DATE, so an INSERT stores today's date.

SQL-1: a statement gets MySQL 8.4's answer, or error 1235.
Control: the statement has CAST(? AS DATE).
"""
import struct

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

COM_STMT_PREPARE, COM_STMT_EXECUTE, TYPE_DATE = 22, 23, 10
OPERAND = "CAST(? AS DATE)" if IS_CONTROL else "?"


def get_stored_rows(server: Server) -> list[tuple]:
    connection = server.connect(conv={})
    query(connection, "CREATE DATABASE d", "USE d", "CREATE TABLE t (starts_at DATETIME)")
    connection._execute_command(COM_STMT_PREPARE, f"INSERT INTO t VALUES (ADDTIME({OPERAND}, '09:30:00'))")
    statement_id = connection._read_packet().get_all_data()[1:5]
    for _ in range(2):  # The parameter definition and EOF.
        connection._read_packet()
    connection._execute_command(COM_STMT_EXECUTE, statement_id + struct.pack("<BIBBHBHBB", 0, 1, 0, 1, TYPE_DATE, 4, 2024, 1, 15))
    connection._read_packet()
    return query(connection, "SELECT * FROM t")


def check_scenario() -> None:
    expected, actual = get_stored_rows(MySQL()), get_stored_rows(Cluster(1).nodes[0])
    expect(actual == expected, f"MySQL stored {expected}, the cluster {actual}")


run_scenario(check_scenario)
