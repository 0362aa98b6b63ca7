"""BINLOG-1, BINLOG-2: a reader can follow the binlog by GTID set, and gets error 1236 only for purged or unknown GTIDs.

Trigger: COM_BINLOG_DUMP_GTID whose empty file name is sent as zero bytes. python-mysql-replication, on which many CDC tools are
built, always sends three for `auto_position`. Control: a name of length 0.
Expected: MySQL reads the name as a C string, so it is empty, and streams the transactions.
Actual: error 1236, "Could not find first log file name", so such a reader can never follow by GTID.
Cause (proven by reading): internal/mysql/binlog/dump.go:68 keeps the zero bytes, so isAutoPositioned
(internal/server/binlogserver/dump.go:99) is false.
"""
import struct

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

COM_BINLOG_DUMP_GTID, NON_BLOCKING, THROUGH_GTID, GTID_EVENT = 0x1E, 1, 4, 33


def count_transactions(server: Server) -> object:
    connection, name, count = server.connect(), b"" if IS_CONTROL else b"\0\0\0", 0
    query(connection, "CREATE DATABASE d", "CREATE TABLE d.t (id INT)", "SET @master_binlog_checksum = 'CRC32'")
    connection._execute_command(COM_BINLOG_DUMP_GTID, struct.pack("<HII", NON_BLOCKING | THROUGH_GTID, 77, len(name)) + name + struct.pack("<QIQ", 4, 8, 0))
    try:
        while not (packet := connection._read_packet()).is_eof_packet():
            count += packet.get_all_data()[5] == GTID_EVENT
    except pymysql.MySQLError as error:
        return error
    return count


def scenario() -> None:
    expected, actual = count_transactions(MySQL()), count_transactions(Cluster(1).get_leader())
    expect(actual == expected, f"MySQL sent {expected} transactions; Transload: {actual!r}")


run_scenario(scenario)
