"""K8: On MySQL 5.7, an account without RELOAD creates no fence trigger. A restart without super_read_only makes every table writable.

P8: the source and the cluster never both accept writes to the migrated databases.
Control: the account has RELOAD.
"""
import signal

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Violation, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL([], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "DO 0" if IS_CONTROL else "REVOKE RELOAD ON *.* FROM admin")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")
    cluster.nodes[0].kill()
    source.kill(signal.SIGTERM)
    source.start()
    try:
        source.query("INSERT INTO d.t VALUES (1)")
    except pymysql.MySQLError:
        return
    raise Violation("the old source accepts writes after the cutover")


run_scenario(check_scenario)
