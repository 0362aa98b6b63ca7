"""A locking MAX with a filter, or an ordered scan that MySQL sorts, locks a row of another tenant. It gets error 1205 behind that tenant's writer.

Control: the statements have no MAX and no ORDER BY.
"""
import pymysql
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

STATEMENTS = ["SELECT number FROM t WHERE tenant = 3 AND is_open = 1 FOR UPDATE"] if IS_CONTROL else [
    "SELECT MAX(number) FROM t WHERE tenant = 3 AND is_open = 1 FOR UPDATE",
    "SELECT MAX(id) FROM t WHERE id BETWEEN 301 AND 303 AND is_open = 1 FOR UPDATE",
    "SELECT * FROM newest_first WHERE tenant = 3 AND number > 1 ORDER BY tenant, number FOR UPDATE",
]


def list_outcomes(server: Server) -> dict:
    rows = ", ".join(f"({tenant * 100 + number}, {tenant}, {number}, 0)" for tenant in range(1, 200) for number in range(1, 5))
    server.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, tenant INT, number INT, is_open INT, KEY (tenant, number))",
                 "CREATE TABLE newest_first (id INT, tenant INT, number INT, is_open INT, PRIMARY KEY (tenant, number DESC))",
                 f"INSERT INTO t VALUES {rows}", f"INSERT INTO newest_first VALUES {rows}", "ANALYZE TABLE t, newest_first")
    outcomes = {}
    for isolation in "REPEATABLE READ", "READ COMMITTED":
        with server.connect(database="d") as writer, server.connect(database="d") as reader:
            query(writer, "BEGIN", "UPDATE t SET is_open = 1 WHERE id = 204", "UPDATE newest_first SET is_open = 1 WHERE tenant = 2 AND number = 1")
            query(reader, f"SET SESSION TRANSACTION ISOLATION LEVEL {isolation}", "SET innodb_lock_wait_timeout = 1")
            for statement in STATEMENTS:
                try:
                    outcomes[isolation, statement] = query(reader, statement)
                except pymysql.MySQLError as error:
                    outcomes[isolation, statement] = error.args[0]
            query(writer, "ROLLBACK")
    return outcomes


def check_scenario() -> None:
    expected, actual = list_outcomes(MySQL()), list_outcomes(Cluster(1).nodes[0])
    failures = [f"{case}: MySQL {expected[case]}, cluster {actual[case]}" for case in expected if expected[case] != actual[case]]
    expect(not failures, "\n" + "\n".join(failures))


run_scenario(check_scenario)
