"""A prepared CALL with an OUT placeholder gets its whole response through the proxy."""
import select
import struct

import pymysql
from pymysql.constants import CLIENT

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Server, expect, run_scenario

COM_QUERY, COM_STMT_PREPARE, COM_STMT_EXECUTE, TYPE_NULL = b"\x03", b"\x16", b"\x17", 6


def exchange_packets(connection: pymysql.Connection, payload: bytes) -> list[bytes]:
    """Sends a command and returns the payloads that arrive before a second of silence."""
    connection._sock.sendall(struct.pack("<I", len(payload)) + payload)
    received, packets = b"", []
    while select.select([connection._sock], [], [], 1)[0] and (data := connection._sock.recv(1 << 16)):
        received += data
    while received:
        end = 4 + int.from_bytes(received[:3], "little")
        packets.append(received[4:end])
        received = received[end:]
    return packets


def get_outcomes(server: Server) -> dict[str, str]:
    connection = server.connect(user="app", database="d", client_flag=CLIENT.PS_MULTI_RESULTS)
    statement_id = exchange_packets(connection, COM_STMT_PREPARE + (b"CALL p(@total)" if IS_CONTROL else b"CALL p(?)"))[0][1:5]
    parameters = b"" if IS_CONTROL else struct.pack("<BBH", 1, 1, TYPE_NULL)
    commands = {"CALL": COM_STMT_EXECUTE + statement_id + struct.pack("<BI", 0, 1) + parameters,
                "duplicate INSERT": COM_QUERY + b"INSERT INTO t VALUES (1)", "DO 0": COM_QUERY + b"DO 0"}
    return {name: {0x00: "OK", 0xFE: "EOF", 0xFF: "error"}[exchange_packets(connection, payload)[-1][0]] for name, payload in commands.items()}


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)",
                 "CREATE PROCEDURE d.p(OUT total INT) SET total = 7", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    expected, actual = get_outcomes(source), get_outcomes(cluster.get_leader())
    expect(actual == expected, f"the responses end with {actual} instead of {expected}")


run_scenario(scenario)
