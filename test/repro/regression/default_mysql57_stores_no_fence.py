"""K8: MySQL 5.7 with its default replication repositories, which support no named channel, must get the stored fence too.

Control: the repositories are tables.
"""
import signal

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, expect, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE"] if IS_CONTROL else [], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT ALL ON d.* TO app")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--source-restarts-read-only", "--no-reverse-stream")

    def check_restart_refuses(user: str, statement: str) -> None:
        source.kill(signal.SIGTERM)
        source.start()
        try:
            source.query(statement, user=user)
        except pymysql.MySQLError:
            return
        raise Violation(f"the old source has accepted {statement} from {user}")

    cluster.nodes[0].kill()
    check_restart_refuses("admin", "INSERT INTO d.t VALUES (1)")
    cluster.start()
    cluster.run("migrate", "finish")
    check_restart_refuses("app", "SELECT * FROM d.t")
    expect(not source.query("SHOW SLAVE STATUS") and not (source.data_directory / "master.info").exists(), "a replication channel remains on the source")


run_scenario(check_scenario)
