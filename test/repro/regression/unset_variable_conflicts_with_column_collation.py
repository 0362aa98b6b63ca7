"""A query that compares an unset user variable with a column, and then assigns the column to it, fails with error 1267.

The read has collation_connection, which conflicts with another collation of the column. MySQL and release 96ea947 return the rows.

SQL-1.
Control: the column has the collation of the connection.
"""
import pymysql
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def run_query(server: Server) -> list[tuple] | int:
    collation = "utf8mb4_general_ci" if IS_CONTROL else "utf8mb4_unicode_ci"
    server.query("CREATE DATABASE d", f"CREATE TABLE d.orders (id INT PRIMARY KEY, customer VARCHAR(9) COLLATE {collation})",
                 "INSERT INTO d.orders VALUES (1, 'a'), (2, 'a'), (3, 'b')")
    try:
        return server.query("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci", "SELECT @previous = customer, @previous := customer FROM d.orders ORDER BY id")
    except pymysql.MySQLError as error:
        return error.args[0]


def check_scenario() -> None:
    expected_result, actual_result = run_query(MySQL()), run_query(Cluster(1).get_leader())
    expect(actual_result == expected_result, f"MySQL gives {expected_result}, and the cluster {actual_result}")


run_scenario(check_scenario)
