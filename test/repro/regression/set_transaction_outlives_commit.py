"""COMMIT, ROLLBACK and SET SESSION TRANSACTION discard a pending SET TRANSACTION, as in MySQL."""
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
