"""SQL-1, CLIENT-5 (P1 in effect): an acknowledged INSERT stores the bytes that the client sent.

Trigger: the connection uses the character set utf8 (utf8mb3), as `charset=utf8` in a DSN selects, and the client writes binary data
to a BLOB or BINARY column in a parameter of type STRING (go-sql-driver and PHP's PDO send it so) or in a plain quoted literal.
Control: the connection uses utf8mb4.
Expected: MySQL stores the bytes unchanged. It refuses a four-byte character for a text column on such a connection.
Actual: each byte that is not valid utf8mb3 is stored as '?' (0x3F), without an error or a warning. Images, hashes, encrypted values
and binary UUIDs are destroyed. An emoji for a text column also becomes '?' in strict mode.
Cause (proven by reading): internal/sql/expression/parameter.go:67 and internal/sql/binder/literal.go:85 transcode each string from
utf8mb4 to collation_connection and discard the "exact" result. MySQL converts nothing if character_set_client equals character_set_connection.
"""
import struct

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

COM_STMT_PREPARE, COM_STMT_EXECUTE, TYPE_STRING = 0x16, 0x17, 254
DATA = bytes.fromhex("89504e47ffd8e0c3a9f09f9880")


def execute_prepared(connection: pymysql.Connection, text: str, value: bytes) -> None:
    connection._execute_command(COM_STMT_PREPARE, text)
    statement_id = connection._read_packet().get_all_data()[1:5]
    connection._read_packet(), connection._read_packet()  # The parameter's definition and EOF.
    connection._execute_command(COM_STMT_EXECUTE, statement_id + struct.pack("<BIBBHB", 0, 1, 0, 1, TYPE_STRING, len(value)) + value)
    connection._read_ok_packet()


def run_inserts(server: Server) -> dict:
    server.query("CREATE DATABASE d", "CREATE TABLE d.t (b BLOB, s VARCHAR(20)) CHARSET utf8mb4")
    connection = server.connect(charset="utf8mb4" if IS_CONTROL else "utf8")
    inserts = {
        "BLOB from a parameter": lambda: execute_prepared(connection, "INSERT INTO d.t (b) VALUES (?)", DATA),
        "BLOB from a literal": lambda: query(connection, b"INSERT INTO d.t (b) VALUES ('" + DATA + b"')"),
        "emoji from a parameter": lambda: execute_prepared(connection, "INSERT INTO d.t (s) VALUES (?)", "a😀".encode()),
    }
    outcomes = {}
    for name, insert in inserts.items():
        server.query("DELETE FROM d.t")
        try:
            insert()
            outcomes[name] = server.query("SELECT COALESCE(HEX(b), HEX(s)) FROM d.t")[0][0]
        except pymysql.MySQLError:
            outcomes[name] = "refused"
    return outcomes


def scenario() -> None:
    expected, actual = run_inserts(MySQL()), run_inserts(Cluster(1).get_leader())
    differences = [f"{name}: MySQL {expected[name]}, Transload {value}" for name, value in actual.items() if value not in (expected[name], "refused")]
    expect(not differences, "; ".join(differences))


run_scenario(scenario)
