"""CUT-8: while the old source does not answer, the cluster accepts a procedure that MySQL cannot parse, which later stops the reverse stream.

Control: the old source keeps running, and the procedure gets error 1235.
Cause: the check uses the source's parser, and the cluster's DDL must not depend on that server.
"""
import contextlib

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, expect, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)")
    cluster.follow(source)
    cluster.run("migrate", "cutover")
    if not IS_CONTROL:
        source.kill()
    with contextlib.suppress(pymysql.MySQLError):
        cluster.nodes[0].query("CREATE PROCEDURE d.p(rank INT) BEGIN END")
    if not IS_CONTROL:
        source.start()
    result = cluster.run("migrate", "rollback", "--timeout", "10s", check=False)
    expect(result.returncode == 0, result.stderr[:300])


run_scenario(scenario)
