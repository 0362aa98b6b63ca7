"""DDL-6: a view that MySQL cannot parse, and a change that needs a zone that it lacks, are refused until `migrate finish`."""
import contextlib

import pymysql

from harness import Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY, n INT, due DATETIME)", "INSERT INTO d.t VALUES (1, 1, '2020-06-01')")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    cluster.nodes[0].query("CREATE VIEW d.valid AS SELECT SUM(DISTINCT n) FROM d.t", "CREATE TABLE d.times (n INT, due DATETIME AS (FROM_UNIXTIME(n)) STORED)")
    for statement in "CREATE VIEW d.v AS SELECT SUM (DISTINCT n) FROM d.t", "ALTER TABLE d.t MODIFY due TIMESTAMP NULL", "INSERT INTO d.times (n) VALUES (1)":
        with contextlib.suppress(pymysql.NotSupportedError):
            cluster.nodes[0].query("SET time_zone = 'Europe/Berlin'", statement)
    cluster.nodes[0].query("INSERT INTO d.t (id) VALUES (2)")
    result = cluster.run("migrate", "rollback", "--timeout", "15s", check=False)
    expect(result.returncode == 0, result.stderr.strip()[-500:])


run_scenario(scenario)
