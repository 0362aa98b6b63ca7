"""A transaction and its snapshot start at the same statement as in MySQL."""
import pymysql

from harness import Cluster, MySQL, Server, expect, query, run_scenario

SCHEMA = [
    "DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "INSERT INTO t VALUES (1, 1)",
    "CREATE FUNCTION get_constant() RETURNS INT DETERMINISTIC RETURN 1", "CREATE FUNCTION read_row() RETURNS INT READS SQL DATA RETURN (SELECT n FROM t)",
]


def read_results(server: Server) -> dict:
    results, connection = {}, server.connect()
    query(connection, *SCHEMA)
    for statement in ("SELECT get_constant()", "SET @a = get_constant()", "SELECT read_row()", "SELECT get_constant() FROM t",
                      "SELECT get_constant() FROM information_schema.schemata"):
        try:
            results[statement] = query(connection, "SET TRANSACTION READ ONLY", statement, "BEGIN", "UPDATE t SET n = 0")
        except pymysql.MySQLError as error:
            results[statement] = error.args[0]
        query(connection, "ROLLBACK")
    query(connection, "CREATE TEMPORARY TABLE x (a INT PRIMARY KEY)", "INSERT INTO x VALUES (1)", "CREATE TEMPORARY TABLE m (a INT) ENGINE=MEMORY")
    for statement in "SELECT * FROM x", "SELECT * FROM x WHERE a = 1", "SELECT * FROM m", "INSERT INTO x VALUES (2)":
        query(connection, "UPDATE t SET n = 1", "BEGIN", statement)
        server.query("UPDATE d.t SET n = 2")
        results[statement] = query(connection, "SELECT n FROM t")
        query(connection, "ROLLBACK")
    return results


def scenario() -> None:
    expected, cluster = read_results(MySQL()), Cluster()
    for node in cluster.get_leader(), cluster.get_followers()[0]:
        actual = read_results(node)
        expect(actual == expected, f"{actual}, in MySQL {expected}")


run_scenario(scenario)
