"""EXCHANGE PARTITION moves the rows of a table that is known to differ into another table, where applications can read them.

The mark belongs to the table's ID, and stays with the table that now has the other rows. The reads are wrong until the next comparison.

Control: the dump is complete.
"""
import contextlib
import time

import pymysql
from fixtures import make_dump
from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "USE d", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT ON d.* TO app",
                 "CREATE TABLE staging (id INT PRIMARY KEY)", "INSERT INTO staging VALUES (1), (2)",
                 "CREATE TABLE live (id INT PRIMARY KEY) PARTITION BY RANGE (id) (PARTITION p VALUES LESS THAN MAXVALUE)")
    dump_path = make_dump(source, "--databases", "d", "--skip-comments", *([] if IS_CONTROL else ["--where=id=1"]))
    cluster.run("migrate", "start", "--source", source.url, "--dump", dump_path)
    result = cluster.run("migrate", "wait", check=IS_CONTROL)
    expect(IS_CONTROL or "--tables d.staging" in result.stderr, f"`migrate wait` names no recopy command: {result.stderr}")
    source.query("ALTER TABLE d.live EXCHANGE PARTITION p WITH TABLE d.staging")
    for _ in range(100):
        with contextlib.suppress(pymysql.OperationalError):
            rows = cluster.nodes[0].query("SELECT id FROM d.live ORDER BY id", user="app")
            expect(rows in ([], [(1,), (2,)]), f"an application reads {rows}, which the source never had")
        time.sleep(0.05)


run_scenario(check_scenario)
