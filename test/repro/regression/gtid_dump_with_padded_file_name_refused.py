"""BINLOG-1: the file name of a dump command ends at its first zero byte."""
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
