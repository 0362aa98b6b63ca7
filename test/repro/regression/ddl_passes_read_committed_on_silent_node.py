"""DDL that has passed a silent node's reader in READ COMMITTED gives its next read error 1412 instead of another table's rows."""
import pymysql
from harness import Cluster, expect, query, run_scenario, wait_until


def check_scenario() -> None:
    cluster = Cluster()
    leader, follower = cluster.get_leader(), cluster.get_followers()[0]
    leader.query("CREATE DATABASE d", "USE d", "CREATE TABLE t (n INT)", "CREATE TABLE u LIKE t", "CREATE TABLE indexed LIKE t",
                 "INSERT INTO t VALUES (1)", "CREATE VIEW v AS SELECT 1")
    reader = follower.connect(database="d")
    query(reader, "SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED", "START TRANSACTION READ ONLY", "SELECT * FROM t, v, indexed")
    follower.pause()
    leader.query("USE d", "RENAME TABLE t TO old, u TO t", "ALTER VIEW v AS SELECT 2", "CREATE INDEX n ON indexed (n)")
    follower.resume()
    wait_until(lambda: follower.query("SELECT * FROM d.v") == [(2,)], "the follower")
    for statement, expected in (("TABLE t", 1412), ("TABLE v", 1412), ("TABLE indexed", []), ("COMMIT", []), ("TABLE v", [(2,)])):
        try:
            actual = query(reader, statement)
        except pymysql.MySQLError as error:
            actual = error.args[0]
        expect(actual == expected, f"{statement} gives {actual}, expected {expected}")


run_scenario(check_scenario)
