"""A statement that the proxy prepares again after a move must not round or misread its user variables.

The control has neither a cutover nor a rollback.
"""
import struct

import pymysql
from pymysql.constants import COMMAND

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, query, run_scenario

INSERT = "INSERT INTO payments (amount) VALUES (@amount)"


def prepare_statement(connection: pymysql.Connection, statement: str) -> int:
    connection._execute_command(COMMAND.COM_STMT_PREPARE, statement)
    return struct.unpack_from("<I", connection._read_packet().get_all_data(), 1)[0]


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.payments (id INT AUTO_INCREMENT PRIMARY KEY, amount DECIMAL(10, 2))",
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    with cluster.get_followers()[0].connect(user="app", database="d") as connection:
        query(connection, "SET @amount = 9.99", f"PREPARE payment FROM '{INSERT}'")
        query(connection, f"PREPARE early FROM '{INSERT.replace('@amount', '@fee')}'", "SET @fee = 20")
        statement_id = prepare_statement(connection, INSERT)

        def insert_twice(amount: str) -> None:
            query(connection, f"SET @amount = {amount}", "EXECUTE payment")
            connection._execute_command(COMMAND.COM_STMT_EXECUTE, struct.pack("<IBI", statement_id, 0, 1))
            connection._read_ok_packet()

        insert_twice("20")
        if not IS_CONTROL:
            cluster.run("migrate", "cutover")
        insert_twice("21")
        insert_twice("19.49")
        expected = ["20.00", "20.00", "21.00", "21.00", "19.49", "19.49"]
        actual = [amount for amount, in query(connection, "SELECT CONCAT(amount) FROM payments ORDER BY id")]
        expect(actual == expected, f"amounts after the cutover: expected {expected}, actual {actual}")

        query(connection, "SET @low = 9, @high = 10", "PREPARE comparison FROM 'SELECT @low < @high'")
        query(connection, f"PREPARE unset FROM '{INSERT.replace('@amount', '@price')}'", "SET @price = 9.99",
              f"PREPARE typed FROM '{INSERT.replace('@amount', '@price')}'", "SET @price = 20", "EXECUTE unset", "EXECUTE typed", "SET @fee = 9.99")
        if not IS_CONTROL:
            cluster.run("migrate", "rollback")
        rows = query(connection, "EXECUTE comparison")
        expect(rows == [(1,)], f"9 < 10 after the rollback: expected 1, actual {rows}")
        rows = query(connection, "SET @price = 19.49, @fee = 19.49", "EXECUTE unset", "EXECUTE typed", "EXECUTE early",
                     "SELECT CONCAT(amount) FROM payments ORDER BY id DESC LIMIT 3")
        expect(rows == [("19.49",)] * 3, f"amounts after the rollback: expected 19.49 three times, actual {rows}")


run_scenario(check_scenario)
