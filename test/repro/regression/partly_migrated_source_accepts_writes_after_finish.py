"""K8: After `migrate finish`, a source with an excluded table restarts without its fence, and acknowledges a write to a migrated table.

Control: the source does not restart.
"""
import signal

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Violation, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "CREATE TABLE d.excluded (id INT PRIMARY KEY)")
    cluster.follow(source, "--exclude-tables", "d.excluded")
    cluster.run("migrate", "cutover")
    cluster.run("migrate", "finish")
    if not IS_CONTROL:
        source.kill(signal.SIGTERM)
        source.start("--persisted-globals-load=OFF")
        source.query("INSERT INTO d.excluded VALUES (1)")
    try:
        source.query("INSERT INTO d.t VALUES (1)")
    except pymysql.MySQLError:
        return
    raise Violation("the old source accepts writes to a migrated table")


run_scenario(check_scenario)
