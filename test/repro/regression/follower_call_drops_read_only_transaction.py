"""On a follower, a READ ONLY transaction and its snapshot end exactly if a procedure reaches its commit."""
import itertools

import pymysql

from harness import IS_CONTROL, Cluster, expect, query, run_scenario

# The body, and then the error of an INSERT after the call, and whether the snapshot remains.
CASES = [
    ("DECLARE x INT DEFAULT 'a'; START TRANSACTION; INSERT INTO t VALUES (1);", 1792, True),
    ("DECLARE x INT DEFAULT 'a'; COMMIT; INSERT INTO t VALUES (1);", 1792, True),
    ("START TRANSACTION READ WRITE; INSERT INTO t VALUES (1); COMMIT; SET TRANSACTION READ ONLY;", 1792, False),
    ("START TRANSACTION; INSERT INTO t VALUES (1);", 1792, False),
    ("START TRANSACTION READ WRITE; INSERT INTO t VALUES (1);", 0, False),
    ("COMMIT; INSERT INTO t VALUES (1);", 0, False),
]


def get_error_number(connection: pymysql.Connection, statement: str) -> int:
    try:
        query(connection, statement)
        return 0
    except pymysql.MySQLError as error:
        return error.args[0]


def scenario() -> None:
    cluster = Cluster(3)
    node = cluster.get_leader() if IS_CONTROL else cluster.get_followers()[0]
    node.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (a INT)", "CREATE TABLE counter SELECT 0 n")
    for (body, expected_error, keeps_snapshot), has_snapshot in itertools.product(CASES, (False, True)):
        node.query("DROP PROCEDURE IF EXISTS p", f"CREATE PROCEDURE p() BEGIN {body} END", "UPDATE counter SET n = 0", database="d")
        with node.connect(database="d") as connection:
            query(connection, "START TRANSACTION READ ONLY", "SELECT n FROM counter" if has_snapshot else "DO 0")
            node.query("UPDATE d.counter SET n = 1")
            get_error_number(connection, "CALL p()")
            actual = get_error_number(connection, "INSERT INTO t VALUES (2)"), query(connection, "SELECT n FROM counter")[0][0]
            expected = expected_error, 0 if has_snapshot and keeps_snapshot else 1
            expect(actual == expected, f"{body} with {has_snapshot=} gives the error and counter {actual}, expected {expected}")


run_scenario(scenario)
