"""On MySQL 8.0.28, which names its collation utf8_general_ci, a CREATE TABLE in a utf8mb3 database must be tried on the old source.

Control: the database is utf8mb4.
"""
import contextlib

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(prefix_variable="MYSQL8028_PREFIX"), Cluster(1)
    source.query(f"CREATE DATABASE d CHARSET {'utf8mb4' if IS_CONTROL else 'utf8'}", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    with contextlib.suppress(pymysql.NotSupportedError):
        cluster.nodes[0].query("CREATE TABLE d.u (id INT PRIMARY KEY, s VARCHAR(20), g VARCHAR(40) AS (TRIM(BOTH FROM s)) STORED)")
        expect(False, "the cluster has accepted a definition that the source rejects")
    result = cluster.run("migrate", "rollback", "--timeout", "30s", check=False)
    expect(result.returncode == 0, f"the rollback failed: {result.stderr[-450:].strip()}")


run_scenario(check_scenario)
