"""K8: MySQL 5.7 restarts without the confirmed option while the cluster is down. Its fence triggers stop no DDL, so it acknowledges a TRUNCATE.

P8: the source and the cluster never both accept writes to the migrated databases.
Control: the source restarts with super_read_only.
"""
import signal

import pymysql

from harness import IS_CONTROL, Cluster, MySQL, Violation, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL([], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", "INSERT INTO d.t VALUES (1)")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")
    cluster.nodes[0].kill()
    source.kill(signal.SIGTERM)
    source.start(*["--super-read-only"] if IS_CONTROL else [])
    try:
        source.query("TRUNCATE d.t")
    except pymysql.MySQLError:
        return
    raise Violation("the old source accepts DDL after the cutover")


run_scenario(check_scenario)
