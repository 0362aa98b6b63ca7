"""Through the proxy, COM_CHANGE_USER selects a collation whose number exceeds one byte."""
import struct

from harness import Cluster, MySQL, expect, query, run_scenario

COM_CHANGE_USER, UTF8MB4_0900_AS_CS = 0x11, 278


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE USER app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    connection = cluster.get_leader().connect(user="app", password="")
    connection._execute_command(COM_CHANGE_USER, b"app\0\0\0" + struct.pack("<H", UTF8MB4_0900_AS_CS) + b"caching_sha2_password\0")
    connection._read_ok_packet()
    rows = query(connection, "SELECT @@port, @@collation_connection")
    expect(rows == [(source.port, "utf8mb4_0900_as_cs")], f"the session has the port and collation {rows}")


run_scenario(scenario)
