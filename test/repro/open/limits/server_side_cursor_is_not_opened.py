"""SQL-1: a prepared SELECT that requests a cursor gets its complete result instead.

PHP's mysqli then reports "Commands out of sync" for another statement between execute() and the first fetch().
Control: the server is MySQL.
"""
import struct

from pymysql.constants import COMMAND, SERVER_STATUS
from pymysql.protocol import EOFPacketWrapper

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario

CURSOR_TYPE_READ_ONLY = 1


def scenario() -> None:
    connection = (MySQL() if IS_CONTROL else Cluster(1).nodes[0]).connect()
    connection._execute_command(COMMAND.COM_STMT_PREPARE, "SELECT 1")
    prepared, _column, _end = (connection._read_packet() for _ in range(3))
    _status, statement_id = prepared.read_struct("<BI")
    connection._execute_command(COMMAND.COM_STMT_EXECUTE, struct.pack("<IBI", statement_id, CURSOR_TYPE_READ_ONLY, 1))
    _column_count, _column, end = (connection._read_packet() for _ in range(3))
    expect(EOFPacketWrapper(end).server_status & SERVER_STATUS.SERVER_STATUS_CURSOR_EXISTS, "the server opened no cursor")


run_scenario(scenario)
