"""After a cutover, CREATE TABLE with a generated column of TRIM(BOTH FROM s) or JSON_MERGE() is accepted. MySQL rejects both (1064, 3763),
so the reverse stream stops and the rollback fails. The source is running and responds.

DDL-6: DDL that the old source would reject is refused until `finish`.
Control: the column is TRIM(s).
"""
import contextlib

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    for index, expression in enumerate(["TRIM(s)"] if IS_CONTROL else ["TRIM(BOTH FROM s)", "JSON_MERGE(s, '[]')"]):
        with contextlib.suppress(pymysql.NotSupportedError):
            cluster.nodes[0].query(f"CREATE TABLE d.u{index} (id INT PRIMARY KEY, s VARCHAR(20), g VARCHAR(40) AS ({expression}) STORED)")
    # MySQL rejects these options only for a temporary table.
    cluster.nodes[0].query("CREATE TABLE d.a (id INT PRIMARY KEY) ENCRYPTION='N'", "CREATE TABLE d.b (id INT PRIMARY KEY) COMPRESSION='none'")
    result = cluster.run("migrate", "rollback", check=False)
    expect(result.returncode == 0, f"the rollback failed: {result.stderr[-450:].strip()}")


run_scenario(check_scenario)
