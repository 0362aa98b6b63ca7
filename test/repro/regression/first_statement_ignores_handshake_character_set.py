"""SQL-1: the first statement of a latin1 connection stores the bytes of its literal.

Control: another statement comes first.
"""
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def store_blob(server: Server) -> list[tuple]:
    server.query("CREATE DATABASE d", "CREATE TABLE d.t (b BLOB)")
    server.query(*["DO 0"] if IS_CONTROL else [], b"INSERT INTO d.t VALUES ('\x89PNG\xff')", charset="latin1")
    return server.query("SELECT HEX(b) FROM d.t")


def scenario() -> None:
    expected, actual = store_blob(MySQL()), store_blob(Cluster(1).get_leader())
    expect(actual == expected, f"MySQL: {expected}; Transload: {actual}")


run_scenario(scenario)
