"""LOCK TABLES locks a table that a trigger only reads for reading."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

BODY = "BEGIN SET @id = (SELECT id FROM rates); INSERT INTO audit VALUES (@id); END" if IS_CONTROL else "INSERT INTO audit SELECT id FROM rates"


def collect_error_numbers(server: Server) -> list[int]:
    server.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE audit (id INT)",
                 "CREATE TABLE rates (id INT PRIMARY KEY, n INT)", "INSERT INTO rates VALUES (1, 1)",
                 "CREATE TABLE orders (id INT PRIMARY KEY, rate_id INT, FOREIGN KEY (rate_id) REFERENCES rates (id))",
                 f"CREATE TRIGGER audit_t BEFORE INSERT ON t FOR EACH ROW {BODY}")
    holder, other = server.connect(database="d"), server.connect(database="d")
    query(holder, "LOCK TABLES t WRITE")
    query(other, "SET lock_wait_timeout = 1, innodb_lock_wait_timeout = 1")
    error_numbers = []
    for statement in "INSERT INTO orders VALUES (1, 1)", "SELECT * FROM rates FOR SHARE", "LOCK TABLES rates READ":
        try:
            query(other, statement)
            error_numbers.append(0)
        except pymysql.MySQLError as error:
            error_numbers.append(error.args[0])
    return error_numbers


def scenario() -> None:
    expected, actual = collect_error_numbers(MySQL()), collect_error_numbers(Cluster().get_leader())
    expect(actual == expected, f"error numbers: MySQL {expected}, cluster {actual}")


run_scenario(scenario)
