"""COM_STMT_PREPARE of SHOW reports the columns that MySQL reports."""
import struct

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

COM_STMT_PREPARE = 0x16
STATEMENTS = ["SELECT 1"] if IS_CONTROL else ["SHOW DATABASES", "SHOW TABLES FROM mysql", "SHOW VARIABLES LIKE 'version'"]


def count_columns(server: Server, text: str) -> int:
    connection = server.connect()
    connection._execute_command(COM_STMT_PREPARE, text)
    return struct.unpack_from("<H", connection._read_packet().get_all_data(), 5)[0]


def scenario() -> None:
    expected, actual = ({text: count_columns(server, text) for text in STATEMENTS} for server in (MySQL(), Cluster(1).get_leader()))
    expect(actual == expected, f"MySQL: {expected}; Transload: {actual}")


run_scenario(scenario)
