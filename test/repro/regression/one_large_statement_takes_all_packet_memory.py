"""A command of several frames holds only its own size of the node's packet memory."""
import struct
import time

import pymysql

from harness import IS_CONTROL, Cluster, Violation, query, run_scenario

COM_QUERY, COM_STMT_PREPARE, COM_STMT_EXECUTE, COM_STMT_SEND_LONG_DATA, TYPE_BLOB = 3, 0x16, 0x17, 0x18, 252


def scenario() -> None:
    node = Cluster(1).get_leader()
    node.query("SET GLOBAL max_allowed_packet = 268435456", "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, b LONGBLOB)")
    holder, large, small = (node.connect() for _ in range(3))
    query(holder, "BEGIN", "INSERT INTO d.t VALUES (1, '')")
    large._execute_command(COM_QUERY, "REPLACE INTO d.t VALUES (1, '" + "a" * ((15 if IS_CONTROL else 17) << 20) + "')")
    time.sleep(2)
    small._execute_command(COM_STMT_PREPARE, "INSERT INTO d.t VALUES (2, ?)")
    statement_id = small._read_packet().get_all_data()[1:5]
    small._read_packet(), small._read_packet()  # The parameter's definition and EOF.
    small._execute_command(COM_STMT_SEND_LONG_DATA, statement_id + b"\0\0abc")
    small._execute_command(COM_STMT_EXECUTE, statement_id + struct.pack("<BIBBH", 0, 1, 0, 1, TYPE_BLOB))
    try:
        small._read_ok_packet()
    except pymysql.MySQLError as error:
        raise Violation(f"3 bytes of long data beside one statement of 17 MiB: {error}") from None


run_scenario(scenario)
