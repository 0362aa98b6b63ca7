"""A repeated read of a REPEATABLE READ transaction returns the same rows after DDL, or gets error 1412."""

import pymysql

from harness import Cluster, expect, query, run_scenario

SCHEMA = ["DROP DATABASE IF EXISTS d", "CREATE DATABASE d", "USE d", "CREATE TABLE t (id INT PRIMARY KEY, n INT)", "CREATE TABLE u LIKE t",
          "INSERT INTO t VALUES (1, 10)", "INSERT INTO u VALUES (7, 70)", "CREATE VIEW v AS SELECT * FROM t"]
CASES = [("t", "RENAME TABLE t TO old, u TO t"), ("t", "ALTER TABLE t DROP n, ADD n INT"), ("v", "RENAME TABLE t TO old, u TO t"),
         ("v", "CREATE OR REPLACE VIEW v AS SELECT * FROM u")]


def scenario() -> None:
    cluster = Cluster()
    for node in cluster.get_leader(), cluster.get_followers()[0]:
        for name, change in CASES:
            node.query(*SCHEMA)
            with node.connect(database="d") as reader:
                expected = query(reader, "BEGIN", f"SELECT n FROM {name}")
                node.query("USE d", change)
                try:
                    actual = query(reader, f"SELECT n FROM {name}")
                except pymysql.MySQLError as error:
                    actual = error.args[0]
                expect(actual in (expected, 1412), f"after {change}, the read gives {actual} instead of {expected}")


run_scenario(scenario)
