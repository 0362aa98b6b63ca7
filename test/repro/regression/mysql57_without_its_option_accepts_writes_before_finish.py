"""K8: Before `migrate finish`, MySQL 5.7 restarts without the confirmed option while the cluster is down. It must acknowledge no write.

P8: the source and the cluster never both accept writes to the migrated databases.
Control: the option file has super_read_only.
"""
import signal

import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(["master_info_repository=TABLE", "relay_log_info_repository=TABLE", "log_slave_updates=ON"], "MYSQL57_PREFIX"), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER app IDENTIFIED BY '{PASSWORD}'", "GRANT INSERT ON d.* TO app")
    cluster.follow(source)
    if IS_CONTROL:
        source.option_path.write_text(source.option_path.read_text() + "super_read_only=ON\n")
    cluster.run("migrate", "cutover", "--source-restarts-read-only")
    cluster.nodes[0].kill()
    source.kill(signal.SIGTERM)
    source.start()
    try:
        source.query("INSERT INTO d.t VALUES (1)", user="app")
    except pymysql.MySQLError:
        return
    raise Violation("the old source accepts writes after the cutover")


run_scenario(check_scenario)
