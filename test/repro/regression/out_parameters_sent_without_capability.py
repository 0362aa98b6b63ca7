"""A prepared CALL sends its OUT values only to a client with CLIENT_PS_MULTI_RESULTS."""
import struct

from pymysql.constants import CLIENT

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

COM_STMT_PREPARE, COM_STMT_EXECUTE, TYPE_NULL = 0x16, 0x17, 6


def get_response_kind(server: Server) -> str:
    connection = server.connect(client_flag=CLIENT.PS_MULTI_RESULTS if IS_CONTROL else 0)
    query(connection, "CREATE DATABASE d", "CREATE PROCEDURE d.p(OUT total INT) SET total = 7")
    connection._execute_command(COM_STMT_PREPARE, "CALL d.p(?)")
    statement_id = [connection._read_packet() for _ in range(3)][0].get_all_data()[1:5]
    connection._execute_command(COM_STMT_EXECUTE, statement_id + struct.pack("<BIBBH", 0, 1, 1, 1, TYPE_NULL))
    return "an OK packet" if connection._read_packet().is_ok_packet() else "a result set"


def scenario() -> None:
    expected, actual = get_response_kind(MySQL()), get_response_kind(Cluster(1).get_leader())
    expect(actual == expected, f"the response starts with {actual} instead of {expected}")


run_scenario(scenario)
