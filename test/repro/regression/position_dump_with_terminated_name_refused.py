"""BINLOG-1: COM_BINLOG_DUMP accepts a file name with a terminating zero byte."""
import struct

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

COM_BINLOG_DUMP, NON_BLOCKING, GTID_EVENT, SERVER_ID = 0x12, 1, 33, 77


def count_transactions(server: Server) -> object:
    connection, count = server.connect(), 0
    file_name, position = query(connection, "CREATE DATABASE d", "SHOW BINARY LOG STATUS")[0][:2]
    query(connection, "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)", "SET @master_binlog_checksum = 'CRC32'")
    encoded_name = file_name.encode() + (b"" if IS_CONTROL else b"\0")
    connection._execute_command(COM_BINLOG_DUMP, struct.pack("<IHI", position, NON_BLOCKING, SERVER_ID) + encoded_name)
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
