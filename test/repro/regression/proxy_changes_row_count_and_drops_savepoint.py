"""PROXY-1, PROXY-2: the proxy keeps ROW_COUNT() and FOUND_ROWS() on the source, and ends a session that has lost a procedure's savepoint in a move."""
import pymysql

from harness import Cluster, MySQL, expect, query, run_scenario


def get_error_number(connection: pymysql.Connection, statement: str) -> int:
    try:
        query(connection, statement)
    except pymysql.MySQLError as error:
        return error.args[0]
    return 0


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE PROCEDURE d.set_savepoint() SAVEPOINT s")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    failing, pending, committed = (cluster.nodes[0].connect(user="admin", database="d") for _ in range(3))
    direct = source.connect(database="d")
    for failure in "INSERT INTO t VALUES (1), (1)", "DO 1; DO 2":
        for statement in "SELECT ROW_COUNT()", "SHOW WARNINGS", "SELECT @@error_count":
            actual, expected = ((get_error_number(connection, failure), query(connection, statement)) for connection in (failing, direct))
            expect(actual == expected, f"{statement} after {failure}: {actual}, expected {expected}")
    failing._execute_command(pymysql.constants.COMMAND.COM_STMT_PREPARE, "DO 1")
    failing._read_packet()
    found_rows = query(failing, "INSERT INTO t VALUES (1), (2)", "SELECT SQL_CALC_FOUND_ROWS id FROM t LIMIT 1", "SET NAMES utf8mb4", "SELECT FOUND_ROWS()")
    expect(found_rows == [(2,)], f"FOUND_ROWS() after SET NAMES is {found_rows}")
    query(pending, "SET autocommit = 0", "CALL set_savepoint()")
    query(committed, "SET autocommit = 0", "CALL set_savepoint()", "COMMIT")
    cluster.run("migrate", "cutover")
    numbers = [get_error_number(connection, "ROLLBACK TO s") for connection in (pending, committed)]
    expect(numbers == [1152, 1305], f"ROLLBACK TO got the errors {numbers}")


run_scenario(scenario)
