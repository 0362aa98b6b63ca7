"""SQL-1: under IGNORE or without strict mode, a parameter that its column's character set cannot hold is stored with '?'.

MySQL 8.4 refuses the statement with error 3988. Control: the reference is MySQL 8.0.21, which also stores '?'.
"""
from harness import IS_CONTROL, Cluster, MySQL, Server, expect, pymysql, run_scenario


def store_parameter(server: Server) -> list[tuple] | int:
    try:
        return server.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (name VARCHAR(9) CHARSET latin1)",
                            "PREPARE s FROM 'INSERT IGNORE INTO t VALUES (?)'", "SET @name = '東京'", "EXECUTE s USING @name", "SELECT * FROM t")
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    expected, actual = store_parameter(MySQL(prefix_variable="MYSQL80_PREFIX" if IS_CONTROL else "MYSQL_PREFIX")), store_parameter(Cluster(1).nodes[0])
    expect(actual == expected, f"MySQL gives {expected}, and Transload {actual}")


run_scenario(scenario)
