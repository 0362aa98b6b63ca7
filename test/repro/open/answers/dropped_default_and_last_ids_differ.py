"""SQL-1: a statement gets MySQL's outcome or error 1235.

Trigger: each of HISTORIES, whose comment has MySQL's outcome. Control: a column that keeps its default.
"""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario

DROP_DEFAULT = "CREATE TABLE t (at DATETIME DEFAULT NOW()); ALTER TABLE t ALTER at DROP DEFAULT"
HISTORIES = ["CREATE TABLE t (at DATETIME); INSERT t VALUES (); TABLE t"] if IS_CONTROL else [
    # The copy of the nullable column has no default either: error 1364.
    f"{DROP_DEFAULT}; CREATE TABLE u SELECT * FROM t; INSERT u VALUES ()",
    # The zero date, not NULL.
    f"{DROP_DEFAULT}; SET sql_mode = ''; INSERT t VALUES ('2020-01-01'); UPDATE t SET at = DEFAULT; SELECT YEAR(at) FROM t",
    # Error 1264, although the IDs 84 and 124 fit.
    "CREATE TABLE t (id TINYINT AUTO_INCREMENT PRIMARY KEY); SET auto_increment_increment = 40, auto_increment_offset = 4; "
    "INSERT t VALUES (), (); INSERT t SELECT NULL UNION ALL SELECT NULL",
]


def run_history(server: Server, history: str) -> object:
    server.query("DROP DATABASE IF EXISTS d", "CREATE DATABASE d")
    try:
        return server.query(*history.split("; "), database="d")
    except pymysql.MySQLError as error:
        return error.args[0]


def check_scenario() -> None:
    servers, differences = (MySQL(), Cluster(1).nodes[0]), []
    for history in HISTORIES:
        expected, actual = (run_history(server, history) for server in servers)
        if actual not in (expected, 1235):
            differences.append(f"{history}: expected {expected}, actual {actual}")
    expect(not differences, "\n".join(differences))


run_scenario(check_scenario)
