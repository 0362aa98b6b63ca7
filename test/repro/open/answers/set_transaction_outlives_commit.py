"""TXN-1, SQL-1: a transaction has the isolation level and access mode that it would have in MySQL.

Trigger: SET TRANSACTION is followed by COMMIT or ROLLBACK without a table access in between, as when a framework opens a
transaction under autocommit=0 and then needs no query; or by SET SESSION TRANSACTION. No fault.
Control: the transaction reads a table before it ends.
Expected (MySQL 8.4): these statements discard the pending characteristics.
Actual: they apply to the connection's next, unrelated transaction. A session that asked for REPEATABLE READ silently gets a
nonrepeatable read, and a write gets error 1792.
Cause (proven): executeEndTransaction (internal/sql/engine/transaction.go:245) and setSessionVariable
(internal/sql/engine/set.go:137) do not clear Session.next.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

CASES = [("ISOLATION LEVEL READ COMMITTED", "COMMIT"), ("READ ONLY", "ROLLBACK"),
         ("ISOLATION LEVEL READ COMMITTED", "SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ")]


def describe_next_transaction(server: Server, characteristic: str, ending: str) -> str:
    server.query("DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    with server.connect(database="d", autocommit=False) as connection:
        query(connection, f"SET TRANSACTION {characteristic}", *(["SELECT * FROM t", "COMMIT"] if IS_CONTROL else []), ending)
        first = query(connection, "SELECT * FROM t")
        server.query("INSERT INTO d.t VALUES (1)")
        second = query(connection, "SELECT * FROM t")
        try:
            query(connection, "INSERT INTO t VALUES (2)")
        except pymysql.MySQLError as error:
            return f"fails to write with {error.args[0]}"
        return f"reads {first} and then {second}"


def scenario() -> None:
    mysql, node, differences = MySQL(), Cluster().get_leader(), []
    for case in CASES:
        expected, actual = describe_next_transaction(mysql, *case), describe_next_transaction(node, *case)
        if actual != expected:
            differences.append(f"after SET TRANSACTION {case[0]}; {case[1]}: the next transaction {actual}; in MySQL it {expected}")
    expect(not differences, "\n".join(differences))


run_scenario(scenario)
