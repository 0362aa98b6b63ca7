"""K8: An account without REPLICATION_SLAVE_ADMIN and SYSTEM_USER creates no fence trigger. A restart with other options makes every table writable.

P8: the source and the cluster never both accept writes to the migrated databases.
Control: the account has REPLICATION_SLAVE_ADMIN and SYSTEM_USER.
"""
import pymysql

from harness import IS_CONTROL, PASSWORD, Cluster, MySQL, Violation, run_scenario


def check_scenario() -> None:
    source, cluster = MySQL(), Cluster(1)
    source.query("CREATE DATABASE d", "CREATE TABLE d.t (id INT PRIMARY KEY)", f"CREATE USER mover IDENTIFIED BY '{PASSWORD}'",
                 "GRANT SELECT, SHOW VIEW, TRIGGER, EVENT, RELOAD, LOCK TABLES, PROCESS, REPLICATION SLAVE, REPLICATION CLIENT, XA_RECOVER_ADMIN, "
                 f"SYSTEM_VARIABLES_ADMIN, CONNECTION_ADMIN{', REPLICATION_SLAVE_ADMIN, SYSTEM_USER' if IS_CONTROL else ''} ON *.* TO mover")
    source.url = source.url.replace("admin:", "mover:")
    cluster.follow(source)
    cluster.run("migrate", "cutover", "--no-reverse-stream")
    cluster.run("migrate", "finish")
    source.kill()
    source.start("--persisted-globals-load=OFF")
    try:
        source.query("INSERT INTO d.t VALUES (1)")
    except pymysql.MySQLError:
        return
    raise Violation("the old source accepts writes after the cutover")


run_scenario(check_scenario)
