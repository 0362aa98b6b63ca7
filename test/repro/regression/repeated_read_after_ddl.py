"""A migration's DDL does not wait for a REPEATABLE READ transaction, whose repeated read returns the same rows. A first read of a replaced table gets error 1412, unless it is now a view."""

import pymysql

from harness import Cluster, MySQL, expect, query, run_scenario, wait_until

SCHEMA = ["DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "CREATE TABLE u LIKE t",
          "INSERT INTO t VALUES (1, 10)", "INSERT INTO u VALUES (7, 70)", "CREATE SQL SECURITY INVOKER VIEW v AS SELECT * FROM t",
          "CREATE SQL SECURITY INVOKER VIEW w AS SELECT * FROM u"]
CASES = [("t", "RENAME TABLE t TO old, u TO t"), ("t", "ALTER TABLE t DROP n, ADD n INT"), ("v", "RENAME TABLE t TO old, u TO t"),
         ("v", "CREATE OR REPLACE SQL SECURITY INVOKER VIEW v AS SELECT * FROM u"), ("t", "CREATE INDEX n ON t (n)"), ("t", "TRUNCATE t"),
         ("t", "RENAME TABLE t TO old, w TO t"), ("v", "RENAME TABLE v TO old, u TO v")]


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE progress", "CREATE TABLE progress.steps (id INT AUTO_INCREMENT PRIMARY KEY)")
    cluster.follow(source)

    def replicate_statements(*statements: str) -> None:
        steps = source.query(*statements, "INSERT INTO progress.steps VALUES ()", "SELECT COUNT(*) FROM progress.steps")
        wait_until(lambda: node.query("SELECT COUNT(*) FROM progress.steps") == steps, f"the stream to apply {statements[-1]}")

    for node in cluster.get_leader(), cluster.get_followers()[0]:
        for name, change in CASES:
            replicate_statements(*SCHEMA)
            read = f"SELECT n FROM {name} WHERE n IN (10, 70)"
            with node.connect(database="d") as first, node.connect(database="d") as later, node.connect(database="d") as unread:
                query(first, "BEGIN", read)
                query(later, "START TRANSACTION WITH CONSISTENT SNAPSHOT", read)
                query(unread, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
                replicate_statements("USE d", change)
                for reader, expected in [(first, [(10,)]), (later, [(10,)])] + [(unread, [(70,)] if "w TO t" in change else 1412)] * (2 if name == "t" else 0):
                    try:
                        actual = query(reader, read)
                    except pymysql.MySQLError as error:
                        actual = error.args[0]
                    expect(actual == expected, f"after {change}, the read gives {actual} instead of {expected}")


run_scenario(scenario)
