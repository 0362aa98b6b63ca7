"""ROLLBACK TO releases row locks and the snapshot although InnoDB's transaction began before the savepoint. An update is then lost.

Control: a plain read of a table precedes the savepoint.
"""
import pymysql
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario

PREFIXES = [
    ["BEGIN", "SHOW TABLES"], ["BEGIN", "SHOW COLUMNS FROM t"], ["BEGIN", "EXPLAIN SELECT * FROM t"],
    ["BEGIN", "SELECT COUNT(*) FROM information_schema.tables WHERE table_schema = 'd'"],
    ["SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "START TRANSACTION WITH CONSISTENT SNAPSHOT"],
    ["SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "BEGIN", "SELECT user FROM mysql.user"], ["SET autocommit = 0", "SHOW TABLES"],
]


def get_outcome(server: Server, prefix: list[str]) -> str:
    server.query("CREATE DATABASE IF NOT EXISTS d", "CREATE TABLE IF NOT EXISTS d.t (id INT PRIMARY KEY, n INT)", "REPLACE INTO d.t VALUES (1, 0)")
    with server.connect(database="d") as holder:
        [(balance,)] = query(holder, *prefix, "TABLE t" if IS_CONTROL else "DO 0", "SAVEPOINT s", "SELECT n FROM t WHERE id = 1 FOR UPDATE")
        query(holder, "ROLLBACK TO s")
        try:
            server.query("SELECT n FROM d.t FOR UPDATE NOWAIT", "UPDATE d.t SET n = n + 100 WHERE id = 1")
            other_outcome = "committed +100"
        except pymysql.MySQLError as error:
            other_outcome = f"got {error.args[0]}"
        query(holder, f"UPDATE t SET n = {balance} + 1 WHERE id = 1", "COMMIT")
    return f"the other session {other_outcome}, n = {server.query('SELECT n FROM d.t')[0][0]}"


def check_scenario() -> None:
    mysql, node = MySQL(), Cluster().get_followers()[0]
    outcomes = [(prefix, get_outcome(mysql, prefix), get_outcome(node, prefix)) for prefix in PREFIXES]
    failures = [f"{prefix}: MySQL: {expected}; cluster: {actual}" for prefix, expected, actual in outcomes if expected != actual]
    expect(not failures, "\n" + "\n".join(failures))


run_scenario(check_scenario)
