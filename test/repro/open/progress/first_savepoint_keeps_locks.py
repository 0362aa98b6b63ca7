"""ROLLBACK TO a savepoint that precedes the first use of a table keeps the row and gap locks. MySQL releases them, so other writers do not wait.

Control: a read precedes the savepoint, so that MySQL keeps them too.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario


def is_insert_blocked(server: Server) -> bool:
    server.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, code INT UNIQUE)", "INSERT INTO d.t VALUES (1, 10), (2, 20)")
    with server.connect() as holder:
        query(holder, "BEGIN", "SELECT * FROM d.t" if IS_CONTROL else "DO 0", "SAVEPOINT s", "INSERT IGNORE INTO d.t VALUES (0, 20)", "ROLLBACK TO s")
        try:
            server.query("SET innodb_lock_wait_timeout = 1", "INSERT INTO d.t VALUES (7, 15)")
        except pymysql.MySQLError as error:
            if error.args[0] != 1205:
                raise
            return True
    return False


def check_scenario() -> None:
    expected, actual = is_insert_blocked(MySQL()), is_insert_blocked(Cluster(1).nodes[0])
    expect(actual == expected, f"the INSERT is blocked: {actual} in the cluster, {expected} in MySQL")


run_scenario(check_scenario)
