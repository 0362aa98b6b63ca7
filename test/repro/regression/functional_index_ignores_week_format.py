"""DDL-4: under default_week_format = 3, an index on EXTRACT(WEEK ...) changes no answer, and a unique one refuses writes."""
import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Server, expect, query, run_scenario


def read_results(server: Server, kind: str) -> tuple:
    connection = server.connect()
    query(connection, f"SET default_week_format = {0 if IS_CONTROL else 3}", "DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d",
          f"CREATE TABLE t (id INT PRIMARY KEY, day DATE, {kind} by_week ((EXTRACT(WEEK FROM day))))",
          "INSERT IGNORE INTO t VALUES (1, '2023-01-01'), (2, '2023-03-04'), (3, '2023-03-05')")
    return (query(connection, "SELECT id FROM t WHERE EXTRACT(WEEK FROM day) = 52"),
            query(connection, "SELECT id, EXTRACT(WEEK FROM day) FROM t IGNORE INDEX (by_week) ORDER BY id"))


def scenario() -> None:
    mysql, node = MySQL(), Cluster(1).get_leader()
    for kind in "KEY", "UNIQUE":
        try:
            expected, actual = read_results(mysql, kind), read_results(node, kind)
        except pymysql.NotSupportedError:
            expect(kind == "UNIQUE", "an index that is not unique was refused")
            continue
        expect(actual == expected, f"the search and the rows are {actual}, and {expected} in MySQL")


run_scenario(scenario)
