"""PROXY-1: a rollback ends idle proxied sessions if the old source has restarted since their login.

Trigger: the old source restarts while it follows. Control: no restart.
Expected: the session moves. Actual: error 1152, because the source's password cache is empty and the node keeps no password.
"""
# Depends on timing.

import signal

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, query, run_scenario


def scenario() -> None:
    source, cluster = MySQL(), Cluster()
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "proxy", "--enable")
    cluster.run("migrate", "cutover")
    idle = cluster.nodes[0].connect(user="app", database="d")
    if not IS_CONTROL:
        source.kill(signal.SIGTERM)
        source.start()
    cluster.run("migrate", "rollback")
    try:
        query(idle, "SELECT 1")
    except pymysql.MySQLError as error:
        raise Violation(f"the idle session failed: {error}") from error


run_scenario(scenario)
