"""SQL-1, SQL-3: the first statement of a connection has the same result as a later one, and as in MySQL.

Trigger: the handshake selects latin1, and the first statement on the leader writes binary data in a quoted literal, as a PHP request with
its own connection does. Control: another statement comes first.
Expected: the BLOB has the client's bytes. Actual: it silently has their UTF-8 form.
Cause (proven by reading): internal/server/commands.go:93 parses the statement, which converts its literals for the plan cache, before
line 98 applies the handshake's collation.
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
