"""SQL-1: a query gets MySQL's answer or error 1235.

Trigger: a view has the column CHAR(n USING utf8mb4). A connection with utf8mb4_general_ci or utf8mb4_unicode_ci compares it with a literal.
Expected: the matching row, as in MySQL.
Actual: error 1267, illegal mix of collations.
Control: the connection uses utf8mb4_0900_ai_ci.
Cause: b19b275 gives the result the coercibility of a literal (bindCharactersAsText in builtin/cast.go), also as the column of a view.
"""

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, run_scenario


def query_view(server: Server) -> object:
    server.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (n INT PRIMARY KEY)", "INSERT INTO t VALUES (65), (66)",
                 "CREATE VIEW v AS SELECT n, CHAR(n USING utf8mb4) AS letter FROM t")
    try:
        return server.query(f"SET NAMES utf8mb4 COLLATE utf8mb4_{'0900_ai' if IS_CONTROL else 'unicode'}_ci", "SELECT n FROM d.v WHERE letter = 'A'")
    except pymysql.MySQLError as error:
        return error.args


def scenario() -> None:
    expected, actual = query_view(MySQL(["character_set_server=utf8mb4"])), query_view(Cluster(1).nodes[0])
    expect(actual == expected, f"the result is {actual}, in MySQL {expected}")


run_scenario(scenario)
