"""LIMIT-5: error 1041 means that the large commands and long data of a node together exceed 256 MiB.

Trigger: max_allowed_packet is 256 MiB or more, and one statement of 17 MiB is running, here waiting for a row lock. Control: 15 MiB.
Expected: other clients are not affected, as in MySQL.
Actual: while it runs, any long data on that node, here 3 bytes, gets error 1041 at once. A statement of 128 KiB waits, and after 30 s gets
1041 and loses its connection, also if its transaction holds the lock that the large one waits for. With the default of 64 MiB, four
such statements have the same effect (by reading).
Cause (proven by reading): internal/mysql/wire/packet.go:45 reports max_allowed_packet as the size of any command of 16 MiB or more, and
internal/server/connection.go:215 keeps that reservation until the statement ends. Long data does not wait (internal/server/prepared.go:124).
"""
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
