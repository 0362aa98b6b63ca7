"""K32: After `migrate finish`, a grant on columns must not serve the stale rows of a migrated table. The printed statements restore it.

Control: `--keep-source-readable`, after which every read succeeds.
"""
import re

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, expect, run_scenario

STALE_READS, OTHER_READS = ["id FROM d.t", "Email FROM d.t", "id FROM d.u", "id FROM d.v"], ["id FROM other.t"]


def list_permitted_reads(source: MySQL) -> list[str]:
    reads = []
    for read in STALE_READS + OTHER_READS:
        try:
            source.query(f"SELECT {read}", user="app")
            reads.append(read)
        except pymysql.OperationalError as error:
            expect(error.args[0] in (1142, 1143), f"SELECT {read}: {error}")
    return reads


def check_version(prefix_variable: str) -> None:
    source, cluster = MySQL([], prefix_variable), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE DATABASE other", *(f"CREATE TABLE {table} (id INT PRIMARY KEY, Email TEXT)" for table in ("d.t", "d.u", "d.v", "other.t")),
                 f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT SELECT (id, email), UPDATE (id) ON d.t TO app", "GRANT SELECT, SELECT (id) ON d.u TO app",
                 "GRANT SELECT (id) ON d.v TO app", "GRANT SELECT (id) ON other.t TO app")
    cluster.follow(source, "--databases", "d")
    cluster.run("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")
    result = cluster.run("migrate", "finish", *["--keep-source-readable"] if IS_CONTROL else [])
    if not IS_CONTROL:
        actual = list_permitted_reads(source)
        expect(actual == OTHER_READS, f"the permitted reads on {prefix_variable}: expected {OTHER_READS}, actual {actual}")
        source.query("SET GLOBAL super_read_only = OFF", "SET sql_log_bin = 0", *re.findall(r"GRANT SELECT.*? TO `app`@`%`", result.stdout + result.stderr))
    expect(list_permitted_reads(source) == STALE_READS + OTHER_READS, f"a read is denied on {prefix_variable}")


def check_scenario() -> None:
    for prefix_variable in ("MYSQL_PREFIX", "MYSQL57_PREFIX"):
        check_version(prefix_variable)


run_scenario(check_scenario)
